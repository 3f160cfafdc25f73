//! Turns a stretch of a shard's log into a segment's reports and the next roll, away from the loop.
//!
//! A segment is sorted by session, and so is the roll. So the one sort that a cut needs anyway also
//! brings every session up to date, in a single pass from one roll to the next. That is the only
//! work that a follower ever does on a session.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use wire::SessionId;

use super::{
    LoggedReport,
    entry::{Record, Records},
    roll,
    session::Session,
};
use crate::{Checkpoint, prefetch::prefetch};

/// Sorted records lie scattered through the log's memory, so each is asked for this many records early.
const PREFETCH_AHEAD: usize = 12;
/// Covers a typical record wherever it starts in a cache line.
const PREFETCH_BYTES: usize = 256;

/// A roll that may be yet to be made. A log's cuts are made in order, so each finds the last one's.
pub(super) type LaterRoll = Arc<OnceLock<Bytes>>;

pub struct Cut {
    pub entries: Vec<Bytes>,
    /// As it will be, but for its roll.
    pub checkpoint: Checkpoint,
    pub(super) before: LaterRoll,
    pub(super) after: LaterRoll,
}

/// Where a record is. These sort by session, and then as the log has them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place(u128);

impl Place {
    fn new(session: SessionId, entry: usize, offset: usize) -> Self {
        Self(u128::from(session.0) << 64 | (entry as u128) << 32 | offset as u128)
    }

    fn session(self) -> SessionId {
        SessionId((self.0 >> 64) as u64)
    }

    fn entry(self) -> usize {
        (self.0 >> 32) as u32 as usize
    }

    fn offset(self) -> usize {
        self.0 as u32 as usize
    }
}

impl Cut {
    /// A cut that waits on no other: `checkpoint` has the roll from before `entries`.
    pub fn new(entries: Vec<Bytes>, checkpoint: Checkpoint) -> Self {
        let before = Arc::new(checkpoint.roll.clone().into());
        Self { entries, checkpoint, before, after: LaterRoll::default() }
    }

    /// Shows `save` every report in order of key, and returns the finished checkpoint.
    pub fn make<E>(&self, mut save: impl FnMut(LoggedReport<'_>) -> Result<(), E>) -> Result<Checkpoint, E> {
        let before = self.before.get().expect("a log's cuts are made in order");
        let mut old = roll::rows(before);
        let places = self.sorted_places();
        let mut new = Vec::with_capacity(old.len() + old.len() / 16);
        // Entries start on page boundaries, so their headers would all compete for one corner of the cache.
        let times =
            Vec::from_iter(self.entries.iter().map(|entry| Records::of(entry).expect("it was applied").time));
        let mut ahead = places.iter().skip(PREFETCH_AHEAD);
        for of_session in places.chunk_by(|a, b| a.session() == b.session()) {
            let id = of_session[0].session();
            let untouched = old.iter().take_while(|row| roll::id_in(row) < id).count();
            new.extend_from_slice(&old[..untouched]);
            old = &old[untouched..];
            let mut session = Session::default();
            if let [row, rest @ ..] = old
                && roll::id_in(row) == id
            {
                (session, old) = (roll::decode(row), rest);
            }

            for place in of_session {
                if let Some(later) = ahead.next() {
                    let from_record = &self.entries[later.entry()][later.offset()..];
                    prefetch(&from_record[..from_record.len().min(PREFETCH_BYTES)]);
                }
                let (record, time) =
                    (Record::at(&self.entries[place.entry()], place.offset()), times[place.entry()]);
                session.apply(&record, time);
                record.reports(time).try_for_each(&mut save)?;
            }
            roll::encode(id, &session, new.push_mut([0; _]));
        }
        new.extend_from_slice(old);
        let roll = self.after.get_or_init(|| new.into_flattened().into()).clone();
        Ok(Checkpoint { roll, ..self.checkpoint.clone() })
    }

    fn sorted_places(&self) -> Vec<Place> {
        let reports =
            self.entries.iter().filter_map(|entry| Records::of(entry)).map(|it| it.reports as usize);
        let mut places = Vec::with_capacity(reports.sum());
        for (index, entry) in self.entries.iter().enumerate() {
            prefetch(entry);
            let records = Records::placed_in(entry);
            places.extend(
                records.filter_map(|(offset, record)| Some(Place::new(record.session()?, index, offset))),
            );
        }
        places.sort_unstable();
        places
    }
}
