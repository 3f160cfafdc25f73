//! A monotonic clock, and a wall clock.

use std::{
    ops::{Add, AddAssign, Sub},
    time::{self, Duration},
};

use crate::scheduler::simulated;

pub fn since_1970() -> Duration {
    simulated().map_or_else(
        || time::UNIX_EPOCH.elapsed().unwrap_or_default(),
        |it| it.since_1970(),
    )
}

/// To compare with the dates of files and objects.
pub fn date() -> time::SystemTime {
    time::UNIX_EPOCH + since_1970()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(time::Instant);

impl Instant {
    pub fn now() -> Self {
        Self(simulated().map_or_else(time::Instant::now, |scheduler| scheduler.now()))
    }

    pub fn elapsed(&self) -> Duration {
        Self::now() - *self
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, span: Duration) {
        self.0 += span;
    }
}

/// Zero if `earlier` is in fact later.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        self.0 - earlier.0
    }
}
