//! What a replica asks its disk to keep, and what it is handed back at the next start.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Index;

/// A log entry. It is a protobuf message, as `raft-engine` requires; a disk needs only its `index`.
pub use raft::eraftpb::Entry;

/// The part of a replica's state that is saved beside its entries.
///
/// There is no vote here: a replica never votes in the term that it wakes up in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub commit: Index,
    /// Whether this copy of the log has ever been marked recovered. Whoever finds it damaged must clear this.
    pub joined: bool,
    /// The index of the mark with which it joined, or 0 if it bootstrapped the log.
    pub joined_at: Index,
}

/// Entries that the disk no longer needs, because a durable checkpoint stands in for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discard {
    /// Up to and including this index.
    Through(Index),
    /// Every entry, but not the hard state. The next entry may have any index.
    All,
}

/// One change to a replica's saved log, made in the order of its fields.
///
/// A crash must keep a write whole or not at all, and must not keep one without those before it.
#[derive(Clone, Default)]
pub struct LogWrite {
    pub discard: Option<Discard>,
    /// Consecutive. They replace every saved entry from the first one's index on.
    pub entries: Vec<Entry>,
    pub hard_state: Option<HardState>,
    /// It changes who votes, or what this replica counts for. The disk must notice the loss of any synced
    /// write, and of this one even if its own record of what was synced is damaged too.
    pub is_critical: bool,
    /// Whether it matters for more than its commit index, even if it has no entries.
    pub(crate) new_promise: bool,
}

impl LogWrite {
    /// Whether the replica is waiting for this write to be durable.
    pub fn must_sync(&self) -> bool {
        self.new_promise || !self.entries.is_empty()
    }
}

/// A replica's log as read back from a disk.
#[derive(Clone, Default, PartialEq)]
pub struct SavedLog {
    pub hard_state: HardState,
    /// Consecutive, starting at any index.
    pub entries: Vec<Entry>,
}

impl SavedLog {
    /// Folds in a write, as a disk must.
    pub fn apply(&mut self, write: &LogWrite) {
        match write.discard {
            Some(Discard::Through(index)) => self.entries.retain(|entry| entry.index > index),
            Some(Discard::All) => self.entries.clear(),
            None => {}
        }
        if let Some(first) = write.entries.first() {
            self.entries.truncate(
                self.entries
                    .partition_point(|entry| entry.index < first.index),
            );
            self.entries.extend_from_slice(&write.entries);
        }
        self.hard_state = write.hard_state.unwrap_or(self.hard_state);
    }
}

impl fmt::Debug for LogWrite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "LogWrite({:?}, {:?}, {:?})",
            self.discard,
            Span(&self.entries),
            self.hard_state
        )
    }
}

impl fmt::Debug for SavedLog {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "SavedLog({:?}, {:?})",
            Span(&self.entries),
            self.hard_state
        )
    }
}

/// Shows entries by index alone, since their data holds vehicles' positions.
pub(crate) struct Span<'a>(pub &'a [Entry]);

impl fmt::Debug for Span<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.first().zip(self.0.last()) {
            Some((first, last)) => write!(f, "entries {}..={}", first.index, last.index),
            None => f.write_str("no entries"),
        }
    }
}
