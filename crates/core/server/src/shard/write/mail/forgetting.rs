//! Which ended letters a mailbox forgets, and what marks they leave.

use std::time::Duration;

use directory::GroupVersion;
use keys::WallTime;
use types::mail::State;
use wire::{CommandId, SessionId};

use super::{Leader, LeaderView, MAX_BYTES};
use crate::shard::state::{
    mail::{Batch, Change, Letter, Step},
    mail_marks::{Marks, Rollout},
    spent_ids::{Fate, Spent},
};
use crate::shard::write::age::LONGEST_LIFE;

/// A mailbox remembers this many of the letters that ended last, for this long and until they expire. Those that
/// are done, the others that were offered, and the rest are counted apart, so that no kind pushes out another.
const ENDED_KEPT: usize = 32;
const ENDED_KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// Or only for this long, in a shard whose mailboxes take over half of [`MAX_BYTES`].
const ENDED_KEPT_AT_LEAST: Duration = Duration::from_secs(3600);
/// Beyond this, a rollout's replaced setting is remembered once for the shard. That is less exact: it is then
/// refused for any vehicle that has forgotten a later command.
const SHARE_IDS_FROM_BYTES: u64 = MAX_BYTES / 8;

fn later(date: WallTime, by: Duration) -> WallTime {
    WallTime(date.0.saturating_add(by.as_millis() as u64))
}

impl Leader {
    pub(super) fn forget_old_letters(&mut self, session: SessionId, view: &LeaderView<'_>) {
        let mut changes = Vec::new();
        for (letter, batch) in self.mail.boxes.letters(session) {
            if !letter.is_pending() && self.is_old(session, letter, batch, view) {
                changes.extend(self.tally_for(letter, batch));
                changes.push(Change::Step(session, letter.batch, Step::Forget));
                changes.extend(self.marks_for(session, letter, batch, view));
            }
        }
        if !changes.is_empty() {
            self.note_unlisted(session, view);
        }
        (changes.into_iter()).for_each(|it| self.change_mail(it, view));
    }

    fn note_unlisted(&mut self, session: SessionId, view: &LeaderView<'_>) {
        let noted = (self.mail.boxes.of(session)).and_then(|it| it.spent.unlisted_until);
        if noted.is_none() && self.ledger.version >= GroupVersion::V4 {
            self.change_mail(Change::NoteUnlisted(session), view);
        }
    }

    /// For a cancel that has ended no letter, since a copy of its command may still be on its way.
    pub(super) fn bar_id(
        &mut self,
        session: SessionId,
        id: CommandId,
        sender: Option<&str>,
        view: &LeaderView<'_>,
    ) {
        let (until, fate) = (later(view.date, LONGEST_LIFE), Fate::barred_by(sender));
        self.note_unlisted(session, view);
        self.change_mail(Change::Spend(session, Spent { id, until, fate }), view);
    }

    fn is_short_of_room(&self) -> bool {
        self.mail.boxes.totals().bytes > MAX_BYTES / 2
    }

    fn is_old(
        &self,
        session: SessionId,
        letter: &Letter,
        batch: &Batch,
        view: &LeaderView<'_>,
    ) -> bool {
        let all = (self.mail.boxes.of(session)).map_or(&[][..], |it| &it.letters);
        let kind = |it: &Letter| {
            (
                it.progress.state == State::Done,
                it.progress.may_have_arrived,
            )
        };
        // By when they ended, since one that waited for a parked vehicle ends long after those behind it. An erasure
        // renumbers the letters that it takes, which had all ended before those that it spares.
        let order = |it: &Letter| (!it.is_erased(), it.change);
        let ended_later = (all.iter())
            .filter(|it| !it.is_pending() && kind(it) == kind(letter) && order(it) > order(letter));
        let is_pushed_out = all.len() > ENDED_KEPT && ended_later.count() >= ENDED_KEPT;
        let is_older_than = |age| view.has_run_for(age, letter.changed_at());
        let is_due =
            is_older_than(ENDED_KEPT_FOR) && !view.sure_date().is_before(batch.heading.expires);
        let must_make_room = self.is_short_of_room() && is_older_than(ENDED_KEPT_AT_LEAST);
        // A vehicle works on one at a time, so its word on a later one ends the wait.
        let may_get_a_result = || {
            !(all.iter()).any(|it| it.batch > letter.batch && it.progress.handled.is_some())
                && !self.session(session, view).revoked
        };
        let is_old = is_pushed_out || is_due || must_make_room;
        match letter.progress.state {
            // Any number may be offered to a vehicle that hears nothing.
            State::Abandoned if is_pushed_out && letter.progress.handled.is_none() => true,
            State::Received | State::Abandoned => is_old && !may_get_a_result(),
            _ => is_old,
        }
    }

    /// [`Step::Forget`] itself spends only the id of a letter that was not done, and only until it expires.
    fn marks_for(
        &self,
        session: SessionId,
        letter: &Letter,
        batch: &Batch,
        view: &LeaderView<'_>,
    ) -> Vec<Change> {
        let (boxes, heading, progress) = (&self.mail.boxes, &batch.heading, &letter.progress);
        let fate = match progress.state {
            State::Done | State::Rejected => Fate::Answered,
            _ if progress.may_have_arrived => Fate::Unanswered,
            State::Cancelled => Fate::Cancelled,
            _ => Fate::Unoffered,
        };
        let id = heading.id;
        let spend = |until| Change::Spend(session, Spent { id, until, fate });
        if progress.state == State::Replaced {
            let is_shared = boxes
                .marks
                .first_issued(heading.id, view.sure_date())
                .is_some()
                || batch.is_for_many()
                    && boxes.totals().bytes > SHARE_IDS_FROM_BYTES
                    && boxes.marks.has_room_for_a_rollout(view.sure_date());
            let rollout = Rollout {
                first_issued: heading.issued,
                expires: heading.expires,
            };
            return match is_shared {
                true => vec![
                    Change::Mark(Marks::of_a_rollout(heading.id, rollout)),
                    spend(WallTime(0)),
                ],
                false => vec![spend(heading.expires)],
            };
        }
        let until = match self.is_short_of_room() && progress.state != State::Cancelled {
            true => heading.expires,
            false => heading.expires.max(later(progress.changed, ENDED_KEPT_FOR)),
        };
        let (sender, number) = (&heading.sender.name, Some(letter.change));
        let result = (progress.result.as_ref())
            .map(|_| Change::MissResult(sender.clone(), number, letter.first_fed));
        [spend(until)].into_iter().chain(result).collect()
    }
}
