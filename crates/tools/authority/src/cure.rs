//! The folder's record of the last *cure*: a series that was begun to shut a thief out.
//!
//! The thief still has an earlier series' [store key](keys::StoreKey), and may later be able to delete every genuine
//! backup. This record is then all that tells a restore not to believe what is left.

use keys::{SeriesRank, StoreCertificate, StoreTerms};

use crate::{Authority, Error, Paths, files};

/// Zeros if the folder knows of none. One folder may be used to restore another group of its lineage.
pub(crate) fn read(paths: &Paths, group: u64) -> Result<SeriesRank, Error> {
    if !paths.cure().exists() {
        return Ok(SeriesRank::default());
    }
    let terms: StoreTerms = files::read_json(&paths.cure())?;
    Ok(if terms.group == group {
        terms.cure
    } else {
        SeriesRank::default()
    })
}

impl Authority {
    /// The last that this folder knows of.
    pub fn cure(&self) -> Result<SeriesRank, Error> {
        read(self.paths(), self.directory().group)
    }

    /// Learns of a cure that another copy of the folder has made, so that no series from this one undoes it.
    pub fn note_cure(&self, seen: &StoreCertificate) -> Result<(), Error> {
        let _lock = self.lock()?;
        let is_genuine = self.roots().have_certified(self.directory().group, seen);
        if is_genuine && seen.terms.cure > self.cure()? {
            files::write_secret_json(&self.paths().cure(), &seen.terms)?;
        }
        Ok(())
    }
}
