//! The ranges of parts that were last read from the archive, or from peers.
//!
//! One query reads the same row group twice, and the next page of a query or of the feed starts where the
//! last one ended. So a small cache spares them most requests.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use directory::Object;

const MAX_BYTES: usize = 64 << 20;
/// They are searched one by one, which takes microseconds beside a request's milliseconds.
const MAX_RANGES: usize = 1024;

#[derive(Clone)]
pub struct Fetched {
    pub offset: u64,
    pub bytes: Bytes,
}

#[derive(Default)]
pub struct Cache {
    /// Least recently used first.
    ranges: VecDeque<(Object, Fetched)>,
    bytes: usize,
}

impl Fetched {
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
    /// A range that includes `range`.
    pub fn get(&mut self, object: Object, range: &Range<u64>) -> Option<Fetched> {
        let place = self
            .ranges
            .iter()
            .rposition(|(it, fetched)| *it == object && fetched.slice(range).is_some())?;
        let (_, fetched) = self.ranges.remove(place)?;
        self.ranges.push_back((object, fetched.clone()));
        Some(fetched)
    }

    pub fn insert(&mut self, object: Object, fetched: Fetched) {
        self.bytes += fetched.bytes.len();
        self.ranges.push_back((object, fetched));
        while self.bytes > MAX_BYTES || self.ranges.len() > MAX_RANGES {
            self.bytes -= self
                .ranges
                .pop_front()
                .map_or(0, |(_, oldest)| oldest.bytes.len());
        }
    }

    /// For an object that was found damaged, and may be put right.
    pub fn forget(&mut self, object: Object) {
        self.ranges.retain(|(it, _)| *it != object);
        self.bytes = self
            .ranges
            .iter()
            .map(|(_, fetched)| fetched.bytes.len())
            .sum();
    }
}
