//! When each period's keys and each seed are due. The schedule is fixed, so a rekey needs no message.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use wire::Clock;

/// The time that the group agrees on, in milliseconds. It starts from the date but never goes back, so
/// after wrong clocks it may stay far ahead of [`WallTime`](crate::WallTime).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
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

/// Period 0 and seed 0 start when the group is founded. Vehicles change keys each period, and new tickets
/// are sealed under another seed every hour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// When period 0 and seed 0 start.
    pub founded: GroupTime,
    /// The time between scheduled rekeys.
    pub period_ms: u64,
    /// Only a simulation makes it shorter.
    pub seed_ms: u64,
}

impl Schedule {
    /// A ticket dies this many seeds after the start of its own: within 28 hours, whatever its holder does.
    pub const TICKET_SEEDS: u32 = 28;
    /// Leaves room to count ahead without overflow. At one period a second it is 68 years away.
    const LAST_NUMBER: u64 = 1 << 31;

    /// With a new seed every hour.
    pub const fn new(founded: GroupTime, period_ms: u64) -> Self {
        Self {
            founded,
            period_ms,
            seed_ms: 3_600_000,
        }
    }

    /// The number of the period that `time` lies in.
    pub fn period_at(&self, time: GroupTime) -> u32 {
        self.count(self.period_ms, time)
    }

    /// The number of the seed that tickets are sealed under at `time`.
    pub fn seed_at(&self, time: GroupTime) -> u32 {
        self.count(self.seed_ms, time)
    }

    /// When that period's keys come into force.
    pub fn period_starts(&self, period: u32) -> GroupTime {
        self.founded + Duration::from_millis(self.period_ms.saturating_mul(period.into()))
    }

    /// When tickets begin to be sealed under that seed.
    pub fn seed_starts(&self, seed: u32) -> GroupTime {
        self.founded + Duration::from_millis(self.seed_ms.saturating_mul(seed.into()))
    }

    /// What to tell a vehicle whose shard is on `step`.
    pub fn clock(&self, step: u16, now: GroupTime) -> Clock {
        let period = self.period_at(now);
        let ends_in_ms = self
            .period_starts(period + 1)
            .0
            .saturating_sub(now.0)
            .min(self.period_ms);
        let ends_in_ms = ends_in_ms.try_into().unwrap_or(u32::MAX);
        Clock {
            step,
            period,
            ends_in_ms,
        }
    }

    fn count(&self, each_ms: u64, time: GroupTime) -> u32 {
        (time.0.saturating_sub(self.founded.0) / each_ms.max(1)).min(Self::LAST_NUMBER) as u32
    }
}
