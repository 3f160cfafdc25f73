//! `wrenfield_credentials`: bytes alone, so that a factory can write it to flash as it is.

use wire::{
    BadCredentials, CredentialsVersion, Issuer, Pass, PublicKey, Secret, SessionId,
    SignedHandshakeKey, VehicleCertificate,
};

use crate::{platform::Platform, private_key::Key};

#[repr(C)]
pub struct Credentials {
    private_key: [u8; 32],
    public_key: [u8; 32],
    session: [u8; 8],
    issuer: [u8; 4],
    signature: [u8; 64],
    handshake_key: [u8; SignedHandshakeKey::BYTES],
    pass: [u8; 8],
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
            handshake_key: SignedHandshakeKey::from_bytes(&self.handshake_key),
            pass: Pass(self.pass),
        };
        credentials.check().map(|()| credentials)
    }
}
