//! Where an input's lines are in an outbox, so that a repeat can take again just those that the outbox has lost.
//!
//! Each outbox has its own kind of lines, and a line's *number* counts those of its kind that came before it.

use std::{mem, ops::Range};

use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Places {
    /// The serials of lines that may still wait, each range with the number of its first line.
    waiting: Vec<(Range<u64>, u64)>,
    /// The numbers of the lines that were lost, in order.
    missing: Vec<Range<u64>>,
}

impl Places {
    pub fn lacks(&self, number: u64) -> bool {
        self.missing.iter().any(|it| it.contains(&number))
    }

    pub fn missing(&self) -> u64 {
        self.missing.iter().map(length).sum()
    }

    pub fn has_any_before(&self, serial: u64) -> bool {
        self.waiting.iter().any(|it| it.0.start < serial)
    }

    /// A run has taken the missing lines first, and then those from `next` on. Gives how many of the latter.
    pub fn on_taken(&mut self, mut serials: Range<u64>, next: u64) -> u64 {
        for numbers in &mut self.missing {
            let end = serials.start + length(numbers).min(length(&serials));
            self.waiting.push((serials.start..end, numbers.start));
            numbers.start += end - mem::replace(&mut serials.start, end);
        }
        self.waiting.push((serials.clone(), next));
        self.tidy();
        length(&serials)
    }

    /// Gives how many of them were this input's.
    pub fn on_lost(&mut self, serials: &Range<u64>) -> u64 {
        let lost = self.remove(serials);
        let count = lost.iter().map(length).sum();
        self.missing.extend(lost);
        self.tidy();
        count
    }

    /// Call it once every loss before `serial` has been filed.
    pub fn on_saved_before(&mut self, serial: u64) {
        self.remove(&(0..serial));
        self.tidy();
    }

    /// Gives their lines' numbers.
    fn remove(&mut self, serials: &Range<u64>) -> Vec<Range<u64>> {
        let mut numbers = Vec::new();
        for (Range { start, end }, first) in mem::take(&mut self.waiting) {
            let [from, to] = [serials.start, serials.end].map(|it| it.clamp(start, end));
            let number = |serial| first + serial - start;
            (self.waiting).extend([(start..from, first), (to..end, number(to))]);
            numbers.push(number(from)..number(to));
        }
        numbers
    }

    fn tidy(&mut self) {
        self.waiting.retain(|it| !it.0.is_empty());
        self.missing.retain(|it| !it.is_empty());
        self.missing.sort_by_key(|it| it.start);
    }
}

fn length(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}
