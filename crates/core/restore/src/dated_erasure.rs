//! An erasure in terms that hold in any history, for reports that are in none of the restored group's segments.

use directory::Erasure;
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};
use types::Ending;
use wire::SessionId;

use crate::Found;
use server::state::{State, foreign_erasure::ForeignErasure};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DatedErasure {
    pub(crate) session: SessionId,
    /// In the numbers of the history that was asked for it.
    below: u64,
    /// When it was first asked for, as a position and as a date.
    at: GroupTime,
    date: WallTime,
    /// As in [`directory::Asked`].
    all_before: GroupTime,
    /// It is known to have taken every report that the vehicle had.
    is_whole: bool,
    /// As in [`directory::Asked`]. With it, nothing is guessed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    until: Option<WallTime>,
    /// The numbers of an earlier erasure that it takes in, which that date does not bound.
    #[serde(default)]
    earlier_below: u64,
}

fn first_asked_at(erasure: &Erasure) -> GroupTime {
    match erasure.asked.at {
        GroupTime(0) => erasure.at,
        at => at,
    }
}

/// Leaves out those that a restore has put into its own numbers, since it gave them no date.
pub(crate) fn dated_in(state: &State) -> impl Iterator<Item = &Erasure> {
    let is_translated =
        |it: &Erasure| it.below > 0 && it.asked == ForeignErasure::as_asked(it.below);
    (state.manifest.erasures.all().iter()).filter(move |it| !is_translated(it))
}

impl DatedErasure {
    pub(crate) fn all_in(state: &State) -> impl Iterator<Item = Self> {
        dated_in(state).map(|it| Self::new(it, state.calendar.date_of(first_asked_at(it)), false))
    }

    /// Those in an operator's list of endings, which may be later than every source.
    pub fn all_among(endings: &[Ending]) -> impl Iterator<Item = Self> {
        let erased = endings.iter().filter_map(|it| it.erased);
        erased.map(|it| Self::new(&it.erasure, it.date, it.is_whole))
    }

    fn new(erasure: &Erasure, date: WallTime, is_whole: bool) -> Self {
        Self {
            session: erasure.session,
            below: erasure.below.max(erasure.asked.below),
            at: first_asked_at(erasure),
            date,
            all_before: erasure.asked.all_before,
            is_whole,
            until: erasure.asked.until,
            earlier_below: if erasure.takes_in_more() {
                erasure.below
            } else {
                0
            },
        }
    }

    pub(crate) fn is(&self, erasure: &Erasure) -> bool {
        self.at == first_asked_at(erasure)
    }

    /// It never means a report that came after it by both measures. Of the others it means those with its numbers.
    /// If it has no date, the report's history had only `shared_reports` in common with the group's, and it took them
    /// all, then it was for all of the vehicle's.
    pub(crate) fn means(&self, report: Found, shared_reports: Option<u64>) -> bool {
        let came_first = report.position <= self.at || report.received <= self.date;
        if let Some(until) = self.until {
            return report.received < until
                && (report.seq < self.below || report.position <= self.at)
                || came_first && report.seq < self.earlier_below;
        }
        let is_for_all = self.is_whole || shared_reports.is_some_and(|it| it <= self.below);
        report.position < self.all_before || came_first && (report.seq < self.below || is_for_all)
    }
}
