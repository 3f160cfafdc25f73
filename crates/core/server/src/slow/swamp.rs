//! Whether a server has more to do than its loop can, so that an idle one should lead in its place.
//!
//! Routes decide what it receives, but not what it leads, and leading is about half of the loop's work for a report.

use std::time::Duration;

use types::BULK_LAG;

/// Bulk has given way at half of this, so what is left is fresh.
const LATE: Duration = BULK_LAG.saturating_mul(2);
/// How many more ticks must be late than are not. It outlasts a burst, and gives each hand-over time to tell.
const TICKS: u8 = 5;
/// Only a trial shows whether it could lead again, and one that fails delays its vehicles. So each doubles the wait.
const MIN_DECLINE: Duration = Duration::from_secs(60);
const MAX_DECLINE: Duration = Duration::from_secs(960);

#[derive(Default)]
pub(crate) struct Swamp {
    late_ticks: u8,
    /// For how long it last declined to lead, and until when.
    declined: (Duration, Duration),
    declines_for_good: bool,
}

impl Swamp {
    /// `waited` is how long this turn's input has.
    pub fn tick(&mut self, waited: Duration) {
        self.late_ticks = match waited > LATE {
            true => TICKS.min(self.late_ticks + 1),
            false => self.late_ticks.saturating_sub(1),
        };
    }

    pub fn is_swamped(&self) -> bool {
        self.late_ticks == TICKS
    }

    pub fn declines_to_lead(&self, now: Duration) -> bool {
        self.declines_for_good || now < self.declined.1
    }

    /// A stopping server may serve for long enough to be handed its leads back.
    pub fn decline_for_good(&mut self) {
        self.declines_for_good = true;
    }

    pub fn on_handed_over(&mut self, now: Duration) {
        let (last, until) = self.declined;
        let span = if now < until {
            last
        } else if now < until + last {
            MAX_DECLINE.min(2 * last)
        } else {
            MIN_DECLINE
        };
        (self.late_ticks, self.declined) = (0, (span, now + span));
    }
}
