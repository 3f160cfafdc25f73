//! How much more a leader can take. As it fills up it refuses backlogs first, and then everything.

use super::Run;

/// Beyond this, more would only wait longer: it is over a second of the busiest shard's traffic.
const MOST_UNCOMMITTED_BYTES: usize = 8 << 20;
/// Packets that carry a backlog are refused sooner, so that quiet vehicles' fresh reports go first.
const MOST_UNCOMMITTED_BYTES_FOR_BACKLOGS: usize = MOST_UNCOMMITTED_BYTES / 4;
/// A retry may have picked up one more report. A packet with more than that carries a backlog.
const FRESH_REPORTS: usize = 2;
/// With this many cuts unwritten a leader accepts no more, which bounds its memory.
pub(crate) const MOST_CUTS_UNWRITTEN: usize = 3;

/// In bytes.
pub(crate) struct Room {
    for_fresh: usize,
    for_backlogs: usize,
}

impl Room {
    pub fn with(uncommitted_bytes: usize, cuts_unwritten: usize) -> Self {
        let room = |most_bytes: usize, most_cuts| {
            if cuts_unwritten < most_cuts { most_bytes.saturating_sub(uncommitted_bytes) } else { 0 }
        };
        Self {
            for_fresh: room(MOST_UNCOMMITTED_BYTES, MOST_CUTS_UNWRITTEN),
            for_backlogs: room(MOST_UNCOMMITTED_BYTES_FOR_BACKLOGS, MOST_CUTS_UNWRITTEN - 1),
        }
    }

    pub fn fits(&self, reports: Run<'_>, drafted_bytes: usize) -> bool {
        drafted_bytes < self.for_backlogs
            || drafted_bytes < self.for_fresh && reports.count() <= FRESH_REPORTS
    }
}
