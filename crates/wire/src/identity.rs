//! Who is who: the offline root key, and the two things that it signs for the handshake.

use std::num::NonZeroU64;

use aws_lc_rs::{
    digest::{SHA256, digest},
    signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey},
};
use serde::{Deserialize, Serialize};

use crate::{Malformed, Secret, SessionId, VERSION, hex_bytes, noise::KeyExchange, reader::Reader};

/// The group's Ed25519 root. No server holds it.
pub struct RootKey(Ed25519KeyPair);

impl RootKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    pub fn public(&self) -> RootPublic {
        RootPublic(self.0.public_key().as_ref().try_into().expect("an Ed25519 key is 32 bytes"))
    }

    /// Needs only the public key, so the private one need never leave the vehicle.
    pub fn certify_vehicle(&self, session: SessionId, public: PublicKey) -> VehicleCertificate {
        VehicleCertificate { session, public, signature: self.sign(&vehicle_claim(session, public)) }
    }

    pub fn sign_handshake_key(&self, series: u8, public: PublicKey) -> SignedHandshakeKey {
        SignedHandshakeKey { series, public, signature: self.sign(&handshake_claim(series, public)) }
    }

    /// Certifies `private_key`, and bundles it with all else that its vehicle needs.
    pub fn enroll(
        &self,
        session: SessionId,
        private_key: Secret,
        handshake_key: SignedHandshakeKey,
    ) -> Credentials {
        let certificate = self.certify_vehicle(session, PublicKey::of(&private_key));
        Credentials {
            version: CredentialsVersion,
            private_key,
            certificate,
            root: self.public(),
            handshake_key,
        }
    }

    fn sign(&self, claim: &[u8]) -> [u8; 64] {
        self.0.sign(claim).as_ref().try_into().expect("an Ed25519 signature is 64 bytes")
    }
}

// The labels keep one kind of signature from passing for the other, or for an X.509 certificate's.
fn vehicle_claim(session: SessionId, public: PublicKey) -> Vec<u8> {
    [b"wrenfield 1 vehicle".as_slice(), &session.0.to_be_bytes(), &public.0].concat()
}

fn handshake_claim(series: u8, public: PublicKey) -> Vec<u8> {
    [b"wrenfield 1 handshake key".as_slice(), &[series], &public.0].concat()
}

/// What vehicles and servers trust.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RootPublic(#[serde(with = "hex_bytes")] pub [u8; 32]);

impl RootPublic {
    fn verify(&self, claim: &[u8], signature: &[u8; 64]) -> Result<(), Untrusted> {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(claim, signature).map_err(|_| Untrusted)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it was not signed by this group's root key")]
pub struct Untrusted;

/// An X25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PublicKey(#[serde(with = "hex_bytes")] pub [u8; 32]);

impl PublicKey {
    pub fn of(private_key: &Secret) -> Self {
        KeyExchange::new(private_key.clone()).public
    }
}

/// Stands for one session's public key in its shard's state. The session is hashed too, so a search for a
/// second key costs 2^64 tries however large the fleet is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub NonZeroU64);

impl Fingerprint {
    pub fn of(session: SessionId, public: PublicKey) -> Self {
        let hash = digest(&SHA256, &vehicle_claim(session, public));
        let first = u64::from_be_bytes(*hash.as_ref().first_chunk().expect("SHA-256 gives 32 bytes"));
        Self(NonZeroU64::new(first).unwrap_or(NonZeroU64::MAX))
    }
}

/// The root's word that the holder of this key may write to this session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VehicleCertificate {
    pub session: SessionId,
    pub public: PublicKey,
    #[serde(with = "hex_bytes")]
    pub signature: [u8; 64],
}

impl VehicleCertificate {
    pub fn verify(&self, root: &RootPublic) -> Result<(), Untrusted> {
        root.verify(&vehicle_claim(self.session, self.public), &self.signature)
    }
}

/// The root's word that every server answers hellos with this key during this series.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedHandshakeKey {
    pub series: u8,
    pub public: PublicKey,
    #[serde(with = "hex_bytes")]
    pub signature: [u8; 64],
}

impl SignedHandshakeKey {
    pub fn verify(&self, root: &RootPublic) -> Result<(), Untrusted> {
        root.verify(&handshake_claim(self.series, self.public), &self.signature)
    }

    pub(crate) fn read(fields: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { series: fields.u8()?, public: PublicKey(fields.array()?), signature: fields.array()? })
    }
}

/// All that a vehicle is given at enrolment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    pub version: CredentialsVersion,
    pub private_key: Secret,
    pub certificate: VehicleCertificate,
    pub root: RootPublic,
    /// The group's handshake key at enrolment. The vehicle learns later ones from the servers.
    pub handshake_key: SignedHandshakeKey,
}

impl Credentials {
    pub fn session(&self) -> SessionId {
        self.certificate.session
    }
}

/// Written as the protocol's version, and read from no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub struct CredentialsVersion;

impl From<CredentialsVersion> for u8 {
    fn from(_: CredentialsVersion) -> Self {
        VERSION
    }
}

impl TryFrom<u8> for CredentialsVersion {
    type Error = String;

    fn try_from(version: u8) -> Result<Self, String> {
        (version == VERSION).then_some(Self).ok_or_else(|| {
            format!("these credentials are of version {version}, and this program knows only {VERSION}")
        })
    }
}
