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
    pki_types::{
        CertificateDer, PrivateKeyDer,
        pem::{self, PemObject},
    },
    server::{NoServerSessionStorage, WebPkiClientVerifier},
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use crate::{Ended, Holder, Identity, Revoked};

/// The certificates of the group's root and of its successor, and during a rollover of the root before.
pub const ROOT_FILE: &str = "root.pem";
/// The holder's certificate, and then its provisioner's or issuer's if the root did not sign it.
/// A server's must allow both server and client use.
pub const CERTIFICATE_FILE: &str = "cert.pem";
/// The holder's private key.
pub const KEY_FILE: &str = "key.pem";
/// The holders whose certificates no longer count, one [`Identity`] a line, and after it which of them have
/// [`Ended`], unless all have. It may be absent.
///
/// Running servers hear of these from each other. This is for those who must know whom not to listen to
/// before they have heard anything: an operator's commands, and a server that starts on an empty disk.
pub const REVOKED_FILE: &str = "revoked.txt";
/// The id, in hex, of the one group whose servers the holder believes. Without it, that is the group in its own
/// certificate. A credential that is to go on working after a restore needs the new group's.
pub const GROUP_FILE: &str = "group.id";
/// A gateway's copy of a [`wire::SignedHandshakeKey`]. It names the root that vouches for senders, and its successor.
pub const HANDSHAKE_KEY_FILE: &str = "handshake-key.json";
/// The first series' group secret, in hex. Only the founding servers have it.
pub const GROUP_SECRET_FILE: &str = "group.secret";

/// A certificate, its private key, and whom to trust: all that one party needs for mutual TLS.
#[derive(Clone)]
pub struct Credentials {
    holder: Holder,
    /// See [`GROUP_FILE`].
    pub(crate) group: u64,
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    key: Arc<CertifiedKey>,
    revoked: Revoked,
}

/// A file of a credentials directory is missing or unusable.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot use {file}: {problem}; point at a credentials directory that was issued for this group"
)]
pub struct CredentialsError {
    file: PathBuf,
    problem: String,
}

impl CredentialsError {
    /// Says what is wrong with `file`.
    pub fn new(file: PathBuf, problem: impl ToString) -> Self {
        Self {
            file,
            problem: problem.to_string(),
        }
    }
}

impl Credentials {
    /// Reads [`ROOT_FILE`], [`CERTIFICATE_FILE`], [`KEY_FILE`] and any [`REVOKED_FILE`] and [`GROUP_FILE`] in `dir`.
    pub fn load(dir: &Path) -> Result<Self, CredentialsError> {
        let roots = read_roots(&[dir.join(ROOT_FILE)])?;
        let chain = read_certificates(dir.join(CERTIFICATE_FILE))?;
        let key = PrivateKeyDer::from_pem_file(dir.join(KEY_FILE))
            .map_err(|problem| CredentialsError::new(dir.join(KEY_FILE), problem))?;
        let holder = Holder::of(&chain).ok_or_else(|| {
            CredentialsError::new(dir.join(CERTIFICATE_FILE), "it names no holder or no group; one from before certificates named their group must be issued again")
        })?;
        // The provider's own order puts AES-256-GCM first.
        let provider = Arc::new(aws_lc_rs::default_provider());
        let key = CertifiedKey::from_der(chain, key, &provider)
            .map_err(|problem| CredentialsError::new(dir.join(KEY_FILE), problem))?;
        Ok(Self {
            group: read_group(dir.join(GROUP_FILE))?.unwrap_or(holder.group),
            holder,
            provider,
            roots: Arc::new(roots),
            key: Arc::new(key),
            revoked: Revoked::load(dir)?,
        })
    }

    /// Who the certificate says that its holder is, and so what they may do.
    pub fn identity(&self) -> &Identity {
        &self.holder.identity
    }

    /// The id of the one group whose servers the holder believes. See [`GROUP_FILE`].
    pub fn group(&self) -> u64 {
        self.group
    }

    /// All that the certificate's chain says.
    pub fn holder(&self) -> &Holder {
        &self.holder
    }

    /// The holder's own certificate.
    pub(crate) fn certificate(&self) -> &CertificateDer<'static> {
        &self.key.cert[0]
    }

    /// That of the issuer or the provisioner which signed it, if the root did not.
    pub(crate) fn signers_certificate(&self) -> Option<&CertificateDer<'static>> {
        self.key.cert.get(1)
    }

    /// The holder's key, for what it signs outside TLS. `dir` is the one that these were loaded from.
    pub(crate) fn statement_key(&self, dir: &Path) -> Result<wire::RootKey, CredentialsError> {
        let file = dir.join(KEY_FILE);
        let der = PrivateKeyDer::from_pem_file(&file)
            .map_err(|problem| CredentialsError::new(file.clone(), problem))?;
        // PKCS #8 ends with the seed. The certificate shows whether that was it.
        let key = der.secret_der().last_chunk().map(wire::RootKey::from_seed);
        key.filter(|it| it.public() == self.holder.key)
            .ok_or_else(|| CredentialsError::new(file, "it was not issued by wrenfield"))
    }

    /// The same, but believing no certificate of `issuer`'s.
    pub fn distrusting(mut self, issuer: Identity) -> Self {
        self.revoked.0.insert(issuer, Ended::All);
        self
    }

    /// What the directory's [`REVOKED_FILE`] listed when it was loaded.
    pub fn revoked(&self) -> &Revoked {
        &self.revoked
    }

    /// The same, but with `revoked` in place of what the folder lists.
    #[must_use]
    pub fn refusing_only(&self, revoked: Revoked) -> Self {
        Self {
            revoked,
            ..self.clone()
        }
    }

    /// For accepting: any certificate from the root passes, so the caller must check its [`Identity`] and
    /// its group, and that it is not [`revoked`](Self::revoked).
    pub fn accepting(&self) -> ServerConfig {
        let verifier =
            WebPkiClientVerifier::builder_with_provider(self.roots.clone(), self.provider.clone())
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
        // Every server takes these. By default rustls also makes a P-384 key for each handshake, and throws it away.
        let provider = CryptoProvider {
            kx_groups: vec![
                aws_lc_rs::kx_group::X25519MLKEM768,
                aws_lc_rs::kx_group::X25519,
            ],
            ..CryptoProvider::clone(&self.provider)
        };
        let mut config = ClientConfig::builder_with_provider(provider.into())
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

pub(crate) fn read_roots(files: &[PathBuf]) -> Result<RootCertStore, CredentialsError> {
    let mut roots = RootCertStore::empty();
    for file in files {
        for root in read_certificates(file.clone())? {
            (roots.add(root)).map_err(|problem| CredentialsError::new(file.clone(), problem))?;
        }
    }
    Ok(roots)
}

fn read_group(file: PathBuf) -> Result<Option<u64>, CredentialsError> {
    let text = match fs::read_to_string(&file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.map_err(|problem| CredentialsError::new(file.clone(), problem))?,
    };
    let group = u64::from_str_radix(trimmed(&text), 16);
    group
        .map(Some)
        .map_err(|_| CredentialsError::new(file, "it is not a group's id, in hex"))
}

/// Those that are not empty, whichever editor has saved them.
fn lines_of(text: &str) -> impl Iterator<Item = &str> {
    let lines = text.split(['\n', '\r']).map(trimmed);
    lines.filter(|line| !line.is_empty())
}

fn trimmed(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}

/// At least one.
fn read_certificates(file: PathBuf) -> Result<Vec<CertificateDer<'static>>, CredentialsError> {
    let all = CertificateDer::pem_file_iter(&file).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    all.and_then(|all| {
        if all.is_empty() {
            Err(pem::Error::NoItemsFound)
        } else {
            Ok(all)
        }
    })
    .map_err(|problem| CredentialsError::new(file, problem))
}

impl Revoked {
    /// What a credentials directory's [`REVOKED_FILE`] lists.
    pub fn load(dir: &Path) -> Result<Self, CredentialsError> {
        let file = dir.join(REVOKED_FILE);
        let text = match fs::read_to_string(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            read => read.map_err(|problem| CredentialsError::new(file.clone(), problem))?,
        };
        let entry = |line: &str| {
            let mut words = line.splitn(3, ' ');
            let identity = Identity::from_dns_name(words.next()?)?;
            let ended = match (words.next(), words.next()) {
                (None, _) => Ended::All,
                (Some("except"), Some(key)) => {
                    Ended::Except(wire::RootPublic(hex::FromHex::from_hex(key).ok()?))
                }
                (Some("before"), Some(serial)) => Ended::Before(serial.parse().ok()?),
                _ => return None,
            };
            Some((identity, ended))
        };
        let invalid = |line| {
            CredentialsError::new(file.clone(), format!("`{line}` is not NAME.ROLE.wrenfield"))
        };
        lines_of(&text)
            .map(|line| entry(line).ok_or_else(|| invalid(line)))
            .collect::<Result<_, _>>()
            .map(Self)
    }
}
