//! The reports that are not in a segment yet, and when to cut them into one.
//!
//! They stay where they are, in the log's entries. Each session's records are chained backwards, so
//! indexing one costs a single push, and a query walks only the session that it wants.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use context::GroupTime;
use wire::ShardId;

use super::entry::{Record, Records};
use crate::Report;

/// What an entry costs in memory beside its bytes, here and in the replica's log.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// Bounds how long a quiet shard's reports are kept out of its segments.
const LONGEST_CUT_MS: u64 = 3_600_000;

/// Counts records from 1. The default is no record.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Link(u64);

struct Place {
    /// Wraps. Far fewer entries than that are ever held.
    entry: u32,
    offset: u32,
    previous: Link,
}

/// How far a cut reaches.
#[derive(Clone, Copy, Default)]
struct Mark {
    entries: u64,
    places: u64,
    bytes: usize,
}

pub(crate) struct Recent {
    cut_at_bytes: usize,
    entries: VecDeque<Bytes>,
    places: VecDeque<Place>,
    /// All that has been dropped from the front, and all that has been pushed.
    released: Mark,
    pushed: Mark,
    /// The cuts being written, each with the count of cuts that it completes.
    writing: VecDeque<(u64, Mark)>,
    /// How many cuts the shard has had, those included.
    pub cuts: u64,
    /// The time of the first entry since the last cut.
    opened: Option<GroupTime>,
}

impl Recent {
    /// Every replica must cut at the same entries, so `cut_bytes` is the same throughout a group.
    pub fn new(shard: ShardId, cut_bytes: usize, cuts: u64) -> Self {
        // Shards with the same traffic would otherwise all write their segments at the same moment.
        let stagger = cut_bytes / 64 * (usize::from(shard.0) * 7 % 16);
        Self {
            cut_at_bytes: cut_bytes - stagger,
            entries: VecDeque::new(),
            places: VecDeque::new(),
            released: Mark::default(),
            pushed: Mark::default(),
            writing: VecDeque::new(),
            cuts,
            opened: None,
        }
    }

    pub fn push_entry(&mut self, entry: Bytes, time: GroupTime) {
        self.opened.get_or_insert(time);
        self.pushed.entries += 1;
        self.pushed.bytes += entry.len() + ENTRY_OVERHEAD_BYTES;
        self.entries.push_back(entry);
    }

    /// Chains the record at `offset` in the newest entry after its session's `previous` one.
    pub fn link(&mut self, offset: usize, previous: Link) -> Link {
        self.places.push_back(Place {
            entry: (self.pushed.entries - 1) as u32,
            offset: offset as u32,
            previous,
        });
        self.pushed.places += 1;
        Link(self.pushed.places)
    }

    fn last_cut(&self) -> Mark {
        self.writing.back().map_or(self.released, |&(_, mark)| mark)
    }

    pub fn has_uncut_reports(&self) -> bool {
        self.pushed.places > self.last_cut().places
    }

    pub fn is_due_for_a_cut(&self, time: GroupTime) -> bool {
        self.pushed.bytes - self.last_cut().bytes >= self.cut_at_bytes
            || self.opened.is_some_and(|opened| time.0 >= opened.0 + LONGEST_CUT_MS)
    }

    /// Ends a cut here, and returns its entries. They are still read from here until it is released.
    pub fn cut(&mut self) -> Vec<Bytes> {
        let start = (self.last_cut().entries - self.released.entries) as usize;
        self.cuts += 1;
        self.writing.push_back((self.cuts, self.pushed));
        self.opened = None;
        self.entries.range(start..).cloned().collect()
    }

    /// How many cuts the disk has yet to write.
    pub fn cuts_unwritten(&self) -> usize {
        self.writing.len()
    }

    /// The reports of all later cuts are here.
    pub fn cuts_written(&self) -> u64 {
        self.cuts - self.writing.len() as u64
    }

    /// The first `cuts` cuts are in segments. Returns whether that freed anything.
    pub fn release(&mut self, cuts: u64) -> bool {
        let before = self.writing.len();
        while let Some((_, mark)) = self.writing.pop_front_if(|(completes, _)| *completes <= cuts) {
            self.entries.drain(..(mark.entries - self.released.entries) as usize);
            self.places.drain(..(mark.places - self.released.places) as usize);
            self.released = mark;
        }
        self.writing.len() < before
    }

    /// The entries here that are dated within `times`, in order, each with its time.
    pub fn entries_in(&self, times: Range<GroupTime>) -> impl Iterator<Item = (GroupTime, &Bytes)> {
        let time_of = |entry: &Bytes| Records::of(entry).expect("it was applied").time;
        let first = self.entries.partition_point(|entry| time_of(entry) < times.start);
        let from_first = self.entries.range(first..).map(move |entry| (time_of(entry), entry));
        from_first.take_while(move |(time, _)| *time < times.end)
    }

    /// Those of a session's reports in `seqs` that are here, in order. Any that are not come before the
    /// sequence number that is returned with them, if the session has one here at all.
    pub fn read(&self, last: Link, seqs: Range<u64>) -> (Vec<Report>, Option<u64>) {
        let (mut found, mut oldest_seen) = (Vec::new(), None);
        let mut link = last;
        while link.0 > self.released.places {
            let place = &self.places[(link.0 - self.released.places - 1) as usize];
            let entry = &self.entries[place.entry.wrapping_sub(self.released.entries as u32) as usize];
            let mut records = Records::starting_at(entry, place.offset as usize).expect("it was applied");
            let Some(Record::Reports { first_seq, reports, .. }) = records.next() else {
                unreachable!("only reports are linked")
            };
            let newer = found.len();
            let wanted = (first_seq..).zip(reports).filter(|(seq, _)| seqs.contains(seq));
            found.extend(wanted.map(|(seq, report)| Report {
                seq,
                received: records.time,
                payload: entry.slice_ref(report),
            }));
            found[newer..].reverse();
            oldest_seen = Some(first_seq);
            link = if first_seq > seqs.start { place.previous } else { Link::default() };
        }
        found.reverse();
        (found, oldest_seen)
    }
}
