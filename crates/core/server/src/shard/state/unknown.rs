//! Lost spans: where any session may have had reports that its shard never knew of, since that went on from a backup or
//! from a cold copy. See journal/lost-spans.md.

use std::ops::Range;

use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};

use super::State;

/// From a backup or a cold copy until the shard went on from it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Unknown {
    /// Those of the lost flush that stands for the reports. A restore in place makes none, so its span has only dates.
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

impl State {
    pub fn lost_spans(&self) -> impl Iterator<Item = Unknown> {
        let restored_at = self.ledger.copy.map(|it| it.until);
        // A return to a copy is always a blackout. Nothing says which, since snapshots may run and stop before a restore.
        let blackouts = (self.calendar.blackouts().iter())
            .filter(move |it| it.start > GroupTime(0) && Some(it.start) <= restored_at)
            .map(|it| self.span_of_dates(it.clone()));
        let last = restored_at.and_then(|at| self.span_before_a_restore_at(at));
        self.unknown.iter().cloned().chain(blackouts).chain(last)
    }

    /// The history that is lost may have run until the restore, or the clocks have been slow until then. `None` if the
    /// log only began there.
    fn span_before_a_restore_at(&self, at: GroupTime) -> Option<Unknown> {
        let last = self
            .calendar
            .blackouts()
            .iter()
            .rfind(|it| it.start <= at)?;
        let had_begun = last.start > GroupTime(0) || last.end < at;
        had_begun.then(|| self.span_of_dates(last.start..last.end.max(at)))
    }

    /// For a site that a restore has lost, and that has been added again: all the time before its new log began.
    pub fn span_before_the_log(&self) -> Option<Unknown> {
        Some(self.span_of_dates(self.calendar.blackouts().first()?.clone()))
    }

    fn span_of_dates(&self, Range { start, end }: Range<GroupTime>) -> Unknown {
        Unknown {
            positions: end..end,
            overrun: self.calendar.date_of(start)..self.calendar.date_of(end),
        }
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
