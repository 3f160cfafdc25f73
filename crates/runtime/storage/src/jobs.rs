//! Carries out the server's jobs.
//!
//! Jobs that must keep their order share a *lane*, which has a thread only while it has work. So a slow
//! fetch delays no flush, and an idle server has few threads. [Reads](crate::reads) are many and short,
//! and have threads of their own.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use directory::{LogId, PieceId, ServerId};
use host::sync::Mutex;
use server::{Checkpoint, Done, Job};
use wire::ShardId;

use crate::{
    Failure, Threads, archive,
    copy::fetch::fetch,
    disk::{checksummed, origin},
    lock,
    pacing::Throttle,
    pieces::flush::{self, Priority},
    reads::Reads,
    shared::Shared,
};

/// With these and the jobs in hand, the server is close to refusing reports for want of memory.
const URGENT_JOBS_WAITING: usize = 7;
/// A disk that is told of freed blocks takes time over them, during which the log's syncs wait.
const DELETE_BYTES_PER_S: u64 = 512 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Log(LogId),
    Fetch(LogId, ServerId),
    Delete(ShardId),
    Directory,
    Origin,
    Plan,
}

/// The lanes that have a thread. Only the newest directory or plan waits, and a log has one fetch at a time from each peer. A
/// waiting flush shares its entries with the replica, which keeps them until the flush is done anyway.
type Lanes = Mutex<BTreeMap<Lane, VecDeque<Job>>>;

pub struct Jobs {
    shared: Arc<Shared>,
    lanes: Arc<Lanes>,
    reads: Reads,
    threads: Mutex<Threads>,
}

impl Jobs {
    pub fn start(shared: &Arc<Shared>) -> Self {
        Self {
            shared: shared.clone(),
            lanes: Arc::default(),
            reads: Reads::start(shared),
            threads: Mutex::default(),
        }
    }

    pub fn submit(&self, job: Job) {
        let shared = &self.shared;
        match job {
            Job::Read { id, read } => self.reads.begin(id, read),
            Job::Receive { from, message } => self.reads.receive(from, message),
            Job::Flush { shard, .. } | Job::SetLogAside { shard, .. } => {
                self.queue(Lane::Log(LogId::Shard(shard)), job)
            }
            Job::SaveCheckpoint { log, .. } => self.queue(Lane::Log(log), job),
            Job::Fetch { log, from, .. } => self.queue(Lane::Fetch(log, from), job),
            Job::Delete { shard, .. } => self.queue(Lane::Delete(shard), job),
            Job::Discard { log } => {
                // A fetch or a task might otherwise run on for a long time, to no purpose.
                shared.replica(log).inspect(|replica| replica.retire());
                lock(&shared.disk_states).remove(&log);
                if let LogId::Shard(shard) = log {
                    shared.set_manifest(shard, None);
                }
                self.queue(Lane::Log(log), job);
            }
            Job::Manifest { shard, manifest } => shared.set_manifest(shard, Some(manifest)),
            Job::DiskState { log, disk_state } => {
                drop(lock(&shared.disk_states).insert(log, disk_state))
            }
            Job::Make {
                shard,
                tasks,
                silent,
            } => {
                lock(&shared.tasks).replace(shard, tasks, silent);
                shared.wake_upkeep();
            }
            Job::Wipe { shard, erasures } => lock(&shared.wipes).want(shard, erasures),
            Job::Transfer(transfer) => archive::transfer(shared, transfer, None),
            Job::Salvage(transfer, state) => archive::transfer(shared, transfer, Some(state)),
            Job::CheckStore(check) => archive::check(shared, check),
            Job::Sweep(sweep) => archive::sweep(shared, sweep),
            Job::Sample(sample) => archive::sample(shared, sample),
            Job::BackUp { epoch, backup } => archive::back_up(shared, epoch, *backup),
            Job::LookForBackup { shard, rank } => archive::look_for_backup(shared, shard, rank),
            Job::SendTails(round) => archive::send_tails(shared, *round),
            Job::FindTraces { shard, log } => archive::find_traces(shared, shard, log),
            Job::LeaveFootprint { shard, name, log } => {
                archive::leave_footprint(shared, shard, name, log)
            }
            Job::ReadEndings { shard } => archive::read_endings(shared, shard),
            Job::ReadBackup { shard } => archive::read_backup(shared, shard),
            Job::UseStoreKey(key) => shared.set_store_key(key),
            Job::Plan(_) => self.queue(Lane::Plan, job),
            Job::ClaimDisk => self.queue(Lane::Origin, job),
            Job::SaveDirectory(_) => self.queue(Lane::Directory, job),
        }
    }

    fn queue(&self, lane: Lane, job: Job) {
        let mut lanes = lock(&self.lanes);
        if let Some(waiting) = lanes.get_mut(&lane) {
            if matches!(lane, Lane::Directory | Lane::Plan) {
                waiting.clear();
            }
            waiting.push_back(job);
            return;
        }
        lanes.insert(lane, VecDeque::from([job]));
        let (shared, lanes) = (self.shared.clone(), self.lanes.clone());
        lock(&self.threads).spawn("job", move || {
            // A site's shards fill together, and their flushes can wait for a core far better than a report can.
            if matches!(lane, Lane::Log(LogId::Shard(_))) {
                host::thread::lower_priority();
            }
            work(
                &shared,
                || next_in_lane(&lanes, lane),
                || priority(&lanes, lane),
                || superseding(&lanes, lane),
            );
        });
    }
}

/// How much the job in hand in `lane` is holding up.
fn priority(lanes: &Lanes, lane: Lane) -> Priority {
    let lanes = lock(lanes);
    let flushes = |jobs: &VecDeque<Job>| {
        jobs.iter()
            .filter(|job| matches!(job, Job::Flush { .. }))
            .count()
    };
    if lanes.values().map(flushes).sum::<usize>() >= URGENT_JOBS_WAITING {
        Priority::Urgent
    } else if lanes[&lane].is_empty() {
        Priority::Background
    } else {
        Priority::Awaited
    }
}

/// The latest of the checkpoints that are next in `lane`. It stops at any other job, such as a flush that
/// must be written before the log under it can go.
fn superseding(lanes: &Lanes, lane: Lane) -> Option<Checkpoint> {
    let lanes = lock(lanes);
    let next = lanes[&lane].iter().map_while(|job| match job {
        Job::SaveCheckpoint { checkpoint, .. } => Some(checkpoint),
        _ => None,
    });
    next.max_by_key(|checkpoint| checkpoint.at.index).cloned()
}

fn next_in_lane(lanes: &Lanes, lane: Lane) -> Option<Job> {
    let mut lanes = lock(lanes);
    let job = lanes.get_mut(&lane)?.pop_front();
    if job.is_none() {
        lanes.remove(&lane);
    }
    job
}

fn work(
    shared: &Arc<Shared>,
    mut next: impl FnMut() -> Option<Job>,
    priority: impl Fn() -> Priority,
    superseding: impl Fn() -> Option<Checkpoint>,
) {
    while let Some(job) = next() {
        // The next start redoes a flush, but may need this directory's keys while no peer is there to ask.
        // Nor could a flush be made after one that failed, since it needs that one's sessions.
        if shared.is_stopped() && (shared.has_failed() || !matches!(job, Job::SaveDirectory(_))) {
            continue;
        }
        match carry_out(
            shared,
            job,
            || {
                if shared.is_stopped() {
                    Priority::Urgent
                } else {
                    priority()
                }
            },
            &superseding,
        ) {
            Ok(Some(done)) => shared.done(done),
            Ok(None) => {}
            Err(failure) => shared.fail(failure),
        }
    }
}

fn carry_out(
    shared: &Arc<Shared>,
    job: Job,
    priority: impl Fn() -> Priority,
    superseding: impl Fn() -> Option<Checkpoint>,
) -> Result<Option<Done>, Failure> {
    shared.data_dir.check_in_place()?;
    let done = match job {
        Job::Flush {
            shard,
            flush,
            segment,
            pieces,
        } => {
            let replica = shared.open_replica(LogId::Shard(shard))?;
            let folder = replica.folder.as_ref().expect("a shard has history");
            let pace = flush::pace(
                flush::bytes_per_s(&flush.entries),
                &shared.io_pacer,
                &priority,
            );
            let is_behind = || !matches!(priority(), Priority::Background);
            let checkpoint =
                flush::write(folder, &flush, segment, pieces, shared, pace, is_behind)?;
            Some(Done::Flushed { shard, checkpoint })
        }
        Job::SetLogAside {
            shard,
            log,
            flushes,
        } => {
            let replica = shared.open_replica(LogId::Shard(shard))?;
            let pace = flush::pace(u64::MAX, &shared.io_pacer, priority);
            // It is only a precaution, and must not keep the replica from catching up.
            if let Err(error) =
                (replica.overtaken).add(replica.checkpoint(), log, flushes, &shared.data_dir, pace)
            {
                tracing::warn!("cannot keep the overtaken log of shard {shard}: {error}");
            }
            None
        }
        Job::SaveCheckpoint { log, checkpoint } => {
            // It frees a memtable, so it waits for nothing but slow syncs.
            let pace = flush::pace(u64::MAX, &shared.io_pacer, priority);
            // A disk that is behind then writes one for a whole run, and the rest find their work done.
            let later = superseding().filter(|later| later.at.index > checkpoint.at.index);
            shared
                .open_replica(log)?
                .save_checkpoint(later.unwrap_or_else(|| checkpoint.clone()), pace)?;
            Some(Done::Checkpointed { log, checkpoint })
        }
        Job::Fetch { log, from, after } => Some(Done::Fetched {
            log,
            from,
            checkpoint: fetch(shared, &*shared.open_replica(log)?, from, after),
        }),
        Job::Delete { shard, pieces } => delete(shared, shard, pieces).map(|()| None)?,
        Job::Discard { log } => shared.delete_replica(log).map(|()| None)?,
        Job::Plan(planning) => Some(Done::Planned(planning.carry_out().into())),
        Job::ClaimDisk => origin::claim(shared.data_dir.path()).map(|()| None)?,
        Job::SaveDirectory(directory) => {
            shared
                .data_dir
                .raise_mark(directory.directory.group_version())?;
            checksummed::save(&shared.data_dir.directory_file(), &directory, drop)?;
            Some(Done::DirectorySaved(directory))
        }
        Job::Read { .. }
        | Job::Receive { .. }
        | Job::Manifest { .. }
        | Job::DiskState { .. }
        | Job::Make { .. }
        | Job::Wipe { .. }
        | Job::Transfer(_)
        | Job::Salvage(..)
        | Job::CheckStore(_)
        | Job::Sweep(_)
        | Job::UseStoreKey(_)
        | Job::BackUp { .. }
        | Job::LookForBackup { .. }
        | Job::SendTails(_)
        | Job::FindTraces { .. }
        | Job::LeaveFootprint { .. }
        | Job::ReadEndings { .. }
        | Job::ReadBackup { .. }
        | Job::Sample(_) => {
            unreachable!("they are begun when they are submitted")
        }
    };
    // The log is cut on our word, so what was written must be on the same disk.
    shared.data_dir.check_in_place()?;
    Ok(done)
}

fn delete(shared: &Shared, shard: ShardId, pieces: Vec<PieceId>) -> Result<(), Failure> {
    let Some(replica) = shared.replica(LogId::Shard(shard)) else {
        return Ok(());
    };
    let (Some(_held), Some(folder)) = (replica.hold(), &replica.folder) else {
        return Ok(());
    };
    let throttle = Throttle::new(DELETE_BYTES_PER_S);
    for id in pieces
        .into_iter()
        .take_while(|_| !shared.is_stopped() && !replica.is_retired())
    {
        throttle.spend(folder.delete(id)?);
    }
    Ok(())
}
