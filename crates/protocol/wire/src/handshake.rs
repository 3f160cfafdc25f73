//! The handshake: Noise IK in one request and one reply, so no server holds state between them.
//!
//! ```text
//! hello:   kind 1 | key id 6 | cookie 16 | Noise message 1 { session 8 | issuer 4 | signature 64 }
//! welcome: kind 1 | Noise message 2 { } | first transport message { outcome 1 | details 88 }
//! ```
//!
//! The grant travels in a transport message, not in message 2, so that a server can finish all the
//! curve work on another thread before it asks the session's shard what to say.

use core::fmt;

use zeroize::Zeroizing;

use crate::{
    Buffer, BusyReason, Cookie, Credentials, Grant, HELLO_BYTES, Issuer, KeyId, Kind,
    MIN_PATH_BYTES, Malformed, Outcome, PrivateKey, PublicKey, Reply, Secret, SessionId,
    SignedHandshakeKey, Tag, Unreadable, VehicleCertificate, noise, reader::Reader,
};

const _: () = assert!(HELLO_BYTES == 1 + KeyId::BYTES + 16 + MESSAGE_1_BYTES);
const _: () = assert!(HELLO_BYTES <= MIN_PATH_BYTES);

const CLAIM_BYTES: usize = 8 + 4 + 64;
const MESSAGE_1_BYTES: usize = 32 + (32 + Tag::BYTES) + (CLAIM_BYTES + Tag::BYTES);
const MESSAGE_2_BYTES: usize = 32 + Tag::BYTES;
const WELCOME_BODY_BYTES: usize = 1 + Grant::BYTES;
const GRANTED: u8 = 0;

/// A vehicle's request for a ticket. Owned, so that it can be queued for another thread.
#[derive(Clone, Copy, Debug)]
pub struct Hello {
    /// Which handshake key it is sealed to.
    pub key: KeyId,
    /// Zeros until a server asks for one. Not sealed, so adding it costs no curve work.
    pub cookie: Cookie,
    message: [u8; MESSAGE_1_BYTES],
}

impl Hello {
    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self {
            key: KeyId::read(fields)?,
            cookie: Cookie(fields.array()?),
            message: fields.array()?,
        })
    }

    /// Returns the datagram's length.
    pub fn write(&self, out: &mut Buffer) -> usize {
        let hello = Reply::of(Kind::Hello)
            .and(&self.key.to_bytes())
            .and(&self.cookie.0)
            .and(&self.message);
        out[..HELLO_BYTES].copy_from_slice(&hello);
        HELLO_BYTES
    }

    /// What a cookie or a new key must echo to count as an answer to this hello.
    pub fn tag(&self) -> Tag {
        Tag(*self
            .message
            .last_chunk()
            .expect("the message ends in a tag"))
    }

    /// Does all of a server's curve work. `is_trusted` says whether an issuer that may enrol vehicles has
    /// [signed](VehicleCertificate::verify) the certificate.
    /// `ephemeral` must be fresh randomness, even for a hello seen before: it alone keeps two welcomes
    /// from sharing a key and nonce.
    pub fn greet(
        &self,
        handshake_key: &GreetingKey,
        is_trusted: impl FnOnce(&VehicleCertificate) -> bool,
        ephemeral: Secret,
    ) -> Result<Greeted, Unwelcome> {
        let mut noise = noise::start(self.key, handshake_key.0.clone(), ephemeral, None);
        let mut claim = [0; CLAIM_BYTES];
        noise
            .read_message(&self.message, &mut claim)
            .map_err(|_| Unwelcome::Forged)?;
        let certificate = Self::certificate(&noise, &claim).ok_or(Unwelcome::Forged)?;
        // Before message 2, so that a stranger costs two curve operations less than a vehicle.
        if !is_trusted(&certificate) {
            return Err(Unwelcome::Stranger);
        }

        let mut message = [0; MESSAGE_2_BYTES];
        noise
            .write_message(&[], &mut message)
            .map_err(|_| Unwelcome::Forged)?;
        Ok(Greeted {
            key: self.key,
            certificate,
            message,
            transport: noise.get_ciphers().1,
        })
    }

    /// The certificate's key is not sent twice: it is the one that Noise has just authenticated.
    fn certificate(noise: &noise::Handshake, claim: &[u8]) -> Option<VehicleCertificate> {
        let mut fields = Reader(claim);
        Some(VehicleCertificate {
            session: SessionId(fields.u64().ok()?),
            public: PublicKey(noise.get_rs()?),
            issuer: Issuer(fields.array().ok()?),
            signature: fields.array().ok()?,
        })
    }
}

/// The private half of a handshake key, with the curve work that every hello would repeat already done.
pub struct GreetingKey(noise::Key);

impl GreetingKey {
    /// Keep it for as long as the key is in use.
    pub fn new(private: Secret) -> Self {
        Self(noise::Key::private(private))
    }
}

impl fmt::Debug for GreetingKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("GreetingKey(..)")
    }
}

/// Why a hello gets no welcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unwelcome {
    /// Its Noise message does not open.
    #[error("it was altered, or sealed to another handshake key")]
    Forged,
    /// It opens, but no trusted issuer certified the vehicle's key.
    #[error("its certificate was not signed by a key that this group trusts")]
    Stranger,
}

/// A hello from an enrolled vehicle, perhaps replayed, that awaits its shard's answer.
pub struct Greeted {
    /// The vehicle will take its ticket to be of this key's series.
    pub key: KeyId,
    certificate: VehicleCertificate,
    message: [u8; MESSAGE_2_BYTES],
    transport: noise::Transport,
}

impl Greeted {
    /// The session that the certificate lets this vehicle write to.
    pub fn session(&self) -> SessionId {
        self.certificate.session
    }

    /// Its signature has been verified, but only the shard knows whether it has been revoked.
    pub fn certificate(&self) -> &VehicleCertificate {
        &self.certificate
    }

    /// Consumes the handshake, so its key seals only this one message.
    pub fn welcome(mut self, welcome: &Welcome) -> Reply {
        let mut reply = Reply::of(Kind::Welcome).and(&self.message);
        let body_at = reply.len();
        welcome.write(&mut reply);
        let written = reply.len() - body_at;
        reply.put(&[0; WELCOME_BODY_BYTES + Tag::BYTES][written.min(WELCOME_BODY_BYTES)..]);
        self.transport
            .encrypt_in_place(&mut reply.0[body_at..], written.max(WELCOME_BODY_BYTES));
        reply
    }
}

impl fmt::Debug for Greeted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Greeted")
            .field("session", &self.session())
            .finish_non_exhaustive()
    }
}

/// A server's answer to a hello.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Welcome {
    /// A ticket for the session's next generation, which the first packet under it commits.
    Granted(Grant),
    /// The shard cannot give a ticket just now.
    Busy {
        /// The least time to wait before the next hello.
        retry_ms: u16,
        /// What is holding it up.
        reason: BusyReason,
    },
    /// The vehicle has been revoked, or its session given to another key.
    Revoked,
}

impl Welcome {
    // A refusal is written as it is in an ack.
    fn write(&self, out: &mut Reply) {
        match *self {
            Self::Granted(ref grant) => {
                out.put(&[GRANTED]);
                grant.write(out);
            }
            Self::Busy { retry_ms, reason } => Outcome::Busy { retry_ms, reason }.write(out),
            Self::Revoked => Outcome::Revoked.write(out),
        }
    }

    fn read(body: &[u8]) -> Result<Self, Malformed> {
        if let Some(grant) = body.strip_prefix(&[GRANTED]) {
            return Grant::read(&mut Reader(grant)).map(Self::Granted);
        }
        match Outcome::read(&mut Reader(body))? {
            Outcome::Busy { retry_ms, reason } => Ok(Self::Busy { retry_ms, reason }),
            Outcome::Revoked => Ok(Self::Revoked),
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
        // A longer body is room for servers to say more to newer vehicles.
        let length = fields.0.len().clamp(
            WELCOME_BODY_BYTES + Tag::BYTES,
            HELLO_BYTES - 1 - MESSAGE_2_BYTES,
        );
        Ok(Self {
            message,
            body: fields.slice(length)?,
        })
    }

    /// The server's ephemeral key. Two welcomes can share a key and nonce only if they share this.
    pub fn ephemeral(&self) -> PublicKey {
        PublicKey(
            *self
                .message
                .first_chunk()
                .expect("message 2 starts with a key"),
        )
    }
}

/// The vehicle's side of one handshake.
pub struct Initiator {
    /// Sent again as it is when no answer comes, so that a late welcome to any copy still opens.
    pub hello: Hello,
    noise: noise::Handshake,
    own_public: PublicKey,
}

impl Initiator {
    /// Fails if the private key does not answer, or `handshake_key` is a point of low order, which no server's is.
    #[inline(never)] // Firmware's stack is deepest while a caller checks a signature.
    pub fn new(
        credentials: &Credentials<impl PrivateKey>,
        handshake_key: &SignedHandshakeKey,
        ephemeral: Secret,
    ) -> Result<Self, Unreadable> {
        let (key, public) = (handshake_key.id(), handshake_key.public);
        let own_public = credentials.private_key.public_key();
        let own = noise::Key::agreed(&credentials.private_key, own_public, &public)
            .ok_or(Unreadable::Forged)?;
        let mut noise = noise::start(key, own, ephemeral, Some(public));

        let VehicleCertificate {
            session,
            issuer,
            signature,
            ..
        } = &credentials.certificate;
        let claim = Reply::default()
            .and(&session.0.to_be_bytes())
            .and(&issuer.0)
            .and(signature);
        let mut message = [0; MESSAGE_1_BYTES];
        noise
            .write_message(&claim, &mut message)
            .map_err(|_| Unreadable::Forged)?;
        Ok(Self {
            hello: Hello {
                key,
                cookie: Cookie::default(),
                message,
            },
            noise,
            own_public,
        })
    }

    /// Works on a copy of the handshake, so that no altered welcome can use it up. The caller must drop
    /// `self` once it takes a ticket: a replay would otherwise start the same packet numbers again.
    pub fn open(
        &self,
        welcome: &SealedWelcome<'_>,
        private_key: &impl PrivateKey,
    ) -> Result<Welcome, Unreadable> {
        let own = noise::Key::agreed(private_key, self.own_public, &welcome.ephemeral());
        let mut noise = self.noise.clone();
        noise.set_s(own.ok_or(Unreadable::Forged)?);
        noise
            .read_message(welcome.message, &mut [])
            .map_err(|_| Unreadable::Forged)?;
        let mut scratch = Zeroizing::new([0; HELLO_BYTES]);
        let body = &mut scratch[..welcome.body.len() - Tag::BYTES];
        noise
            .get_ciphers()
            .1
            .decrypt(welcome.body, body)
            .map_err(|()| Unreadable::Forged)?;
        Ok(Welcome::read(body)?)
    }
}
