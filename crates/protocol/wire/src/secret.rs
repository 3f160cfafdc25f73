//! Key material, and the one cipher that seals everything.

use core::fmt;

use rand_core::CryptoRng;
use subtle::ConstantTimeEq;
use zeroize::ZeroizeOnDrop;

use crate::{Malformed, Tag, crypto};

/// 32 secret bytes: wiped on drop, left out of `Debug`, and with no default value.
#[derive(Clone, Eq, ZeroizeOnDrop)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(transparent)
)]
pub struct Secret(
    #[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))] pub(crate) [u8; 32],
);

/// Why a sealed message could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// Its tag does not verify.
    #[error("it was altered, or sealed under another key")]
    Forged,
    /// The sender has the key, but broke the format.
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

impl Secret {
    /// Wiping any other copy of `bytes` is the caller's job.
    pub fn new(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// A new key.
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        let mut secret = Self([0; 32]);
        rng.fill_bytes(&mut secret.0);
        secret
    }

    /// The raw bytes, for a cipher or a key derivation. They must never be logged.
    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    pub(crate) fn seal(&self, nonce: [u8; 12], header: &[u8], body: &mut [u8]) -> Tag {
        Tag(crypto::seal(&self.0, nonce, header, body))
    }

    /// Decrypts into `scratch`, since a failure destroys the text and the caller may try another key.
    pub(crate) fn open<'b>(
        &self,
        nonce: [u8; 12],
        header: &[u8],
        body_and_tag: &[u8],
        scratch: &'b mut [u8],
    ) -> Result<&'b [u8], Unreadable> {
        let text = scratch
            .get_mut(..body_and_tag.len())
            .ok_or(Malformed::Oversized)?;
        text.copy_from_slice(body_and_tag);
        crypto::open(&self.0, nonce, header, text).ok_or(Unreadable::Forged)
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
