//! An entry of the operator's list of endings. Its admin signs it, so that no edit can make it end anything else.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use directory::Signed;
use rustls::{
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, UnixTime},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
};
use serde::{Deserialize, Serialize};

use crate::{
    Credentials, CredentialsError, Ending, Holder, Identity, bodies::as_base64,
    credentials::read_roots,
};

/// One line of the list.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    ending: Signed<Ending>,
    /// The signer's. The group may have no record of an admin, and keeps none of its earlier keys.
    #[serde(with = "as_base64")]
    certificate: Bytes,
    /// That of the issuer which made the signer an admin, if the root did not.
    #[serde(with = "as_base64", default, skip_serializing_if = "Bytes::is_empty")]
    issuer: Bytes,
}

impl Entry {
    /// Signs each with the key in the credentials directory `dir`.
    pub fn sign_all(endings: &[Ending], dir: &Path) -> Result<Vec<Self>, CredentialsError> {
        let credentials = Credentials::load(dir)?;
        let key = credentials.statement_key(dir)?;
        let certificate = Bytes::copy_from_slice(credentials.certificate());
        let issuer = credentials
            .holder()
            .issuance
            .as_ref()
            .and(credentials.signers_certificate());
        let issuer = issuer.map_or_else(Bytes::new, |it| Bytes::copy_from_slice(it));
        let sign = |it: &Ending| Self {
            ending: Signed::new(it.clone(), it.group, &key),
            certificate: certificate.clone(),
            issuer: issuer.clone(),
        };
        Ok(endings.iter().map(sign).collect())
    }

    /// The one that it claims to be of.
    pub fn group(&self) -> u64 {
        self.ending.value.group
    }
}

/// Every admin that some roots have certified. An ending outlasts its admin, so that takes in those that have since ended.
pub struct Admins(Arc<dyn ClientCertVerifier>);

impl Admins {
    /// `root_files` have the roots' certificates, and there is at least one.
    pub fn under(root_files: &[PathBuf]) -> Result<Self, CredentialsError> {
        let (roots, provider) = (read_roots(root_files)?, aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.into());
        Ok(Self(verifier.build().expect("there is a root")))
    }

    /// `None` unless one of them has signed it as it is.
    pub fn ending_in(&self, entry: Entry) -> Option<Ending> {
        let mut chain = vec![CertificateDer::from(&entry.certificate[..])];
        chain.extend((!entry.issuer.is_empty()).then(|| entry.issuer[..].into()));
        // Every certificate is valid from then, so no clock has a say.
        let when = UnixTime::since_unix_epoch(Duration::ZERO);
        self.0
            .verify_client_cert(&chain[0], &chain[1..], when)
            .ok()?;
        let Holder { identity, key, .. } = Holder::of(&chain)?;
        (matches!(identity, Identity::Admin(_)) && entry.ending.is_from(entry.group(), &key))
            .then_some(entry.ending.value)
    }
}
