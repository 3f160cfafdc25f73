//! The signing side of [`identity`](crate::identity), and the root's statements to servers. No vehicle needs these.

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};

use crate::{
    CommandDigest, CommandSignature, Credentials, CredentialsVersion, KeyId, PublicKey, RootPublic,
    Secret, SessionId, SignedHandshakeKey, Untrusted, VehicleCertificate, command::STATEMENT_LABEL,
    crypto, identity::vehicle_claim,
};

/// The group's Ed25519 root. No server holds it.
pub struct RootKey(Ed25519KeyPair);

impl RootKey {
    /// The same seed always gives the same key.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed"))
    }

    /// What vehicles and servers verify its signatures with.
    pub fn public(&self) -> RootPublic {
        RootPublic(
            self.0
                .public_key()
                .as_ref()
                .try_into()
                .expect("an Ed25519 key is 32 bytes"),
        )
    }

    /// Needs only the public key, so the private one need never leave the vehicle.
    pub fn certify_vehicle(&self, session: SessionId, public: PublicKey) -> VehicleCertificate {
        let signature = self.sign(&vehicle_claim(session, public));
        VehicleCertificate {
            session,
            public,
            issuer: self.public().issuer(),
            signature,
        }
    }

    /// Vouches for `public` as the servers' handshake key, and names the only root that may take over.
    pub fn sign_handshake_key(
        &self,
        id: KeyId,
        public: PublicKey,
        successor: RootPublic,
    ) -> SignedHandshakeKey {
        let KeyId { series, date } = id;
        let key = SignedHandshakeKey {
            series,
            date,
            public,
            root: self.public(),
            successor,
            signature: [0; _],
        };
        SignedHandshakeKey {
            signature: self.sign(&key.claim()),
            ..key
        }
    }

    /// Signs `key` again, as a statement. Servers then begin a series with it, but no vehicle will move to it.
    pub fn sign_for_servers_only(&self, key: SignedHandshakeKey) -> SignedHandshakeKey {
        SignedHandshakeKey {
            signature: self.sign_statement(&key.claim_to_servers()).0,
            ..key
        }
    }

    /// Certifies `private_key`, and bundles it with all else that its vehicle needs, except a pass.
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
            handshake_key,
            pass: Default::default(),
        }
    }

    /// With a sender's key in place of the root's: signs a command for one vehicle.
    pub fn sign_command(&self, command: &CommandDigest, session: SessionId) -> CommandSignature {
        CommandSignature(self.sign(&command.claim(session)))
    }

    /// For what servers read. Of these, vehicles read only the record of a command's sender.
    pub fn sign_statement(&self, statement: &[u8]) -> Signature {
        Signature(self.sign(&[STATEMENT_LABEL, statement].concat()))
    }

    pub(crate) fn sign(&self, claim: &[u8]) -> [u8; 64] {
        self.0
            .sign(claim)
            .as_ref()
            .try_into()
            .expect("an Ed25519 signature is 64 bytes")
    }
}

impl SignedHandshakeKey {
    /// Whether its `root` has signed it [for servers only](RootKey::sign_for_servers_only).
    pub fn is_for_servers_only(&self) -> bool {
        let signature = Signature(self.signature);
        (self
            .root
            .verify_statement(&self.claim_to_servers(), &signature))
        .is_ok()
    }

    /// As [`Self::verify_after`], but as a server sees it.
    pub fn may_begin_a_series_after(&self, trusted: &Self) -> bool {
        self.verify_after(trusted).is_ok()
            || self.signer_after(trusted) == Some(&self.root) && self.is_for_servers_only()
    }

    /// Other statements begin with the length of their kind, or with another label.
    fn claim_to_servers(&self) -> Vec<u8> {
        [&b"\0servers only"[..], &self.claim()].concat()
    }
}

/// The root's Ed25519 signature on a statement to servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(transparent)]
pub struct Signature(#[serde(with = "crate::hex_bytes")] pub [u8; 64]);

impl RootPublic {
    /// Checks a signature that [`RootKey`] made on a statement. No other kind of signature passes.
    pub fn verify_statement(
        &self,
        statement: &[u8],
        signature: &Signature,
    ) -> Result<(), Untrusted> {
        crypto::verify(
            &self.0,
            &[STATEMENT_LABEL, statement].concat(),
            &signature.0,
        )
        .then_some(())
        .ok_or(Untrusted)
    }
}
