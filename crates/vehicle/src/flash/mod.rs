//! An outbox on raw NOR flash, which survives a power cut at any byte and needs no heap.
//!
//! Nothing is ever written twice between erasures, so it suits flash with ECC too.
//!
//! ```text
//! | checkpoints | checkpoints | log sector | log sector | log sector | ...
//! ```
//!
//! The log is a ring of records: reports, and marks that say that all before them were acknowledged. A
//! checkpoint says where the oldest report is. At boot the log is replayed from there, and so a sector is
//! erased only once a checkpoint has moved past it. There is one checkpoint for each sector filled, so with
//! sectors of 4 KiB the first two wear as fast as those of a ring of 56.

mod checkpoint;
mod record;

use core::cell::Cell;

use checkpoint::{Checkpoint, Checkpoints};
use record::{Buffer, Kind, Sector};
use wire::{Position, SignedHandshakeKey};

use crate::{Outbox, PushError};

/// A range of flash that the outbox has to itself, addressed from 0.
pub trait Flash {
    fn geometry(&self) -> Geometry;

    /// What cannot be read, as after an ECC fault, may be given as any bytes.
    fn read(&self, address: u32, bytes: &mut [u8]);

    /// The range is erased, lies in one sector, and is whole units of `write_bytes`. What was written is
    /// read back, so a failure need not be reported.
    fn write(&mut self, address: u32, bytes: &[u8]);

    /// Sets the sector at `address` to 0xff.
    fn erase(&mut self, address: u32);
}

/// It must stay the same for as long as the contents are wanted.
#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    /// What one erasure clears: a power of two, from 2,048.
    pub sector_bytes: u32,
    /// At least 4. All but two hold reports.
    pub sectors: u32,
    /// The least that can be written: a power of two, up to 32.
    pub write_bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FlashError {
    #[error("the outbox needs 4 or more sectors of 2 KiB or more, and writes of 32 bytes or fewer")]
    Geometry,
    #[error("the flash did not keep what was written to it; it may be worn out")]
    NotWritten,
}

/// A place in the log. Sectors are numbered on through every lap of the ring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Place {
    sector: u32,
    offset: u32,
}

pub struct FlashOutbox<F> {
    flash: F,
    checkpoints: Checkpoints,
    /// As a checkpoint taken now would be.
    state: Checkpoint,
    len: usize,
    /// Just past the last record.
    back: Place,
    /// Whether what follows `back` in its sector is still erased. A torn write spoils it.
    is_back_erased: bool,
    /// The index and place of the report after the last one read, since they are mostly read in order.
    cursor: Cell<(usize, Place)>,
}

impl<F: Flash> FlashOutbox<F> {
    /// Writes nothing. Flash that is blank, or holds anything else, is an empty outbox.
    pub fn open(flash: F) -> Result<Self, FlashError> {
        let Geometry { sector_bytes, sectors, write_bytes } = flash.geometry();
        let is_usable = sector_bytes.is_power_of_two()
            && sector_bytes >= 2048
            && write_bytes.is_power_of_two()
            && write_bytes <= record::MAX_WRITE_BYTES
            && sectors >= checkpoint::SECTORS + 2
            && sectors.checked_mul(sector_bytes).is_some();
        if !is_usable {
            return Err(FlashError::Geometry);
        }
        let checkpoints = Checkpoints::load(&flash);
        let state = checkpoints.latest;
        let (back, cursor) = (state.front, Cell::default());
        let mut outbox = Self { flash, checkpoints, state, len: 0, back, is_back_erased: false, cursor };
        outbox.replay();
        Ok(outbox)
    }

    fn replay(&mut self) {
        let buffer = &mut [0; _];
        while let Some((kind, body, after)) = self.read_from(self.back, buffer) {
            self.back = after;
            match kind {
                Kind::Report => self.len += 1,
                Kind::Position => {
                    (self.state.front, self.state.position, self.len) = (after, record::position_in(body), 0)
                }
            }
        }
        self.is_back_erased = self.sector(self.back.sector).is_erased_from(self.back.offset, &self.flash);
        self.cursor.set((0, self.state.front));
    }

    fn ring_sectors(&self) -> u32 {
        self.flash.geometry().sectors - checkpoint::SECTORS
    }

    /// Its number is in each of its checksums, so what an earlier lap left is never taken for new.
    fn sector(&self, number: u32) -> Sector {
        Sector::new(self.flash.geometry(), checkpoint::SECTORS + number % self.ring_sectors(), number)
    }

    /// The record at `place` or, if its sector has no more, the first of the next sector.
    fn read_from<'b>(&self, place: Place, buffer: &'b mut Buffer) -> Option<(Kind, &'b [u8], Place)> {
        let next_sector = Place { sector: place.sector + 1, offset: 0 };
        let (sector, found) = [place, next_sector].into_iter().find_map(|Place { sector, offset }| {
            Some((sector, self.sector(sector).read(offset, &self.flash, buffer)?))
        })?;
        Some((found.kind, &buffer[found.body], Place { sector, offset: found.end }))
    }

    fn append(&mut self, kind: Kind, body: &[u8]) -> Result<(), PushError<FlashError>> {
        let mut at = self.back;
        if at.offset > 0 && !(self.is_back_erased && self.sector(at.sector).has_room(at.offset, body.len())) {
            at = Place { sector: at.sector + 1, offset: 0 };
        }
        if at.offset == 0 {
            if at.sector - self.state.front.sector >= self.ring_sectors() {
                return Err(PushError::Full);
            }
            if self.state.front.sector != self.checkpoints.latest.front.sector {
                self.checkpoints.save(self.state, &mut self.flash)?;
            }
        }
        let end = self.sector(at.sector).write(at.offset, kind, body, &mut self.flash);
        self.is_back_erased = end.is_ok();
        self.back = Place { offset: end?, ..at };
        Ok(())
    }

    fn save(&mut self, state: Checkpoint) -> Result<(), FlashError> {
        self.checkpoints.save(state, &mut self.flash).map(|()| self.state = state)
    }
}

impl<F: Flash> Outbox for FlashOutbox<F> {
    type Error = FlashError;

    fn push(&mut self, report: &[u8]) -> Result<(), PushError<FlashError>> {
        PushError::check(report, self.len, usize::MAX)?;
        self.append(Kind::Report, report).map(|()| self.len += 1)
    }

    fn len(&self) -> usize {
        self.len
    }

    /// # Panics
    /// If the flash has lost a report since it was opened. Sending the next in its place would be wrong,
    /// and after a restart the outbox holds what is really there.
    // Its buffer must not be on the stack of a caller that goes on to check a signature.
    #[inline(never)]
    fn with_report<R>(&self, index: usize, read: impl FnOnce(&[u8]) -> R) -> R {
        let (mut next, mut place) =
            Some(self.cursor.get()).filter(|(next, _)| *next <= index).unwrap_or((0, self.state.front));
        let buffer = &mut [0; _];
        loop {
            let Some((Kind::Report, report, after)) = self.read_from(place, buffer) else {
                panic!("the flash has lost a report")
            };
            (next, place) = (next + 1, after);
            if next > index {
                self.cursor.set((next, place));
                return read(report);
            }
        }
    }

    fn position(&self) -> Option<Position> {
        self.state.position
    }

    fn number_from(&mut self, position: Position) -> Result<(), FlashError> {
        self.save(Checkpoint { position: Some(position), ..self.state })
    }

    fn release(&mut self, count: usize, position: Position) -> Result<(), FlashError> {
        if count > 0 {
            // A record that is misread looks like the end of its sector, and unsent reports would go with it.
            let front = self.state.position.expect("reports are numbered before they are sent");
            let walked =
                (0..count).fold(front, |at, index| self.with_report(index, |report| at.after(report)));
            assert!(walked == position, "the flash has lost a report");
            self.state.front = self.cursor.get().1;
        }
        (self.state.position, self.len) = (Some(position), self.len - count);
        if self.len == 0 {
            // The mark spares a round trip after a reboot. Nothing else depends on it.
            let _ = self.append(Kind::Position, &record::position_bytes(position));
            self.state.front = self.back;
        }
        self.cursor.set((0, self.state.front));
        Ok(())
    }

    fn handshake_key(&self) -> Option<SignedHandshakeKey> {
        self.state.handshake_key
    }

    fn save_handshake_key(&mut self, key: SignedHandshakeKey) -> Result<(), FlashError> {
        self.save(Checkpoint { handshake_key: Some(key), ..self.state })
    }
}
