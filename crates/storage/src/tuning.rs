//! Sizes and intervals that no operator sets. The simulation shrinks them, so that in a minute a few
//! kilobytes meet all that a server's gigabytes meet in a day.

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Part of the disk format: recovery takes an older file of the log that is shorter than this to be damaged.
    pub log_file_bytes: u64,
    /// With more than one, the order in which the log's files are read is left to chance.
    pub recovery_threads: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { log_file_bytes: 16 << 20, recovery_threads: 4 }
    }
}
