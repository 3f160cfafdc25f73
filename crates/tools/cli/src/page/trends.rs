//! The group's rates and waits over the last few minutes, from the counters that each overview has fetched anyway.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use api::{Dropped, Histogram};
use directory::ServerId;
use serde::Serialize;

const KEPT: Duration = Duration::from_secs(300);
/// So that several browsers make no more samples than two.
const SHORTEST: Duration = Duration::from_millis(500);
/// A hidden tab asks once a minute. After longer, nobody was looking, and an average would pass for a calm.
const LONGEST: Duration = Duration::from_secs(90);
/// Those that `WrenfieldRefusingReports` counts.
const PUT_OFF: [Dropped; 4] = [
    Dropped::Busy,
    Dropped::DiskFull,
    Dropped::NotReady,
    Dropped::Unanswered,
];

/// One server's totals.
pub struct Reading {
    at: Instant,
    /// Tells one process from the next.
    started_ms: u64,
    /// Reports saved, handshakes, and packets put off.
    counts: [u64; 3],
    waits: Histogram,
}

impl Reading {
    pub fn new(at: Instant, counters: &api::Counters) -> Self {
        let server = &counters.server;
        let put_off = PUT_OFF.iter().filter_map(|it| server.dropped.get(it)).sum();
        Self {
            at,
            started_ms: counters.process.started_ms,
            counts: [server.reports_saved, server.handshakes, put_off],
            waits: server.latencies.ack.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Sample {
    /// In seconds since the first overview.
    from_s: f64,
    until_s: f64,
    reports_per_s: f64,
    handshakes_per_s: f64,
    put_off_per_s: f64,
    /// Upper bounds. `None` if no ack was timed.
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    /// The servers that these figures leave out, since one process did not answer at both ends.
    uncounted: usize,
}

pub struct Trends {
    first: Instant,
    last: Instant,
    readings: BTreeMap<ServerId, Option<Reading>>,
    pub samples: VecDeque<Sample>,
}

impl Trends {
    pub fn new(now: Instant) -> Self {
        Self {
            first: now,
            last: now,
            readings: BTreeMap::new(),
            samples: VecDeque::new(),
        }
    }

    /// Takes a reading of every member, all made from `began` until `now`.
    pub fn record(
        &mut self,
        readings: BTreeMap<ServerId, Option<Reading>>,
        began: Instant,
        now: Instant,
    ) {
        // Another browser's overview may have overtaken this one.
        if began < self.last || now < self.last + SHORTEST {
            return;
        }
        let (mut rates, mut waits, mut uncounted) = ([0.0; 3], Histogram::default(), 0);
        for (id, new) in &readings {
            let both = (self.readings.get(id).and_then(Option::as_ref)).zip(new.as_ref());
            let Some((old, new)) = both.filter(|(old, new)| old.started_ms == new.started_ms)
            else {
                uncounted += 1;
                continue;
            };
            for (nth, rate) in rates.iter_mut().enumerate() {
                let more = new.counts[nth].saturating_sub(old.counts[nth]);
                *rate += more as f64 / (new.at - old.at).as_secs_f64();
            }
            waits.merge(&new.waits.since(&old.waits));
        }
        let [from_s, until_s] = [self.last, now].map(|it| (it - self.first).as_secs_f64());
        if uncounted < readings.len() && now - self.last <= LONGEST {
            let [p50_ms, p99_ms] = [50, 99].map(|it| Some(waits.bound_of(it)?.as_secs_f64() * 1e3));
            let [reports_per_s, handshakes_per_s, put_off_per_s] = rates;
            self.samples.push_back(Sample {
                from_s,
                until_s,
                reports_per_s,
                handshakes_per_s,
                put_off_per_s,
                p50_ms,
                p99_ms,
                uncounted,
            });
        }
        self.samples
            .retain(|it| it.until_s + KEPT.as_secs_f64() > until_s);
        (self.readings, self.last) = (readings, now);
    }

    /// By the samples' clock.
    pub fn last_s(&self) -> f64 {
        (self.last - self.first).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each server gives when its process started and its count of reports, whose acks all took `10 * id` ms.
    fn record(
        trends: &mut Trends,
        second: u64,
        servers: [Option<(u64, u64)>; 2],
    ) -> Option<Sample> {
        let at = trends.first + Duration::from_secs(second);
        let readings = (1..).zip(servers).map(|(id, server)| {
            let reading = server.map(|(started_ms, reports)| {
                let mut waits = Histogram::default();
                (0..reports).for_each(|_| waits.record(Duration::from_millis(10) * u32::from(id)));
                Reading {
                    at,
                    started_ms,
                    counts: [reports, 0, 0],
                    waits,
                }
            });
            (ServerId(id), reading)
        });
        trends.record(readings.collect(), at, at);
        (trends.samples.back().cloned()).filter(|it| it.until_s == second as f64)
    }

    #[test]
    fn a_server_that_is_silent_or_has_restarted_is_left_out_and_said_to_be() {
        let mut trends = Trends::new(Instant::now());
        let mut next = |second, servers| {
            record(&mut trends, second, servers)
                .map(|it| (it.reports_per_s, it.p50_ms, it.p99_ms, it.uncounted))
        };
        assert_eq!(next(1, [Some((0, 0)), Some((0, 500))]), None);
        assert_eq!(
            next(3, [Some((0, 180)), Some((0, 520))]),
            Some((100.0, Some(10.0), Some(25.0), 0))
        );
        assert_eq!(next(2, [Some((0, 90)), Some((0, 510))]), None);
        assert_eq!(
            next(4, [Some((0, 190)), Some((7, 900))]),
            Some((10.0, Some(10.0), Some(10.0), 1))
        );
        assert_eq!(next(5, [Some((0, 190)), None]), Some((0.0, None, None, 1)));
        assert_eq!(next(6, [None, None]), None);
        assert_eq!(next(7, [Some((0, 200)), None]), None);
        assert_eq!(next(400, [Some((0, 300)), None]), None);
        assert!(trends.samples.is_empty());
    }
}
