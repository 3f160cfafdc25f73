//! A durable part that is not on this disk, read through a cache of its blocks.
//!
//! While a holder is away, most lookups want the same few recent parts. Each would otherwise take some twenty
//! round trips, and fetch three bytes for every one that it reads.

use std::ops::Range;

use bytes::Bytes;
use directory::{Description, Object, PARTS, PieceId, Segment};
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
const BLOCK_BYTES: u64 = 128 << 10;

pub struct Decoded<'a> {
    pub sources: &'a Sources<'a>,
    pub cache: &'a Mutex<Cache>,
    pub remote: &'a Remote,
    pub segment: &'a Segment,
    pub id: PieceId,
    pub parts: [Description; PARTS],
}

impl Decoded<'_> {
    fn block(&self, number: u64) -> Result<Bytes, Error> {
        // The fingerprint keeps apart files that have had the same name.
        let file = Object {
            id: self.id,
            fingerprint: self.id.piece.description(&self.parts).fingerprint,
            upload: 0,
        };
        let (offset, end) = (
            number * BLOCK_BYTES,
            self.bytes().min((number + 1) * BLOCK_BYTES),
        );
        self.remote
            .pin(file, offset..end, || self.decode(file, offset..end))
    }

    fn decode(
        &self,
        file: Object,
        Range { start: offset, end }: Range<u64>,
    ) -> Result<Bytes, Error> {
        if let Some(cached) = lock(self.cache).get(file, &(offset..end)) {
            return Ok(cached.bytes);
        }
        let piece = self
            .sources
            .piece(self.segment, self.id, Some(self.parts))?;
        // Copied, or it could keep a whole frame in memory.
        let bytes = Bytes::copy_from_slice(&piece.read_at(offset, (end - offset) as usize)?);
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
        self.id.piece.description(&self.parts).bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        // All are tried before any error is returned, so that those that are lacking are fetched together.
        let numbers = offset / BLOCK_BYTES..(offset + len as u64).div_ceil(BLOCK_BYTES);
        let blocks = Vec::from_iter(numbers.map(|number| self.block(number)));
        let joined = match &blocks.into_iter().collect::<Result<Vec<_>, _>>()?[..] {
            [only] => only.clone(),
            blocks => blocks.concat().into(),
        };
        Ok(if len == 0 {
            Bytes::new()
        } else {
            joined.slice((offset % BLOCK_BYTES) as usize..).slice(..len)
        })
    }
}
