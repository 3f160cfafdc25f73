//! Packet formats and sealing: what vehicles and servers must agree on.
//!
//! `docs/protocol.md` is the specification. Start at [`Datagram::parse`], which reads all that
//! anyone on the path can see; the rest needs a key.

mod ack;
mod datagram;
mod epoch;
mod grant;
mod handshake;
mod hex_bytes;
mod identity;
mod noise;
mod packet;
mod reader;
mod secret;
mod session;

pub use ack::{ACK_BYTES, Ack, AckNonce, GRANTING_ACK_BYTES, Outcome, SealedAck, Span};
pub use datagram::{Buffer, Cookie, Datagram, Kind, Malformed, Reply, Tag, VERSION};
pub use epoch::Epoch;
pub use grant::{Grant, Ticket};
pub use handshake::{Answer, Greeted, HELLO_BYTES, Hello, Initiator, SealedWelcome, Unwelcome, Welcome};
pub use identity::{
    Credentials, CredentialsVersion, Fingerprint, PublicKey, RootKey, RootPublic, SignedHandshakeKey,
    Untrusted, VehicleCertificate,
};
pub use packet::{Body, Header, PACKET_OVERHEAD_BYTES, PacketWriter, Reports, SealedPacket};
pub use secret::{Secret, Unreadable};
pub use session::{BadSessionId, Generation, Position, SessionId, ShardId};

/// The longest report. The shortest is one byte.
pub const MAX_REPORT_BYTES: usize = 1024;

/// The longest datagram: it fits IPv6's minimum MTU of 1,280, so it is never fragmented.
pub const MAX_DATAGRAM_BYTES: usize = 1200;

/// The most reports in one packet, since an ack counts them in one byte.
pub const MAX_REPORTS_PER_PACKET: usize = 255;
