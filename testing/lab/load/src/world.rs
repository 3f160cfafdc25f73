//! What a driver's threads share, and how they are started.

use std::{io, path::Path, thread};

use check::record::Writer;
use workload::{QueryStream, Timeline, Vehicle, Workload};

use crate::{Error, Remote, Slice, assignment::Assignment, routes::Routes};

pub const MAX_WORKERS: u32 = 16;

/// What all of a driver's threads read.
pub struct World<'a> {
    pub workload: &'a Workload,
    pub timeline: &'a Timeline,
    pub slice: Slice,
    pub assignment: Assignment,
    /// For each stream of queries.
    pub subjects: Vec<Subjects>,
    pub routes: Routes,
    pub remote: Remote,
    pub record: &'a Path,
}

impl World<'_> {
    /// A stream of the record, named so that several drivers can share a directory.
    pub fn writer(&self, name: &str) -> io::Result<Writer> {
        Writer::create(
            self.record,
            &format!("slice-{}-{name}", self.slice.nth()),
            self.workload,
        )
    }

    /// A number below [`Self::lanes`] that no other worker has, in any driver.
    pub fn lane(&self, worker: u32) -> u32 {
        self.slice.index * MAX_WORKERS + worker
    }

    pub fn lanes(&self) -> u32 {
        self.slice.of * MAX_WORKERS
    }
}

/// The vehicles that one stream asks this driver's queries about. Listing them takes too long to leave until time 0.
pub struct Subjects {
    pub ours: Vec<Vehicle>,
    /// Of the whole stream.
    pub share: f64,
}

impl Subjects {
    pub fn of(stream: &QueryStream, workload: &Workload, assignment: &Assignment) -> Self {
        let everyone =
            || (0..workload.vehicle_count()).filter(|&it| workload.matches(&stream.vehicles, it));
        let ours = Vec::from_iter(everyone().filter(|&vehicle| assignment.is_ours(vehicle)));
        Self {
            share: ours.len() as f64 / everyone().count().max(1) as f64,
            ours,
        }
    }
}

/// Gives each item a thread. The first to fail interrupts the others, and its error is the one returned.
pub fn in_parallel<T: Send, R: Send>(
    name: &str,
    remote: &Remote,
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<R, Error> + Sync,
) -> Result<Vec<R>, Error> {
    let mut results: Vec<_> = thread::scope(|scope| {
        let spawn = |item| {
            let work = || work(item).inspect_err(|_| remote.interrupt());
            thread::Builder::new()
                .name(name.into())
                .spawn_scoped(scope, work)
                .inspect_err(|_| remote.interrupt())
        };
        let threads: Vec<_> = items.into_iter().map(spawn).collect();
        threads
            .into_iter()
            .map(|thread| thread?.join().expect("no thread of the driver panics"))
            .collect()
    });
    results.sort_by_key(|result| matches!(result, Err(Error::Interrupted)));
    results.into_iter().collect()
}
