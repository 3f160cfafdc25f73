//! An issuer: a key that gives short-lived credentials in the root's place. It keeps no record, and needs no network.

use std::path::{Path, PathBuf};

use api::{Credentials, Identity, Scope, credentials::GROUP_FILE};

use crate::{Error, certifier::Certifier, files};

pub struct Issuer {
    folder: PathBuf,
    credentials: Credentials,
}

impl Issuer {
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let (credentials, folder) = (Credentials::load(folder)?, folder.into());
        match credentials.identity() {
            Identity::Issuer(_) => Ok(Self {
                folder,
                credentials,
            }),
            other => Err(Error::WrongRole(other.clone(), "an issuer")),
        }
    }

    pub fn identity(&self) -> &Identity {
        self.credentials.identity()
    }

    pub fn scope(&self) -> &Scope {
        &self.credentials.holder().scope
    }

    /// Writes a new key and certificate into `folder`. `holder` is named as [`Identity::issued_by`] says.
    pub fn issue(&self, holder: &Identity, scope: &Scope, folder: &Path) -> Result<(), Error> {
        (self.scope().may_issue(holder, scope))
            .map_err(|why| Error::Overreach(self.identity().clone(), why))?;
        let certifier = Certifier::delegated(&self.folder, self.credentials.holder())?;
        certifier.issue(holder, scope, None, folder)?;
        // Its holder believes the servers that the issuer's folder would, even after a restore.
        let group = format!("{:016x}\n", self.credentials.group());
        files::write_public(&folder.join(GROUP_FILE), &group)?;
        files::distrust(folder, self.credentials.revoked().0.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use api::{Ended, Holder, Revoked, WallTime, credentials::*};
    use directory::{Issues, Limits, ServerId};
    use rustls::{
        RootCertStore,
        pki_types::{CertificateDer, UnixTime, pem::PemObject},
        server::WebPkiClientVerifier,
    };

    use super::*;
    use crate::certifier::RootSigner;

    const LAST: u64 = 9_000_000;

    fn scope(expires: Option<u64>, regions: &[&str], roles: &[&str]) -> Scope {
        let set = |names: &[&str]| names.iter().map(|it| it.to_string()).collect();
        let issues = Issues {
            roles: set(roles),
            longest_life_s: 60,
        };
        let limits = Limits {
            expires: expires.map(WallTime),
            regions: (!regions.is_empty()).then(|| set(regions)),
            issues: (!roles.is_empty()).then_some(issues),
            ..Limits::default()
        };
        Scope::new(limits, None)
    }

    /// A root, and a thief who has the key of its issuer `sso` and heeds none of its limits.
    struct Theft(tempfile::TempDir);

    impl Theft {
        fn of(issuer: &Scope) -> Self {
            let theft = Self(tempfile::tempdir().unwrap());
            theft.issue("sso", issuer, "ours");
            theft
        }

        fn issue(&self, name: &str, issuer: &Scope, root: &str) {
            let signer = RootSigner::create(0, &self.0.path().join(root), None).unwrap();
            let (pem, folder) = (signer.certificate().unwrap(), self.0.path().join(name));
            let (root, sso) = (
                signer.into_certifier(pem, 1),
                Identity::Issuer("sso".into()),
            );
            root.issue(&sso, issuer, Some(0), &folder).unwrap();
        }

        fn chain_in(&self, folder: &str, file: &str) -> Vec<CertificateDer<'static>> {
            let pem = fs::read(self.0.path().join(folder).join(file)).unwrap();
            CertificateDer::pem_slice_iter(&pem).flatten().collect()
        }

        fn forge(&self, role: &str, name: &str, scope: &Scope) -> Vec<CertificateDer<'static>> {
            let folder = self.0.path().join("sso");
            let issuer = Credentials::load(&folder).unwrap();
            let certifier = Certifier::delegated(&folder, issuer.holder()).unwrap();
            let (holder, out) = (
                Identity::new(role, name).unwrap(),
                self.0.path().join("out"),
            );
            certifier.issue(&holder, scope, None, &out).unwrap();
            self.chain_in("out", CERTIFICATE_FILE)
        }

        /// As every release does it.
        fn passes_tls(&self, chain: &[CertificateDer<'_>]) -> bool {
            let mut roots = RootCertStore::empty();
            roots.add_parsable_certificates(self.chain_in("sso", ROOT_FILE));
            let provider = rustls::crypto::aws_lc_rs::default_provider();
            let verifier =
                WebPkiClientVerifier::builder_with_provider(roots.into(), provider.into());
            let (verifier, when) = (
                verifier.build().unwrap(),
                UnixTime::since_unix_epoch(<_>::default()),
            );
            verifier
                .verify_client_cert(&chain[0], &chain[1..], when)
                .is_ok()
        }
    }

    #[test]
    fn a_stolen_issuer_gives_no_more_than_it_has_and_its_revocation_ends_all_that_it_gave() {
        let theft = Theft::of(&scope(
            Some(LAST),
            &["eu", "uk"],
            &["reader", "admin", "sender"],
        ));
        let fair = scope(Some(LAST), &["eu"], &[]);
        let chain = theft.forge("reader", "ada.sso", &fair);
        let ada = Holder::of(&chain)
            .filter(|_| theft.passes_tls(&chain))
            .unwrap();
        let issuance = ada.issuance.as_ref().unwrap();

        assert_eq!(ada.identity.to_string(), "ada.sso.reader.wrenfield");
        assert!(Revoked([(issuance.issuer.clone(), Ended::All)].into()).refuses(&ada));
        assert!(Revoked([(Identity::Root(0), Ended::All)].into()).refuses(&ada));
        let is_outlived = |left| issuance.is_outlived_by(&fair, WallTime(LAST - left));
        assert_eq!([60_000, 600_000].map(is_outlived), [false, true]);
        for (role, scope) in [
            ("reader", scope(Some(LAST + 1000), &["eu"], &[])),
            ("reader", scope(None, &["eu"], &[])),
            ("reader", scope(Some(LAST), &[], &[])),
            ("reader", scope(Some(LAST), &["eu", "us"], &[])),
            ("reader", Scope::default()),
            ("admin", fair.clone()),
            ("scraper", fair.clone()),
            ("sender", fair.clone()),
            ("issuer", fair.clone()),
        ] {
            let chain = theft.forge(role, "eve.sso", &scope);
            assert_eq!(Holder::of(&chain), None, "{role} {scope:?}");
        }
    }

    /// Release 0.3.0 knows nothing of issuers, so TLS alone must stop these.
    #[test]
    fn tls_refuses_any_name_of_an_issuers_that_an_earlier_release_could_read() {
        let theft = Theft::of(&scope(None, &[], &["admin"]));
        let (limited, id) = (scope(Some(LAST), &[], &[]), ServerId(1).to_string());
        for scope in [&limited, &Scope::default()] {
            for (role, name) in [
                ("admin", "operator"),
                ("server", &id),
                ("admin", "eve.other"),
            ] {
                assert!(!theft.passes_tls(&theft.forge(role, name, scope)), "{name}");
            }
        }
        let (name, _) = limited.names_for(&Identity::Admin("ada.sso".into()));
        assert!(Identity::from_dns_name(&name).is_none() && !name.ends_with(".limited.wrenfield"));
    }

    #[test]
    fn a_second_certificate_in_the_issuers_name_lends_no_powers() {
        let theft = Theft::of(&scope(None, &[], &["scraper"]));
        theft.issue("false", &scope(None, &[], &["admin"]), "theirs");
        let mut chain = theft.forge("admin", "eve.sso", &scope(Some(LAST), &[], &[]));
        chain.insert(1, theft.chain_in("false", CERTIFICATE_FILE).remove(0));

        assert!(theft.passes_tls(&chain));
        assert_eq!(Holder::of(&chain), None);
    }
}
