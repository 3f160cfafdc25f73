//! `Noise_IK_25519_AESGCMSIV_SHA256`: gives the `noise-protocol` crate our primitives.
//!
//! Noise itself names AES-GCM. Using the cipher of packets here too spares firmware a second one.

use noise_protocol::{Cipher, CipherState, DH, HandshakeState, Hash, U8Array, patterns};
use sha2::Digest;

use crate::{PublicKey, Secret, Tag, crypto};

pub(crate) type Handshake = HandshakeState<X25519, AesGcmSiv, Sha256>;
pub(crate) type Transport = CipherState<AesGcmSiv>;

/// Starts one side of one handshake. Only the initiator knows its `peer`.
pub(crate) fn start(series: u8, private: &Secret, ephemeral: Secret, peer: Option<PublicKey>) -> Handshake {
    let mut prologue = *b"wrenfield 2?";
    prologue[11] = series;
    let (private, peer) = (Clone::clone(private), peer.map(|peer| peer.0));
    Handshake::new(patterns::noise_ik(), peer.is_some(), prologue, Some(private), Some(ephemeral), peer, None)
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

pub(crate) enum X25519 {}

impl DH for X25519 {
    type Key = Secret;
    type Pubkey = [u8; 32];
    type Output = Secret;

    fn name() -> &'static str {
        "25519"
    }

    fn genkey() -> Secret {
        unreachable!("`start` supplies the ephemeral key")
    }

    fn pubkey(private: &Secret) -> [u8; 32] {
        crypto::public_key(private.expose())
    }

    fn dh(private: &Secret, public: &[u8; 32]) -> Result<Secret, ()> {
        crypto::agree(private.expose(), public).map(Secret::new).ok_or(())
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

    fn encrypt_in_place(key: &Secret, counter: u64, header: &[u8], text: &mut [u8], length: usize) -> usize {
        let tag = key.seal(nonce(counter), header, &mut text[..length]);
        text[length..length + Tag::BYTES].copy_from_slice(&tag.0);
        length + Tag::BYTES
    }

    fn decrypt(key: &Secret, counter: u64, header: &[u8], sealed: &[u8], out: &mut [u8]) -> Result<(), ()> {
        let mut scratch = zeroize::Zeroizing::new([0; crate::HELLO_BYTES]);
        out.copy_from_slice(key.open(nonce(counter), header, sealed, &mut *scratch).map_err(drop)?);
        Ok(())
    }

    fn decrypt_in_place(
        key: &Secret,
        counter: u64,
        header: &[u8],
        text: &mut [u8],
        length: usize,
    ) -> Result<usize, ()> {
        crypto::open(key.expose(), nonce(counter), header, &mut text[..length]).map(<[u8]>::len).ok_or(())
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
