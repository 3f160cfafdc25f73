//! What the reports do not say, mirrored in two sectors. One is erased only while the other is as new,
//! unless there is no other and the reports could otherwise never leave.

use wire::{Position, SessionId, SignedHandshakeKey};

use super::{
    Flash, FlashError, reading,
    record::{Kind, Place, Records, Span, Tail, Written},
};

const VERSION: u8 = 6;
pub const NO_DOUBT: u64 = u64::MAX;
pub const POSITION_BYTES: usize = 8 + 16;
/// `version 1 | session 8 | enrolment 8 | front 8 | doubt 8 | lost 4 | renumberings 4 | has a position 1 | position | has a key 1 | key`
const BYTES: usize = 1 + 8 + 8 + 8 + 8 + 4 + 4 + 1 + POSITION_BYTES + 1 + SignedHandshakeKey::BYTES;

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
    pub position: Option<Position>,
    pub handshake_key: Option<SignedHandshakeKey>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Checkpoints {
    /// The front in the latest. Reports from there on are what a reboot would look for.
    pub durable_front: Option<u64>,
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

    /// One copy is enough to succeed. The ring's sectors `in_use` are left alone, whatever they seem to hold.
    pub fn save(
        &mut self,
        checkpoint: &Checkpoint,
        in_use: Option<Span>,
        records: &mut Records<impl Flash>,
    ) -> Result<(), FlashError> {
        // As a last resort, a mirror takes a sector whose reports only this checkpoint releases. If the power
        // then fails they are holes, which the next ack releases again.
        for front in [self.durable_front.unwrap_or(0), checkpoint.front] {
            self.serial += 1;
            for index in 0..2 {
                self.write_mirror(index, checkpoint, front, in_use, records);
            }
            self.put_older_first();
            if self.serial_of(1) == Some(self.serial) {
                self.durable_front = Some(checkpoint.front);
                return Ok(());
            }
        }
        Err(FlashError::NotWritten)
    }

    /// Gives a mirror that has been lost a sector again, if one is free. `checkpoint` must be the latest.
    pub fn replace_lost_mirror(
        &mut self,
        checkpoint: &Checkpoint,
        in_use: Option<Span>,
        records: &mut Records<impl Flash>,
    ) {
        if self.mirrors[0].is_none() {
            self.serial += 1;
            self.write_mirror(0, checkpoint, checkpoint.front, in_use, records);
            self.put_older_first();
        }
    }

    /// Saves over the only mirror. A power cut meanwhile leaves no checkpoint, and so some reports may be sent twice.
    pub fn overwrite_only_mirror<F: Flash>(
        &mut self,
        checkpoint: &Checkpoint,
        in_use: Option<Span>,
        records: &mut Records<F>,
    ) -> Result<(), FlashError> {
        let is_readable =
            |it: &Mirror, records: &Records<F>| records.in_sector(it.end.sector).next().is_some();
        // While the chip does not answer, it is not room that is lacking.
        let only = self.mirrors[1].take_if(|it| is_readable(it, records));
        let only = only.ok_or(FlashError::NotWritten)?;
        self.put_older_first();
        self.save(checkpoint, in_use, records).inspect_err(|_| {
            self.mirrors[0] = Some(only).filter(|it| is_readable(it, records));
            self.put_older_first();
        })
    }

    fn write_mirror<F: Flash>(
        &mut self,
        index: usize,
        checkpoint: &Checkpoint,
        front: u64,
        in_use: Option<Span>,
        records: &mut Records<F>,
    ) {
        let (serial, body) = (self.serial, &checkpoint.encode());
        let write = |place, records: &mut Records<F>| match records.write(
            place,
            Kind::Checkpoint,
            serial,
            body,
            None,
        ) {
            Written::Well(end) => Some(Mirror {
                serial,
                end,
                is_erased_after: true,
            }),
            Written::Barely | Written::Badly => None,
        };
        if let Some(mirror) = self.mirrors[index].as_mut()
            && core::mem::take(&mut mirror.is_erased_after)
            && records.has_room(mirror.end, body.len(), None)
            && let Some(written) = write(mirror.end, records)
        {
            *mirror = written;
            return;
        }
        // It moves on through the free sectors, so that it wears none more than the rest.
        let own = self.mirrors[index].map(|mirror| mirror.end.sector);
        for sector in records.sectors_after(own.unwrap_or(records.geometry.sectors - 1)) {
            if Some(sector) == own && self.serial_of(1 - index) >= self.serial_of(index) {
                self.mirrors[index] = None;
            }
            if !self.are_in(sector)
                && !records.has_reports_from(front, sector)
                && (Some(sector) == own
                    || in_use.is_none_or(|span| {
                        !span.contains(sector) || records.was_passed_over(sector, span)
                    }))
                && let Some(written) = records
                    .erase(sector)
                    .and_then(|start| write(start, records))
            {
                self.mirrors[index] = Some(written);
                return;
            }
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

impl Checkpoint {
    fn encode(&self) -> [u8; BYTES] {
        let (mut bytes, mut filled) = ([0; BYTES], 0);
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
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
            bytes.split_off(..N)?.try_into().ok()
        }

        let bytes = &mut bytes.strip_prefix(&[VERSION])?;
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
