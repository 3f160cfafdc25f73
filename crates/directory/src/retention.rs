//! How long reports are kept, when an operator has asked for them not to be kept for ever.

use std::time::Duration;

use context::GroupTime;
use serde::{Deserialize, Serialize};

/// Each step is a new directory and a cut in every shard, so steps are a share of the age, within these.
const STEPS_IN_AN_AGE: u32 = 16;
const SHORTEST_STEP: Duration = Duration::from_secs(1);
const LONGEST_STEP: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub age_s: u64,
    /// Shards may let go of reports received before this.
    pub expire_before: GroupTime,
}

impl Retention {
    pub fn new(age_s: u64) -> Self {
        Self { age_s, expire_before: GroupTime::default() }
    }

    /// When it last advanced, if it ever has.
    pub(crate) fn time_reached(self) -> Option<GroupTime> {
        (self.expire_before > GroupTime(0)).then(|| self.expire_before + Duration::from_secs(self.age_s))
    }

    /// A report must be old both by group time and by the wall clocks of most of the group's `servers`.
    /// Group time alone would not do: it follows the fastest monotonic clock, which may be a broken one.
    pub fn advance(&mut self, group_time: GroupTime, mut wall_clocks: Vec<GroupTime>, servers: usize) {
        wall_clocks.sort_unstable();
        let Some(&reached_by_most) = wall_clocks.iter().nth_back(servers / 2) else { return };
        let age = Duration::from_secs(self.age_s);
        let due =
            GroupTime(group_time.min(reached_by_most).0.saturating_sub(self.age_s.saturating_mul(1000)));
        if due >= self.expire_before + (age / STEPS_IN_AN_AGE).clamp(SHORTEST_STEP, LONGEST_STEP) {
            self.expire_before = due;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 1_800_000_000_000;
    const FAR_AHEAD: u64 = 2 * NOW;

    fn expire_before(group_time: u64, wall_clocks: &[u64]) -> u64 {
        let mut retention = Retention::new(60);
        retention.advance(GroupTime(group_time), wall_clocks.iter().copied().map(GroupTime).collect(), 5);
        retention.expire_before.0
    }

    #[test]
    fn a_minority_of_clocks_cannot_make_reports_old_even_by_dragging_group_time_along() {
        assert_eq!(expire_before(FAR_AHEAD, &[NOW, FAR_AHEAD, NOW, FAR_AHEAD, NOW]), NOW - 60_000);
        assert_eq!(expire_before(FAR_AHEAD, &[FAR_AHEAD, FAR_AHEAD, NOW]), NOW - 60_000);
        assert_eq!(expire_before(FAR_AHEAD, &[FAR_AHEAD, FAR_AHEAD]), 0);
    }

    #[test]
    fn nor_can_every_wall_clock_while_the_group_keeps_time() {
        assert_eq!(expire_before(NOW, &[FAR_AHEAD; 5]), NOW - 60_000);
    }
}
