//! Sizes and intervals that no operator sets. The simulation shrinks them, so that in a minute a few
//! kilobytes meet all that a server's gigabytes meet in a day.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Part of the disk format: recovery takes an older file of the log that is shorter than this to be damaged.
    pub log_file_bytes: u64,
    /// With more than one, the order in which the log's files are read is left to chance.
    pub recovery_threads: usize,
    /// The rest between two readings of the whole log.
    pub log_scrub_interval: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { log_file_bytes: 16 << 20, recovery_threads: 4, log_scrub_interval: Duration::from_secs(600) }
    }
}
