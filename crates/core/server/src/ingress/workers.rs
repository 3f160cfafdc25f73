//! The loop's side of its [`Worker`](crate::Worker)s: when they read the socket, and what they are told.
//!
//! A wake-up costs as much as a dozen reports, so workers sleep until the loop has datagrams enough to fill
//! their turns. Then they take the socket over altogether, since the loop is what limits the server.

use std::{collections::BTreeSet, time::Duration};

use wire::ShardId;

use crate::{
    ToWorker,
    receiver::{Command, FromWorker, Lease},
};

/// The rate of datagrams is judged over spans of this length.
const MEASURE_OVER: Duration = Duration::from_millis(100);
/// Outlasts the lulls that refusals and a failover cause in a surge.
const STAY_AWAKE_FOR: Duration = Duration::from_secs(2);
/// A worker with anything to do speaks far more often than this.
const NEWS_LASTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Workers {
    each: Vec<Link>,
    wake_above_per_s: u64,
    /// When the present span began, and the count of datagrams then.
    span: (Duration, u64),
    awake_until: Duration,
    are_reading: bool,
    /// The shards that any has found overdue since the last tick.
    pub overdue: BTreeSet<ShardId>,
    outbox: Vec<(usize, ToWorker)>,
}

#[derive(Default)]
struct Link {
    taken: u64,
    is_owed_a_lease: bool,
    has_nonces: bool,
    /// For how long it has been shedding, and when it said so.
    has_shed_for: (Duration, Duration),
}

impl Workers {
    pub fn new(count: usize, wake_above_per_s: u64) -> Self {
        Self {
            each: (0..count).map(|_| Link::default()).collect(),
            wake_above_per_s,
            ..Self::default()
        }
    }

    pub fn count(&self) -> usize {
        self.each.len()
    }

    pub fn are_reading(&self) -> bool {
        self.are_reading
    }

    pub fn send(&mut self, worker: usize, command: Command) {
        self.outbox.push((worker, ToWorker(command)));
    }

    pub fn send_to_all(&mut self, command: impl Fn() -> Command) {
        (0..self.count()).for_each(|worker| self.send(worker, command()));
    }

    pub fn on_message(&mut self, worker: usize, message: &FromWorker, now: Duration) {
        let link = &mut self.each[worker];
        link.taken += 1;
        link.is_owed_a_lease = true;
        link.has_nonces &= !message.wants_nonces;
        link.has_shed_for = (message.has_shed_for, now);
        self.overdue.extend(&message.overdue);
    }

    /// `datagrams` is the count of all that the server has read. `nonces` gives one worker a block, if the
    /// server has a range yet.
    pub fn end_turn(
        &mut self,
        datagrams: u64,
        lease: Lease,
        mut nonces: impl FnMut() -> Option<keys::AckSealer>,
        out: &mut Vec<(usize, ToWorker)>,
    ) {
        let are_needed = self.are_needed(datagrams, lease.at);
        for (worker, link) in self.each.iter_mut().enumerate() {
            if are_needed
                && !link.has_nonces
                && let Some(sealer) = nonces()
            {
                link.has_nonces = true;
                out.push((worker, ToWorker(Command::Nonces(sealer))));
            }
        }
        let were_reading = self.are_reading;
        self.are_reading = are_needed && self.each.iter().all(|link| link.has_nonces);
        // Before any verdicts, which need its time.
        for (worker, link) in self.each.iter_mut().enumerate() {
            if std::mem::take(&mut link.is_owed_a_lease) || were_reading || self.are_reading {
                let lease = Lease {
                    may_read: self.are_reading,
                    taken: link.taken,
                    ..lease
                };
                out.push((worker, ToWorker(Command::Lease(lease))));
            }
        }
        out.append(&mut self.outbox);
    }

    /// It does not wait for a span to end, so that a sudden surge finds room in the socket's buffer.
    fn are_needed(&mut self, datagrams: u64, now: Duration) -> bool {
        let (began, before) = self.span;
        let span = (now - began).max(MEASURE_OVER);
        let is_busy = (datagrams - before) * 1000 > self.wake_above_per_s * span.as_millis() as u64;
        if is_busy {
            self.awake_until = now + STAY_AWAKE_FOR;
        }
        if is_busy || now >= began + MEASURE_OVER {
            self.span = (now, datagrams);
        }
        now < self.awake_until && !self.each.is_empty()
    }

    pub fn have_shed_for(&self, now: Duration) -> Duration {
        let said = self.each.iter().map(|link| link.has_shed_for);
        said.filter(|(_, at)| now < *at + NEWS_LASTS)
            .map(|(span, _)| span)
            .max()
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use keys::{AckSealer, NonceRange};

    use super::*;

    #[test]
    fn workers_hear_nothing_until_a_surge_and_nothing_again_soon_after_it() {
        let (mut workers, mut datagrams) = (Workers::new(2, 100_000), 0);
        let mut range = AckSealer::new(NonceRange {
            shard: ShardId(1),
            grant: 1,
        });
        // A second's turns. Returns in how many the workers read, and how many messages they got.
        let mut run = |second: u64, per_s: u64| {
            let (mut reading, mut out) = (0, Vec::new());
            for turn in 0..100 {
                datagrams += per_s / 100;
                let at = Duration::from_millis(1000 * second + 10 * turn);
                let lease = Lease {
                    at,
                    ..Lease::default()
                };
                workers.end_turn(datagrams, lease, || Some(range.split_off(10)), &mut out);
                reading += u32::from(workers.are_reading());
            }
            (reading, out.len())
        };

        assert_eq!(run(0, 90_000), (0, 0));
        assert!(run(1, 800_000).0 >= 98);
        assert_eq!(run(2, 800).0, 100);
        run(3, 800);
        run(4, 800);
        assert_eq!(run(5, 800), (0, 0));
    }
}
