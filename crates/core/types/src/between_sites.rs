//! The bytes that cross between sites, which are most of what a large group costs to run.

use std::{
    collections::BTreeMap,
    ops::{Index, IndexMut},
};

use serde::{Deserialize, Serialize};

/// Why bytes crossed between sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// Vehicles' packets on their way to a leader, and the verdicts.
    Forwarding,
    /// The logs' entries, heartbeats and votes.
    Replication,
    /// Queries, the feed, and what they read from other servers' disks.
    Reads,
    /// Pieces of history that were copied in order to compact or purge segments.
    Compaction,
    /// Pieces of history that were copied for a repair, a move or an upload.
    Repair,
    /// Checkpoints for replicas that the log cannot bring up to date.
    Checkpoints,
    /// The directory, probes, inventories, operators' commands and the rest.
    Other,
}

impl Purpose {
    /// In order.
    pub const ALL: [Self; 7] = [
        Self::Forwarding,
        Self::Replication,
        Self::Reads,
        Self::Compaction,
        Self::Repair,
        Self::Checkpoints,
        Self::Other,
    ];
}

/// Bytes by their purpose, without those of TLS, TCP and IP.
///
/// A server counts the frames that it sends, and both directions of the copies that it asks for. So the sum over
/// a group counts each byte once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "BTreeMap<Purpose, u64>", into = "BTreeMap<Purpose, u64>")]
pub struct BetweenSites([u64; Purpose::ALL.len()]);

impl BetweenSites {
    /// With these bytes for each purpose.
    pub fn from_fn(bytes_for: impl FnMut(Purpose) -> u64) -> Self {
        Self(Purpose::ALL.map(bytes_for))
    }
}

impl Index<Purpose> for BetweenSites {
    type Output = u64;

    fn index(&self, purpose: Purpose) -> &u64 {
        &self.0[purpose as usize]
    }
}

impl IndexMut<Purpose> for BetweenSites {
    fn index_mut(&mut self, purpose: Purpose) -> &mut u64 {
        &mut self.0[purpose as usize]
    }
}

impl From<BTreeMap<Purpose, u64>> for BetweenSites {
    fn from(bytes: BTreeMap<Purpose, u64>) -> Self {
        Self::from_fn(|purpose| bytes.get(&purpose).copied().unwrap_or(0))
    }
}

impl From<BetweenSites> for BTreeMap<Purpose, u64> {
    fn from(bytes: BetweenSites) -> Self {
        Purpose::ALL.into_iter().zip(bytes.0).collect()
    }
}
