//! An output file that appears whole or not at all, and that only its owner can read.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use tempfile::NamedTempFile;

pub struct AtomicFile {
    file: BufWriter<NamedTempFile>,
    path: PathBuf,
}

impl AtomicFile {
    pub fn of(path: &Path) -> anyhow::Result<Self> {
        let file = NamedTempFile::new_in(path.parent().unwrap_or(path));
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self {
            file: BufWriter::with_capacity(256 << 10, file),
            path: path.to_owned(),
        })
    }

    /// After this, committing needs no more room on the disk.
    pub fn sync(&mut self) -> anyhow::Result<()> {
        let synced = self
            .file
            .flush()
            .and_then(|()| self.file.get_ref().as_file().sync_all());
        synced.with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn commit(mut self) -> anyhow::Result<()> {
        self.sync()?;
        let persisted = self.file.into_parts().0.persist(&self.path);
        persisted.with_context(|| format!("cannot replace {}", self.path.display()))?;
        // Or a power cut could take the only copy of a fleet's keys, and leave their names enrolled.
        let synced = File::open(self.path.with_file_name(".")).and_then(|it| it.sync_all());
        synced.with_context(|| format!("cannot sync the folder of {}", self.path.display()))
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
