//! The driver's own chance, all of it derived from the workload's seed.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use workload::Workload;

/// Numbered within the range that [`Workload::draw`] leaves to drivers.
#[derive(Clone, Copy)]
pub enum Stream {
    Start = 10,
    Arrivals,
    Flaps,
    Link,
    Attacks,
    Queries,
}

impl Stream {
    pub fn rng(self, workload: &Workload, item: u64) -> SmallRng {
        SmallRng::seed_from_u64(workload.draw(self as u64, item))
    }

    /// In `[0, 1)`.
    pub fn fraction(self, workload: &Workload, item: u64) -> f64 {
        self.rng(workload, item).random()
    }
}

/// Turns a uniform draw into an exponential one of mean 1.
pub fn exponential(fraction: f64) -> f64 {
    -(1.0 - fraction).ln()
}

/// A rate of zero makes for a wait that never ends.
pub fn seconds(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
}
