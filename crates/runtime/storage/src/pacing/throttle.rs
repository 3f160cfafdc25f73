//! Holds background work to a rate, so that the log's syncs find the disk free.

use std::time::Duration;

use host::{sync::Mutex, thread, time::Instant};
use types::TokenBucket;

use crate::lock;

/// How far work may run ahead of its rate, so that small pieces do not cost a wake-up each.
const BURST: Duration = Duration::from_millis(10);

/// One budget, shared by all who spend from it.
pub struct Throttle {
    bytes_per_s: u64,
    began: Instant,
    bucket: Mutex<TokenBucket>,
}

impl Throttle {
    pub fn new(bytes_per_s: u64) -> Self {
        Self {
            bytes_per_s,
            began: Instant::now(),
            bucket: Mutex::default(),
        }
    }

    pub fn spend(&self, bytes: u64) {
        let now = self.began.elapsed();
        let mut bucket = lock(&self.bucket);
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64);
        // The time that the work itself took counts, but a long rest earns no more than a burst.
        bucket.spend(cost, now.saturating_sub(cost));
        let ahead = bucket.owed(now);
        drop(bucket);
        if ahead > BURST {
            thread::sleep(ahead);
        }
    }
}
