//! Connects the [`Receiver`] to the rest of its server, of which it knows nothing.
//!
//! The receiver gets the time, the keys and its nonces from here, and its batches go from here to the shards.

mod nonces;

use std::time::Duration;

use directory::LogId;
use keys::NonceRange;
use nonces::Nonces;
use wire::ShardId;

use crate::{
    Counters, Entropy, OpenedBatch, Opener, Outbox, WorkedHandshake,
    context::Context,
    load::Load,
    messages::{Call, Mail, RequestBody, Verdict},
    receiver::{Config, Destinations, Now, Output, Receiver},
    rpc::{self, Resend, Rpc},
    shard::state::KeyStep,
};

pub(crate) struct Ingress {
    receiver: Receiver,
    nonces: Nonces,
}

impl Ingress {
    pub fn new(cx: &Context, mut entropy: Entropy) -> Self {
        Self {
            nonces: Nonces::new(&mut entropy),
            receiver: Receiver::new(config(cx), entropy),
        }
    }

    /// Call when the directory or the redirects have changed. What a closed shard owes goes to its children.
    pub fn follow_routes(&mut self, cx: &Context, rpc: &mut Rpc) {
        self.receiver.configure(config(cx));
        let any = self.receiver.redirect(cx.now);
        self.send(
            Destinations {
                near: any,
                far: any,
            },
            cx,
            rpc,
        );
    }

    pub fn opener(&self, cx: &Context) -> Opener {
        self.receiver.opener(now(cx))
    }

    pub fn on_opened(
        &mut self,
        batch: &mut OpenedBatch,
        cx: &Context,
        load: &mut Load,
        out: &mut Outbox,
    ) {
        let output = &mut Output::new(&mut out.replies, &mut load.counters);
        self.receiver.on_opened(
            now(cx),
            batch,
            &mut load.shedder,
            &mut out.handshakes,
            output,
        );
    }

    pub fn on_handshake(&mut self, worked: WorkedHandshake, cx: &Context, counters: &mut Counters) {
        if let Err(reason) = self.receiver.on_handshake(cx.now, worked) {
            counters.count(reason);
        }
    }

    pub fn on_verdicts(
        &mut self,
        verdicts: Vec<(u64, Verdict)>,
        key_step: KeyStep,
        leaders_lag: Duration,
        cx: &Context,
        load: &mut Load,
        out: &mut Outbox,
    ) {
        // Peers' frames are read before datagrams, so no verdict waits in the socket's queue.
        let lag = leaders_lag.max(load.shedder.lag(cx.now));
        (self.receiver).pause_backlogs(&verdicts, load.shedder.is_behind(), cx.now);
        let output = &mut Output::new(&mut out.replies, &mut load.counters);
        self.receiver
            .on_verdicts(now(cx), verdicts, key_step, lag, output);
    }

    /// Call before [`Self::on_verdicts`].
    pub fn on_mail(&mut self, mail: Vec<(u64, Mail)>) {
        self.receiver.on_mail(mail);
    }

    pub fn on_returned(&mut self, verdicts: &[(u64, Verdict)]) {
        self.receiver.on_returned(verdicts);
    }

    pub fn has_refused_for(&self, now: Duration) -> Duration {
        self.receiver.has_refused_for(now)
    }

    pub fn is_dropping_hellos(&self, now: Duration) -> bool {
        self.receiver.is_dropping_hellos(now)
    }

    pub fn on_nonces(&mut self, request: u64, range: NonceRange) {
        let left = self.receiver.nonces_left();
        if self.nonces.takes_grant(request, left) {
            self.receiver.use_nonces(range);
        }
    }

    pub fn drop_nonces(&mut self) {
        self.nonces.refuse_earlier_requests();
        self.receiver.drop_nonces();
    }

    pub fn has_nonces(&self) -> bool {
        self.receiver.nonces_left().is_some_and(|left| left > 0)
    }

    pub fn waiting(&self) -> Destinations {
        self.receiver.waiting()
    }

    pub fn forward(
        &mut self,
        going: Destinations,
        cx: &Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
    ) {
        self.send(going, cx, rpc);
        self.receiver.expire(cx.now, counters);
    }

    fn send(&mut self, going: Destinations, cx: &Context, rpc: &mut Rpc) {
        for (shard, batch) in self.receiver.forward(cx.now, going) {
            rpc.request(cx, LogId::Shard(shard), RequestBody::Verdicts(batch));
        }
    }

    /// Asks again about what `log` has yet to answer.
    pub fn resend(&mut self, log: LogId, which: Resend, cx: &Context, rpc: &mut Rpc) {
        let LogId::Shard(shard) = log else { return };
        self.receiver.resend(shard, which, cx.now);
        self.send(Destinations::default(), cx, rpc);
    }

    pub fn overdue_shards(&self, cx: &Context) -> impl Iterator<Item = ShardId> {
        self.receiver
            .owed_since(cx.now.saturating_sub(rpc::request_timeout(cx)))
    }

    pub fn tick(
        &mut self,
        is_isolated: bool,
        nearby: &[ShardId],
        cx: &Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
        out: &mut Outbox,
    ) {
        let now = now(cx);
        let output = &mut Output::new(&mut out.replies, counters);
        self.receiver
            .tick(now, rpc::request_timeout(cx), is_isolated, output);
        for log in self.overdue_shards(cx).map(LogId::Shard) {
            if rpc.answered_within(log, rpc::request_timeout(cx), cx.now)
                && !cx.congestion.is_severe()
            {
                // Its commits are slow. To take that for silence would send reports the long way round.
                rpc.notify(cx, log, Call::Ping);
            } else {
                // If no other report comes for a silent shard, this is what finds its new leader.
                rpc.ping_unless_waiting(cx, log);
            }
        }
        self.nonces
            .tick(self.receiver.nonces_left(), nearby, cx, rpc);
    }
}

fn now(cx: &Context) -> Now {
    Now {
        monotonic: cx.now,
        group: cx.stamp().map(|stamp| stamp.time()),
    }
}

fn config(cx: &Context) -> Config {
    let directory = cx.directory().clone();
    let series = cx.gossip.secret_of(directory.seeds.handshake_key());
    Config {
        me: cx.me,
        secret: series.map(|series| series.secret.clone()),
        directory,
        redirects: cx.redirects.clone(),
    }
}

#[cfg(test)]
mod tests {
    use wire::{Ack, Outcome, Prefix, Secret};

    use super::*;
    use crate::test_group::{context, rng};

    #[test]
    fn a_server_whose_range_is_used_up_has_no_nonces_until_it_gets_another() {
        let range = |grant| NonceRange {
            prefix: Prefix(0),
            grant,
        };
        let ack = Ack {
            packet_number: 0,
            outcome: Outcome::Gap,
            clock: None,
        };
        let mut ingress = Ingress::new(&context(), Box::new(rng()));
        ingress.receiver.use_nonces(range(0));
        let (sealer, key) = (ingress.receiver.sealer(), Secret::new([0; 32]));
        while sealer.prepare(&key, &ack, 0).is_ok() {}
        assert!(!ingress.has_nonces());

        ingress.on_nonces(1, range(1));
        assert!(ingress.has_nonces());
    }
}
