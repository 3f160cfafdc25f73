//! How long a server's work takes, as histograms. Recording reads no clock, and takes no lock or allocation.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long the steps of saving a report have taken on one server.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latencies {
    /// From reading a packet off the socket to sealing the ack that says "saved".
    pub ack: Histogram,
    /// From proposing an entry, as a shard's leader, to applying it.
    pub commit: Histogram,
    /// From handing a write to the log to hearing that it is synced.
    pub sync: Histogram,
}

/// Counts durations in fixed buckets, as Prometheus does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// The last is for all that exceed every bound.
    counts: [u64; Histogram::BOUNDS_US.len() + 1],
    sum_us: u64,
}

impl Histogram {
    /// From a fast disk's sync to a long stall. The goal for acks, 250 ms, is one of them, so its alert is exact.
    const BOUNDS_US: [u64; 13] = [
        500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 150_000, 250_000, 500_000,
        1_000_000, 2_500_000,
    ];

    /// Adds one duration.
    pub fn record(&mut self, took: Duration) {
        let us = took.as_micros() as u64;
        self.counts[Self::BOUNDS_US.partition_point(|bound| *bound < us)] += 1;
        self.sum_us += us;
    }

    /// Each bound, with how many took no longer than it.
    pub fn cumulative(&self) -> impl Iterator<Item = (Duration, u64)> {
        Self::BOUNDS_US
            .into_iter()
            .zip(self.counts)
            .scan(0, |so_far, (bound, count)| {
                *so_far += count;
                Some((Duration::from_micros(bound), *so_far))
            })
    }

    /// How many durations have been recorded.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Those that were recorded after `earlier`, which is this histogram as it once was.
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            counts: std::array::from_fn(|nth| self.counts[nth].saturating_sub(earlier.counts[nth])),
            sum_us: self.sum_us.saturating_sub(earlier.sum_us),
        }
    }

    /// Adds all of `other`'s.
    pub fn merge(&mut self, other: &Self) {
        (self.counts.iter_mut().zip(other.counts)).for_each(|(ours, theirs)| *ours += theirs);
        self.sum_us += other.sum_us;
    }

    /// The lowest bound that `percent` of them are within, or [`Duration::MAX`]. `None` if there are none.
    pub fn bound_of(&self, percent: u64) -> Option<Duration> {
        let count = Some(self.count()).filter(|it| *it > 0)?;
        let enough = self
            .cumulative()
            .find(|(_, within)| within * 100 >= count * percent);
        Some(enough.map_or(Duration::MAX, |(bound, _)| bound))
    }

    /// Their total, to the microsecond.
    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_includes_its_bound_and_all_below() {
        let (mut histogram, ms) = (Histogram::default(), Duration::from_millis);
        [0, 250, 251, 60_000]
            .into_iter()
            .for_each(|took| histogram.record(ms(took)));

        let within = |bound| {
            histogram
                .cumulative()
                .find(|(it, _)| *it == ms(bound))
                .unwrap()
                .1
        };
        assert_eq!([1, 150, 250, 500, 2500].map(within), [1, 1, 2, 3, 3]);
        assert_eq!((histogram.count(), histogram.sum()), (4, ms(60_501)));
    }
}
