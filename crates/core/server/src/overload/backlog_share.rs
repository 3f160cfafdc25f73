//! How much of a backlog may pass for each packet that an overloaded server reads.
//!
//! To refuse only in late turns is not enough. A turn that refuses is quick, so the next would admit all that it finds,
//! and the work of that lands on later turns and on other servers. So the share falls while the loop is late or short
//! of a core, and rises more slowly while it is neither, as TCP's window does. It settles where that is seldom so.

use std::{mem, time::Duration};

use super::LoopReading;

/// In reports. At the least, backlogs still get about half of the loop's time.
const MIN: f64 = 1.0;
/// The least for those that have been refused for long. The last backlogs are few, so few packets earn them credit, and
/// each burst of theirs cuts the share. At [`MIN`] they would hardly shrink, though the loop had time to spare.
const MIN_WHEN_OVERDUE: f64 = 4.0;
/// At this, nothing is held back.
const MAX: f64 = 32.0;
/// The share halves in about 100 ms, and doubles in about 150.
const CUT_PER_S: f64 = 7.0;
const RAISE_PER_S: f64 = 4.6;
/// It is cut faster the later the loop is, up to this many times, so that the start of a surge lets in less.
const MAX_LATENESS: f64 = 2.0;
/// Of the loop's time, spent ready to run but without a core. Queries give way long before.
const MAX_WAITING: f64 = 0.33;
/// Of its time, spent running or waiting to. A loop that still rests has all the time that it needs, however long it waits.
const MIN_BUSY: f64 = 0.9;
/// Of its time, spent running. Backlogs give way no further than this, or a crowded host would stop them for good.
const MIN_RUNNING: f64 = 0.25;
/// With fewer, something else has taken the cores, and to refuse backlogs would free none.
const MIN_REPORTS_PER_S: f64 = 20_000.0;

pub(super) struct BacklogShare {
    reports: f64,
    adjusted_at: Duration,
    last: Option<LoopReading>,
    pub is_short_of_cores: bool,
}

impl Default for BacklogShare {
    fn default() -> Self {
        Self {
            reports: MAX,
            adjusted_at: Duration::ZERO,
            last: None,
            is_short_of_cores: false,
        }
    }
}

impl BacklogShare {
    pub fn observe_cpu(&mut self, reading: LoopReading) {
        let last = self.last.replace(reading).unwrap_or(reading);
        let span = reading.at.saturating_sub(last.at);
        let reports = reading.reports.saturating_sub(last.reports) as f64;
        let running = reading.running.saturating_sub(last.running);
        let waiting = reading.waiting.saturating_sub(last.waiting);
        self.is_short_of_cores = waiting > span.mul_f64(MAX_WAITING)
            && running > span.mul_f64(MIN_RUNNING)
            && running + waiting > span.mul_f64(MIN_BUSY)
            && reports >= MIN_REPORTS_PER_S * span.as_secs_f64();
    }

    /// `lateness` is how long input has waited, over how long it may.
    pub fn adjust(&mut self, lateness: f64, now: Duration) {
        let span = now.saturating_sub(mem::replace(&mut self.adjusted_at, now));
        self.reports = if lateness > 1.0 || self.is_short_of_cores {
            let cut_per_s = CUT_PER_S * lateness.clamp(1.0, MAX_LATENESS);
            MIN.max(self.reports / (1.0 + cut_per_s * span.as_secs_f64()))
        } else {
            MAX.min(self.reports * (1.0 + RAISE_PER_S * span.as_secs_f64()))
        };
    }

    pub fn favour_overdue(&mut self) {
        self.reports = self.reports.max(MIN_WHEN_OVERDUE);
    }

    pub fn reports(&self) -> f64 {
        self.reports
    }

    pub fn is_limited(&self) -> bool {
        self.reports < MAX
    }
}
