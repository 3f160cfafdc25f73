//! Files that appear whole or not at all, written without getting in the way of the log's syncs.

use std::{
    io::{self, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use directory::PieceId;
use host::fs::{self, File};

use crate::{Error, Source, WriteError, source::LocalFile};

/// Left to itself the kernel saves a big file up for the final sync, and every sync of the log then
/// queues behind all of it. This is the most that we let wait.
const WRITE_BACK_BYTES: usize = 256 << 10;

const TEMPORARY: &str = "tmp";

/// A file under a temporary name, until [`commit`](Self::commit).
pub struct NewFile {
    file: File,
    temporary: PathBuf,
    delete_on_drop: bool,
    waiting_bytes: usize,
}

impl NewFile {
    /// An empty file in `folder`, which is deleted unless it is committed.
    pub fn create(folder: &Path) -> Result<Self, WriteError> {
        static CREATED: AtomicU64 = AtomicU64::new(0);
        let temporary = folder.join(format!(
            "{}.{TEMPORARY}",
            CREATED.fetch_add(1, Ordering::Relaxed)
        ));
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(true)
            .open(&temporary);
        let file = file.map_err(WriteError::at(&temporary))?;
        Ok(Self {
            file,
            temporary,
            delete_on_drop: true,
            waiting_bytes: 0,
        })
    }

    /// Appends to whatever an earlier attempt left at `temporary`, and leaves it for the next. Also
    /// returns how many bytes were there.
    pub(crate) fn resume(temporary: PathBuf) -> Result<(Self, u64), WriteError> {
        let file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(&temporary);
        let mut file = file.map_err(WriteError::at(&temporary))?;
        let bytes = file
            .seek(SeekFrom::End(0))
            .map_err(WriteError::at(&temporary))?;
        if bytes > 0 {
            // If that attempt's sync failed, the cache has pages that the disk lacks, and no later sync will say so.
            file.sync_data().map_err(WriteError::at(&temporary))?;
            file.forget_cached();
        }
        Ok((
            Self {
                file,
                temporary,
                delete_on_drop: false,
                waiting_bytes: 0,
            },
            bytes,
        ))
    }

    /// See [`fs::Metadata::identity`].
    pub fn identity(&self) -> io::Result<u128> {
        Ok(self.file.metadata()?.identity)
    }

    /// Deletes the files that a crash left uncommitted in `folder`, and makes durable any whose commit
    /// it interrupted.
    pub fn sweep(folder: &Path) -> Result<(), WriteError> {
        for path in fs::read_dir(folder).map_err(WriteError::at(folder))? {
            if path
                .extension()
                .is_some_and(|extension| extension == TEMPORARY)
            {
                fs::remove_file(&path).map_err(WriteError::at(&path))?;
            }
        }
        sync_folder(folder)
    }

    /// Once this returns, the file is at `path` and will survive a power cut.
    pub fn commit(self, path: &Path) -> Result<(), WriteError> {
        self.rename(path)?;
        sync_folder(parent(path))
    }

    /// All of a commit but the sync of the folder, which several files can share.
    pub(crate) fn rename(mut self, path: &Path) -> Result<(), WriteError> {
        self.delete_on_drop = true;
        self.file.sync_data().map_err(WriteError::at(path))?;
        self.rename_unsynced(path)
    }

    /// A power cut may leave anything at `path`.
    pub(crate) fn rename_unsynced(mut self, path: &Path) -> Result<(), WriteError> {
        fs::rename(&self.temporary, path).map_err(WriteError::at(path))?;
        self.delete_on_drop = false;
        Ok(())
    }

    pub fn discard(mut self) {
        self.delete_on_drop = true;
    }

    /// Does the slow part of a commit ahead of it.
    pub(crate) fn sync(&mut self) -> Result<(), WriteError> {
        self.file
            .sync_data()
            .map_err(WriteError::at(&self.temporary))
    }

    pub fn append(&mut self, bytes: &[u8]) -> Result<(), WriteError> {
        self.write_all(bytes)
            .map_err(WriteError::at(&self.temporary))
    }

    /// What has been written so far, which is the piece `id`.
    pub fn source(&self, id: PieceId) -> Result<Source<'static>, Error> {
        LocalFile::open(&self.temporary, id)
    }

    pub(crate) fn file(&self) -> &File {
        &self.file
    }

    pub(crate) fn temporary_path(&self) -> &Path {
        &self.temporary
    }
}

impl Write for NewFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self
            .file
            .write(&bytes[..bytes.len().min(WRITE_BACK_BYTES)])?;
        self.waiting_bytes += written;
        if self.waiting_bytes >= WRITE_BACK_BYTES {
            self.waiting_bytes = 0;
            self.file.write_back()?;
        }
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for NewFile {
    fn drop(&mut self) {
        if self.delete_on_drop {
            // If this fails, the next start sweeps it up.
            let _ = fs::remove_file(&self.temporary);
        }
    }
}

/// Creates `folder` and any missing parents, so that they survive a power cut.
pub fn create_folder(folder: &Path) -> Result<(), WriteError> {
    if fs::is_dir(folder) {
        return Ok(());
    }
    create_folder(parent(folder))?;
    fs::create_dir_all(folder).map_err(WriteError::at(folder))?;
    sync_folder(parent(folder))
}

/// Makes the creations, renames and deletions in `folder` survive a power cut.
pub fn sync_folder(folder: &Path) -> Result<(), WriteError> {
    File::open(folder)
        .and_then(|folder| folder.sync_all())
        .map_err(WriteError::at(folder))
}

pub(crate) fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| {
        if error.kind() == io::ErrorKind::NotFound {
            Ok(())
        } else {
            Err(error)
        }
    })
}

fn parent(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}
