//! Percentiles of more values than can be kept.

use std::{collections::BTreeMap, time::Duration};

use hdrhistogram::Histogram;
use serde::Serialize;

const STEP: f64 = 1.05;

/// Whole numbers, each kept to `DIGITS` significant digits. A percentile is rounded up, never down.
pub(super) struct Distribution<const DIGITS: u8 = 3> {
    histogram: Histogram<u64>,
    max: u64,
    over_2s: u64,
    over_5s: u64,
}

/// A distribution of times, in milliseconds.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    pub count: u64,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
    pub over_2s: u64,
    pub over_5s: u64,
}

impl<const DIGITS: u8> Default for Distribution<DIGITS> {
    fn default() -> Self {
        Self {
            histogram: Histogram::new(DIGITS).expect("at most 5 digits"),
            max: 0,
            over_2s: 0,
            over_5s: 0,
        }
    }
}

impl<const DIGITS: u8> Distribution<DIGITS> {
    pub(super) fn add(&mut self, value: u32) {
        self.histogram
            .record(value.into())
            .expect("the histogram grows to fit");
        self.max = self.max.max(value.into());
    }

    /// Times of over 71 minutes count as that.
    pub(super) fn add_time(&mut self, time: Duration) {
        self.add(time.as_micros().try_into().unwrap_or(u32::MAX));
        self.over_2s += u64::from(time > Duration::from_secs(2));
        self.over_5s += u64::from(time > Duration::from_secs(5));
    }

    pub(super) fn merge(&mut self, other: &Self) {
        self.histogram
            .add(&other.histogram)
            .expect("the histogram grows to fit");
        self.max = self.max.max(other.max);
        self.over_2s += other.over_2s;
        self.over_5s += other.over_5s;
    }

    pub(super) fn median(&self) -> Option<u64> {
        self.quantile(0.5)
    }

    /// How many times lie in each step of 5%, by its upper bound in milliseconds. Empty steps are left out.
    pub(super) fn steps(&self) -> Vec<(u32, u64)> {
        let mut steps = BTreeMap::<u32, u64>::new();
        for it in self.histogram.iter_recorded() {
            let ms = (it.value_iterated_to() as f64 / 1e3).max(1.0);
            let bound = STEP.powf(ms.log(STEP).ceil()).ceil() as u32;
            *steps.entry(bound).or_default() += it.count_at_value();
        }
        steps.into_iter().collect()
    }

    pub(super) fn summary(&self) -> Summary {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|at| self.quantile(at).map(|us| us as f64 / 1e3));
        Summary {
            count: self.histogram.len(),
            p50,
            p99,
            p999,
            max,
            over_2s: self.over_2s,
            over_5s: self.over_5s,
        }
    }

    fn quantile(&self, quantile: f64) -> Option<u64> {
        (!self.histogram.is_empty())
            .then(|| self.histogram.value_at_quantile(quantile).min(self.max))
    }
}
