//! The file system as `raft-engine` sees it: one where writes never fail.
//!
//! The engine panics on a failed sync, and retries a write that found no space. So the first error
//! blows a [`Fuse`] instead. From then on every change is dropped without touching the disk, and we
//! look at the fuse before believing that the engine has written anything.
//!
//! Every sync, cut and deletion passes through here, so this is also where [`SyncedLengths`] is kept true.
//!
//! A shard's replicas fill their files together, so no quorum hides the time that it takes to begin the next. The
//! engine would spend five to seven syncs on that, and on a slow disk is held to one or two.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    mem,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
};

use host::{
    fs::{self, File},
    sync::Mutex,
    thread,
};
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::{direct::DirectFile, prefix::Prefix, synced::SyncedLengths};
use crate::{
    Failure,
    disk::{checksummed, unreadable::GiveUp},
    lock,
};

#[derive(Default)]
pub struct Fuse {
    blown: AtomicBool,
    cause: Mutex<Option<Failure>>,
}

impl Fuse {
    /// For looking at a log without changing it.
    pub fn blown() -> Self {
        Self {
            blown: AtomicBool::new(true),
            cause: Mutex::default(),
        }
    }

    /// What the engine said, unless the disk has failed beneath it.
    pub fn check<T>(&self, said: raft_engine::Result<T>) -> Result<T, Failure> {
        if self.is_blown() {
            let mut cause = lock(&self.cause);
            // Any of several threads may be the first to report, and only a full disk is waited out.
            if let Some(Failure::Full { path }) = &*cause {
                return Err(Failure::Full { path: path.clone() });
            }
            return Err(cause
                .take()
                .unwrap_or_else(|| Failure::Log("a write has failed".into())));
        }
        said.map_err(|error| Failure::Log(error.to_string()))
    }

    /// Calls the engine, which panics if it cannot sync its folder, and at any error while it rewrites for a wipe.
    pub fn shield<T>(&self, call: impl FnOnce() -> raft_engine::Result<T>) -> Result<T, Failure> {
        let said = thread::catch_panic(call).unwrap_or_else(|| {
            self.blow(Failure::Log("its engine has panicked".into()));
            Err(io::Error::from(ErrorKind::Other).into())
        });
        self.check(said)
    }

    pub fn is_blown(&self) -> bool {
        self.blown.load(Ordering::SeqCst)
    }

    fn guard<T>(&self, path: &Path, change: impl FnOnce() -> io::Result<T>) -> Option<T> {
        if self.is_blown() {
            return None;
        }
        change()
            .map_err(|error| self.blow(Failure::writing(path)(error)))
            .ok()
    }

    fn blow(&self, cause: Failure) {
        lock(&self.cause).get_or_insert(cause);
        self.blown.store(true, Ordering::SeqCst);
    }
}

#[derive(Clone, Default)]
pub struct Files {
    pub fuse: Arc<Fuse>,
    /// `None` where the log is only looked at.
    pub synced: Option<Arc<Mutex<SyncedLengths>>>,
    /// The lengths that the writer has synced, and the next change of the record takes up. Its lock is held for a whole sync.
    pub unrecorded: Arc<Mutex<BTreeMap<PathBuf, Prefix>>>,
    pub is_recovered: Arc<AtomicBool>,
    pub is_disk_slow: Arc<AtomicBool>,
    /// As the log is opened. No other file may lose synced bytes, since later ones would then follow a hole.
    pub newest: Option<PathBuf>,
    /// Likewise, the files that the engine has yet to open.
    pub unopened: Arc<Mutex<BTreeSet<PathBuf>>>,
    pub give_up: GiveUp,
    pub spares: Arc<Mutex<Spares>>,
    /// A moving average, over all its files. A busy log has small writes too, such as each file's header.
    pub usual_write_bytes: Arc<AtomicUsize>,
}

/// The files that the engine has reclaimed and means to reuse. It offers no way to be rid of them, so a wipe deletes them
/// without its knowledge, and it is given an empty file when it asks for one.
#[derive(Default)]
pub struct Spares {
    deleted: BTreeSet<PathBuf>,
    /// None is reused as it is.
    are_shunned: bool,
    /// To reuse one takes more syncs in a row than to make a new file, so a slow disk passes them over.
    passed_over: Vec<PathBuf>,
}

impl Files {
    pub fn shun_spares(&self, are_shunned: bool) {
        lock(&self.spares).are_shunned = are_shunned;
    }

    pub fn delete_spares_passed_over(&self) {
        let passed_over = mem::take(&mut lock(&self.spares).passed_over);
        for path in passed_over {
            // A wipe may have come first.
            if self.fuse.guard(&path, || fs::exists(&path)) == Some(true) {
                self.delete_file(&path);
            }
        }
    }

    fn delete_file(&self, path: &Path) {
        self.record(|synced| synced.forget(path));
        self.fuse.guard(path, || fs::remove_file(path));
    }

    /// Does nothing if the engine has just taken it.
    pub fn delete_spare(&self, path: &Path) {
        let mut spares = lock(&self.spares);
        if self.fuse.guard(path, || fs::exists(path)) != Some(true) {
            return;
        }
        self.record(|synced| synced.forget(path));
        let delete = || {
            let file = File::options().write(true).open(path)?;
            fs::remove_file(path).map(|()| file)
        };
        let file = self.change_names(path, delete);
        spares.deleted.insert(path.to_owned());
        drop(spares);
        // The engine still has it open.
        self.fuse.guard(path, || file?.set_len(0));
    }

    /// Changes the record of synced lengths and brings it up to date, unless the disk has failed.
    pub fn record(&self, change: impl FnOnce(&mut SyncedLengths) -> Result<(), Failure>) {
        if let Some(synced) = self.synced.as_ref().filter(|_| !self.fuse.is_blown()) {
            let mut synced = lock(synced);
            let unrecorded = mem::take(&mut *lock(&self.unrecorded));
            for (path, prefix) in unrecorded {
                synced.set(&path, prefix);
            }
            let outcome = change(&mut synced).and_then(|()| synced.save_if_changed());
            outcome.unwrap_or_else(|failure| self.fuse.blow(failure));
        }
    }

    fn is_recovered(&self) -> bool {
        self.is_recovered.load(Ordering::SeqCst)
    }

    /// The engine takes a failed read for the end of the log, and would cut off what a later read could get. So
    /// unless recovery may give the file up, this blows the fuse, and gives an error that nothing takes for damage.
    fn on_failed_read(&self, path: &Path, error: io::Error) -> io::Error {
        if error.kind() == ErrorKind::Interrupted
            || self.give_up.covers(&error) && !self.is_recovered()
        {
            return error;
        }
        let told = io::Error::other(error.to_string());
        self.fuse.blow(Failure::reading(path)(error));
        told
    }

    /// The engine lists its folder for itself, and takes a file that it cannot `stat` for absent. It opens all the
    /// others before it reads or creates any, so that is when to call this.
    fn check_all_opened(&self) -> io::Result<()> {
        let missed = lock(&self.unopened).first().cloned();
        missed.map_or(Ok(()), |path| {
            let why = format!("{} could not be looked at", path.display());
            self.fuse.blow(Failure::Log(why.clone()));
            Err(io::Error::other(why))
        })
    }

    /// Syncs the folder after a change of names. The engine does so next, but panics if that fails.
    fn change_names<T>(
        &self,
        path: &Path,
        change: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let changed = self.fuse.guard(path, || {
            change().and_then(|done| File::open(folder_of(path))?.sync_all().map(|()| done))
        });
        changed.ok_or_else(no_more_changes)
    }

    /// Whether only [`Log::write`](super::Log::write) adds to this file now. Its caller sees to the record.
    fn is_the_writers(&self, path: &Path) -> bool {
        self.is_recovered() && path.extension().is_some_and(|it| it == "raftlog")
    }

    fn handle(&self, file: File, path: &Path, permission: Permission) -> LogFile {
        LogFile {
            file,
            path: path.to_owned(),
            permission,
            files: self.clone(),
            written: Mutex::default(),
            skips_a_sync: AtomicBool::new(false),
        }
    }
}

fn folder_of(path: &Path) -> &Path {
    path.parent().expect("the engine's files are in its folder")
}

fn no_more_changes() -> io::Error {
    io::Error::other("the log takes no more changes")
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.check_all_opened()?;
        let path = path.as_ref();
        let create = || {
            File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(true)
                .open(path)
        };
        let file = if self.is_the_writers(path) {
            // It gets no entry before the engine has synced the folder, and the writer is shielded if that fails.
            let create =
                || create().and_then(|it| fs::expect_sync_by_std(folder_of(path)).map(|()| it));
            self.fuse.guard(path, create).ok_or_else(no_more_changes)?
        } else {
            self.change_names(path, create)?
        };
        Ok(self.handle(file, path, Permission::ReadWrite))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let path = path.as_ref();
        lock(&self.unopened).remove(path);
        let readable = File::open(path).map_err(|error| self.on_failed_read(path, error))?;
        // Recovery may take an error from here for damage, so a disk that only refuses writes must blow the fuse.
        let open = || File::options().read(true).write(true).open(path);
        let writable = (permission == Permission::ReadWrite)
            .then(|| self.fuse.guard(path, open))
            .flatten();
        let is_writable = writable.is_some();
        let file = self.handle(writable.unwrap_or(readable), path, permission);
        if is_writable && !self.is_recovered() {
            // A killed process leaves unsynced entries in the page cache, and all that is recovered
            // is taken to be durable.
            file.sync()?;
        }
        Ok(file)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.delete_file(path.as_ref());
        Ok(())
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.record(|synced| synced.forget(from.as_ref()));
        self.change_names(to.as_ref(), || fs::rename(&from, &to))
    }

    fn reuse<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        let mut spares = lock(&self.spares);
        match spares.deleted.remove(from.as_ref()) {
            true => {}
            false if spares.are_shunned => self.delete(from)?,
            // The engine also renames its spares as it closes, when no report waits and no reclaim will follow.
            false
                if self.is_disk_slow.load(Ordering::Relaxed)
                    && self.is_the_writers(to.as_ref()) =>
            {
                spares.passed_over.push(from.as_ref().to_owned())
            }
            false => return self.rename(from, to),
        }
        self.create(to).map(drop)
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        self.check_all_opened()?;
        Ok(Cursor {
            file,
            direct: None,
            offset: 0,
        })
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<Cursor> {
        Ok(Cursor {
            direct: self
                .fuse
                .guard(&file.path, || Ok(DirectFile::open(&file.path)))
                .flatten(),
            ..self.new_reader(file)?
        })
    }
}

pub struct LogFile {
    file: File,
    path: PathBuf,
    permission: Permission,
    files: Files,
    /// Up to where the last write ended, if there has been one. The engine only appends.
    written: Mutex<Option<Prefix>>,
    /// It has not changed since its last sync, or has only a header, which its first entries will take along.
    skips_a_sync: AtomicBool,
}

impl LogFile {
    fn set_len(&self, bytes: usize) {
        self.skips_a_sync.store(false, Ordering::SeqCst);
        self.files
            .fuse
            .guard(&self.path, || self.file.set_len(bytes as u64));
    }

    /// The file is kept in case someone needs to know what was in it. A torn one takes the place of the last.
    fn keep_dropped_tail(&self, offset: usize, is_damage: bool) {
        let mut next = [0; 64];
        if self.file.read_at(&mut next, offset as u64).is_err() || next != [0; 64] || is_damage {
            let aside = is_damage
                .then(|| checksummed::unused_name_for(&self.path).ok())
                .flatten();
            let aside = aside.unwrap_or_else(|| self.path.with_file_name("tail.damaged"));
            tracing::warn!(
                file = %self.path.display(), kept_as = %aside.display(),
                "the log is unreadable from byte {offset}, which is usual after a crash and is otherwise \
                 damage; the rest is dropped, and will come back from peers"
            );
            // Evidence is not worth keeping a server out for, as a nearly full disk or a bad sector would.
            let _ = fs::copy(&self.path, &aside).or_else(|_| fs::remove_file(&aside));
        }
    }
}

impl Handle for LogFile {
    /// Only recovery calls this, to drop what it cannot read.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        let mut is_damage = false;
        self.files.record(|synced| {
            is_damage = (offset as u64) < synced.of(&self.path);
            if is_damage {
                synced.mark_damaged()
            } else {
                Ok(())
            }
        });
        if self.files.synced.is_some() && self.files.fuse.is_blown() {
            return Err(no_more_changes());
        }
        if self.permission == Permission::ReadOnly
            || is_damage && self.files.newest.as_ref() != Some(&self.path)
        {
            // The engine would go on to the next file, and panic at the hole.
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                "an older file ends in a damaged entry",
            ));
        }
        if !self.files.fuse.is_blown() {
            self.keep_dropped_tail(offset, is_damage);
        }
        self.set_len(offset);
        Ok(())
    }

    fn file_size(&self) -> io::Result<usize> {
        let failed = |error| self.files.on_failed_read(&self.path, error);
        Ok(self.file.metadata().map_err(failed)?.len as usize)
    }

    fn sync(&self) -> io::Result<()> {
        let is_the_writers = self.files.is_the_writers(&self.path);
        if self.skips_a_sync.swap(false, Ordering::SeqCst) {
            return Ok(());
        }
        // After a failed sync Linux marks the unwritten pages clean, and the next recovery would read them
        // from the cache as if they were on the disk.
        self.files.fuse.guard(&self.path, || {
            self.file
                .sync_data()
                .inspect_err(|_| self.file.forget_cached())
        });
        let written = *lock(&self.written);
        if let Some(written) = written.filter(|_| !self.files.fuse.is_blown()) {
            lock(&self.files.unrecorded).insert(self.path.clone(), written);
        }
        self.skips_a_sync.store(is_the_writers, Ordering::SeqCst);
        if !is_the_writers && written.is_some() {
            self.files.record(|_| Ok(()));
        }
        Ok(())
    }
}

pub struct Cursor {
    file: Arc<LogFile>,
    direct: Option<DirectFile>,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let LogFile {
            file, path, files, ..
        } = &*self.file;
        let read = file.read_at(buffer, self.offset);
        let read = read.map_err(|error| files.on_failed_read(path, error))?;
        // Only recovery reads on to a file's end. Later, the engine would panic at entries that are not all there.
        if read == 0 && !buffer.is_empty() && files.is_recovered() {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                format!("{} has been cut short", path.display()),
            ));
        }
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
        let LogFile {
            file,
            path,
            files,
            written,
            skips_a_sync,
            ..
        } = &*self.file;
        let is_a_header = self.offset == 0 && files.is_the_writers(path);
        skips_a_sync.store(is_a_header, Ordering::SeqCst);
        let known = *lock(written);
        let mut prefix = known.unwrap_or(Prefix::EMPTY);
        if known.is_none() && !is_a_header {
            // What came before was synced as the file was opened. Recovery must not record this as durable
            // until it has been synced too.
            files.record(|synced| {
                prefix = synced.prefix(path, self.offset);
                synced.set(path, prefix);
                Ok(())
            });
        }
        prefix.extend(bytes);
        *lock(written) = Some(prefix);
        files.fuse.guard(path, || match &mut self.direct {
            Some(direct) => direct.write_at(bytes, self.offset, file),
            None => file.write_all_at(bytes, self.offset),
        });
        // The engine leaves the header of a queue's first file unsynced, perhaps until it closes. The scrubber would
        // have no checksum for it meanwhile, yet the start after that would insist on it.
        if self.offset == 0 && files.synced.is_some() && !files.is_recovered() {
            self.file.sync()?;
        }
        self.offset += bytes.len() as u64;
        let usual = files.usual_write_bytes.load(Ordering::Relaxed);
        (files.usual_write_bytes).store((7 * usual + bytes.len()) / 8, Ordering::Relaxed);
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
        self.direct
            .iter_mut()
            .for_each(|direct| direct.length = offset as u64);
        self.offset = offset as u64;
        Ok(())
    }

    /// Writes real zeros, because each sync that reaches a merely reserved block must also record that.
    /// Beside large writes that is little, and writing everything twice would cost more.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        static ZEROS: [u8; 32 << 10] = [0; _];
        self.direct
            .iter_mut()
            .for_each(|direct| direct.length = (offset + size) as u64);
        let LogFile {
            file, path, files, ..
        } = &*self.file;
        if files.usual_write_bytes.load(Ordering::Relaxed) >= ZEROS.len() {
            return Ok(());
        }
        let end = offset + size;
        let fill = |at: usize| file.write_all_at(&ZEROS[..ZEROS.len().min(end - at)], at as u64);
        files.fuse.guard(path, || {
            (offset..end).step_by(ZEROS.len()).try_for_each(fill)
        });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_failed_sync_nothing_is_believed_and_nothing_more_is_written() {
        let folder = tempfile::tempdir().unwrap();
        let files = Files::default();
        let sound = Arc::new(files.create(folder.path().join("sound")).unwrap());
        let null = Path::new("/dev/null");
        let unsyncable = files.handle(File::open(null).unwrap(), null, Permission::ReadWrite);

        unsyncable
            .sync()
            .expect("an error would make the engine panic");
        files
            .new_writer(sound.clone())
            .unwrap()
            .write_all(b"later")
            .unwrap();

        assert!(matches!(
            files.fuse.check(Ok(())),
            Err(Failure::Write { .. })
        ));
        assert!(files.fuse.check(Ok(())).is_err());
        assert_eq!(sound.file_size().unwrap(), 0);
    }
}
