//! The folder's record of stores that a group has left, and that could not be told so.
//!
//! Such a store may turn up again, with backups that lack every later revocation.

use std::{collections::BTreeMap, path::PathBuf};

use serde::{Serialize, de::DeserializeOwned};

use crate::{Error, Paths, files};

/// The note that each store should have had, by its URL. A region that had no store to leave has a note too.
pub struct UnnotedMoves<T> {
    pub file: PathBuf,
    pub notes: BTreeMap<String, T>,
}

impl<T: Serialize + DeserializeOwned> UnnotedMoves<T> {
    pub fn read(paths: &Paths, group: u64) -> Result<Self, Error> {
        let file = paths.unnoted_moves(group);
        let notes = match file.exists() {
            true => files::read_json(&file)?,
            false => BTreeMap::new(),
        };
        Ok(Self { file, notes })
    }

    pub fn add(paths: &Paths, url: &str, note: T) -> Result<(), Error> {
        if !paths.authority().exists() {
            return Err(Error::Offline(paths.authority()));
        }
        let _lock = files::lock(&paths.authority())?;
        let Self { file, mut notes } = Self::read(paths, paths.read_founding_file()?.group)?;
        notes.insert(url.into(), note);
        files::write_secret_json(&file, &notes)
    }
}
