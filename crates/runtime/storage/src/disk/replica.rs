//! One replica's folder: its checkpoint and, if it is a shard's, its history.

use std::{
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

use super::{
    checkpoint_files::{CHECKPOINT, CheckpointFiles, Saved},
    data_dir::replica_folder,
    overtaken::OvertakenLogs,
    unreadable::GiveUp,
};
use crate::{DataDir, Failure, lock};

pub struct Replica {
    pub log: LogId,
    pub folder: Option<Folder>,
    pub overtaken: OvertakenLogs,
    /// How many are under way.
    pub fetches: AtomicUsize,
    path: PathBuf,
    files: CheckpointFiles,
    /// The durable checkpoint. Peers are served from this copy, and a damaged file is rewritten from it.
    checkpoint: Mutex<Option<Saved>>,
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
        let files = CheckpointFiles::of(data_dir, log);
        let saved = files.load(give_up == GiveUp::Anything)?;
        Ok(Self {
            log,
            files,
            folder,
            overtaken: OvertakenLogs::open(&path)?,
            fetches: AtomicUsize::new(0),
            checkpoint: Mutex::new(saved),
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
        self.saved().map(|it| it.checkpoint)
    }

    fn saved(&self) -> Option<Saved> {
        lock(&self.checkpoint).clone()
    }

    /// Does nothing if a later one is saved, as after a fetch that the server has yet to install.
    pub fn save_checkpoint(
        &self,
        checkpoint: Checkpoint,
        pace: impl FnMut(u64),
    ) -> Result<(), Failure> {
        let _saving = lock(&self.saving);
        let last = self.saved();
        if (last.as_ref()).is_none_or(|it| it.checkpoint.at.index < checkpoint.at.index) {
            let saved = self.files.save(checkpoint, last.as_ref(), pace)?;
            *lock(&self.checkpoint) = Some(saved);
        }
        Ok(())
    }

    /// False if there is any doubt.
    pub fn has_checkpoint_files(&self) -> bool {
        self.saved().is_none_or(|it| self.files.are_there(&it))
    }

    /// Rewrites the checkpoint's files unless the device gives them back whole. The old ones stay until they are replaced.
    pub fn scrub_checkpoint(&self) -> Result<(), Failure> {
        let _saving = lock(&self.saving);
        if let Some(saved) = self.saved() {
            let saved = self.files.scrub(saved)?;
            *lock(&self.checkpoint) = Some(saved);
        }
        Ok(())
    }

    /// Those that were set aside have the mailboxes as they were then.
    pub fn delete_damaged_checkpoints(&self) -> Result<(), Failure> {
        for path in crate::list(&self.path)? {
            let name = path.file_name().and_then(|it| it.to_str());
            if name.is_some_and(|it| it.starts_with(CHECKPOINT) && it.ends_with(".damaged")) {
                fs::remove_file(&path).map_err(Failure::writing(&path))?;
            }
        }
        Ok(sync_folder(&self.path)?)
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
