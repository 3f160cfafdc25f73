//! An erasure that another history of a shard made. Since they parted, the two have given the same numbers to different
//! reports, so it goes by its date.

use std::ops::Range;

use directory::{Asked, Cut, Erasure, GroupVersion};
use keys::{GroupTime, WallTime};
use types::{Erased, mail};

use super::{State, mail::Letter, mail_erasure::MailBound};

#[derive(Clone, PartialEq)]
pub struct ForeignErasure {
    pub erasure: Erasure,
    /// As in `erasure`, but with the reports that it meant in that shard's children.
    pub below: u64,
    /// It means nothing that is dated this or later.
    pub before: WallTime,
    /// Nor anything from here on, whatever that history's clocks said, since it had been given up by then.
    pub lost_at: GroupTime,
    /// All before this position came first, whatever our clocks said then.
    pub shared_until: GroupTime,
    pub reach: Reach,
    /// The batches of the letters that are pending in ours, and had ended there by then. A recovery that holds one
    /// dates it anew, so no bound would find it.
    ended_letters: Vec<u64>,
    shared_mail: MailBound,
    /// Only ours has a letter that was accepted from here on.
    mail_parted_at: GroupTime,
    /// The batches of that history's letters from which it took no result.
    untouched_letters: Vec<u64>,
    means_reports: bool,
}

/// Whether it also means earlier reports that only our history has.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    OnlyItsNumbers,
    All,
    /// It does if it took all that the two had when they parted, at this position.
    AllIfWholeAt(GroupTime),
    /// It means those that were received before this date, and no later one. The others are guesses, for want of that.
    Until(WallTime),
}

impl State {
    /// For a session that has saved `reports` here. A closed shard cannot tell whether its children spared any.
    pub fn as_listed(&self, erasure: Erasure, reports: u64) -> Erased {
        Erased {
            erasure,
            date: self.calendar.date_of(erasure.first_asked_at()),
            is_whole: erasure.below >= reports
                && erasure.asked.until.is_none()
                && self.stage.accepts(erasure.session)
                && !self.manifest.erasures.has_first_call_of(&erasure),
        }
    }

    /// The first unsafe recovery that this log has been through, and `other` has not.
    pub fn cut_that_gave_up(&self, other: &Self) -> Option<&Cut> {
        let is_later = self.ledger.unsafe_recoveries() > other.ledger.unsafe_recoveries();
        let mut cuts = self.manifest.cuts.iter().filter(|_| is_later);
        cuts.find(|it| other.manifest.cuts.iter().all(|its| its.at != it.at))
    }
}

impl ForeignErasure {
    /// `None` if `ours` has made or repeated it. `reach` is for one that recorded no date.
    pub fn new(erasure: Erasure, date: WallTime, reach: Reach, ours: &State) -> Option<Self> {
        let is_it = |it: &Erasure| {
            it.asked == erasure.asked
                && it.mail_before >= erasure.mail_before
                && (it.asked != Default::default() || it.below >= erasure.below)
        };
        (!ours.manifest.erasures.of(erasure.session).any(is_it)).then_some(Self {
            erasure,
            below: (erasure.below).max(erasure.asked.until.map_or(0, |_| erasure.asked.below)),
            before: WallTime(date.0.saturating_add(1)),
            lost_at: GroupTime(u64::MAX),
            shared_until: erasure.at,
            reach: erasure.asked.until.map_or(reach, Reach::Until),
            ended_letters: Vec::new(),
            shared_mail: MailBound::of(&erasure),
            mail_parted_at: GroupTime(u64::MAX),
            untouched_letters: Vec::new(),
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
        let cut = ours.cut_that_gave_up(theirs);
        // Children of two splits have no entry in common, but they have their ancestors' reports.
        let parted_at = match parted_at {
            Some(GroupTime(0)) => theirs.calendar.parting(&ours.calendar).or(parted_at),
            _ => parted_at,
        };
        let is_closed = theirs.stage.children().is_some();
        let of = |&it: &Erasure| {
            let is_a_repeat = [theirs, ours]
                .iter()
                .any(|side| side.manifest.erasures.has_first_call_of(&it));
            let reach = match parted_at.filter(|parted| may_be_later && *parted <= it.at) {
                None => Reach::OnlyItsNumbers,
                Some(_) if is_a_repeat => Reach::OnlyItsNumbers,
                Some(_) if it.below >= count(it.session) && !is_closed => Reach::All,
                // Even if it was asked for all, a restore must not take a shared report that it spared.
                Some(parted) => Reach::AllIfWholeAt(parted),
            };
            let new = Self::new(
                it,
                theirs.calendar.date_of(it.first_asked_at()),
                reach,
                ours,
            )?;
            let lost_at = cut.map_or(new.lost_at, |it| it.at);
            let shared_until = parted_at.or(cut.map(|it| it.end)).unwrap_or_default();
            let goes_on = is_closed && reach != Reach::OnlyItsNumbers;
            let is_ended_there = |letter: &&Letter| {
                let mut there = theirs.mail.letters(it.session).map(|it| it.0);
                // A closed shard's letters are stale copies.
                theirs.stage.accepts(it.session)
                    && letter.is_pending()
                    && letter.accepted_at() < cut.map_or(shared_until, |it| it.at)
                    && there.any(|same| {
                        same.batch == letter.batch
                            && !same.is_pending()
                            && same.changed_at() <= it.at
                    })
            };
            let letters = ours.mail.letters(it.session).map(|it| it.0);
            let blackout = theirs.calendar.parting(&ours.calendar);
            let shared_mail = MailBound {
                // Before group version 3 it took all the mail, and recorded no date.
                before: match theirs.ledger.version < GroupVersion::V3 {
                    true => MailBound::ALL.before,
                    false => it.mail_before,
                },
                until: match cut.filter(|cut| blackout.is_none_or(|at| cut.end <= at)) {
                    // They parted after our last report before the cut, which may have numbered every letter anew.
                    Some(cut) => cut.at,
                    None => it.at.min(shared_until).min(blackout.unwrap_or(lost_at)),
                },
            };
            let is_untouched = |there: &&Letter| match there.progress.result {
                Some(_) => there.changed_at() > it.at,
                None => there.progress.state != mail::State::Done,
            };
            let there = theirs.mail.letters(it.session).map(|it| it.0);
            Some(Self {
                shared_mail,
                mail_parted_at: blackout.unwrap_or(new.mail_parted_at),
                untouched_letters: there.filter(is_untouched).map(|it| it.batch).collect(),
                ended_letters: letters.filter(is_ended_there).map(|it| it.batch).collect(),
                below: new.below.max(if goes_on { it.asked.below } else { 0 }),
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

    /// For one that stops at a date: the positions in `ours` from that date's first coming to its last. They are the same
    /// unless the clocks stepped back across it.
    pub fn comings(&self, ours: &State) -> Option<Range<GroupTime>> {
        let Reach::Until(date) = self.reach else {
            return None;
        };
        let first = ours.calendar.first_dated(date, GroupTime(0));
        let last = ours.calendar.dated_within(WallTime(0)..date).end;
        Some(first.min(self.ends_at(ours))..last.max(first))
    }

    /// Whether this, a child's, is of the same request as an `ancestors`, and knows how far that reaches.
    pub fn says_more_than(&self, ancestors: &Self) -> bool {
        let request = |it: &Self| {
            let Asked { below, until, .. } = it.erasure.asked;
            (it.erasure.session, below, until)
        };
        request(self) == request(ancestors) && self.reach != Reach::OnlyItsNumbers
    }

    /// For a child that began after that history was left, whose parent answers for the reports.
    pub fn only_of_mail(self) -> Self {
        Self {
            means_reports: false,
            ..self
        }
    }

    /// Takes from `ours` what it took from the letters that both histories had, and what it means of the others.
    pub fn erase_mail(&self, ours: &mut State) {
        let session = self.erasure.session;
        for &batch in &self.ended_letters {
            ours.abandon_letter(session, batch);
        }
        // A recovery numbers every letter anew, so no bound can tell which changed after the two had parted.
        let is_only_ours = |it: &&Letter| {
            it.accepted_at() >= self.mail_parted_at
                || it.progress.result.is_some() && self.untouched_letters.contains(&it.batch)
        };
        let letters = ours.mail.letters(session).map(|it| it.0);
        let only_ours = Vec::from_iter(letters.filter(is_only_ours).map(|it| it.batch));
        ours.erase_mail_except(session, self.shared_mail, &only_ours);

        let asked = match self.reach {
            Reach::Until(date) => Some(date),
            Reach::All => None,
            _ => Some(self.erasure.mail_before).filter(|it| it.0 > 1),
        };
        let by_date = MailBound {
            before: asked.map_or(self.before, |it| it.min(self.before)),
            until: self.lost_at,
        };
        ours.erase_mail(session, by_date);
    }

    /// How one is recorded once it has been put into our numbers. It was asked for at no position of ours.
    pub fn as_asked(below: u64) -> Asked {
        Asked {
            below,
            ..Asked::default()
        }
    }
}
