//! Carries out the server's jobs.
//!
//! Jobs that must keep their order share a *lane*, which has a thread only while it has work. So a
//! long copy of one shard delays no other's cut, and an idle server has few threads. Reads are many
//! and short, and have threads of their own.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, atomic::Ordering, mpsc},
};

use directory::LogId;
use history::History;
use server::{Done, Found, Job};
use wire::ShardId;

use crate::{
    Failure, Threads, copy,
    cut::{self, Haste},
    lock, reads,
    replica::Replica,
    sealed,
    shared::Shared,
};

/// With these and the jobs in hand, the server is close to refusing reports for want of memory.
const URGENT_JOBS_WAITING: usize = 7;
const READ_THREADS: usize = 2;
/// Over a second's work. Further reads fail at once, and their callers ask again.
const MOST_READS_WAITING: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Log(LogId),
    Directory,
}

/// The lanes that have a thread. Only the newest directory waits and a log has one fetch at a time. A
/// waiting cut shares its entries with the replica, which keeps them until the cut is done anyway.
type Lanes = Mutex<BTreeMap<Lane, VecDeque<Job>>>;

pub struct Jobs {
    shared: Arc<Shared>,
    lanes: Arc<Lanes>,
    /// Dropped before `threads`, which is what ends the readers.
    reads: mpsc::SyncSender<Job>,
    threads: Mutex<Threads>,
}

impl Jobs {
    pub fn start(shared: &Arc<Shared>) -> Self {
        let (reads, waiting) = mpsc::sync_channel(MOST_READS_WAITING);
        let waiting = Arc::new(Mutex::new(waiting));
        let mut threads = Threads::default();
        for _ in 0..READ_THREADS {
            let (shared, waiting) = (shared.clone(), waiting.clone());
            threads.spawn("read", move || work(&shared, || lock(&waiting).recv().ok(), || Haste::None));
        }
        Self { shared: shared.clone(), lanes: Arc::default(), reads, threads: Mutex::new(threads) }
    }

    pub fn submit(&self, job: Job) {
        match job {
            Job::Read { id, .. } | Job::Scan { id, .. } => {
                if self.reads.try_send(job).is_err() {
                    self.shared.done(Done::Read { id, found: None });
                }
            }
            Job::Cut { log, .. } | Job::Fetch { log, .. } => self.queue(Lane::Log(log), job),
            Job::Discard { log } => {
                // A fetch ahead of it in the lane might otherwise run for hours, to no purpose.
                self.shared.replica(log).inspect(|replica| replica.retire());
                self.queue(Lane::Log(log), job);
            }
            Job::SaveDirectory(_) => self.queue(Lane::Directory, job),
        }
    }

    fn queue(&self, lane: Lane, job: Job) {
        let mut lanes = lock(&self.lanes);
        if let Some(waiting) = lanes.get_mut(&lane) {
            if lane == Lane::Directory {
                waiting.clear();
            }
            waiting.push_back(job);
            return;
        }
        lanes.insert(lane, VecDeque::from([job]));
        let (shared, lanes) = (self.shared.clone(), self.lanes.clone());
        lock(&self.threads).spawn("job", move || {
            work(&shared, || next_in_lane(&lanes, lane), || haste(&lanes, lane));
        });
    }
}

/// How much the job in hand in `lane` is holding up.
fn haste(lanes: &Lanes, lane: Lane) -> Haste {
    let lanes = lock(lanes);
    if lanes.values().map(VecDeque::len).sum::<usize>() >= URGENT_JOBS_WAITING {
        Haste::Urgent
    } else if lanes[&lane].is_empty() {
        Haste::None
    } else {
        Haste::Awaited
    }
}

fn next_in_lane(lanes: &Lanes, lane: Lane) -> Option<Job> {
    let mut lanes = lock(lanes);
    let job = lanes.get_mut(&lane)?.pop_front();
    if job.is_none() {
        lanes.remove(&lane);
    }
    job
}

fn work(shared: &Shared, mut next: impl FnMut() -> Option<Job>, haste: impl Fn() -> Haste) {
    while let Some(job) = next() {
        // The next start redoes a cut, but may need this directory's keys while no peer is there to ask.
        // Nor could a cut be made after one that failed, since it needs that one's roll.
        if shared.is_stopped() && (shared.has_failed() || !matches!(job, Job::SaveDirectory(_))) {
            continue;
        }
        match carry_out(shared, job, &haste) {
            Ok(Some(done)) => shared.done(done),
            Ok(None) => {}
            Err(failure) => shared.fail(failure),
        }
    }
}

fn carry_out(shared: &Shared, job: Job, haste: impl Fn() -> Haste) -> Result<Option<Done>, Failure> {
    let replica = |log| match shared.replica(log) {
        Some(replica) => Ok(replica),
        None => Replica::open(shared.data_dir.path(), log).map(|replica| shared.add_replica(replica)),
    };
    Ok(match job {
        Job::Cut { log, cut } => {
            let done = Done::Cut { log, at: cut.checkpoint.at.clone(), cuts: cut.checkpoint.cuts };
            let haste = || if shared.is_stopped() { Haste::Urgent } else { haste() };
            cut::write(&*replica(log)?, &cut, &shared.strain, haste)?;
            shared.wake_upkeep();
            Some(done)
        }
        Job::Fetch { log, from } => {
            let replica = replica(log)?;
            replica.is_fetching.store(true, Ordering::SeqCst);
            let fetched = copy::fetch(shared, &replica, from);
            replica.is_fetching.store(false, Ordering::SeqCst);
            Some(Done::Fetched { log, checkpoint: fetched? })
        }
        Job::Read { id, shard, session, seqs, kept, most_bytes } => {
            Some(read(shared, id, shard, |history| reads::read(history, session, seqs, kept, most_bytes)))
        }
        Job::Scan { id, shard, scan } => Some(read(shared, id, shard, |history| reads::scan(history, scan))),
        Job::Discard { log } => {
            shared.remove_replica(log).map_or(Ok(()), |replica| replica.delete()).map(|()| None)?
        }
        Job::SaveDirectory(directory) => {
            sealed::save(&shared.data_dir.directory_file(), &directory, drop).map(|()| None)?
        }
    })
}

fn read(
    shared: &Shared,
    id: u64,
    shard: ShardId,
    find: impl FnOnce(&History) -> Result<Found, history::Error>,
) -> Done {
    let found = shared.replica(LogId::Shard(shard)).and_then(|replica| {
        let (_held, history) = (replica.hold()?, replica.history.as_ref()?);
        find(history).map_err(|error| shared.put_up_with(error)).ok()
    });
    Done::Read { id, found }
}
