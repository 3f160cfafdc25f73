//! The root key, and the X.509 certificates that it gives servers, admins and readers.

use std::path::Path;

use api::{
    Identity,
    credentials::{CERTIFICATE_FILE, KEY_FILE, ROOT_FILE},
};
use context::{GroupSecret, HandshakeSeed};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth},
    IsCa, Issuer, KeyPair, KeyUsagePurpose, PKCS_ED25519, date_time_ymd,
};
use wire::{RootKey, Secret};
use zeroize::Zeroizing;

use crate::{Error, files};

const ROOT_KEY_FILE: &str = "root.key";

pub(crate) struct Root {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl Root {
    pub(crate) fn create(folder: &Path) -> Result<Self, Error> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        files::write_secret(&folder.join(ROOT_KEY_FILE), &Zeroizing::new(key.serialize_pem()))?;
        files::write_public(&folder.join(ROOT_FILE), &root_params().self_signed(&key)?.pem())?;
        Self::load(folder)
    }

    pub(crate) fn load(folder: &Path) -> Result<Self, Error> {
        let key_file = folder.join(ROOT_KEY_FILE);
        let key = KeyPair::from_pem_and_sign_algo(&files::read(&key_file)?, &PKCS_ED25519)
            .map_err(|problem| Error::invalid(&key_file, problem))?;
        let certificate_pem = files::read(&folder.join(ROOT_FILE))?.to_string();
        Ok(Self { issuer: Issuer::new(root_params(), key), certificate_pem })
    }

    /// The key that certifies vehicles and handshake keys.
    pub(crate) fn for_handshakes(&self) -> RootKey {
        RootKey::from_seed(self.derive("wrenfield 1 handshake root").expose())
    }

    pub(crate) fn group_secret(&self) -> GroupSecret {
        GroupSecret(self.derive("wrenfield 1 group secret"))
    }

    pub(crate) fn handshake_seed(&self, series: u8) -> HandshakeSeed {
        let mut rng = ChaCha20Rng::from_seed(*self.derive("wrenfield 1 handshake seeds").expose());
        rng.set_stream(series.into());
        HandshakeSeed::new(series, &self.group_secret(), &self.for_handshakes(), &mut rng)
    }

    /// A secret for one purpose that only the holder of the root key can compute. So one file is all
    /// there is to guard, and the key that signs X.509 never signs anything else.
    pub(crate) fn derive(&self, purpose: &str) -> Secret {
        Secret::new(blake3::derive_key(purpose, self.issuer.key().serialized_der()))
    }

    /// Writes a credentials folder, with a new key, for `identity`.
    pub(crate) fn issue(&self, identity: &Identity, folder: &Path) -> Result<(), Error> {
        let mut params = timeless(identity.to_string());
        let shared_name = matches!(identity, Identity::Server(_)).then(|| Identity::ANY_SERVER.into());
        let names = Vec::from_iter([identity.to_string()].into_iter().chain(shared_name));
        params.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = match identity {
            Identity::Server(_) => vec![ServerAuth, ClientAuth],
            Identity::Admin(_) | Identity::Reader(_) => vec![ClientAuth],
        };
        params.use_authority_key_identifier_extension = true;

        let key = portable_key()?;
        files::write_secret(&folder.join(KEY_FILE), &Zeroizing::new(key.serialize_pem()))?;
        files::write_public(&folder.join(CERTIFICATE_FILE), &params.signed_by(&key, &self.issuer)?.pem())?;
        files::write_public(&folder.join(ROOT_FILE), &self.certificate_pem)
    }
}

/// A new key in version 1 of PKCS #8. `rcgen` would make version 2, which OpenSSL 3.0 cannot load, and
/// so neither can curl or Python.
fn portable_key() -> Result<KeyPair, Error> {
    /// All of an Ed25519 key but its seed (RFC 8410, section 10.3).
    const PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    let der = Zeroizing::new([PREFIX, Secret::random(&mut rand::rng()).expose()].concat());
    Ok(KeyPair::from_pkcs8_der_and_sign_algo(&der[..].into(), &PKCS_ED25519)?)
}

fn root_params() -> CertificateParams {
    let mut params = timeless("Wrenfield root".into());
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// Valid whatever a wall clock says, so that a stepped one cannot cut a server off. Trust in a server
/// ends with its removal from the directory instead. The end date is RFC 5280's "none" (4.1.2.5).
fn timeless(common_name: String) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params
}
