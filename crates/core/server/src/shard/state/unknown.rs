//! Where any session may have had reports that its shard never knew of, since that went on from a backup.

use std::ops::Range;

use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};

/// From a backup until the shard went on from it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Unknown {
    pub positions: Range<GroupTime>,
    /// The dates that come after those. A restore from the archive is dated by the operator's clock, which may be slow.
    /// So the loss runs on to the date of the new servers' first entry.
    pub overrun: Range<WallTime>,
}

impl Unknown {
    const NOT_YET: WallTime = WallTime(u64::MAX);

    /// For positions that end at a time which a running server has given.
    pub fn exactly(positions: Range<GroupTime>) -> Self {
        let overrun = WallTime(0)..WallTime(0);
        Self { positions, overrun }
    }

    /// For positions that end at `date`, when no server was running.
    pub fn at_least(positions: Range<GroupTime>, date: WallTime) -> Self {
        let overrun = date..Self::NOT_YET;
        Self { positions, overrun }
    }

    /// A later step of the clocks counts too, or a start with fast ones would have new reports refused long after they
    /// were mended. But a step to before the restore mends nothing, and nor does running on from there.
    pub fn add_entry(&mut self, date: WallTime, is_step: bool) {
        if !self.has_ended() || is_step && self.overrun.contains(&date) {
            self.overrun.end = date;
        }
    }

    pub fn has_ended(&self) -> bool {
        self.overrun.end != Self::NOT_YET
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_overrun_shrinks_when_fast_clocks_are_mended_but_not_when_clocks_fall_behind_the_restore()
    {
        let mut span = Unknown::at_least(GroupTime(0)..GroupTime(100), WallTime(100));
        let mut end_after = |date, is_step| {
            span.add_entry(WallTime(date), is_step);
            span.overrun.end.0
        };
        assert_eq!(end_after(900, false), 900);
        assert_eq!(end_after(200, true), 200);
        assert_eq!(end_after(50, true), 200);
        assert_eq!(end_after(150, false), 200);
        assert_eq!(end_after(400, true), 200);
    }

    /// The true date is 1,000 at a restore whose clock says 100. The new servers start right, and are later set back.
    #[test]
    #[should_panic(expected = "a lost report's date is outside the span")]
    fn known_issue_341_clocks_that_are_wrongly_set_back_leave_the_overrun_whole() {
        let mut span = Unknown::at_least(GroupTime(0)..GroupTime(100), WallTime(100));
        span.add_entry(WallTime(1_010), false);
        span.add_entry(WallTime(200), true);
        span.add_entry(WallTime(1_030), true);
        assert!(
            span.overrun.contains(&WallTime(900)),
            "a lost report's date is outside the span"
        );
    }
}
