//! What a driver sees by the million. Changing these types changes the stream format, and its version.
//!
//! What is sent is dated before it is sent, and what is received after it is received. A driver that lags
//! can then hide a late answer, but never make a right one look wrong.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{Epoch, Position, SessionId, Ticket};
use xxhash_rust::xxh3::xxh3_64;

use super::Time;

/// Something that happened to one vehicle.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Seen {
    Enrolled(SessionId),
    /// Its next report fell due; the first has counter 0. Dated when it was due, which the driver noticed
    /// `lag_us` later.
    Due {
        lag_us: u32,
    },
    /// It sent a handshake's opening message.
    Hello {
        bytes: u16,
    },
    /// It finished a handshake.
    Welcomed,
    /// It sent a packet, whatever the link then did with it.
    Sent(Packet),
    /// A server sent it a datagram. Best recorded even if the link then drops it; a copy that the link
    /// makes may be recorded again.
    Reply(Datagram, Reply),
    /// It has now been told that its first `reports` reports are saved, and has let go of them.
    Acked {
        reports: u64,
    },
    /// The link's `loss` dropped a datagram of its, going either way.
    Lost,
    Offline,
    /// It came back. Any backlog falls due at this same time.
    Online,
    Rebooted,
    /// An attacker sent copies of one of its packets under this key.
    Replayed(Key),
    /// An attacker who sent a copy of its packet at `replayed` got this, opened with the vehicle's key.
    ReplayAnswered {
        replayed: Time,
        datagram: Datagram,
        ack: Ack,
    },
    /// Its session was read. Dated when the query began, no later than when the request was sent.
    Query(Box<Query>),
    /// Its next urgent report fell due.
    UrgentDue,
    /// It has let go of its oldest urgent report, which it says was saved after this many of the others.
    UrgentAcked {
        after: u64,
    },
    /// Its ack came too late, so it took this position from a welcome instead.
    WelcomedAt(Position),
    /// From now on, calm routes would lead what it sends to this server, by its site and number.
    Aimed(u16, u16),
}

/// Tells apart the keys that one session has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub epoch: Epoch,
    /// A ticket is a cipher's output, so any of its bytes will do.
    pub ticket: [u8; 4],
}

impl Key {
    pub fn new(
        epoch: Epoch,
        Ticket {
            sealed: [a, b, c, d, ..],
            ..
        }: Ticket,
    ) -> Self {
        Self {
            epoch,
            ticket: [a, b, c, d],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packet {
    pub key: Key,
    pub number: u32,
    pub first_seq: u64,
    pub reports: u8,
    /// The whole UDP payload.
    pub bytes: u16,
    /// The least time that the link holds it, so that it cannot have reached a server sooner.
    pub transit_us: u32,
}

/// Never repeated by any server, under any key. An ack's is the range that a process was granted, then a
/// counter. A welcome is sealed under a key of its own, for which the start of its ephemeral key stands.
pub type Nonce = [u8; wire::AckNonce::BYTES];

/// A server's datagram, as anyone on the path sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Datagram {
    pub bytes: u16,
    pub digest: [u8; 4],
    pub seal: Seal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seal {
    None,
    Ack(Nonce),
    Welcome(Nonce),
}

impl Datagram {
    pub fn new(payload: &[u8]) -> Self {
        let seal = match wire::Datagram::parse(payload) {
            Ok(wire::Datagram::Ack(ack)) => Seal::Ack(ack.nonce.to_bytes()),
            Ok(wire::Datagram::Mail(reply)) => Seal::Ack(reply.nonce.to_bytes()),
            Ok(wire::Datagram::Welcome(welcome)) => Seal::Welcome(
                *welcome
                    .ephemeral()
                    .0
                    .first_chunk()
                    .expect("a key is longer"),
            ),
            _ => Seal::None,
        };
        Self {
            bytes: payload.len() as u16,
            digest: digest(payload),
            seal,
        }
    }
}

/// What a server's datagram turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Ack(Ack),
    /// The hint that a packet under this epoch was not accepted.
    Expired(Epoch),
    /// Part of a handshake, or something that the driver did not open.
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ack {
    /// The key that it opened under, and the packet that it answers.
    pub key: Key,
    pub packet: u32,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// `now` reports from `first_now` on were saved now, and the packet's others already.
    Saved {
        position: Position,
        first_now: u64,
        now: u8,
    },
    Gap,
    Busy,
    Superseded,
    Revoked,
    Stale,
}

impl Ack {
    pub fn new(key: Key, ack: &wire::Ack) -> Self {
        let outcome = match ack.outcome {
            wire::Outcome::Saved {
                position,
                saved_now,
            } => Outcome::Saved {
                position,
                first_now: position.next.saturating_sub(saved_now.into()),
                now: saved_now,
            },
            wire::Outcome::Gap => Outcome::Gap,
            wire::Outcome::Stale => Outcome::Stale,
            wire::Outcome::Busy { .. } => Outcome::Busy,
            wire::Outcome::Superseded => Outcome::Superseded,
            wire::Outcome::Revoked => Outcome::Revoked,
        };
        Self {
            key,
            packet: ack.packet_number.into(),
            outcome,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    /// Whether it is the final audit, which may not fail.
    pub audit: bool,
    pub asked: Asked,
    pub took_us: u64,
    /// The reports in the order in which they came, or the error.
    pub answer: Result<Vec<Returned>, String>,
}

impl Query {
    /// When a driver gives up on any but the audit's.
    pub const TIMEOUT: Duration = Duration::from_secs(5);

    pub(crate) fn took(&self) -> Duration {
        Duration::from_micros(self.took_us)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Asked {
    /// Everything from this sequence number on. `From(0)` is the whole session.
    From(u64),
    /// The newest this many.
    Last(u64),
}

/// A report as a query returned it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Returned {
    pub seq: u64,
    /// The report counter that its bytes claim, if they are long enough to.
    pub counter: Option<u64>,
    pub digest: [u8; 4],
}

impl Returned {
    pub fn new(seq: u64, payload: &[u8]) -> Self {
        Self {
            seq,
            counter: workload::payload_owner(payload).map(|(_, counter)| counter),
            digest: digest(payload),
        }
    }
}

/// Something that happened at one of the attackers' addresses.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Attack {
    Sent { kind: AttackKind, bytes: u16 },
    Answered(Datagram),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttackKind {
    Replay,
    Random,
    Mutated,
    Stranger,
}

/// Only ever compared with one other, so 32 bits miss one difference in four billion.
pub fn digest(bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}
