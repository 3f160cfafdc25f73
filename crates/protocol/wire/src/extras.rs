//! Typed fields that ride in a packet or an ack, and are no part of the session. They are room for commands.
//!
//! ```text
//! 1, type 7 bits | length 1 | value
//! ```
//!
//! No report's length has that first bit set, and nor has padding, so extras need no count.

use core::fmt;

use arrayvec::ArrayVec;

use crate::{ACK_BYTES, Clock, MIN_PATH_BYTES, Making, Position, reader::Reader};

/// What the longest ack has room for, each extra's type and length included.
pub const MAX_EXTRAS_BYTES: usize = MIN_PATH_BYTES - ACK_BYTES - Clock::BYTES;

const EXTRA: u8 = 0b1000_0000;

/// One typed field. It is authenticated with its datagram, but neither saved nor acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extra<'a> {
    /// 0 is filler, 1 to 63 are the protocol's, and 64 to 127 are the application's.
    pub kind: u8,
    /// Only its kind gives it a meaning.
    pub value: &'a [u8],
}

impl<'a> Extra<'a> {
    const SUPPORTS: u8 = 1;
    const FALLING_BEHIND: u8 = 2;
    const ACKNOWLEDGED: u8 = 3;
    const AGE: u8 = 4;
    const OVERTAKEN_BY: u8 = 5;
    const PREFACE: u8 = 6;

    /// A vehicle's declaration, as big-endian bits. It goes in the packet that commits a ticket and not in the
    /// hello, since only that packet is known to be fresh, and changes anything in the shard.
    pub fn supports(bits: &'a [u8; 2]) -> Self {
        Self {
            kind: Self::SUPPORTS,
            value: bits,
        }
    }
}

/// How long ago a packet's first report was made, as its vehicle says. Both numbers stop at 255.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Age {
    /// Rounded down.
    pub seconds: u8,
    /// The longest part of that in which the vehicle had no answer from the group.
    pub away_seconds: u8,
}

/// The extras at the start of some bytes, in order.
#[derive(Clone, Default)]
pub struct Extras<'a>(&'a [u8]);

impl<'a> Extras<'a> {
    /// Says that the vehicle makes reports faster than the group saves them.
    pub const FALLING_BEHIND: Self = Self(&[EXTRA + Extra::FALLING_BEHIND, 0]);

    /// Two bytes that say nothing.
    pub(crate) const FILLER: Self = Self(&[EXTRA, 0]);

    /// Takes as many whole extras as `fields` starts with.
    pub(crate) fn read(fields: &mut Reader<'a>) -> Self {
        let mut rest = Self(fields.0);
        rest.by_ref().for_each(drop);
        let (extras, rest) = fields.0.split_at(fields.0.len() - rest.0.len());
        fields.0 = rest;
        Self(extras)
    }

    /// What they declare, or 0. A later vehicle may have more to declare after these two bytes.
    pub fn supports(&self) -> u16 {
        let declared = self.clone().find(|extra| extra.kind == Extra::SUPPORTS);
        declared
            .and_then(|extra| extra.value.first_chunk())
            .map_or(0, |bits| u16::from_be_bytes(*bits))
    }

    /// Whether they include [`Self::FALLING_BEHIND`].
    pub fn is_falling_behind(&self) -> bool {
        self.clone().any(|it| it.kind == Extra::FALLING_BEHIND)
    }

    /// What [`ExtrasBuf::acknowledged`] says. A later vehicle may have more to say after the position.
    pub fn acknowledged(&self) -> Option<Position> {
        let extra = self.clone().find(|it| it.kind == Extra::ACKNOWLEDGED)?;
        Position::read(&mut Reader(extra.value)).ok()
    }

    /// What [`ExtrasBuf::age`] says.
    pub fn age(&self) -> Option<Age> {
        let value = self.clone().find(|it| it.kind == Extra::AGE)?.value;
        let [seconds, away_seconds] = [0, 1].map(|at| value.get(at).copied().unwrap_or(0));
        Some(Age {
            seconds,
            away_seconds,
        })
    }

    /// What [`ExtrasBuf::overtaken_by`] says, or 0.
    pub fn overtaken_by(&self) -> u32 {
        let extra = self.clone().find(|it| it.kind == Extra::OVERTAKEN_BY);
        let bytes = extra.iter().flat_map(|it| it.value.iter().take(4));
        bytes.fold(0, |number, byte| number << 8 | u32::from(*byte))
    }

    /// What [`ExtrasBuf::preface`] says.
    pub fn preface(&self) -> impl Iterator<Item = Making> + use<'a> {
        let extra = self.clone().find(|it| it.kind == Extra::PREFACE);
        let mut fields = Reader(extra.map_or(&[], |it| it.value));
        core::iter::from_fn(move || {
            Some(Making {
                age_s: fields.u32().ok()?,
                overtaken_by: fields.u32().ok()?,
            })
        })
    }

    /// As they are encoded.
    pub fn bytes(&self) -> &'a [u8] {
        self.0
    }
}

impl<'a> Iterator for Extras<'a> {
    type Item = Extra<'a>;

    fn next(&mut self) -> Option<Extra<'a>> {
        let mut fields = Reader(self.0);
        let (kind, length) = (fields.u8().ok()?.checked_sub(EXTRA)?, fields.u8().ok()?);
        let value = fields.slice(length.into()).ok()?;
        self.0 = fields.0;
        Some(Extra { kind, value })
    }
}

/// They may be as private as reports.
impl fmt::Debug for Extras<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Extras({})", self.clone().count())
    }
}

/// Extras that are owned, without allocation.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ExtrasBuf(ArrayVec<u8, MAX_EXTRAS_BYTES>);

/// The extras have a kind above 127, or would not fit in [`MAX_EXTRAS_BYTES`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "an extra's type is below 128, and all of them take at most {MAX_EXTRAS_BYTES} bytes, with 2 more for each"
)]
pub struct BadExtras;

impl ExtrasBuf {
    /// Copies and encodes them, in order.
    pub fn new<'a>(extras: impl IntoIterator<Item = Extra<'a>>) -> Result<Self, BadExtras> {
        let mut bytes = ArrayVec::new();
        for Extra { kind, value } in extras {
            if kind >= EXTRA || 2 + value.len() > bytes.remaining_capacity() {
                return Err(BadExtras);
            }
            bytes.extend(
                [EXTRA + kind, value.len() as u8]
                    .iter()
                    .chain(value)
                    .copied(),
            );
        }
        Ok(Self(bytes))
    }

    /// Says that acks have taken the vehicle to `position`, so that a group which is behind that learns of its loss.
    pub fn acknowledged(position: Position) -> Self {
        let head = [EXTRA + Extra::ACKNOWLEDGED, Position::BYTES as u8];
        Self(head.into_iter().chain(position.to_bytes()).collect())
    }

    /// Says how old the packet's first report is. Zeros at the end are left out.
    pub fn age(age: Age) -> Self {
        let value = [age.seconds, age.away_seconds];
        let length = value.iter().rposition(|it| *it > 0).map_or(0, |at| at + 1);
        let head = [EXTRA + Extra::AGE, length as u8];
        Self(head.iter().chain(&value[..length]).copied().collect())
    }

    /// Says [how far back](crate::Making::overtaken_by) a newer report is than the packet's last. It takes at most 6 bytes.
    pub fn overtaken_by(places: u32) -> Self {
        let bytes = places.to_be_bytes();
        let value = &bytes[places.leading_zeros() as usize / 8..];
        let head = [EXTRA + Extra::OVERTAKEN_BY, value.len() as u8];
        Self(head.iter().chain(value).copied().collect())
    }

    /// In an empty packet, gives the makings of the reports from its sequence number on, whose own packets have no room
    /// for them. It takes the first 24, which any path has room for.
    pub fn preface(makings: impl Iterator<Item = Making>) -> Self {
        let mut bytes = ArrayVec::from_iter([EXTRA + Extra::PREFACE, 0]);
        for making in makings.take(24) {
            bytes.extend(making.age_s.to_be_bytes());
            bytes.extend(making.overtaken_by.to_be_bytes());
        }
        bytes[1] = bytes.len() as u8 - 2;
        Self(bytes)
    }

    /// Whether it holds no extra.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The extras, in the order that they were given.
    pub fn iter(&self) -> Extras<'_> {
        Extras(&self.0)
    }
}

impl fmt::Debug for ExtrasBuf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().fmt(f)
    }
}
