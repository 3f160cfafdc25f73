//! Who a certificate says its holder is, and whether they are still trusted.

use std::{collections::BTreeMap, fmt, fs, io, path::Path};

use directory::{CredentialList, Identity, VerifyingKey};
use rustls::pki_types::CertificateDer;

use crate::{CredentialsError, credentials::REVOKED_FILE};

/// All of an Ed25519 public key's encoding but the key (RFC 8410, section 4).
const ED25519_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// A root's distinguished name is one common name, after the headers of a set, a sequence, an identifier and a string.
const COMMON_NAME_AT: usize = 2 + 2 + 5 + 2;

/// What a chain of certificates says. It means nothing until TLS has verified the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    pub identity: Identity,
    pub key: VerifyingKey,
    /// The root that certified it, and the provisioner through which it did, if any.
    issuers: Vec<Identity>,
}

impl Holder {
    pub fn of(chain: &[CertificateDer<'_>]) -> Option<Self> {
        let read = |certificate| {
            let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
            let key = parsed.subject_public_key_info().strip_prefix(ED25519_PREFIX)?.try_into().ok()?;
            Some((parsed.valid_dns_names().find_map(Identity::from_dns_name)?, wire::RootPublic(key)))
        };
        let (identity, key) = read(chain.first()?)?;
        // OpenSSL's clients send the root too, which has no such name. A provisioner always has one.
        let provisioners = chain[1..].iter().filter_map(|issuer| Some(read(issuer)?.0));
        Some(Self {
            identity,
            key,
            issuers: provisioners.chain(chain.iter().filter_map(root_behind)).collect(),
        })
    }
}

/// The root that a certificate names as its issuer. Whichever path TLS verified ends in a certificate that
/// names its root byte for byte, so a forger can add roots to a chain, but cannot hide the true one.
fn root_behind(certificate: &CertificateDer<'_>) -> Option<Identity> {
    let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
    let name = str::from_utf8(parsed.issuer().get(COMMON_NAME_AT..)?).ok()?;
    Identity::from_dns_name(name).filter(|issuer| matches!(issuer, Identity::Root(_)))
}

/// Names that are no longer trusted, each with the one key that still is, if there is one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revoked(pub BTreeMap<Identity, Option<VerifyingKey>>);

impl Revoked {
    /// What a credentials directory's [`REVOKED_FILE`] lists.
    pub fn load(dir: &Path) -> Result<Self, CredentialsError> {
        let file = dir.join(REVOKED_FILE);
        let text = match fs::read_to_string(&file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            read => read.map_err(|problem| CredentialsError::new(file.clone(), problem))?,
        };
        let entry = |line: &str| match line.split_once(" except ") {
            None => Some((Identity::from_dns_name(line)?, None)),
            Some((name, key)) => Some((
                Identity::from_dns_name(name)?,
                Some(wire::RootPublic(hex::FromHex::from_hex(key).ok()?)),
            )),
        };
        let invalid =
            |line| CredentialsError::new(file.clone(), format!("`{line}` is not NAME.ROLE.wrenfield"));
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty());
        lines.map(|line| entry(line).ok_or_else(|| invalid(line))).collect::<Result<_, _>>().map(Self)
    }

    pub fn refuses(&self, holder: &Holder) -> bool {
        self.0.get(&holder.identity).is_some_and(|trusted| *trusted != Some(holder.key))
            || holder.issuers.iter().any(|issuer| self.0.get(issuer) == Some(&None))
    }
}

impl From<&CredentialList> for Revoked {
    fn from(list: &CredentialList) -> Self {
        Self(list.iter().map(|it| (it.holder.clone(), (!it.revoked).then_some(it.key))).collect())
    }
}

/// The text of a [`REVOKED_FILE`].
impl fmt::Display for Revoked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(identity, trusted)| match trusted {
            None => writeln!(f, "{identity}"),
            Some(key) => writeln!(f, "{identity} except {}", hex::encode(key.0)),
        })
    }
}
