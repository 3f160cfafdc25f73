//! What the storage threads have in common.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Condvar, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use directory::{Directory, LogId, ServerId};
use server::Done;

use crate::{
    DataDir, Dial, Event, Failure, copy::Limits, lock, replica::Replica, space::Measured, strain::Strain,
    throttle::Throttle,
};

pub struct Shared {
    pub data_dir: DataDir,
    pub strain: Strain,
    pub dial: Dial,
    pub copy_limits: Limits,
    pub measured: Mutex<Measured>,
    /// Taken away by the first failure, so that nothing is reported as done after it.
    notify: Mutex<Option<Notify>>,
    replicas: Mutex<BTreeMap<LogId, Arc<Replica>>>,
    directory: Mutex<Option<Arc<Directory>>>,
    stopped: AtomicBool,
    /// Counts the happenings that may have made work for the upkeep threads.
    changes: Mutex<u64>,
    changed: Condvar,
}

type Notify = Box<dyn Fn(Event) + Send + Sync>;

impl Shared {
    pub fn new(data_dir: DataDir, copy_limits: Limits, dial: Dial, notify: Notify) -> Self {
        Self {
            data_dir,
            strain: Strain::default(),
            dial,
            copy_limits,
            measured: Mutex::default(),
            notify: Mutex::new(Some(notify)),
            replicas: Mutex::default(),
            directory: Mutex::default(),
            stopped: AtomicBool::new(false),
            changes: Mutex::new(0),
            changed: Condvar::new(),
        }
    }

    pub fn done(&self, done: Done) {
        if let Some(notify) = &*lock(&self.notify) {
            notify(Event::Done(done));
        }
    }

    pub fn fail(&self, failure: Failure) {
        if let Some(notify) = lock(&self.notify).take() {
            notify(Event::Failed(failure));
        }
        self.stop();
    }

    /// Deals with an error from work on a history that can be left undone for now.
    pub fn put_up_with(&self, error: history::Error) {
        match error {
            history::Error::Write(error) => self.fail(error.into()),
            history::Error::Damaged { .. } | history::Error::Incomplete(_) | history::Error::Missing(_) => {
                self.wake_upkeep()
            }
            history::Error::Stopped => {}
            other => tracing::warn!("{other}"),
        }
    }

    /// A [`history::Pace`] that keeps to `throttle`, and stops the work once nobody wants it.
    pub fn pace(&self, replica: &Replica, throttle: &Throttle, bytes: u64) -> Result<(), history::Error> {
        throttle.spend(bytes);
        if self.is_stopped() || replica.is_retired() { Err(history::Error::Stopped) } else { Ok(()) }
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
        let is_quiet =
            |changes: &mut u64| !self.is_stopped() && seen.as_ref().is_none_or(|seen| *seen == changes);
        let woken = self.changed.wait_timeout_while(lock(&self.changes), timeout, is_quiet);
        if let (Some(seen), Ok((changes, _))) = (seen, woken) {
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

    pub fn add_replica(&self, replica: Replica) -> Arc<Replica> {
        let replica = Arc::new(replica);
        lock(&self.replicas).insert(replica.log, replica.clone());
        replica
    }

    pub fn remove_replica(&self, log: LogId) -> Option<Arc<Replica>> {
        lock(&self.replicas).remove(&log)
    }

    pub fn set_directory(&self, directory: Arc<Directory>) {
        *lock(&self.directory) = Some(directory);
    }

    /// The other servers that may hold `log`.
    pub fn peers(&self, log: LogId) -> Vec<ServerId> {
        let Some(directory) = lock(&self.directory).clone() else { return Vec::new() };
        let holders = directory.layout.placement(log).into_iter().flat_map(|placement| &placement.holders);
        let is_peer = |id: &ServerId| *id != self.data_dir.server() && !directory.layout.removed.contains(id);
        holders.copied().filter(is_peer).collect()
    }
}
