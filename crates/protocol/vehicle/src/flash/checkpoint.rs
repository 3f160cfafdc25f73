//! What the reports do not say, mirrored in two sectors. One is erased only when the other has just been read, and is as new.

use wire::{Position, SessionId, SignedHandshakeKey};

use super::{
    Flash, FlashError, reading,
    record::{Kind, Place, Records, Span, Tail, Written},
};
use crate::Clock;

/// Earlier releases refuse flash that has such a checkpoint, so none of them can misread it, or send behind its back.
const VERSION: u8 = 7;
/// Releases 0.1.0 to 0.3.0 wrote the same fields under this, but never a clock.
const EARLIER_VERSION: u8 = 6;
/// With no spare sector, a mirror moves on while it has room for this many more, which it needs if the other's sector dies.
const RESERVE: u32 = 3;
pub const NO_DOUBT: u64 = u64::MAX;
pub const POSITION_BYTES: usize = 8 + 16;
/// `version 1 | session 8 | enrolment 8 | front 8 | doubt 8 | lost 4 | renumberings 4 | has a position 1 | position | has a key 1 | key`,
/// and then `clock | unchecked 4`, but for those at the end that are all zeros.
const BYTES: usize = 1 + 8 + 8 + 8 + 8 + 4 + 4 + 1 + POSITION_BYTES + 1 + SignedHandshakeKey::BYTES;
const MAX_BYTES: usize = BYTES + Clock::BYTES + 4;

#[derive(Clone, Copy, PartialEq)]
pub struct Checkpoint {
    pub session: SessionId,
    /// The start of the certificate's signature, which tells one enrolment of a session from another.
    pub enrolment: [u8; 8],
    /// The serial of the oldest report held, or of the next to come.
    pub front: u64,
    /// The first serial that was given out after a boot since the group was last heard from, or `NO_DOUBT`.
    pub doubtful_from: u64,
    pub lost_reports: u32,
    pub renumberings: u32,
    pub unchecked_reports: u32,
    pub position: Option<Position>,
    pub handshake_key: Option<SignedHandshakeKey>,
    pub clock: Clock,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Checkpoints {
    /// The front in the latest. Reports from there on are what a reboot would look for.
    pub durable_front: Option<u64>,
    /// Whether the latest is of this release.
    pub are_current: bool,
    /// The highest that has been tried, since a write that seemed to fail may yet be read.
    serial: u64,
    /// The older comes first.
    mirrors: [Option<Mirror>; 2],
}

#[derive(Clone, Copy, PartialEq)]
struct Mirror {
    /// Of its latest checkpoint, and the place just past that.
    serial: u64,
    end: Place,
    is_erased_after: bool,
}

impl Checkpoints {
    pub fn load(records: &Records<impl Flash>) -> Result<(Self, Option<Checkpoint>), FlashError> {
        let (mut loaded, mut latest, buffer) = (Self::default(), None, &mut [0; _]);
        for sector in 0..records.geometry.sectors {
            let mut mirror = None;
            for record in records
                .in_sector(sector)
                .take_while(|record| record.kind == Kind::Checkpoint)
            {
                loaded.serial = loaded.serial.max(record.serial);
                let Some(body) = records.body(&record, buffer) else {
                    continue;
                };
                let checkpoint = Checkpoint::decode(body).ok_or(FlashError::UnknownFormat)?;
                if latest.is_none_or(|(serial, _)| serial < record.serial) {
                    latest = Some((record.serial, checkpoint));
                    loaded.are_current = body[0] == VERSION;
                }
                mirror = Some((record.serial, record.end));
            }
            if let Some((serial, end)) =
                mirror.filter(|(serial, _)| Some(*serial) > loaded.serial_of(0))
            {
                loaded.mirrors[0] = Some(Mirror {
                    serial,
                    end,
                    is_erased_after: records.tail(end) == Tail::Erased,
                });
                loaded.put_older_first();
            }
        }
        // One that has fallen behind may be part erased, and so only seem to have room.
        if let [Some(older), Some(newer)] = &mut loaded.mirrors {
            older.is_erased_after &= older.serial == newer.serial;
        }
        let latest = latest.map(|(_, checkpoint)| checkpoint);
        loaded.durable_front = latest.map(|checkpoint| checkpoint.front);
        Ok((loaded, latest))
    }

    pub fn are_in(&self, sector: u32) -> bool {
        self.mirrors
            .iter()
            .flatten()
            .any(|mirror| mirror.end.sector == sector)
    }

    /// One copy is enough to succeed. The sectors `in_use` are left alone, whatever they seem to hold, and at first all
    /// that the `ring` is in.
    pub fn save(
        &mut self,
        checkpoint: &Checkpoint,
        in_use: Option<Span>,
        ring: Span,
        records: &mut Records<impl Flash>,
    ) -> Result<(), FlashError> {
        // As a last resort, a mirror takes a sector whose reports only this checkpoint releases. If the write then fails
        // they are holes, which the next ack releases again. The sectors `in_use` show how many.
        let durable = self.durable_front.unwrap_or(0);
        let passes = [(durable, Some(ring)), (checkpoint.front, in_use)];
        let mut saved = Err(FlashError::NotWritten);
        for (front, in_use) in passes {
            self.serial += 1;
            // A power cut must not leave a mirror part erased and yet the latest, nor the only copy in a stake.
            let rank = |it: Option<Mirror>| {
                it.map(|it| (!it.is_erased_after, records.is_stake(it.end.sector)))
            };
            if self.serial_of(0) == self.serial_of(1)
                && rank(self.mirrors[0]) > rank(self.mirrors[1])
            {
                self.mirrors.swap(0, 1);
            }
            for index in 0..2 {
                self.write_mirror(index, checkpoint, front, in_use, records);
            }
            self.put_older_first();
            if self.serial_of(1) == Some(self.serial) {
                (self.durable_front, self.are_current) = (Some(checkpoint.front), true);
                saved = Ok(());
                if !self.is_only_staked(records) {
                    break;
                }
            }
        }
        saved
    }

    /// Whether a boot that misreads could erase every copy of the latest.
    pub fn is_only_staked(&self, records: &Records<impl Flash>) -> bool {
        let mut mirrors = self.mirrors.iter().flatten();
        mirrors.all(|it| Some(it.serial) < self.serial_of(1) || records.is_stake(it.end.sector))
    }

    pub fn is_single(&self) -> bool {
        self.serial_of(0) < self.serial_of(1)
    }

    /// Whether the latest has one copy, which leaves no room for another, and at most `free` sectors that could take that.
    /// It goes only by what the flash shows, so every boot finds the same until a checkpoint is written.
    #[inline(never)] // Firmware has room for one copy, and not for one for each caller.
    fn are_short_of_room(&self, records: &Records<impl Flash>, free: usize) -> bool {
        let (Some(latest), Some(front)) = (self.mirrors[1], self.durable_front) else {
            return false;
        };
        let is_free = |it: &u32| *it != latest.end.sector && !records.has_reports_from(front, *it);
        self.is_single()
            && !(records.has_room(latest.end, MAX_BYTES)
                && records.tail(latest.end) == Tail::Erased)
            && (0..records.geometry.sectors).filter(is_free).count() <= free
            && latest.can_be_read(records)
    }

    /// The one sector that seems free is dead.
    pub fn are_cramped(&self, records: &Records<impl Flash>) -> bool {
        self.are_short_of_room(records, 1)
    }

    /// Whether they were cramped until a sector was erased for them, which has yet to take one.
    pub fn may_have_been_cramped(&self, records: &Records<impl Flash>) -> bool {
        self.are_short_of_room(records, 2)
    }

    /// Gives a sector, if one is free, to a mirror that has been lost or has taken the spare. `checkpoint` must be the latest.
    pub fn replace_lost_mirror(
        &mut self,
        checkpoint: &Checkpoint,
        in_use: Option<Span>,
        records: &mut Records<impl Flash>,
    ) {
        let is_in_spare = |it: &Mirror| records.has_spare() && records.is_stake(it.end.sector);
        let mut sectors = 0..records.geometry.sectors;
        let is_vacant = |it| {
            !records.is_stake(it)
                && !self.are_in(it)
                && self.is_free(it, checkpoint.front, in_use, records)
        };
        if let Some(index) = (0..2).find(|it| self.mirrors[*it].as_ref().is_none_or(is_in_spare))
            && (self.mirrors[index].is_none() || sectors.any(is_vacant))
        {
            self.mirrors[index]
                .iter_mut()
                .for_each(|it| it.is_erased_after = false);
            self.serial += 1;
            self.write_mirror(index, checkpoint, checkpoint.front, in_use, records);
            self.put_older_first();
        }
    }

    /// With no spare, moves the mirror in `sector` to the stake, which reports may not have. Says whether it did.
    pub fn vacate(
        &mut self,
        sector: u32,
        checkpoint: &Checkpoint,
        in_use: Option<Span>,
        records: &mut Records<impl Flash>,
    ) -> bool {
        let is_staked = |it: &Mirror| records.is_stake(it.end.sector);
        if records.has_spare()
            || self.mirrors.iter().flatten().any(is_staked)
            || !self.is_free(0, checkpoint.front, in_use, records)
        {
            return false;
        }
        self.serial += 1;
        let written = (records.erase(0)).and_then(|it| self.write(it, checkpoint, records));
        let mut mirrors = self.mirrors.iter_mut().flatten();
        if let (Some(written), Some(it)) = (written, mirrors.find(|it| it.end.sector == sector)) {
            *it = written;
        }
        self.put_older_first();
        written.is_some()
    }

    /// Whether a checkpoint can be read at this moment, so that the chip is answering.
    pub fn can_be_read(&self, records: &Records<impl Flash>) -> bool {
        (self.mirrors.iter().flatten()).any(|it| it.can_be_read(records))
    }

    fn write_mirror<F: Flash>(
        &mut self,
        index: usize,
        checkpoint: &Checkpoint,
        front: u64,
        in_use: Option<Span>,
        records: &mut Records<F>,
    ) {
        let other = self.mirrors[1 - index];
        let reserve = RESERVE * u32::from(!records.has_spare() && other.is_some());
        if let Some(mirror) = self.mirrors[index].as_mut()
            && core::mem::take(&mut mirror.is_erased_after)
            && let end = mirror.end
            && let last = (0..reserve).fold(end, |it, _| records.end(it, checkpoint.len()))
            && records.has_room(last, checkpoint.len())
            && let Some(written) = self.write(end, checkpoint, records)
        {
            self.mirrors[index] = Some(written);
            return;
        }
        // It moves on through the free sectors, so that it wears none more than the rest.
        let own = self.mirrors[index].map(|mirror| mirror.end.sector);
        let ring = records.sectors_after(own.unwrap_or(records.geometry.sectors - 1));
        let in_turn = [false, true].map(|is_stake| ring.clone().map(move |it| (it, is_stake)));
        for (sector, is_stake) in in_turn.into_iter().flatten() {
            if records.is_stake(sector) != is_stake {
                continue;
            }
            // A copy in a stake may be erased by the next boot, so it is relied on only once it has taken a later write.
            let is_staked = other.is_some_and(|it| records.is_stake(it.end.sector));
            let (is_own, theirs) = (Some(sector) == own, self.serial_of(1 - index));
            if is_own
                && (theirs > self.serial_of(index) || theirs == self.serial_of(index) && !is_staked)
                && other.is_some_and(|it| it.can_be_read(records))
            {
                self.mirrors[index] = None;
            }
            if !self.are_in(sector)
                && self.is_free(sector, front, in_use.filter(|_| !is_own), records)
                && let Some(start) = records.erase(sector)
                && let Some(written) = self.write(start, checkpoint, records)
            {
                self.mirrors[index] = Some(written);
                return;
            }
        }
    }

    /// Whether the sector has no report from `front` on. Among those `in_use`, it is not enough that it shows none.
    fn is_free(
        &self,
        sector: u32,
        front: u64,
        in_use: Option<Span>,
        records: &Records<impl Flash>,
    ) -> bool {
        let shows_none = || !records.has_reports_from(front, sector);
        // Only earlier releases put reports in a stake.
        let is_proven = |span| {
            records.is_stake(sector) && self.can_be_read(records) && shows_none()
                || records.was_passed_over(sector, span)
        };
        shows_none() && in_use.is_none_or(|it| !it.contains(sector) || is_proven(it))
    }

    fn write(
        &self,
        place: Place,
        checkpoint: &Checkpoint,
        records: &mut Records<impl Flash>,
    ) -> Option<Mirror> {
        let body = &checkpoint.encode()[..checkpoint.len()];
        match records.write(place, Kind::Checkpoint, self.serial, body) {
            Written::Well(end) => Some(Mirror {
                serial: self.serial,
                end,
                is_erased_after: true,
            }),
            Written::Barely | Written::Badly => None,
        }
    }

    fn serial_of(&self, index: usize) -> Option<u64> {
        self.mirrors[index].map(|mirror| mirror.serial)
    }

    fn put_older_first(&mut self) {
        if self.serial_of(0) > self.serial_of(1) {
            self.mirrors.swap(0, 1);
        }
    }
}

impl Mirror {
    #[inline(never)] // Its buffer must not stay on the stack of its callers.
    fn can_be_read(&self, records: &Records<impl Flash>) -> bool {
        let mut all = records.in_sector(self.end.sector);
        all.any(|it| it.serial == self.serial && records.body(&it, &mut [0; _]).is_some())
    }
}

impl Checkpoint {
    fn len(&self) -> usize {
        match self.unchecked_reports {
            0 => BYTES + Clock::BYTES * usize::from(self.clock != Clock::default()),
            _ => MAX_BYTES,
        }
    }

    fn encode(&self) -> [u8; MAX_BYTES] {
        let (mut bytes, mut filled) = ([0; _], 0);
        let mut put = |field: &[u8]| {
            bytes[filled..][..field.len()].copy_from_slice(field);
            filled += field.len();
        };
        put(&[VERSION]);
        put(&self.session.0.to_le_bytes());
        put(&self.enrolment);
        put(&self.front.to_le_bytes());
        put(&self.doubtful_from.to_le_bytes());
        put(&self.lost_reports.to_le_bytes());
        put(&self.renumberings.to_le_bytes());
        put(&[self.position.is_some().into()]);
        put(&position_bytes(self.position.unwrap_or_default()));
        if let Some(key) = &self.handshake_key {
            put(&[1]);
            put(&key.to_bytes());
        } else {
            reading::fill_with_pattern(&mut bytes[BYTES - SignedHandshakeKey::BYTES..], 0);
        }
        bytes[BYTES..][..Clock::BYTES].copy_from_slice(&self.clock.to_bytes());
        bytes[BYTES + Clock::BYTES..].copy_from_slice(&self.unchecked_reports.to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
            bytes.split_off(..N)?.try_into().ok()
        }

        let [VERSION | EARLIER_VERSION, bytes @ ..] = bytes else {
            return None;
        };
        let bytes = &mut &*bytes;
        let (session, enrolment) = (SessionId(u64::from_le_bytes(take(bytes)?)), take(bytes)?);
        let (front, doubtful_from) = (
            u64::from_le_bytes(take(bytes)?),
            u64::from_le_bytes(take(bytes)?),
        );
        let lost_reports = u32::from_le_bytes(take(bytes)?);
        let renumberings = u32::from_le_bytes(take(bytes)?);
        let ([has_position], position) = (take(bytes)?, take::<POSITION_BYTES>(bytes)?);
        let ([has_key], key) = (take(bytes)?, take(bytes)?);
        Some(Self {
            session,
            enrolment,
            front,
            doubtful_from,
            lost_reports,
            renumberings,
            position: position_in(&position).filter(|_| has_position == 1),
            handshake_key: (has_key == 1).then(|| SignedHandshakeKey::from_bytes(&key)),
            clock: take(bytes).map_or_else(Clock::default, |it| Clock::from_bytes(&it)),
            unchecked_reports: take(bytes).map_or(0, u32::from_le_bytes),
        })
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
    Some(Position {
        next: u64::from_le_bytes(*next),
        hash: hash.try_into().ok()?,
    })
}
