//! What a vehicle tells its caller about each datagram, in and out.

use std::ops::Range;

use wire::{AckNonce, Epoch, Header, Malformed, Outcome, Position, Span};

/// A datagram that is now in the caller's buffer, to be sent to the group's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub len: usize,
    pub sent: Sent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sent {
    Hello,
    Packet { header: Header, reports: Span },
}

/// What a received datagram meant. The vehicle has already acted on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Acked(Acked),
    /// A handshake gave a key. Reports flow once the first packet under it is acknowledged.
    Welcomed {
        epoch: Epoch,
    },
    /// The handshake was refused for now, or asked for a cookie, and will be tried again.
    Deferred,
    /// The group has a new handshake key, which is now saved in the outbox.
    NewHandshakeKey {
        series: u8,
    },
    /// Someone on the path says that a packet's key has expired.
    Hinted,
    /// A handshake found the vehicle revoked. It sends nothing more.
    Revoked,
    Ignored(Ignored),
}

/// An authentic ack, perhaps a late one or a copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acked {
    /// The packet that it answers, whose epoch and ticket also name its key.
    pub answers: Header,
    pub nonce: AckNonce,
    pub outcome: Outcome,
    /// The sequence numbers of the reports that it erased from the front of the outbox.
    pub released: Range<u64>,
    pub renumbered: Option<Renumbered>,
}

/// The session is not where the outbox thought: the vehicle's storage was rolled back, or another
/// device has its credentials. Nothing is lost, but reports that it still holds may be saved twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Renumbered {
    pub from: Position,
    pub to: Position,
}

/// Why a datagram changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ignored {
    Malformed(Malformed),
    /// Forged, or sealed under a key that the vehicle no longer holds.
    Unreadable,
    /// It answers nothing that the vehicle is waiting for.
    Unexpected,
}
