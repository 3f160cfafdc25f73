//! How long a purge of a shard's archive takes, and so when it must begin.
//!
//! An erasure's 30 days are its wait for a purge, the purge, and the week for which a bucket keeps earlier versions.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Erasures, Manifest};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// A shard's archive, and how fast it is purged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurgePace {
    pub archived_bytes: u64,
    /// Of the archive, in the last purge that was long enough to be timed. It is 0 if there has been none.
    pub bytes_per_s: u64,
}

impl PurgePace {
    /// What a server does when it must write every part again.
    pub const ASSUMED_BYTES_PER_S: u64 = 15_000_000;
    /// The recommended lifecycle rule, which acts at the next midnight.
    const VERSIONS_KEPT: Duration = DAY.saturating_mul(8);
    /// No purge counts as finished while the next has left earlier versions, so they must be further apart than those last.
    const MIN_WAIT: Duration = Self::VERSIONS_KEPT.saturating_add(DAY);
    /// A purge that takes longer misses the deadline. It is 13 days.
    pub const LIMIT: Duration =
        (Erasures::DEADLINE.saturating_sub(Self::VERSIONS_KEPT)).saturating_sub(Self::MIN_WAIT);

    pub fn bytes_per_s_or_assumed(self) -> u64 {
        match self.bytes_per_s {
            0 => Self::ASSUMED_BYTES_PER_S,
            timed => timed,
        }
    }

    /// How long a purge of the whole archive would take.
    pub fn duration(self) -> Duration {
        Duration::from_secs(self.archived_bytes / self.bytes_per_s_or_assumed())
    }

    /// The largest archive that is purged in time.
    pub fn max_bytes(self) -> u64 {
        (self.bytes_per_s_or_assumed()).saturating_mul(Self::LIMIT.as_secs())
    }

    /// With a third still to go, an archive that grows evenly has half as long again as it has had.
    pub fn is_near_the_limit(self) -> bool {
        self.duration() > Self::LIMIT * 2 / 3
    }

    /// How long an erasure waits for others to share its purge. That may then take half as long again as the last did.
    pub fn wait(self) -> Duration {
        let spare = Erasures::DEADLINE - Self::VERSIONS_KEPT;
        let spare = spare.saturating_sub(self.duration().saturating_mul(3) / 2);
        spare.clamp(Self::MIN_WAIT, Erasures::PURGE_AFTER)
    }
}

impl Manifest {
    pub fn purge_pace(&self) -> PurgePace {
        PurgePace {
            archived_bytes: self.archived_bytes(),
            bytes_per_s: self.erasures.bytes_per_s,
        }
    }

    /// Of the objects that may hold reports of the first `count` erasures.
    pub fn archived_bytes_to_purge(&self, count: u32) -> u64 {
        let segments = self.overlapping(0..self.erasures.flushes_of(count)).iter();
        let segments = segments.filter(|it| it.archived.is_some() && it.id.purged < count);
        segments.flat_map(|it| it.objects()).map(|it| it.1).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn taking(hours: u64) -> PurgePace {
        PurgePace {
            archived_bytes: hours * 3600 * 1000,
            bytes_per_s: 1000,
        }
    }

    #[test]
    fn up_to_the_limit_an_erasure_is_gone_in_time_and_the_warning_comes_long_before_it() {
        for hours in 0..20 * 24 {
            let pace = taking(hours);
            let gone = pace.wait() + pace.duration() + PurgePace::VERSIONS_KEPT;
            assert_eq!(
                gone <= Erasures::DEADLINE,
                pace.archived_bytes <= pace.max_bytes()
            );
            assert_eq!(pace.is_near_the_limit(), hours > 208);
        }
        assert_eq!(taking(5 * 24).wait(), Erasures::PURGE_AFTER);
    }

    #[test]
    fn an_archive_that_has_never_been_purged_is_taken_to_be_slow() {
        let untimed = |terabytes: u64| PurgePace {
            archived_bytes: terabytes * 10u64.pow(12),
            bytes_per_s: 0,
        };
        assert_eq!(
            [11, 12].map(|it| untimed(it).is_near_the_limit()),
            [false, true]
        );
    }
}
