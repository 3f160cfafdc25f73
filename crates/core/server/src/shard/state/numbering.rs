//! The number of each session's next report, as of some entry in a follower's log.
//!
//! A replica stops at a committed record that would leave a gap or a repeat, since to pass over it could lose what was
//! acknowledged. So a follower must keep such a record out of its log, where nobody can yet have been told of it.
//!
//! Four followers do this for every report, so each entry is read once, and is checked and counted by one lookup a record.
//! A session that no entry has had since the session snapshot is looked up there.

use std::num::NonZeroU64;

use bytes::Bytes;
use directory::Milestone;
use replication::{Entry, Replica};
use wire::SessionId;

use super::{
    Memtable, SessionSnapshot, decompress,
    entry::{Record, Records},
    session::decode_fields,
    session_snapshot,
    table::{QuarterLine, Table},
};
use crate::Checkpoint;

/// This many lookups are begun before the first is needed, so that they wait for memory together.
const LOOKUPS_AT_ONCE: usize = 64;

pub(crate) struct Numbering {
    through: Milestone,
    /// Has the count of any session that `counts` lacks.
    snapshot: SessionSnapshot,
    counts: Table<Count, QuarterLine>,
    /// False while it counts entries that have been applied, which needs no look at the snapshot.
    is_checking: bool,
}

/// A session's next number, and in the lowest bit whether it has saved reports in this shard, after which it can no
/// longer be imported. One is added, so that zero can mark a free slot.
#[derive(Clone, Copy)]
struct Count(NonZeroU64);

/// What a record does to its session's count.
#[derive(Clone, Copy)]
enum Step {
    Save { first_seq: u64, reports: u64 },
    Import { next: u64 },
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
        let earlier = earlier.filter(|it| it.through.index <= through.index && it.is_of(replica));
        let mut numbering = earlier.unwrap_or_else(|| {
            let mut applied = Self::of(memtable.session_snapshot(), replica.milestone());
            applied.is_checking = false;
            memtable.entries().for_each(|(_, it)| _ = applied.add(it));
            applied.is_checking = true;
            applied
        });
        let since = replica.proposals_in(numbering.through.index + 1..=through.index);
        numbering.add_logged(since);
        Self {
            through,
            ..numbering
        }
    }

    /// Whether the entries that `replica` would keep, if it took a peer's checkpoint, follow on from that.
    pub fn fits_under_log(checkpoint: &Checkpoint, replica: &Replica) -> bool {
        let at = checkpoint.at.milestone();
        let kept = replica.proposals_in(at.index + 1..=u64::MAX);
        !replica.has_entry(at) || Self::of(&checkpoint.sessions, at).add_logged(kept)
    }

    /// As it will be once the replica has taken `entries`. `None` if they cannot be read, or may not come next.
    ///
    /// If it then does not take them, the result is not [of](Self::is_of) its log, and must be dropped at once.
    pub fn after(mut self, entries: &[Entry]) -> Option<Self> {
        if let Some(&Entry { term, index, .. }) = entries.last() {
            self.through = Milestone { term, index };
        }
        self.add_logged(entries.iter().filter_map(replication::proposal_in))
            .then_some(self)
    }

    /// Whether `replica` holds the last entry that was counted.
    pub fn is_of(&self, replica: &Replica) -> bool {
        replica.has_entry(self.through)
    }

    /// Lets go of its session snapshot for a later one, which is as of the entry at `index`.
    pub fn rebased(self, snapshot: &SessionSnapshot, index: u64) -> Option<Self> {
        let snapshot = snapshot.clone();
        (index <= self.through.index).then_some(Self { snapshot, ..self })
    }

    fn of(snapshot: &SessionSnapshot, through: Milestone) -> Self {
        Self {
            through,
            snapshot: snapshot.clone(),
            counts: Table::with_room_for(snapshot.last_changed()),
            is_checking: true,
        }
    }

    /// Like [`Self::add`], for entries that come straight from a log.
    fn add_logged<'a>(&mut self, mut entries: impl Iterator<Item = &'a Bytes>) -> bool {
        entries.all(|it| decompress(it).is_some_and(|it| self.add(&it)))
    }

    /// Returns whether the entry can be read to its end, has its records in order, and may come next.
    /// If not, some of it may have been counted.
    fn add(&mut self, entry: &[u8]) -> bool {
        let Some(mut records) = Records::of(entry) else {
            return false;
        };
        let mut steps = [(SessionId(0), Step::Import { next: 0 }); LOOKUPS_AT_ONCE];
        let (mut waiting, mut last) = (0, None);
        for record in records.by_ref() {
            // Commands have no session, so they come first.
            if record.session() < last {
                return false;
            }
            last = record.session();
            steps[waiting] = match record {
                Record::Reports {
                    session,
                    first_seq,
                    reports,
                    ..
                } => {
                    let reports = reports.count() as u64;
                    (session, Step::Save { first_seq, reports })
                }
                Record::Import { session, fields } => {
                    let imported = decode_fields(fields);
                    if !imported.has_room_to_count() {
                        return false;
                    }
                    let next = imported.position.next;
                    (session, Step::Import { next })
                }
                _ => continue,
            };
            self.counts.prefetch(steps[waiting].0);
            waiting = (waiting + 1) % LOOKUPS_AT_ONCE;
            if waiting == 0 && !self.take(&steps) {
                return false;
            }
        }
        self.take(&steps[..waiting]) && records.rest.is_empty()
    }

    fn take(&mut self, steps: &[(SessionId, Step)]) -> bool {
        steps.iter().all(|&(id, step)| {
            let first = || match step {
                Step::Save {
                    first_seq,
                    reports: 1..,
                } if !self.is_checking => Count::new(first_seq, false),
                _ => Count::in_snapshot(id, &self.snapshot),
            };
            self.counts.get_or_add(id, first).take(step)
        })
    }
}

impl Count {
    fn in_snapshot(id: SessionId, snapshot: &SessionSnapshot) -> Self {
        snapshot.get(id).map_or(Self::new(0, false), |row| {
            let next = session_snapshot::decode(row).position.next;
            Self::new(next, next != session_snapshot::inherited_in(row))
        })
    }

    /// No count that a peer gives reaches 2^62, which leaves as many again to count on.
    fn new(next: u64, has_own: bool) -> Self {
        Self(NonZeroU64::MIN.saturating_add(next << 1 | u64::from(has_own)))
    }

    /// Returns whether the step may come next.
    fn take(&mut self, step: Step) -> bool {
        let packed = self.0.get() - 1;
        let (next, has_own) = (packed >> 1, packed & 1 == 1);
        *self = match step {
            Step::Save { first_seq, reports } if first_seq == next => {
                Self::new(next + reports, has_own || reports > 0)
            }
            Step::Import { next } if !has_own => Self::new(next, false),
            _ => return false,
        };
        true
    }
}

#[cfg(test)]
mod tests {
    use directory::ServerId;
    use keys::{ClockOffset, GroupTime};

    use super::*;
    use crate::shard::state::{Run, entry::Draft};

    fn entry(first_seqs: impl Iterator<Item = u64>) -> Bytes {
        let (mut draft, mut run) = (Draft::after(GroupTime(0), ClockOffset(0)), Vec::new());
        for (session, first_seq) in (0..).map(SessionId).zip(first_seqs) {
            draft.push(&Record::Reports {
                session,
                first_seq,
                via: ServerId(1),
                reports: Run::append([&b"here"[..]; 2].into_iter(), &mut run),
            });
        }
        draft.finish()
    }

    #[test]
    fn a_gap_or_a_repeat_is_found_wherever_in_an_entry_it_is() {
        let sessions = 0..2 * LOOKUPS_AT_ONCE + 3;
        for odd_one in sessions.clone() {
            for its_seq in [1, 2, 3] {
                let mut numbering =
                    Numbering::of(&Default::default(), Milestone { term: 0, index: 0 });
                assert!(numbering.add(&entry(sessions.clone().map(|_| 0))));
                let seq_of = |session| if session == odd_one { its_seq } else { 2 };
                assert_eq!(
                    numbering.add(&entry(sessions.clone().map(seq_of))),
                    its_seq == 2
                );
            }
        }
    }
}
