//! How much a full disk takes of what its replicas have missed. A server that took more than fits would leave service,
//! and could then be no witness.

use std::mem;

use directory::DiskSpace;
use replication::Entry;

use crate::logged_bytes;

/// An entry is charged only until the disk has been measured with it, since the log may have had files to reuse.
#[derive(Default)]
pub(crate) struct Room {
    /// `None` unless the disk is full.
    space: Option<DiskSpace>,
    taken_bytes: u64,
}

impl Room {
    /// What was taken since the last measurement may have been written too late for this one.
    pub fn on_measured(&mut self, full: Option<DiskSpace>) {
        let unwritten = mem::take(&mut self.taken_bytes);
        self.space = full.map(|it| it.after(unwritten));
    }

    /// Returns whether they fit. Their flush waits for room by itself.
    pub fn take(&mut self, entries: &[Entry]) -> bool {
        let bytes = self.taken_bytes + entries.iter().map(logged_bytes).sum::<u64>();
        let fits = self.space.is_none_or(|it| it.can_catch_up(bytes));
        if fits {
            self.taken_bytes = bytes;
        }
        fits
    }
}
