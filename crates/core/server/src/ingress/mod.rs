//! Connects the [`Receiver`] to the rest of its server, of which it knows nothing.
//!
//! The receiver gets the time, the keys and its nonces from here, and its batches go from here to the shards.

mod nonces;

use std::time::Duration;

use bytes::Bytes;
use directory::LogId;
use keys::NonceRange;
use nonces::Nonces;
use rand::Rng;
use wire::ShardId;

use crate::{
    Outbox, ReturnPath, WorkedHandshake,
    local::Local,
    messages::{Call, RequestBody, Verdict},
    receiver::{Config, Now, Output, Reach, Receiver},
    shard::state::Offer,
};

pub(crate) struct Ingress {
    receiver: Receiver,
    nonces: Nonces,
}

impl Ingress {
    pub fn new(local: &mut Local) -> Self {
        Self {
            receiver: Receiver::new(config(local), local.rng.random()),
            nonces: Nonces::default(),
        }
    }

    pub fn follow_directory(&mut self, local: &Local) {
        self.receiver.configure(config(local));
    }

    pub fn on_datagram(
        &mut self,
        path: ReturnPath,
        bytes: &[u8],
        local: &mut Local,
        out: &mut Outbox,
    ) {
        let now = now(local);
        let output = &mut Output::new(&mut out.replies, &mut local.counters);
        let shedder = &mut local.shedder;
        if let Some(hello) = self.receiver.on_datagram(now, path, bytes, shedder, output) {
            out.handshakes
                .extend(self.receiver.on_hello(now, path, hello, output));
        }
    }

    pub fn on_handshake(&mut self, worked: WorkedHandshake, local: &mut Local) {
        if let Err(reason) = self.receiver.on_handshake(local.now, worked) {
            local.counters.count(reason);
        }
    }

    pub fn on_verdicts(
        &mut self,
        verdicts: Vec<(u64, Verdict)>,
        offer: Offer,
        local: &mut Local,
        out: &mut Outbox,
    ) {
        let now = now(local);
        let output = &mut Output::new(&mut out.replies, &mut local.counters);
        self.receiver.on_verdicts(now, verdicts, offer, output);
    }

    pub fn on_nonces(&mut self, request: u64, range: NonceRange) {
        let left = self.receiver.nonces_left();
        if let Some(sealer) = self.nonces.granted(request, range, left) {
            self.receiver.use_nonces(sealer);
        }
    }

    pub fn has_nonces(&self) -> bool {
        self.receiver.nonces_left().is_some()
    }

    pub fn waiting(&self) -> Reach {
        self.receiver.waiting()
    }

    pub fn forward(&mut self, going: Reach, local: &mut Local) {
        for (shard, batch) in self.receiver.forward(local.now, going) {
            request_verdicts(shard, batch, local);
        }
        self.receiver.expire(local.now, &mut local.counters);
    }

    /// Asks again about all that `log` has yet to answer.
    pub fn resend(&self, log: LogId, local: &mut Local) {
        let LogId::Shard(shard) = log else { return };
        for batch in self.receiver.unanswered(shard) {
            request_verdicts(shard, batch, local);
        }
    }

    pub fn overdue_shards(&self, now: Duration) -> impl Iterator<Item = ShardId> {
        self.receiver.overdue_shards(now)
    }

    pub fn tick(
        &mut self,
        is_isolated: bool,
        nearby: &[ShardId],
        local: &mut Local,
        out: &mut Outbox,
    ) {
        let now = now(local);
        let output = &mut Output::new(&mut out.replies, &mut local.counters);
        self.receiver.tick(now, is_isolated, output);
        // If no other report comes for a silent shard, this is what finds its new leader.
        for shard in self.overdue_shards(local.now) {
            local.notify(LogId::Shard(shard), Call::Ping);
        }
        self.nonces.tick(self.receiver.nonces_left(), nearby, local);
    }
}

fn request_verdicts(shard: ShardId, batch: Bytes, local: &mut Local) {
    local.request(LogId::Shard(shard), RequestBody::Verdicts(batch));
}

fn now(local: &Local) -> Now {
    Now {
        monotonic: local.now,
        group: local.stamp().map(|stamp| stamp.time()),
    }
}

fn config(local: &Local) -> Config {
    let directory = local.directory().clone();
    let series = local.gossip.secret_of(directory.seeds.handshake_key());
    Config {
        me: local.me,
        secret: series.map(|series| series.secret.clone()),
        directory,
    }
}
