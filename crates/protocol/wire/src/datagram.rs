//! The kinds of datagram, as anyone on the path sees them.

use core::ops::Deref;

use arrayvec::ArrayVec;

use crate::{
    HELLO_BYTES, Hello, KeyId, MAX_DATAGRAM_BYTES, SealedAck, SealedMail, SealedPacket,
    SealedWelcome, SignedHandshakeKey, reader::Reader,
};

/// The protocol's version. Packets and short acks leave it out, since a handshake has settled it.
/// Every other datagram has it in its high four bits.
pub const VERSION: u8 = 4;

/// The high two bits of a packet, and of a short ack.
pub(crate) const PACKET: u8 = 0b1000_0000;
pub(crate) const SHORT_ACK: u8 = 0b1100_0000;

/// Room for any datagram.
pub type Buffer = [u8; MAX_DATAGRAM_BYTES];

/// A datagram of the right shape. Nothing in it has been authenticated yet.
#[derive(Clone, Copy, Debug)]
pub enum Datagram<'a> {
    /// Reports, from a vehicle.
    Packet(SealedPacket<'a>),
    /// A server's answer to a packet.
    Ack(SealedAck<'a>),
    /// A hint that a server with the handshake key `key` cannot open the packet that ended in `echo`.
    Expired {
        /// Eight bytes of that packet's [`Tag`].
        echo: u64,
        /// It shows the vehicle whether a fresh rekey is the cause.
        key: KeyId,
    },
    /// A vehicle's request for a ticket.
    Hello(Hello),
    /// A server's answer to a hello.
    Welcome(SealedWelcome<'a>),
    /// A busy server wants the hello that ended in `echo` again, with this cookie.
    Cookie {
        /// Shows that the sender saw the hello.
        echo: Tag,
        /// To be put in [`Hello::cookie`].
        cookie: Cookie,
    },
    /// The hello that ended in `echo` was sealed to a handshake key that this one has replaced.
    NewKey {
        /// Shows that the sender saw the hello.
        echo: Tag,
        /// The vehicle must verify it before use.
        key: SignedHandshakeKey,
    },
    /// A server's answer to a packet that asks something of the vehicle's mailbox.
    Mail(SealedMail<'a>),
}

impl<'a> Datagram<'a> {
    /// Checks only the kind and the length, so it needs no key and is safe on any bytes.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let kind = Kind::of(bytes)?;
        if bytes.len() > MAX_DATAGRAM_BYTES {
            return Err(Malformed::Oversized);
        }
        let mut fields = Reader(&bytes[1..]);
        let datagram = match kind {
            Kind::Packet => return SealedPacket::parse(bytes).map(Self::Packet),
            Kind::Ack => return SealedAck::parse(bytes).map(Self::Ack),
            Kind::Mail => return SealedMail::parse(bytes).map(Self::Mail),
            Kind::Expired => Self::Expired {
                echo: fields.u64()?,
                key: KeyId::read(&mut fields)?,
            },
            Kind::Hello => Self::Hello(Hello::read(&mut fields)?),
            Kind::Welcome => Self::Welcome(SealedWelcome::read(&mut fields)?),
            Kind::Cookie => Self::Cookie {
                echo: Tag(fields.array()?),
                cookie: Cookie(fields.array()?),
            },
            Kind::NewKey => Self::NewKey {
                echo: Tag(fields.array()?),
                key: SignedHandshakeKey::read(&mut fields)?,
            },
        };
        fields.finish().map(|()| datagram)
    }
}

/// The low four bits of a datagram's first byte, if that is not a packet's or a short ack's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// [`Datagram::Packet`]. Its first two bits name it, so this number is never sent.
    Packet,
    /// [`Datagram::Ack`]. Only the long form sends this number.
    Ack = 2,
    /// [`Datagram::Expired`].
    Expired = 3,
    /// [`Datagram::Hello`].
    Hello = 4,
    /// [`Datagram::Welcome`].
    Welcome = 5,
    /// [`Datagram::Cookie`].
    Cookie = 6,
    /// [`Datagram::NewKey`].
    NewKey = 7,
    /// [`Datagram::Mail`].
    Mail = 8,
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

/// How a datagram breaks the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Malformed {
    /// It ends before its last field.
    #[error("it is too short for its kind")]
    Truncated,
    /// It has bytes after its last field, or exceeds [`MAX_DATAGRAM_BYTES`].
    #[error("it is too long for its kind")]
    Oversized,
    /// Its first byte names a version other than [`VERSION`].
    #[error("it is not of protocol version {VERSION}")]
    UnknownVersion,
    /// Its first byte names no [`Kind`].
    #[error("it is of no known kind")]
    UnknownKind,
    /// A field holds a value with no meaning in this version.
    #[error("it has an outcome or a value that this version does not define")]
    UnknownField,
    /// Its reports break the limits on their length or number, or overrun it.
    #[error("its reports are too long, too many or badly framed")]
    BadReports,
}

/// The last 16 bytes of a packet or hello. They name it, and only someone on the path can echo them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag(pub [u8; 16]);

impl Tag {
    pub(crate) const BYTES: usize = 16;

    /// The second half of the tag: enough to tell packets apart where many are remembered.
    pub fn short(self) -> u64 {
        u128::from_be_bytes(self.0) as u64
    }
}

/// Proof that a vehicle receives at its source address. Only servers know how it is made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cookie(pub [u8; 16]);

/// A datagram from a server, held without allocation. None is longer than a hello.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reply(pub(crate) ArrayVec<u8, HELLO_BYTES>);

impl Reply {
    /// A [`Datagram::Expired`] for the packet that ended in `tag`.
    pub fn expired(tag: Tag, key: KeyId) -> Self {
        Self::of(Kind::Expired)
            .and(&tag.short().to_be_bytes())
            .and(&key.to_bytes())
    }

    /// A [`Datagram::Cookie`] for the hello that ended in `echo`.
    pub fn cookie(echo: Tag, cookie: Cookie) -> Self {
        Self::of(Kind::Cookie).and(&echo.0).and(&cookie.0)
    }

    /// A [`Datagram::NewKey`] for the hello that ended in `echo`.
    pub fn new_key(echo: Tag, key: &SignedHandshakeKey) -> Self {
        Self::of(Kind::NewKey).and(&echo.0).and(&key.to_bytes())
    }

    pub(crate) fn of(kind: Kind) -> Self {
        Self::default().and(&[kind.byte()])
    }

    pub(crate) fn put(&mut self, field: &[u8]) {
        self.0
            .try_extend_from_slice(field)
            .expect("no reply is longer than a hello");
    }

    pub(crate) fn and(mut self, field: &[u8]) -> Self {
        self.put(field);
        self
    }
}

impl Deref for Reply {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}
