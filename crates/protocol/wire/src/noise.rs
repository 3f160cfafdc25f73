//! `Noise_IK_25519_AESGCMSIV_SHA256`: gives the `noise-protocol` crate our primitives.
//!
//! Noise itself names AES-GCM. Using the cipher of packets here too spares firmware a second one.

use noise_protocol::{Cipher, CipherState, DH, HandshakeState, Hash, U8Array, patterns};
use sha2::Digest;

use crate::{KeyId, PrivateKey, PublicKey, Secret, Tag, crypto};

pub(crate) type Handshake = HandshakeState<X25519, AesGcmSiv, Sha256>;
pub(crate) type Transport = CipherState<AesGcmSiv>;

/// Starts one side of one handshake. Only the initiator knows its `peer`.
pub(crate) fn start(key: KeyId, own: Key, ephemeral: Secret, peer: Option<PublicKey>) -> Handshake {
    let mut prologue = *b"wrenfield 3??????";
    prologue[11..].copy_from_slice(&key.to_bytes());
    let (ephemeral, peer) = (Key::private(ephemeral), peer.map(|peer| peer.0));
    Handshake::new(
        patterns::noise_ik(),
        peer.is_some(),
        prologue,
        Some(own),
        Some(ephemeral),
        peer,
        None,
    )
}

/// The library's view of a key, so that every one that it holds is wiped on drop.
impl U8Array for Secret {
    fn new() -> Self {
        Self::new_with(0)
    }

    fn new_with(byte: u8) -> Self {
        Secret::new([byte; 32])
    }

    fn from_slice(bytes: &[u8]) -> Self {
        Secret::new(bytes.try_into().expect("every key is 32 bytes"))
    }

    fn len() -> usize {
        32
    }

    fn as_slice(&self) -> &[u8] {
        self.expose()
    }

    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

/// One side's X25519 key.
#[derive(Clone)]
pub(crate) enum Key {
    Private(Secret),
    /// The same, with the work that each use would repeat already done.
    #[cfg(feature = "std")]
    Pair(Secret, crypto::KeyPair),
    /// Stands in, for one message, for a key that we cannot read. In each message of IK the initiator's
    /// static key meets just one other, so what they agree on can be worked out beforehand.
    Agreed {
        public: PublicKey,
        shared: Secret,
    },
}

impl Key {
    #[cfg(feature = "std")]
    pub fn private(secret: Secret) -> Self {
        let pair = crypto::KeyPair::new(secret.expose());
        Self::Pair(secret, pair)
    }

    #[cfg(not(feature = "std"))]
    pub fn private(secret: Secret) -> Self {
        Self::Private(secret)
    }

    pub fn agreed(own: &impl PrivateKey, public: PublicKey, peer: &PublicKey) -> Option<Self> {
        // Zeros come from a point of low order, which a secure element may not refuse.
        let shared = own
            .agree(peer)
            .filter(|shared| *shared != Secret::new([0; 32]))?;
        Some(Self::Agreed { public, shared })
    }
}

impl U8Array for Key {
    fn new() -> Self {
        Self::new_with(0)
    }

    fn new_with(byte: u8) -> Self {
        Self::Private(Secret::new_with(byte))
    }

    fn from_slice(bytes: &[u8]) -> Self {
        Self::Private(Secret::from_slice(bytes))
    }

    fn len() -> usize {
        32
    }

    fn as_slice(&self) -> &[u8] {
        match self {
            Self::Private(secret) | Self::Agreed { shared: secret, .. } => secret.expose(),
            #[cfg(feature = "std")]
            Self::Pair(secret, _) => secret.expose(),
        }
    }

    fn as_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Private(secret) | Self::Agreed { shared: secret, .. } => &mut secret.0,
            #[cfg(feature = "std")]
            Self::Pair(..) => unreachable!("the library changes no key that it is given"),
        }
    }

    fn clone(&self) -> Self {
        Clone::clone(self)
    }
}

pub(crate) enum X25519 {}

impl DH for X25519 {
    type Key = Key;
    type Pubkey = [u8; 32];
    type Output = Secret;

    fn name() -> &'static str {
        "25519"
    }

    fn genkey() -> Key {
        unreachable!("`start` supplies the ephemeral key")
    }

    fn pubkey(own: &Key) -> [u8; 32] {
        match own {
            Key::Private(private) => private.public_key().0,
            #[cfg(feature = "std")]
            Key::Pair(_, pair) => pair.public_key(),
            Key::Agreed { public, .. } => public.0,
        }
    }

    fn dh(own: &Key, peer: &[u8; 32]) -> Result<Secret, ()> {
        match own {
            Key::Private(private) => private.agree(&PublicKey(*peer)).ok_or(()),
            #[cfg(feature = "std")]
            Key::Pair(_, pair) => pair.agree(peer).map(Secret::new).ok_or(()),
            Key::Agreed { shared, .. } => Ok(Clone::clone(shared)),
        }
    }
}

pub(crate) enum AesGcmSiv {}

/// As for AES-GCM in section 12.4 of the Noise specification: four zero bytes, then the counter.
fn nonce(counter: u64) -> [u8; 12] {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    nonce
}

impl Cipher for AesGcmSiv {
    type Key = Secret;

    fn name() -> &'static str {
        "AESGCMSIV"
    }

    fn encrypt(key: &Secret, counter: u64, header: &[u8], plain: &[u8], out: &mut [u8]) {
        out[..plain.len()].copy_from_slice(plain);
        Self::encrypt_in_place(key, counter, header, out, plain.len());
    }

    fn encrypt_in_place(
        key: &Secret,
        counter: u64,
        header: &[u8],
        text: &mut [u8],
        length: usize,
    ) -> usize {
        let tag = key.seal(nonce(counter), header, &mut text[..length]);
        text[length..length + Tag::BYTES].copy_from_slice(&tag.0);
        length + Tag::BYTES
    }

    fn decrypt(
        key: &Secret,
        counter: u64,
        header: &[u8],
        sealed: &[u8],
        out: &mut [u8],
    ) -> Result<(), ()> {
        let mut scratch = zeroize::Zeroizing::new([0; crate::HELLO_BYTES]);
        out.copy_from_slice(
            key.open(nonce(counter), header, sealed, &mut *scratch)
                .map_err(drop)?,
        );
        Ok(())
    }

    fn decrypt_in_place(
        key: &Secret,
        counter: u64,
        header: &[u8],
        text: &mut [u8],
        length: usize,
    ) -> Result<usize, ()> {
        crypto::open(key.expose(), nonce(counter), header, &mut text[..length])
            .map(<[u8]>::len)
            .ok_or(())
    }
}

#[derive(Default)]
pub(crate) struct Sha256(sha2::Sha256);

impl Hash for Sha256 {
    type Block = [u8; 64];
    type Output = Secret;

    fn name() -> &'static str {
        "SHA256"
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self) -> Secret {
        Secret::new(self.0.finalize_reset().into())
    }
}
