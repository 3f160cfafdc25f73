//! Checksummed records in one sector of flash.
//!
//! ```text
//! kind, 1 bit, and length, 15 bits | body | CRC-32C 4 | padding to a whole unit of writing
//! ```

use core::ops::Range;

use crc::{CRC_32_ISCSI, Crc};
use wire::{MAX_REPORT_BYTES, Position};

use super::{Flash, FlashError, Geometry};

const VERSION: u32 = 1;
const HEADER_BYTES: usize = 2;
const CHECKSUM_BYTES: usize = 4;
const KIND_SHIFT: u32 = 15;
const ERASED: u8 = 0xff;
pub const MAX_WRITE_BYTES: u32 = 32;
pub const POSITION_BYTES: usize = 8 + 16;

static CRC: Crc<u32> = Crc::<u32>::new(&CRC_32_ISCSI);

pub type Buffer =
    [u8; (HEADER_BYTES + MAX_REPORT_BYTES + CHECKSUM_BYTES).next_multiple_of(MAX_WRITE_BYTES as usize)];

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Report = 0,
    /// In the log, a mark. In the first two sectors, a checkpoint.
    Position = 1,
}

pub struct Found {
    pub kind: Kind,
    /// In the buffer that it was read into.
    pub body: Range<usize>,
    /// The offset just past it.
    pub end: u32,
}

pub struct Sector {
    geometry: Geometry,
    address: u32,
    salt: u32,
}

impl Sector {
    /// Records are found only under the `salt` that they were written with.
    pub fn new(geometry: Geometry, index: u32, salt: u32) -> Self {
        Self { geometry, address: index * geometry.sector_bytes, salt }
    }

    pub fn has_room(&self, offset: u32, body_bytes: usize) -> bool {
        self.end(offset, body_bytes) <= self.geometry.sector_bytes
    }

    pub fn is_erased_from(&self, offset: u32, flash: &impl Flash) -> bool {
        let mut piece = [0; 32];
        (offset..self.geometry.sector_bytes).step_by(piece.len()).all(|at| {
            let length = piece.len().min((self.geometry.sector_bytes - at) as usize);
            flash.read(self.address + at, &mut piece[..length]);
            piece[..length].iter().all(|byte| *byte == ERASED)
        })
    }

    /// `None` if no whole record is there.
    pub fn read(&self, offset: u32, flash: &impl Flash, buffer: &mut Buffer) -> Option<Found> {
        self.has_room(offset, 0).then(|| flash.read(self.address + offset, &mut buffer[..HEADER_BYTES]))?;
        let header = u16::from_be_bytes([buffer[0], buffer[1]]);
        let kind = if header >> KIND_SHIFT == 0 { Kind::Report } else { Kind::Position };
        let length = usize::from(header & !(1 << KIND_SHIFT));
        if !(1..=MAX_REPORT_BYTES).contains(&length) || !self.has_room(offset, length) {
            return None;
        }
        let body = HEADER_BYTES..HEADER_BYTES + length;
        flash.read(self.address + offset, &mut buffer[..body.end + CHECKSUM_BYTES]);
        let is_whole = buffer[body.end..].starts_with(&self.checksum(offset, &buffer[..body.end]));
        is_whole.then(|| Found { kind, body, end: self.end(offset, length) })
    }

    /// A write at offset 0 erases the sector first. Returns the offset just past the record.
    pub fn write(
        &self,
        offset: u32,
        kind: Kind,
        body: &[u8],
        flash: &mut impl Flash,
    ) -> Result<u32, FlashError> {
        if offset == 0 {
            flash.erase(self.address);
        }
        let (mut buffer, body_end): (Buffer, _) = ([ERASED; _], HEADER_BYTES + body.len());
        // Big-endian, so that the first byte is never 0xff and a write that was begun always shows.
        buffer[..HEADER_BYTES]
            .copy_from_slice(&((kind as u16) << KIND_SHIFT | body.len() as u16).to_be_bytes());
        buffer[HEADER_BYTES..body_end].copy_from_slice(body);
        let checksum = self.checksum(offset, &buffer[..body_end]);
        buffer[body_end..][..CHECKSUM_BYTES].copy_from_slice(&checksum);
        flash.write(self.address + offset, &buffer[..(self.end(offset, body.len()) - offset) as usize]);

        let found = self.read(offset, flash, &mut buffer).filter(|found| buffer[found.body.clone()] == *body);
        found.map(|found| found.end).ok_or(FlashError::NotWritten)
    }

    fn end(&self, offset: u32, body_bytes: usize) -> u32 {
        offset
            + ((HEADER_BYTES + body_bytes + CHECKSUM_BYTES) as u32)
                .next_multiple_of(self.geometry.write_bytes)
    }

    fn checksum(&self, offset: u32, record: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut digest = CRC.digest();
        [VERSION, self.salt, self.address + offset]
            .iter()
            .for_each(|word| digest.update(&word.to_le_bytes()));
        digest.update(record);
        digest.finalize().to_le_bytes()
    }
}

pub fn position_bytes(position: Position) -> [u8; POSITION_BYTES] {
    let mut bytes = [0; _];
    bytes[..8].copy_from_slice(&position.next.to_le_bytes());
    bytes[8..].copy_from_slice(&position.hash);
    bytes
}

pub fn position_in(bytes: &[u8]) -> Option<Position> {
    let (next, hash) = bytes.split_first_chunk()?;
    Some(Position { next: u64::from_le_bytes(*next), hash: hash.try_into().ok()? })
}
