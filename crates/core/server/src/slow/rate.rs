//! How fast a counter is rising, as an exponential moving average. Until a window has passed, it is the plain mean.

use std::time::Duration;

pub(super) struct Rate {
    pub per_s: f32,
    window: Duration,
    measured_for: Duration,
    /// The counter's last reading, and when that was.
    last: Option<(u64, Duration)>,
}

impl Rate {
    pub fn over(window: Duration) -> Self {
        Self {
            per_s: 0.0,
            window,
            measured_for: Duration::ZERO,
            last: Default::default(),
        }
    }

    pub fn update(&mut self, total: u64, now: Duration) {
        let Some((total_then, then)) = self.last.replace((total, now)) else {
            return;
        };
        let elapsed = (now - then).max(Duration::from_millis(1));
        self.measured_for = self.window.min(self.measured_for + elapsed);
        let weight = elapsed.div_duration_f32(self.measured_for).min(1.0);
        self.per_s +=
            weight * (total.saturating_sub(total_then) as f32 / elapsed.as_secs_f32() - self.per_s);
    }

    /// Takes a reading, and leaves the average as it is.
    pub fn skip(&mut self, total: u64, now: Duration) {
        self.last = Some((total, now));
    }
}
