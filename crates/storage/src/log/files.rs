//! The file system as `raft-engine` sees it: one where writes never fail.
//!
//! The engine panics on a failed sync, and retries a write that found no space. So the first error
//! blows a [`Fuse`] instead. From then on every change is dropped without touching the disk, and we
//! look at the fuse before believing that the engine has written anything.

use std::{
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use host::{
    fs::{self, File},
    sync::Mutex,
};
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::direct::DirectFile;
use crate::{Failure, lock};

#[derive(Default)]
pub struct Fuse {
    blown: AtomicBool,
    cause: Mutex<Option<Failure>>,
}

impl Fuse {
    /// For looking at a log without changing it.
    pub fn blown() -> Self {
        Self { blown: AtomicBool::new(true), cause: Mutex::default() }
    }

    /// What the engine said, unless the disk has failed beneath it.
    pub fn check<T>(&self, said: raft_engine::Result<T>) -> Result<T, Failure> {
        if self.is_blown() {
            return Err(lock(&self.cause)
                .take()
                .unwrap_or_else(|| Failure::Log("a write has failed".into())));
        }
        said.map_err(|error| Failure::Log(error.to_string()))
    }

    pub fn is_blown(&self) -> bool {
        self.blown.load(Ordering::SeqCst)
    }

    fn guard<T>(&self, path: &Path, change: impl FnOnce() -> io::Result<T>) -> Option<T> {
        if self.is_blown() {
            return None;
        }
        let blow = |error| {
            lock(&self.cause).get_or_insert(Failure::writing(path)(error));
            self.blown.store(true, Ordering::SeqCst);
        };
        change().map_err(blow).ok()
    }
}

pub struct Files(pub Arc<Fuse>);

impl Files {
    /// Syncs the folder after a change of names. The engine does so next, but panics if that fails.
    fn change_names<T>(&self, path: &Path, change: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let folder = path.parent().expect("the engine's files are in its folder");
        let changed =
            self.0.guard(path, || change().and_then(|done| File::open(folder)?.sync_all().map(|()| done)));
        changed.ok_or_else(|| io::Error::other("the log takes no more changes"))
    }

    fn handle(&self, file: File, path: &Path, permission: Permission) -> LogFile {
        LogFile { file, path: path.to_owned(), permission, fuse: self.0.clone() }
    }
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        let path = path.as_ref();
        let create = || File::options().read(true).write(true).create(true).truncate(true).open(path);
        Ok(self.handle(self.change_names(path, create)?, path, Permission::ReadWrite))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let is_writable = permission == Permission::ReadWrite && !self.0.is_blown();
        let file = File::options().read(true).write(is_writable).open(&path)?;
        let file = self.handle(file, path.as_ref(), permission);
        if is_writable {
            // A killed process leaves unsynced entries in the page cache, and all that is recovered
            // is taken to be durable.
            file.sync()?;
        }
        Ok(file)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.0.guard(path.as_ref(), || fs::remove_file(&path));
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.change_names(to.as_ref(), || fs::rename(&from, &to))
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor { file, direct: None, offset: 0, last_write_bytes: 0 })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor {
            direct: self.0.guard(&file.path, || Ok(DirectFile::open(&file.path))).flatten(),
            ..self.new_reader(file)?
        })
    }
}

pub struct LogFile {
    file: File,
    path: PathBuf,
    permission: Permission,
    fuse: Arc<Fuse>,
}

impl LogFile {
    fn set_len(&self, bytes: usize) {
        self.fuse.guard(&self.path, || self.file.set_len(bytes as u64));
    }

    /// A torn write and a flipped bit look alike, so the file is kept in case someone needs to know.
    fn keep_dropped_tail(&self, offset: usize) -> io::Result<()> {
        let mut next = [0; 64];
        self.file.read_at(&mut next, offset as u64)?;
        if next != [0; 64] {
            let aside = self.path.with_file_name("tail.damaged");
            tracing::warn!(
                file = %self.path.display(), kept_as = %aside.display(),
                "the log is unreadable from byte {offset}, which is usual after a crash and is otherwise \
                 damage; the rest is dropped, and will come back from peers"
            );
            // Evidence is not worth keeping a server out for, as it would on a nearly full disk.
            fs::copy(&self.path, &aside).or_else(|_| fs::remove_file(&aside))?;
        }
        Ok(())
    }
}

impl Handle for LogFile {
    /// Only recovery calls this, to drop what it cannot read.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if self.permission == Permission::ReadOnly {
            // The engine would go on to the next file, and panic at the hole.
            return Err(io::Error::new(ErrorKind::InvalidData, "an older file ends in a damaged entry"));
        }
        self.fuse.guard(&self.path, || self.keep_dropped_tail(offset));
        self.set_len(offset);
        Ok(())
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.metadata()?.len as usize)
    }

    fn sync(&self) -> io::Result<()> {
        // After a failed sync Linux marks the unwritten pages clean, and the next recovery would read them
        // from the cache as if they were on the disk.
        self.fuse.guard(&self.path, || self.file.sync_data().inspect_err(|_| self.file.forget_cached()));
        Ok(())
    }
}

pub struct Cursor {
    file: Arc<LogFile>,
    direct: Option<DirectFile>,
    offset: u64,
    last_write_bytes: usize,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.file.file.read_at(buffer, self.offset)?;
        if self.offset == 0 {
            clear_alignment(&mut buffer[..read]);
        }
        self.offset += read as u64;
        Ok(read)
    }
}

/// A header of the engine's version 2 ends by saying how writes are aligned, which ours never are. No
/// checksum covers that, and the engine would allocate as many bytes as a flipped bit said.
fn clear_alignment(header: &mut [u8]) {
    const MAGIC_BYTES: usize = 53;
    if let Some(fields) = header.get_mut(MAGIC_BYTES..)
        && let ([version, alignment, ..], _) = fields.as_chunks_mut()
        && u64::from_be_bytes(*version) == 2
    {
        *alignment = [0; 8];
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let LogFile { file, path, fuse, .. } = &*self.file;
        fuse.guard(path, || match &mut self.direct {
            Some(direct) => direct.write_at(bytes, self.offset, file),
            None => file.write_all_at(bytes, self.offset),
        });
        self.offset += bytes.len() as u64;
        self.last_write_bytes = bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(by) => self.offset.saturating_add_signed(by),
            SeekFrom::End(by) => (self.file.file_size()? as u64).saturating_add_signed(by),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.file.set_len(offset);
        self.direct.iter_mut().for_each(|direct| direct.length = offset as u64);
        self.offset = offset as u64;
        Ok(())
    }

    /// Writes real zeros, because each sync that reaches a merely reserved block must also record that.
    /// Beside large writes that is little, and writing everything twice would cost more.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        static ZEROS: [u8; 32 << 10] = [0; _];
        self.direct.iter_mut().for_each(|direct| direct.length = (offset + size) as u64);
        if self.last_write_bytes >= ZEROS.len() {
            return Ok(());
        }
        let LogFile { file, path, fuse, .. } = &*self.file;
        let end = offset + size;
        let fill = |at: usize| file.write_all_at(&ZEROS[..ZEROS.len().min(end - at)], at as u64);
        fuse.guard(path, || (offset..end).step_by(ZEROS.len()).try_for_each(fill));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_failed_sync_nothing_is_believed_and_nothing_more_is_written() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files(Arc::default());
        let sound = Arc::new(files.create(folder.path().join("sound")).unwrap());
        let null = Path::new("/dev/null");
        let unsyncable = files.handle(File::open(null).unwrap(), null, Permission::ReadWrite);

        unsyncable.sync().expect("an error would make the engine panic");
        files.new_writer(sound.clone()).unwrap().write_all(b"later").unwrap();

        assert!(matches!(files.0.check(Ok(())), Err(Failure::Write { .. })));
        assert!(files.0.check(Ok(())).is_err());
        assert_eq!(sound.file_size().unwrap(), 0);
    }
}
