//! Issuing credentials, and the root's records of them.
//!
//! The record that revokes a credential is signed when it is issued, and kept outside the authority's folder.
//! A leak then needs no trip to the root key, and someone who steals that file can only revoke.

use std::path::Path;

use api::{
    Ended, Identity, Scope,
    credentials::HANDSHAKE_KEY_FILE,
    sizes::{MAX_CREDENTIAL_LIST_BYTES, json_bytes},
};
use directory::{Credential, CredentialList, Signed};

use crate::{
    Authority, Error, Paths,
    delegate::{DELEGATION_FILE, Delegation},
    files,
    paths::{FOUNDING_FILE, PLAN_FILE},
    root::Root,
};

/// Reads [`Paths::credential_list`] or [`Paths::revocations`], or a copy of either.
pub fn read_credential_list(file: &Path) -> Result<Vec<Signed<Credential>>, Error> {
    files::read_json(file)
}

/// A server is removed instead, and a root retired.
fn is_revocable(record: &Credential) -> bool {
    !matches!(record.holder, Identity::Server(_) | Identity::Root(_))
}

impl Authority {
    /// Every credential issued here, and what the group was last seen to know.
    pub fn credentials(&self) -> Result<CredentialList, Error> {
        let file = self.paths().credential_list();
        let mut list = match file.exists() {
            true => read_credential_list(&file)?.into(),
            false => CredentialList::default(),
        };
        (self.paths()).add_revocations(&mut list, self.directory().group, &self.root)?;
        Ok(list)
    }

    /// Keeps `more`, which must have been [verified](orders::Folder::verified), among the records here.
    pub fn note_credentials(&self, more: &CredentialList) -> Result<(), Error> {
        let _lock = self.lock()?;
        self.save_credentials(more)
    }

    fn save_credentials(&self, more: &CredentialList) -> Result<(), Error> {
        let mut list = self.credentials()?;
        list.merge(more);
        self.write_credentials(&list)
    }

    pub(crate) fn write_credentials(&self, list: &CredentialList) -> Result<(), Error> {
        let revocable = list.iter().filter(|it| is_revocable(it));
        let revocations = Vec::from_iter(revocable.map(|it| {
            self.sign(Credential {
                revoked: true,
                ..it.clone()
            })
        }));
        files::write_secret_json(&self.paths().credential_list(), list)?;
        files::write_secret_json(&self.paths().revocations(), &revocations)
    }

    /// Writes a new key and certificate into `folder`. The record that is returned ends any earlier key of
    /// that name, once the group has it.
    pub fn issue(&self, holder: Identity, folder: &Path) -> Result<CredentialList, Error> {
        self.issue_within(holder, &Scope::default(), folder)
    }

    /// Likewise, for a credential that is held to `scope`.
    pub fn issue_within(
        &self,
        holder: Identity,
        scope: &Scope,
        folder: &Path,
    ) -> Result<CredentialList, Error> {
        let _lock = self.lock()?;
        let known = self.credentials()?;
        let earlier = known.get(&holder).map(|it| it.serial);
        // A roll may need a new admin, an issuer and new keys for servers, however many records there are.
        let is_vital = matches!(
            holder,
            Identity::Admin(_) | Identity::Issuer(_) | Identity::Server(_)
        );
        if earlier.is_none() && !is_vital && json_bytes(&known) >= MAX_CREDENTIAL_LIST_BYTES {
            return Err(Error::TooManyCredentials);
        }
        // Vehicles and servers are known by their delegate, so its name must never come to mean another key.
        if earlier.is_some() && (holder.certifies_vehicles() || holder.certifies_holders()) {
            return Err(Error::DelegateExists(holder));
        }
        let serial = earlier.map_or(0, |serial| serial + 1);
        let mut servers = self.plan().in_service();
        let server = servers.find(|(id, _)| Identity::Server(*id) == holder);
        let api = server.map(|(_, it)| it.addresses().api);
        let certifier = &self.servers.certifier;
        let key = certifier.issue_at(&holder, scope, Some(serial), api.as_deref(), folder)?;
        // Vehicles are shown a sender's record, and refuse one with a limit. Servers go by the certificate.
        let shows_limits = *scope != Scope::default() && !matches!(holder, Identity::Sender(_));
        let record = CredentialList::from(vec![self.sign(Credential {
            holder: holder.clone(),
            serial,
            key,
            root: self.root.number,
            revoked: false,
            limits: shows_limits.then(|| scope.limits().clone().into()),
        })]);
        self.save_credentials(&record)?;

        let founding = self.directory();
        match holder {
            Identity::Server(_) => {
                self.paths().clients().try_for_each(|it| {
                    files::distrust(&it, [(holder.clone(), Ended::Before(serial))])
                })?;
                return Ok(record);
            }
            _ if holder.certifies_vehicles() => {
                let delegation = Delegation {
                    root: self.root.public(),
                    record: record.clone(),
                    pass_key: founding.pass_key.clone(),
                };
                files::write_secret_json(&folder.join(DELEGATION_FILE), &delegation)?;
            }
            Identity::Gateway(_) => {
                files::write_secret_json(&folder.join(HANDSHAKE_KEY_FILE), self.handshake_key())?;
            }
            Identity::Provisioner(_) => {
                files::write_secret_json(&folder.join(FOUNDING_FILE), founding)?;
                files::write_toml(&folder.join(PLAN_FILE), toml::to_string(self.plan()))?;
            }
            _ => {}
        }
        let list = self.credentials()?;
        let of_servers = list.iter().filter_map(|it| match it.holder {
            Identity::Server(_) => Some((it.holder.clone(), Ended::Before(it.serial))),
            Identity::Provisioner(_) | Identity::Root(_) if it.revoked => {
                Some((it.holder.clone(), Ended::All))
            }
            _ => None,
        });
        files::distrust(
            folder,
            of_servers.chain(
                self.plan()
                    .retired()
                    .map(|id| (Identity::Server(id), Ended::All)),
            ),
        )?;
        Ok(record)
    }
}

impl Paths {
    /// For when the authority cannot be opened. It takes them up whenever it reads its own records.
    pub fn note_revocations(&self, records: &CredentialList) -> Result<(), Error> {
        let _lock = files::lock(self.dir())?;
        let mut all = self.noted_revocations()?;
        all.merge(records);
        files::write_secret_json(&self.revoked_without_the_key(), &all)
    }

    fn noted_revocations(&self) -> Result<CredentialList, Error> {
        let file = self.revoked_without_the_key();
        let noted = file.exists().then(|| read_credential_list(&file));
        Ok(noted.transpose()?.unwrap_or_default().into())
    }

    /// The file lies beside [`Self::revocations`], so it may do just what that could: revoke a key that is on record,
    /// whichever root signed for that.
    pub(crate) fn add_revocations(
        &self,
        list: &mut CredentialList,
        group: u64,
        root: &Root,
    ) -> Result<(), Error> {
        for noted in Vec::from(self.noted_revocations()?) {
            let ours = list.rival_of(&noted.value);
            match ours.filter(|it| it.key == noted.value.key) {
                _ if !noted.value.revoked || !is_revocable(&noted.value) => {}
                Some(ours) if ours.revoked => {}
                Some(ours) => {
                    let revoked = Credential {
                        revoked: true,
                        ..ours.clone()
                    };
                    list.insert(Signed::new(revoked, group, &root.for_handshakes()));
                }
                None if noted.is_from(group, &root.public()) => list.insert(noted),
                None => {}
            }
        }
        Ok(())
    }

    /// Tells the credentials folders here to believe no server that `provisioner` has certified.
    pub fn distrust_provisioner(&self, provisioner: &Identity) -> Result<(), Error> {
        self.credentials_folders()
            .try_for_each(|it| files::distrust(&it, [(provisioner.clone(), Ended::All)]))
    }
}
