//! The reports that are not in a segment yet, and when to cut them into one.
//!
//! They stay where they are, in the log's entries. With the roll from before them, that is all there is
//! to know about the shard's sessions.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use keys::GroupTime;
use wire::ShardId;

use super::{
    cut::{Cut, LaterRoll},
    entry::Records,
};
use crate::Checkpoint;

/// What an entry costs in memory beside its bytes, here and in the replica's log.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// Eight times what a session takes in a snapshot.
const FLUSH_BYTES_A_SESSION: usize = 256;
/// Bounds how long a quiet shard's reports are kept out of its segments.
const LONGEST_CUT_MS: u64 = 3_600_000;

/// How far a cut reaches.
#[derive(Clone, Copy, Default)]
struct Mark {
    entries: u64,
    reports: u64,
    bytes: usize,
}

/// A cut that the disk has yet to write.
struct Writing {
    /// How many cuts the shard has had, with this one.
    cuts: u64,
    end: Mark,
    roll: LaterRoll,
}

pub(crate) struct Recent {
    cut_at_bytes: usize,
    entries: VecDeque<Bytes>,
    /// As it was before those entries.
    roll: LaterRoll,
    /// All that has been dropped from the front, and all that has been pushed.
    released: Mark,
    pushed: Mark,
    writing: VecDeque<Writing>,
    /// How many cuts the shard has had, those being written included.
    pub cuts: u64,
    /// The time of the first entry since the last cut.
    opened: Option<GroupTime>,
}

impl Recent {
    /// Every replica must cut at the same entries, so `cut_bytes` is the same throughout a group.
    pub fn new(shard: ShardId, cut_bytes: usize, checkpoint: Option<&Checkpoint>) -> Self {
        let (cuts, roll) = checkpoint
            .map(|checkpoint| (checkpoint.cuts, checkpoint.roll.clone()))
            .unwrap_or_default();
        // Shards with the same traffic would otherwise all write their segments at the same moment.
        let stagger = cut_bytes / 64 * (usize::from(shard.0) * 7 % 16);
        Self {
            cut_at_bytes: cut_bytes - stagger,
            entries: VecDeque::new(),
            roll: Arc::new(roll.into()),
            released: Mark::default(),
            pushed: Mark::default(),
            writing: VecDeque::new(),
            cuts,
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

    pub fn roll(&self) -> &[u8] {
        self.roll
            .get()
            .expect("only a cut that has been made is released")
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

    fn last_cut(&self) -> Mark {
        self.writing.back().map_or(self.released, |cut| cut.end)
    }

    pub fn opened(&self) -> Option<GroupTime> {
        self.opened
    }

    pub fn has_uncut_reports(&self) -> bool {
        self.pushed.reports > self.last_cut().reports
    }

    pub fn is_due_for_a_cut(&self, time: GroupTime, extra_eighths: u8) -> bool {
        let due_bytes = self
            .cut_at_bytes
            .saturating_add(self.cut_at_bytes / 8 * usize::from(extra_eighths));
        self.bytes_uncut() >= due_bytes
            || self
                .opened
                .is_some_and(|opened| time.0 >= opened.0 + LONGEST_CUT_MS)
    }

    /// Each flush saves a snapshot of every session, on all five replicas. So a shard with very many
    /// flushes less often, up to half as often, which costs it that much more memory.
    pub fn extra_eighths_for(&self, sessions: usize) -> u8 {
        let eighths = sessions * FLUSH_BYTES_A_SESSION / (self.cut_at_bytes / 8).max(1);
        eighths.clamp(8, 16) as u8 - 8
    }

    /// Whether a cut now would be large enough to be worth a segment.
    pub fn is_worth_a_cut(&self) -> bool {
        self.bytes_uncut() >= self.cut_at_bytes / 32 && self.has_uncut_reports()
    }

    /// Ends a cut here, to be completed by `checkpoint`. Its entries stay here until it is released.
    pub fn cut(&mut self, checkpoint: Checkpoint) -> Cut {
        let start = (self.last_cut().entries - self.released.entries) as usize;
        let before = self
            .writing
            .back()
            .map_or(&self.roll, |cut| &cut.roll)
            .clone();
        let after = LaterRoll::default();
        self.cuts = checkpoint.cuts;
        self.writing.push_back(Writing {
            cuts: self.cuts,
            end: self.pushed,
            roll: after.clone(),
        });
        self.opened = None;
        Cut {
            entries: self.entries.range(start..).cloned().collect(),
            checkpoint,
            before,
            after,
        }
    }

    /// About what the flushes of the entries here will write.
    pub fn unflushed_bytes(&self) -> u64 {
        (self.pushed.bytes - self.released.bytes - self.entries.len() * ENTRY_OVERHEAD_BYTES) as u64
    }

    /// How many cuts the disk has yet to write.
    pub fn cuts_unwritten(&self) -> usize {
        self.writing.len()
    }

    /// The memory that those hold.
    pub fn bytes_unwritten(&self) -> usize {
        self.last_cut().bytes - self.released.bytes
    }

    /// The memory that the entries since the last cut hold.
    pub fn bytes_uncut(&self) -> usize {
        self.pushed.bytes - self.last_cut().bytes
    }

    /// [`Self::bytes_unwritten`], in flushes of the usual size.
    pub fn weight_unwritten(&self) -> usize {
        self.writing
            .len()
            .max(self.bytes_unwritten() / self.cut_at_bytes.max(1))
    }

    /// The reports of all later cuts are here.
    pub fn cuts_written(&self) -> u64 {
        self.cuts - self.writing.len() as u64
    }

    /// The first `cuts` cuts are in segments. Returns whether that freed anything.
    pub fn release(&mut self, cuts: u64) -> bool {
        let before = self.writing.len();
        while let Some(Writing { end, roll, .. }) =
            self.writing.pop_front_if(|cut| cut.cuts <= cuts)
        {
            self.entries
                .drain(..(end.entries - self.released.entries) as usize);
            (self.released, self.roll) = (end, roll);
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
