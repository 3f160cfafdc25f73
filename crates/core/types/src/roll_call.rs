//! How many of a shard's vehicles have been silent, and for how long.

use std::time::Duration;

use keys::WallTime;

/// One pass over a shard's vehicles. It leaves out those that are revoked, or have never saved a report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RollCall {
    /// All that were counted.
    pub vehicles: u64,
    /// Those that had saved nothing for each of [`Self::SPANS`] or longer.
    pub silent: [u64; Self::SPANS.len()],
}

impl RollCall {
    /// Each with its label in the metrics.
    pub const SPANS: [(&str, Duration); 6] = [
        ("1m", Duration::from_mins(1)),
        ("5m", Duration::from_mins(5)),
        ("15m", Duration::from_mins(15)),
        ("1h", Duration::from_hours(1)),
        ("1d", Duration::from_hours(24)),
        ("7d", Duration::from_hours(7 * 24)),
    ];

    /// For how long a vehicle has surely been silent, since `last_heard` is rounded down to a second.
    pub fn silence(last_heard: WallTime, now: WallTime) -> Duration {
        now.since(WallTime(last_heard.0.saturating_add(999)))
    }

    /// Counts one vehicle.
    pub fn add(&mut self, last_heard: WallTime, now: WallTime) {
        let silence = Self::silence(last_heard, now);
        self.vehicles += 1;
        for (count, (_, span)) in self.silent.iter_mut().zip(Self::SPANS) {
            *count += u64::from(silence >= span);
        }
    }
}
