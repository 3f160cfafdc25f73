//! What an erasure does to a vehicle's mailbox.

use directory::{Erasure, ErasureScope, LogId, Phase};
use keys::{GroupTime, WallTime};
use types::mail::State;
use wire::SessionId;

use super::{Leader, LeaderView};
use crate::{
    context::Context,
    shard::state::{
        Stage,
        mail::{Letter, Step},
        mail_erasure::MailBound,
    },
};

/// As an erasure's date it means no letter, but has the bytes of those that are gone purged.
const ONLY_A_PURGE: WallTime = WallTime(1);

impl Leader {
    /// Serves a call with these bounds, which `is_new` to the shard's reports or not. A repeat is known by its bounds,
    /// and takes nothing that has come since the first. Returns the [`directory::Erasure::mail_before`] to record.
    pub fn erase_mail_as_asked(
        &mut self,
        session: SessionId,
        (below, given): (u64, WallTime),
        scope: ErasureScope,
        is_new: bool,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> WallTime {
        let is_anew = given == Erasure::NO_MAIL_ANEW;
        let is_a_repeat = (view.state.manifest.erasures.of(session))
            .any(|it| it.asked.is_repeated_by(below, given));
        let given = if is_anew { ONLY_A_PURGE } else { given };
        let (erasures, known) = (&view.state.manifest.erasures, self.session(session, view));
        let first = match given {
            WallTime(0) => erasures.of(session).find(|it| {
                it.asked.below.max(it.below) >= below && it.below >= below.min(known.position.next)
            }),
            _ => erasures.first_of_mail(session, below, given),
        };
        let is_its_own = self.stage.accepts(session) && known.is_a_vehicles();
        let bound = match first {
            Some(first) => MailBound::of(first),
            None if given == WallTime(0) && (is_new || is_its_own) => {
                let dates = self
                    .mail
                    .boxes
                    .letters(session)
                    .map(|it| it.0.progress.changed);
                MailBound::before(WallTime(
                    dates.fold(view.date, WallTime::max).0.saturating_add(1),
                ))
            }
            None => MailBound::before(given),
        };
        let has_erased_any = self.erase_mail(session, bound, view, cx);
        // Disks may have letters that it has forgotten. But an ancestor that never knew the vehicle need not write its
        // history again, and nor need a shard for an `erase` that is run twice.
        let is_worth_a_purge = known.is_a_vehicles()
            && self.mail.boxes.has_had_any()
            && (bound.before > ONLY_A_PURGE
                || is_new
                || !erasures.of(session).any(|it| it.is_of_mail()));
        // A call for everything, or for a date, is logged once, even if it finds nothing. Its repeats are known by that, and if the disks
        // have gone back, it tells a restore that the other side's reports were meant.
        let is_for_other_histories = matches!(scope, ErasureScope::All | ErasureScope::Until(_));
        let needs_a_record = match given {
            _ if is_new || !is_its_own => false,
            // It has no repeats, so it matters only after a blackout.
            _ if is_anew => (view.state.last_possible_fork())
                .is_some_and(|blackout| erasures.of(session).all(|it| it.at < blackout.end)),
            WallTime(0) => first.is_none(),
            _ => first.is_none() && !is_a_repeat && is_for_other_histories,
        };
        let is_first = needs_a_record || first.is_none() && (has_erased_any || is_worth_a_purge);
        self.mail_to_purge(is_first.then_some(bound.before), has_erased_any)
    }

    /// For an erasure that the log has lost in an unsafe recovery. Returns whether it found anything.
    pub fn erase_mail_again(
        &mut self,
        erasure: &Erasure,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> bool {
        let session = erasure.session;
        // All the mail of a log that lacks it came before it, so one for everything needs no date. One that recorded none,
        // and left some of this log's reports, goes by the last letter that it took.
        let is_partial = erasure.asked.below < self.session(session, view).position.next
            && erasure.asked.all_before == GroupTime(0)
            && erasure.mail_before > Erasure::NO_MAIL_ANEW;
        let Some(until) = (erasure.asked.until).or(is_partial.then_some(erasure.mail_before))
        else {
            return self.erase_mail(session, MailBound::ALL, view, cx);
        };
        // The recovery has dated anew the letters that it held. But none that the erasure took was accepted after its date.
        let may_be_taken = |it: &&Letter| {
            it.progress.state == State::Held
                && view.state.calendar.date_of(it.accepted_at()) < erasure.mail_before.min(until)
        };
        let letters = self.mail.boxes.letters(session).map(|it| it.0);
        let held = Vec::from_iter(letters.filter(may_be_taken).map(|it| it.batch));
        for &batch in &held {
            self.take_step(session, batch, Step::End(State::Cancelled), view);
        }
        self.erase_mail(session, MailBound::before(until), view, cx) || !held.is_empty()
    }

    /// Destroys the results and held letters within `bound`. Returns whether there were any.
    pub fn erase_mail(
        &mut self,
        session: SessionId,
        bound: MailBound,
        view: &LeaderView<'_>,
        cx: &Context,
    ) -> bool {
        // A closed shard's letters are stale copies, which would otherwise keep their payloads until they expired.
        let are_stale =
            bound.before > WallTime(0) && self.has_handed_over(session, cx) == Some(true);
        if are_stale {
            self.hold_mail(session, view);
        }
        let bound = if are_stale { MailBound::ALL } else { bound };
        let changes = self.mail.boxes.erasure_of(session, bound);
        if changes.is_empty() {
            return false;
        }
        (changes.into_iter()).for_each(|it| self.change_mail(it, view));
        self.back_up_for(session);
        true
    }

    /// The [`directory::Erasure::mail_before`] that has the mail's bytes purged, or 0 if they need no new erasure.
    pub fn mail_to_purge(&self, new_date: Option<WallTime>, needs_a_purge: bool) -> WallTime {
        let date = new_date.or(needs_a_purge.then_some(ONLY_A_PURGE));
        date.unwrap_or_default()
    }

    /// Whether it has closed, and has pending letters that the session's child may have yet to copy.
    pub fn keeps_mail_for_a_child(&self, session: SessionId, cx: &Context) -> bool {
        self.has_handed_over(session, cx) == Some(false)
            && (self.mail.boxes.letters(session)).any(|(it, _)| it.is_pending())
    }

    /// `None` unless the shard has closed.
    pub(super) fn has_handed_over(&self, session: SessionId, cx: &Context) -> Option<bool> {
        let Stage::Closed {
            bucket, children, ..
        } = self.stage
        else {
            return None;
        };
        let (layout, child) = (cx.layout(), children[bucket.half_of(session)].id);
        Some(layout.phase(child) >= Some(Phase::Open) || layout.has_given_up(LogId::Shard(child)))
    }
}
