//! Records on flash that may be misread, decay, or not take what is written.
//!
//! ```text
//! kind 1 | length 2 | serial 5 | checksum 4 | body | checksum 8 | padding to a whole unit of writing
//! ```
//!
//! Both checksums cover the record's address. No record is needed in order to find another.

use core::cell::Cell;

use wire::MAX_REPORT_BYTES;

use super::{
    Flash, Geometry, checksum,
    reading::{self, READS},
};

const HEADER_CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = 8 + HEADER_CHECKSUM_BYTES;
const CHECKSUM_BYTES: usize = 8;
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + CHECKSUM_BYTES;
pub const MAX_WRITE_BYTES: u32 = 32;
const ERASED: u8 = 0xff;
/// How much is read at a time where there is no record to go by.
const PIECE_BYTES: usize = 128;

pub const DATE_BYTES: usize = 4;
pub const MAX_BODY_BYTES: usize = DATE_BYTES + MAX_REPORT_BYTES;

pub type Buffer =
    [u8; (MAX_BODY_BYTES + OVERHEAD_BYTES).next_multiple_of(MAX_WRITE_BYTES as usize)];

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Report = 1,
    /// All reports before its serial were acknowledged. Its body is the position after them.
    Mark,
    /// Begins a sector of reports, so that the newest sector is known even if its first report is destroyed.
    /// Its body is the number of the sector that the ring came from.
    Start,
    Checkpoint,
    /// Its body is a time and then a report. It is read as a [`Kind::Report`] that [has a date](Record::has_date).
    DatedReport,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Place {
    pub sector: u32,
    pub offset: u32,
}

/// Sectors around the ring, both ends included.
#[derive(Clone, Copy)]
pub struct Span {
    pub first: u32,
    pub last: u32,
}

impl Span {
    pub fn contains(self, sector: u32) -> bool {
        sector.wrapping_sub(self.first) <= self.last.wrapping_sub(self.first)
    }
}

/// What a sound header says. The body may yet be damaged.
#[derive(Clone, Copy)]
pub struct Record {
    pub kind: Kind,
    pub has_date: bool,
    pub serial: u64,
    length: usize,
    pub place: Place,
    pub end: Place,
}

impl Record {
    /// The report in its body, and the time, which is 0 if it has none.
    pub fn report_in<'b>(&self, body: &'b [u8]) -> Option<(&'b [u8], u32)> {
        if !self.has_date {
            return Some((body, 0));
        }
        let (made, report) = body.split_first_chunk()?;
        Some((report, u32::from_le_bytes(*made)))
    }
}

pub enum Written {
    /// And the next record may go here.
    Well(Place),
    /// It can be read only by correcting a bit, so one more would destroy it.
    Barely,
    Badly,
}

/// What follows the last record of a sector.
#[derive(PartialEq)]
pub enum Tail {
    Erased,
    /// A write that was never finished, or a stray bit.
    Spoilt,
    /// Perhaps a whole record, once.
    Destroyed,
}

pub struct Records<F> {
    pub flash: F,
    pub geometry: Geometry,
    pub corrected_reads: Cell<u32>,
    pub failed_writes: u32,
}

/// The finished records from `place` on, through so many more sectors of the ring.
struct Walk<'r, F> {
    records: &'r Records<F>,
    place: Place,
    more_sectors: u32,
}

impl<F: Flash> Iterator for Walk<'_, F> {
    type Item = Record;

    #[inline(never)] // Firmware has room for one copy, and not for one for each caller.
    fn next(&mut self) -> Option<Record> {
        let records = self.records;
        loop {
            let place = self.place;
            if let Some(record) = records
                .header_at(place)
                .or_else(|| records.search_from(place))
            {
                self.place = record.end;
                if records.was_finished(&record) {
                    return Some(record);
                }
            } else {
                self.more_sectors = self.more_sectors.checked_sub(1)?;
                self.place = records.start_after(place.sector);
            }
        }
    }
}

impl<F: Flash> Records<F> {
    pub fn new(flash: F) -> Self {
        Self {
            geometry: flash.geometry(),
            flash,
            corrected_reads: Cell::new(0),
            failed_writes: 0,
        }
    }

    /// Every sector, ending with `sector` itself.
    pub fn sectors_after(&self, sector: u32) -> impl Iterator<Item = u32> + Clone + use<F> {
        (sector + 1..self.geometry.sectors).chain(0..=sector)
    }

    pub fn in_sector(&self, sector: u32) -> impl Iterator<Item = Record> {
        self.walk(Place { sector, offset: 0 }, 0)
    }

    pub fn has_reports_from(&self, serial: u64, sector: u32) -> bool {
        self.in_sector(sector)
            .any(|record| record.kind == Kind::Report && record.serial >= serial)
    }

    /// Whether the ring is known to have passed over `sector` on its way through `span`, so that it has no report
    /// that is held. That it seems empty proves nothing, since it may be misread.
    pub fn was_passed_over(&self, sector: u32, span: Span) -> bool {
        if (self.header_at(Place { sector, offset: 0 }))
            .is_some_and(|it| it.kind == Kind::Checkpoint)
        {
            return true;
        }
        let start_of = |sector| {
            self.header_at(Place { sector, offset: 0 })
                .filter(|record| record.kind == Kind::Start)
        };
        // A sector that could not be erased may still have its start from an earlier lap.
        let lap_began = start_of(span.first).map_or(u64::MAX, |record| record.serial);
        let later = self.sectors_after(sector);
        let start = later
            .take_while(|it| *it != span.first && span.contains(*it))
            .filter_map(start_of)
            .find(|record| record.serial > lap_began);
        let (Some(start), buffer) = (start, &mut [0; _]) else {
            return false;
        };
        let came_from = self.body(&start, buffer).and_then(|it| it.try_into().ok());
        let came_from = came_from.map(u32::from_le_bytes);
        let so_far = Span {
            last: sector,
            ..span
        };
        let is_earlier = |it: &u32| *it != sector && so_far.contains(*it);
        // After power cuts the ring may have come from a sector that got no report, and has since been erased.
        let mut earlier = (0..self.geometry.sectors).filter(is_earlier);
        came_from.as_ref().is_some_and(is_earlier)
            || earlier.any(|sector| {
                self.in_sector(sector).any(|it| {
                    it.kind == Kind::Report
                        && it.serial + 1 == start.serial
                        && self.body(&it, buffer).is_some()
                })
            })
    }

    /// Every record in the flash, starting at `place`. Some may come twice.
    pub fn all_from(&self, place: Place) -> impl Iterator<Item = Record> {
        self.walk(place, self.geometry.sectors)
    }

    /// Every record in the flash, ending with those of `sector`.
    pub fn all_after(&self, sector: u32) -> impl Iterator<Item = Record> {
        self.walk(self.start_after(sector), self.geometry.sectors - 1)
    }

    fn walk(&self, place: Place, more_sectors: u32) -> Walk<'_, F> {
        Walk {
            records: self,
            place,
            more_sectors,
        }
    }

    fn start_after(&self, sector: u32) -> Place {
        Place {
            sector: (sector + 1) % self.geometry.sectors,
            offset: 0,
        }
    }

    pub fn body<'b>(&self, record: &Record, buffer: &'b mut Buffer) -> Option<&'b [u8]> {
        let address = self.address(record.place) + HEADER_BYTES as u32;
        let bytes = &mut buffer[..record.length + CHECKSUM_BYTES];
        self.read_checked::<CHECKSUM_BYTES>(address, body_salt(address, record.serial), bytes)?;
        Some(&buffer[..record.length])
    }

    pub fn tail(&self, place: Place) -> Tail {
        let beyond_header = Place {
            offset: place.offset + HEADER_BYTES as u32,
            ..place
        };
        if self.programmed_bits_from(place) == 0 {
            Tail::Erased
        } else if self.header_at(place).is_some() || self.programmed_bits_from(beyond_header) <= 1 {
            Tail::Spoilt
        } else {
            Tail::Destroyed
        }
    }

    pub fn has_an_erased_sector(&self) -> bool {
        (0..self.geometry.sectors)
            .any(|sector| self.programmed_bits_from(Place { sector, offset: 0 }) == 0)
    }

    pub fn has_room(&self, place: Place, body_bytes: usize) -> bool {
        self.end(place, body_bytes).offset <= self.geometry.sector_bytes
    }

    /// Gives the sector's start, if all of it reads as erased afterwards.
    pub fn erase(&mut self, sector: u32) -> Option<Place> {
        let start = Place { sector, offset: 0 };
        self.flash.erase(self.address(start));
        let is_erased = self.programmed_bits_from(start) == 0;
        self.failed_writes = self.failed_writes.saturating_add((!is_erased).into());
        is_erased.then_some(start)
    }

    /// Whether it has reports, and most read without one wrong bit. Few would on a chip that misreads.
    #[inline(never)] // As for `write`.
    pub fn shows_flawless_reports(&self) -> bool {
        let (buffer, corrected_before) = (&mut [0; _], self.corrected_reads.get());
        let all = self.all_after(self.geometry.sectors - 1);
        let reports = all.filter(|it| it.kind == Kind::Report);
        let (all, readable) = reports.fold((0, 0), |(all, readable), it| {
            (
                all + 1,
                readable + u32::from(self.body(&it, buffer).is_some()),
            )
        });
        2 * readable.saturating_sub(self.corrected_reads.get() - corrected_before) > all
    }

    #[inline(never)] // Its buffer must not stay on the stack of its callers.
    pub fn write(&mut self, place: Place, kind: Kind, serial: u64, body: &[u8]) -> Written {
        let (address, end) = (self.address(place), self.end(place, body.len()));
        let mut buffer: Buffer = [ERASED; _];
        let (header, rest) = buffer.split_at_mut(HEADER_BYTES);
        header[..8].copy_from_slice(
            &((kind as u64) << 56 | (body.len() as u64) << 40 | serial).to_be_bytes(),
        );
        checksum::write::<HEADER_CHECKSUM_BYTES>(address.into(), header);
        rest[..body.len()].copy_from_slice(body);
        let salt = body_salt(address + HEADER_BYTES as u32, serial);
        checksum::write::<CHECKSUM_BYTES>(salt, &mut rest[..body.len() + CHECKSUM_BYTES]);
        self.flash
            .write(address, &buffer[..(end.offset - place.offset) as usize]);

        let is_durable = match kind {
            Kind::Mark | Kind::Start => true,
            Kind::Report | Kind::DatedReport => self.flash.sync_report(),
            Kind::Checkpoint => self.flash.sync(),
        };
        let pieces = buffer[..body.len() + OVERHEAD_BYTES]
            .chunks(PIECE_BYTES)
            .zip((address..).step_by(PIECE_BYTES));
        let wrong_bits: u32 = pieces
            .map(|(piece, address)| self.bits_unlike(address, piece))
            .sum();
        if is_durable && wrong_bits == 0 {
            return Written::Well(end);
        }
        self.failed_writes = self.failed_writes.saturating_add(1);
        if is_durable && wrong_bits == 1 {
            Written::Barely
        } else {
            Written::Badly
        }
    }

    fn header_at(&self, place: Place) -> Option<Record> {
        let (address, mut header) = (self.address(place), [0; HEADER_BYTES]);
        self.has_room(place, 0).then_some(())?;
        self.read_checked::<HEADER_CHECKSUM_BYTES>(address, address.into(), &mut header)?;
        self.parse(&header, place)
    }

    /// Finds the first header beyond damage. It corrects none, since junk would then pass too easily.
    fn search_from(&self, Place { sector, offset }: Place) -> Option<Record> {
        let Geometry {
            sector_bytes,
            write_bytes,
            ..
        } = self.geometry;
        let mut buffer = [0; PIECE_BYTES + HEADER_BYTES - 1];
        (offset..sector_bytes)
            .step_by(PIECE_BYTES)
            .find_map(|offset| {
                let length = buffer.len().min((sector_bytes - offset) as usize);
                self.read_steadily(
                    self.address(Place { sector, offset }),
                    &mut buffer[..length],
                );
                if buffer[..length] == [ERASED; PIECE_BYTES + HEADER_BYTES - 1][..length] {
                    return None;
                }
                let mut headers = buffer[..length]
                    .windows(HEADER_BYTES)
                    .zip(offset..)
                    .step_by(write_bytes as usize);
                headers.find_map(|(header, offset)| {
                    let record = self.parse(header, Place { sector, offset })?;
                    checksum::holds::<HEADER_CHECKSUM_BYTES>(
                        self.address(record.place).into(),
                        header,
                    )
                    .then_some(record)
                })
            })
    }

    fn parse(&self, header: &[u8], place: Place) -> Option<Record> {
        let kinds = [
            Kind::Report,
            Kind::Mark,
            Kind::Start,
            Kind::Checkpoint,
            Kind::Report,
        ];
        let kind = *kinds.get(usize::from(header[0]).checked_sub(1)?)?;
        let word = u64::from_be_bytes(*header.first_chunk()?);
        let (length, serial) = (usize::from((word >> 40) as u16), word % (1 << 40));
        let record = Record {
            kind,
            has_date: header[0] == Kind::DatedReport as u8,
            serial,
            length,
            place,
            end: self.end(place, length),
        };
        (length <= MAX_REPORT_BYTES + DATE_BYTES * usize::from(record.has_date)
            && self.has_room(place, length))
        .then_some(record)
    }

    /// A write that was cut off before its checksum was never promised to anyone, so it is no loss.
    fn was_finished(&self, record: &Record) -> bool {
        let checksum_at = self.address(record.place) + (HEADER_BYTES + record.length) as u32;
        self.bits_unlike(checksum_at, &[ERASED; CHECKSUM_BYTES]) > 0
    }

    fn programmed_bits_from(&self, Place { sector, offset }: Place) -> u32 {
        let sector_bytes = self.geometry.sector_bytes;
        let in_piece = |offset| {
            let length = PIECE_BYTES.min((sector_bytes - offset) as usize);
            self.bits_unlike(
                self.address(Place { sector, offset }),
                &[ERASED; PIECE_BYTES][..length],
            )
        };
        (offset..sector_bytes)
            .step_by(PIECE_BYTES)
            .map(in_piece)
            .sum()
    }

    fn bits_unlike(&self, address: u32, expected: &[u8]) -> u32 {
        let found = &mut [0; PIECE_BYTES][..expected.len()];
        self.read_steadily(address, found);
        found
            .iter()
            .zip(expected)
            .map(|(found, expected)| (found ^ expected).count_ones())
            .sum()
    }

    /// For bytes that no checksum vouches for: reads until two reads in a row agree.
    fn read_steadily(&self, address: u32, bytes: &mut [u8]) {
        let again = &mut [0; PIECE_BYTES + HEADER_BYTES][..bytes.len()];
        self.flash.read(address, bytes);
        for _ in 0..READS {
            self.flash.read(address, again);
            if bytes == again {
                return;
            }
            bytes.copy_from_slice(again);
        }
    }

    /// Fills `bytes`, which end in a checksum of `N`.
    fn read_checked<const N: usize>(
        &self,
        address: u32,
        salt: u64,
        bytes: &mut [u8],
    ) -> Option<()> {
        let was_corrected = reading::checked::<N>(salt, bytes, |it| self.flash.read(address, it))?;
        (self.corrected_reads).update(|count| count.saturating_add(was_corrected.into()));
        Some(())
    }

    fn address(&self, place: Place) -> u32 {
        place.sector * self.geometry.sector_bytes + place.offset
    }

    pub fn end(&self, place: Place, body_bytes: usize) -> Place {
        let bytes =
            ((body_bytes + OVERHEAD_BYTES) as u32).next_multiple_of(self.geometry.write_bytes);
        Place {
            offset: place.offset + bytes,
            ..place
        }
    }
}

fn body_salt(address: u32, serial: u64) -> u64 {
    serial << 32 | u64::from(address)
}
