//! Which flush holds the reports of each moment, and which flushes have expired.
//!
//! Times never fall along a shard's log, and no millisecond's reports are split between two flushes. So
//! a span of time is a run of flushes, which the feed reads by and retention lets go of.

use std::collections::VecDeque;

use keys::GroupTime;
use serde::{Deserialize, Serialize};

/// An *end* is the millisecond after a report's.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Timeline {
    pub expired_flushes: u64,
    /// The end of the last report that has expired.
    pub starts: GroupTime,
    /// For each flush that is kept, the end of the last report in it or before it.
    flush_ends: VecDeque<GroupTime>,
    /// The end of the last report of all.
    pub end: GroupTime,
}

impl Timeline {
    pub fn add_reports(&mut self, position: GroupTime) {
        self.end = GroupTime(position.0 + 1);
    }

    /// Ends a flush, and lets go of the flushes whose reports all lie before `expire_before`.
    pub fn flush(&mut self, expire_before: GroupTime) {
        self.flush_ends.push_back(self.end);
        while let Some(end) = self.flush_ends.pop_front_if(|end| *end <= expire_before) {
            self.starts = end;
            self.expired_flushes += 1;
        }
    }

    /// Whether any report in a flush would go.
    pub fn would_expire(&self, expire_before: GroupTime) -> bool {
        self.flush_ends
            .iter()
            .take_while(|end| **end <= expire_before)
            .any(|end| *end > self.starts)
    }

    pub fn has_expired_any(&self) -> bool {
        self.starts > GroupTime(0)
    }

    pub fn holds_reports(&self) -> bool {
        self.end > self.starts
    }

    /// The earliest time that a report after the last flush may have.
    pub fn last_flush_end(&self) -> GroupTime {
        self.flush_ends.back().copied().unwrap_or(self.starts)
    }

    /// The first flush that is kept and may hold a report from `time` on. It may be yet to be made.
    pub fn flush_at(&self, time: GroupTime) -> u64 {
        self.expired_flushes + self.flush_ends.partition_point(|end| *end <= time) as u64
    }

    /// No report that is kept in `flush`, or in a later one, is from before this.
    pub fn start_of(&self, flush: u64) -> GroupTime {
        if flush > self.expired_flushes {
            self.end_of(flush - 1)
        } else {
            self.starts
        }
    }

    /// # Panics
    /// If `flush` has expired, or is yet to be made.
    pub fn end_of(&self, flush: u64) -> GroupTime {
        self.flush_ends[(flush - self.expired_flushes) as usize]
    }
}
