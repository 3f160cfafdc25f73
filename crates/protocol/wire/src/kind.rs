//! What a datagram's first byte says of it.

use crate::{Malformed, VERSION, reader::Reader};

/// The high two bits of a packet, and of a short ack.
pub(crate) const PACKET: u8 = 0b1000_0000;
pub(crate) const SHORT_ACK: u8 = 0b1100_0000;

/// The low four bits of a datagram's first byte, if that is not a packet's or a short ack's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// [`Datagram::Packet`](crate::Datagram::Packet). Its first two bits name it, so this number is never sent.
    Packet,
    /// [`Datagram::Ack`](crate::Datagram::Ack). Only the long form sends this number.
    Ack = 2,
    /// [`Datagram::Expired`](crate::Datagram::Expired).
    Expired = 3,
    /// [`Datagram::Hello`](crate::Datagram::Hello).
    Hello = 4,
    /// [`Datagram::Welcome`](crate::Datagram::Welcome).
    Welcome = 5,
    /// [`Datagram::Cookie`](crate::Datagram::Cookie).
    Cookie = 6,
    /// [`Datagram::NewKey`](crate::Datagram::NewKey).
    NewKey = 7,
    /// [`Datagram::Mail`](crate::Datagram::Mail).
    Mail = 8,
    /// [`Datagram::ListRequest`](crate::Datagram::ListRequest).
    ListRequest = 9,
    /// [`Datagram::List`](crate::Datagram::List).
    List = 10,
}

impl Kind {
    /// Looks at the first byte alone.
    pub fn of(datagram: &[u8]) -> Result<Self, Malformed> {
        let first = Reader(datagram).u8()?;
        match first {
            SHORT_ACK.. => Ok(Self::Ack),
            PACKET.. => Ok(Self::Packet),
            _ if first >> 4 != VERSION => Err(Malformed::UnknownVersion),
            _ => [
                Self::Ack,
                Self::Expired,
                Self::Hello,
                Self::Welcome,
                Self::Cookie,
                Self::NewKey,
                Self::Mail,
                Self::ListRequest,
                Self::List,
            ]
            .into_iter()
            .find(|kind| kind.byte() == first)
            .ok_or(Malformed::UnknownKind),
        }
    }

    pub(crate) fn byte(self) -> u8 {
        VERSION << 4 | self as u8
    }
}
