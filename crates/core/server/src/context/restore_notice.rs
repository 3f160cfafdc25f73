//! Passes a restore's note on to the regions that have no store to read it in.
//!
//! The word is repeated, and soon lapses. So it ends when an operator deletes the note, or removes a server that lied.

use std::time::Duration;

const REPEAT_EVERY: Duration = Duration::from_secs(2);
/// Several elections, after each of which a new leader must read the note again.
const LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct RestoreNotice {
    repeat_at: Duration,
    stands_until: Duration,
}

impl RestoreNotice {
    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.repeat_at
    }

    pub fn on_sent(&mut self, now: Duration) {
        self.repeat_at = now + REPEAT_EVERY;
    }

    pub fn on_heard(&mut self, now: Duration) {
        self.stands_until = now + LASTS;
    }

    #[inline]
    pub fn stands(&self, now: Duration) -> bool {
        now < self.stands_until
    }
}
