//! The record of a group's one bootstrap.
//!
//! Servers whose disks have all been wiped look just like new ones, so only a record that is kept
//! somewhere else can refuse to found a group twice.

use std::{collections::BTreeMap, path::PathBuf};

use api::InitialVoters;
use directory::ServerId;
use serde::{Deserialize, Serialize};

use crate::{Authority, Error, files};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Bootstrap {
    NotBegun,
    /// These replicas may have been founded, and no others ever will be.
    Begun(BTreeMap<ServerId, InitialVoters>),
    Finished,
}

impl Authority {
    pub fn bootstrap(&self) -> Result<Bootstrap, Error> {
        files::read_json(&self.bootstrap_file())
    }

    /// Returns the record as it now stands, which is another command's if that one came first.
    pub fn begin_bootstrap(
        &self,
        initial_voters: BTreeMap<ServerId, InitialVoters>,
    ) -> Result<Bootstrap, Error> {
        let _lock = self.lock()?;
        if self.bootstrap()? == Bootstrap::NotBegun {
            self.record_bootstrap(&Bootstrap::Begun(initial_voters))?;
        }
        self.bootstrap()
    }

    pub fn finish_bootstrap(&self) -> Result<(), Error> {
        self.record_bootstrap(&Bootstrap::Finished)
    }

    /// `init` writes the first, so that a lost record is an error and not a second chance.
    pub(crate) fn record_bootstrap(&self, bootstrap: &Bootstrap) -> Result<(), Error> {
        files::write_secret_json(&self.bootstrap_file(), bootstrap)
    }

    fn bootstrap_file(&self) -> PathBuf {
        self.paths().authority().join("bootstrap.json")
    }
}
