//! The vehicles whose sending waits until a worker has dealt with every fresh report.
//!
//! Real vehicles each have a processor, so one's backlog or handshake delays no other. Here a hundred thousand share
//! a thread, and a full packet costs it several times as much as a report, and a hello twenty times.

use std::collections::VecDeque;

use check::record::Time;

use crate::assignment::Seat;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Chore {
    Handshake,
    Backlog,
}

pub struct PutOff {
    /// By chore, each with the time since when it has waited. No seat is in them twice.
    queues: [VecDeque<(Seat, Time)>; 2],
    is_queued: Vec<bool>,
    /// The chores take turns, so that neither can starve the other.
    next_queue: usize,
}

impl PutOff {
    pub fn new(seats: usize) -> Self {
        Self {
            queues: Default::default(),
            is_queued: vec![false; seats],
            next_queue: 0,
        }
    }

    /// One that is already waiting keeps its place.
    pub fn push(&mut self, seat: Seat, chore: Chore, now: Time) {
        if !std::mem::replace(&mut self.is_queued[seat as usize], true) {
            self.queues[chore as usize].push_back((seat, now));
        }
    }

    pub fn pop(&mut self) -> Option<(Seat, Time)> {
        let turn = self.next_queue;
        self.next_queue = 1 - turn;
        let (seat, since) = self.queues[turn]
            .pop_front()
            .or_else(|| self.queues[1 - turn].pop_front())?;
        self.is_queued[seat as usize] = false;
        Some((seat, since))
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }
}

#[cfg(test)]
mod tests {
    use super::{Chore::*, *};

    #[test]
    fn a_hello_does_not_wait_for_every_backlog_and_nobody_is_queued_twice() {
        let mut put_off = PutOff::new(4);
        for (now, (seat, chore)) in (0..).zip([
            (0, Backlog),
            (1, Backlog),
            (2, Backlog),
            (0, Backlog),
            (3, Handshake),
        ]) {
            put_off.push(seat, chore, Time(now));
        }
        let served = Vec::from_iter(std::iter::from_fn(|| put_off.pop()));
        assert_eq!(
            served,
            [(3, Time(4)), (0, Time(0)), (1, Time(1)), (2, Time(2))]
        );

        put_off.push(0, Backlog, Time(5));
        assert_eq!(put_off.pop(), Some((0, Time(5))));
    }
}
