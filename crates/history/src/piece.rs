//! A piece as a run of bytes, for copying and scrubbing.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use directory::{Description, PieceId};
use wire::ShardId;

use crate::{Error, Pace, Part, ReadAt, Source};

/// Reads a piece's bytes, and checks each against the piece's own checksums. So damage is found by the
/// server that has it, and is never passed on.
pub struct CheckedPiece<'a>(Part<'a>);

impl<'a> CheckedPiece<'a> {
    /// Reads only the header.
    pub fn open(source: Source<'a>, shard: ShardId, id: PieceId) -> Result<Self, Error> {
        Part::open(source, shard, id).map(Self)
    }

    pub fn description(&self) -> Description {
        self.0.description()
    }

    /// Checks every byte.
    pub fn verify(&self, pace: Pace<'_>) -> Result<(), Error> {
        self.visit(0..self.bytes(), |bytes| pace(bytes.len() as u64))
    }

    fn visit(
        &self,
        range: Range<u64>,
        mut sink: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut left = (range.end - range.start) as usize;
        let streamed = self.0.stream(range.start, |bytes| {
            let wanted = &bytes[..left.min(bytes.len())];
            left -= wanted.len();
            match sink(wanted) {
                Ok(()) if left > 0 => ControlFlow::Continue(()),
                outcome => ControlFlow::Break(outcome),
            }
        });
        streamed?
            .break_value()
            .unwrap_or_else(|| Err(Error::damaged(self.0.id(), "its index leaves bytes out")))
    }
}

impl ReadAt for CheckedPiece<'_> {
    fn bytes(&self) -> u64 {
        self.description().bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let mut read = Vec::with_capacity(len);
        self.visit(offset..offset + len as u64, |bytes| {
            read.extend_from_slice(bytes);
            Ok(())
        })?;
        Ok(read.into())
    }
}
