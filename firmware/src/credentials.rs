//! `wrenfield_credentials`: bytes alone, so that a factory can write it to flash as it is.

use wire::{
    CredentialsVersion, Issuer, PublicKey, RootPublic, Secret, SessionId, SignedHandshakeKey,
    VehicleCertificate,
};

#[repr(C)]
pub struct Credentials {
    private_key: [u8; 32],
    session: [u8; 8],
    issuer: [u8; 4],
    signature: [u8; 64],
    root: [u8; 32],
    handshake_series: u8,
    handshake_public: [u8; 32],
    handshake_signature: [u8; 64],
}

impl From<&Credentials> for wire::Credentials {
    fn from(given: &Credentials) -> Self {
        let private_key = Secret::new(given.private_key);
        Self {
            version: CredentialsVersion,
            certificate: VehicleCertificate {
                session: SessionId(u64::from_be_bytes(given.session)),
                public: PublicKey::of(&private_key),
                issuer: Issuer(given.issuer),
                signature: given.signature,
            },
            private_key,
            root: RootPublic(given.root),
            handshake_key: SignedHandshakeKey {
                series: given.handshake_series,
                public: PublicKey(given.handshake_public),
                signature: given.handshake_signature,
            },
        }
    }
}
