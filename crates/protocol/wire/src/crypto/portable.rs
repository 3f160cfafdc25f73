//! For firmware: plain Rust, with no heap and no precomputed tables.

use aes_gcm_siv::{AeadInOut, Aes256GcmSiv, KeyInit};
use ed25519_dalek::{Signature, Verifier, VerifyingKey};
use subtle::ConstantTimeEq;
use x25519_dalek::{X25519_BASEPOINT_BYTES, x25519};

pub(crate) fn seal(key: &[u8; 32], nonce: [u8; 12], header: &[u8], body: &mut [u8]) -> [u8; 16] {
    let tag =
        Aes256GcmSiv::new(key.into()).encrypt_inout_detached(&nonce.into(), header, body.into());
    tag.expect("a datagram is far below the cipher's limit")
        .into()
}

pub(crate) fn open<'a>(
    key: &[u8; 32],
    nonce: [u8; 12],
    header: &[u8],
    body_and_tag: &'a mut [u8],
) -> Option<&'a [u8]> {
    let (body, tag) = body_and_tag.split_last_chunk_mut::<16>()?;
    let cipher = Aes256GcmSiv::new(key.into());
    cipher
        .decrypt_inout_detached(&nonce.into(), header, (&mut *body).into(), &(*tag).into())
        .ok()?;
    Some(body)
}

pub(crate) fn public_key(private: &[u8; 32]) -> [u8; 32] {
    x25519(*private, X25519_BASEPOINT_BYTES)
}

/// `None` if `public` is a point of low order.
pub(crate) fn agree(private: &[u8; 32], public: &[u8; 32]) -> Option<[u8; 32]> {
    Some(x25519(*private, *public)).filter(|shared| shared.ct_ne(&[0; 32]).into())
}

pub(crate) fn verify(public: &[u8; 32], claim: &[u8], signature: &[u8; 64]) -> bool {
    VerifyingKey::from_bytes(public)
        .is_ok_and(|key| key.verify(claim, &Signature::from_bytes(signature)).is_ok())
}
