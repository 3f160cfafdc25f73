//! What can go wrong, sorted by what the caller should do about it.

use std::{
    io,
    path::{Path, PathBuf},
};

use wire::SessionId;

use crate::CutRange;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Copy the cuts from a peer.
    #[error("the segment of cuts {cuts} is damaged: {why}")]
    Damaged { cuts: CutRange, why: String },
    /// Try again after repair.
    #[error("the segments here lack some of the reports asked of session {0}")]
    Incomplete(SessionId),
    /// Likewise.
    #[error("no segment here holds cut {0}")]
    Missing(u64),
    /// Try again: the fault is not the file's, as when the process is out of descriptors.
    #[error("cannot read {path}: {source}")]
    Read { path: PathBuf, source: io::Error },
    #[error(
        "{path} is in segment format {version}, which this wrenfield does not read; upgrade to one that does"
    )]
    UnknownVersion { path: PathBuf, version: u32 },
    #[error(transparent)]
    Write(#[from] WriteError),
    #[error("the work was stopped before it finished")]
    Stopped,
}

/// A failed write or sync. What the disk now holds is unknown, and a second sync may report success
/// for pages that the kernel has already dropped, so the caller must stop using the disk.
#[derive(Debug, thiserror::Error)]
#[error("cannot write {path}: {source}")]
pub struct WriteError {
    pub path: PathBuf,
    pub source: io::Error,
}

impl WriteError {
    /// For `map_err`.
    pub fn at(path: &Path) -> impl FnOnce(io::Error) -> Self + '_ {
        |source| Self { path: path.to_owned(), source }
    }
}
