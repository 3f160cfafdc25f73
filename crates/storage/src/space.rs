//! Watches the disk's free space, and forecasts when it will run out.

use std::{collections::VecDeque, time::Duration};

use directory::{DiskSpace, DiskUsage};
use host::time::Instant;
use serde::{Deserialize, Serialize};

use crate::{Failure, lock, shared::Shared};

/// No server writes a gigabyte a second, so with this much to go a look each second is soon enough.
const FAR_FROM_LOW_BYTES: u64 = 2 << 30;
const SLOW_INTERVAL: Duration = Duration::from_secs(1);
const FAST_INTERVAL: Duration = Duration::from_millis(100);

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// A fleet's traffic follows the day, so a shorter span would forecast differently at every hour.
const FORECAST_SPAN: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    #[serde(flatten)]
    pub space: DiskSpace,
    /// By this server's data directory.
    pub used_bytes: u64,
    /// Until the disk is low, if the data directory goes on growing as it has for the last day, or since
    /// the server started. `None` if it has not grown.
    pub seconds_left: Option<u64>,
}

/// The latest measurement.
#[derive(Default)]
pub struct Measured {
    pub status: DiskStatus,
    /// Until the server takes it.
    pub usage: Option<DiskUsage>,
}

pub fn keep_measuring(shared: &Shared) {
    let mut growth = Growth::default();
    loop {
        let interval = measure(shared, &mut growth).unwrap_or_else(|failure| {
            shared.fail(failure);
            SLOW_INTERVAL
        });
        if !shared.rest(None, interval) {
            return;
        }
    }
}

/// Returns how soon to measure again.
fn measure(shared: &Shared, growth: &mut Growth) -> Result<Duration, Failure> {
    let (now, data_dir) = (Instant::now(), &shared.data_dir);
    let is_sample_due = growth.samples.back().is_none_or(|(at, _)| now >= *at + SAMPLE_INTERVAL);
    if is_sample_due || data_dir.has_capacity() {
        data_dir.count_used_bytes();
    }
    let used_bytes = data_dir.used_bytes();
    if is_sample_due {
        growth.add(now, used_bytes);
    }
    let space = data_dir.check_room()?;
    let replica_bytes = shared
        .replicas()
        .into_iter()
        .filter_map(|replica| Some((replica.log, replica.folder.as_ref()?.bytes())));
    *lock(&shared.measured) = Measured {
        status: DiskStatus {
            space,
            used_bytes,
            seconds_left: growth.seconds_to_add(space.bytes_until_low()),
        },
        usage: Some(DiskUsage { space, replica_bytes: replica_bytes.collect() }),
    };
    let interval = if space.bytes_until_low() > FAR_FROM_LOW_BYTES { SLOW_INTERVAL } else { FAST_INTERVAL };
    // Counting a folder of many files must not take more than a few hundredths of a core.
    Ok(interval.max(now.elapsed() * 30).min(SAMPLE_INTERVAL))
}

/// Goes by the data directory and not by free space, which anything else on the machine would disturb.
#[derive(Default)]
struct Growth {
    samples: VecDeque<(Instant, u64)>,
}

impl Growth {
    fn add(&mut self, now: Instant, used_bytes: u64) {
        self.samples.push_back((now, used_bytes));
        while self.samples.pop_front_if(|(at, _)| now - *at > FORECAST_SPAN).is_some() {}
    }

    /// Measures from the lowest sample, so that one large deletion does not hide the growth since.
    fn seconds_to_add(&self, bytes: u64) -> Option<u64> {
        let (&(began, least), &(now, used)) =
            (self.samples.iter().min_by_key(|(_, used)| used)?, self.samples.back()?);
        (used > least).then(|| ((now - began).as_secs_f64() * bytes as f64 / (used - least) as f64) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds_to_add_1000(hourly_samples: impl IntoIterator<Item = u64>) -> Option<u64> {
        let (mut growth, began) = (Growth::default(), Instant::now());
        for (hour, used_bytes) in (0..).zip(hourly_samples) {
            growth.add(began + Duration::from_secs(hour * 3600), used_bytes);
        }
        growth.seconds_to_add(1000)
    }

    #[test]
    fn the_forecast_follows_the_last_day_of_growth() {
        assert_eq!(seconds_to_add_1000([0, 100, 200]), Some(10 * 3600));
        assert_eq!(seconds_to_add_1000([900, 0, 100]), Some(10 * 3600), "a deletion hid the growth");
        assert_eq!(seconds_to_add_1000([300, 200, 200]), None);
        assert_eq!(seconds_to_add_1000([0].into_iter().chain([500; 25])), None, "old growth still counts");
    }
}
