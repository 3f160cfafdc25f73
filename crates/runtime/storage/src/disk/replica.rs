//! One replica's folder: its checkpoint and, if it is a shard's, its history.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering},
};

use directory::LogId;
use host::{
    fs,
    sync::{Mutex, RwLock, RwLockReadGuard},
};
use segments::{Folder, NewFile, OnChange, create_folder, sync_folder};
use server::Checkpoint;

use super::{checksummed, data_dir::replica_folder, unreadable::GiveUp};
use crate::{DataDir, Failure, error::is_unreadable, lock};

/// It holds a checkpoint and then its [`Owner`].
pub const CHECKPOINT: &str = "checkpoint";
const FOREIGN: &str = "it is another log's";

/// A group and one of its logs. A file that has landed in the wrong place passes its checksum, so only this can tell.
type Owner = (u64, LogId);

pub struct Replica {
    pub log: LogId,
    pub folder: Option<Folder>,
    /// How many are under way.
    pub fetches: AtomicUsize,
    path: PathBuf,
    owner: Owner,
    /// The durable checkpoint. Peers are served from this copy, and a damaged file is rewritten from it.
    checkpoint: Mutex<Option<Checkpoint>>,
    /// Held while the checkpoint's file is written or checked, which is too slow to do under `checkpoint`.
    saving: Mutex<()>,
    retired: AtomicBool,
    users: RwLock,
}

impl Replica {
    /// Opens or creates the folder.
    pub fn open(
        data_dir: &DataDir,
        log: LogId,
        give_up: GiveUp,
        on_change: OnChange,
    ) -> Result<Self, Failure> {
        let path = replica_folder(data_dir.path(), log);
        let folder = match log {
            LogId::Shard(shard) => Some(Folder::open(&path, shard, on_change)?),
            LogId::Control => {
                create_folder(&path)?;
                NewFile::sweep(&path)?;
                None
            }
        };
        let (file, owner) = (path.join(CHECKPOINT), (data_dir.group(), log));
        let mut saved: Option<(Checkpoint, Owner)> =
            checksummed::load_or_give_up(&file, give_up == GiveUp::Anything)?;
        if saved.take_if(|(_, found)| *found != owner).is_some() {
            checksummed::set_aside(&file, FOREIGN)?;
        }
        Ok(Self {
            log,
            owner,
            folder,
            fetches: AtomicUsize::new(0),
            checkpoint: Mutex::new(saved.map(|(checkpoint, _)| checkpoint)),
            saving: Mutex::default(),
            path,
            retired: AtomicBool::new(false),
            users: RwLock::default(),
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn has_read_errors(&self) -> bool {
        self.folder.as_ref().is_some_and(Folder::has_unreadable)
    }

    pub fn checkpoint(&self) -> Option<Checkpoint> {
        lock(&self.checkpoint).clone()
    }

    /// Does nothing if a later one is saved, as after a fetch that the server has yet to install.
    pub fn save_checkpoint(
        &self,
        checkpoint: Checkpoint,
        pace: impl FnMut(u64),
    ) -> Result<(), Failure> {
        let _saving = lock(&self.saving);
        if self
            .checkpoint()
            .is_none_or(|saved| saved.at.index < checkpoint.at.index)
        {
            checksummed::save(
                &self.path.join(CHECKPOINT),
                &(&checkpoint, self.owner),
                pace,
            )?;
            *lock(&self.checkpoint) = Some(checkpoint);
        }
        Ok(())
    }

    /// Rewrites the checkpoint's file unless the device gives it back whole. The old one stays until it is replaced.
    pub fn scrub_checkpoint(&self) -> Result<(), Failure> {
        let _saving = lock(&self.saving);
        let (path, Some(checkpoint)) = (self.path.join(CHECKPOINT), self.checkpoint()) else {
            return Ok(());
        };
        let decode = |it: Vec<u8>| checksummed::decode::<(Checkpoint, Owner)>(&it);
        let why = match fs::read_uncached(&path).map(decode) {
            Ok(Ok((_, found))) if found == self.owner => return Ok(()),
            Ok(Ok(_)) => FOREIGN.into(),
            Ok(Err(damaged)) => damaged.to_string(),
            Err(error) if error.kind() == ErrorKind::NotFound || is_unreadable(&error) => {
                error.to_string()
            }
            Err(error) => return Err(Failure::reading(&path)(error)),
        };
        tracing::error!(file = %path.display(), "a checkpoint is written again ({why})");
        checksummed::save(&path, &(checkpoint, self.owner), drop)
    }

    /// Keeps the folder from being deleted, unless it is about to be. Flushes and checkpoints need not
    /// call this, since its deletion waits behind them.
    pub fn hold(&self) -> Option<RwLockReadGuard<'_>> {
        self.users.try_read().filter(|_| !self.is_retired())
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
        // The checkpoint goes first: if a crash left it behind, the replica would start from it without its log.
        let path = self.path.join(CHECKPOINT);
        if fs::exists(&path).map_err(Failure::writing(&path))? {
            fs::remove_file(&path).map_err(Failure::writing(&path))?;
            sync_folder(&self.path)?;
        }
        fs::remove_dir_all(&self.path).map_err(Failure::writing(&self.path))
    }
}
