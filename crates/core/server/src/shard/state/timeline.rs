//! Which flush holds the reports of each moment, and which flushes have expired.
//!
//! Times never fall along a shard's log, and no millisecond's reports are split between two flushes. So
//! a span of time is a run of flushes, which the feed reads by and retention lets go of.
//!
//! Five years would leave 600,000 flushes. So the old ones of each segment are *joined*, and then count as one: they
//! expire together, and nothing finer than their segment is ever needed to read them.

use std::ops::Range;

use directory::{ChunkedVec, Slice};
use keys::GroupTime;
use serde::{Deserialize, Serialize};

/// How many of the latest flushes are never joined: four weeks of a typical shard, and a year of a quiet one.
pub(super) const EXACT_FLUSHES: u64 = 8192;

/// An *end* is the millisecond after a report's.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub expired_flushes: u64,
    /// The end of the last report that has expired.
    pub starts: GroupTime,
    /// For each flush that is kept, or the last of those that are joined: its number, and the end of the last report
    /// in it or before it.
    flush_ends: ChunkedVec<(u64, GroupTime)>,
    /// The end of the last report of all.
    pub end: GroupTime,
}

impl Timeline {
    /// Whether it is in order, and ends with a manifest that has had this many `flushes`.
    pub(super) fn is_well_formed(&self, flushes: u64) -> bool {
        let ends = self.ends().iter();
        let times = [self.starts].into_iter().chain(ends.clone().map(|it| it.1));
        ends.clone()
            .all(|it| (self.expired_flushes..flushes).contains(&it.0))
            && ends.is_sorted_by(|a, b| a.0 < b.0)
            && self.first_after(self.ends().len()) == flushes
            && times.chain([self.end]).all(|it| it.0 < super::MAX_COUNT)
    }

    pub fn add_reports(&mut self, position: GroupTime) {
        self.end = GroupTime(position.0 + 1);
    }

    /// Ends a flush, and lets go of the flushes whose reports all lie before `expire_before`.
    pub fn flush(&mut self, expire_before: GroupTime) {
        let flush = self.first_after(self.ends().len());
        self.flush_ends.push((flush, self.end));
        let expired = self.places_until(expire_before);
        (self.starts, self.expired_flushes) = (self.end_after(expired), self.first_after(expired));
        self.flush_ends.remove_first(expired);
    }

    /// Makes two of the flush that has position `at`, and returns the first, which ends there. Later ones are renumbered.
    pub fn split_at(&mut self, at: GroupTime) -> u64 {
        let (place, mut ends) = (self.places_until(at), ChunkedVec::default());
        let (first, _) = self.ends()[place];
        for (nth, &(flush, end)) in self.ends().iter().enumerate() {
            if nth == place {
                ends.push((first, at));
            }
            ends.push((flush + u64::from(nth >= place), end));
        }
        self.flush_ends = ends;
        first
    }

    /// `flushes` must be those of one segment.
    pub fn join(&mut self, flushes: Range<u64>) {
        let (first, last) = (self.place_of(flushes.start), self.place_of(flushes.end - 1));
        if first < last {
            self.flush_ends.replace(first..last + 1, self.ends()[last]);
        }
    }

    fn ends(&self) -> Slice<'_, (u64, GroupTime)> {
        self.flush_ends.all()
    }

    fn place_of(&self, flush: u64) -> usize {
        self.ends().partition_point(|(last, _)| *last < flush)
    }

    /// How many places have only reports from before `time`.
    fn places_until(&self, time: GroupTime) -> usize {
        self.ends().partition_point(|(_, end)| *end <= time)
    }

    /// The first flush after those in this many places.
    fn first_after(&self, places: usize) -> u64 {
        let before = places.checked_sub(1);
        before.map_or(self.expired_flushes, |place| self.ends()[place].0 + 1)
    }

    /// The end of the last report in this many places, or before them.
    fn end_after(&self, places: usize) -> GroupTime {
        let before = places.checked_sub(1);
        before.map_or(self.starts, |place| self.ends()[place].1)
    }

    /// False if `flush` is joined to the one before it, or that one is yet to be made.
    pub fn knows_start_of(&self, flush: u64) -> bool {
        self.first_after(self.place_of(flush)) >= flush
    }

    /// Whether any report in a flush would go.
    pub fn would_expire(&self, expire_before: GroupTime) -> bool {
        self.end_after(self.places_until(expire_before)) > self.starts
    }

    pub fn has_expired_any(&self) -> bool {
        self.starts > GroupTime(0)
    }

    pub fn holds_reports(&self) -> bool {
        self.end > self.starts
    }

    /// The earliest time that a report after the last flush may have.
    pub fn last_flush_end(&self) -> GroupTime {
        self.end_after(self.ends().len())
    }

    /// The first flush that is kept and may hold a report from `time` on. It may be yet to be made.
    pub fn flush_at(&self, time: GroupTime) -> u64 {
        self.first_after(self.places_until(time))
    }

    /// The first flush that surely holds no report from `time` or earlier.
    pub fn flush_after(&self, time: GroupTime) -> u64 {
        let place = self.places_until(time);
        let last = self.ends().get(place).map(|(last, _)| *last);
        last.unwrap_or_else(|| self.first_after(place)) + 1
    }

    /// No report that is kept in `flush`, or in a later one, is from before this.
    pub fn start_of(&self, flush: u64) -> GroupTime {
        self.end_after(self.place_of(flush))
    }

    /// No report in `flush` is from this time or later.
    ///
    /// # Panics
    /// If `flush` is yet to be made.
    pub fn end_of(&self, flush: u64) -> GroupTime {
        self.ends()[self.place_of(flush)].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_flushes_are_found_by_their_first_and_expire_with_their_last() {
        let mut timeline = Timeline::default();
        let mut flush = |time| {
            timeline.add_reports(GroupTime(time));
            timeline.flush(GroupTime(0));
        };
        [9, 19, 29, 39, 49, 59].into_iter().for_each(&mut flush);
        timeline.join(1..4);
        timeline.join(1..4);

        let found = [9, 10, 39, 40, 60].map(|time| timeline.flush_at(GroupTime(time)));
        assert_eq!(found, [0, 1, 1, 4, 6]);
        // A server that has yet to hear of their compaction must still be asked for all of them.
        let ends = [9, 10, 39, 40, 60].map(|time| timeline.flush_after(GroupTime(time)));
        assert_eq!(ends, [1, 4, 4, 5, 7]);
        let span = [
            timeline.start_of(1),
            timeline.end_of(3),
            timeline.start_of(4),
        ];
        assert_eq!(span.map(|it| it.0), [10, 40, 40]);
        for (before, expired_flushes, starts) in [(39, 1, 10), (40, 4, 40)] {
            timeline.flush(GroupTime(before));
            assert_eq!(
                (timeline.expired_flushes, timeline.starts.0),
                (expired_flushes, starts)
            );
        }
        assert_eq!(timeline.flush_at(GroupTime(60)), 8);
    }
}
