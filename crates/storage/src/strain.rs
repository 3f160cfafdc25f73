//! Whether the log has lately found the disk busy. Acks wait on the log and nothing waits on a merge,
//! so merges keep out of its way: they fall behind at a peak, and catch up after it.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use crate::lock;

/// A sync on an idle disk takes a few milliseconds. One this long is half of the wait that we aim for.
const SLOW_SYNC: Duration = Duration::from_millis(25);
/// Long enough for a disk's cache to drain.
const REST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Strain {
    last_slow_sync: Mutex<Option<Instant>>,
}

impl Strain {
    pub fn note_sync(&self, took: Duration) {
        if took >= SLOW_SYNC {
            *lock(&self.last_slow_sync) = Some(Instant::now());
        }
    }

    pub fn is_felt(&self) -> bool {
        lock(&self.last_slow_sync).is_some_and(|at| at.elapsed() < REST)
    }
}
