//! What a server asks of its disk. The disk answers like any other peer: later, or never.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use context::GroupTime;
use directory::{Directory, LogId, ServerId};
use replication::{Checkpointed, LogWrite, SavedLog};
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use crate::{Batch, Cut, Report, ReportKey};

/// What a starting server found on its disk. Any part may be old or missing.
#[derive(Default)]
pub struct Saved {
    pub directory: Option<Directory>,
    pub replicas: BTreeMap<LogId, SavedReplica>,
}

#[derive(Default)]
pub struct SavedReplica {
    pub checkpoint: Option<Checkpoint>,
    pub log: SavedLog,
}

/// Stands in for a log up to some index, together with the segments of `expired_cuts..cuts`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    pub at: Checkpointed,
    /// Segments that hold no later cuts than these may be deleted, once this checkpoint is durable.
    pub expired_cuts: u64,
    /// Always 0 for the control group, which has no history.
    pub cuts: u64,
    /// The state machine, encoded, but for a shard's sessions.
    pub state: Bytes,
    /// A shard's sessions, at 52 bytes each.
    pub roll: Bytes,
}

impl Checkpoint {
    pub fn kept_cuts(&self) -> Range<u64> {
        self.expired_cuts..self.cuts
    }
}

/// One turn's changes to the write-ahead log. Batches are written in order.
pub struct LogBatch {
    /// Rises from 1. Reported back in [`Done::Synced`].
    pub number: u64,
    pub changes: Vec<(LogId, LogChange)>,
}

pub enum LogChange {
    Write(LogWrite),
    /// The replica has moved away: forget its entries and hard state.
    Discard,
}

/// Slow work for the disk. `Cut`, `Fetch` and `Discard` of one log are done in the order given, and
/// a log's checkpoint is only ever replaced by one with a higher index.
pub enum Job {
    /// [Makes](Cut::make) the cut. For a shard, saves its reports as the segment of cut
    /// `checkpoint.cuts - 1`, unless that is already held. Then saves the checkpoint.
    Cut { log: LogId, cut: Cut },
    /// Copies a peer's newest checkpoint and the segments under it, trying `from` first.
    Fetch { log: LogId, from: ServerId },
    /// Deletes a log's checkpoint and segments.
    Discard { log: LogId },
    /// Reads reports from segments, starting at `seqs.start`. Having read `most_bytes` it may stop.
    Read { id: u64, shard: ShardId, session: SessionId, seqs: Range<u64>, kept: Kept, most_bytes: usize },
    /// Reads every session's reports from segments, for the feed.
    Scan { id: u64, shard: ShardId, scan: Scan },
    /// Replaces the saved directory. If several wait, only the last matters.
    SaveDirectory(Arc<Directory>),
}

/// The cuts that may hold a session's unexpired reports, and the position at which those start within a
/// merged segment.
pub struct Kept {
    pub cuts: Range<u64>,
    pub since: GroupTime,
}

/// The reports within `positions`, which all lie in `cuts`, in order of key from `after` on.
pub struct Scan {
    pub cuts: Range<u64>,
    pub positions: Range<GroupTime>,
    pub after: Option<ReportKey>,
    /// Having found this much, or having looked at very many reports, it stops.
    pub most_bytes: usize,
}

pub enum Done {
    /// Every batch up to and including this one will survive a power cut.
    Synced(u64),
    /// The segment and the checkpoint are durable, and `Read` sees the segment.
    Cut { log: LogId, at: Checkpointed, cuts: u64 },
    /// The checkpoint and its segments are durable here. `None` if no peer could be copied from this
    /// time; the server asks again if it still needs one, and what was copied is kept for then.
    Fetched { log: LogId, checkpoint: Option<Checkpoint> },
    /// Answers `Read` and `Scan`. `None` if a segment is damaged or missing.
    Read { id: u64, found: Option<Found> },
}

pub enum Found {
    /// Consecutive, from the first asked for.
    Reports(Vec<Report>),
    /// The first asked for has expired. `first_kept` is `None` if all in the segments have.
    Expired { first_kept: Option<u64> },
    /// `stopped_after` is the last key looked at, or `None` if the scan reached the end.
    Scanned { reports: Batch, stopped_after: Option<ReportKey> },
}
