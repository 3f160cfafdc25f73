//! An erasure that another history of a shard made. Since they parted, the two have given the same numbers to different
//! reports, so it goes by its date.

use directory::Erasure;
use keys::{GroupTime, WallTime};

use super::{State, mail_erasure::MailBound};

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ForeignErasure {
    pub erasure: Erasure,
    /// It means nothing that is dated this or later.
    pub before: WallTime,
    /// Nor anything from here on, whatever that history's clocks said, since it had been given up by then.
    pub lost_at: GroupTime,
    pub reach: Reach,
}

/// Whether it also means earlier reports that only our history has.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reach {
    OnlyItsNumbers,
    All,
    /// It does if it took all that the two had when they parted, at this position.
    AllIfWholeAt(GroupTime),
}

impl ForeignErasure {
    /// `None` if `ours` has made or repeated it.
    pub fn new(erasure: Erasure, date: WallTime, reach: Reach, ours: &State) -> Option<Self> {
        let is_it = |it: &Erasure| {
            it.asked == erasure.asked
                && it.mail_before >= erasure.mail_before
                && (it.asked != Default::default() || it.below >= erasure.below)
        };
        (!ours.manifest.erasures.of(erasure.session).any(is_it)).then_some(Self {
            erasure,
            before: WallTime(date.0.saturating_add(1)),
            lost_at: GroupTime(u64::MAX),
            reach,
        })
    }

    /// `parted_at` is given if `ours` may have gone on first. `count` is of a session's reports in `theirs`.
    pub fn all_of(
        theirs: &State,
        count: impl Fn(wire::SessionId) -> u64,
        ours: &State,
        parted_at: Option<GroupTime>,
    ) -> Vec<Self> {
        let is_later = ours.ledger.unsafe_recoveries() > theirs.ledger.unsafe_recoveries();
        let mut cuts = ours.manifest.cuts.iter().filter(|_| is_later);
        let cut = cuts.find(|it| theirs.manifest.cuts.iter().all(|other| other.at != it.at));
        let of = |&it: &Erasure| {
            // A repeat is as old as what it repeats.
            let at = if it.asked.at > GroupTime(0) {
                it.asked.at
            } else {
                it.at
            };
            let reach = match parted_at.filter(|parted| *parted <= it.at) {
                None => Reach::OnlyItsNumbers,
                Some(_) if it.below >= count(it.session) || it.asked.all_before > GroupTime(0) => {
                    Reach::All
                }
                Some(parted) => Reach::AllIfWholeAt(parted),
            };
            let new = Self::new(it, theirs.calendar.date_of(at), reach, ours)?;
            let lost_at = cut.map_or(new.lost_at, |it| it.at);
            Some(Self { lost_at, ..new })
        };
        theirs
            .manifest
            .erasures
            .all()
            .iter()
            .filter_map(of)
            .collect()
    }

    /// The position in `ours` from which it means nothing.
    pub fn ends_at(&self, ours: &State) -> GroupTime {
        let earliest = match self.reach {
            Reach::AllIfWholeAt(parted) => parted,
            _ => GroupTime(0),
        };
        (ours.calendar.first_dated(self.before, earliest)).min(self.lost_at)
    }

    pub fn mail(&self, has_erased_reports: bool) -> MailBound {
        match has_erased_reports || self.reach == Reach::All {
            true => MailBound::before(self.before),
            false => MailBound::before(self.before.min(self.erasure.mail_before)),
        }
    }
}
