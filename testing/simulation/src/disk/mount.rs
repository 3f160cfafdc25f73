//! A disk as one process sees it: the system calls, with their delays and faults.

use std::{
    fs::{self, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use host::{
    WaitKey,
    fs::{FileSystem, Metadata, OpenFile, OpenOptions, Space},
};
use rand::Rng;

use super::{Calls, Disk, Effect, State, tree::Inode};
use crate::{
    daemon::{Notice, Notices},
    event_queue::ms,
    threads,
};

/// Other files are larger than a write to the log, and a flush or a checkpoint takes several such syncs.
const LONGEST_FILE_SYNC_MS: u64 = 40;

#[derive(Clone)]
pub(crate) struct Mounted(Arc<Shared>);

struct Shared {
    disk: Disk,
    root: PathBuf,
    notices: Notices,
    /// The process is dead. Its threads run out, and none of their calls has any effect.
    is_revoked: AtomicBool,
    /// Syncs take no time, so that a server starts at the moment that a test starts it.
    is_starting: AtomicBool,
}

struct Opened {
    mounted: Mounted,
    inode: Inode,
    path: String,
    _handle: Option<Arc<()>>,
}

impl Mounted {
    pub fn new(disk: Disk, root: PathBuf, notices: Notices) -> Self {
        Self(Arc::new(Shared {
            disk,
            root,
            notices,
            is_revoked: false.into(),
            is_starting: false.into(),
        }))
    }

    pub fn root(&self) -> &Path {
        &self.0.root
    }

    pub fn revoke(&self) {
        self.0.is_revoked.store(true, Ordering::Relaxed);
    }

    pub fn is_revoked(&self) -> bool {
        self.0.is_revoked.load(Ordering::Relaxed)
    }

    pub fn without_delays<T>(&self, start: impl FnOnce() -> T) -> T {
        self.0.is_starting.store(true, Ordering::Relaxed);
        let started = start();
        self.0.is_starting.store(false, Ordering::Relaxed);
        started
    }

    fn relative<'a>(&self, path: &'a Path) -> &'a str {
        path.to_str().expect("every name is text")[self.0.root.as_os_str().len()..]
            .trim_start_matches('/')
    }

    fn take_time(&self, delay: impl FnOnce(&mut State) -> Duration) {
        if !self.is_revoked() && !self.0.is_starting.load(Ordering::Relaxed) {
            let delay = delay(&mut self.0.disk.state());
            if !delay.is_zero() {
                threads::wait(WaitKey::NONE, delay);
            }
        }
    }

    fn call(&self, call: Calls, path: &str) -> io::Result<MutexGuard<'_, State>> {
        self.call_or(call, path, |_| {})
    }

    /// Lets the faults have their way with a call. `on_failure` does what a failed one has done by then.
    fn call_or(
        &self,
        call: Calls,
        path: &str,
        on_failure: impl FnOnce(&mut State),
    ) -> io::Result<MutexGuard<'_, State>> {
        let Shared { disk, notices, .. } = &*self.0;
        loop {
            if self.is_revoked() {
                return Err(io::Error::other("the process is dead"));
            }
            let mut state = disk.state();
            let place = state.faults.iter_mut().position(|fault| {
                let is_of_kind = [Calls::All, call].contains(&fault.calls)
                    || (fault.calls, call) == (Calls::Reads, Calls::Contents);
                is_of_kind
                    && path.contains(fault.paths)
                    && fault
                        .after
                        .checked_sub(1)
                        .map(|after| fault.after = after)
                        .is_none()
            });
            let Some(place) = place else { return Ok(state) };
            match state.faults[place].effect {
                Effect::Hang => {
                    drop(state);
                    if !threads::wait(disk.wait_key(), Duration::MAX) {
                        return Ok(disk.state());
                    }
                }
                Effect::Fail(errno) => {
                    on_failure(&mut state);
                    return Err(io::Error::from_raw_os_error(errno));
                }
                Effect::CutPower => {
                    state.faults.remove(place);
                    self.revoke();
                    notices.post(Notice::PowerCut);
                }
            }
        }
    }
}

fn describe(state: &State, inode: Inode) -> Metadata {
    let file = state.image.tree.file(inode);
    let len = file.map_or(0, |file| file.cached.len() as u64);
    Metadata {
        len,
        allocated_bytes: len,
        is_dir: file.is_none(),
        identity: u128::from(state.image.copies) << 32 | u128::from(inode),
        modified: host::time::date(),
    }
}

impl FileSystem for Mounted {
    fn open(&self, path: &Path, options: OpenOptions) -> io::Result<Box<dyn OpenFile>> {
        let path = self.relative(path);
        let call = match options {
            OpenOptions { create: true, .. } => Calls::Names,
            OpenOptions { write: true, .. } => Calls::Writes,
            _ => Calls::Reads,
        };
        let tree = &mut self.call(call, path)?.image.tree;
        let inode = tree.find(path).or_else(|error| {
            if options.create {
                tree.create_file(path)
            } else {
                Err(error)
            }
        })?;
        if options.truncate {
            tree.file_mut(inode)?.set_len(0);
        }
        Ok(Box::new(Opened {
            mounted: self.clone(),
            inode,
            path: path.to_owned(),
            _handle: tree.file(inode).map(|file| file.handles.clone()),
        }))
    }

    fn metadata(&self, path: &Path) -> io::Result<Metadata> {
        let state = self.call(Calls::Reads, self.relative(path))?;
        Ok(describe(
            &state,
            state.image.tree.find(self.relative(path))?,
        ))
    }

    fn read_dir(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        let state = self.call(Calls::Reads, self.relative(folder))?;
        Ok(state
            .image
            .tree
            .list(self.relative(folder))?
            .into_iter()
            .map(|(name, _)| folder.join(name))
            .collect())
    }

    fn create_dir_all(&self, folder: &Path) -> io::Result<()> {
        self.call(Calls::Names, self.relative(folder))?
            .image
            .tree
            .create_folders(self.relative(folder))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.call(Calls::Names, self.relative(path))?
            .image
            .tree
            .remove(self.relative(path))?;
        self.0
            .notices
            .post(Notice::Removed(self.relative(path).to_owned()));
        Ok(())
    }

    fn remove_dir_all(&self, folder: &Path) -> io::Result<()> {
        self.remove_file(folder)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let (from, to) = (self.relative(from), self.relative(to));
        if to == "directory" {
            self.take_time(|state| state.directory_delay);
        }
        self.call(Calls::Names, to)?.image.tree.rename(from, to)
    }

    fn space(&self, path: &Path) -> io::Result<Space> {
        let space = self.call(Calls::Reads, self.relative(path))?.space();
        Ok(Space {
            total_bytes: space.total_bytes,
            free_bytes: space.free_bytes,
        })
    }

    fn show_names_to_std(&self, folder: &Path) -> io::Result<()> {
        let paths = self.read_dir(folder)?;
        let show = || {
            fs::create_dir_all(folder)?;
            fs::read_dir(folder)?.try_for_each(|stale| fs::remove_file(stale?.path()))?;
            paths.iter().try_for_each(|path| fs::write(path, []))
        };
        show().expect("the temporary folder can be written");
        Ok(())
    }
}

impl Opened {
    /// How many bytes the file may have before the disk is full.
    fn longest(&self, state: &State) -> usize {
        (describe(state, self.inode).len + state.space().free_bytes) as usize
    }
}

fn no_space() -> io::Error {
    io::Error::from_raw_os_error(libc::ENOSPC)
}

impl OpenFile for Opened {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if self.path.starts_with("shards/") {
            self.mounted.take_time(|state| state.read_delay);
        }
        self.mounted
            .call(Calls::Contents, &self.path)?
            .image
            .tree
            .file_mut(self.inode)?
            .read(buffer, offset as usize)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        let offset = offset as usize;
        let write_some = |state: &mut State| {
            let done = &bytes[..state.rng.random_range(0..=bytes.len())];
            state
                .image
                .tree
                .file_mut(self.inode)
                .into_iter()
                .for_each(|file| file.write(done, offset));
        };
        let mut state = self
            .mounted
            .call_or(Calls::Writes, &self.path, write_some)?;
        let fitting = &bytes[..bytes.len().min(self.longest(&state).saturating_sub(offset))];
        if fitting.is_empty() && !bytes.is_empty() {
            return Err(no_space());
        }
        state
            .image
            .tree
            .file_mut(self.inode)?
            .write(fitting, offset);
        state.unsynced_bytes += fitting.len() as u64;
        Ok(fitting.len())
    }

    fn set_len(&self, bytes: u64) -> io::Result<()> {
        let mut state = self.mounted.call(Calls::Writes, &self.path)?;
        state
            .image
            .tree
            .file_mut(self.inode)
            .map(|file| file.set_len(bytes as usize))
    }

    fn metadata(&self) -> io::Result<Metadata> {
        Ok(describe(
            &*self.mounted.call(Calls::Reads, &self.path)?,
            self.inode,
        ))
    }

    fn sync_data(&self) -> io::Result<()> {
        let is_log = self.path.starts_with("log");
        let mut bytes = 0;
        self.mounted.take_time(|state| {
            if state
                .image
                .tree
                .file(self.inode)
                .is_some_and(|file| file.is_clean())
            {
                return Duration::ZERO;
            }
            let longest_ms = state.longest_sync_ms + if is_log { 0 } else { LONGEST_FILE_SYNC_MS };
            bytes = std::mem::take(&mut state.unsynced_bytes);
            state.syncs += 1;
            state.delay
                + state.write_for_a_second(&mut bytes)
                + ms(state.rng.random_range(1..=longest_ms))
        });
        // The rate is read again each second, or a long sync would stay slow after its limit was lifted.
        while bytes > 0 {
            let left = std::mem::take(&mut bytes);
            self.mounted.take_time(|state| {
                bytes = left;
                state.write_for_a_second(&mut bytes)
            });
        }
        let tear = |State { image, rng, .. }: &mut State| {
            image
                .tree
                .file_mut(self.inode)
                .into_iter()
                .for_each(|file| file.tear(rng))
        };
        let image = &mut self.mounted.call_or(Calls::Syncs, &self.path, tear)?.image;
        let Ok(file) = image.tree.file_mut(self.inode) else {
            image.tree.sync_folder(self.inode);
            return Ok(());
        };
        let span = file.sync();
        if is_log {
            let entries = image
                .written
                .take_durable(&image.tree, &self.path, self.inode, span);
            if !entries.is_empty() {
                self.mounted.0.notices.post(Notice::Durable(entries));
            }
        }
        Ok(())
    }

    fn sync_all(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn write_back(&self) -> io::Result<()> {
        Ok(())
    }

    fn forget_cached(&self) {
        if !self.mounted.is_revoked() {
            self.mounted
                .0
                .disk
                .state()
                .image
                .tree
                .file_mut(self.inode)
                .into_iter()
                .for_each(|file| file.forget_cached());
        }
    }

    /// A machine runs one process at a time.
    fn try_lock(&self) -> Result<(), TryLockError> {
        Ok(())
    }

    fn try_lock_shared(&self) -> Result<(), TryLockError> {
        Ok(())
    }
}
