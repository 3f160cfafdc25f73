//! Watches the disk's free space, and forecasts when it will run out.

use std::time::Duration;

use directory::DiskUsage;
use host::time::Instant;
use types::DiskStatus;

use super::forecast::{Forecast, Growth, Sample};
use crate::{Failure, lock, pieces::inputs, shared::Shared};

/// No server writes a gigabyte a second, so with this much to go a look each second is soon enough.
const FAR_FROM_LOW_BYTES: u64 = 2 << 30;
const SLOW_INTERVAL: Duration = Duration::from_secs(1);
const FAST_INTERVAL: Duration = Duration::from_millis(100);

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);

/// The latest measurement.
#[derive(Default)]
pub struct Measured {
    pub status: DiskStatus,
    /// Until the server takes it.
    pub usage: Option<DiskUsage>,
}

struct Record {
    growth: Growth,
    began: Instant,
    sampled_at: Option<Instant>,
}

pub fn keep_measuring(shared: &Shared) {
    let mut record = Record {
        growth: Growth::default(),
        began: Instant::now(),
        sampled_at: None,
    };
    loop {
        let interval = measure(shared, &mut record).unwrap_or_else(|failure| {
            shared.fail(failure);
            SLOW_INTERVAL
        });
        if !shared.rest(None, interval) {
            return;
        }
    }
}

/// Returns how soon to measure again.
fn measure(shared: &Shared, record: &mut Record) -> Result<Duration, Failure> {
    let (now, data_dir) = (Instant::now(), &shared.data_dir);
    let mut input_bytes = 0;
    for replica in shared.replicas() {
        if let (Some(_held), Some(folder)) = (replica.hold(), &replica.folder) {
            inputs::make_room(shared, folder)?;
            input_bytes += folder.inputs().bytes();
        }
    }
    let is_sample_due = record
        .sampled_at
        .is_none_or(|at| now >= at + SAMPLE_INTERVAL);
    if is_sample_due || data_dir.has_capacity() {
        data_dir.count_used_bytes();
    }
    let used_bytes = data_dir.used_bytes();
    if is_sample_due {
        record.sampled_at = Some(now);
        record.growth.add(Sample {
            at: now - record.began,
            // They give way before the disk is low.
            used_bytes: used_bytes.saturating_sub(input_bytes),
            log_bytes: data_dir.count_log_bytes(),
        });
    }
    let space = data_dir.check_room()?;
    let replica_bytes = shared
        .replicas()
        .into_iter()
        .filter_map(|replica| Some((replica.log, replica.folder.as_ref()?.bytes())));
    let forecast = record.growth.forecast(space.bytes_until_low());
    let seconds_left = if let Forecast::Lasts(lasts) = forecast {
        Some(lasts.as_secs())
    } else {
        None
    };
    *lock(&shared.measured) = Measured {
        status: DiskStatus {
            space,
            used_bytes,
            seconds_left,
            has_forecast: forecast != Forecast::TooSoonToSay,
        },
        usage: Some(DiskUsage {
            space,
            seconds_left,
            replica_bytes: replica_bytes.collect(),
        }),
    };
    let interval = if space.bytes_until_low() > FAR_FROM_LOW_BYTES {
        SLOW_INTERVAL
    } else {
        FAST_INTERVAL
    };
    // Counting a folder of many files must not take more than a few hundredths of a core.
    Ok(interval.max(now.elapsed() * 30).min(SAMPLE_INTERVAL))
}
