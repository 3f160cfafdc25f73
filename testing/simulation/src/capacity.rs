//! Servers and disks of finite speed. Without a [`Capacity`], only a disk's syncs take time.

use std::{collections::VecDeque, time::Duration};

use server::{Counters, Dropped, ReturnPath};

/// How much of the loop's time the socket's buffer holds, and how much of that is read in a turn.
const BUFFER: Duration = Duration::from_millis(250);
const TURN: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// Of one report each. A quarter of that time goes on reading the packet, which is all that a refusal costs.
    pub packets_per_s: u32,
    pub disk_bytes_per_s: u64,
}

/// What else takes the time of a server that has a [`Capacity`], in quarters of a packet's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prices {
    /// Sealing and sending it, besides reading its packet.
    pub refusal: u64,
    /// One that is not refused, at the server that was called.
    pub query: u64,
}

impl Capacity {
    fn reading(self) -> Duration {
        Duration::from_secs(1) / self.packets_per_s / 4
    }

    fn datagrams_in(self, span: Duration) -> usize {
        span.div_duration_f64(self.reading()).ceil() as usize
    }
}

/// A server's socket, and the time that its loop owes for what it has taken from it.
#[derive(Default)]
pub(crate) struct Socket {
    /// Each with when it arrived.
    waiting: VecDeque<(Duration, ReturnPath, Vec<u8>)>,
    paid_for: [u64; 3],
}

impl Socket {
    /// A full buffer drops it in silence.
    pub fn push(&mut self, path: ReturnPath, datagram: Vec<u8>, capacity: Capacity, now: Duration) {
        if self.waiting.len() < capacity.datagrams_in(BUFFER) {
            self.waiting.push_back((now, path, datagram));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn longest_wait(&self, now: Duration) -> Duration {
        self.waiting
            .front()
            .map_or(Duration::ZERO, |(arrived, ..)| now - *arrived)
    }

    /// One turn's datagrams.
    pub fn read(
        &mut self,
        capacity: Option<Capacity>,
    ) -> impl Iterator<Item = (ReturnPath, Vec<u8>)> {
        let count = capacity
            .map_or(usize::MAX, |it| it.datagrams_in(TURN))
            .min(self.waiting.len());
        self.waiting
            .drain(..count)
            .map(|(_, path, datagram)| (path, datagram))
    }

    /// How long the turn that has just ended takes.
    pub fn pay(
        &mut self,
        counters: &Counters,
        capacity: Option<Capacity>,
        prices: Prices,
    ) -> Duration {
        let refusals = counters.dropped.get(&Dropped::Busy).copied().unwrap_or(0);
        let done = [
            counters.datagrams + 2 * counters.acks + counters.reports_saved,
            refusals,
            counters.queries.saturating_sub(counters.queries_refused),
        ];
        let paid_for = std::mem::replace(&mut self.paid_for, done);
        let [work, refusals, queries] = [0, 1, 2].map(|it| done[it].saturating_sub(paid_for[it]));
        let unpaid = work + prices.refusal * refusals + prices.query * queries;
        capacity.map_or(Duration::ZERO, |it| it.reading() * unpaid as u32)
    }
}
