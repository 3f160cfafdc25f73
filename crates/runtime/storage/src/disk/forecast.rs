//! How long a disk will last, from how its data directory has grown.
//!
//! Growth comes in steps and bursts: the log fills its files and is reclaimed, flushes land, and compactions write
//! before they delete. Scaling up a few minutes of that gives any number at all. So there is a forecast only once
//! a whole day has been watched, or a tenth of the remaining room has been seen to go.

use std::{collections::VecDeque, time::Duration};

/// A fleet's traffic follows the day, so a shorter span would forecast differently at every hour.
const DAY: Duration = Duration::from_secs(24 * 3600);
/// Each end of the day is the mean of this long, which evens out flushes and compactions.
const HOUR: Duration = Duration::from_secs(3600);
/// Short of a day's record, a forecast reaches at most this many times as far as the growth that it rests on.
const MAX_EXTRAPOLATION: u64 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forecast {
    TooSoonToSay,
    NotFilling,
    Lasts(Duration),
}

#[derive(Clone, Copy)]
pub struct Sample {
    /// Since any fixed time.
    pub at: Duration,
    /// By the data directory. Free space would not do, since anything else on the machine disturbs it.
    pub used_bytes: u64,
    /// The part of that which is the log's. It is bounded, so it says nothing of the long run.
    pub log_bytes: u64,
}

impl Sample {
    fn history_bytes(&self) -> u64 {
        self.used_bytes.saturating_sub(self.log_bytes)
    }
}

#[derive(Default)]
pub struct Growth {
    samples: VecDeque<Sample>,
}

impl Growth {
    pub fn add(&mut self, sample: Sample) {
        // A large deletion, as when retention is shortened, would hide the growth after it for a day.
        // A compaction is no such thing, since it leaves about what there was at the start.
        if self
            .samples
            .front()
            .is_some_and(|first| sample.history_bytes() < first.history_bytes() / 10 * 9)
        {
            self.samples.clear();
        }
        self.samples.push_back(sample);
        while self
            .samples
            .get(1)
            .is_some_and(|second| sample.at - second.at >= DAY + HOUR)
        {
            self.samples.pop_front();
        }
    }

    pub fn forecast(&self, room_bytes: u64) -> Forecast {
        match (self.by_last_tenth(room_bytes), self.by_last_day(room_bytes)) {
            // A surge will not wait for the day's average to catch up.
            (Some(soon), Some(usual)) if soon >= DAY => usual,
            (Some(soon), _) => Forecast::Lasts(soon),
            (None, usual) => usual.unwrap_or(Forecast::TooSoonToSay),
        }
    }

    fn by_last_tenth(&self, room_bytes: u64) -> Option<Duration> {
        let (last, tenth) = (
            self.samples.back()?,
            (room_bytes / MAX_EXTRAPOLATION).max(1),
        );
        let before = self
            .samples
            .iter()
            .rfind(|it| it.used_bytes + tenth <= last.used_bytes)?;
        time_to_add(
            room_bytes,
            (last.used_bytes - before.used_bytes) as f64,
            last.at - before.at,
        )
    }

    /// Compares the last hour with the same hour of the day before.
    fn by_last_day(&self, room_bytes: u64) -> Option<Forecast> {
        let (first, last) = (self.samples.front()?.at, self.samples.back()?.at);
        let mean_of_hour_to = |end: Duration| {
            let began = end.checked_sub(HOUR).filter(|began| *began >= first)?;
            let within = self
                .samples
                .iter()
                .filter(|it| began < it.at && it.at <= end);
            let (count, sum) = within.fold((0.0, 0.0), |(count, sum), it| {
                (count + 1.0, sum + it.history_bytes() as f64)
            });
            (count > 0.0).then(|| sum / count)
        };
        let grown = mean_of_hour_to(last)? - mean_of_hour_to(last.checked_sub(DAY)?)?;
        Some(match time_to_add(room_bytes, grown, DAY) {
            Some(lasts) => Forecast::Lasts(lasts),
            None => Forecast::NotFilling,
        })
    }
}

/// `None` for never.
fn time_to_add(bytes: u64, grown_bytes: f64, within: Duration) -> Option<Duration> {
    let seconds = within.as_secs_f64() * bytes as f64 / grown_bytes;
    Duration::try_from_secs_f64(seconds)
        .ok()
        .filter(|_| grown_bytes > 0.0)
}

#[cfg(test)]
mod tests {
    use std::f64::consts::TAU;

    use super::*;

    const GIB: f64 = (1 << 30) as f64;

    /// The forecast at each minute, for a disk whose history grows by `history`, from days to GiB. Its log
    /// fills half a GiB and is reclaimed every 100 minutes.
    fn forecasts(room_gib: f64, days: f64, history: impl Fn(f64) -> f64) -> Vec<Forecast> {
        let mut growth = Growth::default();
        let forecast = |minute: u64| {
            let (at, log) = (
                Duration::from_secs(60 * minute),
                (minute % 100) as f64 / 200.0,
            );
            let used = history(at.div_duration_f64(DAY)) + log;
            growth.add(Sample {
                at,
                used_bytes: (used * GIB) as u64,
                log_bytes: (log * GIB) as u64,
            });
            growth.forecast(((room_gib - used) * GIB) as u64)
        };
        (0..(days * 1440.0) as u64).map(forecast).collect()
    }

    fn in_days(forecast: Forecast) -> f64 {
        let Forecast::Lasts(lasts) = forecast else {
            panic!("{forecast:?}")
        };
        lasts.div_duration_f64(DAY)
    }

    #[test]
    fn a_large_disk_has_no_forecast_for_a_day_and_then_a_steady_one() {
        // 1 GiB a day, nine times as fast at noon as at midnight, in flushes of 32 MiB.
        let history = |days: f64| ((days - 0.8 * (days * TAU).sin() / TAU) * 32.0).floor() / 32.0;
        let all = forecasts(100.0, 3.0, history);

        let (first_day, later) = all.split_at(25 * 60);
        assert!(first_day.iter().all(|it| *it == Forecast::TooSoonToSay));
        for (minute, forecast) in (25 * 60..).zip(later) {
            let truth = 100.0 - f64::from(minute) / 1440.0;
            assert!(
                (in_days(*forecast) / truth - 1.0).abs() < 0.05,
                "{forecast:?} at minute {minute}"
            );
        }
    }

    #[test]
    fn a_surge_is_forecast_within_minutes_however_old_the_server() {
        for began in [0.0, 2.0] {
            // It would fill the disk in 100 minutes.
            let all = forecasts(100.0, began + 0.011, |days| {
                (days - began).max(0.0) * 1440.0
            });
            let minutes = in_days(*all.last().unwrap()) * 1440.0;
            assert!((80.0..90.0).contains(&minutes), "{minutes}");
        }
    }

    #[test]
    fn a_disk_whose_history_does_not_grow_is_not_filling() {
        assert_eq!(
            forecasts(100.0, 2.0, |_| 5.0).last(),
            Some(&Forecast::NotFilling)
        );
    }

    #[test]
    fn growth_that_ended_over_a_day_ago_no_longer_counts() {
        assert_eq!(
            forecasts(100.0, 2.5, |days| 20.0 * days.min(1.0)).last(),
            Some(&Forecast::NotFilling)
        );
    }

    #[test]
    fn a_large_deletion_begins_the_record_afresh() {
        let all = forecasts(
            100.0,
            3.5,
            |days| if days < 2.0 { 50.0 + days } else { days },
        );
        assert_eq!(all[1440 * 5 / 2], Forecast::TooSoonToSay);
        assert!((in_days(*all.last().unwrap()) - 96.5).abs() < 1.0);
    }
}
