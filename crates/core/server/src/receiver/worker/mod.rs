//! A receiver for a thread of its own, for when the loop has too many datagrams to open and answer itself.
//!
//! It shares nothing with the loop. It sends whole batches and gets their verdicts, as a receiver on another
//! server would. Messages between the two arrive once each, and in order.

use std::{collections::VecDeque, mem, time::Duration};

use bytes::Bytes;
use keys::{AckSealer, GroupTime};
use replication::TICK;
use wire::{Hello, ShardId};

use super::{Config, Now, Output, Reach, Receiver};
use crate::{
    Counters, Dropped, Replies, ReturnPath, batching, messages::Verdict, overload::Shedder,
    shard::state::KeyStep,
};

/// A worker reads its socket, and so answers routers' probes, for only this long after the loop last spoke.
/// Otherwise a server whose loop has hung would stay in the routes. The loop speaks at least once a tick.
const LEASE: Duration = Duration::from_millis(250);
/// With this much waiting for the loop, every packet is refused. It is about 25 ms of the loop's work.
const MAX_UNTAKEN_BYTES: usize = 2 << 20;
/// About 5 ms of the loop's work. More are dropped.
const MAX_UNTAKEN_HELLOS: usize = 4096;
/// Half a second of the most acks that a thread can send.
const RENEW_NONCES_BELOW: u32 = 1 << 18;

pub struct ToWorker(pub(crate) Command);

pub(crate) enum Command {
    Configure(Config),
    Nonces(AckSealer),
    Lease(Lease),
    Verdicts(Vec<(u64, Verdict)>, KeyStep),
    Resend(ShardId),
}

/// How things stood with the loop at the end of a turn.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lease {
    pub at: Duration,
    /// Group time, since 1970.
    pub time: Option<Duration>,
    pub may_read: bool,
    pub is_healthy: bool,
    pub is_isolated: bool,
    /// The longest that the loop's input has lately waited.
    pub input_delay: Duration,
    /// How many of this worker's messages the loop has handled.
    pub taken: u64,
}

/// All that a worker has gathered since its last message.
#[derive(Default)]
pub struct FromWorker {
    pub(crate) batches: Vec<(ShardId, Bytes)>,
    /// Their limits are for the whole server, so the loop's own receiver takes them.
    pub(crate) hellos: Vec<(ReturnPath, Hello)>,
    pub(crate) overdue: Vec<ShardId>,
    pub(crate) counters: Counters,
    pub(crate) wants_nonces: bool,
    pub(crate) has_shed_for: Duration,
}

pub struct Worker {
    receiver: Receiver,
    shedder: Shedder,
    lease: Lease,
    next: FromWorker,
    /// Oldest first.
    untaken: VecDeque<Sent>,
    awaits_nonces: bool,
    send_at: Duration,
    tick_at: Duration,
}

struct Sent {
    at: Duration,
    bytes: usize,
    hellos: usize,
}

impl Worker {
    pub(crate) fn new(receiver: Receiver) -> Self {
        Self {
            receiver,
            shedder: Shedder::default(),
            lease: Lease::default(),
            next: FromWorker::default(),
            untaken: VecDeque::new(),
            awaits_nonces: false,
            send_at: Duration::ZERO,
            tick_at: Duration::ZERO,
        }
    }

    pub fn on_message(
        &mut self,
        now: Duration,
        ToWorker(command): ToWorker,
        replies: &mut Replies,
    ) {
        match command {
            Command::Configure(config) => self.receiver.configure(config),
            Command::Nonces(sealer) => {
                self.awaits_nonces = false;
                if Some(sealer.remaining()) > self.receiver.nonces_left() {
                    self.receiver.use_nonces(sealer);
                }
            }
            Command::Lease(lease) => {
                self.untaken
                    .drain(..(lease.taken - self.lease.taken) as usize);
                self.lease = lease;
            }
            Command::Verdicts(verdicts, key_step) => {
                let now = self.now(now);
                let out = &mut Output::new(replies, &mut self.next.counters);
                self.receiver.on_verdicts(now, verdicts, key_step, out);
            }
            Command::Resend(shard) => {
                let batches = self.receiver.unanswered(shard);
                self.next
                    .batches
                    .extend(batches.map(|batch| (shard, batch)));
            }
        }
    }

    pub fn reads_socket(&self, now: Duration) -> bool {
        self.lease.may_read && now < self.lease.at + LEASE
    }

    /// What to tell a router that probes.
    pub fn is_healthy(&self) -> bool {
        self.lease.is_healthy
    }

    /// Takes the longest that datagrams may lately have waited to be read. Call it before a turn's datagrams.
    ///
    /// It is usually the loop that is behind, and not this thread. So the shedder is told of the worst of the
    /// socket, the loop's other input, and our own batches that the loop has yet to take.
    pub fn on_input_delay(&mut self, now: Duration, waited: Duration) {
        let oldest = self.untaken.front().map_or(now, |sent| sent.at);
        let waited = waited.max(self.lease.input_delay).max(now - oldest);
        self.shedder.observe(waited, now);
        let bytes: usize = self.untaken.iter().map(|sent| sent.bytes).sum();
        self.shedder.set_full(bytes >= MAX_UNTAKEN_BYTES);
    }

    pub fn on_datagram(
        &mut self,
        now: Duration,
        path: ReturnPath,
        datagram: &[u8],
        replies: &mut Replies,
    ) {
        let now = self.now(now);
        let out = &mut Output::new(replies, &mut self.next.counters);
        let Some(hello) = self
            .receiver
            .on_datagram(now, path, datagram, &mut self.shedder, out)
        else {
            return;
        };
        let untaken: usize = self.untaken.iter().map(|sent| sent.hellos).sum();
        if untaken + self.next.hellos.len() < MAX_UNTAKEN_HELLOS {
            self.next.hellos.push((path, hello));
        } else {
            self.next.counters.count(Dropped::Busy);
        }
    }

    /// Finishes the turn, and returns any message for [`Server::on_worker`](crate::Server::on_worker).
    pub fn end_turn(&mut self, now: Duration, replies: &mut Replies) -> Option<FromWorker> {
        let is_due = now >= self.send_at;
        let going = Reach {
            near: is_due,
            far: is_due,
        };
        self.next.batches.extend(self.receiver.forward(now, going));
        self.receiver.expire(now, &mut self.next.counters);
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            let times = self.now(now);
            let out = &mut Output::new(replies, &mut self.next.counters);
            self.receiver.tick(times, self.lease.is_isolated, out);
            self.next.overdue = self.receiver.overdue_shards(now).collect();
        }
        (is_due && self.has_news() || !self.next.batches.is_empty()).then(|| self.take_message(now))
    }

    /// When the next turn is due if nothing arrives. `None` if only a message from the loop can give it work.
    pub fn next_turn(&self, now: Duration) -> Option<Duration> {
        if self.has_news() {
            Some(self.send_at.min(self.tick_at))
        } else {
            (self.reads_socket(now) || !self.receiver.is_idle()).then_some(self.tick_at)
        }
    }

    fn has_news(&self) -> bool {
        let Reach { near, far } = self.receiver.waiting();
        near || far || self.next.counters != Counters::default() || !self.next.overdue.is_empty()
    }

    fn take_message(&mut self, now: Duration) -> FromWorker {
        let mut message = mem::take(&mut self.next);
        message.has_shed_for = self.shedder.has_shed_for(now);
        if self.receiver.nonces_left() < Some(RENEW_NONCES_BELOW) {
            message.wants_nonces = !mem::replace(&mut self.awaits_nonces, true);
        }
        self.untaken.push_back(Sent {
            at: now,
            bytes: message.batches.iter().map(|(_, batch)| batch.len()).sum(),
            hellos: message.hellos.len(),
        });
        if now >= self.send_at {
            self.send_at = now + batching::until_busiest_forward(self.time(now).unwrap_or(now));
        }
        message
    }

    fn time(&self, now: Duration) -> Option<Duration> {
        Some(self.lease.time? + now.saturating_sub(self.lease.at))
    }

    fn now(&self, now: Duration) -> Now {
        Now {
            monotonic: now,
            group: self
                .time(now)
                .map(|time| GroupTime(time.as_millis() as u64)),
        }
    }
}

#[cfg(test)]
mod tests;
