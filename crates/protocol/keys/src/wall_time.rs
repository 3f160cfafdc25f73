//! Dates, as people and their tools read them. Keys and cursors go by [`GroupTime`] instead.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::GroupTime;

/// Milliseconds since 1970 by wall clocks. Unlike group time it steps back when they are put right,
/// so nothing may be ordered by it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct WallTime(pub u64);

/// How far the date is ahead of group time, in milliseconds. It is 0 until some clock goes wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClockOffset(pub i64);

impl WallTime {
    /// Rounds down to the millisecond.
    pub fn from_unix(since_1970: Duration) -> Self {
        Self(since_1970.as_millis() as u64)
    }

    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }

    /// Negative if it is behind.
    pub fn ms_ahead_of(self, other: Self) -> i64 {
        self.0.wrapping_sub(other.0).cast_signed()
    }
}

impl ClockOffset {
    /// From a reading of both clocks at one moment.
    pub fn between(time: GroupTime, date: WallTime) -> Self {
        Self(date.0.wrapping_sub(time.0).cast_signed())
    }

    /// The date that a report accepted at `time` is given.
    pub fn date_at(self, time: GroupTime) -> WallTime {
        WallTime(time.0.saturating_add_signed(self.0))
    }

    /// The inverse of [`date_at`](Self::date_at).
    pub fn time_at(self, date: WallTime) -> GroupTime {
        GroupTime(date.0.saturating_sub_signed(self.0))
    }

    /// How far apart the dates are that the two give.
    pub fn distance(self, other: Self) -> Duration {
        Duration::from_millis(self.0.abs_diff(other.0))
    }
}
