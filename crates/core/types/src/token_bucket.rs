//! A token bucket kept as one number, as in the generic cell rate algorithm.

use std::time::Duration;

/// Tokens are measured in the time that it takes to earn them. The bucket starts full.
///
/// Its depth is the most that its user lets [`owed`](Self::owed) reach, so many buckets can share one setting.
#[derive(Clone, Copy, Default)]
pub struct TokenBucket {
    full_at: Duration,
}

impl TokenBucket {
    /// A bucket that was full until this was spent.
    #[inline]
    pub fn after_spending(cost: Duration, now: Duration) -> Self {
        Self {
            full_at: now + cost,
        }
    }

    /// It never refuses, so ask [`owed`](Self::owed) first.
    #[inline]
    pub fn spend(&mut self, cost: Duration, now: Duration) {
        *self = Self::after_spending(cost, now.max(self.full_at));
    }

    /// Puts tokens back, as far as they fit.
    pub fn refund(&mut self, cost: Duration) {
        self.full_at = self.full_at.saturating_sub(cost);
    }

    /// How long it will take to fill.
    #[inline]
    pub fn owed(self, now: Duration) -> Duration {
        self.full_at.saturating_sub(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costs_add_up_and_neither_a_rest_nor_a_refund_overfills_it() {
        let (mut bucket, s) = (TokenBucket::default(), Duration::from_secs);
        bucket.spend(s(3), s(100));
        bucket.spend(s(3), s(101));
        assert_eq!(
            [101, 105, 200].map(|it| bucket.owed(s(it))),
            [5, 1, 0].map(s)
        );

        bucket.refund(s(50));
        bucket.spend(s(3), s(102));
        assert_eq!(bucket.owed(s(102)), s(3));
    }
}
