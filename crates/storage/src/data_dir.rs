//! The data directory: whose it is, where things go in it, and whether it has room.

use std::{
    fs::{self, File, TryLockError},
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
};

use directory::{LogId, ServerId};
use history::{NewFile, create_folder};
use wire::ShardId;

use crate::{Failure, OpenError, list};

const FORMAT: u32 = 1;
const MARK_PREFIX: &str = "wrenfield-v";

/// A server leaves while this much is still free, which is several cuts, so that it seldom learns of
/// a full disk from a failed write. On a tiny disk it is a twentieth instead.
const RESERVE_BYTES: u64 = 256 << 20;

/// A data directory that this process has locked. The lock ends with the last clone.
#[derive(Clone)]
pub struct DataDir {
    path: PathBuf,
    server: ServerId,
    _lock: Arc<File>,
}

impl DataDir {
    /// Creates the directory if need be, and refuses one that is in use or is another server's.
    pub fn lock(path: &Path, group: u64, server: ServerId) -> Result<Self, OpenError> {
        create_folder(path)?;
        let lock = lock_folder(path, File::try_lock)?;
        // The owner is in a file's name, where a damaged block cannot make it look like a stranger.
        let expected = format!("group-{group:016x}.server-{}", server.0);
        match owner(path)? {
            Some(found) if found == expected => {}
            Some(found) => return Err(OpenError::NotOurs { path: path.to_owned(), found, expected }),
            None if log_folder(path).exists() => return Err(OpenError::NotADataDir(path.to_owned())),
            None => NewFile::create(path)?.commit(&path.join(format!("{MARK_PREFIX}{FORMAT}.{expected}")))?,
        }
        Ok(Self { path: path.to_owned(), server, _lock: Arc::new(lock) })
    }

    /// Whether a server that left on a [`Failure`] may come back: the disk takes a synced write, and
    /// has enough space that the server will not leave again at once.
    pub fn has_room(&self) -> bool {
        let probe = self.path.join("probe");
        let write = || -> Result<(), Failure> {
            let mut file = NewFile::create(&self.path)?;
            file.write_all(&[0; 4096]).map_err(Failure::writing(&probe))?;
            file.commit(&probe)?;
            fs::remove_file(&probe).map_err(Failure::writing(&probe))
        };
        self.has_room_for(0) && write().is_ok()
    }

    /// Whether work that can wait, such as a merge, may write `bytes` without endangering the log.
    pub(crate) fn has_room_for(&self, bytes: u64) -> bool {
        self.space().is_ok_and(|space| space.free_bytes.saturating_sub(bytes) >= 2 * space.reserve_bytes)
    }

    pub(crate) fn check_room(&self) -> Result<(), Failure> {
        let space = self.space()?;
        if space.free_bytes < space.reserve_bytes {
            return Err(Failure::Full { path: self.path.clone() });
        }
        Ok(())
    }

    fn space(&self) -> Result<Space, Failure> {
        let disk =
            rustix::fs::statvfs(&self.path).map_err(|errno| Failure::reading(&self.path)(errno.into()))?;
        let reserve_bytes = RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 20);
        Ok(Space { free_bytes: disk.f_bavail * disk.f_frsize, reserve_bytes })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn server(&self) -> ServerId {
        self.server
    }

    pub(crate) fn directory_file(&self) -> PathBuf {
        self.path.join("directory")
    }
}

struct Space {
    free_bytes: u64,
    reserve_bytes: u64,
}

/// Keeps servers out of any server's data directory for as long as the result lives.
pub fn lock_for_reading(path: &Path) -> Result<File, OpenError> {
    let lock = lock_folder(path, File::try_lock_shared)?;
    owner(path)?.map(|_| lock).ok_or_else(|| OpenError::NotADataDir(path.to_owned()))
}

fn lock_folder(path: &Path, try_lock: fn(&File) -> Result<(), TryLockError>) -> Result<File, OpenError> {
    let folder = File::open(path).map_err(Failure::reading(path))?;
    match try_lock(&folder) {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => Err(OpenError::InUse(path.to_owned())),
        Err(TryLockError::Error(source)) => Err(Failure::reading(path)(source).into()),
    }
}

fn owner(path: &Path) -> Result<Option<String>, Failure> {
    let mark = list(path)?.into_iter().find_map(|file| {
        let (version, owner) = file.file_name()?.to_str()?.strip_prefix(MARK_PREFIX)?.split_once('.')?;
        Some((version.parse().ok()?, owner.to_owned()))
    });
    match mark {
        Some((FORMAT, owner)) => Ok(Some(owner)),
        Some((version, _)) => Err(Failure::UnknownFormat { path: path.to_owned(), version }),
        None => Ok(None),
    }
}

pub fn log_folder(data_dir: &Path) -> PathBuf {
    data_dir.join("log")
}

pub fn replica_folder(data_dir: &Path, log: LogId) -> PathBuf {
    match log {
        LogId::Control => data_dir.join("control"),
        LogId::Shard(shard) => data_dir.join("shards").join(shard.to_string()),
    }
}

/// The logs that have a folder here.
pub fn replica_folders(data_dir: &Path) -> Result<Vec<LogId>, Failure> {
    let shards = list(&data_dir.join("shards"))?.into_iter();
    let shards =
        shards.filter_map(|folder| Some(LogId::Shard(ShardId(folder.file_name()?.to_str()?.parse().ok()?))));
    Ok(shards.chain([LogId::Control]).filter(|log| replica_folder(data_dir, *log).is_dir()).collect())
}
