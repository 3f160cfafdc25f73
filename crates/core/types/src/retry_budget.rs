//! Limits retries to a share of first tries, so that they cannot multiply the load that caused them.

use std::time::Duration;

const RETRIES_PER_TRY: f64 = 0.1;
/// For a caller that asks seldom, and so would earn none.
const RETRIES_PER_S: f64 = 20.0;
/// Enough for all that is under way when a server fails.
const MAX_SAVED: f64 = 256.0;

/// A token bucket, which starts full.
#[derive(Default)]
pub struct RetryBudget {
    spent: f64,
    as_of: Duration,
}

impl RetryBudget {
    /// Earns a share of a retry. Call it once for each new request.
    pub fn on_first_try(&mut self) {
        self.earn(RETRIES_PER_TRY);
    }

    /// Returns whether there was a retry to spend.
    pub fn spend(&mut self, now: Duration) -> bool {
        self.earn(now.saturating_sub(self.as_of).as_secs_f64() * RETRIES_PER_S);
        self.as_of = self.as_of.max(now);
        let has_one = self.spent + 1.0 <= MAX_SAVED;
        self.spent += f64::from(u8::from(has_one));
        has_one
    }

    fn earn(&mut self, retries: f64) {
        self.spent = (self.spent - retries).max(0.0);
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
