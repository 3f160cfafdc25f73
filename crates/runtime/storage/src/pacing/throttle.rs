//! Holds background work to a rate, so that the log's syncs find the disk free.

use std::time::Duration;

use host::{sync::Mutex, thread, time::Instant};

use crate::lock;

/// How far work may run ahead of its rate, so that small pieces do not cost a wake-up each.
const BURST: Duration = Duration::from_millis(10);

/// One budget, shared by all who spend from it.
pub struct Throttle {
    bytes_per_s: u64,
    paid_until: Mutex<Instant>,
}

impl Throttle {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            bytes_per_s,
            paid_until: Mutex::new(Instant::now()),
        }
    }

    pub fn spend(&self, bytes: u64) {
        let now = Instant::now();
        let mut paid_until = lock(&self.paid_until);
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
        // The time that the work itself took counts, but a long rest earns no more than a burst.
        *paid_until = (*paid_until + cost).max(now);
        let ahead = *paid_until - now;
        drop(paid_until);
        if ahead > BURST {
            thread::sleep(ahead);
        }
    }
}
