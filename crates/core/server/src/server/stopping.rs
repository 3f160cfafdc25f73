//! When a server that has been told to stop may go.
//!
//! It cannot know how long routes take to leave it, but it sees when they have: it has no more vehicles to answer.
//! Only answers count, so junk keeps no server from stopping, and nor do reports that it can no longer get saved.

use std::time::Duration;

use crate::Counters;

/// Routes within a site have left by then, however few vehicles there are to show it.
const LEAST_WAIT: Duration = Duration::from_millis(1500);
/// Its vehicles have gone once it has answered none for this part of its wait, or for the longest quiet. Slow routes
/// leave in steps, and quick ones must not make a stop slow: it is marked away only after it has gone.
const QUIET_PART: u32 = 3;
const LONGEST_QUIET: Duration = Duration::from_millis(1500);
/// It waits no longer for another voter to take a lead, since all may be stopping.
const TRANSFERS_LIMIT: Duration = Duration::from_secs(3);

pub(super) struct Stopping {
    since: Duration,
    limit: Duration,
    /// How many vehicles it had answered at the last look, and when that last rose.
    answered: (u64, Duration),
}

impl Stopping {
    pub fn begin(limit: Duration, counters: &Counters, now: Duration) -> Self {
        Self {
            since: now,
            limit,
            answered: (answered(counters), now),
        }
    }

    pub fn tick(&mut self, counters: &Counters, now: Duration) {
        if answered(counters) != self.answered.0 {
            self.answered = (answered(counters), now);
        }
    }

    pub fn is_over(&self, leads: bool, now: Duration) -> bool {
        let waited = now - self.since;
        let has_handed_over = !leads || waited >= TRANSFERS_LIMIT;
        let is_quiet = now >= self.answered.1 + LONGEST_QUIET.min(waited / QUIET_PART);
        has_handed_over && is_quiet && waited >= LEAST_WAIT || waited >= self.limit
    }
}

fn answered(counters: &Counters) -> u64 {
    counters.acks + counters.handshakes
}
