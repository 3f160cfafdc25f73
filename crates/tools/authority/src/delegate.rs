//! An enroller or a workshop: a key that certifies vehicles in the root's place, on a machine that can reach the group.

use std::path::{Path, PathBuf};

use api::PublicDirectory;
use directory::CredentialList;
use serde::{Deserialize, Serialize};
use wire::RootPublic;

use crate::{Batch, Enroller, Error, certifier, files, ledger::Ledger};

pub(crate) const DELEGATION_FILE: &str = "delegation.json";

#[derive(Serialize, Deserialize)]
pub(crate) struct Delegation {
    pub root: RootPublic,
    /// Servers need it before they will look at what this key has signed.
    pub record: CredentialList,
    pub pass_key: keys::PassKey,
}

pub struct Delegate {
    folder: PathBuf,
    delegation: Delegation,
}

impl Delegate {
    /// `None` if the credentials in `folder` are neither an enroller's nor a workshop's.
    pub fn open(folder: &Path) -> Result<Option<Self>, Error> {
        let file = folder.join(DELEGATION_FILE);
        file.exists()
            .then(|| {
                Ok(Self {
                    folder: folder.into(),
                    delegation: files::read_json(&file)?,
                })
            })
            .transpose()
    }

    pub fn record(&self) -> &CredentialList {
        &self.delegation.record
    }

    pub fn is_a_workshop(&self) -> bool {
        (self.record().iter()).any(|it| matches!(it.holder, api::Identity::Workshop(_)))
    }

    pub fn ledger(&self) -> PathBuf {
        self.folder.join("vehicles.csv")
    }

    /// A server may be lying, so vehicles are given its handshake key only if the root in this folder signed that.
    pub fn check(&self, group: &PublicDirectory) -> Result<(), Error> {
        group
            .handshake_key
            .verify(&self.delegation.root)
            .map_err(|_| Error::OtherRoot(self.folder.clone()))
    }

    pub fn begin_batch(&self, group: &PublicDirectory) -> Result<Batch, Error> {
        self.check(group)?;
        let signer = certifier::vehicle_signer(&self.folder)?;
        let pass_key = self.delegation.pass_key.clone();
        let enroller = Enroller::new(signer, group.handshake_key, pass_key, &group.layout);
        let list = group.signed.address_list();
        Ok(Batch {
            addresses: (list.cloned()).filter(|it| it.verify(&self.delegation.root).is_ok()),
            enroller,
            ledger: Ledger::lock(&self.ledger())?,
        })
    }
}
