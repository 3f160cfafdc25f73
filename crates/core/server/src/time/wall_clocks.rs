//! The date on which most servers' wall clocks agree.
//!
//! Check-ins bring every wall clock to the control group's leader, and its replies take the result back.

use std::time::Duration;

use keys::{ClockOffset, GroupTime, WallTime};
use serde::{Deserialize, Serialize};

/// Far more than clocks under NTP differ by, with the error in group time between continents.
const AGREE_WITHIN: Duration = Duration::from_secs(1);
/// Covers the wait for the next check-in. An older reading may be from before a leap of group time.
const MAX_READING_AGE: Duration = Duration::from_millis(2500);

/// Both clocks at one moment. Group time says how long ago that was, however long the message took.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub time: GroupTime,
    pub date: WallTime,
}

impl Reading {
    /// The date that it implies at `now`, unless it is too old to say.
    pub fn date_at(self, now: GroupTime) -> Option<WallTime> {
        let is_fresh = Duration::from_millis(now.0.abs_diff(self.time.0)) <= MAX_READING_AGE;
        is_fresh.then(|| ClockOffset::between(self.time, self.date).date_at(now))
    }
}

/// `None` unless more than half of all the group's `servers` agree, so that those which happen to be
/// up cannot outvote the rest.
pub(crate) fn agreed(
    readings: impl Iterator<Item = Reading>,
    servers: usize,
    now: GroupTime,
) -> Option<Reading> {
    let mut dates: Vec<_> = readings
        .filter_map(|reading| reading.date_at(now))
        .collect();
    dates.sort_unstable();
    let spread = |majority: &&[WallTime]| majority[majority.len() - 1].since(majority[0]);
    let closest = dates.windows(servers / 2 + 1).min_by_key(spread)?;
    (spread(&closest) <= AGREE_WITHIN).then(|| Reading {
        time: now,
        date: closest[closest.len() / 2],
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: GroupTime = GroupTime(1_000_000);

    fn agreed_by_five(time: GroupTime, dates: &[u64]) -> Option<u64> {
        let readings = dates.iter().map(|&date| Reading {
            time,
            date: WallTime(date),
        });
        agreed(readings, 5, NOW).map(|reading| reading.date.0)
    }

    #[test]
    fn only_a_majority_of_all_servers_sets_the_date() {
        assert_eq!(
            agreed_by_five(NOW, &[90_000, 5_002, 90_000, 5_001, 5_000]),
            Some(5_001)
        );
        assert_eq!(agreed_by_five(NOW, &[90_000, 5_000, 90_000, 5_000]), None);
        assert_eq!(agreed_by_five(NOW, &[90_000, 90_000]), None);
    }

    #[test]
    fn a_delayed_reading_is_brought_up_to_date_unless_group_time_may_have_leapt() {
        assert_eq!(
            agreed_by_five(GroupTime(NOW.0 - 900), &[5_000; 5]),
            Some(5_900)
        );
        assert_eq!(agreed_by_five(GroupTime(NOW.0 - 90_000), &[5_000; 5]), None);
    }
}
