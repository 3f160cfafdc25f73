//! The records of many entries, in order of session and then as the log has them.
//!
//! Each entry is sorted already. A heap of a thousand of them would mispredict ten branches for each record, and take
//! each from a different part of memory. So a *slice* of sessions is taken from every entry in turn, and sorted while
//! its records are still in the cache.

use bytes::Bytes;
use keys::{ClockOffset, GroupTime};
use wire::SessionId;

use super::entry::{Record, Records};
use crate::prefetch::{prefetch, prefetch_report};

/// Half a megabyte of typical reports.
const RECORDS_IN_A_SLICE: usize = 4096;
const SPANS: usize = 2 * RECORDS_IN_A_SLICE;
/// Each slice looks at every entry, so with very many it must be larger.
const RECORDS_FOR_EACH_ENTRY: usize = 2;
/// Sessions may lie far closer together in the next slice than they did in the last.
const MAX_WIDENING: u64 = 16;
/// The processor cannot follow so many entries by itself. So many turns ahead, it is told of as much of an entry as
/// the last slice took from an average one, and this much more.
const PREFETCH_EXTRA_BYTES: usize = 384;
const PREFETCH_AHEAD: usize = 2;
/// It does follow a longer stretch.
const MAX_PREFETCH_BYTES: usize = 4096;
/// Encoding pushes a slice out of the nearest caches, so each record is asked for again, so many records ahead.
const RECORDS_AHEAD: usize = 12;

pub(super) struct Merge<'a> {
    entries: Vec<(&'a [u8], Records<'a>)>,
    /// The next session of each entry that has one, and that entry's place.
    heads: Vec<(SessionId, u32)>,
    /// Each is a session, an entry's place and an offset in that, as one number because that compares without a branch.
    slice: Vec<u128>,
    /// For sorting it.
    spare: Vec<u128>,
    taken: usize,
    /// How far the next slice reaches past its first session.
    width: u64,
    prefetch_bytes: usize,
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
            spare: Vec::new(),
            taken: 0,
            width: 1,
            prefetch_bytes: 0,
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
        if let Some(&later) = self.slice.get(self.taken + RECORDS_AHEAD) {
            let (entry, _) = self.entries[(later >> 32) as u32 as usize];
            prefetch_report(&entry[later as u32 as usize..]);
        }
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
        let (mut kept, mut taken_bytes, mut taken_from) = (0, 0, 0);
        for nth in 0..self.heads.len() {
            if let Some(&(session, place)) = self.heads.get(nth + PREFETCH_AHEAD)
                && session <= last
            {
                let rest = self.entries[place as usize].1.rest;
                prefetch(rest.get(..self.prefetch_bytes).unwrap_or(rest));
            }
            let (head, place) = self.heads[nth];
            let (mut head, (entry, records)) = (Some(head), &mut self.entries[place as usize]);
            let unread_bytes = records.rest.len();
            while let Some(SessionId(session)) = head.filter(|it| *it <= last) {
                let offset = entry.len() - records.rest.len();
                (self.slice)
                    .push(u128::from(session) << 64 | u128::from(place) << 32 | offset as u128);
                records.next_committed();
                head = records.next_session();
            }
            taken_bytes += unread_bytes - records.rest.len();
            taken_from += usize::from(records.rest.len() < unread_bytes);
            if let Some(session) = head {
                self.heads[kept] = (session, place);
                kept += 1;
            }
        }
        self.heads.truncate(kept);
        self.sort_slice(first);
        self.prefetch_bytes =
            MAX_PREFETCH_BYTES.min(taken_bytes / taken_from + PREFETCH_EXTRA_BYTES);

        let wanted = RECORDS_IN_A_SLICE.max(RECORDS_FOR_EACH_ENTRY * kept);
        let width = u128::from(self.width) * wanted as u128 / self.slice.len() as u128;
        self.width = width.clamp(1, self.width.saturating_mul(MAX_WIDENING).into()) as u64;
    }

    /// Ids are hashes, so equal spans of them have few sessions each, and each session's records are in order already.
    /// Dealing the records into those spans therefore leaves little to compare.
    fn sort_slice(&mut self, first: u64) {
        let shift = (u64::BITS - self.width.leading_zeros()).saturating_sub(SPANS.ilog2());
        let span_of = |key: &u128| (((key >> 64) as u64 - first) >> shift) as usize;
        let mut places = [0_u32; SPANS + 1];
        (self.slice.iter()).for_each(|key| places[span_of(key) + 1] += 1);
        (1..=SPANS).for_each(|span| places[span] += places[span - 1]);
        self.spare.resize(self.slice.len(), 0);
        for key in &self.slice {
            let place = &mut places[span_of(key)];
            self.spare[*place as usize] = *key;
            *place += 1;
        }
        std::mem::swap(&mut self.slice, &mut self.spare);
        (self.slice.chunk_by_mut(|a, b| span_of(a) == span_of(b))).for_each(<[_]>::sort_unstable);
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
