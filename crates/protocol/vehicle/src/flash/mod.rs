//! An outbox on raw NOR flash. It needs no heap, and survives a power cut at any byte and flash that ages.
//!
//! Each report is a record with a *serial*, which counts the reports ever pushed. A checkpoint says which
//! serial is at the front. Reports fill the sectors as a ring, passing over the [`stakes`], and those that
//! hold checkpoints or fail.
//!
//! A chip that does not answer reads as erased, so nothing is given up because one look failed to find it.
//! The sectors from the front to the head are never erased, whatever they seem to hold, unless a later one
//! says that the ring passed over them.
//!
//! | Fault | What it costs |
//! |---|---|
//! | A misread | Nothing: it is read again |
//! | One wrong bit in a record | Nothing: it is corrected |
//! | Worse damage | The reports that it touches. Each leaves a *hole*, so the others keep their places |
//! | A write or an erasure that does not take | Nothing: the record goes in another sector |
//!
//! A chip that reads truly is never written twice between erasures, so it suits flash with ECC too.

mod checkpoint;
pub(crate) mod checksum;
pub(crate) mod reading;
mod record;
mod scan;
mod stakes;
pub(crate) mod survey;

use core::cell::Cell;

use checkpoint::{Checkpoint, Checkpoints, NO_DOUBT};
pub(crate) use checkpoint::{POSITION_BYTES, position_bytes, position_in};
#[cfg(feature = "std")]
pub(crate) use record::OVERHEAD_BYTES;
use record::{Buffer, DATE_BYTES, Kind, MAX_BODY_BYTES, Place, Record, Records, Span, Written};
use scan::Scan;
use wire::{Position, SessionId, SignedHandshakeKey, VehicleCertificate};

use crate::{Clock, Outbox, PushError, Reading};

/// A sector that erases but takes no write may be sound, in a chip that is short of power. To go on with no checkpoint
/// risks repeats, so it is taken for dead only after so many tries.
const REFUSALS_OF_A_SPELL: u8 = 64;

/// A range of flash that the outbox has to itself, addressed from 0.
pub trait Flash {
    /// The size of the range, and of its erasures and writes.
    fn geometry(&self) -> Geometry;

    /// Give zeros for what cannot be read, as after an ECC fault.
    fn read(&self, address: u32, bytes: &mut [u8]);

    /// The range is erased, lies in one sector, and is whole units of `write_bytes`. What was written is
    /// read back, so a failure need not be reported.
    fn write(&mut self, address: u32, bytes: &[u8]);

    /// Sets the sector at `address` to 0xff.
    fn erase(&mut self, address: u32);

    /// Whether a read can give the wrong bytes for a while, with no other sign. A file's gives an error.
    fn can_misread(&self) -> bool {
        true
    }

    /// For storage behind a cache: says whether all that has been written is now durable.
    fn sync(&mut self) -> bool {
        true
    }

    /// The same, after a report. It may put that off for as long as [`Outbox::together`] runs.
    fn sync_report(&mut self) -> bool {
        self.sync()
    }
}

/// It must stay the same for as long as the contents are wanted, except that sectors may be added.
#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    /// What one erasure clears: a power of two, from 2,048.
    pub sector_bytes: u32,
    /// At least 4, of which two hold no reports. With 5 or more a third is a spare, and with 16 a fourth.
    pub sectors: u32,
    /// The least that can be written: a power of two, up to 32.
    pub write_bytes: u32,
}

impl Geometry {
    /// `None` if a size breaks its limit.
    pub(crate) fn usable_bytes(self) -> Option<u32> {
        let is_usable = self.sector_bytes.is_power_of_two()
            && self.sector_bytes >= 2048
            && self.write_bytes.is_power_of_two()
            && self.write_bytes <= record::MAX_WRITE_BYTES;
        (self.sectors.checked_mul(self.sector_bytes)).filter(|_| is_usable)
    }
}

/// Why a [`FlashOutbox`] could not be opened or written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FlashError {
    /// The flash's [`Geometry`] breaks one of its limits.
    #[error(
        "sectors must have 2 KiB or more and writes 32 bytes or fewer; an outbox needs 4 sectors, and a new inbox 3 and 12 KiB"
    )]
    Geometry,
    /// No sector would keep a record.
    #[error("the flash did not keep what was written to it; it may be worn out")]
    NotWritten,
    /// It misreads, so what it holds is unknown, and nothing was done.
    #[error(
        "the flash reads differently from one moment to the next, or not at all; try again, or erase it if it is new"
    )]
    Unsteady,
    /// It holds another vehicle's reports.
    #[error("it belongs to session {0}; use that vehicle's credentials, or erase it")]
    OtherSession(SessionId),
    /// It is in a format that this library does not read.
    #[error("it was written by another version of this library; use that version, or erase it")]
    UnknownFormat,
}

/// The signs that storage is wearing out.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Damage {
    /// Reports that could not be read and had not been saved, in the outbox's whole life.
    pub lost_reports: u32,
    /// Since it was opened. Neither has cost a report.
    pub corrected_reads: u32,
    /// Writes that did not take, and were made again elsewhere.
    pub failed_writes: u32,
    /// How often it has been [renumbered](crate::Renumbered), in its whole life. A power cut may take the event.
    pub renumberings: u32,
    /// The [unchecked](crate::Acked::unchecked) reports in its whole life.
    pub unchecked_reports: u32,
}

/// An [`Outbox`] on a range of raw [`Flash`].
pub struct FlashOutbox<F> {
    records: Records<F>,
    checkpoints: Checkpoints,
    /// As a checkpoint taken now would be.
    state: Checkpoint,
    /// The next report's serial.
    back: u64,
    /// Any push from this serial on has failed, so it has no claim to a sector.
    failed_from: u64,
    /// Just past the newest record, and whether the next may go there.
    head: Place,
    is_head_erased: bool,
    /// Nothing has been pushed since it was opened, so `back` is still what the scan made of the flash.
    is_back_a_guess: bool,
    /// `state` has what only a checkpoint can store, so each release tries to write one.
    is_unsaved: bool,
    /// How often in a row there has been no room for one.
    refusals: u8,
    /// The ring has no report that is held before this.
    front_hint: Place,
    /// Where the last report to be read was, since the next is usually just after it.
    cursor: Cell<(u64, Place)>,
}

impl<F: Flash> FlashOutbox<F> {
    /// Flash that is blank, or holds junk, is an empty outbox once it has proved that it is not misreading.
    /// All zeros cannot prove that, and must be erased first. Any other is written to only if a fault has left it no safe checkpoint.
    pub fn open(flash: F, owner: &VehicleCertificate) -> Result<Self, FlashError> {
        if flash.geometry().usable_bytes().is_none() || flash.geometry().sectors < 4 {
            return Err(FlashError::Geometry);
        }
        let mut records = Records::new(flash);
        let look = |records: &Records<F>| reading::agreed(|| Scan::of(records, owner))?;
        let mut scan = look(&records)?;
        // Between any two looks is a proof that the chip reads, so no one spell of misreads spoils both.
        for round in 0..=survey::ROUNDS {
            if scan.checkpoints.durable_front.is_some() || !records.flash.can_misread() {
                break;
            }
            // Text reads flawlessly through a top bit that is stuck low.
            if !(records.shows_flawless_reports() && survey::takes_every_line_high(&records.flash))
            {
                match round < survey::ROUNDS {
                    true => records.prove_that_it_reads()?,
                    false => records.prove_that_it_answers(&scan)?,
                }
            }
            scan = look(&records)?;
        }
        let mut outbox = Self {
            records,
            checkpoints: scan.checkpoints,
            state: scan.state,
            back: scan.back,
            failed_from: scan.back,
            head: scan.head,
            is_head_erased: scan.is_head_erased,
            is_back_a_guess: true,
            is_unsaved: false,
            refusals: 0,
            front_hint: scan.front_hint,
            cursor: Cell::new((scan.state.front, scan.front_hint)),
        };
        if outbox.checkpoints.is_only_staked(&outbox.records) && outbox.records.flash.can_misread()
        {
            // So that the next boot need stake nothing. It works without this.
            let _ = outbox.save(outbox.state);
        }
        Ok(outbox)
    }

    /// What failing storage has cost it so far.
    pub fn damage(&self) -> Damage {
        Damage {
            lost_reports: self.state.lost_reports,
            corrected_reads: self.records.corrected_reads.get(),
            failed_writes: self.records.failed_writes,
            renumberings: self.state.renumberings,
            unchecked_reports: self.state.unchecked_reports,
        }
    }

    #[cfg(feature = "std")]
    pub(crate) fn next_serial(&self) -> u64 {
        self.back
    }

    #[cfg(feature = "std")]
    pub(crate) fn flash(&mut self) -> &mut F {
        &mut self.records.flash
    }

    /// The records of one report, usually just one. It searches the whole flash before it gives up.
    fn copies(&self, serial: u64) -> impl Iterator<Item = Record> {
        let (from, place) = self.cursor.get();
        let records = self.records.all_from(if (1..=serial).contains(&from) {
            place
        } else {
            self.front_hint
        });
        records.filter(move |record| record.kind == Kind::Report && record.serial == serial)
    }

    #[inline(never)] // Firmware has room for one copy, and not for one for each caller.
    fn read<'b>(&self, index: usize, buffer: &'b mut Buffer) -> Option<(&'b [u8], u32)> {
        let serial = self.state.front + index as u64;
        let (record, length) = self
            .copies(serial)
            .find_map(|it| Some((it, self.records.body(&it, buffer)?.len())))?;
        self.cursor.set((serial, record.place));
        record.report_in(&buffer[..length])
    }

    /// If the front report cannot be found the hint stays behind it, which only keeps more sectors.
    fn find_front(&mut self) {
        let front = || {
            self.copies(self.state.front)
                .next()
                .map_or(self.front_hint, |record| record.place)
        };
        self.front_hint = if self.is_empty() { self.head } else { front() };
        // What is sent next follows what was read last, which may be a whole window past the front.
        if !(self.state.front..self.back).contains(&self.cursor.get().0) {
            self.cursor.set((self.state.front, self.front_hint));
        }
    }

    /// The sectors that may hold reports, or are about to.
    fn in_use(&self) -> Span {
        Span {
            first: self.front_hint.sector,
            last: self.head.sector,
        }
    }

    /// Writes a report or a mark with the serial `back`, in as many sectors as it takes.
    fn append(&mut self, kind: Kind, body: &[u8]) -> Result<(), PushError<FlashError>> {
        let (mut is_readable, mut was_tried) = (false, false);
        let mut error = FlashError::NotWritten.into();
        for _ in 0..self.records.geometry.sectors {
            let has_room = self.is_head_erased && self.records.has_room(self.head, body.len());
            if !has_room && let Err(refusal) = self.start_sector() {
                error = refusal;
                break;
            }
            let written = self.records.write(self.head, kind, self.back, body);
            is_readable |= !matches!(written, Written::Badly);
            was_tried = true;
            if let Written::Well(end) = written {
                self.head = end;
                break;
            }
            self.is_head_erased = false;
        }
        // What was written badly may yet be read one day, so no other report may have its serial.
        self.back += u64::from(was_tried && kind != Kind::Mark);
        if is_readable && kind != Kind::Mark {
            self.failed_from = self.back;
        }
        match (is_readable, was_tried) {
            (true, _) => Ok(()),
            (false, true) => Err(FlashError::NotWritten.into()),
            (false, false) => Err(error),
        }
    }

    /// Moves the head to the next sector that is free and works.
    fn start_sector(&mut self) -> Result<(), PushError<FlashError>> {
        if self.checkpoints.durable_front != Some(self.state.front) {
            self.save(self.state)?;
        }
        // Reports must not take the last sector that a mirror could have.
        let in_use = self.kept_from_mirrors(&self.state);
        self.checkpoints
            .replace_lost_mirror(&self.state, in_use, &mut self.records);
        let came_from = self.head.sector.to_le_bytes();
        let (mut full, mut failed) = (0, 0);
        for sector in self.records.sectors_after(self.head.sector) {
            let is_in_use = !self.is_empty() && self.in_use().contains(sector);
            let (mirrors, records) = (&mut self.checkpoints, &mut self.records);
            if records.is_stake(sector)
                || mirrors.are_in(sector)
                    && (is_in_use || !mirrors.vacate(sector, &self.state, in_use, records))
            {
                continue;
            }
            if is_in_use || self.records.has_reports_from(self.state.front, sector) {
                full += 1;
                continue;
            }
            self.is_head_erased &= sector != self.head.sector;
            if let Some(start) = self.records.erase(sector)
                && let Written::Well(end) =
                    self.records
                        .write(start, Kind::Start, self.back, &came_from)
            {
                (self.head, self.is_head_erased) = (end, true);
                if self.failed_from <= self.state.front {
                    self.front_hint = self.head;
                    self.cursor.set((self.state.front, self.head));
                }
                return Ok(());
            }
            failed += 1;
        }
        Err(if full >= failed.max(1) {
            PushError::Full
        } else {
            FlashError::NotWritten.into()
        })
    }

    fn save(&mut self, state: Checkpoint) -> Result<(), FlashError> {
        let (in_use, ring) = (self.kept_from_mirrors(&state), self.in_use());
        self.checkpoints
            .save(&state, in_use, ring, &mut self.records)
            .map(|()| (self.state, self.is_unsaved, self.refusals) = (state, false, 0))
    }

    /// For a checkpoint without which no report can leave. The second try outlasts a spell of misreads that ended during the first.
    fn save_to_deliver(&mut self, state: Checkpoint) -> Result<(), FlashError> {
        self.save(state).or_else(|_| self.save(state))
    }

    /// The same, but if there is no room it is kept in RAM. Only an ack can make room, since the last checkpoint is never erased.
    #[inline(never)] // Firmware has room for one copy, and not for one for each caller.
    fn save_or_keep(&mut self, state: Checkpoint) -> Result<(), FlashError> {
        let saved = self.save_to_deliver(state);
        if saved.is_err() && self.checkpoints.are_cramped(&self.records) {
            self.refusals = self.refusals.saturating_add(1);
            if self.refusals > REFUSALS_OF_A_SPELL || !self.records.has_an_erased_sector() {
                (self.state, self.is_unsaved) = (state, true);
                return Ok(());
            }
        }
        saved
    }

    fn numbered_from(&self, position: Position) -> Checkpoint {
        let is_another = self.state.position.is_some_and(|it| it != position);
        Checkpoint {
            position: Some(position),
            renumberings: self.state.renumberings.saturating_add(is_another.into()),
            doubtful_from: NO_DOUBT,
            ..self.state
        }
    }

    fn kept_from_mirrors(&self, state: &Checkpoint) -> Option<Span> {
        // Until a checkpoint has the front, only the head's sector says how far that has got.
        let is_ahead = (self.checkpoints.durable_front).is_some_and(|it| it < state.front);
        (self.is_head_erased || self.back > state.front || is_ahead).then(|| self.in_use())
    }

    /// Damage may have hidden the newest reports altogether, and the next would then take the serials of some
    /// that the group has. A hash shows that, but none can be taken across a hole, so it must be remembered.
    /// The hole may come later, and what hid those reports may have left no trace, so every boot is in doubt.
    fn doubt_what_follows(&mut self) -> Result<(), FlashError> {
        if self.back < self.state.doubtful_from && self.state.position.is_some() {
            let saved = self.save(Checkpoint {
                doubtful_from: self.back,
                ..self.state
            });
            let is_hole = |index| self.with_report(index, |_| ()).is_none();
            if saved.is_err() && (0..self.len()).any(is_hole) {
                return saved;
            }
        }
        self.is_back_a_guess = false;
        Ok(())
    }

    /// The serial of the oldest report that can be read, or else of the next to come.
    #[inline(never)] // As for `with_dated_report`.
    fn first_readable(&self) -> u64 {
        let buffer = &mut [0; _];
        self.records
            .all_from(self.front_hint)
            .fold(self.back, |first, record| {
                let is_earlier = record.kind == Kind::Report
                    && (self.state.front..first).contains(&record.serial);
                if is_earlier && self.records.body(&record, buffer).is_some() {
                    record.serial
                } else {
                    first
                }
            })
    }
}

impl<F: Flash> Outbox for FlashOutbox<F> {
    type Error = FlashError;

    fn push(&mut self, report: &[u8]) -> Result<(), PushError<FlashError>> {
        self.push_dated(report, 0)
    }

    fn push_dated(&mut self, report: &[u8], made: u32) -> Result<(), PushError<FlashError>> {
        PushError::check(report, self.len(), usize::MAX)?;
        if self.is_back_a_guess {
            self.doubt_what_follows()?;
        }
        if !self.checkpoints.are_current {
            self.save(self.state)?;
        }
        if made == 0 {
            return self.append(Kind::Report, report);
        }
        let body = &mut [0; MAX_BODY_BYTES][..DATE_BYTES + report.len()];
        body[..DATE_BYTES].copy_from_slice(&made.to_le_bytes());
        body[DATE_BYTES..].copy_from_slice(report);
        self.append(Kind::DatedReport, body)
    }

    fn len(&self) -> usize {
        (self.back - self.state.front) as usize
    }

    fn with_report<R>(&self, index: usize, read: impl FnOnce(&[u8]) -> R) -> Option<R> {
        self.with_dated_report(index, |report, _| read(report))
    }

    #[inline(never)] // Its buffer must not be on the stack of a caller that goes on to check a signature.
    fn with_dated_report<R>(&self, index: usize, read: impl FnOnce(&[u8], u32) -> R) -> Option<R> {
        let buffer = &mut [0; _];
        (self.read(index, buffer)).map(|(report, made)| read(report, made))
    }

    /// It looks twice, with a checkpoint read between, so no one spell of misreads can spoil both looks.
    fn examine<R>(
        &mut self,
        index: usize,
        read: impl Fn(&[u8]) -> R,
    ) -> Result<Reading<R>, FlashError> {
        if let Some(found) = self.with_report(index, &read) {
            return Ok(Reading::Found(found));
        }
        // The checkpoints may be damaged too, and some chips wake only at a write.
        if !self.checkpoints.can_be_read(&self.records) {
            self.save(self.state).map_err(|_| FlashError::Unsteady)?;
        }
        Ok(self.with_report(index, read).into())
    }

    /// It takes one pass, since to ask for each report would search the whole flash for each hole.
    #[inline(never)] // As for `with_dated_report`.
    fn last_dated(&self, latest: u32) -> Option<(usize, u32)> {
        let (held, buffer) = (self.state.front..self.back, &mut [0; _]);
        let sectors = (0..self.records.geometry.sectors).filter(|it| self.in_use().contains(*it));
        let mut last = None;
        for record in sectors.flat_map(|it| self.records.in_sector(it)) {
            if record.has_date
                && held.contains(&record.serial)
                && let Some(body) = self.records.body(&record, buffer)
                && let Some((_, made)) = record.report_in(body)
                && (1..=latest).contains(&made)
            {
                last = last.max(Some(((record.serial - held.start) as usize, made)));
            }
        }
        last
    }

    fn discard_holes(&mut self) -> Result<usize, FlashError> {
        // A chip that has stopped answering shows nothing but holes. So it looks twice, with a checkpoint
        // read between, and no one spell of misreads can spoil both looks.
        let at_first = self.first_readable();
        self.save_or_keep(Checkpoint {
            doubtful_from: NO_DOUBT,
            ..self.state
        })?;
        let front = at_first.min(self.first_readable());
        let count = front - self.state.front;
        if count > 0 {
            let lost_reports = self.state.lost_reports.saturating_add(count as u32);
            self.save_or_keep(Checkpoint {
                front,
                lost_reports,
                ..self.state
            })?;
            self.find_front();
        }
        Ok(count as usize)
    }

    fn released(&self) -> Option<u64> {
        Some(self.state.front)
    }

    fn countable(&self) -> usize {
        self.state
            .doubtful_from
            .min(self.back)
            .saturating_sub(self.state.front) as usize
    }

    fn may_have_sent(&self) -> usize {
        match self.checkpoints.are_cramped(&self.records) {
            true => self.len(),
            false => self.countable(),
        }
    }

    fn position(&self) -> Option<Position> {
        self.state.position
    }

    fn number_from(&mut self, position: Position) -> Result<(), FlashError> {
        self.save_to_deliver(self.numbered_from(position))
    }

    fn number_to_send(&mut self, position: Position) -> Result<(), FlashError> {
        self.save_or_keep(self.numbered_from(position))
    }

    fn count_unchecked(&mut self, count: usize) {
        self.state.unchecked_reports = self.state.unchecked_reports.saturating_add(count as u32);
        self.is_unsaved = true;
    }

    fn release(&mut self, count: usize, position: Position) -> Result<(), FlashError> {
        self.state.front += count as u64;
        self.state.position = Some(position);
        if self.state.doubtful_from != NO_DOUBT || self.is_unsaved {
            // If this fails, it is tried again before any of those reports is sent.
            let _ = self.save(Checkpoint {
                doubtful_from: NO_DOUBT,
                ..self.state
            });
        }
        if self.is_empty() {
            // The mark spares a round trip after a reboot. Nothing else depends on it.
            let _ = self.append(Kind::Mark, &position_bytes(position));
        }
        self.find_front();
        Ok(())
    }

    fn clock(&self) -> Clock {
        self.state.clock
    }

    fn save_clock(&mut self, clock: Clock) -> Result<(), FlashError> {
        self.save(Checkpoint {
            clock,
            ..self.state
        })
    }

    fn handshake_key(&self) -> Option<SignedHandshakeKey> {
        self.state.handshake_key
    }

    fn save_handshake_key(&mut self, key: SignedHandshakeKey) -> Result<(), FlashError> {
        self.save(Checkpoint {
            handshake_key: Some(key),
            ..self.state
        })
    }
}
