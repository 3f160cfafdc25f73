//! How far this server's disk can be taken at its word.

use std::time::Duration;

use crate::Scrub;

/// Twice the longest interval between listings. A disk that hangs says nothing, so its word must lapse.
const LISTING_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Scrubbed {
    pub listed_at: Option<Duration>,
    /// How long the disk needs to read what is in doubt, as it last said.
    pub seconds_left: Option<u64>,
}

impl Scrubbed {
    pub fn at(&self, now: Duration) -> Scrub {
        match self.seconds_left {
            _ if self.listed_at.is_none_or(|at| now > at + LISTING_TIMEOUT) => Scrub::Unlisted,
            Some(seconds_left) => Scrub::Reading { seconds_left },
            None => Scrub::Verified,
        }
    }
}
