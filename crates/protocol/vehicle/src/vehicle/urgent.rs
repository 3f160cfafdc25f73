//! Urgent reports, which overtake all that has not been sent.
//!
//! A report has no sequence number until it is sent. So an urgent one takes the next, in the same session, and servers
//! see nothing new. Nothing is sent beyond it until it is saved. The session is therefore always at some run of the
//! outbox's reports, with or without one urgent report after them, and a position's hash says which. Where the next
//! report in the outbox has the same bytes, or one before it is a hole, the hash cannot say. So the urgent report's
//! place is stored before it is sent.
//!
//! What was sent before must normally be saved first. If that would take more than a packet, the vehicle handshakes, and
//! opens the new ticket with the urgent report alone. That fences off the rest, and if they got there first it saves nothing.

use core::{borrow::BorrowMut, time::Duration};

use wire::{Position, PrivateKey};

use super::{
    Stage, Vehicle,
    account::Patience,
    note::{Footnote, Note, Released, Waiting},
};
use crate::{
    Outbox, PushError, Reading,
    collections::{Boxed, boxed},
};

/// How long the other reports have the session to themselves, before urgent flash that does not answer is tried again.
const SET_ASIDE_FOR: Duration = Duration::from_secs(60);

pub(super) struct Urgent<O> {
    /// Its position is a [`Note`].
    pub outbox: O,
    /// Its front report may have been sent, in this boot or another.
    pub is_in_doubt: bool,
    /// Where the welcome had the session, if the front report may open the ticket from there.
    pub opens_at: Option<Position>,
    /// Its one report is saved, but the other outbox cannot store that. The report stays, to account for it after a boot.
    is_kept: bool,
    /// The front report's place could not be stored, so it goes only where no hole can hide it: first of all.
    pub goes_alone: bool,
    pub patience: Patience,
    /// It stores a [claim](super::claim) that has yet to be checked.
    pub has_claim: bool,
    /// Its flash has long not answered, and no packet can save its front report, so the others go on until then.
    pub set_aside_until: Option<Duration>,
}

impl<O: Outbox> Urgent<O> {
    #[inline(never)] // Firmware has room for one copy.
    fn store(&mut self, note: Note) -> Result<(), O::Error> {
        let note = match note {
            Note::Waiting(it) => Note::Waiting(it.beside(self.outbox.len())),
            other => other,
        };
        self.outbox.release(0, note.into())?; // So that it does not count as a renumbering.
        self.outbox.number_from(note.into())
    }

    pub fn note(&self) -> Option<Note> {
        self.outbox.position().map(Note::from)
    }

    #[inline(never)] // Firmware has room for one copy.
    pub fn waiting(&self) -> Waiting {
        match self.note() {
            Some(Note::Waiting(it)) => it,
            Some(Note::Saved(end)) => Waiting::UNKNOWN.sent_to(end, true),
            Some(Note::Released(it)) if it.is_current => Waiting::UNSENT,
            _ => Waiting::UNKNOWN,
        }
    }

    fn has_place(&self, end: Position) -> bool {
        self.waiting().has_end(end)
    }

    /// Where the front report took the session, if an ack has said.
    pub fn saved_at(&self) -> Option<Position> {
        match self.note()? {
            Note::Saved(end) => Some(end),
            _ => None,
        }
    }

    fn push(
        &mut self,
        report: &[u8],
        made: u32,
        newer_from: u64,
    ) -> Result<(), PushError<O::Error>> {
        let before = self.outbox.len();
        // If the power fails before the report has a note of its own, the last must say what is known of it.
        match self.note() {
            Some(Note::Saved(_)) if before > 0 => return self.outbox.push_dated(report, made),
            _ if before > 0 => {}
            // Storage has lost the last one without a trace, and this one must not inherit its place.
            Some(Note::Waiting(it)) if !it.is_unsent() => {
                self.store(Note::Waiting(Waiting::UNKNOWN))?;
            }
            Some(
                Note::Waiting(_)
                | Note::Released(Released {
                    is_current: true, ..
                }),
            ) => {}
            Some(Note::Released(it)) => self.store(Note::Released(Released {
                is_current: true,
                ..it
            }))?,
            Some(Note::Saved(_)) | None => self.store(Note::Waiting(Waiting::UNSENT))?,
        }
        let waiting = self.waiting();
        let pushed = self.outbox.push_dated(report, made);
        if self.outbox.len() > before {
            // A failure can cost only a pointer to the newest.
            let _ = self.store(Note::Waiting(waiting.followed_from(newer_from)));
        }
        pushed
    }
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    /// Gives it a second outbox, for [urgent reports](Self::push_urgent), so that a full backlog cannot keep one out.
    /// Once it has been used, give it at every boot, before anything is sent. Otherwise some reports may be saved twice.
    pub fn set_urgent_outbox(&mut self, outbox: O) -> Result<(), O::Error> {
        let mut urgent = Urgent {
            is_in_doubt: false,
            outbox,
            opens_at: None,
            is_kept: false,
            goes_alone: false,
            patience: Patience::Whole,
            has_claim: false,
            set_aside_until: None,
        };
        // This storage was once an ordinary outbox.
        if urgent.saved_at().is_some() && urgent.outbox.is_empty() {
            urgent.store(Note::Waiting(Waiting::UNSENT))?;
        }
        let footnote = (urgent.outbox.handshake_key()).and_then(Footnote::in_place_of);
        if let Some(it) = footnote {
            // The power failed between the two.
            if urgent.saved_at().is_none() && urgent.has_place(it.end) && !urgent.outbox.is_empty()
            {
                let _ = urgent.store(Note::Saved(it.end));
            }
            self.catch_up_with(it)?;
        }
        // The power failed in the last push, so every ordinary report is older.
        let is_uncounted = match (urgent.note(), urgent.outbox.len()) {
            (Some(Note::Waiting(it)), held @ 1..) => it.misses_the_last_of(held),
            (Some(Note::Released(it)), 1..) => it.is_current,
            _ => false,
        };
        if is_uncounted {
            let _ = urgent.store(Note::Waiting(
                urgent.waiting().followed_from(self.held().end),
            ));
        }
        let saved_at = urgent.saved_at();
        self.urgent = Some(boxed(urgent));
        self.resume_claim()?;
        if let Some(end) = saved_at {
            self.times.newer = match footnote.filter(|it| it.end == end) {
                Some(it) => self.end_once_released(end).saturating_sub(it.newer_from) as u32,
                None => self.newer_by_dates(),
            };
        }
        let finished = self.finish_release();
        if let Some(urgent) = self.urgent_mut().filter(|it| !it.outbox.is_empty()) {
            urgent.is_in_doubt = true;
            self.close(Duration::ZERO);
            self.store_a_setting();
        }
        finished
    }

    /// Where the outbox ends once the urgent report that took the session to `end` is counted.
    fn end_once_released(&self, end: Position) -> u64 {
        self.held().end + u64::from(self.held().start < end.next)
    }

    /// Call it before a [`Note::Saved`] of `end`. A failure alone can cost only a pointer to the newest.
    fn store_footnote(&mut self, end: Position) {
        let count = end.next.saturating_sub(self.held().start + 1);
        let footnote = Footnote {
            end,
            newer_from: (self.end_once_released(end)).saturating_sub(self.times.newer.into()),
            released: (self.outbox.released()).and_then(|it| {
                (it + count).checked_sub(self.held().start.saturating_sub(end.next))
            }),
        };
        let _ = (self.urgent_mut()).map(|it| it.outbox.save_handshake_key(footnote.into()));
    }

    /// Call it on a renumbering, after which the footnote's position means nothing.
    pub(super) fn drop_footnote(&mut self) {
        if let Some(it) = self
            .urgent_mut()
            .filter(|it| it.outbox.handshake_key().is_some())
        {
            let _ = it.outbox.save_handshake_key(Footnote::default().into());
        }
    }

    /// Takes the ordinary outbox on to the last urgent report, if it could not store that it had got there.
    pub(super) fn catch_up_with(
        &mut self,
        Footnote { end, released, .. }: Footnote,
    ) -> Result<(), O::Error> {
        let count = released
            .zip(self.outbox.released())
            .and_then(|(then, now)| then.checked_sub(now));
        if let (Some(count), Some(front)) = (count, self.outbox.position())
            && count <= self.outbox.countable() as u64
            && front.next + count < end.next
        {
            self.outbox.release(count as usize, end)?;
            self.sent_end = end.next + self.outbox.may_have_sent() as u64;
        }
        Ok(())
    }

    /// Takes the last step of `release_with_urgent`, if storage or the power failed before that.
    fn finish_release(&mut self) -> Result<(), O::Error> {
        let (front, newer_from) = (self.held().start, self.newer_from());
        if let Some(urgent) = self.urgent_mut().filter(|it| !it.outbox.is_empty())
            && let Some(Position { next, .. }) = urgent.saved_at().filter(|it| it.next <= front)
        {
            let made = urgent
                .outbox
                .with_dated_report(0, |_, made| made)
                .unwrap_or(0);
            let overtaken = Some(newer_from.saturating_sub(next) as u32);
            let note = match urgent.outbox.len() {
                1 => Note::Released(Released {
                    next,
                    made,
                    overtaken,
                    is_current: true,
                }),
                held => Note::Waiting(Waiting::UNSENT.followed_from(newer_from).beside(held - 1)),
            };
            urgent.outbox.release(1, note.into())?;
            (urgent.is_in_doubt, urgent.goes_alone) = (false, false);
            urgent.outbox.number_from(note.into())?;
            self.times.on_urgent_saved(next, made);
        }
        Ok(())
    }

    /// Stores anew which ordinary reports are older than the urgent ones. A failure can cost only a pointer to the newest.
    pub(super) fn recount_overtaken(&mut self) {
        let (newer_from, points) = (self.newer_from(), self.times.urgent.is_some());
        let is_uncounted = self.times.is_uncounted;
        let Some(urgent) = self.urgent_mut() else {
            return;
        };
        let note = match urgent.note() {
            Some(Note::Waiting(it)) => Note::Waiting(it.followed_from(newer_from)),
            Some(Note::Released(_)) if points && is_uncounted => return,
            Some(Note::Released(it)) => Note::Released(Released {
                overtaken: Some(newer_from.saturating_sub(it.next) as u32 * u32::from(points)),
                ..it
            }),
            _ => return,
        };
        let _ = urgent.store(note);
    }

    /// Says whether the front report may be sent in a packet that ends at `end`.
    pub(super) fn take_place(&mut self, end: Position) -> bool {
        let (is_opening, newer_from) = (self.stage == Stage::Opening, self.newer_from());
        let front = self
            .outbox
            .position()
            .filter(|it| it.next + 1 == end.next && !is_opening);
        let Some(urgent) = self.urgent.as_mut().map(<Boxed<Urgent<O>>>::borrow_mut) else {
            return false;
        };
        let urgent: &mut Urgent<O> = urgent;
        let note = Note::Waiting(
            urgent
                .waiting()
                .sent_to(end, is_opening)
                .followed_from(newer_from)
                .beside(urgent.outbox.len()),
        );
        if urgent.goes_alone || urgent.note() != Some(note) {
            urgent.goes_alone = urgent.store(note).is_err();
        }
        let may_go =
            !urgent.goes_alone || front.is_some_and(|it| self.outbox.number_from(it).is_ok());
        urgent.is_in_doubt |= may_go;
        may_go
    }

    /// Where the front report took the session, if an ack has said and it has yet to be erased.
    fn urgent_saved_at(&self) -> Option<Position> {
        self.urgent
            .as_ref()?
            .saved_at()
            .filter(|_| self.has_urgent())
    }

    /// Erases a report that was [kept](Urgent::is_kept) until a boot, if the session has gone on from it to `position`.
    pub(super) fn release_kept(&mut self, position: Position) -> Result<(), O::Error> {
        let is_passed = |it: &Position| (self.held().start + 1..position.next).contains(&it.next);
        if let Some(end) = self.urgent_saved_at().filter(is_passed) {
            let unsent = self.held().end - self.sent_end;
            let released = match end.next - 1 <= self.sent_end {
                true => self.release_with_urgent(end, true, true),
                false => Ok(()),
            };
            self.sent_end = self.held().end - unsent;
            released?;
        }
        Ok(())
    }

    /// Tries again the checkpoint that `release_with_urgent` could not write.
    fn resume_release(&mut self) {
        let Some(end) = self
            .urgent_saved_at()
            .filter(|it| self.outbox.position() == Some(*it))
        else {
            return;
        };
        // If storage fails again, the other reports must go on all the same.
        if self.outbox.number_from(end).is_ok() || self.urgent_reports() > 1 {
            let _ = self.finish_release();
        } else {
            let made = self.with_urgent(|_, made| made);
            self.times.on_urgent_saved(end.next, made.unwrap_or(0));
            if let Some(urgent) = self.urgent_mut() {
                (urgent.is_kept, urgent.is_in_doubt) = (true, false);
            }
        }
    }

    /// Stores a report that goes at once, and before any backlog. It is saved within two round trips of the link's
    /// return, whatever the outbox holds. Its sequence number is then lower than those of the older reports that it has overtaken.
    /// Several go in order, one a round trip. It is refused as full if there is no [outbox for it](Self::set_urgent_outbox).
    pub fn push_urgent(&mut self, report: &[u8], now: Duration) -> Result<(), PushError<O::Error>> {
        if self
            .urgent_mut()
            .is_some_and(|it| core::mem::take(&mut it.is_kept))
        {
            // If storage fails yet again, this report must go all the same.
            let _ = self.outbox.position().map(|it| self.outbox.number_from(it));
            let _ = self.finish_release();
        }
        // It needs a time whatever fails, since that orders it among the others.
        let made = self.date_report(now).max(self.date(now));
        let waiting = self.urgent_reports();
        let newer_from = self.held().end;
        let pushed = self
            .urgent_mut()
            .ok_or(PushError::Full)?
            .push(report, made, newer_from);
        if self.urgent_reports() > waiting {
            self.times.on_urgent_pushed(now);
            self.take_up_urgent(Duration::MAX);
            if let Some(end) = self.urgent_saved_at() {
                self.store_footnote(end);
            }
        }
        if self.has_urgent() {
            self.hold.end();
            self.connect();
            self.link_is_back();
            if waiting == 0 {
                self.flight.make_way();
            }
        }
        pushed
    }

    /// The urgent reports that are not yet acknowledged.
    pub fn urgent_outbox(&self) -> Option<&O> {
        self.urgent.as_ref().map(|it| &it.outbox)
    }

    /// For a reboot, beside [`into_parts`](Self::into_parts).
    #[cfg(feature = "std")]
    pub fn take_urgent_outbox(&mut self) -> Option<O> {
        self.urgent.take().map(|it| it.outbox)
    }

    #[inline(never)] // Firmware has room for one copy.
    pub(super) fn urgent_reports(&self) -> usize {
        (self.urgent.as_ref()).map_or(0, |it| it.outbox.len() - usize::from(it.is_kept))
    }

    #[inline(never)] // Firmware has room for one copy.
    pub(super) fn has_urgent(&self) -> bool {
        self.urgent_reports() > 0 && self.urgent_due_at().is_none()
    }

    /// When reports that have been set aside are tried again.
    pub(super) fn urgent_due_at(&self) -> Option<Duration> {
        self.urgent.as_ref()?.set_aside_until
    }

    pub(super) fn take_up_urgent(&mut self, now: Duration) {
        if let Some(urgent) = self.urgent_mut() {
            urgent.set_aside_until.take_if(|it| *it <= now);
        }
    }

    pub(super) fn urgent_mut(&mut self) -> Option<&mut Urgent<O>> {
        self.urgent.as_mut().map(<Boxed<_>>::borrow_mut)
    }

    pub(super) fn is_urgent_in_doubt(&self) -> bool {
        self.urgent.as_ref().is_some_and(|it| it.is_in_doubt)
    }

    /// `None` if there is none, or it cannot be read.
    pub(super) fn with_urgent<R>(&self, read: impl FnOnce(&[u8], u32) -> R) -> Option<R> {
        let outbox = self.urgent_outbox().filter(|_| self.has_urgent())?;
        outbox.with_dated_report(0, read)
    }

    /// Call it on a welcome. An urgent report opens the ticket only from a position that the vehicle can account for.
    /// Nor does it race an older packet that has the same bytes in that place, since no ack could say which had won.
    pub(super) fn offer_to_urgent(&mut self, position: Position) {
        self.resume_release();
        let is_known = self.has_urgent()
            && self.begin_at(position).is_ok()
            && self.is_reached_by_outbox(position);
        // A report that cannot be read may be either.
        let may_be_ordinary = |it: Position| {
            (self.position_if_sent(it.next)).is_some_and(|own| own.is_none_or(|own| own == it))
        };
        let has_rival = (self.with_urgent(|it, _| position.after(it))).is_none_or(may_be_ordinary);
        // A new place would be stored over the only sign that this one is not the ordinary reports'.
        let last_place = self.urgent.as_ref().and_then(|it| it.waiting().next());
        let last_place = last_place.and_then(|it| self.position_if_sent(it));
        if let Some(urgent) = self.urgent_mut() {
            let has_rival =
                has_rival || last_place.is_some_and(|it| it.is_none_or(|it| urgent.has_place(it)));
            let may_open = is_known
                && !has_rival
                && !urgent.goes_alone
                && !urgent.has_place(position)
                && urgent.saved_at().is_none();
            urgent.opens_at = may_open.then_some(position);
        }
    }

    /// Whether ordinary reports that may have been sent take the session to `position` by themselves.
    fn is_reached_by_outbox(&self, position: Position) -> bool {
        self.position_if_sent(position.next) == Some(Some(position))
    }

    /// Erases the ordinary reports before the urgent one that took the session to `end`, and that one too if it `is_saved`.
    pub(super) fn release_with_urgent(
        &mut self,
        end: Position,
        is_saved: bool,
        is_checked: bool,
    ) -> Result<(), O::Error> {
        let count = (end.next - 1 - self.held().start) as usize;
        // Each step is durable before the next, and a boot can tell how far they got.
        if is_saved {
            // Only its place tells a boot that the footnote is of this report.
            if let Some(urgent) = self.urgent_mut().filter(|it| !it.has_place(end)) {
                urgent.store(Note::Waiting(urgent.waiting().sent_to(end, false)))?;
            }
            self.store_footnote(end);
        }
        if let Some(urgent) = self.urgent_mut().filter(|_| is_saved) {
            urgent.store(Note::Saved(end))?;
        }
        self.erase(count, end, is_checked)?;
        self.sent_end = self.sent_end.max(end.next);
        // If this fails, only the urgent report would account for the position after a boot. It is kept until the next welcome.
        (self.outbox.number_from(end)).inspect_err(|_| self.close(Duration::ZERO))?;
        self.finish_release()
    }

    /// Call it on an opening position, which settles all that was sent under other tickets. Says how many urgent reports
    /// storage has lost, or gives `None` if it takes another ticket to know.
    pub(super) fn settle_urgent(
        &mut self,
        position: Position,
        now: Duration,
    ) -> Result<Option<usize>, O::Error> {
        let (has_urgent, newer_from) = (self.has_urgent(), self.newer_from());
        let Some(urgent) = self.urgent_mut() else {
            return Ok(Some(0));
        };
        // An empty opening packet may have overtaken one that has the report, and that can still be saved.
        let is_in_doubt = urgent.is_in_doubt && urgent.opens_at == Some(position) && has_urgent;
        let is_lost = match has_urgent.then(|| urgent.outbox.examine(0, |_| ())) {
            None | Some(Ok(Reading::Found(()))) => false,
            Some(Err(unknown)) if urgent.patience != Patience::Spent => return Err(unknown),
            Some(_) if is_in_doubt => return Ok(None),
            Some(Err(_)) => {
                urgent.set_aside_until = Some(now + SET_ASIDE_FOR);
                false
            }
            Some(Ok(Reading::Lost)) => true,
        };
        if !is_lost {
            urgent.is_in_doubt = is_in_doubt;
            return Ok(Some(0));
        }
        // Its hole may be all that would account for `position` after a boot, if the other outbox could not store that.
        self.store_footnote(position);
        let Some(urgent) = self.urgent_mut() else {
            return Ok(Some(0));
        };
        // The next must not inherit its place.
        let next = Note::Waiting(Waiting::UNSENT.followed_from(newer_from));
        urgent.outbox.release(0, next.into())?;
        let lost = urgent.outbox.discard_holes()?;
        urgent.is_in_doubt = false;
        Ok(Some(lost))
    }
}
