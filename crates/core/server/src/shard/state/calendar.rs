//! How a shard's positions relate to dates, and to time that has really passed.
//!
//! A report's *position* is the group time of its entry, and never falls along the log. Its *date* is
//! that plus an offset, which steps whenever wall clocks turn out to disagree with group time.

use std::{ops::Range, time::Duration};

use directory::Retention;
use keys::{ClockOffset, GroupTime, WallTime};
use serde::{Deserialize, Serialize};

use crate::Refusal;

/// Clocks that drift by 50 parts in a million take a step every 80 minutes, so this is ten years of them, in 1 MiB.
/// Past it the oldest two become one, in the way that makes a reader start earlier and a report expire later.
const MAX_STEPS: usize = 1 << 16;
/// Likewise. A healthy group has none.
const MAX_BLACKOUTS: usize = 256;

/// A date that has come both by the clocks and by the time for which the group has run. What lapses asks for one of these.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SureDate(pub(in crate::shard) WallTime);

impl SureDate {
    pub fn is_before(self, deadline: WallTime) -> bool {
        self.0 < deadline
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Calendar {
    /// Each offset after the first, which is 0, with the position of the first entry to have it.
    steps: Vec<(GroupTime, ClockOffset)>,
    /// Spans of group time that nobody measured: each leads up to the first entry of an era.
    blackouts: Vec<Range<GroupTime>>,
    /// The ends of those that a leader did measure, as when the eras of a new group are joined.
    #[serde(with = "directory::since_v3")]
    measured: Vec<GroupTime>,
}

impl Calendar {
    /// That of the latest entry.
    pub fn offset(&self) -> ClockOffset {
        self.steps
            .last()
            .map(|&(_, offset)| offset)
            .unwrap_or_default()
    }

    pub fn add_entry(&mut self, position: GroupTime, offset: ClockOffset) {
        if offset != self.offset() {
            self.steps.push((position, offset));
        }
        if self.steps.len() > MAX_STEPS {
            let (_, second) = self.steps.remove(1);
            self.steps[0].1 = self.steps[0].1.max(second);
        }
    }

    pub fn add_blackout(&mut self, mut span: Range<GroupTime>) {
        span.start = self
            .blackouts
            .last()
            .map_or(span.start, |last| last.end.max(span.start));
        if !span.is_empty() {
            self.blackouts.push(span);
        }
        if self.blackouts.len() > MAX_BLACKOUTS {
            self.blackouts[0].end = self.blackouts.remove(1).end;
        }
    }

    /// For the blackout that has just been added.
    pub fn note_as_measured(&mut self, end: GroupTime) {
        self.measured.push(end);
        // The first may be several that have been joined.
        let later = self.blackouts.iter().skip(1);
        self.measured
            .retain(|end| later.clone().any(|it| it.end == *end));
    }

    /// Those after the first entry in which, for all that is known, no server ran.
    pub fn unmeasured_blackouts(&self) -> impl Iterator<Item = &Range<GroupTime>> {
        let blackouts = self.blackouts.iter();
        blackouts.filter(|it| it.start > GroupTime(0) && !self.measured.contains(&it.end))
    }

    pub fn forget_after(&mut self, position: GroupTime) {
        self.steps.retain(|it| it.0 <= position);
        self.blackouts.retain(|it| it.end <= position);
        self.measured.retain(|end| *end <= position);
    }

    /// Oldest first. The first is from position 0 to the first entry of the root's log.
    pub fn blackouts(&self) -> &[Range<GroupTime>] {
        &self.blackouts
    }

    /// The first position after the start of a blackout that only one of two logs has had.
    pub fn parting(&self, other: &Self) -> Option<GroupTime> {
        let only_in = |ours: &Self, theirs: &Self| {
            // The oldest are joined, so only their end can be compared.
            let joined = theirs.blackouts.first().map(|it| it.end);
            let is_theirs =
                |end| Some(end) <= joined || theirs.blackouts.iter().any(|it| it.end == end);
            let first = ours.blackouts.iter().find(|it| !is_theirs(it.end))?;
            Some(GroupTime(first.start.0 + 1))
        };
        only_in(self, other)
            .into_iter()
            .chain(only_in(other, self))
            .min()
    }

    /// Where the era of the entry at `position` began. `None` if that is so long ago that eras have been joined.
    pub fn era_at(&self, position: GroupTime) -> Option<GroupTime> {
        let begun = self.blackouts.partition_point(|it| it.start < position);
        let began = self.blackouts[..begun].last().map(|it| it.end);
        (begun > 1 || self.blackouts.len() < MAX_BLACKOUTS).then(|| began.unwrap_or_default())
    }

    pub fn date_of(&self, position: GroupTime) -> WallTime {
        self.offset_at(position).date_at(position)
    }

    /// From the least date within `positions` to the greatest. If the clocks stepped, those need not be at its ends.
    pub fn dates_of(&self, positions: Range<GroupTime>) -> Range<WallTime> {
        let passed = self.steps.partition_point(|it| it.0 <= positions.start);
        let steps = self.steps[passed..]
            .iter()
            .take_while(|it| it.0 <= positions.end);
        let around_steps = steps.flat_map(|&(at, offset)| {
            // Group time may leap in a blackout, so the earlier offset says nothing of that.
            let blackout = self.blackouts.iter().find(|it| it.end == at);
            let last = blackout.map_or(at, |it| it.start.max(positions.start));
            [
                self.offset_at(GroupTime(at.0 - 1)).date_at(last),
                offset.date_at(at),
            ]
        });
        let first = self.date_of(positions.start);
        (around_steps.chain([self.date_of(positions.end)]))
            .fold(first..first, |all, it| all.start.min(it)..all.end.max(it))
    }

    pub fn offset_at(&self, position: GroupTime) -> ClockOffset {
        let taken = self.steps.partition_point(|(from, _)| *from <= position);
        let step = self.steps[..taken].last();
        step.map(|&(_, offset)| offset).unwrap_or_default()
    }

    /// The first position, from `earliest` on, at which a report can be dated `date` or later.
    pub fn first_dated(&self, date: WallTime, earliest: GroupTime) -> GroupTime {
        let first_in = |(span, offset): (Range<GroupTime>, ClockOffset)| {
            Some(offset.time_at(date).max(span.start).max(earliest))
                .filter(|first| *first <= span.end)
        };
        self.spans()
            .find_map(first_in)
            .expect("the last span has no end")
    }

    /// The shortest run of positions that holds every report dated within `dates`. If dates have stepped, it may hold
    /// others too.
    pub fn dated_within(&self, dates: Range<WallTime>) -> Range<GroupTime> {
        self.runs(dates)
            .reduce(|first, last| first.start..last.end)
            .unwrap_or_default()
    }

    /// The first unbroken run of positions beyond `after` whose dates are within `dates`.
    pub fn next_run(&self, dates: Range<WallTime>, after: GroupTime) -> Option<Range<GroupTime>> {
        let mut runs = self.runs(dates).filter(|run| run.end > after);
        let mut run = runs.next()?;
        while let Some(next) = runs.next().filter(|next| next.start <= run.end) {
            run.end = run.end.max(next.end);
        }
        Some(run)
    }

    fn runs(&self, dates: Range<WallTime>) -> impl Iterator<Item = Range<GroupTime>> {
        let runs = self.spans().enumerate().map(move |(nth, (span, offset))| {
            let start = offset.time_at(dates.start).max(span.start);
            // The first step stands for all that were forgotten, and has the greatest of their offsets.
            match nth == 1 && self.steps.len() == MAX_STEPS {
                true => start..span.end,
                false => start..offset.time_at(dates.end).min(span.end),
            }
        });
        runs.filter(|run| !run.is_empty())
    }

    /// If steps have been forgotten, the date before which [`Self::dated_within`] may give far too long a run.
    fn exact_from(&self) -> WallTime {
        match self.steps[..] {
            [(_, greatest), (end, _), ..] if self.steps.len() == MAX_STEPS => greatest.date_at(end),
            _ => WallTime(0),
        }
    }

    /// Refuses a span that begins or ends where steps have been forgotten. 0 stands for the oldest report.
    pub fn check_exact(&self, since: WallTime, until: WallTime) -> Result<(), Refusal> {
        let before = self.exact_from();
        match [since, until]
            .iter()
            .any(|it| (1..before.0).contains(&it.0))
        {
            true => Err(Refusal::DatesForgotten { before }),
            false => Ok(()),
        }
    }

    /// The position before which reports are old by both measures, so that no one kind of wrong clock
    /// can hurry them. `retention` may come from an era that is ahead of our own `now`.
    pub fn expire_before(&self, retention: &Retention, now: GroupTime) -> GroupTime {
        let age = Duration::from_secs(retention.age_s);
        self.measured_back(now.min(retention.expire_before + age), age)
            .min(self.dated_before(retention.dated_before))
    }

    /// The position since which the group had run for `age` at `now`. A cold start with fast clocks looks
    /// just like a long blackout, so blackouts age nothing.
    pub fn measured_back(&self, now: GroupTime, age: Duration) -> GroupTime {
        let past = self
            .blackouts
            .iter()
            .rev()
            .filter(|blackout| blackout.start < now);
        past.fold(now - age, |position, blackout| {
            match blackout.end.min(now) {
                end if position < end => position - end.since(blackout.start),
                _ => position,
            }
        })
    }

    /// The inverse of [`Self::measured_back`], as far as blackouts are known.
    pub fn measured_on(&self, from: GroupTime, age: Duration) -> GroupTime {
        let later = self.blackouts.iter().filter(|it| from < it.end);
        later.fold(from + age, |position, blackout| {
            match blackout.start.max(from) {
                start if start < position => position + blackout.end.since(start),
                _ => position,
            }
        })
    }

    /// The least that the date can be at the end of `positions`, if the clocks were right at any one of them.
    pub fn least_date(&self, positions: Range<GroupTime>) -> WallTime {
        let Range { start, end } = positions;
        let start = start.min(end);
        let taken = |by| self.steps.partition_point(|it| it.0 <= by);
        let steps = self.steps[taken(start)..taken(end)].iter().rev().copied();
        let mut blackouts = (self.blackouts.iter().rev().filter(|it| it.start < end)).peekable();
        let mut unmeasured = Duration::ZERO;
        let dates = (steps.chain([(start, self.offset_at(start))])).map(|(from, offset)| {
            while let Some(blackout) = blackouts.next_if(|it| from < it.end) {
                unmeasured += blackout.end.min(end).since(blackout.start);
            }
            offset.date_at(end - unmeasured)
        });
        dates.min().expect("there is at least one")
    }

    /// The position of the first entry of the root's log.
    pub fn first_entry(&self) -> GroupTime {
        let before_it = self.blackouts.first().filter(|it| it.start == GroupTime(0));
        before_it.map_or(GroupTime(0), |it| it.end)
    }

    /// The first position at which the group ran and its clocks showed `date`, or at which they will.
    pub fn first_shown(&self, date: WallTime) -> Option<GroupTime> {
        let runs = self.runs(date..WallTime(date.0.saturating_add(1)));
        let is_in_a_blackout = |at: &GroupTime| self.blackouts.iter().any(|it| it.contains(at));
        runs.map(|it| it.start).find(|it| !is_in_a_blackout(it))
    }

    /// Where a date that the clocks never showed belongs: in the last blackout that had it, or else at their last leap over it.
    pub fn last_passed(&self, date: WallTime) -> GroupTime {
        let in_a_blackout = self.runs(date..WallTime(date.0.saturating_add(1))).last();
        in_a_blackout.map_or_else(|| self.dated_before(date), |it| it.start)
    }

    /// Just after the last position that is dated before `date`. Reports before it are older still,
    /// whatever their dates say, so those dated in the future hold nothing up.
    fn dated_before(&self, date: WallTime) -> GroupTime {
        let ends = self
            .spans()
            .map(|(span, offset)| span.start..offset.time_at(date).min(span.end));
        ends.filter(|old| !old.is_empty())
            .map(|old| old.end)
            .max()
            .unwrap_or_default()
    }

    /// The positions that each offset applies to, in order.
    fn spans(&self) -> impl Iterator<Item = (Range<GroupTime>, ClockOffset)> {
        let starts = [Default::default()]
            .into_iter()
            .chain(self.steps.iter().copied());
        let ends = self
            .steps
            .iter()
            .map(|&(from, _)| from)
            .chain([GroupTime(u64::MAX)]);
        starts
            .zip(ends)
            .map(|((start, offset), end)| (start..end, offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AGE_S: u64 = 10;

    fn expire_before(calendar: &Calendar, time: u64, date: u64) -> u64 {
        let (expire_before, dated_before) = (
            GroupTime(time - AGE_S * 1000),
            WallTime(date - AGE_S * 1000),
        );
        calendar
            .expire_before(
                &Retention {
                    age_s: AGE_S,
                    expire_before,
                    dated_before,
                },
                GroupTime(time),
            )
            .0
    }

    /// The group stops at 100 s, starts at once with clocks 900 s fast, and they are mended 5 s later.
    fn started_fast() -> Calendar {
        let mut calendar = Calendar::default();
        calendar.add_blackout(GroupTime(100_000)..GroupTime(1_000_000));
        calendar.add_entry(GroupTime(1_005_000), ClockOffset(-900_000));
        calendar
    }

    #[test]
    fn a_start_with_fast_clocks_neither_hurries_reports_nor_keeps_later_ones_too_long() {
        assert_eq!(expire_before(&started_fast(), 1_004_000, 1_004_000), 94_000);
        assert_eq!(
            expire_before(&started_fast(), 1_016_000, 116_000),
            1_006_000
        );
    }

    #[test]
    fn no_date_has_surely_come_until_the_group_has_run_for_that_long() {
        let least = |calendar: &Calendar, from, now| {
            (calendar.least_date(GroupTime(from)..GroupTime(now))).0
        };
        // The blackout counts for nothing, except since it ended.
        assert_eq!(least(&started_fast(), 90_000, 1_004_000), 104_000);
        assert_eq!(least(&started_fast(), 1_001_000, 1_004_000), 1_004_000);
        assert_eq!(least(&started_fast(), 90_000, 1_010_000), 110_000);
        assert_eq!(least(&started_fast(), 1_001_000, 1_010_000), 110_000);

        // Clocks that are fast, then slow, and then right.
        let mut calendar = Calendar::default();
        for (at, offset) in [(20_000, 500_000), (30_000, -9_000), (40_000, 0)] {
            calendar.add_entry(GroupTime(at), ClockOffset(offset));
        }
        assert_eq!(least(&calendar, 10_000, 25_000), 25_000);
        assert_eq!(least(&calendar, 10_000, 50_000), 41_000);
        assert_eq!(least(&calendar, 40_000, 50_000), 50_000);
    }

    #[test]
    fn a_span_of_running_time_is_the_same_from_either_end() {
        let (calendar, age) = (started_fast(), Duration::from_secs(AGE_S));
        for (from, until) in [
            (80_000, 90_000),
            (95_000, 1_005_000),
            (1_001_000, 1_011_000),
        ] {
            assert_eq!(calendar.measured_on(GroupTime(from), age).0, until);
            assert_eq!(calendar.measured_back(GroupTime(until), age).0, from);
        }
    }

    #[test]
    fn a_leap_of_group_time_hurries_nothing() {
        assert_eq!(
            expire_before(&Calendar::default(), 1_000_000, 100_000),
            90_000
        );
    }

    #[test]
    fn a_date_that_came_twice_is_found_at_its_first_coming() {
        let first = |date, earliest| {
            started_fast()
                .first_dated(WallTime(date), GroupTime(earliest))
                .0
        };
        assert_eq!([first(50_000, 0), first(1_002_000, 0)], [50_000, 1_002_000]);
        assert_eq!(
            [first(1_002_000, 1_006_000), first(1_006_000, 0)],
            [1_902_000, 1_906_000]
        );
    }

    #[test]
    fn a_span_of_dates_covers_every_time_that_it_came_and_no_leap_over_it() {
        let within = |since, until| {
            let run = started_fast().dated_within(WallTime(since)..WallTime(until));
            run.start.0..run.end.0
        };
        assert_eq!(within(1_002_000, 1_003_000), 1_002_000..1_903_000);
        assert_eq!(within(1_006_000, 1_007_000), 1_906_000..1_907_000);
        assert_eq!(within(50_000, 60_000), 50_000..60_000);
        assert!(within(60_000, 60_000).is_empty());
    }

    #[test]
    fn a_run_of_dates_ends_where_the_clocks_stepped() {
        let dates = WallTime(1_002_000)..WallTime(1_006_000);
        let run_after = |after| started_fast().next_run(dates.clone(), GroupTime(after));
        let runs = [0, 1_005_000, 1_906_000].map(|it| run_after(it).map(|it| it.start.0..it.end.0));
        assert_eq!(
            runs,
            [Some(1_002_000..1_005_000), Some(1_902_000..1_906_000), None]
        );
    }

    #[test]
    fn a_span_of_dates_is_still_exact_after_five_years_of_drifting_clocks() {
        let mut calendar = Calendar::default();
        for nth in 1..32_000 {
            calendar.add_entry(GroupTime(nth * 5_000_000), ClockOffset(nth as i64 * 250));
        }
        let date = calendar.date_of(GroupTime(7_000_000));

        assert_eq!((date.0, calendar.exact_from().0), (7_000_250, 0));
        let run = calendar.dated_within(date..WallTime(date.0 + 1));
        assert_eq!(run.start.0..run.end.0, 7_000_000..7_000_001);
    }

    #[test]
    fn a_span_of_dates_is_exact_or_refused_once_steps_have_been_forgotten() {
        let mut calendar = Calendar::default();
        let step = |nth: u64| (GroupTime(nth * 1000), ClockOffset(nth as i64 * 10));
        for (position, offset) in (1..MAX_STEPS as u64 + 50).map(step) {
            calendar.add_entry(position, offset);
        }

        for (nth, (from, offset)) in (1..100).map(|nth| (nth, step(nth))) {
            let position = GroupTime(from.0 + 500);
            let date = offset.date_at(position);
            let after = WallTime(date.0 + 1);
            let checked = [
                (date, after),
                (WallTime(0), after),
                (date, WallTime(u64::MAX)),
            ]
            .map(|(since, until)| calendar.check_exact(since, until).is_ok());
            assert_eq!(checked, [nth > 50; 3], "step {nth}");
            if nth > 50 {
                let run = calendar.dated_within(date..after);
                assert_eq!(run, position..GroupTime(position.0 + 1));
            }
        }
    }

    #[test]
    fn a_calendar_that_has_overflowed_errs_towards_starting_early() {
        let mut calendar = Calendar::default();
        let steps = (1..=MAX_STEPS as u64 + 256)
            .map(|nth| (GroupTime(nth * 1000), ClockOffset(nth as i64 % 7 * 300)));
        steps
            .clone()
            .for_each(|(position, offset)| calendar.add_entry(position, offset));

        assert_eq!(calendar.steps.len(), MAX_STEPS);
        assert!((257_000..260_000).contains(&calendar.exact_from().0));
        for (position, offset) in steps.take(512) {
            assert!(calendar.first_dated(offset.date_at(position), GroupTime(0)) <= position);
            let date = offset.date_at(position);
            assert!(
                calendar
                    .dated_within(date..WallTime(date.0 + 1))
                    .contains(&position)
            );
        }
    }

    /// Bugs 1105 and 1113.
    #[test]
    fn the_dates_of_some_positions_cover_both_sides_of_a_step_back() {
        let dates = started_fast().dates_of(GroupTime(1_002_000)..GroupTime(1_008_000));
        assert_eq!(dates, WallTime(105_000)..WallTime(1_005_000));
    }
}
