//! A file that appears whole or not at all, even after a power cut.

use std::{
    fs::{File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use tempfile::NamedTempFile;

use crate::Error;

/// It replaces its path at [`commit`](Self::commit). If it is dropped first, it leaves nothing behind.
pub struct AtomicFile {
    file: io::BufWriter<NamedTempFile>,
    path: PathBuf,
}

impl AtomicFile {
    /// Begins a file that only its owner can read.
    pub fn of(path: &Path) -> Result<Self, Error> {
        Self::with(path, 0o600, 256 << 10)
    }

    pub(crate) fn with(path: &Path, mode: u32, buffer_bytes: usize) -> Result<Self, Error> {
        let file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(path.parent().unwrap_or(path))
            .map_err(Error::io("create", path))?;
        Ok(Self {
            file: io::BufWriter::with_capacity(buffer_bytes, file),
            path: path.to_owned(),
        })
    }

    /// After this, committing needs no more room on the disk.
    pub fn sync(&mut self) -> Result<(), Error> {
        (self.file.flush())
            .and_then(|()| self.file.get_ref().as_file().sync_all())
            .map_err(Error::io("write", &self.path))
    }

    pub fn commit(mut self) -> Result<(), Error> {
        self.sync()?;
        let persisted = self.file.into_parts().0.persist(&self.path);
        persisted.map_err(|it| Error::io("replace", &self.path)(it.error))?;
        // Or a power cut could take the only copy of a fleet's keys, and leave their names enrolled.
        let synced = File::open(self.path.with_file_name(".")).and_then(|it| it.sync_all());
        synced.map_err(Error::io("sync the folder of", &self.path))
    }
}

impl Write for AtomicFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
