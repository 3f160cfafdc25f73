//! The steps that the group's date has taken, as the control group saw them.
//!
//! A shard logs a step with its next entry. If those entries are lost, only this says which dates their reports had.

use std::{ops::Range, time::Duration};

use keys::{ClockOffset, GroupTime, WallTime};
use serde::{Deserialize, Serialize};

/// Wall clocks that are this close count as agreeing, and each step costs a new directory.
const LEAST_STEP: Duration = Duration::from_secs(1);
/// A server hears of a step at its next check-in, or keeps its offset while it cannot check in.
const HEARD_WITHIN: Duration = Duration::from_secs(10);
/// Past it the oldest two become one, which covers the dates of both.
const MAX_STEPS: usize = 16;

/// Oldest first. Before the first, the offset is 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockSteps(Vec<Step>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Step {
    at: GroupTime,
    least: ClockOffset,
    greatest: ClockOffset,
}

impl ClockSteps {
    /// For the offset on which most clocks agree at `time`.
    pub fn note(&mut self, time: GroupTime, offset: ClockOffset) {
        let last = self.0.last().copied().unwrap_or_default();
        if last.least.distance(offset) > LEAST_STEP {
            self.0.push(Step {
                at: time.max(last.at),
                least: offset,
                greatest: offset,
            });
        }
        while self.0.len() > MAX_STEPS {
            let (second, first) = (self.0.remove(1), &mut self.0[0]);
            first.least = first.least.min(second.least);
            first.greatest = first.greatest.max(second.greatest);
        }
    }

    /// Whether `other` is this list, or what it was earlier.
    pub fn includes(&self, other: &Self) -> bool {
        let is_folded = |last: &Step| {
            (self.0.first().zip(self.0.get(1))).is_some_and(|(first, second)| {
                (first.at..second.at).contains(&last.at)
                    && (first.least..=first.greatest).contains(&last.least)
                    && self.0.len() == MAX_STEPS
            })
        };
        (other.0.iter()).all(|it| self.0.contains(it) || is_folded(it))
    }

    /// Keeps in `lists` the latest of each history. An earlier one would have a spell of wrong clocks go on for ever.
    pub fn add_to(&self, lists: &mut Vec<Self>) {
        if !lists.iter().any(|it| it.includes(self)) {
            lists.retain(|it| !self.includes(it));
            lists.push(self.clone());
        }
    }

    /// The group's time at a `date` that came after every step.
    pub fn time_at(&self, date: WallTime) -> GroupTime {
        let last = self.0.last().copied().unwrap_or_default();
        last.least
            .time_at(date)
            .max(GroupTime(last.at.0.saturating_add(1)))
    }

    /// The dates that reports at `positions` may have had, apart from those that are `known`.
    pub fn other_dates_of(
        &self,
        positions: Range<GroupTime>,
        known: Range<WallTime>,
    ) -> Vec<Range<WallTime>> {
        let steps = self.0.iter().copied().take(MAX_STEPS);
        let ends = steps.clone().map(|it| it.at + HEARD_WITHIN);
        let steps = [Step::default()].into_iter().chain(steps);
        let dates = (steps.zip(ends.chain([positions.end]))).filter_map(|(step, end)| {
            let (start, end) = (step.at.max(positions.start), end.min(positions.end));
            (start < end).then(|| step.least.date_at(start)..step.greatest.date_at(end))
        });
        let is_other = |it: &Range<WallTime>| {
            known.start.since(it.start).max(it.end.since(known.end)) > LEAST_STEP
        };
        let has_stepped = self
            .0
            .iter()
            .any(|it| it.at < positions.end && positions.start < it.at + HEARD_WITHIN);
        dates.filter(|it| has_stepped && is_other(it)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn listing(steps: &[(u64, i64)]) -> ClockSteps {
        let mut list = ClockSteps::default();
        (steps.iter()).for_each(|&(at, offset)| list.note(GroupTime(at), ClockOffset(offset)));
        list
    }

    /// Bug 1647.
    #[test]
    fn each_history_keeps_its_own_steps_and_none_its_earlier_lists() {
        let early = listing(&[(10, 5000)]);
        let [lost, kept] = [9000, 0].map(|it| listing(&[(10, 5000), (20, it)]));
        let mut lists = Vec::new();
        for it in [&early, &lost, &kept, &early, &lost] {
            it.add_to(&mut lists);
        }
        assert_eq!(lists, [lost, kept]);
    }

    /// Bug 1647.
    #[test]
    fn a_step_just_before_a_logs_last_entry_may_not_be_in_it() {
        let steps = listing(&[(10, 900_000), (99_000, 0)]);
        let known = WallTime(1_000_000)..WallTime(1_050_000);
        let dates = steps.other_dates_of(GroupTime(100_000)..GroupTime(150_000), known);
        assert_eq!(dates, [WallTime(100_000)..WallTime(150_000)]);
    }

    #[test]
    fn a_spell_of_wrong_clocks_keeps_its_dates_however_many_steps_follow() {
        let (mut steps, at) = (ClockSteps::default(), |it: u64| GroupTime(it * 100_000));
        steps.note(at(1), ClockOffset(9_000_000));
        for nth in 2..50 {
            steps.note(at(nth), ClockOffset(nth as i64 % 2 * 2000));
            let dates = steps.other_dates_of(at(0)..at(50), WallTime(0)..WallTime(at(50).0));
            assert!(dates.iter().any(|it| it.contains(&WallTime(9_150_000))));
            assert!(steps.0.len() <= MAX_STEPS);
        }
        let known = WallTime(at(50).0)..WallTime(at(51).0);
        assert_eq!(steps.other_dates_of(at(50)..at(51), known), []);
    }
}
