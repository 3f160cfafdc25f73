//! What an operator can see of a server's disk.

use std::{ops::Range, sync::atomic::Ordering};

use directory::{LogId, ServerId};
use serde::{Deserialize, Serialize};

use crate::{DiskStatus, lock, shared::Shared};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub disk: DiskStatus,
    /// The replicas that have begun a cut or a copy.
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub log: LogId,
    pub cuts: u64,
    pub segments: usize,
    pub history_bytes: u64,
    /// Cuts whose segments were damaged or lost, and have yet to be repaired.
    pub missing_cuts: u64,
    /// Cuts beyond the checkpoint whose segments are here, as they are part way through a fetch.
    pub cuts_ahead: u64,
    /// A fetch has begun and not ended. It may have a checkpoint that the server has yet to install.
    pub is_fetching: bool,
    pub copy: Option<CopyProgress>,
}

/// A fetch or a repair that is under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyProgress {
    pub from: ServerId,
    /// Counting the segment that is on its way.
    pub cuts_left: u64,
    pub cuts_wanted: u64,
    pub segment_bytes: u64,
    pub segment_bytes_received: u64,
}

impl Status {
    pub(crate) fn of(shared: &Shared) -> Self {
        let replicas = shared.replicas().into_iter().map(|replica| {
            let segments = replica.history.as_ref().map(|history| history.list()).unwrap_or_default();
            let cuts = replica.cuts();
            ReplicaStatus {
                log: replica.log,
                cuts: cuts.end,
                segments: segments.len(),
                history_bytes: segments.iter().map(|(_, bytes)| bytes).sum(),
                cuts_ahead: segments.last().map_or(0, |(last, _)| last.cuts().end.saturating_sub(cuts.end)),
                missing_cuts: count(&replica.missing(cuts)),
                is_fetching: replica.is_fetching.load(Ordering::SeqCst),
                copy: *lock(&replica.progress),
            }
        });
        let disk = lock(&shared.measured).status;
        Self { disk, replicas: replicas.collect() }
    }
}

pub fn count(runs: &[Range<u64>]) -> u64 {
    runs.iter().map(|run| run.end - run.start).sum()
}
