//! Commands that a vehicle may have had, though its mailbox has no letter that says so.
//!
//! A restore or an unsafe recovery may lose any letter, so an id no longer says which command is meant. A copy of a lost
//! command shows itself by its date, and a receipt by its digest. A repeat that is signed anew looks like a new command.
//! See journal/commands-that-a-restore-lost.md.

use bytes::Bytes;
use directory::GroupVersion;
use keys::{GroupTime, WallTime};
use types::mail::{Heading, Sending, State};
use wire::{CommandId, CommandSignature, Handled, Receipt, SessionId};

use super::{Leader, LeaderView, MAX_BYTES_FOR_LATE_RESULTS};
use crate::shard::state::{
    mail::{Batch, Change, Letter, Step},
    mail_marks::ANY_SENDER,
    spent_ids::Fate,
};
use crate::shard::write::age::LONGEST_LIFE;

/// A vehicle has one command at a time, so each loss leaves it at most one. With no limit, a vehicle that made them
/// up could push out results that nobody had read, and so stop the feed's readers.
const MAX_WITHOUT_A_SENDER: usize = 8;

impl Batch {
    pub(super) fn has_no_sender(&self) -> bool {
        self.heading.sender.name == ANY_SENDER
    }
}

/// Whether a receipt speaks of this letter, which has its id. If it has no digest, the letter must be one that was offered,
/// or was signed before a loss.
pub(super) fn is_for(receipt: Receipt<'_>, letter: &Letter, batch: &Batch) -> bool {
    let heading = &batch.heading;
    match receipt.digest {
        _ if batch.has_no_sender() => true,
        [] => letter.progress.may_have_arrived && !letter.is_offer_presumed,
        digest => Receipt::digest_of(&heading.sender.name, heading.fingerprint).starts_with(digest),
    }
}

/// Where a result is kept if another command has its id. Readers of the feed tell commands apart only by their ids.
pub(super) fn inverted(id: CommandId) -> CommandId {
    CommandId(id.0.map(|it| !it))
}

/// The clocks may have been wrong then or since. Neither date is in the future, or all that is new would be held.
fn dates_of(time: GroupTime, view: &LeaderView<'_>) -> impl Iterator<Item = WallTime> + use<> {
    let by_clocks_now = (view.date.0).saturating_sub(view.time.0.saturating_sub(time.0));
    let by_clocks_then = Some(view.state.calendar.date_of(time)).filter(|it| *it <= view.date);
    by_clocks_then.into_iter().chain([WallTime(by_clocks_now)])
}

impl Leader {
    pub(super) fn last_loss(&self, view: &LeaderView<'_>) -> Option<GroupTime> {
        let (drafted, applied) = (&self.ledger, &view.state.ledger);
        let is_going_on = drafted.history != applied.history
            || drafted.unsafe_recoveries() != applied.unsafe_recoveries()
            || view.state.unknown.iter().any(|it| !it.has_ended());
        is_going_on.then_some(view.time).max(view.state.last_loss())
    }

    /// Until then, any id may be that of a lost command which has yet to expire.
    pub(super) fn end_of_doubt(&self, view: &LeaderView<'_>) -> GroupTime {
        (self.last_loss(view)).map_or(GroupTime(0), |it| {
            view.state.calendar.measured_on(it, LONGEST_LIFE)
        })
    }

    /// A lost history may have had any command that was signed before this.
    pub(super) fn date_of_last_loss(&self, view: &LeaderView<'_>) -> WallTime {
        let dates = self.last_loss(view).map(|it| dates_of(it, view));
        dates.and_then(Iterator::max).unwrap_or_default()
    }

    /// See [`types::mail::Answer::unsure_since`].
    pub(super) fn unsure_since(
        &self,
        sessions: &[SessionId],
        view: &LeaderView<'_>,
    ) -> Option<WallTime> {
        let mailboxes = sessions.iter().filter_map(|it| self.mail.boxes.of(*it));
        let overflowed = mailboxes.filter(|it| it.spent.has_overflowed(view.sure_date()));
        // A loss that has yet to be applied has no span, and begins where the state ends.
        let recent = (view.state.lost_spans())
            .filter(|it| !view.has_run_for(LONGEST_LIFE, it.positions.end));
        let began = recent.fold(view.state.time, |first, it| first.min(it.began()));
        let lost = dates_of(began, view).filter(|_| view.measured_until < self.end_of_doubt(view));
        overflowed.map(|it| it.forgotten.0).chain(lost).min()
    }

    /// For a pending letter whose id its vehicle has finished in a lost history, without saying whose command that was.
    /// Such a vehicle would answer any sender's equal command with that result.
    pub(super) fn reject_as_a_repeat(
        &mut self,
        session: SessionId,
        batch: u64,
        view: &LeaderView<'_>,
    ) {
        let may_have_arrived = true;
        self.take_step(session, batch, Step::Hold { may_have_arrived }, view);
        self.take_step(
            session,
            batch,
            Step::Receipt(Handled::Repeat, Bytes::new()),
            view,
        );
    }

    /// For a pending letter that was signed after a loss, but may repeat a command which the lost history offered.
    pub(super) fn presume_offered(
        &mut self,
        session: SessionId,
        batch: u64,
        view: &LeaderView<'_>,
    ) {
        let is_unoffered = (self.mail.boxes.letters(session))
            .any(|(it, _)| it.batch == batch && !it.progress.may_have_arrived);
        if is_unoffered {
            let may_have_arrived = true;
            self.take_step(session, batch, Step::Hold { may_have_arrived }, view);
            if self.ledger.version >= GroupVersion::V4 {
                self.take_step(session, batch, Step::Presume(()), view);
            }
        }
    }

    /// For a pending letter whose command its vehicle has had from a lost history.
    pub(super) fn mark_as_offered(
        &mut self,
        session: SessionId,
        batch: u64,
        view: &LeaderView<'_>,
    ) {
        let is_held = (self.mail.boxes.letters(session))
            .any(|(it, _)| it.batch == batch && it.progress.state == State::Held);
        let may_have_arrived = true;
        let step = match is_held {
            true => Step::Hold { may_have_arrived },
            false => Step::Offer,
        };
        self.take_step(session, batch, step, view);
    }

    /// Saves a result that has no letter. Returns false if there is no room, so that the vehicle must keep it.
    pub(super) fn adopt_result(
        &mut self,
        session: SessionId,
        id: CommandId,
        (handled, result): (Handled, Bytes),
        view: &LeaderView<'_>,
    ) -> bool {
        let boxes = &self.mail.boxes;
        let spent = boxes.of(session).map(|it| &it.spent);
        let forgotten = spent.and_then(|it| it.unanswered(id, view.sure_date()));
        let is_a_repeat = spent.is_some_and(|it| it.has(id, Fate::Answered, view.sure_date()));
        if forgotten.is_none() && (is_a_repeat || self.last_loss(view).is_none()) {
            return true;
        }
        let adopted = boxes.letters(session).filter(|it| it.1.has_no_sender());
        if adopted.count() >= MAX_WITHOUT_A_SENDER
            || boxes.totals().bytes > MAX_BYTES_FOR_LATE_RESULTS
        {
            return false;
        }
        if let Some(mut spent) = forgotten {
            spent.fate = Fate::Answered;
            self.change_mail(Change::Spend(session, spent), view);
            self.change_mail(Change::MissResult(ANY_SENDER.into(), None, None), view);
        }
        let heading = Batch::heading_without_a_sender(id, view.date);
        self.add_done_letter(session, heading, (handled, Some(result)), view);
        true
    }

    /// It takes the place of any with its id. These changes go in one entry, and need no new group version.
    pub(super) fn add_done_letter(
        &mut self,
        session: SessionId,
        heading: Heading,
        (handled, result): (Handled, Option<Bytes>),
        view: &LeaderView<'_>,
    ) {
        let id = heading.id;
        let take = |this: &mut Self, step| {
            let letter = this
                .mail
                .boxes
                .letters(session)
                .find(|it| it.1.heading.id == id);
            if let Some(batch) = letter.map(|it| it.0.batch) {
                this.change_mail(Change::Step(session, batch, step), view);
            }
        };
        take(self, Step::Forget);
        let sending = Sending {
            heading,
            payload: Bytes::new(),
            vehicles: vec![(session, CommandSignature([0; _]))],
        };
        self.change_mail(Change::Accept(sending), view);
        take(self, Step::Offer);
        take(
            self,
            Step::Receipt(handled, result.clone().unwrap_or_default()),
        );
        if result.is_none() {
            take(self, Step::EraseResult);
        }
    }
}
