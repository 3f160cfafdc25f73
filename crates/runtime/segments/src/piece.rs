//! A piece of either kind as a run of bytes, for copying and scrubbing.

use std::ops::ControlFlow;

use bytes::Bytes;
use directory::{Description, PieceId};
use wire::ShardId;

use crate::{Error, Pace, Part, ReadAt, Source, parity::ParityFile};

const VERIFY_BYTES: usize = 1 << 20;

/// Reads a piece's bytes, and checks each against the piece's own checksums. So damage is found by the
/// server that has it, and is never passed on.
pub struct CheckedPiece<'a>(Kind<'a>);

enum Kind<'a> {
    Part(Part<'a>),
    Parity(ParityFile<'a>),
}

impl<'a> CheckedPiece<'a> {
    /// Reads only the header.
    pub fn open(source: Source<'a>, shard: ShardId, id: PieceId) -> Result<Self, Error> {
        Ok(Self(match id.piece.is_part() {
            true => Kind::Part(Part::open(source, shard, id)?),
            false => Kind::Parity(ParityFile::open(source, shard, id)?),
        }))
    }

    pub fn description(&self) -> Description {
        match &self.0 {
            Kind::Part(part) => part.description(),
            Kind::Parity(parity) => parity.description,
        }
    }

    /// Checks every byte.
    pub fn verify(&self, pace: Pace<'_>) -> Result<(), Error> {
        (0..self.bytes())
            .step_by(VERIFY_BYTES)
            .try_for_each(|offset| {
                pace(
                    self.read_at(offset, VERIFY_BYTES.min((self.bytes() - offset) as usize))?
                        .len() as u64,
                )
            })
    }
}

impl ReadAt for CheckedPiece<'_> {
    fn bytes(&self) -> u64 {
        self.description().bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let part = match &self.0 {
            Kind::Part(part) => part,
            Kind::Parity(parity) => return parity.read_file(offset, len),
        };
        let mut read = Vec::with_capacity(len);
        let streamed = part.stream(offset, |bytes| {
            read.extend_from_slice(&bytes[..bytes.len().min(len - read.len())]);
            if read.len() < len {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        });
        match streamed? {
            ControlFlow::Break(()) => Ok(read.into()),
            ControlFlow::Continue(()) => {
                Err(Error::damaged(part.id(), "its index leaves bytes out"))
            }
        }
    }
}
