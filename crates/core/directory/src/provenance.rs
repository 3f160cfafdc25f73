//! What a disk records of its past. Release 0.1.0 judged disks by their eras, in a restore in place. Now those only
//! tell `unsafe-recover` which disks have been used.

use serde::{Deserialize, Serialize};

use crate::HistoryRank;

/// Each blackout makes one.
const ERAS_KEPT: usize = 16;

/// What a disk's log says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// The last restoration that it joined: its rank, and its history.
    pub joined: Option<(HistoryRank, u64)>,
    /// Latest last.
    pub eras: Vec<u64>,
    /// While it is a copy that has yet to count, the era that was latest when it first started as one.
    pub copied_after: Option<u64>,
}

impl Provenance {
    pub fn note_era(&mut self, era: u64) {
        self.eras.push(era);
        self.eras.drain(..self.eras.len().saturating_sub(ERAS_KEPT));
    }
}

/// What a running server says of its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskPast {
    /// Those in which it has taken entries, latest last.
    pub eras: Vec<u64>,
    /// The one that was latest when this process started, or else [when it was copied](Provenance::copied_after).
    pub started_after: Option<u64>,
    /// It is a known copy, and counts for nothing yet.
    pub is_an_unproven_copy: bool,
    pub uptime_ms: u64,
    /// For how long this process has been in the last of `eras`, or 0 if that is from before it started.
    pub in_last_era_ms: u64,
    /// How long ago the last of `eras` began, to within a second, or 0 if this process is not in it.
    pub last_era_age_ms: u64,
}

/// The eras that the copies of a restoration have been in. They are under its signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CopiedEras {
    /// Latest first, and then zeros.
    eras: [u64; ERAS_KEPT],
    /// Snapshots elect leaders without waiting for the restore, so they may begin an era just as it is signed.
    may_begin_more: bool,
}
