//! The seven kinds of datagram, as anyone on the path sees them.

use core::ops::Deref;

use arrayvec::ArrayVec;

use crate::{
    HELLO_BYTES, Hello, KeyId, MAX_DATAGRAM_BYTES, SealedAck, SealedPacket, SealedWelcome,
    SignedHandshakeKey, reader::Reader,
};

/// The protocol's version. Packets and short acks leave it out, since a handshake has settled it.
/// Every other datagram has it in its high four bits.
pub const VERSION: u8 = 3;

/// The high two bits of a packet, and of a short ack.
pub(crate) const PACKET: u8 = 0b1000_0000;
pub(crate) const SHORT_ACK: u8 = 0b1100_0000;

/// Room for any datagram.
pub type Buffer = [u8; MAX_DATAGRAM_BYTES];

/// A datagram of the right shape. Nothing in it has been authenticated yet.
#[derive(Clone, Copy, Debug)]
pub enum Datagram<'a> {
    Packet(SealedPacket<'a>),
    Ack(SealedAck<'a>),
    /// A hint that a server with the handshake key `key` cannot open the packet that ended in `echo`.
    Expired {
        echo: u64,
        key: KeyId,
    },
    Hello(Hello),
    Welcome(SealedWelcome<'a>),
    /// A busy server wants the hello that ended in `echo` again, with this cookie.
    Cookie {
        echo: Tag,
        cookie: Cookie,
    },
    /// The hello that ended in `echo` was sealed to a handshake key that this one has replaced.
    NewKey {
        echo: Tag,
        key: SignedHandshakeKey,
    },
}

impl<'a> Datagram<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let kind = Kind::of(bytes)?;
        if bytes.len() > MAX_DATAGRAM_BYTES {
            return Err(Malformed::Oversized);
        }
        let mut fields = Reader(&bytes[1..]);
        let datagram = match kind {
            Kind::Packet => return SealedPacket::parse(bytes).map(Self::Packet),
            Kind::Ack => return SealedAck::parse(bytes).map(Self::Ack),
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
    Packet,
    Ack = 2,
    Expired = 3,
    Hello = 4,
    Welcome = 5,
    Cookie = 6,
    NewKey = 7,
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
    #[error("it is too short for its kind")]
    Truncated,
    #[error("it is too long for its kind")]
    Oversized,
    #[error("it is not of protocol version {VERSION}")]
    UnknownVersion,
    #[error("it is of no known kind")]
    UnknownKind,
    #[error("it has an outcome or a value that this version does not define")]
    UnknownField,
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
    pub fn expired(tag: Tag, key: KeyId) -> Self {
        Self::of(Kind::Expired)
            .and(&tag.short().to_be_bytes())
            .and(&key.to_bytes())
    }

    pub fn cookie(echo: Tag, cookie: Cookie) -> Self {
        Self::of(Kind::Cookie).and(&echo.0).and(&cookie.0)
    }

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
