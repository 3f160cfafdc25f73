//! What a group shares with every group that is restored from it, and never changes.
//!
//! A restore has only the authority's folder and the store. Others can write to the store, so what the root key is to
//! stand by must come from the folder.

use serde::{Deserialize, Serialize};
use wire::{RootPublic, Secret};

use crate::{Error, Paths, files};

#[derive(Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The first root, and the one that it named to follow it.
    pub root: RootPublic,
    pub successor: RootPublic,
    pub backup_secret: Secret,
}

impl Lineage {
    pub fn read(paths: &Paths) -> Result<Self, Error> {
        files::read_json(&paths.lineage())
    }

    /// Each group has its own, so the servers of a rehearsal cannot forge the running group's backups.
    pub fn backup_key(&self, group: u64) -> Secret {
        Secret::new(keys::tag(&self.backup_secret, &group.to_le_bytes()))
    }
}
