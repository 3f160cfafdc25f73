//! The reports that are not in a segment yet, and when to flush them into one.
//!
//! They stay where they are, in the log's entries. With the session snapshot from before them, that is all there is
//! to know about the shard's sessions.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use keys::GroupTime;
use wire::ShardId;

use super::{
    Effects, SessionSnapshot, State,
    entry::Records,
    flush::{Flush, PendingSnapshot},
};
use crate::Checkpoint;

/// What an entry costs in memory beside its bytes, here and in the replica's log.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// Eight times what a session takes in a snapshot.
const FLUSH_BYTES_A_SESSION: usize = 256;
/// Bounds how long a quiet shard's reports are kept out of its segments.
const LONGEST_FLUSH_MS: u64 = 3_600_000;

/// How far a flush reaches.
#[derive(Clone, Copy, Default)]
struct Mark {
    entries: u64,
    reports: u64,
    bytes: usize,
}

/// A flush that the disk has yet to write.
struct Writing {
    /// How many flushes the shard has had, with this one.
    flushes: u64,
    end: Mark,
    session_snapshot: PendingSnapshot,
}

pub struct Memtable {
    flush_at_bytes: usize,
    entries: VecDeque<Bytes>,
    /// As it was before those entries.
    session_snapshot: PendingSnapshot,
    /// All that has been dropped from the front, and all that has been pushed.
    released: Mark,
    pushed: Mark,
    writing: VecDeque<Writing>,
    /// How many flushes the shard has had, those being written included.
    pub flushes: u64,
    /// The time of the first entry since the last flush.
    opened: Option<GroupTime>,
}

impl Memtable {
    /// Every replica must flush at the same entries, so `flush_bytes` is the same throughout a group.
    pub fn new(shard: ShardId, flush_bytes: usize, checkpoint: Option<&Checkpoint>) -> Self {
        let (flushes, session_snapshot) = checkpoint
            .map(|it| (it.flushes, it.sessions.clone()))
            .unwrap_or_default();
        // Shards with the same traffic would otherwise all write their segments at the same moment.
        let stagger = flush_bytes / 64
            * ((usize::from(shard.prefix().0) + shard.serial() as usize % 16) * 7 % 16);
        Self {
            flush_at_bytes: flush_bytes - stagger,
            entries: VecDeque::new(),
            session_snapshot: Arc::new(session_snapshot.into()),
            released: Mark::default(),
            pushed: Mark::default(),
            writing: VecDeque::new(),
            flushes,
            opened: None,
        }
    }

    /// Returns the entry's number, which wraps.
    pub fn push(&mut self, entry: Bytes) -> u32 {
        let Records { time, reports, .. } = Records::of(&entry).expect("it was applied");
        self.opened.get_or_insert(time);
        self.pushed.entries += 1;
        self.pushed.reports += u64::from(reports);
        self.pushed.bytes += entry.len() + ENTRY_OVERHEAD_BYTES;
        self.entries.push_back(entry);
        (self.pushed.entries - 1) as u32
    }

    pub fn session_snapshot(&self) -> &SessionSnapshot {
        self.session_snapshot
            .get()
            .expect("only a flush that has been made is released")
    }

    /// `None` if it has been released.
    pub fn entry(&self, number: u32) -> Option<&Bytes> {
        self.entries
            .get(number.wrapping_sub(self.released.entries as u32) as usize)
    }

    /// In order, each with its number.
    pub fn entries(&self) -> impl Iterator<Item = (u32, &Bytes)> {
        (self.released.entries..)
            .map(|number| number as u32)
            .zip(&self.entries)
    }

    fn last_flush(&self) -> Mark {
        self.writing.back().map_or(self.released, |flush| flush.end)
    }

    pub fn opened(&self) -> Option<GroupTime> {
        self.opened
    }

    pub fn has_reports_since_flush(&self) -> bool {
        self.pushed.reports > self.last_flush().reports
    }

    /// Whether the entry that has just been applied to `state`, and pushed here, ends a flush.
    pub fn ends_a_flush(&self, state: &State, effects: &Effects) -> bool {
        let State {
            ledger, timeline, ..
        } = state;
        effects.checkpoint
            || effects.flush
                && (self.has_reports_since_flush() || timeline.would_expire(ledger.expire_before))
            || self.is_due_for_a_flush(state.time, ledger.flush_extra_eighths)
    }

    pub fn is_due_for_a_flush(&self, time: GroupTime, extra_eighths: u8) -> bool {
        let due_bytes = self
            .flush_at_bytes
            .saturating_add(self.flush_at_bytes / 8 * usize::from(extra_eighths));
        self.bytes_since_flush() >= due_bytes
            || self
                .opened
                .is_some_and(|opened| time.0 >= opened.0 + LONGEST_FLUSH_MS)
    }

    /// Each flush saves the sessions that it has changed, on all five replicas. So a shard with very many that report
    /// flushes less often, up to half as often, which costs it that much more memory.
    pub fn extra_eighths(&self) -> u8 {
        let sessions = self.session_snapshot().last_changed();
        let eighths = sessions * FLUSH_BYTES_A_SESSION / (self.flush_at_bytes / 8).max(1);
        eighths.clamp(8, 16) as u8 - 8
    }

    /// Whether a flush now would be large enough to be worth a segment.
    pub fn is_worth_a_flush(&self) -> bool {
        self.bytes_since_flush() >= self.flush_at_bytes / 32 && self.has_reports_since_flush()
    }

    /// Ends a flush here, to be completed by `checkpoint`. Its entries stay here until it is released.
    pub fn flush(&mut self, checkpoint: Checkpoint) -> Flush {
        let start = (self.last_flush().entries - self.released.entries) as usize;
        let before = self
            .writing
            .back()
            .map_or(&self.session_snapshot, |flush| &flush.session_snapshot)
            .clone();
        let after = PendingSnapshot::default();
        self.flushes = checkpoint.flushes;
        self.writing.push_back(Writing {
            flushes: self.flushes,
            end: self.pushed,
            session_snapshot: after.clone(),
        });
        self.opened = None;
        Flush {
            state: None,
            entries: self.entries.range(start..).cloned().collect(),
            checkpoint,
            before,
            after,
        }
    }

    /// What would complete `checkpoint` with the sessions as they are now. It ends no flush.
    pub fn as_if_flushed(&self, checkpoint: Checkpoint) -> Flush {
        Flush {
            state: None,
            entries: self.entries.iter().cloned().collect(),
            checkpoint,
            before: self.session_snapshot.clone(),
            after: PendingSnapshot::default(),
        }
    }

    /// About what the flushes of the entries here will write.
    pub fn unflushed_bytes(&self) -> u64 {
        (self.pushed.bytes - self.released.bytes - self.entries.len() * ENTRY_OVERHEAD_BYTES) as u64
    }

    /// How many flushes the disk has yet to write.
    pub fn flushes_unwritten(&self) -> usize {
        self.writing.len()
    }

    /// The memory that those hold.
    pub fn bytes_unwritten(&self) -> usize {
        self.last_flush().bytes - self.released.bytes
    }

    /// The memory that the entries since the last flush hold.
    pub fn bytes_since_flush(&self) -> usize {
        self.pushed.bytes - self.last_flush().bytes
    }

    /// [`Self::bytes_unwritten`], in flushes of the usual size.
    pub fn weight_unwritten(&self) -> usize {
        self.writing
            .len()
            .max(self.bytes_unwritten() / self.flush_at_bytes.max(1))
    }

    /// The reports of all later flushes are here.
    pub fn flushes_written(&self) -> u64 {
        self.flushes - self.writing.len() as u64
    }

    /// The first `flushes` flushes are in segments. Returns whether that freed anything.
    pub fn release(&mut self, flushes: u64) -> bool {
        let before = self.writing.len();
        while let Some(Writing {
            end,
            session_snapshot,
            ..
        }) = self.writing.pop_front_if(|flush| flush.flushes <= flushes)
        {
            self.entries
                .drain(..(end.entries - self.released.entries) as usize);
            (self.released, self.session_snapshot) = (end, session_snapshot);
        }
        self.writing.len() < before
    }

    /// The entries here that are dated within `times`, in order, each with its time.
    pub fn entries_in(&self, times: Range<GroupTime>) -> impl Iterator<Item = (GroupTime, &Bytes)> {
        let time_of = |entry: &Bytes| Records::of(entry).expect("it was applied").time;
        let first = self
            .entries
            .partition_point(|entry| time_of(entry) < times.start);
        let from_first = self
            .entries
            .range(first..)
            .map(move |entry| (time_of(entry), entry));
        from_first.take_while(move |(time, _)| *time < times.end)
    }
}

#[cfg(test)]
mod tests {
    use wire::SessionId;

    use super::*;
    use crate::shard::state::entry::{Draft, Record};

    #[test]
    fn flushes_are_up_to_twice_as_large_while_each_changes_many_sessions() {
        let mut memtable = Memtable::new(ShardId(0), 1 << 20, None);
        let eighths = [9000, 6144, 10].map(|changed| {
            let mut draft = Draft::after(GroupTime(0), Default::default());
            for session in (0..changed).map(SessionId) {
                draft.push(&Record::Revoke { session });
            }
            memtable.push(draft.finish());
            let flushes = memtable.flushes + 1;
            let flush = memtable.flush(Checkpoint {
                flushes,
                ..Checkpoint::default()
            });
            flush.make(|_| Ok::<_, ()>(())).unwrap();
            memtable.release(flushes);
            memtable.extra_eighths()
        });
        assert_eq!(eighths, [8, 4, 0]);
    }
}
