//! Which of a vehicle's letters an erasure means.

use directory::Erasure;
use keys::{GroupTime, WallTime};
use types::mail::State;
use wire::SessionId;

use super::mail::{Change, Letter, Mailboxes, Step};

/// Dates can go back, so a date alone would take in letters from after the erasure.
#[derive(Clone, Copy, PartialEq)]
pub struct MailBound {
    pub before: WallTime,
    /// When the erasure first came.
    pub until: GroupTime,
}

impl MailBound {
    pub const ALL: Self = Self::before(WallTime(u64::MAX));

    /// For an erasure that comes for the first time.
    pub const fn before(before: WallTime) -> Self {
        let until = GroupTime(u64::MAX);
        Self { before, until }
    }

    pub fn of(erasure: &Erasure) -> Self {
        let (before, until) = (erasure.mail_before, erasure.at);
        Self { before, until }
    }

    fn includes(self, date: WallTime, time: GroupTime) -> bool {
        date < self.before && time <= self.until
    }
}

impl Mailboxes {
    /// What destroys the session's results and held letters, of those whose last change is within `bound`.
    pub fn erasure_of(&self, session: SessionId, bound: MailBound) -> Vec<Change> {
        let change = |(it, _): (&Letter, _)| {
            let step = match it.progress.state {
                State::Held => Step::End(State::Cancelled),
                _ => it.progress.result.as_ref().map(|_| Step::EraseResult)?,
            };
            let is_meant = bound.includes(it.progress.changed, it.changed_at());
            is_meant.then_some(Change::Step(session, it.batch, step))
        };
        self.letters(session).filter_map(change).collect()
    }
}

impl super::State {
    /// For a state that is being restored. If it is from before the erasure, the lost entries may have held any pending
    /// letter, so those go too.
    pub fn erase_mail(&mut self, session: SessionId, bound: MailBound) {
        self.erase_mail_except(session, bound, &[]);
    }

    /// Likewise, but it leaves the letters of the `spared` batches.
    pub fn erase_mail_except(&mut self, session: SessionId, bound: MailBound, spared: &[u64]) {
        let is_earlier = bound.includes(self.calendar.date_of(self.time), self.time);
        let is_meant = |it: &&Letter| {
            let is_held = it.progress.state == State::Held;
            is_earlier && it.is_pending()
                || is_held && bound.includes(it.progress.changed, it.changed_at())
        };
        let letters = self.mail.letters(session).map(|it| it.0);
        for batch in Vec::from_iter(letters.filter(is_meant).map(|it| it.batch)) {
            if !spared.contains(&batch) {
                self.abandon_letter(session, batch);
            }
        }
        for change in self.mail.erasure_of(session, bound) {
            if !matches!(change, Change::Step(_, batch, _) if spared.contains(&batch)) {
                self.change_mail(change);
            }
        }
    }

    /// Likewise. It leaves a letter that is not pending as it is.
    pub fn abandon_letter(&mut self, session: SessionId, batch: u64) {
        let may_have_arrived = true;
        for step in [Step::Hold { may_have_arrived }, Step::End(State::Cancelled)] {
            self.change_mail(Change::Step(session, batch, step));
        }
    }
}
