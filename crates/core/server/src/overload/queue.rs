//! A queue that sheds by delay, after "Fail at Scale" (Maurer, 2015).
//!
//! A burst may wait for a whole interval. But a queue that has not been empty for that long is overloaded,
//! and then work may wait only for the target. So all that is served is still awaited, however much arrives.

use std::{collections::VecDeque, time::Duration};

pub struct Queue<T> {
    target: Duration,
    interval: Duration,
    /// Oldest first, with when each came.
    waiting: VecDeque<(Duration, T)>,
    last_empty: Duration,
}

impl<T> Queue<T> {
    pub const fn new(target: Duration, interval: Duration) -> Self {
        Self {
            target,
            interval,
            waiting: VecDeque::new(),
            last_empty: Duration::ZERO,
        }
    }

    pub fn push(&mut self, work: T, now: Duration) {
        if self.waiting.is_empty() {
            self.last_empty = now;
        }
        self.waiting.push_back((now, work));
    }

    /// Takes out work that has waited too long, to be refused. Calling it until there is none, before each
    /// [`pop`](Self::pop) and after each [`push`](Self::push), bounds the queue to an interval's arrivals.
    pub fn shed(&mut self, now: Duration) -> Option<T> {
        let limit = if now >= self.last_empty + self.interval {
            self.target
        } else {
            self.interval
        };
        self.waiting
            .pop_front_if(|(came, _)| now >= *came + limit)
            .map(|(_, work)| work)
    }

    pub fn pop(&mut self) -> Option<T> {
        self.waiting.pop_front().map(|(_, work)| work)
    }

    pub fn clear(&mut self) {
        self.waiting.clear();
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    /// Serves one a millisecond for two seconds. Gives the wait of each that was served, and how many were shed.
    fn serve(arrivals_at: impl Fn(u64) -> usize) -> (Vec<u64>, usize) {
        let (mut queue, mut waits, mut shed) = (Queue::new(ms(20), ms(200)), Vec::new(), 0);
        for now in 0..2000 {
            (0..arrivals_at(now)).for_each(|_| queue.push(now, ms(now)));
            shed += std::iter::from_fn(|| queue.shed(ms(now))).count();
            waits.extend(queue.pop().map(|came| now - came));
        }
        (waits, shed)
    }

    #[test]
    fn bursts_are_served_whole() {
        let (waits, shed) = serve(|now| if now % 500 == 0 { 150 } else { 0 });
        assert_eq!((waits.len(), shed), (600, 0));
    }

    #[test]
    fn ten_times_too_much_is_served_at_the_full_rate_with_short_waits() {
        let (waits, _) = serve(|_| 10);
        assert_eq!(waits.len(), 2000);
        assert!(waits[200..].iter().all(|wait| *wait < 20));
    }
}
