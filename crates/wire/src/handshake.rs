//! The handshake: Noise IK in one request and one reply, so no server holds state between them.
//!
//! ```text
//! hello:   kind 1 | series 1 | cookie 16 | Noise message 1 { session 8 | signature 64 }
//! welcome: kind 1 | Noise message 2 { } | first transport message { outcome 1 | details 93 }
//! ```
//!
//! The grant travels in a transport message, not in message 2, so that a server can finish all the
//! curve work on another thread before it asks the session's shard what to say.

use std::fmt;

use snow::{HandshakeState, StatelessTransportState};
use zeroize::Zeroizing;

use crate::{
    Buffer, Cookie, Credentials, Grant, Kind, Malformed, PublicKey, Reply, RootPublic, Secret, SessionId,
    SignedHandshakeKey, Tag, Unreadable, VehicleCertificate, noise, reader::Reader,
};

/// Longer than any reply to it, so a forged source address amplifies nothing.
pub const HELLO_BYTES: usize = 1 + 1 + 16 + MESSAGE_1_BYTES;

const CLAIM_BYTES: usize = 8 + 64;
const MESSAGE_1_BYTES: usize = 32 + (32 + Tag::BYTES) + (CLAIM_BYTES + Tag::BYTES);
const MESSAGE_2_BYTES: usize = 32 + Tag::BYTES;
const WELCOME_BODY_BYTES: usize = 1 + Grant::BYTES;

fn prologue(series: u8) -> Vec<u8> {
    [b"wrenfield 1".as_slice(), &[series]].concat()
}

/// A vehicle's request for a grant. Owned, so that it can be queued for another thread.
#[derive(Clone, Copy, Debug)]
pub struct Hello {
    /// Which handshake key it is sealed to.
    pub series: u8,
    /// Zeros until a server asks for one. Not sealed, so adding it costs no curve work.
    pub cookie: Cookie,
    message: [u8; MESSAGE_1_BYTES],
}

impl Hello {
    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { series: fields.u8()?, cookie: Cookie(fields.array()?), message: fields.array()? })
    }

    /// Returns the datagram's length.
    pub fn write(&self, out: &mut Buffer) -> usize {
        out[..2].copy_from_slice(&[Kind::Hello.byte(), self.series]);
        out[2..18].copy_from_slice(&self.cookie.0);
        out[18..HELLO_BYTES].copy_from_slice(&self.message);
        HELLO_BYTES
    }

    pub fn tag(&self) -> Tag {
        Tag(*self.message.last_chunk().expect("the message ends in a tag"))
    }

    /// Does all of a server's curve work. `ephemeral` must be fresh randomness, even for a hello seen
    /// before: it alone keeps two welcomes from sharing a key and nonce.
    pub fn greet(
        &self,
        handshake_key: &Secret,
        root: &RootPublic,
        ephemeral: Secret,
    ) -> Result<Greeted, Unwelcome> {
        let prologue = prologue(self.series);
        let mut noise = noise::builder(ephemeral)
            .prologue(&prologue)
            .and_then(|builder| builder.local_private_key(handshake_key.expose()))
            .and_then(|builder| builder.build_responder())
            .expect("a responder needs only its own key");

        let mut claim = [0; CLAIM_BYTES];
        noise.read_message(&self.message, &mut claim).map_err(|_| Unwelcome::Forged)?;
        let certificate = Self::certificate(&noise, &claim).ok_or(Unwelcome::Forged)?;
        // Before message 2, so that a stranger costs two curve operations less than a vehicle.
        certificate.verify(root).map_err(|_| Unwelcome::Stranger)?;

        let mut message = [0; MESSAGE_2_BYTES];
        noise.write_message(&[], &mut message).map_err(|_| Unwelcome::Forged)?;
        let transport = noise.into_stateless_transport_mode().expect("IK has two messages");
        Ok(Greeted { certificate, message, transport: Box::new(transport) })
    }

    /// The certificate's key is not sent twice: it is the one that Noise has just authenticated.
    fn certificate(noise: &HandshakeState, claim: &[u8]) -> Option<VehicleCertificate> {
        let mut fields = Reader(claim);
        Some(VehicleCertificate {
            session: SessionId(fields.u64().ok()?),
            public: PublicKey(noise.get_remote_static()?.try_into().ok()?),
            signature: fields.array().ok()?,
        })
    }
}

/// Why a hello gets no welcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unwelcome {
    #[error("it was altered, or sealed to another handshake key")]
    Forged,
    #[error("its certificate was not signed by this group's root key")]
    Stranger,
}

/// A hello from an enrolled vehicle, perhaps replayed, that awaits its shard's answer.
pub struct Greeted {
    certificate: VehicleCertificate,
    message: [u8; MESSAGE_2_BYTES],
    transport: Box<StatelessTransportState>,
}

impl Greeted {
    pub fn session(&self) -> SessionId {
        self.certificate.session
    }

    pub fn certificate(&self) -> &VehicleCertificate {
        &self.certificate
    }

    /// Consumes the handshake, so its key seals only this one message.
    pub fn welcome(self, welcome: &Welcome) -> Reply {
        let mut reply = Reply::of(Kind::Welcome);
        reply.put(&self.message);
        let body_at = reply.len();
        welcome.write(&mut reply);
        reply.put(&[0; WELCOME_BODY_BYTES][reply.len() - body_at..]);

        let mut sealed = [0; WELCOME_BODY_BYTES + Tag::BYTES];
        self.transport.write_message(0, &reply[body_at..], &mut sealed).expect("the buffer fits the body");
        reply.0.truncate(body_at);
        reply.put(&sealed);
        reply
    }
}

impl fmt::Debug for Greeted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Greeted").field("session", &self.session()).finish_non_exhaustive()
    }
}

/// A server's answer to a hello.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Welcome {
    /// A ticket for the session's next generation, which the first packet under it commits.
    Granted(Grant),
    Busy {
        retry_ms: u16,
    },
    Revoked,
}

impl Welcome {
    // The codes are those of the matching ack outcomes.
    fn write(&self, out: &mut Reply) {
        match self {
            Self::Granted(grant) => {
                out.put(&[1]);
                grant.write(out);
            }
            Self::Busy { retry_ms } => {
                out.put(&[3]);
                out.put(&retry_ms.to_be_bytes());
            }
            Self::Revoked => out.put(&[5]),
        }
    }

    fn read(mut fields: Reader<'_>) -> Result<Self, Malformed> {
        match fields.u8()? {
            1 => Grant::read(&mut fields).map(Self::Granted),
            3 => Ok(Self::Busy { retry_ms: fields.u16()? }),
            5 => Ok(Self::Revoked),
            _ => Err(Malformed::UnknownField),
        }
    }
}

/// A welcome as it arrived.
#[derive(Clone, Copy, Debug)]
pub struct SealedWelcome<'a> {
    message: &'a [u8],
    body: &'a [u8],
}

impl<'a> SealedWelcome<'a> {
    pub(crate) fn read(fields: &mut Reader<'a>) -> Result<Self, Malformed> {
        let message = fields.slice(MESSAGE_2_BYTES)?;
        Ok(Self { message, body: fields.slice(WELCOME_BODY_BYTES + Tag::BYTES)? })
    }

    /// The server's ephemeral key. Two welcomes can share a key and nonce only if they share this.
    pub fn ephemeral(&self) -> PublicKey {
        PublicKey(*self.message.first_chunk().expect("message 2 starts with a key"))
    }
}

/// The vehicle's side of one handshake.
pub struct Initiator {
    /// Sent again as it is when no answer comes, so that a late welcome to any copy still opens.
    pub hello: Hello,
    noise: HandshakeState,
}

impl Initiator {
    /// Fails only if `handshake_key` is a point of low order, which no server's key is.
    pub fn new(
        credentials: &Credentials,
        handshake_key: &SignedHandshakeKey,
        ephemeral: Secret,
    ) -> Result<Self, Unreadable> {
        let prologue = prologue(handshake_key.series);
        let mut noise = noise::builder(ephemeral)
            .prologue(&prologue)
            .and_then(|builder| builder.local_private_key(credentials.private_key.expose()))
            .and_then(|builder| builder.remote_public_key(&handshake_key.public.0))
            .and_then(|builder| builder.build_initiator())
            .expect("an initiator needs only these two keys");

        let VehicleCertificate { session, signature, .. } = &credentials.certificate;
        let claim = [session.0.to_be_bytes().as_slice(), signature].concat();
        let mut message = [0; MESSAGE_1_BYTES];
        noise.write_message(&claim, &mut message).map_err(|_| Unreadable::Forged)?;
        Ok(Self { hello: Hello { series: handshake_key.series, cookie: Cookie::default(), message }, noise })
    }

    pub fn open(mut self: Box<Self>, welcome: &SealedWelcome<'_>) -> Answer {
        if self.noise.read_message(welcome.message, &mut []).is_err() {
            return Answer::NotOurs(self);
        }
        let transport = self.noise.into_stateless_transport_mode().expect("IK has two messages");
        let mut body = Zeroizing::new([0; WELCOME_BODY_BYTES]);
        let opened = transport.read_message(0, welcome.body, &mut *body).ok();
        opened.and_then(|_| Welcome::read(Reader(&*body)).ok()).map_or(Answer::Spoilt, Answer::Welcome)
    }
}

/// What a welcome meant to the handshake that tried it.
pub enum Answer {
    Welcome(Welcome),
    /// A forgery, or the answer to another hello. The handshake goes on.
    NotOurs(Box<Initiator>),
    /// Ours, but altered after message 2, which has used the handshake up. Start another.
    Spoilt,
}
