//! What can go wrong, sorted by what the caller should do about it.

use std::{
    io,
    path::{Path, PathBuf},
};

use directory::PieceId;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Set the file aside, and use another copy.
    #[error("{id} is damaged: {why}")]
    Damaged { id: PieceId, why: String },
    /// Use another copy. The file may be sound, and only its permissions or the way to its disk at fault.
    #[error("{id} cannot be read: {source}")]
    Unreadable { id: PieceId, source: io::Error },
    /// Try again later.
    #[error("no server that answers can give {0}")]
    Unavailable(PieceId),
    /// Try again: the fault is not the file's, as when the process is out of descriptors.
    #[error("cannot read {path}: {source}")]
    Read { path: PathBuf, source: io::Error },
    #[error(
        "{id} is in format {version}, which this wrenfield does not read; upgrade to one that does"
    )]
    UnknownVersion { id: PieceId, version: u32 },
    #[error(transparent)]
    Write(#[from] WriteError),
    #[error("the disk here has no room for {0} more bytes; free some space")]
    NoRoom(u64),
    /// Fetch the bytes that the source has noted, and try again.
    #[error("bytes from elsewhere have yet to be fetched")]
    WouldBlock,
    /// Keep the inputs as they are. No copy of them would do better.
    #[error(
        "{0} cannot be made, since its inputs repeat a report; see 'A stolen server' in the guide"
    )]
    Repeats(PieceId),
    #[error("the work was stopped before it finished")]
    Stopped,
}

impl Error {
    /// `why` says which check the piece has failed.
    pub fn damaged(id: PieceId, why: impl ToString) -> Self {
        Self::Damaged {
            id,
            why: why.to_string(),
        }
    }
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
        |source| Self {
            path: path.to_owned(),
            source,
        }
    }
}
