//! `wrenfield_credentials`: bytes alone, so that a factory can write it to flash as it is.

use wire::{
    BadCredentials, CredentialsVersion, Issuer, PublicKey, RootPublic, Secret, SessionId, SignedHandshakeKey,
    VehicleCertificate,
};

use crate::{platform::Platform, private_key::Key};

#[repr(C)]
pub struct Credentials {
    private_key: [u8; 32],
    public_key: [u8; 32],
    session: [u8; 8],
    issuer: [u8; 4],
    signature: [u8; 64],
    root: [u8; 32],
    handshake_series: u8,
    handshake_public: [u8; 32],
    handshake_signature: [u8; 64],
}

impl Credentials {
    pub fn checked(&self, platform: &Platform) -> Result<wire::Credentials<Key>, BadCredentials> {
        let public = PublicKey(self.public_key);
        let private_key = match platform.secure_element() {
            Some(element) => Key::in_element(element, public),
            None => Key::InMemory(Secret::new(self.private_key)),
        };
        let credentials = wire::Credentials {
            version: CredentialsVersion,
            certificate: VehicleCertificate {
                session: SessionId(u64::from_be_bytes(self.session)),
                public,
                issuer: Issuer(self.issuer),
                signature: self.signature,
            },
            private_key,
            root: RootPublic(self.root),
            handshake_key: SignedHandshakeKey {
                series: self.handshake_series,
                public: PublicKey(self.handshake_public),
                signature: self.handshake_signature,
            },
        };
        credentials.check().map(|()| credentials)
    }
}
