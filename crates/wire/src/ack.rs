//! The ack: what became of one packet, and how far its session has got.
//!
//! ```text
//! kind 1 | nonce 10 | sealed { outcome 1 | packet number 4 | details 16 | grant 0 or 93 } | tag 16
//! ```

use std::ops::Range;

use zeroize::Zeroize;

use crate::{
    Grant, Kind, Malformed, Position, Reply, Secret, ShardId, Tag, Unreadable,
    reader::{Reader, u40_bytes},
};

/// Every outcome has this length, so an observer cannot tell them apart. An empty packet is as long.
pub const ACK_BYTES: usize = HEADER_BYTES + 1 + 4 + DETAILS_BYTES + Tag::BYTES;

/// The length of an ack with a grant, and so of the shortest packet that may ask for one.
pub const GRANTING_ACK_BYTES: usize = ACK_BYTES + Grant::BYTES;

const HEADER_BYTES: usize = 1 + 10;
const DETAILS_BYTES: usize = 16;
const COLLECT: u8 = 0x80;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ack {
    /// The packet that this answers.
    pub packet_number: u32,
    pub outcome: Outcome,
    /// The packet's key has been replaced, and is in its grace: ask for a grant at once.
    pub collect: bool,
    /// Only for a packet whose [`wants_grant`](crate::Body::wants_grant) is set.
    pub grant: Option<Grant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Every report before `position` is durable, the packet's among them. `saved_now` is those that
    /// this very packet added; the rest were already saved.
    Saved {
        position: Position,
        saved_now: Span,
    },
    /// The packet starts beyond `position`, so nothing of it was saved.
    Gap {
        position: Position,
    },
    Busy {
        retry_ms: u16,
    },
    /// The session has moved to another generation, so this key is fenced off: handshake.
    Superseded,
    Revoked,
}

/// Some consecutive reports of one packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    pub first: u64,
    pub count: u8,
}

impl Span {
    pub const EMPTY: Self = Self { first: 0, count: 0 };

    pub fn range(self) -> Range<u64> {
        self.first..self.first + u64::from(self.count)
    }
}

/// Unique across the whole group for ever: a shard grants each range once, to one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct AckNonce {
    pub shard: ShardId,
    pub grant: u32,
    pub counter: u32,
}

impl AckNonce {
    pub fn to_bytes(self) -> [u8; 10] {
        let [_, _, bytes @ ..] = self.padded();
        bytes
    }

    fn padded(self) -> [u8; 12] {
        let mut nonce = [0; 12];
        nonce[2..4].copy_from_slice(&self.shard.0.to_be_bytes());
        nonce[4..8].copy_from_slice(&self.grant.to_be_bytes());
        nonce[8..].copy_from_slice(&self.counter.to_be_bytes());
        nonce
    }
}

impl Ack {
    /// Servers call this only through their `AckSealer`, which sees to it that no nonce repeats.
    pub fn seal(&self, ack_key: &Secret, nonce: AckNonce) -> Reply {
        let (code, details) = self.outcome.encode();
        let mut reply = Reply::of(Kind::Ack);
        reply.put(&nonce.to_bytes());
        reply.put(&[if self.collect { code | COLLECT } else { code }]);
        reply.put(&self.packet_number.to_be_bytes());
        reply.put(&details);
        if let Some(grant) = &self.grant {
            grant.write(&mut reply);
        }
        let (header, body) = reply.0.split_at_mut(HEADER_BYTES);
        let tag = ack_key.seal(nonce.padded(), header, body);
        reply.put(&tag.0);
        reply
    }

    fn read(mut fields: Reader<'_>) -> Result<Self, Malformed> {
        let code = fields.u8()?;
        Ok(Self {
            collect: code & COLLECT != 0,
            packet_number: fields.u32()?,
            outcome: Outcome::decode(code & !COLLECT, Reader(fields.slice(DETAILS_BYTES)?))?,
            grant: if fields.0.is_empty() { None } else { Some(Grant::read(&mut fields)?) },
        })
    }
}

impl Outcome {
    /// The committed position that it carries, if any.
    pub fn position(self) -> Option<Position> {
        match self {
            Self::Saved { position, .. } | Self::Gap { position } => Some(position),
            Self::Busy { .. } | Self::Superseded | Self::Revoked => None,
        }
    }

    fn encode(self) -> (u8, [u8; DETAILS_BYTES]) {
        let mut details = [0; DETAILS_BYTES];
        if let Some(position) = self.position() {
            details[..5].copy_from_slice(&u40_bytes(position.next));
            details[5..13].copy_from_slice(&position.hash.to_be_bytes());
        }
        let code = match self {
            Self::Saved { position, saved_now } => {
                // Counted back from the position, so that an ack names its reports even when the
                // vehicle has forgotten the packet. No vehicle has 65,536 reports in flight.
                if saved_now.count > 0 {
                    let back = position.next.wrapping_sub(saved_now.first) as u16;
                    details[13..15].copy_from_slice(&back.to_be_bytes());
                    details[15] = saved_now.count;
                }
                1
            }
            Self::Gap { .. } => 2,
            Self::Busy { retry_ms } => {
                details[..2].copy_from_slice(&retry_ms.to_be_bytes());
                3
            }
            Self::Superseded => 4,
            Self::Revoked => 5,
        };
        (code, details)
    }

    fn decode(code: u8, mut details: Reader<'_>) -> Result<Self, Malformed> {
        let mut position = || Ok(Position { next: details.u40()?, hash: details.u64()? });
        Ok(match code {
            1 => {
                let position = position()?;
                let first = position.next.checked_sub(details.u16()?.into()).ok_or(Malformed::BadReports)?;
                let count = details.u8()?;
                let saved_now = if count == 0 { Span::EMPTY } else { Span { first, count } };
                Self::Saved { position, saved_now }
            }
            2 => Self::Gap { position: position()? },
            3 => Self::Busy { retry_ms: details.u16()? },
            4 => Self::Superseded,
            5 => Self::Revoked,
            _ => return Err(Malformed::UnknownField),
        })
    }
}

/// An ack as it arrived. It does not name its key: a vehicle tries the two that it last sent under.
#[derive(Clone, Copy, Debug)]
pub struct SealedAck<'a> {
    pub nonce: AckNonce,
    bytes: &'a [u8],
}

impl<'a> SealedAck<'a> {
    pub(crate) fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        match bytes.len() {
            ACK_BYTES | GRANTING_ACK_BYTES => {}
            ..GRANTING_ACK_BYTES => return Err(Malformed::Truncated),
            _ => return Err(Malformed::Oversized),
        }
        let mut fields = Reader(&bytes[1..]);
        let nonce = AckNonce { shard: ShardId(fields.u16()?), grant: fields.u32()?, counter: fields.u32()? };
        Ok(Self { nonce, bytes })
    }

    pub fn open(&self, ack_key: &Secret) -> Result<Ack, Unreadable> {
        let (header, sealed) = self.bytes.split_at(HEADER_BYTES);
        let mut scratch = [0; GRANTING_ACK_BYTES];
        let ack = Ack::read(Reader(ack_key.open(self.nonce.padded(), header, sealed, &mut scratch)?))?;
        if ack.grant.is_some() {
            scratch.zeroize();
        }
        Ok(ack)
    }
}
