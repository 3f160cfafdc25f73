//! Who a certificate says its holder is, and whether they are still trusted.

use std::{collections::BTreeMap, fmt};

use directory::{Credential, CredentialList, Identity, VerifyingKey};
use rustls::pki_types::CertificateDer;

use crate::{Issuance, Scope};

/// All of an Ed25519 public key's encoding but the key (RFC 8410, section 4).
const ED25519_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// A root's distinguished name is one common name, after the headers of a set, a sequence, an identifier and a string.
const COMMON_NAME_AT: usize = 2 + 2 + 5 + 2;
const GROUP_SUFFIX: &str = ".group.wrenfield";

/// What a chain of certificates says. It means nothing until TLS has verified the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    /// The role and the name.
    pub identity: Identity,
    /// The certified key, which tells apart the certificates that one name has had.
    pub key: VerifyingKey,
    /// The group that it was issued in. Every group that is restored from another has the same root.
    pub group: u64,
    /// What it is held to, beyond its role.
    pub scope: Scope,
    /// The `serial` of the root's record of this key. A provisioner's word for it is not taken.
    pub serial: Option<u32>,
    /// `None` unless an issuer certified it.
    pub issuance: Option<Issuance>,
    /// The root that certified it, and the provisioner or issuer through which it did, if any.
    issuers: Vec<Identity>,
}

impl Holder {
    /// `None` if the chain is not of the form that our authority issues.
    pub fn of(chain: &[CertificateDer<'_>]) -> Option<Self> {
        let read = |certificate| {
            let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
            let key = parsed
                .subject_public_key_info()
                .strip_prefix(ED25519_PREFIX)?
                .try_into()
                .ok()?;
            let uris = Vec::from_iter(parsed.valid_uri_names());
            let (identity, mut scope) =
                (parsed.valid_dns_names()).find_map(|name| Scope::read(name, &uris))?;
            scope.read_wider_lists(parsed.valid_dns_names());
            Some((
                (identity, scope),
                wire::RootPublic(key),
                parsed.valid_dns_names().find_map(group_named),
            ))
        };
        let certificate = chain.first()?;
        let ((identity, scope), key, group) = read(certificate)?;
        // OpenSSL's clients send the root too, which has no such name. A provisioner always has one.
        let provisioners = Vec::from_iter(chain[1..].iter().filter_map(read));
        // A provisioner can write any group into a certificate, but cannot change its own.
        let group = provisioners.first().map_or(group, |first| first.2)?;
        if provisioners.iter().any(|it| it.2 != Some(group)) {
            return None;
        }
        let issuance = match (identity.issued_by(), signer_of(certificate)) {
            (None, Some(Identity::Issuer(_))) => return None,
            (None, _) => None,
            (Some(issuer), signer) => {
                let its_own = only_signer_in(chain).filter(|_| signer.as_ref() == Some(&issuer))?;
                let ((_, grant), key, _) = read(root_behind(its_own).and(Some(its_own))?)?;
                Some(Issuance {
                    longest_life: grant.may_issue(&identity, &scope).ok()?,
                    issuer,
                    key,
                })
            }
        };
        Some(Self {
            issuance,
            identity,
            key,
            group,
            scope,
            serial: root_behind(certificate).and_then(|_| serial_in(certificate)),
            issuers: provisioners
                .into_iter()
                .map(|((provisioner, _), ..)| provisioner)
                .chain(chain.iter().filter_map(root_behind))
                .collect(),
        })
    }
}

/// The DNS name by which a certificate says which group it was issued in.
pub fn group_name(group: u64) -> String {
    format!("{group:016x}{GROUP_SUFFIX}")
}

fn group_named(dns_name: &str) -> Option<u64> {
    u64::from_str_radix(dns_name.strip_suffix(GROUP_SUFFIX)?, 16).ok()
}

/// The X.509 serial number of the certificate for a name's `serial`th key. The first byte keeps its length
/// fixed in DER, and the key makes it unique among the root's certificates (RFC 5280, section 4.1.2.2).
pub fn serial_number(serial: u32, key: VerifyingKey) -> Vec<u8> {
    [&[1], &serial.to_be_bytes()[..], &key.0[..8]].concat()
}

/// `None` for a server's first certificate, which has no record, and a number that is a hash of 20 bytes.
fn serial_in(certificate: &CertificateDer<'_>) -> Option<u32> {
    match *webpki::EndEntityCert::try_from(certificate).ok()?.serial() {
        [1, a, b, c, d, ref key @ ..] if key.len() == 8 => Some(u32::from_be_bytes([a, b, c, d])),
        _ => None,
    }
}

/// The root that a certificate names as its issuer. Whichever path TLS verified ends in a certificate that
/// names its root byte for byte, so a forger can add roots to a chain, but cannot hide the true one.
fn root_behind(certificate: &CertificateDer<'_>) -> Option<Identity> {
    signer_of(certificate).filter(|issuer| matches!(issuer, Identity::Root(_)))
}

fn signer_of(certificate: &CertificateDer<'_>) -> Option<Identity> {
    let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
    let name = str::from_utf8(parsed.issuer().get(COMMON_NAME_AT..)?).ok()?;
    Identity::from_dns_name(name)
}

/// The certificate through which TLS verified the first. A forger can add another of the same name, which TLS would
/// pass over, so there must be only one.
fn only_signer_in<'a, 'b>(chain: &'a [CertificateDer<'b>]) -> Option<&'a CertificateDer<'b>> {
    let first = webpki::EndEntityCert::try_from(chain.first()?).ok()?;
    let mut signers = chain[1..].iter().filter(|it| {
        webpki::EndEntityCert::try_from(*it).is_ok_and(|it| it.subject() == first.issuer())
    });
    signers.next().filter(|_| signers.next().is_none())
}

/// Which of a name's certificates are refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ended {
    /// The name is revoked outright.
    All,
    /// For the group's own list, which hears of the next key.
    Except(VerifyingKey),
    /// All but those that the root issued with this serial or a later one. It is for a file, which hears of
    /// nothing, and so must say only what will always be true.
    Before(u32),
}

/// The names that have certificates which no longer count.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Revoked(pub BTreeMap<Identity, Ended>);

impl Revoked {
    /// Whether the holder's certificate has ended, or one through which it was issued.
    pub fn refuses(&self, holder: &Holder) -> bool {
        let has_ended = self
            .0
            .get(&holder.identity)
            .is_some_and(|ended| match *ended {
                Ended::All => true,
                Ended::Except(key) => holder.key != key,
                Ended::Before(first) => holder.serial.is_none_or(|serial| serial < first),
            });
        has_ended || self.refuses_an_issuer_of(holder)
    }

    /// Whether a certificate through which the holder's was issued has ended.
    pub fn refuses_an_issuer_of(&self, holder: &Holder) -> bool {
        holder
            .issuers
            .iter()
            .any(|issuer| self.0.get(issuer) == Some(&Ended::All))
    }
}

impl From<&CredentialList> for Revoked {
    fn from(list: &CredentialList) -> Self {
        let ended = |it: &Credential| {
            if it.revoked {
                Ended::All
            } else {
                Ended::Except(it.key)
            }
        };
        Self(
            list.in_force()
                .map(|it| (it.holder.clone(), ended(it)))
                .collect(),
        )
    }
}

/// The text of a [`REVOKED_FILE`](crate::credentials::REVOKED_FILE).
impl fmt::Display for Revoked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(identity, ended)| match ended {
            Ended::All => writeln!(f, "{identity}"),
            Ended::Except(key) => writeln!(f, "{identity} except {}", hex::encode(key.0)),
            Ended::Before(serial) => writeln!(f, "{identity} before {serial}"),
        })
    }
}
