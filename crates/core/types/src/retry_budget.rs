//! Limits retries to a share of first tries, so that they cannot multiply the load that caused them.

use std::time::Duration;

use crate::TokenBucket;

const TRIES_PER_RETRY: u32 = 10;
/// For a caller that asks seldom, and so would earn none.
const RETRY_EVERY: Duration = Duration::from_millis(50);
/// Enough for all that is under way when a server fails.
const MAX_SAVED: u32 = 256;

/// It starts full.
#[derive(Default)]
pub struct RetryBudget(TokenBucket);

impl RetryBudget {
    /// Earns a share of a retry. Call it once for each new request.
    pub fn on_first_try(&mut self) {
        self.0.refund(RETRY_EVERY / TRIES_PER_RETRY);
    }

    /// Returns whether there was a retry to spend.
    pub fn spend(&mut self, now: Duration) -> bool {
        let has_one = self.0.owed(now) <= RETRY_EVERY * (MAX_SAVED - 1);
        if has_one {
            self.0.spend(RETRY_EVERY, now);
        }
        has_one
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_that_always_fail_add_a_tenth_to_the_load() {
        let mut budget = RetryBudget::default();
        let retried = (0..100_000).filter(|&nth| {
            budget.on_first_try();
            budget.spend(Duration::from_micros(nth * 10))
        });
        assert!((10_000..10_300).contains(&retried.count()));
    }
}
