//! The records of many entries, in order of session and then as the log has them.
//!
//! Each entry is sorted already. A heap of a thousand of them would mispredict ten branches for each record, and take
//! each from a different part of memory. So a *slice* of sessions is taken from every entry in turn, and sorted while
//! its records are still in the cache.

use bytes::Bytes;
use keys::{ClockOffset, GroupTime};
use wire::SessionId;

use super::entry::{Record, Records};
use crate::prefetch::prefetch;

/// Half a megabyte of typical reports.
const RECORDS_IN_A_SLICE: usize = 4096;
/// Each slice looks at every entry, so with very many it must be larger.
const RECORDS_FOR_EACH_ENTRY: usize = 2;
/// Sessions may lie far closer together in the next slice than they did in the last.
const MAX_WIDENING: u64 = 16;
/// The processor cannot follow so many entries by itself. It is told of this much of an entry, so many turns ahead.
const PREFETCH_BYTES: usize = 640;
const PREFETCH_AHEAD: usize = 3;

pub(super) struct Merge<'a> {
    entries: Vec<(&'a [u8], Records<'a>)>,
    /// The next session of each entry that has one, and that entry's place.
    heads: Vec<(SessionId, u32)>,
    /// Each is a session, an entry's place and an offset in that, as one number because that compares without a branch.
    slice: Vec<u128>,
    taken: usize,
    /// How far the next slice reaches past its first session.
    width: u64,
}

impl<'a> Merge<'a> {
    pub fn of(entries: &'a [Bytes]) -> Self {
        let entries = Vec::from_iter(entries.iter().map(|entry| {
            let mut records = Records::of(entry).expect("it was applied");
            records.commands().for_each(drop);
            (&entry[..], records)
        }));
        let heads = (entries.iter().zip(0..))
            .filter_map(|((_, records), place)| Some((records.next_session()?, place)));
        let mut merge = Self {
            heads: heads.collect(),
            entries,
            slice: Vec::new(),
            taken: 0,
            width: 1,
        };
        merge.take_slice();
        merge
    }

    #[inline]
    pub fn next_session(&self) -> Option<SessionId> {
        let next = self.slice.get(self.taken)?;
        Some(SessionId((next >> 64) as u64))
    }

    #[inline]
    pub fn take_if_of(
        &mut self,
        session: SessionId,
    ) -> Option<(Record<'a>, GroupTime, ClockOffset)> {
        self.next_session().filter(|next| *next == session)?;
        let key = self.slice[self.taken];
        let (entry, Records { time, offset, .. }) = self.entries[(key >> 32) as u32 as usize];
        self.taken += 1;
        if self.taken == self.slice.len() {
            self.take_slice();
        }
        Some((
            Record::at(entry, key as u32 as usize, session),
            time,
            offset,
        ))
    }

    /// Leaves the slice empty only if no record is left.
    #[cold]
    fn take_slice(&mut self) {
        self.slice.clear();
        self.taken = 0;
        let Some(SessionId(first)) = self.heads.iter().map(|(session, _)| *session).min() else {
            return;
        };
        let last = SessionId(first.saturating_add(self.width));
        let mut kept = 0;
        for nth in 0..self.heads.len() {
            if let Some(&(session, place)) = self.heads.get(nth + PREFETCH_AHEAD)
                && session <= last
            {
                let rest = self.entries[place as usize].1.rest;
                prefetch(rest.get(..PREFETCH_BYTES).unwrap_or(rest));
            }
            let (head, place) = self.heads[nth];
            let (mut head, (entry, records)) = (Some(head), &mut self.entries[place as usize]);
            while let Some(SessionId(session)) = head.filter(|it| *it <= last) {
                let offset = entry.len() - records.rest.len();
                (self.slice)
                    .push(u128::from(session) << 64 | u128::from(place) << 32 | offset as u128);
                records.next_committed();
                head = records.next_session();
            }
            if let Some(session) = head {
                self.heads[kept] = (session, place);
                kept += 1;
            }
        }
        self.heads.truncate(kept);
        self.slice.sort_unstable();

        let wanted = RECORDS_IN_A_SLICE.max(RECORDS_FOR_EACH_ENTRY * kept);
        let width = u128::from(self.width) * wanted as u128 / self.slice.len() as u128;
        self.width = width.clamp(1, self.width.saturating_mul(MAX_WIDENING).into()) as u64;
    }
}

#[cfg(test)]
mod tests {
    use directory::ServerId;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::shard::state::{Command, Run, entry::Draft};

    #[test]
    fn every_record_comes_once_and_in_order_however_the_sessions_are_spread() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let spreads: [fn(u64) -> u64; 5] = [
            |random| random,
            |_| 7,
            |random| u64::MAX - random % 3,
            |random| random >> (random % 64),
            |random| random & 0x8000_0000_0000_0fff,
        ];
        for spread in spreads {
            let (mut expected, mut run) = (Vec::new(), Vec::new());
            let entries = Vec::from_iter((0..300).map(|nth| {
                let mut draft = Draft::after(GroupTime(nth), ClockOffset(0));
                draft.push(&Record::Command(Command::GrantNonces));
                for _ in 0..rng.random_range(0..100) {
                    let (session, first_seq) = (SessionId(spread(rng.random())), expected.len());
                    draft.push(&Record::Reports {
                        session,
                        first_seq: first_seq as u64,
                        via: ServerId(1),
                        reports: Run::append([&b"here"[..]].into_iter(), &mut run),
                    });
                    expected.push((session, first_seq as u64, GroupTime(nth + 1)));
                }
                draft.finish()
            }));
            expected.sort();

            let (mut merge, mut found) = (Merge::of(&entries), Vec::new());
            while let Some(session) = merge.next_session() {
                let (record, time, offset) = merge.take_if_of(session).unwrap();
                found.extend((record.reports(time, offset)).map(|it| (it.session, it.seq, time)));
            }
            assert!(found == expected);
        }
    }
}
