//! Key material, and the one cipher that seals packets and acks.

use std::fmt;

use aws_lc_rs::{
    aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey},
    constant_time,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use crate::{Malformed, Tag, hex_bytes};

/// 32 secret bytes: wiped on drop, left out of `Debug`, and with no default value.
#[derive(Clone, Eq, ZeroizeOnDrop, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Secret(#[serde(with = "hex_bytes")] [u8; 32]);

/// Why a sealed message could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    #[error("it was altered, or sealed under another key")]
    Forged,
    /// The sender has the key, but broke the format.
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

impl Secret {
    pub fn new(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    pub(crate) fn seal(&self, nonce: [u8; 12], header: &[u8], body: &mut [u8]) -> Tag {
        let tag = self
            .cipher()
            .seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), Aad::from(header), body)
            .expect("a datagram is far below the cipher's limit");
        Tag(tag.as_ref().try_into().expect("the cipher's tag is 16 bytes"))
    }

    /// Decrypts into `scratch`, since a failure destroys the text and the caller may try another key.
    pub(crate) fn open<'b>(
        &self,
        nonce: [u8; 12],
        header: &[u8],
        body_and_tag: &[u8],
        scratch: &'b mut [u8],
    ) -> Result<&'b [u8], Unreadable> {
        let text = scratch.get_mut(..body_and_tag.len()).ok_or(Malformed::Oversized)?;
        text.copy_from_slice(body_and_tag);
        match self.cipher().open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(header), text) {
            Ok(body) => Ok(body),
            Err(_) => Err(Unreadable::Forged),
        }
    }

    /// Set up for each datagram: a server keeps nothing between a session's packets.
    fn cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM_SIV, &self.0).expect("the key is 32 bytes"))
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        constant_time::verify_slices_are_equal(&self.0, &other.0).is_ok()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
