//! Makes vehicles' credentials in memory, with no state, so that any number of threads can share it.

use std::collections::BTreeMap;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use directory::{Bucket, Layout, SiteId};
use keys::PassKey;
use serde::{Deserialize, Serialize};
use wire::{
    Credentials, CredentialsVersion, Pass, Prefix, PublicKey, RootKey, Secret, SessionId,
    SignedHandshakeKey, VehicleCertificate,
};

use crate::{Error, Name, root::Root};

pub struct Enroller {
    /// The root's key, or a delegate's.
    signer: RootKey,
    handshake_key: SignedHandshakeKey,
    pass_key: PassKey,
    prefixes_near: BTreeMap<SiteId, Vec<Prefix>>,
    /// What simulated vehicles' private keys are derived from.
    simulation_secret: Secret,
    /// See [`wire::Issuer::provisional`].
    pub(crate) is_provisional: bool,
}

/// [`Credentials`] without `private_key`, for a vehicle that made its own key and adds it itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct PublicCredentials {
    version: CredentialsVersion,
    pub(crate) certificate: VehicleCertificate,
    handshake_key: SignedHandshakeKey,
    #[serde(default)]
    pass: Pass,
}

impl Enroller {
    pub(crate) fn of_root(
        root: &Root,
        simulation_secret: Secret,
        handshake_key: SignedHandshakeKey,
        pass_key: PassKey,
        layout: &Layout,
    ) -> Self {
        Self {
            simulation_secret,
            ..Self::new(root.for_handshakes(), handshake_key, pass_key, layout)
        }
    }

    pub(crate) fn new(
        signer: RootKey,
        handshake_key: SignedHandshakeKey,
        pass_key: PassKey,
        layout: &Layout,
    ) -> Self {
        Self {
            signer,
            handshake_key,
            pass_key,
            prefixes_near: layout
                .sites
                .keys()
                .map(|&site| {
                    (
                        site,
                        layout
                            .roots_near(site)
                            .iter()
                            .map(|root| root.prefix())
                            .collect(),
                    )
                })
                .collect(),
            simulation_secret: Secret::random(&mut rand::rng()),
            is_provisional: false,
        }
    }

    /// The first choice of session for `name`, in one of the shards homed nearest to `home`.
    ///
    /// # Panics
    /// If `home` is not one of the group's sites.
    pub fn session(&self, name: &str, home: SiteId) -> SessionId {
        let near = self
            .prefixes_near
            .get(&home)
            .unwrap_or_else(|| panic!("the group has no site {home}"));
        let within_shard = SessionId::of_name(Prefix(0), name).0;
        // Not by the low bits, which divide a shard when it splits. Among two roots, all of one's would be odd.
        let nth = (within_shard >> Bucket::MAX_DEPTH) % near.len() as u64;
        SessionId::new(near[nth as usize], within_shard)
    }

    /// Credentials for a simulated vehicle. They are the same each time, wherever the root key is, so
    /// 2 million of them need no storage. No ledger is asked: the caller keeps its names apart.
    pub fn derive(&self, name: &str, home: SiteId) -> Credentials {
        self.derive_for(self.session(name, home))
    }

    pub(crate) fn derive_for(&self, session: SessionId) -> Credentials {
        let private_key =
            blake3::keyed_hash(self.simulation_secret.expose(), &session.0.to_be_bytes());
        self.credentials(session, Secret::new(private_key.into()))
    }

    pub(crate) fn certify(&self, session: SessionId, public: PublicKey) -> PublicCredentials {
        let certificate = self.marked(self.signer.certify_vehicle(session, public));
        PublicCredentials {
            version: CredentialsVersion,
            certificate,
            handshake_key: self.handshake_key,
            pass: self.pass_key.pass_for(session),
        }
    }

    pub(crate) fn credentials(&self, session: SessionId, private_key: Secret) -> Credentials {
        let credentials = self.signer.enroll(session, private_key, self.handshake_key);
        Credentials {
            pass: self.pass_key.pass_for(session),
            certificate: self.marked(credentials.certificate),
            ..credentials
        }
    }

    fn marked(&self, mut certificate: VehicleCertificate) -> VehicleCertificate {
        if self.is_provisional {
            certificate.issuer = certificate.issuer.provisional();
        }
        certificate
    }
}

/// Every private key agrees on zero with a point of low order, and X25519 then fails (RFC 7748, section 6.1).
/// So one trial finds all such points, however they are encoded.
pub(crate) fn check_public_key(name: &Name, public: Option<PublicKey>) -> Result<(), Error> {
    let Some(public) = public else { return Ok(()) };
    let any = PrivateKey::from_private_key(&X25519, &[1; 32]).expect("any 32 bytes are a key");
    agree(
        &any,
        UnparsedPublicKey::new(&X25519, public.0),
        Error::LowOrderKey(name.clone()),
        |_| Ok(()),
    )
}
