//! How much one vehicle may save, so that none can fill the disks that all of them share.

use std::{num::NonZeroU32, time::Duration};

use serde::{Deserialize, Serialize};

/// One token bucket for each vehicle, measured in time: what it saves costs the time that the stricter
/// of the two rates would take over it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    pub reports_per_s: NonZeroU32,
    pub bytes_per_s: NonZeroU32,
    /// How many reports a vehicle that has been quiet may save at once.
    pub backlog: u32,
}

impl Default for Quota {
    /// A thousand times a usual vehicle's rate, and three days of its reports, all of the longest size.
    fn default() -> Self {
        let rate = |per_s| NonZeroU32::new(per_s).expect("it is not zero");
        Self {
            reports_per_s: rate(200),
            bytes_per_s: rate(200 * 1024),
            backlog: 50_000,
        }
    }
}

impl Quota {
    /// More than a fleet could send, for a tool that fills a group as fast as it can.
    pub const UNLIMITED: Self = Self {
        reports_per_s: NonZeroU32::MAX,
        bytes_per_s: NonZeroU32::MAX,
        backlog: u32::MAX,
    };

    pub fn cost(&self, reports: u32, bytes: u32) -> Duration {
        let time_for = |count: u32, per_s: NonZeroU32| {
            u64::from(count) * 1_000_000_000 / u64::from(per_s.get())
        };
        Duration::from_nanos(
            time_for(reports, self.reports_per_s).max(time_for(bytes, self.bytes_per_s)),
        )
    }

    /// How far ahead of its rates a vehicle may get: the size of the bucket.
    pub fn burst(&self) -> Duration {
        self.cost(self.backlog, 0)
    }
}
