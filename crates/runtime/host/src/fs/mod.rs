//! Files and folders.
//!
//! The path chooses the file system, and not the thread, since libraries call back on threads of their own.

mod file;
mod real;

use std::{
    collections::BTreeMap,
    fs::TryLockError,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{Arc, RwLock},
    time::SystemTime,
};

pub use file::{File, OpenOptions};

/// The system calls that take a path.
pub trait FileSystem: Send + Sync {
    fn open(&self, path: &Path, options: OpenOptions) -> io::Result<Box<dyn OpenFile>>;
    fn metadata(&self, path: &Path) -> io::Result<Metadata>;
    fn read_dir(&self, folder: &Path) -> io::Result<Vec<PathBuf>>;
    fn create_dir_all(&self, folder: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    fn remove_dir_all(&self, folder: &Path) -> io::Result<()>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn space(&self, path: &Path) -> io::Result<Space>;
    fn show_names_to_std(&self, folder: &Path) -> io::Result<()>;
}

/// The system calls that take an open file or folder.
pub trait OpenFile: Send + Sync {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize>;
    fn set_len(&self, bytes: u64) -> io::Result<()>;
    fn metadata(&self) -> io::Result<Metadata>;
    fn sync_data(&self) -> io::Result<()>;
    fn sync_all(&self) -> io::Result<()>;
    /// Starts the next batch of pages on their way to the disk, having first waited for the last.
    fn write_back(&self) -> io::Result<()>;
    /// Drops clean pages from the cache, so that the next read is of what the disk has.
    fn forget_cached(&self);
    fn try_lock(&self) -> Result<(), TryLockError>;
    fn try_lock_shared(&self) -> Result<(), TryLockError>;
    /// Whether `path` still leads to this. A simulated disk is never unmounted under its server.
    fn is_at(&self, _path: &Path) -> io::Result<bool> {
        Ok(true)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Metadata {
    pub len: u64,
    /// What it takes on the disk.
    pub allocated_bytes: u64,
    pub is_dir: bool,
    pub modified: SystemTime,
    /// A rename or a reboot keeps it, and a copy has another.
    pub identity: u128,
}

#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

static MOUNTS: RwLock<BTreeMap<PathBuf, Arc<dyn FileSystem>>> = RwLock::new(BTreeMap::new());

/// Unmounts when it is dropped.
pub struct Mount(PathBuf);

/// Sends every call for a path under `root` to `file_system`. Mounts must not nest.
pub fn mount(root: PathBuf, file_system: Arc<dyn FileSystem>) -> Mount {
    MOUNTS
        .write()
        .expect("no holder panics")
        .insert(root.clone(), file_system);
    Mount(root)
}

impl Drop for Mount {
    fn drop(&mut self) {
        MOUNTS.write().expect("no holder panics").remove(&self.0);
    }
}

fn at<T>(path: &Path, call: impl FnOnce(&dyn FileSystem) -> T) -> T {
    use std::ops::Bound::{Included, Unbounded};
    let mounts = MOUNTS.read().expect("no holder panics");
    let nearest = mounts
        .range::<Path, _>((Unbounded, Included(path)))
        .next_back();
    let mounted = nearest
        .filter(|(root, _)| path.starts_with(root))
        .map(|(_, mounted)| mounted.clone());
    drop(mounts);
    call(mounted.as_deref().unwrap_or(&real::Real))
}

pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    at(path.as_ref(), |it| it.metadata(path.as_ref()))
}

/// An error says nothing either way, so it is not taken for absence.
pub fn exists(path: impl AsRef<Path>) -> io::Result<bool> {
    match metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true),
    }
}

pub fn is_dir(path: impl AsRef<Path>) -> bool {
    metadata(path).is_ok_and(|found| found.is_dir)
}

/// The paths in a folder, in no order.
pub fn read_dir(folder: impl AsRef<Path>) -> io::Result<Vec<PathBuf>> {
    at(folder.as_ref(), |it| it.read_dir(folder.as_ref()))
}

pub fn create_dir_all(folder: impl AsRef<Path>) -> io::Result<()> {
    at(folder.as_ref(), |it| it.create_dir_all(folder.as_ref()))
}

pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    at(path.as_ref(), |it| it.remove_file(path.as_ref()))
}

pub fn remove_dir_all(folder: impl AsRef<Path>) -> io::Result<()> {
    at(folder.as_ref(), |it| it.remove_dir_all(folder.as_ref()))
}

pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    at(from.as_ref(), |it| it.rename(from.as_ref(), to.as_ref()))
}

/// Of the file system that `path` is on.
pub fn space(path: impl AsRef<Path>) -> io::Result<Space> {
    at(path.as_ref(), |it| it.space(path.as_ref()))
}

/// For a library that lists `folder` with `std::fs`. A simulation puts empty files of the same names there.
pub fn show_names_to_std(folder: impl AsRef<Path>) -> io::Result<()> {
    at(folder.as_ref(), |it| it.show_names_to_std(folder.as_ref()))
}

/// For a library that is about to sync `folder` with `std::fs`. A simulation would not see that, so it syncs it now.
pub fn expect_sync_by_std(folder: impl AsRef<Path>) -> io::Result<()> {
    match crate::scheduler::simulated() {
        Some(_) => File::open(folder)?.sync_all(),
        None => Ok(()),
    }
}

pub fn read(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    read_all(&File::open(path)?)
}

/// What the device holds. The page cache would say what was written.
pub fn read_uncached(path: impl AsRef<Path>) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    file.forget_cached();
    read_all(&file)
}

fn read_all(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let len = usize::try_from(file.metadata()?.len).map_err(|_| ErrorKind::OutOfMemory)?;
    bytes.try_reserve_exact(len)?;
    bytes.resize(len, 0);
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

/// Neither atomic nor durable.
pub fn write(path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .open(path)?
        .write_all_at(bytes.as_ref(), 0)
}

pub fn copy(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    write(to, read(from)?)
}
