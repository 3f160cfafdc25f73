//! Why a server cannot use its disk, in words for its operator.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use rustix::io::Errno;
use segments::WriteError;

/// Takes a server out until its storage has been opened afresh. Nothing acknowledged is lost.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(
        "the disk of {path} is full or nearly so; free some space (or inodes), and this server will rejoin by itself"
    )]
    Full { path: PathBuf },
    #[error(
        "cannot write {path}: {source}; check the disk, and this server will rejoin once it works"
    )]
    Write { path: PathBuf, source: io::Error },
    #[error(
        "cannot read {path}: {source}; check the disk, the file's owner and the limit on open files"
    )]
    Read { path: PathBuf, source: io::Error },
    #[error(
        "cannot read {path}: {source}; check the disk, and this server will rejoin once it works. A file that stays \
         unreadable is given up when the other servers can do without it. If they cannot, and that file is lost for \
         good, move it out of the data directory"
    )]
    Unreadable { path: PathBuf, source: io::Error },
    #[error(
        "{path} is no longer the directory that this server was using; mount its disk again, and this server will \
         rejoin by itself. If that disk is gone for good, restart the server"
    )]
    Detached { path: PathBuf },
    #[error(
        "{path} is in format {version}, which this wrenfield does not know; run the one that wrote it, since no server can go back once an upgrade has been finalised"
    )]
    UnknownFormat { path: PathBuf, version: u32 },
    #[error(
        "the write-ahead log failed: {0}; it will be checked and mended when it is next opened"
    )]
    Log(String),
    #[error(transparent)]
    History(segments::Error),
}

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "{0} is in use by a running server; stop that one first, or name another data directory"
    )]
    InUse(PathBuf),
    #[error(
        "{path} belongs to {found}, not to {expected}; name this server's own data directory, or an empty one"
    )]
    NotOurs {
        path: PathBuf,
        found: String,
        expected: String,
    },
    #[error(
        "{0} has no file named wrenfield-v*, so it is not a server's data directory; check the path"
    )]
    NotADataDir(PathBuf),
    #[error(
        "there is a log beside {0}, but that file is missing; check the path, and if this is the server's own data directory, make the file again with `touch`"
    )]
    Unmarked(PathBuf),
    /// The only one that may pass by itself.
    #[error(transparent)]
    Failed(#[from] Failure),
}

/// Whether the disk may have lost the bytes. No other error is ever taken for that, however long it lasts.
pub(crate) fn is_unreadable(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN)
    )
}

impl Failure {
    /// For `map_err`.
    pub(crate) fn reading(path: &Path) -> impl FnOnce(io::Error) -> Self + '_ {
        |source| {
            let path = path.to_owned();
            match is_unreadable(&source) {
                true => Self::Unreadable { path, source },
                false => Self::Read { path, source },
            }
        }
    }

    /// For `map_err`.
    pub(crate) fn writing(path: &Path) -> impl FnOnce(io::Error) -> Self + '_ {
        |source| WriteError::at(path)(source).into()
    }
}

impl From<WriteError> for Failure {
    fn from(WriteError { path, source }: WriteError) -> Self {
        match source.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Full { path },
            _ => Self::Write { path, source },
        }
    }
}

impl From<segments::Error> for Failure {
    fn from(error: segments::Error) -> Self {
        match error {
            segments::Error::Write(error) => error.into(),
            other => Self::History(other),
        }
    }
}

impl From<WriteError> for OpenError {
    fn from(error: WriteError) -> Self {
        Self::Failed(error.into())
    }
}
