//! A file of lines that an operator may move or delete at any moment. Lines count as saved only if its path still names
//! the file once they are synced. Otherwise they are written again, to a new file there.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

/// Lines are held in memory until they are synced, so this many bytes are synced unasked.
const MAX_UNSYNCED_BYTES: usize = 64 << 20;

pub struct RotatedFile {
    path: PathBuf,
    file: File,
    unsynced: Vec<u8>,
}

impl RotatedFile {
    /// If there is no such file, it makes one that only its owner can read.
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self::already_open(open(path, 0o600)?, path.into()))
    }

    pub fn already_open(file: File, path: PathBuf) -> Self {
        Self {
            path,
            file,
            unsynced: Vec::new(),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn is_in_place(&self) -> bool {
        let identity = |it: io::Result<fs::Metadata>| it.ok().map(|it| (it.dev(), it.ino()));
        identity(fs::metadata(&self.path))
            .is_some_and(|it| Some(it) == identity(self.file.metadata()))
    }

    pub fn append(&mut self, lines: &[u8]) -> io::Result<()> {
        self.reopen_if_moved()?;
        self.file.write_all(lines)?;
        self.unsynced.extend_from_slice(lines);
        if self.unsynced.len() >= MAX_UNSYNCED_BYTES {
            self.sync()?;
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        while !self.unsynced.is_empty() {
            self.file.sync_data()?;
            if !self.reopen_if_moved()? {
                self.unsynced.clear();
            }
        }
        Ok(())
    }

    fn reopen_if_moved(&mut self) -> io::Result<bool> {
        let has_moved = !self.is_in_place();
        if has_moved {
            self.file = open(&self.path, self.file.metadata()?.mode())?;
            self.file.write_all(&self.unsynced)?;
        }
        Ok(has_moved)
    }
}

fn open(path: &Path, mode: u32) -> io::Result<File> {
    let mut options = OpenOptions::new();
    let mut file = (options.read(true).append(true).create(true).mode(mode)).open(path)?;
    // A crash may have cut the last line short. That line did not count as saved, so it comes again.
    let mut last = *b"\n";
    if let Some(at) = file.metadata()?.len().checked_sub(1) {
        file.read_exact_at(&mut last, at)?;
    }
    if last != *b"\n" {
        file.write_all(b"\n")?;
    }
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_whose_file_is_deleted_before_they_are_synced_are_written_again() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("lines");
        let mut file = RotatedFile::open(&path).unwrap();
        file.append(b"first\n").unwrap();
        file.sync().unwrap();
        file.append(b"second\n").unwrap();
        fs::remove_file(&path).unwrap();
        file.sync().unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "second\n");
    }
}
