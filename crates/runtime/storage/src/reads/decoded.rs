//! A durable part that is not on this disk, read through a cache.
//!
//! While a holder is away, each byte of its parts takes three to decode, of which two cross links. So a query fetches
//! only the pages that it reads. The indexes, which every query reads, and a scan's pages come in larger blocks.

use std::ops::Range;

use bytes::Bytes;
use directory::{Durable, Object, PieceId, Segment};
use host::sync::Mutex;
use segments::{Error, ReadAt};

use super::remote::Remote;
use crate::{
    lock,
    pieces::{
        cache::{Cache, Fetched},
        sources::Sources,
    },
};

/// A quarter of a usual row group, so that one block often has all the columns of a page.
const SCAN_BLOCK_BYTES: u64 = 128 << 10;
/// About 4,000 sessions.
const INDEX_BLOCK_BYTES: u64 = 32 << 10;

pub struct Decoded<'a> {
    pub sources: &'a Sources<'a>,
    pub cache: &'a Mutex<Cache>,
    pub remote: &'a Remote,
    pub segment: &'a Segment,
    pub id: PieceId,
    pub durable: Durable,
    pub is_a_scan: bool,
    /// Where they begin, once that is known.
    pub indexes: Mutex<Option<u64>>,
}

impl Decoded<'_> {
    fn range(&self, range: Range<u64>) -> Result<Bytes, Error> {
        // The fingerprint keeps apart files that have had the same name.
        let file = Object {
            id: self.id,
            fingerprint: self.id.piece.description(&self.durable.parts).fingerprint,
            upload: 0,
        };
        self.remote
            .pin(file, range.clone(), || self.decode(file, range))
    }

    fn decode(&self, file: Object, range: Range<u64>) -> Result<Bytes, Error> {
        let cached = lock(self.cache).get(file, &range);
        if let Some(bytes) = cached.and_then(|it| it.slice(&range)) {
            return Ok(bytes);
        }
        let (peers, holders) = (self.sources.peers(), self.durable.holders);
        // Otherwise the lookup may do better to go to that holder.
        if !(peers.iter()).any(|it| holders.of(*it).contains(self.id.piece)) {
            (self.remote).assume_described(self.segment.id, &self.durable, peers);
        }
        let piece = (self.sources).piece(self.segment, self.id, Some(self.durable.parts))?;
        let (offset, len) = (range.start, (range.end - range.start) as usize);
        // Copied, or it could keep a whole frame in memory.
        let bytes = Bytes::copy_from_slice(&piece.read_at(offset, len)?);
        lock(self.cache).insert(
            file,
            Fetched {
                offset,
                bytes: bytes.clone(),
            },
        );
        Ok(bytes)
    }
}

impl ReadAt for Decoded<'_> {
    fn bytes(&self) -> u64 {
        self.id.piece.description(&self.durable.parts).bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let (end, indexes) = (offset + len as u64, *lock(&self.indexes));
        let block_bytes = match indexes {
            _ if len == 0 => return Ok(Bytes::new()),
            _ if self.is_a_scan => SCAN_BLOCK_BYTES,
            Some(start) if offset >= start => INDEX_BLOCK_BYTES,
            _ => return self.range(offset..end),
        };
        // All are tried before any error is returned, so that those that are lacking are fetched together.
        let block = |nth| self.range(nth * block_bytes..self.bytes().min((nth + 1) * block_bytes));
        let blocks = Vec::from_iter((offset / block_bytes..end.div_ceil(block_bytes)).map(block));
        let joined = match &blocks.into_iter().collect::<Result<Vec<_>, _>>()?[..] {
            [only] => only.clone(),
            blocks => blocks.concat().into(),
        };
        Ok(joined.slice((offset % block_bytes) as usize..).slice(..len))
    }

    fn prefetch_indexes(&self, range: Range<u64>) -> Result<(), Error> {
        *lock(&self.indexes) = Some(range.start);
        Ok(())
    }
}
