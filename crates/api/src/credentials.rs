//! A credentials directory, and the TLS settings that follow from it.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    client::{Resumption, WebPkiServerVerifier},
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::{NoServerSessionStorage, WebPkiClientVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use crate::Identity;

/// The group's root certificate.
pub const ROOT_FILE: &str = "root.pem";
/// The holder's certificate, signed by the root. A server's must allow both server and client use.
pub const CERTIFICATE_FILE: &str = "cert.pem";
/// The holder's private key.
pub const KEY_FILE: &str = "key.pem";
/// The holders whose certificates no longer count, one [`Identity`] a line. It may be absent.
///
/// Running servers hear of a removal from each other. This is for those who cannot: an operator's
/// commands, and a server that starts on an empty disk.
pub const REVOKED_FILE: &str = "revoked.txt";
/// The group secret, in hex. Only servers have it.
pub const GROUP_SECRET_FILE: &str = "group.secret";

#[derive(Clone)]
pub struct Credentials {
    identity: Identity,
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    key: Arc<CertifiedKey>,
    revoked: Revoked,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use {file}: {problem}; point at a credentials directory that was issued for this group")]
pub struct CredentialsError {
    file: PathBuf,
    problem: String,
}

impl CredentialsError {
    pub fn new(file: PathBuf, problem: impl ToString) -> Self {
        Self { file, problem: problem.to_string() }
    }
}

impl Credentials {
    pub fn load(dir: &Path) -> Result<Self, CredentialsError> {
        let root: CertificateDer = read_pem(dir.join(ROOT_FILE))?;
        let certificate: CertificateDer = read_pem(dir.join(CERTIFICATE_FILE))?;
        let key: PrivateKeyDer = read_pem(dir.join(KEY_FILE))?;

        let mut roots = RootCertStore::empty();
        roots.add(root).map_err(|problem| CredentialsError::new(dir.join(ROOT_FILE), problem))?;
        let identity = Identity::of(&certificate).ok_or_else(|| {
            CredentialsError::new(dir.join(CERTIFICATE_FILE), "it names no server, admin or reader")
        })?;
        // The provider's own order puts AES-256-GCM first.
        let provider = Arc::new(aws_lc_rs::default_provider());
        let key = CertifiedKey::from_der(vec![certificate], key, &provider)
            .map_err(|problem| CredentialsError::new(dir.join(KEY_FILE), problem))?;
        Ok(Self {
            identity,
            provider,
            roots: Arc::new(roots),
            key: Arc::new(key),
            revoked: Revoked::load(dir)?,
        })
    }

    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn revoked(&self) -> &Revoked {
        &self.revoked
    }

    /// For accepting: any certificate from the root passes, so the caller must check its [`Identity`],
    /// and that it is not [`revoked`](Self::revoked).
    pub fn accepting(&self) -> ServerConfig {
        let verifier = WebPkiClientVerifier::builder_with_provider(self.roots.clone(), self.provider.clone())
            .build()
            .expect("there is a root");
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(self.key.clone())));
        // Connections are long-lived, so resumption would only hold memory.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config
    }

    /// For dialling a server by the DNS name of its [`Identity`].
    pub fn dialling(&self) -> ClientConfig {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_webpki_verifier(self.server_verifier())
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(self.key.clone())));
        config.resumption = Resumption::disabled();
        config
    }

    pub(crate) fn server_verifier(&self) -> Arc<WebPkiServerVerifier> {
        WebPkiServerVerifier::builder_with_provider(self.roots.clone(), self.provider.clone())
            .build()
            .expect("there is a root")
    }
}

/// What a credentials directory's [`REVOKED_FILE`] lists.
#[derive(Clone, Debug, Default)]
pub struct Revoked(pub Vec<Identity>);

impl Revoked {
    pub fn load(dir: &Path) -> Result<Self, CredentialsError> {
        let file = dir.join(REVOKED_FILE);
        let text = match fs::read_to_string(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            read => read.map_err(|problem| CredentialsError::new(file.clone(), problem))?,
        };
        let unknown =
            |name| CredentialsError::new(file.clone(), format!("{name} names no server, admin or reader"));
        let identities =
            text.split_whitespace().map(|name| Identity::from_dns_name(name).ok_or_else(|| unknown(name)));
        identities.collect::<Result<_, _>>().map(Self)
    }

    pub fn contains(&self, identity: &Identity) -> bool {
        self.0.contains(identity)
    }
}

fn read_pem<T: PemObject>(file: PathBuf) -> Result<T, CredentialsError> {
    T::from_pem_file(&file).map_err(|problem| CredentialsError::new(file, problem))
}
