//! Moments that every server agrees on.

use std::time::Duration;

use crate::context::Context;

const SECOND: Duration = Duration::from_secs(1);

/// So many moments a second, evenly spaced in group time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rate(pub u32);

impl Rate {
    pub const fn every(interval: Duration) -> Self {
        Self((SECOND.as_nanos() / interval.as_nanos()) as u32)
    }

    pub fn interval(self) -> Duration {
        SECOND / self.0
    }

    /// The next time that is `offset` after one of them.
    pub fn next(self, offset: Duration, cx: &Context) -> Duration {
        let time = cx.stamp().map_or(cx.now, |stamp| stamp.since_1970());
        let (second, rate) = (SECOND.as_nanos() as u64, u64::from(self.0));
        let past = u64::from((time + SECOND - offset).subsec_nanos()) * rate % second;
        cx.now + Duration::from_nanos((second - past).div_ceil(rate))
    }
}
