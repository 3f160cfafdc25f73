//! The number of each session's next report, as of some entry in a follower's log.
//!
//! A replica stops at a committed record that would leave a gap or a repeat, since to pass over it could lose what was
//! acknowledged. So a follower must keep such a record out of its log, where nobody can yet have been told of it.

use std::collections::HashMap;

use bytes::Bytes;
use directory::Milestone;
use replication::Replica;
use wire::SessionId;

use super::{
    Memtable, decompress,
    entry::{Record, Records},
    session_snapshot,
};
use crate::Checkpoint;

type Counts = HashMap<SessionId, Count, foldhash::fast::FixedState>;

pub(crate) struct Numbering {
    through: Milestone,
    counts: Counts,
}

#[derive(Clone, Copy, Default)]
struct Count {
    next: u64,
    /// It has saved reports in this shard, so it can no longer be imported.
    has_own: bool,
}

impl Numbering {
    /// As of the entry `through`, which `replica` holds and is not before the last that it has applied.
    ///
    /// It reads only the entries since `earlier`, unless the log has since been overruled or forgotten there.
    pub fn at(
        through: Milestone,
        earlier: Option<Self>,
        memtable: &Memtable,
        replica: &Replica,
    ) -> Self {
        let earlier =
            earlier.filter(|it| it.through.index <= through.index && replica.has_entry(it.through));
        let mut numbering = earlier.unwrap_or_else(|| {
            let mut applied = Self::of(memtable.session_snapshot(), replica.milestone());
            memtable.entries().for_each(|(_, it)| applied.add(it));
            applied
        });
        let since = replica.proposals_in(numbering.through.index + 1..=through.index);
        since.for_each(|it| numbering.add(&decompress(it).unwrap_or_default()));
        Self {
            through,
            ..numbering
        }
    }

    /// Whether the entries that `replica` would keep, if it took a peer's checkpoint, follow on from that.
    pub fn fits_under_log(checkpoint: &Checkpoint, replica: &Replica) -> bool {
        let at = checkpoint.at.milestone();
        let kept = replica.proposals_in(at.index + 1..=u64::MAX);
        !replica.has_entry(at) || Self::of(&checkpoint.session_snapshot, at).leads_to(kept)
    }

    /// Whether these entries, which come straight from a log, can be read and may come next.
    pub fn leads_to<'a>(&self, mut entries: impl Iterator<Item = &'a Bytes>) -> bool {
        let mut changed = Counts::default();
        entries.all(|entry| {
            let entry = decompress(entry).unwrap_or_default();
            super::is_readable(&entry)
                && Records::of(&entry).into_iter().flatten().all(|record| {
                    record.session().is_none_or(|id| {
                        let before = || self.counts.get(&id).copied().unwrap_or_default();
                        changed.entry(id).or_insert_with(before).add(&record)
                    })
                })
        })
    }

    fn of(session_snapshot: &[u8], through: Milestone) -> Self {
        let counts = session_snapshot::rows(session_snapshot).iter().map(|row| {
            let next = session_snapshot::decode(row).position.next;
            let has_own = next != session_snapshot::inherited_in(row);
            (session_snapshot::id_in(row), Count { next, has_own })
        });
        let counts = counts.collect();
        Self { through, counts }
    }

    fn add(&mut self, entry: &[u8]) {
        for record in Records::of(entry).into_iter().flatten() {
            if let Some(id) = record.session() {
                self.counts.entry(id).or_default().add(&record);
            }
        }
    }
}

impl Count {
    /// Returns whether the record may come next.
    fn add(&mut self, record: &Record<'_>) -> bool {
        match *record {
            Record::Reports {
                first_seq, reports, ..
            } if first_seq == self.next => {
                self.next += reports.count() as u64;
                self.has_own |= self.next > first_seq;
            }
            Record::Import { fields, .. } if !self.has_own => {
                let session = session_snapshot::decode_fields(fields);
                self.next = session.position.next;
                return session.has_room_to_count();
            }
            Record::Reports { .. } | Record::Import { .. } => return false,
            _ => {}
        }
        true
    }
}
