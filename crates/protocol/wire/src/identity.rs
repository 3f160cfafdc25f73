//! Who is who: the offline root key, and the certificates that it gives vehicles.

use core::num::NonZeroU64;

use arrayvec::ArrayVec;
use sha2::{Digest, Sha256};

use crate::{Secret, SessionId, crypto};

/// The label keeps its signature from passing for one of another kind.
pub(crate) fn vehicle_claim(session: SessionId, public: PublicKey) -> ArrayVec<u8, 64> {
    b"wrenfield 3 vehicle"
        .iter()
        .copied()
        .chain(session.0.to_be_bytes())
        .chain(public.0)
        .collect()
}

/// What vehicles and servers trust.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(transparent)
)]
pub struct RootPublic(#[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))] pub [u8; 32]);

impl RootPublic {
    pub(crate) fn verify(&self, claim: &[u8], signature: &[u8; 64]) -> Result<(), Untrusted> {
        crypto::verify(&self.0, claim, signature)
            .then_some(())
            .ok_or(Untrusted)
    }

    /// How a certificate names this key as its signer.
    pub fn issuer(&self) -> Issuer {
        Issuer(*self.0.first_chunk().expect("a key is 32 bytes"))
    }
}

/// The first four bytes of the key that signed a certificate. Servers hold the keys that may sign, since
/// a hello with a whole chain would not fit a narrow path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(transparent)
)]
pub struct Issuer(#[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))] pub [u8; 4]);

impl Issuer {
    /// How the same key is named in a certificate whose session may have been given to another vehicle too. Servers take
    /// such a one only once it is registered. It guards against mistakes, not against its holder, so it is not signed.
    #[must_use]
    pub fn provisional(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }
}

/// A signature does not verify under the key that should have made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it was not signed by this group's root key")]
pub struct Untrusted;

/// An X25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(transparent)
)]
pub struct PublicKey(#[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))] pub [u8; 32]);

impl PublicKey {
    /// Derives it from a private key in memory.
    pub fn of(private_key: &Secret) -> Self {
        Self(crypto::public_key(private_key.expose()))
    }
}

/// Stands for one session's public key in its shard's state. The session is hashed too, so a search for a
/// second key costs 2^64 tries however large the fleet is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct Fingerprint(pub NonZeroU64);

impl Fingerprint {
    /// The same key gives another fingerprint in another session.
    pub fn of(session: SessionId, public: PublicKey) -> Self {
        let hash = Sha256::digest(vehicle_claim(session, public));
        let first = u64::from_be_bytes(*hash.first_chunk().expect("SHA-256 gives 32 bytes"));
        Self(NonZeroU64::new(first).unwrap_or(NonZeroU64::MAX))
    }
}

/// The root's word that the holder of this key may write to this session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(
    feature = "std",
    derive(serde::Serialize, serde::Deserialize),
    serde(deny_unknown_fields)
)]
pub struct VehicleCertificate {
    /// The only session that the holder may write to.
    pub session: SessionId,
    /// The vehicle's static key in the handshake.
    pub public: PublicKey,
    /// The root, or an enroller that the root has certified.
    pub issuer: Issuer,
    /// Ed25519, by the issuer, over the session and the key.
    #[cfg_attr(feature = "std", serde(with = "crate::hex_bytes"))]
    pub signature: [u8; 64],
}

impl VehicleCertificate {
    /// Checks that `root` signed it. Whether it has since been revoked is for the session's shard to say.
    pub fn verify(&self, root: &RootPublic) -> Result<(), Untrusted> {
        root.verify(&vehicle_claim(self.session, self.public), &self.signature)
    }
}
