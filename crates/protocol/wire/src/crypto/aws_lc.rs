//! For servers and anything else with an operating system.

use std::sync::Arc;

use aws_lc_rs::{
    aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey},
    agreement::{self, PrivateKey, X25519},
    signature::{self, ED25519},
};

pub(crate) fn seal(key: &[u8; 32], nonce: [u8; 12], header: &[u8], body: &mut [u8]) -> [u8; 16] {
    let tag = cipher(key)
        .seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(header), body)
        .expect("a datagram is far below the cipher's limit");
    tag.as_ref()
        .try_into()
        .expect("the cipher's tag is 16 bytes")
}

pub(crate) fn open<'a>(
    key: &[u8; 32],
    nonce: [u8; 12],
    header: &[u8],
    body_and_tag: &'a mut [u8],
) -> Option<&'a [u8]> {
    let nonce = Nonce::assume_unique_for_key(nonce);
    Some(
        cipher(key)
            .open_in_place(nonce, Aad::from(header), body_and_tag)
            .ok()?,
    )
}

/// Set up for each datagram: a server keeps nothing between a session's packets.
fn cipher(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, key).expect("the key is 32 bytes"))
}

/// The library works out the public half whenever it is handed a private key.
/// So a key that is used several times is handed over once.
#[derive(Clone)]
pub(crate) struct KeyPair(Arc<PrivateKey>);

impl KeyPair {
    pub fn new(private: &[u8; 32]) -> Self {
        let key = PrivateKey::from_private_key(&X25519, private);
        Self(Arc::new(key.expect("any 32 bytes are a key")))
    }

    pub fn public_key(&self) -> [u8; 32] {
        let public = self
            .0
            .compute_public_key()
            .expect("an X25519 key has a public half");
        public
            .as_ref()
            .try_into()
            .expect("an X25519 key is 32 bytes")
    }

    /// `None` if `public` is a point of low order.
    pub fn agree(&self, public: &[u8; 32]) -> Option<[u8; 32]> {
        let public = agreement::UnparsedPublicKey::new(&X25519, public);
        agreement::agree(&self.0, public, (), |shared| {
            shared.try_into().map_err(drop)
        })
        .ok()
    }
}

pub(crate) fn public_key(private: &[u8; 32]) -> [u8; 32] {
    KeyPair::new(private).public_key()
}

pub(crate) fn agree(private: &[u8; 32], public: &[u8; 32]) -> Option<[u8; 32]> {
    KeyPair::new(private).agree(public)
}

pub(crate) fn verify(public: &[u8; 32], claim: &[u8], signature: &[u8; 64]) -> bool {
    signature::UnparsedPublicKey::new(&ED25519, public)
        .verify(claim, signature)
        .is_ok()
}
