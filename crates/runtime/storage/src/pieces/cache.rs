//! The ranges of parts that were last read from the archive, or from peers.
//!
//! A row group holds the reports of thousands of vehicles, and the next page of a query or of the feed starts
//! where the last one ended. So a cache spares them most requests.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use directory::Object;

/// What it takes to keep a range, besides its bytes.
const BYTES_A_RANGE: usize = 256;

#[derive(Clone)]
pub struct Fetched {
    pub offset: u64,
    pub bytes: Bytes,
}

/// Where a range begins.
type Start = (Object, u64);

pub struct Cache {
    /// Each with the number of its last use. None lies within another, so only the last to begin at or before
    /// a range can include it.
    ranges: BTreeMap<Start, (Fetched, u64)>,
    by_use: BTreeMap<u64, Start>,
    uses: u64,
    /// What `uses` was at the last [`Self::forget_idle`].
    uses_before: u64,
    bytes: usize,
    max_bytes: usize,
}

impl Fetched {
    fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }

    pub fn slice(&self, range: &Range<u64>) -> Option<Bytes> {
        let [start, end] = [
            range.start.checked_sub(self.offset)?,
            range.end.checked_sub(self.offset)?,
        ]
        .map(|at| at as usize);
        (start <= end && end <= self.bytes.len()).then(|| self.bytes.slice(start..end))
    }
}

impl Cache {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            ranges: BTreeMap::new(),
            by_use: BTreeMap::new(),
            uses: 0,
            uses_before: 0,
            bytes: 0,
            max_bytes,
        }
    }

    /// A range that includes `range`.
    pub fn get(&mut self, object: Object, range: &Range<u64>) -> Option<Fetched> {
        let (start, (fetched, used)) = (self.ranges)
            .range_mut((object, 0)..=(object, range.start))
            .next_back()
            .filter(|(_, (fetched, _))| range.end <= fetched.end())?;
        self.by_use.remove(used);
        self.uses += 1;
        *used = self.uses;
        self.by_use.insert(self.uses, *start);
        Some(fetched.clone())
    }

    pub fn insert(&mut self, object: Object, fetched: Fetched) {
        let (start, end) = ((object, fetched.offset), fetched.end());
        if self.get(object, &(fetched.offset..end)).is_some() {
            return;
        }
        self.remove_within(object, fetched.offset..end);
        self.uses += 1;
        self.bytes += BYTES_A_RANGE + fetched.bytes.len();
        self.ranges.insert(start, (fetched, self.uses));
        self.by_use.insert(self.uses, start);
        while self.bytes > self.max_bytes
            && let Some((_, &oldest)) = self.by_use.first_key_value()
        {
            self.remove(oldest);
        }
    }

    /// For an object that was found damaged, and may be put right.
    pub fn forget(&mut self, object: Object) {
        self.remove_within(object, 0..u64::MAX);
    }

    /// Lets go of the ranges that have not been used since the last call.
    pub fn forget_idle(&mut self) {
        while let Some((_, &idle)) = self.by_use.range(..=self.uses_before).next() {
            self.remove(idle);
        }
        self.uses_before = self.uses;
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.max_bytes);
    }

    fn remove_within(&mut self, object: Object, range: Range<u64>) {
        let starts = (object, range.start)..=(object, range.end);
        while let Some((&start, (fetched, _))) = self.ranges.range(starts.clone()).next()
            && fetched.end() <= range.end
        {
            self.remove(start);
        }
    }

    fn remove(&mut self, start: Start) {
        if let Some((fetched, used)) = self.ranges.remove(&start) {
            self.by_use.remove(&used);
            self.bytes -= BYTES_A_RANGE + fetched.bytes.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use directory::{Piece, PieceId, SegmentId};

    use super::*;

    fn object(fingerprint: u64) -> Object {
        let (first, last, term, piece) = (0, 0, 1, Piece::PARTS[0]);
        let segment = SegmentId {
            first,
            last,
            term,
            purged: 0,
        };
        let id = PieceId { segment, piece };
        Object {
            id,
            fingerprint,
            upload: 0,
        }
    }

    fn insert(cache: &mut Cache, number: u64, Range { start, end }: Range<u64>) {
        let (offset, bytes) = (start, vec![0; (end - start) as usize].into());
        cache.insert(object(number), Fetched { offset, bytes });
    }

    #[test]
    fn a_range_is_found_in_any_that_includes_it_and_only_of_its_own_object() {
        let mut cache = Cache::new(1 << 20);
        for range in [20..30, 10..50, 25..35, 40..60] {
            insert(&mut cache, 1, range);
        }
        let mut start_of = |number, range| Some(cache.get(object(number), &range)?.offset);

        let found = [26..45, 45..60, 30..55, 5..15].map(|range| start_of(1, range));
        assert_eq!(found, [Some(10), Some(40), None, None]);
        assert_eq!(start_of(2, 45..50), None);
        cache.forget(object(1));
        assert_eq!((cache.bytes, cache.by_use.len()), (0, 0));
    }

    #[test]
    fn a_range_that_nobody_reads_is_let_go_though_there_is_room() {
        let mut cache = Cache::new(1 << 20);
        insert(&mut cache, 1, 0..100);
        insert(&mut cache, 2, 0..100);
        cache.forget_idle();
        cache.get(object(1), &(0..1));
        insert(&mut cache, 3, 0..100);
        cache.forget_idle();

        let are_kept = [1, 2, 3].map(|number| cache.get(object(number), &(0..1)).is_some());
        assert_eq!(are_kept, [true, false, true]);
    }

    #[test]
    fn the_least_recently_used_goes_first() {
        let mut cache = Cache::new(2 * (100 + BYTES_A_RANGE));
        insert(&mut cache, 1, 0..100);
        insert(&mut cache, 2, 0..100);
        cache.get(object(1), &(0..1));
        insert(&mut cache, 3, 0..100);

        let are_kept = [1, 2, 3].map(|number| cache.get(object(number), &(0..1)).is_some());
        assert_eq!(are_kept, [true, false, true]);
    }
}
