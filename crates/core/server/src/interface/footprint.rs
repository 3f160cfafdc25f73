//! A shard's *footprint*: a record in the store that its log has had a certain entry.
//!
//! Disks can go back, but the store does not go with them. So a log that lacks a footprint's entry has lost it.

use keys::GroupTime;
use serde::{Deserialize, Serialize};

use crate::{Rank, shard::state::calendar::Calendar};

/// Names one committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// See [`directory::Directory::history`].
    pub history: u64,
    /// The last unsafe recovery that had cut the log.
    pub recovery: u8,
    pub index: u64,
    /// The position of the first entry of its era. That is all that a log remembers of an era which is over.
    pub era: GroupTime,
    pub position: GroupTime,
}

/// Enough of a log to tell whether it has an entry, however long ago that was flushed.
pub struct LogOutline {
    /// Of the last entry that a leader drafted. Those that Raft adds at each election do not count.
    pub end: Footprint,
    pub(crate) calendar: Calendar,
}

/// What a store has that may be from beyond the end of a log.
#[derive(Default)]
pub struct Traces {
    /// Those that the log lacked when the store was asked.
    pub footprints: Vec<Footprint>,
    /// Those of backups, and those left in pauses, while leaders may have run without leaving footprints.
    pub ranks: Vec<Rank>,
    /// A restored group has taken this one's place.
    pub is_restored: bool,
}

/// How a [`Job::LeaveFootprint`](crate::Job::LeaveFootprint) ended, if the store did all that it was asked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Footprinted {
    /// It was read back, and the log has every other.
    Stored,
    /// It was read back, beside one that the log lacks.
    Contradicted,
    /// This history has never claimed the store, as a rehearsal has not, so it wrote nothing.
    NotOurStore,
    /// The root has noted there that a restored group has taken this one's place, so it wrote nothing.
    Restored,
}

impl LogOutline {
    pub fn has(&self, footprint: &Footprint) -> bool {
        footprint.leads_to(&self.end, &self.calendar)
    }
}

impl Footprint {
    /// Whether it is in the log that ends in `end`, or the root key has accepted its loss by an unsafe recovery.
    pub(crate) fn leads_to(&self, end: &Self, calendar: &Calendar) -> bool {
        let is_in_the_log = self.recovery == end.recovery
            && self.index <= end.index
            && self.position <= end.position
            && (calendar.era_at(self.position)).is_none_or(|era| era == self.era);
        self.history == end.history && (is_in_the_log || self.recovery < end.recovery)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log that has had these blackouts, and ends at this index and position.
    fn log(blackouts: &[(u64, u64)], index: u64, position: u64) -> LogOutline {
        let (mut calendar, position) = (Calendar::default(), GroupTime(position));
        for &(from, until) in blackouts {
            calendar.add_blackout(GroupTime(from)..GroupTime(until));
        }
        let end = Footprint {
            history: 1,
            recovery: 0,
            index,
            era: calendar.era_at(position).unwrap(),
            position,
        };
        LogOutline { end, calendar }
    }

    #[test]
    fn of_two_logs_that_went_on_from_one_snapshot_even_the_longer_and_later_lacks_the_other() {
        let snapshot = log(&[(0, 10)], 5, 20);
        let branches = [
            log(&[(0, 10)], 900, 900),
            log(&[(0, 10), (20, 30)], 7, 30),
            log(&[(0, 10), (20, 25)], 50, 60),
            log(&[(0, 10), (20, 40), (45, 70)], 80, 90),
        ];
        for ours in &branches {
            assert!(ours.has(&snapshot.end) && !snapshot.has(&ours.end));
            for other in &branches {
                assert_eq!(ours.has(&other.end), ours.end == other.end);
            }
        }
    }

    #[test]
    fn a_log_has_its_own_entries_after_more_blackouts_than_it_remembers() {
        let blackouts = Vec::from_iter((0..300).map(|it| (it * 10, it * 10 + 5)));
        let latest = log(&blackouts, 300, 3000);
        for count in 1..300 {
            let earlier = log(&blackouts[..count], count as u64, count as u64 * 10);
            assert!(latest.has(&earlier.end));
        }
    }
}
