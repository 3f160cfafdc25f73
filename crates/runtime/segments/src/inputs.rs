//! Parts of a flush that a holder of its parity keeps for their compaction, so that it need fetch nothing then.
//!
//! An *input* is only a cache. It is never synced, scrubbed, repaired or counted on, and whoever reads one checks it.
//! The [folder](crate::Folder) keeps it for just as long as it lists parity of that segment, so whatever deletes history
//! deletes these too.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use directory::{Piece, PieceId, SegmentId};
use host::{fs, sync::Mutex};

use crate::{Error, NewFile, Source, WriteError, source::LocalFile, unless_gone};

pub(crate) const INPUT: &str = "input";

pub struct Inputs {
    folder: PathBuf,
    /// With their lengths.
    files: Mutex<BTreeMap<PieceId, u64>>,
}

impl Inputs {
    pub(crate) fn of(folder: &Path, found: impl Iterator<Item = PieceId>) -> Self {
        let with_len = |id| (id, fs::metadata(path_of(folder, id)).map_or(0, |it| it.len));
        Self {
            folder: folder.to_owned(),
            files: Mutex::new(found.map(with_len).collect()),
        }
    }

    pub fn count(&self) -> usize {
        self.files.lock().len()
    }

    pub fn bytes(&self) -> u64 {
        self.files.lock().values().sum()
    }

    /// Unchecked. An error from reading it says nothing of any piece that the folder lists.
    pub fn source(&self, id: PieceId) -> Result<Source<'static>, Error> {
        self.files.lock().get(&id).ok_or(Error::Unavailable(id))?;
        LocalFile::open(&path_of(&self.folder, id), id)
    }

    pub(crate) fn add(&self, id: PieceId, bytes: u64, file: NewFile) -> Result<(), WriteError> {
        file.rename_unsynced(&path_of(&self.folder, id))?;
        self.files.lock().insert(id, bytes);
        Ok(())
    }

    pub(crate) fn segments(&self) -> Vec<SegmentId> {
        let mut segments = Vec::from_iter(self.files.lock().keys().map(|id| id.segment));
        segments.dedup();
        segments
    }

    /// Returns how many bytes that freed.
    pub(crate) fn delete(&self, segment: SegmentId) -> Result<u64, WriteError> {
        let mut freed = 0;
        for id in Piece::PARTS.map(|piece| PieceId { segment, piece }) {
            let Some(bytes) = self.files.lock().remove(&id) else {
                continue;
            };
            let path = path_of(&self.folder, id);
            unless_gone(fs::remove_file(&path)).map_err(WriteError::at(&path))?;
            freed += bytes;
        }
        Ok(freed)
    }
}

fn path_of(folder: &Path, PieceId { segment, piece }: PieceId) -> PathBuf {
    folder.join(format!("{segment}-{}.{INPUT}", piece.index()))
}
