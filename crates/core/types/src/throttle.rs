//! Refuses at the first hop what a later one would refuse, so that the excess costs the others nothing.
//!
//! This is the adaptive throttling of Google's "Site Reliability Engineering", chapter 21. Somewhat more is let
//! through than is being accepted, so that the far end stays busy and its recovery is noticed.

use std::time::Duration;

const SENT_PER_ACCEPTED: f64 = 1.5;
/// So that a few refusals throttle nothing, and something always gets through.
const ALLOWANCE: f64 = 8.0;
const HALF_LIFE: Duration = Duration::from_millis(250);

/// For one kind of request to one place.
#[derive(Default)]
pub struct Throttle {
    accepted: f64,
    /// Here or further on.
    refused: f64,
    halved_at: Duration,
    /// Grows by the share that is to be refused, so that refusals are spread evenly with no random numbers.
    owed: f64,
}

impl Throttle {
    /// Whether to send this request on. If so, its outcome should follow.
    pub fn admits(&mut self, now: Duration) -> bool {
        let halvings = now.saturating_sub(self.halved_at).as_millis() / HALF_LIFE.as_millis();
        if halvings > 0 {
            let divisor = f64::from(1u32 << halvings.min(31));
            (self.accepted, self.refused, self.halved_at) =
                (self.accepted / divisor, self.refused / divisor, now);
        }
        let offered = self.accepted + self.refused;
        self.owed +=
            (offered - SENT_PER_ACCEPTED * self.accepted - ALLOWANCE).max(0.0) / (offered + 1.0);
        if self.owed < 1.0 {
            return true;
        }
        self.owed -= 1.0;
        self.on_refused();
        false
    }

    /// The far end did the work.
    pub fn on_accepted(&mut self) {
        self.accepted += 1.0;
    }

    /// The far end was too busy.
    pub fn on_refused(&mut self) {
        self.refused += 1.0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overloaded_server_is_sent_little_more_than_it_takes_and_everything_once_it_recovers() {
        let (mut throttle, mut sent_each_s) = (Throttle::default(), [0; 10]);
        // Ten are offered each millisecond. For five seconds the far end takes one.
        for ms in 0..10_000 {
            let mut room = if ms < 5000 { 1 } else { 10 };
            for _ in 0..10 {
                if throttle.admits(Duration::from_millis(ms)) {
                    sent_each_s[ms as usize / 1000] += 1;
                    room -= 1;
                    if room >= 0 {
                        throttle.on_accepted()
                    } else {
                        throttle.on_refused()
                    }
                }
            }
        }
        assert!(
            (1400..1600).contains(&sent_each_s[4]) && sent_each_s[9] == 10_000,
            "{sent_each_s:?}"
        );
    }
}
