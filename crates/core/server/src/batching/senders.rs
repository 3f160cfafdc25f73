//! Whose part of a batch a server still waits for.
//!
//! It expects those that it heard in the last interval. So it goes on as soon as it can, and a sender that has died or
//! has nothing to send delays one batch, and only until the deadline.

use std::{mem, time::Duration};

use directory::ServerId;

#[derive(Default)]
pub(super) struct Senders {
    /// Both are sorted.
    expected: Vec<ServerId>,
    heard: Vec<ServerId>,
    deadline: Duration,
    /// The batch has gone before its deadline. What comes now waits for that, so an interval has two batches at most.
    has_gone: bool,
}

impl Senders {
    /// Returns the present interval's deadline. If the last has passed, that is `next`.
    pub fn deadline(&mut self, now: Duration, next: impl FnOnce() -> Duration) -> Duration {
        if now >= self.deadline {
            if !self.heard.is_empty() {
                mem::swap(&mut self.expected, &mut self.heard);
                self.heard.clear();
            }
            (self.deadline, self.has_gone) = (next(), false);
        }
        self.deadline
    }

    pub fn hear(&mut self, sender: ServerId) {
        if let Err(place) = self.heard.binary_search(&sender) {
            self.heard.insert(place, sender);
        }
    }

    /// If so, it is taken to have gone.
    pub fn batch_goes_early(&mut self) -> bool {
        let is_heard = |sender| self.heard.binary_search(sender).is_ok();
        self.expected.iter().all(is_heard) && !mem::replace(&mut self.has_gone, true)
    }

    pub fn are_several(&self) -> bool {
        self.expected.len() > 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_waits_for_the_last_intervals_senders_and_goes_early_only_once() {
        let mut senders = Senders::default();
        let intervals: [&[u16]; 5] = [&[1, 2, 3], &[3, 1, 2, 4], &[1, 2, 3], &[], &[2, 3, 1, 1]];
        let went_after = (0..).zip(intervals).map(|(nth, heard)| {
            let now = Duration::from_secs(nth);
            senders.deadline(now, || now + Duration::from_millis(7));
            Vec::from_iter(heard.iter().copied().filter(|&sender| {
                senders.hear(ServerId(sender));
                senders.batch_goes_early()
            }))
        });
        assert_eq!(
            Vec::from_iter(went_after),
            [vec![1], vec![2], vec![], vec![], vec![1]]
        );
    }
}
