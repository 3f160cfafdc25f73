//! When each period's key is due. The schedule is fixed, so a rekey needs no message.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// The time that the group agrees on, in milliseconds. It starts from the date but never goes back, so
/// after wrong clocks it may stay far ahead of [`WallTime`](crate::WallTime).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupTime(pub u64);

impl GroupTime {
    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for GroupTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis() as u64))
    }
}

impl Sub<Duration> for GroupTime {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_millis() as u64))
    }
}

/// Period 0 starts when the group is founded, and each lasts `period_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    pub founded: GroupTime,
    pub period_ms: u64,
}

impl Schedule {
    /// An epoch has 24 bits for its period: 1,900 years of hourly rekeys.
    const LAST_PERIOD: u64 = (1 << 24) - 1;

    pub fn period_at(&self, time: GroupTime) -> u32 {
        (time.0.saturating_sub(self.founded.0) / self.period_ms.max(1)).min(Self::LAST_PERIOD) as u32
    }

    pub fn start_of(&self, period: u32) -> GroupTime {
        self.founded + Duration::from_millis(self.period_ms.saturating_mul(period.into()))
    }

    pub fn end_of(&self, period: u32) -> GroupTime {
        self.start_of(period) + Duration::from_millis(self.period_ms)
    }
}
