//! Keeps the newest reports back for a while, so that several share a packet and its ack.

use core::time::Duration;

use rand::Rng;

#[derive(Default)]
pub(crate) struct Hold {
    span_ms: u32,
    reports: u32,
    has_held: bool,
    /// When they may go. It is 0 until the first look after the oldest was pushed, since a push does not tell the time.
    until_ms: u64,
}

impl Hold {
    /// Those that it held under another span go at once.
    pub fn new(span: Duration) -> Self {
        Self {
            span_ms: span.as_millis().min(u32::MAX.into()) as u32,
            ..Self::default()
        }
    }

    pub fn on_pushed(&mut self, reports: usize) {
        if self.span_ms > 0 {
            self.reports = self.reports.saturating_add(reports as u32);
        }
    }

    /// How many of the outbox's newest may not be sent yet.
    pub fn reports(&self) -> usize {
        self.reports as usize
    }

    pub fn due_at(&self) -> Option<Duration> {
        (self.reports > 0).then(|| Duration::from_millis(self.until_ms))
    }

    pub fn look(&mut self, now: Duration, rng: &mut impl Rng) {
        let now_ms = now.as_millis() as u64;
        if self.reports > 0 && self.until_ms == 0 {
            // The first is cut short at random, or a fleet that started together would always send together.
            let span_ms = match core::mem::replace(&mut self.has_held, true) {
                true => self.span_ms,
                false => rng.random_range(1..=self.span_ms),
            };
            self.until_ms = now_ms + u64::from(span_ms);
        } else if self.until_ms <= now_ms {
            self.end();
        }
    }

    pub fn end(&mut self) {
        (self.reports, self.until_ms) = (0, 0);
    }
}
