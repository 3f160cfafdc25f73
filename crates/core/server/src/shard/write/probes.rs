//! A leader commits an empty entry every few seconds, so that `status` knows that the shard could take a report.

use std::time::Duration;

use keys::GroupTime;

use crate::{
    Check, ProbeRefusal,
    shard::trial::{INTERVAL, Trial},
};

/// A commit that takes longer is beyond a vehicle's first retries.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Probes {
    trial: Trial<()>,
    /// Why the last could not be drafted.
    pub refusal: Option<ProbeRefusal>,
    /// Which interval of group time the last was drafted in.
    drafted_in: Option<u64>,
}

impl Probes {
    pub fn new(now: Duration) -> Self {
        Self {
            trial: Trial::new(now),
            refusal: None,
            drafted_in: None,
        }
    }

    /// Every leader probes at the same moments of group time, so that an idle server syncs them all at once.
    pub fn is_due(&self, time: GroupTime) -> bool {
        self.drafted_in != Some(interval_of(time)) && self.trial.under_way.is_none()
    }

    pub fn on_tried(&mut self, outcome: Result<(), ProbeRefusal>, time: GroupTime, now: Duration) {
        self.refusal = outcome.err();
        if self.refusal.is_none() {
            self.drafted_in = Some(interval_of(time));
            self.trial.begin((), now);
        }
    }

    pub fn on_applied(&mut self) {
        self.trial.end(true);
    }

    /// Whether probes are committing, and when that was last shown.
    pub fn check(&self, now: Duration) -> (Check, Duration) {
        (
            self.trial.check(INTERVAL + COMMIT_TIMEOUT, now),
            self.trial.since,
        )
    }
}

fn interval_of(time: GroupTime) -> u64 {
    time.0 / INTERVAL.as_millis() as u64
}
