//! Connects the [`Receiver`] to the rest of its server, of which it knows nothing.
//!
//! The receiver gets the time, the keys and its nonces from here, and its batches go from here to the shards.
//! So do those of any [`Worker`]s, which are more receivers on other threads.

mod nonces;
mod workers;

use std::time::Duration;

use bytes::Bytes;
use directory::LogId;
use keys::NonceRange;
use nonces::Nonces;
use rand::Rng;
use rand_chacha::ChaCha12Rng;
use wire::ShardId;
use workers::Workers;

use crate::{
    Counters, FromWorker, Outbox, ReturnPath, WorkedHandshake, Worker,
    context::Context,
    load::Load,
    messages::{Call, Origin, RequestBody, Verdict},
    receiver::{Command, Config, Lease, Now, Output, Reach, Receiver},
    rpc::Rpc,
    shard::state::KeyStep,
};

/// Seven workers can each take this many from a range that is about to be renewed.
const NONCES_PER_WORKER: u32 = 1 << 20;

pub(crate) struct Ingress {
    receiver: Receiver,
    nonces: Nonces,
    workers: Workers,
}

impl Ingress {
    pub fn new(cx: &Context, rng: &mut ChaCha12Rng) -> Self {
        Self {
            receiver: Receiver::new(config(cx), rng.random()),
            nonces: Nonces::new(rng),
            workers: Workers::default(),
        }
    }

    pub fn add_workers(
        &mut self,
        count: usize,
        wake_above_per_s: u64,
        cx: &Context,
        rng: &mut ChaCha12Rng,
    ) -> Vec<Worker> {
        assert_eq!(
            self.workers.count(),
            0,
            "an origin must name only one receiver"
        );
        self.workers = Workers::new(count, wake_above_per_s);
        (0..count)
            .map(|_| Worker::new(Receiver::new(config(cx), rng.random())))
            .collect()
    }

    pub fn reads_socket(&self) -> bool {
        !self.workers.are_reading()
    }

    pub fn workers_have_shed_for(&self, now: Duration) -> Duration {
        self.workers.have_shed_for(now)
    }

    pub fn on_worker(
        &mut self,
        worker: usize,
        message: FromWorker,
        cx: &Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
        out: &mut Outbox,
    ) {
        self.workers.on_message(worker, &message, cx.now);
        *counters += message.counters;
        for (shard, batch) in message.batches {
            let origin = origin_of(worker, cx);
            rpc.request_for(
                cx,
                origin,
                LogId::Shard(shard),
                RequestBody::Verdicts(batch),
            );
        }
        let now = now(cx);
        let output = &mut Output::new(&mut out.replies, counters);
        for (path, hello) in message.hellos {
            out.handshakes
                .extend(self.receiver.on_hello(now, path, hello, output));
        }
    }

    /// Which of this process's workers it is, if any.
    pub fn worker_at(&self, origin: Origin, cx: &Context) -> Option<usize> {
        (0..self.workers.count()).find(|&worker| origin_of(worker, cx) == origin)
    }

    /// Tells the workers what has happened in this turn.
    pub fn end_turn(
        &mut self,
        is_healthy: bool,
        is_isolated: bool,
        cx: &Context,
        load: &Load,
        out: &mut Outbox,
    ) {
        let lease = Lease {
            at: cx.now,
            time: cx.stamp().map(|stamp| stamp.since_1970()),
            is_healthy,
            is_isolated,
            input_delay: load.shedder.input_delay(),
            ..Lease::default()
        };
        let nonces = || self.receiver.split_off_nonces(NONCES_PER_WORKER);
        self.workers
            .end_turn(load.counters.datagrams, lease, nonces, &mut out.to_workers);
    }

    pub fn follow_directory(&mut self, cx: &Context) {
        self.workers.send_to_all(|| Command::Configure(config(cx)));
        self.receiver.configure(config(cx));
    }

    pub fn on_datagram(
        &mut self,
        path: ReturnPath,
        bytes: &[u8],
        cx: &Context,
        load: &mut Load,
        out: &mut Outbox,
    ) {
        let now = now(cx);
        let output = &mut Output::new(&mut out.replies, &mut load.counters);
        let shedder = &mut load.shedder;
        if let Some(hello) = self.receiver.on_datagram(now, path, bytes, shedder, output) {
            out.handshakes
                .extend(self.receiver.on_hello(now, path, hello, output));
        }
    }

    pub fn on_handshake(&mut self, worked: WorkedHandshake, cx: &Context, counters: &mut Counters) {
        if let Err(reason) = self.receiver.on_handshake(cx.now, worked) {
            counters.count(reason);
        }
    }

    pub fn on_verdicts(
        &mut self,
        origin: Origin,
        verdicts: Vec<(u64, Verdict)>,
        key_step: KeyStep,
        cx: &Context,
        counters: &mut Counters,
        out: &mut Outbox,
    ) {
        if let Some(worker) = self.worker_at(origin, cx) {
            return self
                .workers
                .send(worker, Command::Verdicts(verdicts, key_step));
        }
        let now = now(cx);
        let output = &mut Output::new(&mut out.replies, counters);
        self.receiver.on_verdicts(now, verdicts, key_step, output);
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

    pub fn forward(&mut self, going: Reach, cx: &Context, rpc: &mut Rpc, counters: &mut Counters) {
        for (shard, batch) in self.receiver.forward(cx.now, going) {
            request_verdicts(shard, batch, cx, rpc);
        }
        self.receiver.expire(cx.now, counters);
    }

    /// Asks again about all that `log` has yet to answer.
    pub fn resend(&mut self, log: LogId, cx: &Context, rpc: &mut Rpc) {
        let LogId::Shard(shard) = log else { return };
        self.workers.send_to_all(|| Command::Resend(shard));
        for batch in self.receiver.unanswered(shard) {
            request_verdicts(shard, batch, cx, rpc);
        }
    }

    pub fn overdue_shards(&self, now: Duration) -> impl Iterator<Item = ShardId> {
        self.receiver
            .overdue_shards(now)
            .chain(self.workers.overdue.iter().copied())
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
        self.receiver.tick(now, is_isolated, output);
        // If no other report comes for a silent shard, this is what finds its new leader.
        for shard in self.overdue_shards(cx.now) {
            rpc.notify(cx, LogId::Shard(shard), Call::Ping);
        }
        self.workers.overdue.clear();
        self.nonces
            .tick(self.receiver.nonces_left(), nearby, cx, rpc);
    }
}

/// To shards, each worker is a process of its own, so that its verdicts come back apart from the others'.
fn origin_of(worker: usize, cx: &Context) -> Origin {
    Origin {
        server: cx.me,
        run: cx.run.wrapping_add(1 + worker as u64),
    }
}

fn request_verdicts(shard: ShardId, batch: Bytes, cx: &Context, rpc: &mut Rpc) {
    rpc.request(cx, LogId::Shard(shard), RequestBody::Verdicts(batch));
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
    }
}
