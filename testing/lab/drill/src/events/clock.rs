//! The run's time, which every thread that waits for a step shares.

use std::{
    sync::{Condvar, Mutex},
    time::{Duration, Instant},
};

use crate::Locked;

pub struct Clock {
    pub zero: Instant,
    is_over: Mutex<bool>,
    ended: Condvar,
}

impl Clock {
    pub fn starting_at(zero: Instant) -> Self {
        Self {
            zero,
            is_over: Mutex::new(false),
            ended: Condvar::new(),
        }
    }

    pub fn now(&self) -> Duration {
        self.zero.elapsed()
    }

    /// Returns whether the run is still on.
    pub fn sleep_until(&self, at: Duration) -> bool {
        let left = (self.zero + at).saturating_duration_since(Instant::now());
        let waited = self
            .ended
            .wait_timeout_while(self.is_over.locked(), left, |is_over| !*is_over);
        !*waited.expect("a panic ends the drill").0
    }

    pub fn is_over(&self) -> bool {
        *self.is_over.locked()
    }

    pub fn end(&self) {
        *self.is_over.locked() = true;
        self.ended.notify_all();
    }
}
