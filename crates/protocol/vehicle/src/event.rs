//! What a vehicle tells its caller about each datagram, in and out.

use core::{fmt, ops::Range};

use wire::{AckNonce, Epoch, Expected, Extras, ExtrasBuf, Header, Malformed, Outcome, Position};

use crate::{Path, collections::Boxed};

/// A datagram that is now in the caller's buffer, to be sent to the group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// How many bytes of the buffer it takes.
    pub len: usize,
    /// What it is, for a caller that keeps a record.
    pub sent: Sent,
    /// The way that it is to go. It is always [`Path::HOME`] until the vehicle is [told of others](crate::Vehicle::set_paths).
    pub path: Path,
}

/// The kinds of datagram that a vehicle sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sent {
    /// A request for a ticket.
    Hello,
    /// Reports, or none if it only asks for the session's position.
    Packet {
        /// Names the packet and its key.
        header: Header,
        /// What its ack should say.
        expected: Expected,
    },
}

/// What a received datagram meant. The vehicle has already acted on it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A server has answered one of the vehicle's packets.
    Acked(Acked),
    /// A handshake gave a ticket.
    Welcomed {
        /// The one that the vehicle will send under first.
        epoch: Epoch,
    },
    /// The handshake was refused for now, or asked for a cookie, and will be tried again.
    Deferred,
    /// The group has a new handshake key, which the outbox saves now, or else once an ack has made room.
    NewHandshakeKey {
        /// The new key's.
        series: u16,
    },
    /// Someone on the path says that the ticket has expired.
    Hinted,
    /// A handshake or an inbox's request found the vehicle revoked, or its key replaced. It will ask again in an hour.
    Revoked,
    /// It changed nothing.
    Ignored(Ignored),
}

/// An authentic ack, perhaps a late one or a copy. One that took over 10 s is told of when a welcome bears it out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Acked {
    /// The packet that it answers, whose epoch and ticket also name its key.
    pub answers: Header,
    /// No other ack has it, so two with the same one are copies.
    pub nonce: AckNonce,
    /// The shard's verdict.
    pub outcome: Outcome,
    /// The sequence numbers of the reports that it erased from the front of the outbox.
    pub released: Range<u64>,
    /// Whether the last of those was an urgent report, from that outbox.
    pub was_urgent: bool,
    /// Set if the vehicle had to adopt the group's position.
    pub renumbered: Option<Renumbered>,
    /// How many reports, next after those, the outbox could not read and the group does not have. They are
    /// gone, and the reports behind them take their sequence numbers.
    pub lost: usize,
    /// How many reports were erased on the group's count alone, since one of them was destroyed and no hash could be
    /// taken. They are saved, unless another device has used these credentials.
    pub unchecked: usize,
    pub(crate) extras: Option<Boxed<ExtrasBuf>>,
}

impl Acked {
    /// One that has yet to erase anything from an outbox that begins at `front`.
    pub(crate) fn new(answers: Header, nonce: AckNonce, outcome: Outcome, front: u64) -> Self {
        Self {
            answers,
            nonce,
            outcome,
            released: front..front,
            renumbered: None,
            was_urgent: false,
            lost: 0,
            unchecked: 0,
            extras: None,
        }
    }

    /// What else the group had to say. The library gives no type a meaning. An ack may be lost or
    /// replayed, so each extra may come twice or never.
    pub fn extras(&self) -> Extras<'_> {
        self.extras
            .as_ref()
            .map(|extras| extras.iter())
            .unwrap_or_default()
    }
}

/// The session is not where the outbox thought. Unless [the group is behind](Self::is_group_behind), the vehicle's
/// storage was rolled back, another device has its credentials, or the group has given up a report whose ack it missed.
/// Reports that it still holds may be saved twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Renumbered {
    /// Where the outbox had the session.
    pub from: Position,
    /// Where the group has it.
    pub to: Position,
}

impl Renumbered {
    /// Whether the group has lost reports that it had acknowledged. The vehicle has told it so.
    pub fn is_group_behind(&self) -> bool {
        self.to.lacks_some_of(self.from)
    }
}

impl fmt::Display for Renumbered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cause = if self.is_group_behind() {
            "The group has lost reports that it had acknowledged, and this vehicle is not at fault; \
             the group's operator should see `wrenfield status`"
        } else {
            "The group may have given up a report that it still held. Otherwise its storage was rolled back, or \
             another device has its credentials; if so, revoke it"
        };
        match (self.from.next, self.to.next) {
            (ours, theirs) if ours == theirs => write!(
                f,
                "the session was renumbered: report {ours} is next, but the group has other reports before it than this \
                 vehicle sent. {cause}"
            ),
            (ours, theirs) => write!(
                f,
                "the session was renumbered: this vehicle expected report {ours} to be next, and the group expects {theirs}. {cause}"
            ),
        }
    }
}

/// Why a datagram changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ignored {
    /// It is not a datagram of this protocol.
    Malformed(Malformed),
    /// Forged, or the answer to a packet that the vehicle no longer remembers.
    Unreadable,
    /// It answers nothing that the vehicle is waiting for.
    Unexpected,
    /// It may be from a server that has been removed, so the vehicle asks its home address first.
    Unconfirmed,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renumbering_between_equal_counts_says_what_differs() {
        let [from, to] = [b"ours", b"else"].map(|it| Position::default().after(it));
        let said = Renumbered { from, to }.to_string();
        assert!(said.contains("other reports before it"), "{said}");
    }
}
