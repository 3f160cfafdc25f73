//! Which cut holds the reports of each moment, and which cuts have expired.
//!
//! Times never fall along a shard's log, and no millisecond's reports are split between two cuts. So
//! a span of time is a run of cuts, which the feed reads by and retention lets go of.

use std::collections::VecDeque;

use keys::GroupTime;
use serde::{Deserialize, Serialize};

/// An *end* is the millisecond after a report's.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Timeline {
    pub expired_cuts: u64,
    /// The end of the last report that has expired.
    pub starts: GroupTime,
    /// For each cut that is kept, the end of the last report in it or before it.
    cut_ends: VecDeque<GroupTime>,
    /// The end of the last report of all.
    pub end: GroupTime,
}

impl Timeline {
    pub fn add_reports(&mut self, position: GroupTime) {
        self.end = GroupTime(position.0 + 1);
    }

    /// Ends a cut, and lets go of the cuts whose reports all lie before `expire_before`.
    pub fn cut(&mut self, expire_before: GroupTime) {
        self.cut_ends.push_back(self.end);
        while let Some(end) = self.cut_ends.pop_front_if(|end| *end <= expire_before) {
            self.starts = end;
            self.expired_cuts += 1;
        }
    }

    /// Whether any report in a cut would go.
    pub fn would_expire(&self, expire_before: GroupTime) -> bool {
        self.cut_ends
            .iter()
            .take_while(|end| **end <= expire_before)
            .any(|end| *end > self.starts)
    }

    pub fn holds_reports(&self) -> bool {
        self.end > self.starts
    }

    /// The earliest time that a report after the last cut may have.
    pub fn last_cut_end(&self) -> GroupTime {
        self.cut_ends.back().copied().unwrap_or(self.starts)
    }

    /// The first cut that is kept and may hold a report from `time` on. It may be yet to be made.
    pub fn cut_at(&self, time: GroupTime) -> u64 {
        self.expired_cuts + self.cut_ends.partition_point(|end| *end <= time) as u64
    }

    /// No report that is kept in `cut`, or in a later one, is from before this.
    pub fn start_of(&self, cut: u64) -> GroupTime {
        if cut > self.expired_cuts {
            self.end_of(cut - 1)
        } else {
            self.starts
        }
    }

    /// # Panics
    /// If `cut` has expired, or is yet to be made.
    pub fn end_of(&self, cut: u64) -> GroupTime {
        self.cut_ends[(cut - self.expired_cuts) as usize]
    }
}
