//! Where the bytes of a piece come from: a file here, or anywhere else that can give a range of them.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    ops::Range,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use directory::PieceId;
use host::{fs::File, sync::Mutex};

use crate::Error;

/// Nothing that this gives is trusted: its readers check every byte.
pub trait ReadAt: Sync {
    /// The length of the whole piece.
    fn bytes(&self) -> u64;

    /// Exactly `len` bytes, which must lie within the piece.
    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error>;

    /// Likewise. A source that has several versions of the bytes picks the one with this checksum.
    fn read_expecting(&self, offset: u64, len: usize, _checksum: u64) -> Result<Bytes, Error> {
        self.read_at(offset, len)
    }

    /// Says that several reads within `range` will follow, to a source that takes long over each request.
    fn prefetch(&self, _range: Range<u64>) -> Result<(), Error> {
        Ok(())
    }

    /// Likewise for a part's indexes, which most other lookups will read too.
    fn prefetch_indexes(&self, range: Range<u64>) -> Result<(), Error> {
        self.prefetch(range)
    }
}

pub type Source<'a> = Box<dyn ReadAt + 'a>;

/// So that several readers can share one open file.
impl ReadAt for &dyn ReadAt {
    fn bytes(&self) -> u64 {
        (**self).bytes()
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        (**self).read_at(offset, len)
    }
}

impl ReadAt for Bytes {
    fn bytes(&self) -> u64 {
        self.len() as u64
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        Ok(self.slice(offset as usize..offset as usize + len))
    }
}

/// One range of a piece, in memory.
pub(crate) struct Window {
    pub id: PieceId,
    /// The length of the piece.
    pub whole: u64,
    pub offset: u64,
    pub bytes: Bytes,
}

impl ReadAt for Window {
    fn bytes(&self) -> u64 {
        self.whole
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let start = offset.checked_sub(self.offset).map(|it| it as usize);
        let start = start.filter(|it| it.saturating_add(len) <= self.bytes.len());
        let start = start.ok_or_else(|| Error::damaged(self.id, "an index points astray"))?;
        Ok(self.bytes.slice(start..start + len))
    }
}

/// Saves round trips to a distant source. A lookup's small reads come in runs, such as a page of each
/// column, and this serves a run with one larger read.
pub struct ReadAhead<'a> {
    source: Source<'a>,
    min_read_bytes: u64,
    /// Where each began, newest last.
    reads: Mutex<VecDeque<(u64, Bytes)>>,
}

impl<'a> ReadAhead<'a> {
    const LOOKUP_READ_BYTES: u64 = 64 << 10;
    /// Several row groups.
    const BULK_READ_BYTES: u64 = 2 << 20;
    /// One for each level of the index, and two for the columns.
    const READS_KEPT: usize = 5;

    pub fn of(source: Source<'a>) -> Source<'a> {
        Box::new(Self {
            source,
            min_read_bytes: Self::LOOKUP_READ_BYTES,
            reads: Mutex::default(),
        })
    }

    /// For a reader of the whole piece.
    pub fn in_bulk(source: Source<'a>) -> Source<'a> {
        Box::new(Self {
            source,
            min_read_bytes: Self::BULK_READ_BYTES,
            reads: Mutex::default(),
        })
    }
}

impl ReadAt for ReadAhead<'_> {
    fn bytes(&self) -> u64 {
        self.source.bytes()
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let mut reads = self.reads.lock();
        let within = |(start, bytes): &(u64, Bytes)| {
            let skipped = offset.checked_sub(*start)? as usize;
            (skipped + len <= bytes.len()).then(|| bytes.slice(skipped..skipped + len))
        };
        if let Some(bytes) = reads.iter().find_map(within) {
            return Ok(bytes);
        }
        let ahead = self.min_read_bytes.min(self.bytes() - offset) as usize;
        let bytes = self.source.read_at(offset, len.max(ahead))?;
        if reads.len() == Self::READS_KEPT {
            reads.pop_front();
        }
        reads.push_back((offset, bytes.clone()));
        Ok(bytes.slice(..len))
    }
}

/// It stays readable even if the file is deleted.
pub(crate) struct LocalFile {
    id: PieceId,
    file: File,
    path: PathBuf,
    bytes: u64,
}

impl LocalFile {
    pub fn open(path: &Path, id: PieceId) -> Result<Source<'static>, Error> {
        Ok(Self::new(path, id)?)
    }

    /// Its reads say what the device holds, where the page cache would say what was written.
    pub fn open_uncached(path: &Path, id: PieceId) -> Result<Source<'static>, Error> {
        Ok(Self::new(path, id).inspect(|it| it.file.forget_cached())?)
    }

    fn new(path: &Path, id: PieceId) -> Result<Box<Self>, Error> {
        let failed = |source| read_failed(path, id, source);
        let file = File::open(path).map_err(failed)?;
        let bytes = file.metadata().map_err(failed)?.len;
        Ok(Box::new(Self {
            id,
            file,
            path: path.to_owned(),
            bytes,
        }))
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

/// File systems have many errors for a corrupt file, so it is the few that are not the file's fault that are listed.
fn read_failed(path: &Path, id: PieceId, source: io::Error) -> Error {
    let is_out_of_descriptors = matches!(source.raw_os_error(), Some(libc::EMFILE | libc::ENFILE));
    match source.kind() {
        ErrorKind::NotFound | ErrorKind::UnexpectedEof => Error::damaged(id, source),
        kind if is_out_of_descriptors || kind == ErrorKind::OutOfMemory => Error::Read {
            path: path.to_owned(),
            source,
        },
        _ => Error::Unreadable { id, source },
    }
}
