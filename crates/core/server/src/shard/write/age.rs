//! The one test of age, for all that a leader forgets, ends for good or renews.
//!
//! Most clocks may be wrong for a while, and group time leaps with them in a blackout. So a date may refuse what has
//! expired, but nothing is old until the group has also run for that long. See journal/nothing-rests-on-a-date-alone.md.

use std::{ops::Range, time::Duration};

use keys::{GroupTime, WallTime};
use types::mail::{MAX_CLOCK_LEAD, MAX_LIFE};

use super::leader::LeaderView;
use crate::shard::state::calendar::SureDate;

/// No command expires, and no mark of one lapses, further than this from the date on which it is logged.
pub(super) const LONGEST_LIFE: Duration = MAX_LIFE.saturating_add(MAX_CLOCK_LEAD);
/// More than a leader's date differs from its calendar's while the clocks are right.
const DATE_SLACK_MS: u64 = 1000;

impl LeaderView<'_> {
    /// Whether the group has run for longer than `age` since `position`.
    pub(super) fn has_run_for(&self, age: Duration, position: GroupTime) -> bool {
        position < self.state.calendar.measured_back(self.measured_until, age)
    }

    /// Whether a deadline that was set at `position` has passed, and the group has run for as long as it was away then.
    pub(super) fn has_outlived(&self, deadline: WallTime, position: GroupTime) -> bool {
        let life = || deadline.since(self.state.calendar.date_of(position));
        deadline <= self.date
            && self.has_run_for(
                life().saturating_sub(Duration::from_millis(DATE_SLACK_MS)),
                position,
            )
    }

    /// The date that has surely come, for any deadline of a command whose position is unknown. One that was set before
    /// [`LONGEST_LIFE`] has passed by running time.
    pub(super) fn sure_date(&self) -> SureDate {
        *self.sure_date.get_or_init(|| {
            let positions = self.start_of_last(LONGEST_LIFE)..self.measured_until;
            let least = self.state.calendar.least_date(positions);
            SureDate(WallTime(least.0.saturating_add(DATE_SLACK_MS)).min(self.date))
        })
    }

    /// Whether the clocks have passed `deadline` since `position`, which is within [`LONGEST_LIFE`] of it.
    pub(super) fn has_passed_since(&self, deadline: WallTime, position: GroupTime) -> bool {
        let latest_since = |from: GroupTime| {
            let positions = from.min(self.measured_until)..self.measured_until;
            self.state.calendar.dates_of(positions).end
        };
        // That is seldom so of any position, which is found out once for all of a sweep's mailboxes.
        let latest =
            (self.latest_date).get_or_init(|| latest_since(self.start_of_last(LONGEST_LIFE)));
        deadline <= *latest && deadline <= latest_since(position)
    }

    /// Includes the date of all that has happened within `age`, by the clocks or by running time.
    pub(super) fn dates_within(&self, age: Duration) -> Range<WallTime> {
        let shown = (self.state.calendar).dates_of(self.start_of_last(age)..self.measured_until);
        let first = (shown.start.0).min(self.date.0.saturating_sub(age.as_millis() as u64));
        let last = shown.end.max(self.date).0;
        WallTime(first.saturating_sub(DATE_SLACK_MS))..WallTime(last.saturating_add(DATE_SLACK_MS))
    }

    /// Whether a command that was `issued` then is surely newer than one from `other`, which only fast clocks can have taken.
    /// The clocks may be slow now instead, so it must have a date that they have only just come to for the first time.
    pub(super) fn outdates_a_misdated(&self, issued: WallTime, other: WallTime) -> bool {
        let is_recent = |shown: GroupTime| shown + MAX_CLOCK_LEAD >= self.measured_until;
        other.since(self.date) > MAX_CLOCK_LEAD
            && (self.state.calendar.first_shown(issued)).is_some_and(is_recent)
    }

    fn start_of_last(&self, age: Duration) -> GroupTime {
        let calendar = &self.state.calendar;
        (calendar.measured_back(self.measured_until, age)).max(calendar.first_entry())
    }
}
