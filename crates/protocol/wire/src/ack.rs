//! The ack: what became of one packet.
//!
//! ```text
//! short: 11, packet number 6 bits | nonce 12 | sealed { clock 0 or 10 | extras } | tag 16
//! long:  kind 1 | packet number 2 | nonce 12 | sealed { outcome 1 | details | clock 0 or 10 | extras } | tag 16
//! ```
//!
//! Nearly every ack says that its packet saved all of its reports. The vehicle knows where that leaves
//! the session, so the short form authenticates the position and does not send it.

use core::ops::Range;

use arrayvec::ArrayVec;

use crate::{
    ACK_BYTES, Clock, Extras, ExtrasBuf, Kind, MIN_PATH_BYTES, Malformed, Position, Prefix, Reply,
    Secret, Tag, Unreadable, kind::SHORT_ACK, reader::Reader,
};

/// The length of an ack that spells out a position. No other is longer than a packet with a report.
pub const LONG_ACK_BYTES: usize = LONG_HEADER_BYTES + 1 + Position::BYTES + 1 + Tag::BYTES;

/// A vehicle pads every packet to this, so that it can be told that its key is stale: that ack is as long.
pub const MIN_PACKET_BYTES: usize = LONG_HEADER_BYTES + 1 + Clock::BYTES + Tag::BYTES;

const SHORT_HEADER_BYTES: usize = 1 + AckNonce::BYTES;
const _: () = assert!(ACK_BYTES == SHORT_HEADER_BYTES + Tag::BYTES);
const LONG_HEADER_BYTES: usize = 1 + 2 + AckNonce::BYTES;
const PACKET_NUMBER_MASK: u8 = !SHORT_ACK;
/// How an outcome is read that was defined after the firmware shipped.
const UNKNOWN_OUTCOME: Outcome = Outcome::Busy {
    retry_ms: 1_000,
    reason: BusyReason::Unavailable,
};

/// A server's answer to one packet, before sealing or after opening.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The packet that this answers.
    pub packet_number: u16,
    /// What the session's shard did with the packet.
    pub outcome: Outcome,
    /// Sent when the packet's epoch is not the one in force.
    pub clock: Option<Clock>,
}

/// A shard's verdict on a packet. Only `Saved` lets a vehicle erase reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Every report before `position` is durable, the packet's among them. This very packet added the
    /// last `saved_now` of them; the rest were already saved.
    Saved {
        /// The vehicle erases reports only if this matches what it sent.
        position: Position,
        /// Zero for a retry or a replay.
        saved_now: u8,
    },
    /// The packet starts beyond the session's next report, so nothing of it was saved.
    Gap,
    /// The packet was not taken this time, and should be sent again.
    Busy {
        /// The least time to wait first.
        retry_ms: u16,
        /// What is holding it up.
        reason: BusyReason,
    },
    /// The session has moved to another generation, so this ticket is fenced off: handshake.
    Superseded,
    /// An operator has revoked the vehicle, so no packet of it is accepted.
    Revoked,
    /// The packet's epoch is not accepted, and the ack's clock names the one that is.
    Stale,
}

/// It changes nothing in what a vehicle does, but its application may want to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub enum BusyReason {
    /// The shard is overloaded or between leaders. A code that is not known is read as this.
    Unavailable = 0,
    /// The vehicle has saved all that its quota allows for now.
    OverQuota = 1,
    /// Too few of the shard's replicas have room on their disks.
    DiskFull = 2,
}

/// Some consecutive reports of one packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    /// The sequence number of the first.
    pub first: u64,
    /// It may be zero.
    pub count: u8,
}

impl Span {
    /// Their sequence numbers.
    pub fn range(self) -> Range<u64> {
        self.first..self.first + u64::from(self.count)
    }
}

/// What a vehicle must remember of a packet, besides its key, to open the ack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expected {
    /// As the packet's header gave it.
    pub packet_number: u16,
    /// How many reports the packet carries, and the position after the last.
    pub reports: u8,
    /// A short ack authenticates this without carrying it.
    pub end: Position,
}

impl Expected {
    /// The reports that the packet carries.
    pub fn span(&self) -> Span {
        Span {
            first: self.end.next - u64::from(self.reports),
            count: self.reports,
        }
    }
}

/// Unique across the whole group for ever: a shard grants each range once, to one process. Should a shard go back
/// to earlier disks and grant it again, the two processes' 48 random bits keep their nonces apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AckNonce {
    /// That of the root shard that granted the range. From 32,768 up, it and `grant` name a child's range.
    pub prefix: Prefix,
    /// The range's number among that shard's grants.
    pub grant: u32,
    /// Below [`AckNonce::COUNTERS`]. It starts at random, and wraps.
    pub counter: u32,
    /// Drawn by the process that was granted the range.
    pub salt: [u8; 3],
}

impl AckNonce {
    /// Its length in an ack.
    pub const BYTES: usize = 2 + 4 + 3 + 3;
    /// How many nonces one grant holds.
    pub const COUNTERS: u32 = 1 << 24;

    /// Prefix, grant, counter and salt, big-endian. They are the cipher's whole nonce.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        assert!(self.counter < Self::COUNTERS, "a nonce would repeat");
        let mut nonce = [0; Self::BYTES];
        nonce[..2].copy_from_slice(&self.prefix.0.to_be_bytes());
        nonce[2..6].copy_from_slice(&self.grant.to_be_bytes());
        nonce[6..9].copy_from_slice(&self.counter.to_be_bytes()[1..]);
        nonce[9..].copy_from_slice(&self.salt);
        nonce
    }

    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            prefix: Prefix(fields.u16()?),
            grant: fields.u32()?,
            counter: fields.u24()?,
            salt: fields.array()?,
        })
    }
}

/// The associated data of a short ack: its header, and all that it does not send.
fn implied(header: &[u8], packet_number: u16, end: Position) -> ArrayVec<u8, 40> {
    let mut implied = ArrayVec::new();
    for part in [header, &packet_number.to_be_bytes(), &end.to_bytes()] {
        (implied.try_extend_from_slice(part)).expect("a short ack's header leaves room");
    }
    implied
}

impl Ack {
    /// Answers a packet with this many `reports`. Servers call it only through their `AckSealer`,
    /// which sees to it that no nonce repeats.
    pub fn seal(&self, reports: u8, key: &Secret, nonce: AckNonce) -> Reply {
        self.seal_with(&Extras::default(), reports, key, nonce)
    }

    /// Extras follow a clock, so an ack that has none goes without them.
    ///
    /// # Panics
    /// If they make it longer than a hello.
    pub fn seal_with(
        &self,
        extras: &Extras<'_>,
        reports: u8,
        key: &Secret,
        nonce: AckNonce,
    ) -> Reply {
        let short = match self.outcome {
            Outcome::Saved {
                position,
                saved_now,
            } if saved_now == reports && reports > 0 => Some(position),
            _ => None,
        };
        let mut reply = match short {
            Some(_) => Reply::default().and(&[SHORT_ACK | self.packet_number as u8]),
            None => Reply::of(Kind::Ack).and(&self.packet_number.to_be_bytes()),
        };
        reply.put(&nonce.to_bytes());
        let header_bytes = reply.len();
        if short.is_none() {
            self.outcome.write(&mut reply);
        }
        if let Some(clock) = self.clock {
            clock.write(&mut reply);
            reply.put(extras.bytes());
        }
        let (header, body) = reply.0.split_at_mut(header_bytes);
        let tag = match short {
            Some(end) => key.seal(
                nonce.to_bytes(),
                &implied(header, self.packet_number, end),
                body,
            ),
            None => key.seal(nonce.to_bytes(), header, body),
        };
        reply.and(&tag.0)
    }
}

impl Outcome {
    /// The committed position that it carries, if any.
    pub fn position(self) -> Option<Position> {
        if let Self::Saved { position, .. } = self {
            Some(position)
        } else {
            None
        }
    }

    pub(crate) fn write(self, out: &mut Reply) {
        match self {
            Self::Saved {
                position,
                saved_now,
            } => {
                out.put(&[1]);
                out.put(&position.to_bytes());
                out.put(&[saved_now]);
            }
            Self::Gap => out.put(&[2]),
            Self::Busy { retry_ms, reason } => {
                let [high, low] = retry_ms.to_be_bytes();
                out.put(&[3, high, low, reason as u8]);
            }
            Self::Superseded => out.put(&[4]),
            Self::Revoked => out.put(&[5]),
            Self::Stale => out.put(&[6]),
        }
    }

    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(match fields.u8()? {
            1 => Self::Saved {
                position: Position::read(fields)?,
                saved_now: fields.u8()?,
            },
            2 => Self::Gap,
            3 => Self::Busy {
                retry_ms: fields.u16()?,
                reason: match fields.u8()? {
                    1 => BusyReason::OverQuota,
                    2 => BusyReason::DiskFull,
                    _ => BusyReason::Unavailable,
                },
            },
            4 => Self::Superseded,
            5 => Self::Revoked,
            6 => Self::Stale,
            _ => {
                fields.0 = &[];
                UNKNOWN_OUTCOME
            }
        })
    }
}

/// An ack as it arrived. It is sealed under the ack key of the epoch of the packet that it answers.
#[derive(Clone, Copy, Debug)]
pub struct SealedAck<'a> {
    /// It is in the clear, so anyone on the path can check that none repeats.
    pub nonce: AckNonce,
    /// `None` in the short form, whose first byte has the low six bits.
    packet_number: Option<u16>,
    header: &'a [u8],
    sealed: &'a [u8],
}

impl<'a> SealedAck<'a> {
    pub(crate) fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let mut fields = Reader(bytes);
        let is_short = fields.u8()? & SHORT_ACK == SHORT_ACK;
        let packet_number = if is_short { None } else { Some(fields.u16()?) };
        let nonce = AckNonce::read(&mut fields)?;
        let (header, sealed) = bytes.split_at(bytes.len() - fields.0.len());
        match sealed
            .len()
            .checked_sub(Tag::BYTES + usize::from(!is_short))
        {
            None => Err(Malformed::Truncated),
            Some(_) if bytes.len() > MIN_PATH_BYTES => Err(Malformed::Oversized),
            Some(_) => Ok(Self {
                nonce,
                packet_number,
                header,
                sealed,
            }),
        }
    }

    /// Whether it is worth trying to open as the answer to this packet.
    pub fn may_answer(&self, packet_number: u16) -> bool {
        match self.packet_number {
            Some(named) => named == packet_number,
            None => (self.header[0] ^ packet_number as u8) & PACKET_NUMBER_MASK == 0,
        }
    }

    /// A short ack opens only if the group's running hash is the one expected.
    pub fn open(&self, key: &Secret, expected: &Expected) -> Result<Ack, Unreadable> {
        self.open_with_extras(key, expected).map(|(ack, _)| ack)
    }

    /// Like [`open`](Self::open), but also gives the extras that the ack carries.
    pub fn open_with_extras(
        &self,
        key: &Secret,
        expected: &Expected,
    ) -> Result<(Ack, ExtrasBuf), Unreadable> {
        let &Expected {
            packet_number,
            reports,
            end,
        } = expected;
        if !self.may_answer(packet_number) {
            return Err(Unreadable::Forged);
        }
        let (nonce, scratch) = (self.nonce.to_bytes(), &mut [0; MIN_PATH_BYTES]);
        let (outcome, mut rest) = if self.packet_number.is_some() {
            let mut fields = Reader(key.open(nonce, self.header, self.sealed, scratch)?);
            (Outcome::read(&mut fields)?, fields)
        } else {
            let body = key.open(
                nonce,
                &implied(self.header, packet_number, end),
                self.sealed,
                scratch,
            )?;
            (
                Outcome::Saved {
                    position: end,
                    saved_now: reports,
                },
                Reader(body),
            )
        };
        let clock = rest
            .slice(Clock::BYTES)
            .and_then(|clock| Clock::read(&mut Reader(clock)))
            .ok();
        // Anything beyond the extras is room for servers to say more to newer vehicles.
        let extras = clock.map(|_| Extras::read(&mut rest)).unwrap_or_default();
        Ok((
            Ack {
                packet_number,
                outcome,
                clock,
            },
            ExtrasBuf::new(extras).map_err(|_| Malformed::Oversized)?,
        ))
    }
}
