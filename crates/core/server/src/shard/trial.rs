//! A leader's checks of its own shard. Every few seconds it does what a vehicle or a reader would need it to,
//! so that `status` rests on what has been seen to work, even while nobody is using the shard.

use std::time::Duration;

use crate::Check;

/// Of probes, and of reads of local history. A probe costs a sync on each of five servers.
pub(super) const INTERVAL: Duration = Duration::from_secs(3);
/// A query's caller would have given up.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The record of something that is tried again and again.
pub(super) struct Trial<T> {
    /// When the last try to pass began or, until one has, when the first could have.
    pub since: Duration,
    has_passed: bool,
    /// In a row. One may be bad luck, such as a segment that was compacted under a read.
    failures: u32,
    last_began: Option<Duration>,
    pub under_way: Option<T>,
}

impl<T> Trial<T> {
    pub fn new(now: Duration) -> Self {
        Self {
            since: now,
            has_passed: false,
            failures: 0,
            last_began: None,
            under_way: None,
        }
    }

    /// There is nothing to try just now.
    pub fn excuse(&mut self, now: Duration) {
        *self = Self {
            has_passed: true,
            ..Self::new(now)
        };
    }

    /// A try that is never answered counts as failed.
    pub fn is_due(&mut self, interval: Duration, now: Duration) -> bool {
        let Some(began) = self.last_began else {
            return true;
        };
        if now >= began + READ_TIMEOUT {
            self.end(false);
        }
        self.under_way.is_none()
            && now
                >= began
                    + if self.has_passed {
                        interval
                    } else {
                        RETRY_AFTER
                    }
    }

    pub fn begin(&mut self, what: T, now: Duration) {
        (self.last_began, self.under_way) = (Some(now), Some(what));
    }

    pub fn end(&mut self, has_passed: bool) {
        let Some((_, began)) = self.under_way.take().zip(self.last_began) else {
            return;
        };
        self.has_passed = has_passed;
        (self.since, self.failures) = if has_passed {
            (began, 0)
        } else {
            (self.since, self.failures + 1)
        };
    }

    /// Someone else has just failed at the same thing.
    pub fn doubt(&mut self) {
        self.has_passed = false;
    }

    pub fn check(&self, max_age: Duration, now: Duration) -> Check {
        match self.has_passed {
            _ if self.failures > 1 || now > self.since + max_age => Check::Failed,
            true => Check::Passed,
            false => Check::Pending,
        }
    }
}
