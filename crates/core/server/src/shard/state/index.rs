//! What a leader needs and a follower does not: every session as it stands, and its recent reports.
//!
//! It is built from the entries since the last session snapshot, when a replica first leads. A session that has none of
//! those is looked up in the snapshot, so a vehicle that is silent costs a leader nothing. Each session's
//! records are chained backwards, so indexing one costs a single push, and a query walks only the
//! session that it wants. A long chain has shortcuts into it, so a query walks little more than its page.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
    ops::{Bound, Range},
};

use bytes::Bytes;
use wire::{Position, SessionId};

use super::{
    SessionSnapshot,
    entry::{Record, Records},
    layers::merged,
    memtable::Memtable,
    session::Session,
    session_snapshot,
    table::Table,
};
use crate::{Names, Namesake, Report, prefetch::prefetch};

/// Queries are served on the loop, and one busy vehicle can have a million reports in a memtable.
const SHORTCUT_EVERY: u64 = 256;
/// This many are begun before the first is needed, so that they wait for memory together.
const LOOKUPS_AT_ONCE: usize = 32;

/// Counts places from 1. The default is no place. Six bytes are what a session's cache line has left,
/// and last one leader for nine years at a million records a second.
#[derive(Clone, Copy, Default)]
struct Link([u8; 6]);

impl Link {
    fn to(place: u64) -> Self {
        let [low @ .., _, _] = place.to_le_bytes();
        Self(low)
    }

    fn place(self) -> u64 {
        let [a, b, c, d, e, f] = self.0;
        u64::from_le_bytes([a, b, c, d, e, f, 0, 0])
    }
}

struct Place {
    /// The entry's number in [`Memtable`]. It wraps, since far fewer than that are ever held.
    entry: u32,
    offset: u32,
    previous: Link,
}

pub(crate) struct Index {
    /// The memtable's.
    snapshot: SessionSnapshot,
    /// Every session that has a record in the memtable, with the last of those, and some that have had one.
    sessions: Table<(Session, Link)>,
    /// The counts of the sessions that the memtable's entries import, each with its entry's number. They do not fit
    /// in a session's cache line, and only queries need them.
    imported: BTreeMap<SessionId, (u64, u32)>,
    /// Those that the snapshot lacks, each with the number of its first entry.
    new_sessions: BTreeMap<SessionId, u32>,
    new_names: BTreeMap<SessionId, Box<str>>,
    places: VecDeque<Place>,
    /// To each record that takes its session past a multiple of [`SHORTCUT_EVERY`], by where the record ends.
    shortcuts: BTreeMap<(SessionId, u64), Link>,
    /// How many places have been dropped from the front.
    released: u64,
}

impl Index {
    pub fn of(memtable: &Memtable) -> Self {
        let snapshot = memtable.session_snapshot().clone();
        let mut index = Self {
            sessions: Table::with_room_for(snapshot.last_changed()),
            snapshot,
            imported: BTreeMap::new(),
            new_names: BTreeMap::new(),
            new_sessions: BTreeMap::new(),
            places: VecDeque::new(),
            shortcuts: BTreeMap::new(),
            released: 0,
        };
        memtable
            .entries()
            .for_each(|(number, entry)| index.add(number, entry, |_| Vec::new()));
        index
    }

    /// `judged` gives the latest position that this leader has worked out for each session, if the entry is its own.
    pub fn add(
        &mut self,
        number: u32,
        entry: &[u8],
        judged: impl FnOnce(&[SessionId]) -> Vec<Option<Position>>,
    ) {
        prefetch(entry);
        let Records { time, reports, .. } = Records::of(entry).expect("it was applied");
        // All the lookups are begun before any is needed, so that they wait for memory together.
        let mut records = Vec::with_capacity(entry.len().min(reports as usize));
        records.extend(Records::placed_in(entry).filter_map(|(offset, record)| {
            let id = record.session()?;
            self.prefetch(id);
            Some((offset, id))
        }));
        let mut absent = Vec::from_iter(records.iter().map(|it| it.1));
        let mut judged = judged(&absent).into_iter();
        absent.retain(|id| self.sessions.get(*id).is_none());
        absent.dedup();
        self.make_room_for(&absent, number);
        for (offset, id) in records {
            let record = Record::at(entry, offset, id);
            let (session, last) = self.sessions.get_or_add(id, || {
                let row = self.snapshot.get(id);
                (
                    row.map(session_snapshot::decode).unwrap_or_default(),
                    Link::default(),
                )
            });
            session.apply_judged(&record, time, judged.next().flatten());
            self.places.push_back(Place {
                entry: number,
                offset: offset as u32,
                previous: *last,
            });
            *last = Link::to(self.released + self.places.len() as u64);
            if let Record::Reports { first_seq, .. } = record {
                let end = session.position.next;
                if first_seq / SHORTCUT_EVERY < end / SHORTCUT_EVERY {
                    self.shortcuts.insert((id, end), *last);
                }
            } else if let Record::Import { .. } = record {
                self.imported.insert(id, (session.position.next, number));
            } else if let Record::Name { name, .. } = record {
                self.new_names.entry(id).or_insert_with(|| name.into());
            }
        }
    }

    /// Makes ready for sessions that the table lacks. One whose last record has been released is as the snapshot has it.
    fn make_room_for(&mut self, absent: &[SessionId], entry: u32) {
        for some in absent.chunks(LOOKUPS_AT_ONCE) {
            some.iter().for_each(|&id| self.snapshot.prefetch(id));
            for &id in some {
                (self.sessions).make_room_for(id, |(_, last)| last.place() <= self.released);
                if self.snapshot.get(id).is_none() {
                    self.new_sessions.insert(id, entry);
                }
            }
        }
    }

    /// Lets go of the reports that have gone from `memtable` into segments.
    pub fn release(&mut self, memtable: &Memtable) {
        let gone = self
            .places
            .partition_point(|place| memtable.entry(place.entry).is_none());
        self.places.drain(..gone);
        self.released += gone as u64;
        self.shortcuts
            .retain(|_, link| link.place() > self.released);
        self.new_sessions
            .retain(|_, entry| memtable.entry(*entry).is_some());
        self.imported
            .retain(|_, (_, entry)| memtable.entry(*entry).is_some());
        self.snapshot = memtable.session_snapshot().clone();
        self.new_names
            .retain(|id, _| self.snapshot.name(*id).is_none());
    }

    pub fn sessions(&self) -> usize {
        self.snapshot.len() + self.new_sessions.len()
    }

    /// In order.
    pub fn ids(&self) -> impl Iterator<Item = SessionId> {
        self.ids_after(None)
    }

    pub fn ids_after(&self, after: Option<SessionId>) -> impl Iterator<Item = SessionId> {
        let old = self.snapshot.rows_after(after).map(session_snapshot::id_in);
        let new = self.new_sessions.range((
            after.map_or(Bound::Unbounded, Bound::Excluded),
            Bound::Unbounded,
        ));
        merged(old, new.map(|(id, _)| *id), |id| *id)
    }

    /// These sessions, as a session snapshot would have them.
    pub fn rows(&self, ids: &[SessionId]) -> Bytes {
        let mut rows = Vec::with_capacity(ids.len());
        ids.iter().for_each(|&id| self.prefetch(id));
        for &id in ids {
            let session = self.session(id).unwrap_or_default();
            session_snapshot::encode(id, &session, 0, rows.push_mut([0; _]));
        }
        rows.into_flattened().into()
    }

    pub fn session(&self, id: SessionId) -> Option<Session> {
        let recent = self.sessions.get(id).map(|(session, _)| *session);
        recent.or_else(|| self.snapshot.get(id).map(session_snapshot::decode))
    }

    pub fn name(&self, id: SessionId) -> Option<&str> {
        let new = || self.new_names.get(&id).map(|name| &**name);
        self.snapshot.name(id).or_else(new)
    }

    /// The vehicles that may have a name, by its first choice of id. One that has never been registered is known only
    /// by its id, so it counts only there.
    pub fn find(&self, first_choice: SessionId, rest_of_hash: Option<u64>) -> Vec<Namesake> {
        let namesake = |id| {
            let session = self.session(id).filter(Session::is_a_vehicles)?;
            let name = self.name(id);
            let may_be_it = match name.zip(rest_of_hash) {
                Some((name, rest)) => SessionId::rest_of_hash(name) == rest,
                None => id == first_choice,
            };
            may_be_it.then(|| Namesake {
                session: id,
                name: name.and_then(|it| it.parse().ok()),
                revoked: session.revoked,
            })
        };
        let choices = first_choice.choices().into_iter();
        choices.filter_map(namesake).collect()
    }

    /// Of those of these sessions that have one. They may come in any order, and more than once.
    pub fn names(&self, ids: impl Iterator<Item = SessionId>) -> Names {
        let mut ids = Vec::from_iter(ids);
        ids.sort_unstable();
        ids.dedup();
        let named = |id| Some((id, self.name(id)?));
        ids.into_iter().filter_map(named).collect()
    }

    /// How many reports a session had when it came from the parent.
    pub fn inherited(&self, id: SessionId, memtable: &Memtable) -> u64 {
        let flushed = || {
            memtable
                .session_snapshot()
                .get(id)
                .map(session_snapshot::inherited_in)
        };
        let imported = self.imported.get(&id).map(|(reports, _)| *reports);
        imported.or_else(flushed).unwrap_or(0)
    }

    /// For a session that is about to be looked up.
    pub fn prefetch(&self, id: SessionId) {
        self.sessions.prefetch(id);
    }

    /// Those of a session's reports in `seqs` that are in `memtable`, in order, and the sequence number before
    /// which the others lie. That is `None` if `memtable` holds none of the session's reports.
    pub fn read(
        &self,
        id: SessionId,
        seqs: Range<u64>,
        memtable: &Memtable,
    ) -> (Vec<Report>, Option<u64>) {
        let (mut found, mut oldest_seen) = (Vec::new(), None);
        for place in self.back_from(id, seqs.end) {
            let entry = memtable
                .entry(place.entry)
                .expect("its place would have been released with it");
            let Records {
                time: position,
                offset,
                ..
            } = Records::of(entry).expect("it was applied");
            let Record::Reports {
                first_seq, reports, ..
            } = Record::at(entry, place.offset as usize, id)
            else {
                continue;
            };
            let newer = found.len();
            let wanted = (first_seq..)
                .zip(reports.made())
                .filter(|(seq, _)| seqs.contains(seq));
            found.extend(wanted.map(|(seq, (making, report))| Report {
                making,
                seq,
                position,
                received: offset.date_at(position),
                payload: entry.slice_ref(report),
            }));
            found[newer..].reverse();
            oldest_seen = Some(first_seq);
            if first_seq <= seqs.start {
                break;
            }
        }
        found.reverse();
        (found, oldest_seen)
    }

    /// A session's places, newest first, from one that is not far beyond the report before `end`.
    fn back_from(&self, id: SessionId, end: u64) -> impl Iterator<Item = &Place> {
        let shortcut = self.shortcuts.range((id, end)..=(id, u64::MAX)).next();
        let first = shortcut
            .map(|(_, link)| *link)
            .or_else(|| Some(self.sessions.get(id)?.1));
        let place = |link: Link| {
            let nth = link.place().checked_sub(self.released + 1)?;
            Some(&self.places[nth as usize])
        };
        iter::successors(first.and_then(place), move |it| place(it.previous))
    }
}

#[cfg(test)]
mod tests {
    use directory::ServerId;
    use keys::GroupTime;
    use wire::ShardId;

    use super::*;
    use crate::{
        Checkpoint,
        shard::state::{Run, entry::Draft},
    };

    const VAN: SessionId = SessionId(1);

    /// Adds an entry for each run of three reports. A report is its own sequence number.
    fn push(memtable: &mut Memtable, index: &mut Index, seqs: Range<u64>) {
        for first_seq in seqs.step_by(3) {
            let (mut draft, mut run) = (Draft::after(GroupTime(0), Default::default()), Vec::new());
            let reports = [0, 1, 2].map(|nth| (first_seq + nth).to_le_bytes());
            draft.push(&Record::Reports {
                session: VAN,
                first_seq,
                via: ServerId(1),
                reports: Run::append(reports.iter().map(|it| &it[..]), &mut run),
            });
            let entry = draft.finish();
            index.add(memtable.push(entry.clone()), &entry, |_| Vec::new());
        }
    }

    #[test]
    fn any_page_of_a_long_chain_is_found_in_a_short_walk_and_shortcuts_go_with_their_flush() {
        let mut memtable = Memtable::new(ShardId(0), 1 << 30, None);
        let mut index = Index::of(&memtable);
        push(&mut memtable, &mut index, 0..900);
        let flush = memtable.flush(Checkpoint {
            flushes: 1,
            ..Checkpoint::default()
        });
        flush.make(|_| Ok::<_, ()>(())).unwrap();
        push(&mut memtable, &mut index, 900..3000);
        memtable.release(1);
        index.release(&memtable);

        for from in 0..=3000 {
            let to = 3000.min(from + 5);
            let (reports, first_in_memory) = index.read(VAN, from..to, &memtable);
            let payloads = reports.iter().map(|it| it.payload.to_vec());
            assert!(payloads.eq((from.max(900)..to).map(|seq| seq.to_le_bytes().to_vec())));
            assert_eq!(first_in_memory.unwrap().max(from), from.max(900));

            let beyond_the_page =
                3 * index.back_from(VAN, to).count() as u64 - to.saturating_sub(900);
            assert!(beyond_the_page <= SHORTCUT_EVERY + 3, "from {from}");
        }
        assert_eq!(index.shortcuts.len(), 8);
    }
}
