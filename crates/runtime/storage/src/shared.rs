//! What the storage threads have in common.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use directory::{Description, Directory, LogId, Manifest, PieceId, ServerId};
use host::sync::{Condvar, Mutex};
use keys::StoreKey;
use replication::DiskState;
use segments::Folder;
use server::Done;
use wire::ShardId;

use crate::{
    DataDir, Dial, Event, Failure,
    archive::ArchiveClient,
    copy::{Limits, Peers},
    disk::{replica::Replica, space::Measured, unreadable::GiveUp},
    lock,
    pacing::IoPacer,
    pieces::{cache::Cache, flush::Buffers, tasks::Tasks},
    reads::{Searches, SessionFilters},
    scrub,
    wipe::Wipes,
};

pub struct Shared {
    pub data_dir: DataDir,
    pub io_pacer: IoPacer,
    pub peers: Peers,
    pub buffers: Buffers,
    pub archive: ArchiveClient,
    /// Of parts that queries have read from peers.
    pub decoded: Mutex<Cache>,
    pub searches: Mutex<Searches>,
    pub session_filters: SessionFilters,
    pub tasks: Mutex<Tasks>,
    /// Pieces of parity that were compacted from this disk's own inputs.
    pub parities_merged: AtomicU64,
    pub wipes: Mutex<Wipes>,
    pub disk_states: Mutex<BTreeMap<LogId, DiskState>>,
    pub copy_limits: Limits,
    pub measured: Mutex<Measured>,
    pub scrub: Mutex<scrub::Progress>,
    /// Whether the log's scrubber has ended this storage, for damage that the next opening mends.
    pub is_log_damaged: AtomicBool,
    /// Taken away by the first failure, so that nothing is reported as done after it.
    notify: Mutex<Option<Notify>>,
    replicas: Mutex<BTreeMap<LogId, Arc<Replica>>>,
    /// Held while a replica's folder is opened, which is too slow to do under `replicas`.
    opening: Mutex<()>,
    manifests: Mutex<BTreeMap<ShardId, Arc<Manifest>>>,
    directory: Mutex<Option<Arc<Directory>>>,
    store_key: Mutex<Option<Arc<StoreKey>>>,
    stopped: AtomicBool,
    /// Counts the happenings that may have made work for the threads that do tasks.
    changes: Mutex<u64>,
    changed: Condvar,
}

pub type Notify = Box<dyn Fn(Event) + Send + Sync>;

impl Shared {
    pub fn new(data_dir: DataDir, copy_limits: Limits, dial: Dial, notify: Notify) -> Arc<Self> {
        Arc::new(Self {
            decoded: Mutex::new(Cache::new(data_dir.tuning().decoded_bytes)),
            searches: Mutex::default(),
            session_filters: SessionFilters::default(),
            peers: Peers::new(dial, data_dir.tuning().checkpoint_limit),
            data_dir,
            io_pacer: IoPacer::default(),
            archive: ArchiveClient::default(),
            buffers: Buffers::default(),
            tasks: Mutex::default(),
            parities_merged: AtomicU64::new(0),
            wipes: Mutex::default(),
            disk_states: Mutex::default(),
            copy_limits,
            measured: Mutex::default(),
            scrub: Mutex::default(),
            is_log_damaged: AtomicBool::new(false),
            notify: Mutex::new(Some(notify)),
            replicas: Mutex::default(),
            opening: Mutex::default(),
            manifests: Mutex::default(),
            directory: Mutex::default(),
            store_key: Mutex::default(),
            stopped: AtomicBool::new(false),
            changes: Mutex::new(0),
            changed: Condvar::default(),
        })
    }

    pub fn done(&self, done: Done) {
        if let Some(notify) = &*lock(&self.notify) {
            notify(Event::Done(done));
        }
    }

    pub fn fail(&self, failure: Failure) {
        // A write may miss a file before the scrubber does.
        if let Failure::Write { path, source } = &failure
            && source.kind() == std::io::ErrorKind::NotFound
            && path.starts_with(crate::disk::data_dir::log_folder(self.data_dir.path()))
        {
            self.is_log_damaged.store(true, Ordering::Relaxed);
        }
        if let Some(notify) = lock(&self.notify).take() {
            notify(Event::Failed(failure));
        }
        self.stop();
    }

    /// Deals with an error from work on history that can be left undone for now.
    pub fn put_up_with(&self, folder: &Folder, error: segments::Error) {
        match error {
            segments::Error::Write(error) => self.fail(error.into()),
            segments::Error::Damaged { .. } | segments::Error::Unreadable { .. } => folder
                .note(&error)
                .map_or_else(|error| self.fail(error.into()), drop),
            segments::Error::Stopped => {}
            segments::Error::Unavailable(_) => tracing::debug!("shard {}: {error}", folder.shard()),
            _ => tracing::warn!("shard {}: {error}", folder.shard()),
        }
    }

    pub fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
        self.wake_upkeep();
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    pub fn has_failed(&self) -> bool {
        lock(&self.notify).is_none()
    }

    pub fn wake_upkeep(&self) {
        *lock(&self.changes) += 1;
        self.changed.notify_all();
    }

    /// Waits at most `timeout` for a change after the one last `seen`, or without one for the stop.
    /// Returns whether to carry on.
    pub fn rest(&self, seen: Option<&mut u64>, timeout: Duration) -> bool {
        let is_quiet = |changes: &mut u64| {
            !self.is_stopped() && seen.as_ref().is_none_or(|seen| *seen == changes)
        };
        let changes = self
            .changed
            .wait_timeout_while(lock(&self.changes), timeout, is_quiet);
        if let Some(seen) = seen {
            *seen = *changes;
        }
        !self.is_stopped()
    }

    pub fn replica(&self, log: LogId) -> Option<Arc<Replica>> {
        lock(&self.replicas).get(&log).cloned()
    }

    pub fn replicas(&self) -> Vec<Arc<Replica>> {
        lock(&self.replicas).values().cloned().collect()
    }

    /// Creates its folder if there is none.
    pub fn open_replica(self: &Arc<Self>, log: LogId) -> Result<Arc<Replica>, Failure> {
        self.open_replica_with(log, GiveUp::Nothing)
    }

    pub fn open_replica_with(
        self: &Arc<Self>,
        log: LogId,
        give_up: GiveUp,
    ) -> Result<Arc<Replica>, Failure> {
        if let Some(replica) = self.replica(log) {
            return Ok(replica);
        }
        let (_opening, shared) = (lock(&self.opening), Arc::downgrade(self));
        let on_change = move |changes| {
            if let (Some(shared), LogId::Shard(shard)) = (shared.upgrade(), log) {
                let has_read_errors = shared.replica(log).is_some_and(|it| it.has_read_errors());
                shared.done(Done::Pieces {
                    shard,
                    changes,
                    has_read_errors,
                });
            }
        };
        let opened =
            || Replica::open(&self.data_dir, log, give_up, Box::new(on_change)).map(Arc::new);
        let replica = self.replica(log).map_or_else(opened, Ok)?;
        lock(&self.replicas).insert(log, replica.clone());
        Ok(replica)
    }

    pub fn delete_replica(&self, log: LogId) -> Result<(), Failure> {
        let Some(replica) = self.replica(log) else {
            return Ok(());
        };
        replica.delete()?;
        lock(&self.replicas).remove(&log);
        // In case the replica has been made anew, and has been told of a piece that was finished late.
        if let (LogId::Shard(shard), Some(folder)) = (log, &replica.folder) {
            let changes = Vec::from_iter(folder.list().into_iter().map(|(id, _)| (id, None)));
            self.done(Done::Pieces {
                shard,
                changes,
                has_read_errors: false,
            });
        }
        Ok(())
    }

    /// Of a piece that is on this disk.
    pub fn description(&self, shard: ShardId, id: PieceId) -> Option<Description> {
        self.replica(LogId::Shard(shard))?
            .folder
            .as_ref()?
            .description(id)
    }

    pub fn manifest(&self, shard: ShardId) -> Option<Arc<Manifest>> {
        lock(&self.manifests).get(&shard).cloned()
    }

    pub fn manifests(&self) -> BTreeMap<ShardId, Arc<Manifest>> {
        lock(&self.manifests).clone()
    }

    pub fn set_manifest(&self, shard: ShardId, manifest: Option<Arc<Manifest>>) {
        match manifest {
            Some(manifest) => lock(&self.manifests).insert(shard, manifest),
            None => lock(&self.manifests).remove(&shard),
        };
    }

    pub fn directory(&self) -> Option<Arc<Directory>> {
        lock(&self.directory).clone()
    }

    pub fn set_directory(&self, directory: Arc<Directory>) {
        *lock(&self.directory) = Some(directory);
    }

    /// Of the latest series whose secret this server has.
    pub fn store_key(&self) -> Option<Arc<StoreKey>> {
        lock(&self.store_key).clone()
    }

    pub fn set_store_key(&self, key: Arc<StoreKey>) {
        *lock(&self.store_key) = Some(key);
    }

    /// Whether every replica that belongs here has what its log has committed, or had before a restart.
    pub fn is_every_replica_intact(&self) -> bool {
        self.directory().is_some_and(|directory| {
            let disk_states = lock(&self.disk_states);
            let mut logs = directory.layout.logs_held_by(self.data_dir.server());
            logs.all(|log| disk_states.get(&log).is_some_and(DiskState::is_intact))
        })
    }

    /// The other servers that may hold `log`.
    pub fn peers_of(&self, log: LogId) -> Vec<ServerId> {
        let Some(directory) = self.directory() else {
            return Vec::new();
        };
        let holders = directory
            .layout
            .placement(log)
            .into_iter()
            .flat_map(|placement| &placement.holders);
        let is_peer =
            |id: &ServerId| *id != self.data_dir.server() && !directory.layout.removed.contains(id);
        holders.copied().filter(is_peer).collect()
    }
}
