//! One replica's folder: its checkpoint and, if it is a shard's, its history.

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Mutex, RwLock, RwLockReadGuard,
        atomic::{AtomicBool, Ordering},
    },
};

use directory::LogId;
use history::{History, NewFile, create_folder, sync_folder};
use server::Checkpoint;

use crate::{CopyProgress, Failure, data_dir::replica_folder, lock, sealed};

pub const CHECKPOINT: &str = "checkpoint";

pub struct Replica {
    pub log: LogId,
    pub history: Option<History>,
    /// Held by whoever is copying segments in, since a history takes one at a time.
    pub copying: Mutex<()>,
    pub is_fetching: AtomicBool,
    pub progress: Mutex<Option<CopyProgress>>,
    folder: PathBuf,
    /// The durable checkpoint. Peers are served from this copy, and a damaged file is rewritten from it.
    checkpoint: Mutex<Option<Checkpoint>>,
    /// Held while the checkpoint's file is written or checked, which is too slow to do under `checkpoint`.
    saving: Mutex<()>,
    retired: AtomicBool,
    users: RwLock<()>,
}

impl Replica {
    /// Opens or creates the folder.
    pub fn open(data_dir: &Path, log: LogId) -> Result<Self, Failure> {
        let folder = replica_folder(data_dir, log);
        let history = match log {
            LogId::Shard(shard) => Some(History::open(&folder, shard)?),
            LogId::Control => {
                create_folder(&folder)?;
                NewFile::sweep(&folder)?;
                None
            }
        };
        let replica = Self {
            log,
            history,
            copying: Mutex::default(),
            is_fetching: AtomicBool::new(false),
            progress: Mutex::default(),
            checkpoint: Mutex::new(sealed::load(&folder.join(CHECKPOINT))?),
            saving: Mutex::default(),
            folder,
            retired: AtomicBool::new(false),
            users: RwLock::default(),
        };
        replica.delete_expired()?;
        Ok(replica)
    }

    pub fn checkpoint(&self) -> Option<Checkpoint> {
        lock(&self.checkpoint).clone()
    }

    /// Does nothing if a later one is saved, as after a fetch that the server has yet to install.
    pub fn save_checkpoint(&self, checkpoint: Checkpoint, pace: impl FnMut(u64)) -> Result<(), Failure> {
        let _saving = lock(&self.saving);
        if self.checkpoint().is_none_or(|saved| saved.at.index < checkpoint.at.index) {
            sealed::save(&self.folder.join(CHECKPOINT), &checkpoint, pace)?;
            *lock(&self.checkpoint) = Some(checkpoint);
        }
        self.delete_expired()
    }

    /// Goes by the durable checkpoint, so that no restart finds one whose segments are gone.
    fn delete_expired(&self) -> Result<(), Failure> {
        Ok(self.history.as_ref().map_or(Ok(()), |history| history.expire(self.cuts().start))?)
    }

    /// Rewrites the checkpoint's file if it is damaged or gone.
    pub fn scrub_checkpoint(&self) -> Result<(), Failure> {
        let _saving = lock(&self.saving);
        let path = self.folder.join(CHECKPOINT);
        match self.checkpoint() {
            Some(checkpoint) if sealed::load::<Checkpoint>(&path)?.is_none() => {
                sealed::save(&path, &checkpoint, drop)
            }
            _ => Ok(()),
        }
    }

    /// The cuts that the checkpoint stands on.
    pub fn cuts(&self) -> Range<u64> {
        lock(&self.checkpoint).as_ref().map_or(0..0, Checkpoint::kept_cuts)
    }

    /// The runs within `cuts` that no segment here holds.
    pub fn missing(&self, cuts: Range<u64>) -> Vec<Range<u64>> {
        self.history.as_ref().map_or_else(Vec::new, |history| history.missing(cuts))
    }

    /// Keeps the folder from being deleted, unless it is about to be. The replica's own jobs need not
    /// call this, since its deletion is one of them.
    pub fn hold(&self) -> Option<RwLockReadGuard<'_, ()>> {
        self.users.try_read().ok().filter(|_| !self.is_retired())
    }

    /// Tells long work on this replica to give up.
    pub fn retire(&self) {
        self.retired.store(true, Ordering::Relaxed);
    }

    pub fn is_retired(&self) -> bool {
        self.retired.load(Ordering::Relaxed)
    }

    pub fn delete(&self) -> Result<(), Failure> {
        self.retire();
        let _alone = self.users.write();
        // The checkpoint goes first: if a crash left it behind, it would call for its segments' repair.
        let path = self.folder.join(CHECKPOINT);
        if path.exists() {
            fs::remove_file(&path).map_err(Failure::writing(&path))?;
            sync_folder(&self.folder)?;
        }
        fs::remove_dir_all(&self.folder).map_err(Failure::writing(&self.folder))
    }
}
