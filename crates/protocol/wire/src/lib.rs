//! Packet formats and sealing: what vehicles and servers must agree on.
//!
//! `docs/protocol.md` is the specification. Start at [`Datagram::parse`], which reads all that
//! anyone on the path can see; the rest needs a key.
//!
//! With the `portable` feature in place of `std`, it needs neither an operating system nor a heap.

#![warn(missing_docs)]
#![cfg_attr(not(feature = "std"), no_std)]

mod ack;
mod addresses;
mod command;
mod credentials;
mod crypto;
mod datagram;
mod epoch;
mod extras;
mod handshake;
mod handshake_key;
#[cfg(feature = "std")]
mod hex_bytes;
mod identity;
mod kind;
mod mail;
mod making;
mod malformed;
mod noise;
mod packet;
mod pass;
mod private_key;
mod reader;
mod reply;
#[cfg(feature = "std")]
mod root_key;
mod secret;
mod session;
mod shard;
mod tag;
mod ticket;

pub use ack::{
    Ack, AckNonce, BusyReason, Expected, LONG_ACK_BYTES, MIN_PACKET_BYTES, Outcome, SealedAck, Span,
};
pub use addresses::{Address, AddressList, LIST_DATAGRAM_BYTES, MAX_ADDRESSES};
pub use command::{
    BadCommand, BadCommandId, Command, CommandDigest, CommandId, CommandSignature, Envelope,
    MAX_COMMAND_BYTES, MAX_ENVELOPE_BYTES, MAX_SETTING_BYTES,
};
pub use credentials::{BadCredentials, Credentials, CredentialsVersion};
pub use datagram::Datagram;
pub use epoch::{Clock, Epoch};
pub use extras::{Age, BadExtras, Extra, Extras, ExtrasBuf, MAX_EXTRAS_BYTES};
pub use handshake::{Greeted, GreetingKey, Hello, Initiator, SealedWelcome, Unwelcome, Welcome};
pub use handshake_key::{KeyId, SignedHandshakeKey};
pub use identity::{Fingerprint, Issuer, PublicKey, RootPublic, Untrusted, VehicleCertificate};
pub use kind::Kind;
pub use mail::{
    Handled, MAX_RESULT_BYTES, MailReply, MailRequest, PIECE_OVERHEAD_BYTES, Piece, Receipt,
    SealedMail, Waiting,
};
pub use making::Making;
pub use malformed::Malformed;
pub use packet::{
    Body, Header, PACKET_OVERHEAD_BYTES, Packer, PacketWriter, Plaintext, Reports,
    SHORT_PACKET_BYTES, SealedPacket, ShortSeq,
};
pub use pass::Pass;
pub use private_key::PrivateKey;
pub use reply::Reply;
#[cfg(feature = "std")]
pub use root_key::{RootKey, Signature};
pub use secret::{Secret, Unreadable};
pub use session::{BadSessionId, Generation, Position, SessionId};
pub use shard::{Prefix, ShardId};
pub use tag::{Cookie, Tag};
pub use ticket::{Features, Grant, Ticket};

/// The protocol's version. Packets and short acks leave it out, since a handshake has settled it.
/// Every other datagram has it in its high four bits.
pub const VERSION: u8 = 4;

/// The longest report. The shortest is one byte.
pub const MAX_REPORT_BYTES: usize = 1024;

/// The longest datagram: it fits IPv6's minimum MTU of 1,280, so it is never fragmented.
pub const MAX_DATAGRAM_BYTES: usize = 1200;

/// Room for any datagram.
pub type Buffer = [u8; MAX_DATAGRAM_BYTES];

/// The length of a hello. No reply to it is longer, so a forged source address amplifies nothing.
pub const HELLO_BYTES: usize = 195;

/// The length of nearly every ack.
pub const ACK_BYTES: usize = 29;

/// The most that a packet's reports, with their lengths, may unpack to. Servers ration backlogs a packet at a time.
pub const MAX_UNPACKED_BYTES: usize = 2048;

/// The narrowest path that the protocol works on. Only a packet can be longer than this.
pub const MIN_PATH_BYTES: usize = 256;

/// The most reports in one packet, since an ack counts them in one byte.
pub const MAX_REPORTS_PER_PACKET: usize = 255;

/// The most sequence numbers that one ticket may be used for. See [`ShortSeq`].
pub const MAX_REPORTS_PER_TICKET: u64 = 32_767;

/// The most forced rekeys that a ticket outlives, since a packet names its step in four bits.
pub const MAX_STEPS_PER_TICKET: u16 = 15;
