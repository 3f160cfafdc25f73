//! Where the bytes of a piece come from: a file here, or anywhere else that can give a range of them.

use std::{
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use directory::PieceId;

use crate::Error;

/// Nothing that this gives is trusted: its readers check every byte.
pub trait ReadAt {
    /// The length of the whole piece.
    fn bytes(&self) -> u64;

    /// Exactly `len` bytes, which must lie within the piece.
    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error>;

    /// Says that several reads within `range` will follow, to a source that takes long over each request.
    fn prefetch(&self, _range: Range<u64>) -> Result<(), Error> {
        Ok(())
    }
}

pub type Source<'a> = Box<dyn ReadAt + 'a>;

/// It stays readable even if the file is deleted.
pub(crate) struct LocalFile {
    id: PieceId,
    file: File,
    path: PathBuf,
    bytes: u64,
}

impl LocalFile {
    pub fn open(path: &Path, id: PieceId) -> Result<Source<'static>, Error> {
        let failed = |source| read_failed(path, id, source);
        let file = File::open(path).map_err(failed)?;
        let bytes = file.metadata().map_err(failed)?.len();
        Ok(Box::new(Self { id, file, path: path.to_owned(), bytes }))
    }
}

impl ReadAt for LocalFile {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let mut bytes = vec![0; len];
        self.file
            .read_exact_at(&mut bytes, offset)
            .map_err(|source| read_failed(&self.path, self.id, source))?;
        Ok(bytes.into())
    }
}

fn read_failed(path: &Path, id: PieceId, source: io::Error) -> Error {
    let is_gone = matches!(source.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof);
    if is_gone || source.raw_os_error() == Some(libc::EIO) {
        return Error::damaged(id, source);
    }
    Error::Read { path: path.to_owned(), source }
}
