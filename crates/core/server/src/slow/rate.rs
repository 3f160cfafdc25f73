//! How fast a counter is rising, as an exponential moving average.

use std::time::Duration;

pub(super) struct Rate {
    pub per_s: f32,
    window: Duration,
    /// The counter's last reading, and when that was.
    last: (u64, Duration),
}

impl Rate {
    pub fn over(window: Duration) -> Self {
        Self {
            per_s: 0.0,
            window,
            last: Default::default(),
        }
    }

    pub fn update(&mut self, total: u64, now: Duration) {
        let (total_then, then) = std::mem::replace(&mut self.last, (total, now));
        let elapsed = (now - then).max(Duration::from_millis(1));
        let weight = elapsed.div_duration_f32(self.window).min(1.0);
        self.per_s += weight * ((total - total_then) as f32 / elapsed.as_secs_f32() - self.per_s);
    }

    /// Takes a reading, and leaves the average as it is.
    pub fn skip(&mut self, total: u64, now: Duration) {
        self.last = (total, now);
    }
}
