//! The kinds of datagram, as anyone on the path sees them.

use crate::{
    AddressList, Cookie, Hello, KeyId, Kind, MAX_DATAGRAM_BYTES, Malformed, Reply, SealedAck,
    SealedMail, SealedPacket, SealedWelcome, SignedHandshakeKey, Tag, reader::Reader,
};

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
    /// Anyone's request for the group's addresses.
    ListRequest {
        /// Random, for the reply to repeat.
        echo: u64,
    },
    /// A server's answer to that.
    List {
        /// Shows that the sender saw the request.
        echo: u64,
        /// An [`AddressList`], which the vehicle must verify before use.
        list: &'a [u8; AddressList::BYTES],
    },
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
            Kind::ListRequest | Kind::List => match AddressList::read(&mut fields)? {
                (echo, list) if kind == Kind::List => Self::List { echo, list },
                (echo, padding) if padding.iter().all(|it| *it == 0) => Self::ListRequest { echo },
                _ => return Err(Malformed::UnknownField),
            },
        };
        fields.finish().map(|()| datagram)
    }
}

/// The replies that are not sealed.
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
}
