//! What a group shares with every group that is restored from it, and never changes.
//!
//! A restore has only the authority's folder and the store. Others can write to the store, so what the root key is to
//! stand by must come from the folder.

use serde::{Deserialize, Serialize};
use wire::RootPublic;

use crate::{Error, Paths, files};

#[derive(Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The first root, and the one that it named to follow it.
    pub root: RootPublic,
    pub successor: RootPublic,
    /// A restored group serves the same vehicles, which have the same passes.
    pub pass_key: keys::PassKey,
}

impl Lineage {
    pub fn read(paths: &Paths) -> Result<Self, Error> {
        files::read_json(&paths.lineage())
    }
}
