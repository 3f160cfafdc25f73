//! Everything that a server keeps on disk, and the threads that keep it.
//!
//! This crate decides nothing about history. `server` decides, and sends a [`Job`]; `segments` knows the format
//! of the files; and `directory` defines the manifest that lists them. A report passes through in this order:
//!
//! | Module | What happens there |
//! |---|---|
//! | `log` | Its Raft entry is appended to the write-ahead log, and synced |
//! | `jobs` | Every later step arrives as a job, and is given to a thread |
//! | `pieces` | Its memtable is flushed to a segment, whose pieces are later compacted and repaired |
//! | `archive` | The segment's parts are uploaded to an object store, and read back |
//! | `reads` | A query or the feed finds it, on this disk, on a peer's or in the archive |
//!
//! The other modules serve those:
//!
//! | Module | What it is for |
//! |---|---|
//! | `backups` | Reads the shards' backups in the archive, for the sweep and for other programs |
//! | `tails` | Reads the copies in the archive of the reports that are not archived yet |
//! | `restore` | Copies a lost group's objects, and gives a new one its first checkpoints |
//! | `copy` | Asks peers' disks for checkpoints and pieces, and answers them |
//! | `scrub` | Reads everything back, to find damage while it can be repaired |
//! | `wipe` | Destroys what is left of erased reports once their segments have been purged |
//! | `pacing` | Keeps background work out of the log's way |
//! | `disk` | The data directory, its small files and its free space |
//! | `outage` | Tries a disk again after it has failed |
//! | `inspect`, `status` | Say what a stopped server's disk holds, and how a running one's is doing |
//!
//! The data directory holds:
//!
//! ```text
//! wrenfield-v3.group-….server-7   an empty file, whose name says whose folder this is, and which releases may open it
//! directory                       the group's directory, as last heard
//! origin                          tells this folder from a copy of it
//! scrubbed                        how far the scrubber has got, and whether the server stopped cleanly
//! wipe-due                        an empty file, while the log has entries of a shard that has moved away
//! log/                            the write-ahead log, shared by all replicas
//! log/synced.0, log/synced.1      how much of each of its files has been synced
//! control/checkpoint
//! shards/12/checkpoint
//! shards/12/sessions-….checkpoint its sessions as of some flush, if `checkpoint` has only those that have changed since
//! shards/12/wiped                 how many of its erasures this disk is clean of
//! shards/12/*.parquet             this server's pieces of that shard's history
//! shards/12/indexes/              copies of the indexes of its archived parts
//! ```
//!
//! [`Storage`] takes the server's log batches and jobs and answers with [`Event`]s. It deals with
//! damage itself: a bad file is set aside as `*.damaged`, and what it held comes back from peers, as
//! it would after a restart on an old disk. A disk that will not write or read is a [`Failure`].

mod archive;
pub mod backups;
mod copy;
mod disk;
mod error;
mod inspect;
mod jobs;
mod layouts;
mod log;
mod outage;
pub mod ownership;
mod pacing;
mod pieces;
mod reads;
pub mod restore;
mod scrub;
mod shared;
mod status;
pub mod tails;
mod tuning;
mod wipe;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

pub use self::archive::{ArchiveInspection, ArchiveListing};
use ::archive::Store;
pub use copy::{CopySource, Dial, Stream};
/// For the simulation's test of lies.
#[doc(hidden)]
pub use copy::{Reply as CopyReply, Request as CopyRequest};
use directory::{Directory, DiskUsage};
pub use disk::checksummed::FORMATS as FILE_FORMATS;
pub use disk::data_dir::DataDir;
pub use disk::proof_file::ProofFile;
pub use error::{Failure, OpenError};
use host::{
    fs,
    sync::{Mutex, MutexGuard},
    thread::{self, JoinHandle},
};
pub use inspect::{Inspection, ShardOnDisk, checkpoint_in, inspect, inspect_after, runs_in_part};
pub use outage::Outage;
use segments::NewFile;
use server::{Done, Job, LogBatch, Saved, SavedReplica};
pub use tuning::Tuning;
pub use types::{
    ArchiveProbe, ArchiveStatus, CopyProgress, DiskStatus, ProbeStep, Probed, ReplicaStatus,
    StorageStatus,
};

use crate::{
    disk::{checksummed, data_dir, space, unreadable::GiveUp},
    jobs::Jobs,
    log::{Log, LogWriter},
    pieces::tasks::{self, WorkerPool},
    shared::{Notify, Shared},
};

pub enum Event {
    Done(Done),
    /// The last event. Give the [`Storage`] to an [`Outage`], and open another once that is over.
    Failed(Failure),
}

/// A server's disk. No method waits for it. Dropping this finishes the log's writes, abandons other
/// work and joins every thread. It cannot wake one that is blocked on a [`Stream`], so close those first.
pub struct Storage {
    shared: Arc<Shared>,
    log: LogWriter,
    jobs: Jobs,
    _upkeep: Threads,
}

impl Storage {
    /// Recovers what the disk holds. `copy_bytes_per_s` limits all copies together, in each direction,
    /// and must be well above the rate at which this server's shards grow. `notify` is called on any thread, and must not block.
    pub fn open(
        data_dir: &DataDir,
        copy_bytes_per_s: u64,
        dial: Dial,
        notify: impl Fn(Event) + Send + Sync + 'static,
    ) -> Result<(Self, Saved), OpenError> {
        let give_up = data_dir.failed_reads().take_leave();
        let opened = Self::recover(data_dir, give_up, copy_bytes_per_s, dial, Box::new(notify));
        match opened {
            Err(OpenError::Failed(Failure::Unreadable { .. })) => data_dir.failed_reads().note(),
            _ => data_dir.failed_reads().forget(),
        }
        opened.inspect(|_| data_dir.note_use())
    }

    fn recover(
        data_dir: &DataDir,
        give_up: GiveUp,
        copy_bytes_per_s: u64,
        dial: Dial,
        notify: Notify,
    ) -> Result<(Self, Saved), OpenError> {
        data_dir.check_in_place()?;
        NewFile::sweep(data_dir.path())?;
        data_dir.count_used_bytes();
        let space = data_dir.check_room()?;
        let shared = Shared::new(
            data_dir.clone(),
            copy::Limits::new(copy_bytes_per_s),
            dial,
            notify,
        );
        // The first turn may begin a flush, and must know whether that fits.
        lock(&shared.measured).usage = Some(DiskUsage {
            space,
            ..DiskUsage::default()
        });
        let mut saved = Saved {
            directory: checksummed::load_or_give_up(
                &data_dir.directory_file(),
                give_up >= GiveUp::TheDirectory,
            )?,
            is_a_copy: disk::origin::is_a_copy(data_dir.path(), give_up)?,
            was_empty: data_dir.is_unused(),
            disk_id: disk::origin::disk_id(data_dir.path())?,
            ..Saved::default()
        };
        if saved.is_a_copy {
            tracing::warn!(
                "the data directory is a copy, so it counts as empty until it has caught up; if most servers' are, the group waits for `wrenfield restore --disk`"
            );
        }
        data_dir.sync_replica_folders()?;
        for id in data_dir::replica_folders(data_dir.path())? {
            let replica = shared.open_replica_with(id, give_up)?;
            let (checkpoint, pieces) = (
                replica.checkpoint(),
                replica.folder.iter().flat_map(|it| it.list()).collect(),
            );
            saved.replicas.insert(
                id,
                SavedReplica {
                    checkpoint,
                    pieces,
                    has_read_errors: replica.has_read_errors(),
                    ..Default::default()
                },
            );
        }
        let log = Log::recover(
            &data_dir::log_folder(data_dir.path()),
            data_dir.tuning(),
            space.total_bytes,
            give_up,
            &mut saved.replicas,
        )?;
        saved.provenance = log.provenance()?;
        data_dir.check_in_place()?;
        let storage = Self {
            log: LogWriter::start(log, &shared),
            jobs: Jobs::start(&shared),
            _upkeep: start_upkeep(&shared),
            shared,
        };
        Ok((storage, saved))
    }

    pub fn write(&self, batch: LogBatch) {
        self.log.write(batch);
    }

    pub fn submit(&self, job: Job) {
        self.jobs.submit(job);
    }

    /// Says who holds each log, and so whom to copy from.
    pub fn set_directory(&self, directory: Arc<Directory>) {
        self.shared.set_directory(directory);
    }

    /// Says how to reach the store at a URL. Call it before the first directory is set.
    pub fn open_archives_with(
        &self,
        open: impl Fn(&str) -> Result<Store, ::archive::Error> + Send + 'static,
    ) {
        *lock(&self.shared.archive.opener) = Some(Box::new(open));
    }

    /// `answer` is called on another thread, or is dropped if this server is too busy.
    pub fn probe_archive(
        &self,
        probe: ArchiveProbe,
        answer: impl FnOnce(Result<Probed, String>) + Send + 'static,
    ) {
        archive::probe(&self.shared, probe, answer);
    }

    /// Returns whether the log is rid of every shard whose discard has been synced. If not, a wipe begins now.
    pub fn wipe_log(&self) -> bool {
        lock(&self.shared.wipes).ask()
    }

    pub fn copy_source(&self) -> CopySource {
        CopySource::new(&self.shared)
    }

    /// The latest measurement of the disk, unless it has been taken already.
    pub fn take_disk_usage(&self) -> Option<DiskUsage> {
        lock(&self.shared.measured).usage.take()
    }

    pub fn status(&self) -> StorageStatus {
        status::of(&self.shared)
    }

    /// How many pieces of parity it has compacted from what was on its own disk, since it was opened.
    pub fn parities_merged(&self) -> u64 {
        (self.shared.parities_merged).load(std::sync::atomic::Ordering::Relaxed)
    }
}

fn start_upkeep(shared: &Arc<Shared>) -> Threads {
    let repair = |shared: &Shared| tasks::keep_working(shared, WorkerPool::Repair);
    let repair_small = |shared: &Shared| tasks::keep_working(shared, WorkerPool::SmallRepair);
    let mut threads = Threads::default();
    for (name, keep_up) in [
        // One can write while the other waits for a peer.
        ("repair", repair as fn(&Shared)),
        ("repair", repair),
        ("repair-small", repair_small),
        ("repair-small", repair_small),
        ("repair-small", repair_small),
        ("repair-small", repair_small),
        ("compact", |shared| {
            thread::lower_priority();
            tasks::keep_working(shared, WorkerPool::Compaction)
        }),
        ("scrub", scrub::keep_scrubbing),
        ("list", scrub::keep_listing),
        ("recheck", scrub::keep_rechecking),
        ("mend", scrub::keep_mending),
        ("archive", archive::keep_checking),
        ("indexes", archive::indexes::keep_fetching),
        ("space", space::keep_measuring),
    ] {
        let shared = shared.clone();
        threads.spawn(name, move || keep_up(&shared));
    }
    threads
}

impl Drop for Storage {
    fn drop(&mut self) {
        self.shared.stop();
        self.shared.archive.close();
    }
}

/// Threads that are joined on drop.
#[derive(Default)]
struct Threads(Vec<JoinHandle>);

impl Threads {
    fn spawn(&mut self, name: &str, work: impl FnOnce() + Send + 'static) {
        self.0.retain(|thread| !thread.is_finished());
        self.0.push(thread::spawn(name, work));
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(JoinHandle::join);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock()
}

/// The paths in `folder`, sorted. A folder that does not exist is empty.
fn list(folder: &Path) -> Result<Vec<PathBuf>, Failure> {
    let mut paths = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        paths => paths.map_err(Failure::reading(folder))?,
    };
    paths.sort();
    Ok(paths)
}
