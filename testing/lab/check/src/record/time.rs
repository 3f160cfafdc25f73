//! The driver's own clock.

use std::{
    ops::Add,
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

use serde::{Deserialize, Serialize};

/// Microseconds since 1970. A process reads the wall clock once and the monotonic clock from then on, so
/// its times never step, and those of machines that keep time can be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

static ANCHOR: LazyLock<(Instant, Time)> =
    LazyLock::new(|| (Instant::now(), SystemTime::now().into()));

impl Time {
    pub fn now() -> Self {
        Instant::now().into()
    }

    /// Zero if `earlier` is not.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl From<Instant> for Time {
    fn from(instant: Instant) -> Self {
        let (anchor, time) = *ANCHOR;
        match instant.checked_duration_since(anchor) {
            Some(later) => time + later,
            None => Self(time.0 - (anchor - instant).as_micros() as u64),
        }
    }
}

impl From<SystemTime> for Time {
    fn from(wall: SystemTime) -> Self {
        Self(0)
            + wall
                .duration_since(SystemTime::UNIX_EPOCH)
                .unwrap_or_default()
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(
            self.0
                .saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)),
        )
    }
}
