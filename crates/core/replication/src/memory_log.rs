//! The log that `raft` reads. It is all in memory, so no turn ever waits for a disk.

use std::collections::VecDeque;

use directory::Milestone;
use raft::eraftpb::Snapshot;
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use serde::{Deserialize, Serialize};

use crate::command::Kind;
use crate::{Checkpointed, Entry, Index};

/// Names one entry for good: no two different entries have the same index and term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EntryId {
    pub index: Index,
    pub term: u64,
}

#[derive(Default)]
pub(crate) struct MemoryLog {
    /// The entry just before the first that we hold. A durable checkpoint covers it.
    base: EntryId,
    base_generation: u32,
    slots: VecDeque<Slot>,
    /// The size of all entries ever held, up to the last. Differences give sizes without a scan.
    end_bytes: u64,
    /// Read by `raft` once, when it is built.
    initial_state: RaftState,
    /// While this is set, `raft` is told that the entries for any append will come later.
    pub withholds_entries: bool,
}

struct Slot {
    entry: Entry,
    start_bytes: u64,
    generation: u32,
}

impl MemoryLog {
    /// The log that follows `checkpoint`: those of `entries` that are beyond it, or none if
    /// `entries` stop short of it, start after it, or belong to a history that was overruled.
    pub fn after(checkpoint: &Checkpointed, entries: impl IntoIterator<Item = Entry>) -> Self {
        let base = EntryId {
            index: checkpoint.index,
            term: checkpoint.entry_term,
        };
        let mut log = Self {
            base,
            base_generation: checkpoint.generation,
            ..Self::default()
        };
        log.initial_state.conf_state = checkpoint.membership.conf_state();
        let mut entries = entries
            .into_iter()
            .skip_while(|entry| entry.index < base.index)
            .peekable();
        if entries
            .next_if(|entry| entry.index == base.index)
            .is_some_and(|entry| entry.term != base.term)
        {
            return log;
        }
        for entry in entries {
            if entry.index != log.last() + 1 {
                break;
            }
            log.push(entry);
        }
        log
    }

    pub fn base(&self) -> Index {
        self.base.index
    }

    pub fn last(&self) -> Index {
        self.base.index + self.slots.len() as u64
    }

    /// How many changes of membership there are up to the last entry, committed or not.
    pub fn generation(&self) -> u32 {
        self.generation_at(self.last())
    }

    fn generation_at(&self, index: Index) -> u32 {
        self.slot(index)
            .map_or(self.base_generation, |slot| slot.generation)
    }

    pub fn get(&self, index: Index) -> Option<&Entry> {
        self.slot(index).map(|slot| &slot.entry)
    }

    pub fn id_at(&self, index: Index) -> Option<EntryId> {
        let held = self.get(index).map(|entry| EntryId {
            index,
            term: entry.term,
        });
        held.or((index == self.base.index).then_some(self.base))
    }

    /// Those of the `entries` sent `after` another that would change this log, and the entry that they would follow.
    pub fn additions<'a>(
        &self,
        after: EntryId,
        entries: &'a [Entry],
    ) -> Option<(Milestone, &'a [Entry])> {
        self.id_at(after.index).filter(|held| *held == after)?;
        let is_new = |it: &Entry| self.get(it.index).is_none_or(|held| held.term != it.term);
        let new = &entries[entries.iter().position(is_new)?..];
        let EntryId { index, term } = self.id_at(new[0].index - 1)?;
        Some((Milestone { term, index }, new))
    }

    pub fn entries_after(&self, index: Index) -> impl Iterator<Item = &Entry> {
        let skipped = index.clamp(self.base(), self.last()) - self.base();
        self.slots.range(skipped as usize..).map(|slot| &slot.entry)
    }

    pub fn bytes_after(&self, index: Index) -> usize {
        self.slot(index.max(self.base()) + 1)
            .map_or(0, |slot| (self.end_bytes - slot.start_bytes) as usize)
    }

    /// Adds `entry`, in place of any at its index and beyond.
    pub fn push(&mut self, entry: Entry) {
        if let Some(replaced) = self.slot(entry.index) {
            self.end_bytes = replaced.start_bytes;
            self.slots
                .truncate((entry.index - self.base() - 1) as usize);
        }
        assert_eq!(entry.index, self.last() + 1, "a log has no gaps");
        let start_bytes = self.end_bytes;
        self.end_bytes += size_bytes(&entry);
        let generation = self.generation() + u32::from(Kind::of(&entry) == Some(Kind::Reconfigure));
        self.slots.push_back(Slot {
            entry,
            start_bytes,
            generation,
        });
    }

    pub fn forget_through(&mut self, index: Index) {
        if let Some(base) = self.id_at(index) {
            self.base_generation = self.generation_at(index);
            self.slots.drain(..(index - self.base()) as usize);
            self.base = base;
        }
    }

    fn slot(&self, index: Index) -> Option<&Slot> {
        self.slots.get(index.checked_sub(self.base() + 1)? as usize)
    }
}

/// Counts the slot too, so that a bound in bytes also bounds a log of tiny entries.
fn size_bytes(entry: &Entry) -> u64 {
    (size_of::<Slot>() + entry.data.len()) as u64
}

impl Storage for MemoryLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial_state.clone())
    }

    fn entries(
        &self,
        low: Index,
        high: Index,
        max_bytes: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base() {
            return Err(StorageError::Compacted.into());
        }
        if self.withholds_entries && context.can_async() {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        let mut bytes = 0;
        let wanted = self.entries_after(low - 1).take_while(|entry| {
            bytes += size_bytes(entry);
            entry.index < high && (bytes <= max_bytes || entry.index == low)
        });
        Ok(wanted.cloned().collect())
    }

    fn term(&self, index: Index) -> raft::Result<u64> {
        let missing = if index < self.base() {
            StorageError::Compacted
        } else {
            StorageError::Unavailable
        };
        Ok(self.id_at(index).ok_or(missing)?.term)
    }

    fn first_index(&self) -> raft::Result<Index> {
        Ok(self.base() + 1)
    }

    fn last_index(&self) -> raft::Result<Index> {
        Ok(self.last())
    }

    /// Says only where our log starts. The follower fetches any checkpoint at or beyond that.
    fn snapshot(&self, _: Index, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot = Snapshot::default();
        snapshot.mut_metadata().index = self.base.index;
        snapshot.mut_metadata().term = self.base.term;
        Ok(snapshot)
    }
}
