//! Sizes and intervals that no operator sets, but for two. The simulation shrinks them, so that in a minute a few
//! kilobytes meet all that a server's gigabytes meet in a day.

use std::time::Duration;

use crate::copy::CheckpointLimit;

#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// Part of the disk format: recovery takes an older file of the log that is shorter than this to be damaged.
    pub log_file_bytes: u64,
    /// How long every start must fail to read a file before that may be given up. After a blackout, the shards of
    /// a server with a bad sector wait this long for it.
    pub give_up_after: Duration,
    /// The rest between two readings of the whole log.
    pub log_scrub_interval: Duration,
    /// Changing this changes the bytes of history's files, as another build might.
    pub row_group_rows: usize,
    /// A purge has the store copy no shorter range, since S3 would refuse to.
    pub min_copy_bytes: u64,
    /// Of the cache of parts that queries have read from peers. Every read ends, however small it is.
    pub decoded_bytes: usize,
    /// A scan may want few of a segment's reports, so it stops once it has passed over this many.
    pub reports_a_scan: usize,
    /// The manifest alone makes deleting an orphan from the archive safe. This is slack for an outside reader
    /// that has just listed it, and for our own mistakes, so it does not matter if a clock is wrong.
    pub orphan_grace: Duration,
    /// A compaction rests for at most this long in all, and then goes on at its usual pace. Otherwise a disk
    /// that is always slow could fall ever further behind, and its queries have ever more segments to look in.
    pub give_way_for: Duration,
    /// Soon, since a start is the likeliest time for a disk to have changed.
    pub first_scrub_after: Duration,
    pub rest_between_scrubs: Duration,
    /// From when a shard leaves this server until the log is wiped of it. Shards tend to move together.
    pub wipe_after_move: Duration,
    /// With fewer sessions than this, a checkpoint is cheaper to write whole than to keep their base in a file apart.
    pub sessions_in_a_base: usize,
    /// From this many sessions on, which take about 300 kB, a backup has only those that have changed.
    pub sessions_backed_up_apart: usize,
    /// A layout of this size, which is that of about 150 servers, is stored apart from the backups that share it.
    pub layout_bytes_apart: usize,
    /// It takes a steady poll of the store, which the simulation has no second group to need.
    pub answers_roll_calls: bool,
    /// An operator may raise it.
    pub checkpoint_limit: CheckpointLimit,
    /// Whether a holder of parity keeps what it needs to compact without its peers. An operator may turn it off.
    pub keeps_inputs: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            log_file_bytes: 16 << 20,
            give_up_after: Duration::from_secs(30),
            log_scrub_interval: Duration::from_secs(600),
            row_group_rows: segments::ROW_GROUP_ROWS,
            min_copy_bytes: archive::MIN_PART_BYTES,
            decoded_bytes: 128 << 20,
            // About 10 ms of work.
            reports_a_scan: 100_000,
            orphan_grace: Duration::from_secs(3600),
            give_way_for: Duration::from_secs(300),
            first_scrub_after: Duration::from_secs(30),
            rest_between_scrubs: Duration::from_secs(6 * 3600),
            wipe_after_move: Duration::from_secs(600),
            sessions_in_a_base: 2000,
            sessions_backed_up_apart: 10_000,
            layout_bytes_apart: 16 << 10,
            answers_roll_calls: true,
            checkpoint_limit: CheckpointLimit::USUAL,
            keeps_inputs: true,
        }
    }
}
