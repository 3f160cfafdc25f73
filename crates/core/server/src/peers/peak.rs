//! The worst of some lag in the recent past.

use std::time::Duration;

/// Each reading is remembered for one to two spans.
pub(crate) struct Peak {
    span: Duration,
    /// In the present span, and in the one before.
    worst: [Duration; 2],
    span_ends: Duration,
}

impl Peak {
    pub fn over(span: Duration) -> Self {
        Self {
            span,
            worst: [Duration::ZERO; 2],
            span_ends: Duration::ZERO,
        }
    }

    pub fn update(&mut self, lag: Duration, now: Duration) {
        if now >= self.span_ends {
            (self.worst, self.span_ends) = ([Duration::ZERO, self.worst[0]], now + self.span);
        }
        self.worst[0] = self.worst[0].max(lag);
    }

    pub fn get(&self) -> Duration {
        self.worst[0].max(self.worst[1])
    }
}
