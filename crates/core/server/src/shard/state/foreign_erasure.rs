//! An erasure that another history of a shard made. Since they parted, the two have given the same numbers to different
//! reports, so it goes by its date.

use directory::{Asked, Erasure};
use keys::{GroupTime, WallTime};

use super::{State, mail_erasure::MailBound};

#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ForeignErasure {
    pub erasure: Erasure,
    /// It means nothing that is dated this or later.
    pub before: WallTime,
    /// Nor anything from here on, whatever that history's clocks said, since it had been given up by then.
    pub lost_at: GroupTime,
    /// All before this position came first, whatever our clocks said then.
    pub shared_until: GroupTime,
    pub reach: Reach,
    means_reports: bool,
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
            shared_until: erasure.at,
            reach,
            means_reports: true,
        })
    }

    /// It `may_be_later` if `ours` may have gone on first. `count` is of a session's reports in `theirs`.
    pub fn all_of(
        theirs: &State,
        count: impl Fn(wire::SessionId) -> u64,
        ours: &State,
        parted_at: Option<GroupTime>,
        may_be_later: bool,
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
            let reach = match parted_at.filter(|parted| may_be_later && *parted <= it.at) {
                None => Reach::OnlyItsNumbers,
                Some(_) if it.below >= count(it.session) || it.asked.all_before > GroupTime(0) => {
                    Reach::All
                }
                Some(parted) => Reach::AllIfWholeAt(parted),
            };
            let new = Self::new(it, theirs.calendar.date_of(at), reach, ours)?;
            let lost_at = cut.map_or(new.lost_at, |it| it.at);
            let shared_until = parted_at.or(cut.map(|it| it.end)).unwrap_or_default();
            Some(Self {
                lost_at,
                shared_until,
                ..new
            })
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
        if !self.means_reports {
            return GroupTime(0);
        }
        (ours.calendar.first_dated(self.before, self.shared_until)).min(self.lost_at)
    }

    /// For a child that began after that history was left, whose parent answers for the reports.
    pub fn only_of_mail(self) -> Self {
        Self {
            means_reports: false,
            ..self
        }
    }

    /// What it took from the letters that both histories had, and what it means of those that only ours has.
    pub fn mail(&self) -> [MailBound; 2] {
        let asked =
            Some(self.erasure.mail_before).filter(|it| it.0 > 1 && self.reach != Reach::All);
        let shared = MailBound {
            before: self.erasure.mail_before,
            until: self.erasure.at.min(self.shared_until).min(self.lost_at),
        };
        let ours = MailBound {
            before: asked.map_or(self.before, |it| it.min(self.before)),
            until: self.lost_at,
        };
        [shared, ours]
    }

    /// How one is recorded once it has been put into our numbers. It was asked for at no position of ours.
    pub fn as_asked(below: u64) -> Asked {
        Asked {
            below,
            ..Asked::default()
        }
    }
}
