//! How much room a server's disk has, and what the group does as it runs out.
//!
//! The thresholds are multiples of one reserve, and each remedy starts before the next is needed:
//!
//! | Reserves free | Below this |
//! |---|---|
//! | 7 | Replicas are moved away, and none is moved here |
//! | 6 | Nothing that can wait is written here: no compaction, and no repair unless it frees room |
//! | 4 | [`DiskLevel::Low`]: a shard without three voters above this refuses new reports. Replicas move wherever there is room |
//! | 2 | [`DiskLevel::Full`]: its shards go on without it, if they can |
//! | 1.1 | Its replicas take nothing that they have missed |
//! | 1 | No flush is written. The server takes itself out of service, and only deletes what has expired |

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::LogId;

/// Several flushes, and seconds of the busiest server's traffic. On a small disk it is a twentieth instead.
const MAX_RESERVE_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskLevel {
    #[default]
    Ample,
    Low,
    Full,
}

/// What the planner knows of one server's disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    pub space: DiskSpace,
    /// Until it is low, if it goes on filling as it has lately.
    pub seconds_left: Option<u64>,
    /// How much of it each replica takes. A server adds what is not flushed yet to the history that its disk reports.
    #[serde(with = "as_pairs")]
    pub replica_bytes: BTreeMap<LogId, u64>,
}

impl DiskSpace {
    fn reserve_bytes(self) -> u64 {
        MAX_RESERVE_BYTES.min(self.total_bytes / 20)
    }

    /// As it will be once `bytes` more have been written.
    #[must_use]
    pub fn after(self, bytes: u64) -> Self {
        Self {
            free_bytes: self.free_bytes.saturating_sub(bytes),
            ..self
        }
    }

    /// Whether work that can wait may write `bytes`, and leave the server well clear of refusing reports.
    pub fn can_spare(self, bytes: u64) -> bool {
        self.free_bytes >= bytes.saturating_add(6 * self.reserve_bytes())
    }

    /// Whether work that will free room on other disks may write `bytes`, and leave this one clear of being low.
    pub fn can_give(self, bytes: u64) -> bool {
        self.after(bytes).free_bytes >= 9 * self.reserve_bytes() / 2
    }

    /// Whether work that will free more than it takes may write `bytes` first. Even a full disk lends a little.
    pub fn can_lend(self, bytes: u64) -> bool {
        self.after(bytes).free_bytes >= 3 * self.reserve_bytes() / 2
    }

    /// Whether a replica may write `bytes` of what it has missed, and leave the server enough to stay in service.
    pub fn can_catch_up(self, bytes: u64) -> bool {
        self.after(bytes).free_bytes >= 11 * self.reserve_bytes() / 10
    }

    /// How much more can be written before the disk is [`DiskLevel::Low`].
    pub fn bytes_until_low(self) -> u64 {
        self.free_bytes.saturating_sub(4 * self.reserve_bytes())
    }

    pub fn level(self) -> DiskLevel {
        match self.free_bytes {
            free if free < 2 * self.reserve_bytes() => DiskLevel::Full,
            free if free < 4 * self.reserve_bytes() => DiskLevel::Low,
            _ => DiskLevel::Ample,
        }
    }

    /// A level improves only with a little to spare, so that it does not flap with every file.
    pub fn level_after(self, previous: DiskLevel) -> DiskLevel {
        // A full replica that is taken back is sent all that it has missed, at once.
        let halves = if previous == DiskLevel::Full { 3 } else { 1 };
        self.level()
            .max(previous.min(self.after(halves * self.reserve_bytes() / 2).level()))
    }

    /// With no more room than a disk at `level` has, so that whoever judges it agrees with [`Self::level_after`].
    #[must_use]
    pub fn held_at(self, level: DiskLevel) -> Self {
        let limit = match level {
            DiskLevel::Ample => return self,
            DiskLevel::Low => 4 * self.reserve_bytes(),
            DiskLevel::Full => 2 * self.reserve_bytes(),
        };
        self.after((self.free_bytes + 1).saturating_sub(limit))
    }

    /// Whether the server must stop, so that it seldom learns of a full disk from a failed write.
    pub fn is_exhausted(self) -> bool {
        self.free_bytes < self.reserve_bytes()
    }

    /// Whether a server that stopped may start again, and will not have to stop at once.
    pub fn allows_restart(self) -> bool {
        self.level() < DiskLevel::Full
    }

    /// Whether a replica can be kept whole here: repairs can still write a file, and not merely a byte.
    pub fn has_headroom(self) -> bool {
        self.can_spare(self.reserve_bytes())
    }

    /// Worth moving a replica away from. A move takes hours, so this comes long before the disk is low.
    pub(crate) fn is_crowded(self) -> bool {
        self.free_bytes < self.total_bytes / 10 || !self.has_headroom()
    }

    /// So far from crowded that a replica moved here will not soon have to move again.
    pub(crate) fn is_roomy(self) -> bool {
        self.free_bytes >= self.total_bytes / 5 && self.after(self.reserve_bytes()).has_headroom()
    }
}

/// JSON's keys must be strings.
mod as_pairs {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(
        map: &BTreeMap<LogId, u64>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<BTreeMap<LogId, u64>, D::Error> {
        Vec::<(LogId, u64)>::deserialize(from).map(BTreeMap::from_iter)
    }
}
