//! The data directory: whose it is, where things go in it, and whether it has room.

use std::{
    fs::TryLockError,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use directory::{DiskSpace, FormatNumbers, GroupVersion, LogId, ServerId};
use host::{
    fs::{self, File},
    sync::{Mutex, MutexGuard},
};
use segments::{NewFile, Sink, Writer, create_folder, sync_folder};
use wire::ShardId;

use super::unreadable::{FailedReads, GiveUp};
use crate::{Failure, OpenError, Tuning, list};

/// A release reads this number in the mark's name before it touches anything, and stops if it does not know it.
const FORMATS: FormatNumbers<u32> = FormatNumbers([2, 3, 4, 5, 5, 6]);
const MARK_PREFIX: &str = "wrenfield-v";
pub const DIRECTORY_FILE: &str = "directory";

/// A data directory that this process has locked. The lock ends with the last clone.
#[derive(Clone)]
pub struct DataDir {
    path: PathBuf,
    /// That of its *mark*, the empty file whose name says whose it is. It is locked while that file is made or renamed.
    version: Arc<Mutex<GroupVersion>>,
    group: u64,
    server: ServerId,
    was_empty: bool,
    /// Whether a server has started on it since it was locked.
    has_been_used: Arc<AtomicBool>,
    /// The most that it may hold, if that is less than its filesystem.
    capacity_bytes: Option<u64>,
    tuning: Tuning,
    /// As last counted.
    used_bytes: Arc<AtomicU64>,
    failed_reads: Arc<Mutex<FailedReads>>,
    /// The directory itself, which holds the lock.
    locked: Arc<Mutex<Arc<File>>>,
}

impl DataDir {
    /// Creates the directory if need be, and refuses one that is in use or is another server's.
    pub fn lock(path: &Path, group: u64, server: ServerId) -> Result<Self, OpenError> {
        create_folder(path)?;
        let lock = lock_folder(path, |folder| folder.try_lock())?;
        // The owner is in a file's name, where a damaged block cannot make it look like a stranger.
        let expected = owner_name(group, server);
        let mut version = GroupVersion::V1;
        let mark = mark_in(path, version, &expected);
        let was_empty = !has_log(path)?;
        match owner(path)? {
            Some((marked, found)) if found == expected => version = marked,
            Some((_, found)) => {
                return Err(OpenError::NotOurs {
                    path: path.to_owned(),
                    found,
                    expected,
                });
            }
            None if !was_empty => return Err(OpenError::Unmarked(mark)),
            None => NewFile::create(path)?.commit(&mark)?,
        }
        Ok(Self {
            path: path.to_owned(),
            version: Arc::new(Mutex::new(version)),
            group,
            server,
            was_empty,
            has_been_used: Arc::default(),
            capacity_bytes: None,
            tuning: Tuning::default(),
            used_bytes: Arc::default(),
            failed_reads: Arc::default(),
            locked: Arc::new(Mutex::new(Arc::new(lock))),
        })
    }

    /// Treats the disk as if it held at most `capacity_bytes`, and nothing but this directory.
    #[must_use]
    pub fn with_capacity(self, capacity_bytes: Option<u64>) -> Self {
        Self {
            capacity_bytes,
            ..self
        }
    }

    #[must_use]
    pub fn with_tuning(self, tuning: Tuning) -> Self {
        Self { tuning, ..self }
    }

    pub(crate) fn tuning(&self) -> Tuning {
        self.tuning
    }

    /// Has `writer` make the same bytes as the group's other servers would, or parity would have to be made again.
    pub(crate) fn tuned<'a, S: Sink>(&self, writer: Writer<'a, S>) -> Writer<'a, S> {
        writer.with_row_group_rows(self.tuning.row_group_rows)
    }

    /// Whether a server that left on a [`Failure`] may come back: the disk takes a synced write and gives it
    /// back, and has enough space that the server will not leave again at once.
    pub fn has_room(&self) -> bool {
        let probe = self.path.join("probe");
        let write = || -> Result<(), Failure> {
            let mut file = NewFile::create(&self.path)?;
            file.write_all(&[0; 4096])
                .map_err(Failure::writing(&probe))?;
            file.commit(&probe)?;
            let read = fs::read_uncached(&probe).map_err(Failure::reading(&probe));
            fs::remove_file(&probe).map_err(Failure::writing(&probe))?;
            read.map(drop)
        };
        self.count_used_bytes();
        let works =
            self.is_back() && self.space().is_ok_and(DiskSpace::allows_restart) && write().is_ok();
        if !works {
            // The trouble is then the whole disk's, and says nothing of any one file.
            self.failed_reads().forget();
        }
        works
    }

    /// The log writes through files that it keeps open, and all else goes by path. If the disk is unmounted, they part.
    pub(crate) fn check_in_place(&self) -> Result<(), Failure> {
        let locked = self.locked.lock().clone();
        match locked.is_at(&self.path) {
            Ok(true) => Ok(()),
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(Failure::reading(&self.path)(error))
            }
            _ => Err(Failure::Detached {
                path: self.path.clone(),
            }),
        }
    }

    /// A disk may come back as another device, so any directory with our mark and a log will do, and is locked afresh.
    fn is_back(&self) -> bool {
        let lock_afresh = || {
            let folder = lock_folder(&self.path, |folder| folder.try_lock()).ok()?;
            let (version, found) = owner(&self.path).ok()??;
            let is_ours =
                found == owner_name(self.group, self.server) && has_log(&self.path).ok()?;
            (is_ours && folder.is_at(&self.path).ok()?).then(|| {
                *self.version.lock() = version;
                *self.locked.lock() = Arc::new(folder);
            })
        };
        self.check_in_place().is_ok() || lock_afresh().is_some()
    }

    pub(crate) fn failed_reads(&self) -> MutexGuard<'_, FailedReads> {
        self.failed_reads.lock()
    }

    /// Whether the next start will take a file that it cannot read for damaged.
    pub fn may_give_up_files(&self) -> bool {
        self.failed_reads().leave != GiveUp::Nothing
    }

    /// Whether work that can wait, such as a compaction or a copy, may write `bytes`.
    pub(crate) fn has_room_for(&self, bytes: u64) -> bool {
        self.space().is_ok_and(|space| space.can_spare(bytes))
    }

    pub(crate) fn check_room(&self) -> Result<DiskSpace, Failure> {
        let space = self.space()?;
        if space.is_exhausted() {
            Err(Failure::Full {
                path: self.path.clone(),
            })
        } else {
            Ok(space)
        }
    }

    pub(crate) fn space(&self) -> Result<DiskSpace, Failure> {
        let disk = fs::space(&self.path).map_err(Failure::reading(&self.path))?;
        let capacity_bytes = self.capacity_bytes.unwrap_or(u64::MAX);
        Ok(DiskSpace {
            total_bytes: capacity_bytes.min(disk.total_bytes),
            free_bytes: capacity_bytes
                .saturating_sub(self.used_bytes())
                .min(disk.free_bytes),
        })
    }

    /// Without the file that names its owner, the next start would refuse this directory. If the log has gone too,
    /// the disk may have been unmounted, and what lies beneath it is not ours.
    pub(crate) fn restore_mark(&self) -> Result<(), Failure> {
        let version = self.version.lock();
        if owner(&self.path)?.is_none() && has_log(&self.path)? {
            let mark = self.mark(*version);
            tracing::error!(file = %mark.display(), "this file has been deleted, and is made again");
            NewFile::create(&self.path)?.commit(&mark)?;
        }
        Ok(())
    }

    /// Shuts out every release that does not know `version`.
    pub(crate) fn raise_mark(&self, version: GroupVersion) -> Result<(), Failure> {
        if *self.version.lock() >= version {
            return Ok(());
        }
        self.restore_mark()?;
        let (mut marked, raised) = (self.version.lock(), self.mark(version));
        // An earlier try may have failed after the file was renamed.
        if !fs::exists(&raised).map_err(Failure::reading(&raised))? {
            fs::rename(self.mark(*marked), &raised).map_err(Failure::writing(&raised))?;
        }
        sync_folder(&self.path)?;
        *marked = version;
        Ok(())
    }

    fn mark(&self, version: GroupVersion) -> PathBuf {
        mark_in(&self.path, version, &owner_name(self.group, self.server))
    }

    /// A process may have been killed between making a shard's folder and syncing its name. A power cut would
    /// then take all that the next one saves there.
    pub(crate) fn sync_replica_folders(&self) -> Result<(), Failure> {
        let shards = self.path.join("shards");
        if fs::exists(&shards).map_err(Failure::reading(&shards))? {
            Ok(sync_folder(&shards)?)
        } else {
            Ok(())
        }
    }

    pub(crate) fn has_capacity(&self) -> bool {
        self.capacity_bytes.is_some()
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn count_used_bytes(&self) {
        self.used_bytes
            .store(bytes_under(&self.path), Ordering::Relaxed);
    }

    pub(crate) fn count_log_bytes(&self) -> u64 {
        bytes_under(&log_folder(&self.path))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether it had no log when it was locked.
    pub fn was_empty(&self) -> bool {
        self.was_empty
    }

    /// Unlike [`Self::was_empty`], this is false for a server that comes back from a failure of its disk.
    pub(crate) fn is_unused(&self) -> bool {
        self.was_empty && !self.has_been_used.load(Ordering::Relaxed)
    }

    pub(crate) fn note_use(&self) {
        self.has_been_used.store(true, Ordering::Relaxed);
    }

    pub(crate) fn group(&self) -> u64 {
        self.group
    }

    pub(crate) fn server(&self) -> ServerId {
        self.server
    }

    pub(crate) fn directory_file(&self) -> PathBuf {
        self.path.join(DIRECTORY_FILE)
    }
}

/// Files come and go meanwhile, and one that cannot be read counts for nothing.
fn bytes_under(folder: &Path) -> u64 {
    let bytes = |path: PathBuf| match fs::metadata(&path) {
        Ok(metadata) if metadata.is_dir => bytes_under(&path),
        metadata => metadata.map_or(0, |metadata| metadata.allocated_bytes),
    };
    fs::read_dir(folder).into_iter().flatten().map(bytes).sum()
}

/// Keeps servers out of any server's data directory for as long as the result lives.
pub fn lock_for_reading(path: &Path) -> Result<File, OpenError> {
    let lock = lock_folder(path, |folder| folder.try_lock_shared())?;
    owner(path)?
        .map(|_| lock)
        .ok_or_else(|| OpenError::NotADataDir(path.to_owned()))
}

fn lock_folder(
    path: &Path,
    try_lock: fn(&File) -> Result<(), TryLockError>,
) -> Result<File, OpenError> {
    let folder = File::open(path).map_err(Failure::reading(path))?;
    match try_lock(&folder) {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => Err(OpenError::InUse(path.to_owned())),
        Err(TryLockError::Error(source)) => Err(Failure::reading(path)(source).into()),
    }
}

fn owner_name(group: u64, server: ServerId) -> String {
    format!("group-{group:016x}.server-{}", server.0)
}

/// The group and the server that a data directory is marked as belonging to.
pub fn owner_of(path: &Path) -> Result<Option<(u64, ServerId)>, Failure> {
    let parse = |name: String| {
        let (group, server) = name.strip_prefix("group-")?.split_once(".server-")?;
        Some((
            u64::from_str_radix(group, 16).ok()?,
            ServerId(server.parse().ok()?),
        ))
    };
    Ok(owner(path)?.and_then(|(_, name)| parse(name)))
}

fn mark_in(path: &Path, version: GroupVersion, owner: &str) -> PathBuf {
    path.join(format!("{MARK_PREFIX}{}.{owner}", FORMATS.of(version)))
}

fn owner(path: &Path) -> Result<Option<(GroupVersion, String)>, Failure> {
    let mark = list(path)?.into_iter().find_map(|file| {
        let (version, owner) = file
            .file_name()?
            .to_str()?
            .strip_prefix(MARK_PREFIX)?
            .split_once('.')?;
        Some((version.parse().ok()?, owner.to_owned()))
    });
    match mark {
        Some((format, owner)) if let Some(version) = FORMATS.version_of(format) => {
            Ok(Some((version, owner)))
        }
        Some((version, _)) => Err(Failure::UnknownFormat {
            path: path.to_owned(),
            version,
        }),
        None => Ok(None),
    }
}

pub fn log_folder(data_dir: &Path) -> PathBuf {
    data_dir.join("log")
}

fn has_log(data_dir: &Path) -> Result<bool, Failure> {
    let log = log_folder(data_dir);
    fs::exists(&log).map_err(Failure::reading(&log))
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
    let shards = shards.filter_map(|folder| {
        Some(LogId::Shard(ShardId(
            folder.file_name()?.to_str()?.parse().ok()?,
        )))
    });
    let mut logs = Vec::new();
    for log in shards.chain([LogId::Control]) {
        // One that cannot be looked at is not absent: its replica would start without what the folder holds.
        let folder = replica_folder(data_dir, log);
        match fs::metadata(&folder) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            found => logs.extend(
                found
                    .map_err(Failure::reading(&folder))?
                    .is_dir
                    .then_some(log),
            ),
        }
    }
    Ok(logs)
}
