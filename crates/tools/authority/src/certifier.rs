//! A key that signs X.509 certificates: the root's, a provisioner's or an issuer's.

use std::{net::SocketAddr, path::Path, time::Duration};

use api::{
    Holder, Identity, Scope,
    credentials::{CERTIFICATE_FILE, GROUP_FILE, KEY_FILE, ROOT_FILE},
};
use directory::VerifyingKey;
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth},
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints, PKCS_ED25519, SanType,
    date_time_ymd,
};
use wire::{RootKey, Secret};
use zeroize::Zeroizing;

use crate::{Error, KeyFile, Passphrase, files};

/// All of an Ed25519 private key but its seed (RFC 8410, section 10.3).
const KEY_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) struct Certifier {
    issuer: Issuer<'static, KeyPair>,
    root_pem: String,
    /// What follows each certificate that it issues: its own, unless it is the root.
    chain_pem: String,
    group: u64,
}

/// A root's X.509 key.
pub(crate) struct RootSigner {
    number: u8,
    key: KeyPair,
}

impl RootSigner {
    pub fn create(
        number: u8,
        key_file: &Path,
        passphrase: Option<Passphrase>,
    ) -> Result<Self, Error> {
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let pem = Zeroizing::new(key.serialize_pem());
        KeyFile { pem, passphrase }.write(key_file)?;
        Self::load(number, key_file)
    }

    pub fn load(number: u8, key_file: &Path) -> Result<Self, Error> {
        Ok(Self {
            number,
            key: read_key(key_file)?,
        })
    }

    pub fn key_der(&self) -> &[u8] {
        self.key.serialized_der()
    }

    pub fn certificate(&self) -> Result<String, Error> {
        Ok(root_params(self.number).self_signed(&self.key)?.pem())
    }

    pub fn into_certifier(self, root_pem: String, group: u64) -> Certifier {
        Certifier {
            issuer: Issuer::new(root_params(self.number), self.key),
            root_pem,
            chain_pem: String::new(),
            group,
        }
    }
}

impl Certifier {
    pub fn delegated(folder: &Path, holder: &Holder) -> Result<Self, Error> {
        Ok(Self {
            group: holder.group,
            issuer: Issuer::new(
                params_for(&holder.identity, &holder.scope, holder.group)?,
                read_key(&folder.join(KEY_FILE))?,
            ),
            root_pem: files::read(&folder.join(ROOT_FILE))?.to_string(),
            chain_pem: files::read(&folder.join(CERTIFICATE_FILE))?.to_string(),
        })
    }

    /// Writes a credentials folder, with a new key, for `identity`. The `serial` is that of the key's record,
    /// if it is to have one.
    pub fn issue(
        &self,
        identity: &Identity,
        scope: &Scope,
        serial: Option<u32>,
        folder: &Path,
    ) -> Result<VerifyingKey, Error> {
        self.issue_at(identity, scope, serial, None, folder)
    }

    /// Likewise. A server's certificate also names the host of its `api`, so that any HTTPS client takes it there.
    pub fn issue_at(
        &self,
        identity: &Identity,
        scope: &Scope,
        serial: Option<u32>,
        api: Option<&str>,
        folder: &Path,
    ) -> Result<VerifyingKey, Error> {
        // In version 1 of PKCS #8. `rcgen` would make version 2, which OpenSSL 3.0 cannot load, and so
        // neither can curl or Python.
        let seed = Secret::random(&mut rand::rng());
        let der = Zeroizing::new([KEY_PREFIX, seed.expose()].concat());
        let key = KeyPair::from_pkcs8_der_and_sign_algo(&der[..].into(), &PKCS_ED25519)?;
        let public = RootKey::from_seed(seed.expose()).public();

        let mut params = params_for(identity, scope, self.group)?;
        params.serial_number = serial.map(|serial| api::serial_number(serial, public).into());
        // A DNS name outside a provisioner's constraints would make the whole certificate void.
        let may_give =
            |it: &SanType| self.chain_pem.is_empty() || matches!(it, SanType::IpAddress(_));
        (params.subject_alt_names).extend(api.and_then(host_in).filter(may_give));
        let certificate = params.signed_by(&key, &self.issuer)?;
        files::write_secret(&folder.join(KEY_FILE), &Zeroizing::new(key.serialize_pem()))?;
        files::write_public(
            &folder.join(CERTIFICATE_FILE),
            &(certificate.pem() + &self.chain_pem),
        )?;
        files::write_public(&folder.join(ROOT_FILE), &self.root_pem)?;
        files::write_public(&folder.join(GROUP_FILE), &format!("{:016x}\n", self.group))?;
        Ok(public)
    }
}

/// The key in a folder that [`Certifier::issue`] wrote, for certifying vehicles. Their certificates begin with
/// a label, and what TLS signs with 64 spaces, so neither can pass for the other.
pub(crate) fn vehicle_signer(folder: &Path) -> Result<RootKey, Error> {
    let file = folder.join(KEY_FILE);
    let key = read_key(&file)?;
    let seed = key
        .serialized_der()
        .strip_prefix(KEY_PREFIX)
        .and_then(|seed| seed.try_into().ok());
    Ok(RootKey::from_seed(seed.ok_or_else(|| {
        Error::invalid(&file, "it was not issued by wrenfield")
    })?))
}

fn read_key(file: &Path) -> Result<KeyPair, Error> {
    KeyPair::from_pem_and_sign_algo(&KeyFile::read(file)?.pem, &PKCS_ED25519)
        .map_err(|problem| Error::invalid(file, problem))
}

/// `None` for a name that could pass for one of our own, or that would make the certificate unreadable.
fn host_in(host_port: &str) -> Option<SanType> {
    if let Ok(address) = host_port.parse::<SocketAddr>() {
        return Some(SanType::IpAddress(address.ip()));
    }
    let host = host_port.rsplit_once(':')?.0.trim_end_matches('.');
    let host = host.to_ascii_lowercase();
    let is_label = |it: &str| {
        (1..=63).contains(&it.len())
            && it.trim_matches('-') == it
            && it
                .bytes()
                .all(|it| it.is_ascii_alphanumeric() || it == b'-')
    };
    let is_usable = host.split('.').all(is_label) && !host.ends_with(".wrenfield");
    (host.try_into().ok().filter(|_| is_usable)).map(SanType::DnsName)
}

fn params_for(identity: &Identity, scope: &Scope, group: u64) -> Result<CertificateParams, Error> {
    let mut params = timeless(identity.to_string());
    let shared_name = matches!(identity, Identity::Server(_)).then(|| Identity::ANY_SERVER.into());
    let (own_name, uris) = scope.names_for(identity);
    let names = [own_name, api::group_name(group)];
    let names = Vec::from_iter(
        names
            .into_iter()
            .chain(shared_name)
            .chain(scope.names_of_wider_lists()),
    );
    params.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
    if let Some(expires) = scope.limits().expires {
        params.not_after = params.not_before + Duration::from_secs(expires.0 / 1000);
    }
    for uri in uris {
        params.subject_alt_names.push(SanType::URI(uri.try_into()?));
    }
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.use_authority_key_identifier_extension = true;
    match identity {
        Identity::Server(_) => params.extended_key_usages = vec![ServerAuth, ClientAuth],
        Identity::Provisioner(_) => {
            params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
            // TLS itself then refuses an admin or a reader of its making (RFC 5280, section 4.2.1.10).
            let permitted_subtrees = [Identity::ANY_SERVER.into(), api::group_name(group)]
                .map(GeneralSubtree::DnsName)
                .into();
            params.name_constraints = Some(NameConstraints {
                permitted_subtrees,
                excluded_subtrees: vec![],
            });
        }
        Identity::Issuer(name) => {
            params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
            // With these, no client takes what it signs for a server's, by name or by address.
            params.extended_key_usages = vec![ClientAuth];
            let every_address = [
                CidrSubnet::V4([0; 4], [0; 4]),
                CidrSubnet::V6([0; 16], [0; 16]),
            ];
            let permitted = [Scope::names_issued_by(name), api::group_name(group)];
            params.name_constraints = Some(NameConstraints {
                permitted_subtrees: permitted.map(GeneralSubtree::DnsName).into(),
                excluded_subtrees: every_address.map(GeneralSubtree::IpAddress).into(),
            });
        }
        _ => params.extended_key_usages = vec![ClientAuth],
    }
    Ok(params)
}

/// Its name is how a retired root's certificates are told from its successor's.
fn root_params(number: u8) -> CertificateParams {
    let mut params = timeless(Identity::Root(number).to_string());
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// Valid whatever a wall clock says, so that a stepped one cannot cut a server off. Trust ends in the
/// directory instead. The end date is RFC 5280's "none" (4.1.2.5).
fn timeless(common_name: String) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params
        .distinguished_name
        .push(DnType::CommonName, common_name);
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params
}

#[cfg(test)]
mod tests {
    use api::{Credentials, Ended, Revoked};
    use directory::ServerId;

    use super::*;

    #[test]
    fn an_advertised_host_is_certified_unless_it_could_pass_for_another_holder() {
        let named = |it: &str| Some(SanType::DnsName(it.try_into().unwrap()));
        assert_eq!(host_in("A-1.example.:7102"), named("a-1.example"));
        let ip = SanType::IpAddress("::1".parse().unwrap());
        assert_eq!(host_in("[::1]:7102"), Some(ip));
        for host in ["5.server.Wrenfield.:1", "*.example:1", "a..b:1", "é:1", ""] {
            assert_eq!(host_in(host), None, "{host}");
        }
    }

    #[test]
    fn only_the_root_can_say_that_a_key_is_later_than_those_that_have_ended() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path();
        let signer = RootSigner::create(0, &folder.join("root.key"), None).unwrap();
        let root_pem = signer.certificate().unwrap();
        let (root, ops) = (
            signer.into_certifier(root_pem, 1),
            Identity::Provisioner("ops".into()),
        );
        root.issue(&ops, &Scope::default(), Some(0), folder)
            .unwrap();
        let provisioner =
            Certifier::delegated(folder, Credentials::load(folder).unwrap().holder()).unwrap();

        let server = Identity::Server(ServerId(4));
        let revoked = Revoked([(server.clone(), Ended::Before(2))].into());
        let is_refused = |certifier: &Certifier, serial| {
            certifier
                .issue(&server, &Scope::default(), serial, folder)
                .unwrap();
            revoked.refuses(Credentials::load(folder).unwrap().holder())
        };
        assert!(
            [None, Some(0), Some(1)]
                .into_iter()
                .all(|serial| is_refused(&root, serial))
        );
        assert!(
            ![2, 3, u32::MAX]
                .into_iter()
                .any(|serial| is_refused(&root, Some(serial)))
        );
        assert!(is_refused(&provisioner, Some(3)));
    }
}
