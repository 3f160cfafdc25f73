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
    note::{self, Note, Released, Waiting},
};
use crate::{
    Outbox, PushError,
    collections::{Boxed, boxed},
};

/// The most that an urgent push waits to hash. More have been sent unremembered only before a boot's first ack.
const MAX_HASHED_FOR_ANCHOR: u64 = 256;

pub(super) struct Urgent<O> {
    /// Its position is a [`Note`].
    pub outbox: O,
    /// Its front report may have been sent, in this boot or another.
    pub is_in_doubt: bool,
    /// Its note is from an earlier boot. Release 0.2.0 may have run since, and it sends without a note.
    may_be_outdated: bool,
    /// Where the welcome had the session, if the front report may open the ticket from there.
    pub opens_at: Option<Position>,
    /// Its one report is saved, but the other outbox cannot store that. The report stays, to account for it after a boot.
    is_kept: bool,
    /// The front report's place could not be stored, so it goes only where no hole can hide it: first of all.
    pub goes_alone: bool,
}

impl<O: Outbox> Urgent<O> {
    fn store(&mut self, note: Note) -> Result<(), O::Error> {
        self.outbox.release(0, note.into())?; // So that it does not count as a renumbering.
        self.outbox.number_from(note.into())
    }

    pub fn note(&self) -> Option<Note> {
        self.outbox.position().map(Note::from)
    }

    fn waiting(&self) -> Waiting {
        match self.note() {
            Some(Note::Waiting(it)) => it,
            Some(Note::Saved(end)) => Waiting::UNKNOWN.sent_to(end, true),
            _ => Waiting::UNKNOWN,
        }
    }

    fn has_place(&self, end: Position) -> bool {
        self.waiting().has_end(end)
    }

    /// Where the front report took the session, if an ack has said.
    fn saved_at(&self) -> Option<Position> {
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
        anchor: Option<Position>,
    ) -> Result<(), PushError<O::Error>> {
        let before = self.outbox.len();
        let waiting = match self.note() {
            Some(Note::Saved(_)) if before > 0 => return self.outbox.push_dated(report, made),
            _ if before > 0 => self.waiting(),
            // Storage has lost the last one without a trace, and this one must not inherit its place.
            Some(Note::Waiting(it)) if !it.is_unsent() => {
                self.store(Note::Waiting(Waiting::UNKNOWN))?;
                Waiting::UNKNOWN
            }
            _ => Waiting::unsent(anchor),
        };
        let pushed = self.outbox.push_dated(report, made);
        if self.outbox.len() > before {
            // Without this, a hole may have one report saved twice.
            let _ = self.store(Note::Waiting(waiting.followed_from(newer_from)));
        }
        pushed
    }
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    /// Gives it a second outbox, for [urgent reports](Self::push_urgent), so that a full backlog cannot keep one out.
    /// Once it has been used, give it at every boot, before anything is sent. Otherwise some reports may be saved twice.
    pub fn set_urgent_outbox(&mut self, mut outbox: O) -> Result<(), O::Error> {
        outbox.on_made_urgent();
        let mut urgent = Urgent {
            is_in_doubt: !outbox.is_empty(),
            may_be_outdated: !outbox.is_empty(),
            outbox,
            opens_at: None,
            is_kept: false,
            goes_alone: false,
        };
        // This storage was once an ordinary outbox.
        if urgent.saved_at().is_some() && urgent.outbox.is_empty() {
            urgent.store(Note::Waiting(Waiting::UNSENT))?;
        }
        let (saved_at, footnote) = (urgent.saved_at(), urgent.outbox.handshake_key());
        self.urgent = Some(boxed(urgent));
        if let Some(end) = saved_at {
            self.times.newer = match footnote.and_then(|it| note::newer_from_in(it, end)) {
                Some(newer_from) => self.end_once_released(end).saturating_sub(newer_from) as u32,
                None => self.newer_by_dates(),
            };
        }
        let finished = self.finish_release();
        if self.has_urgent() {
            self.close(Duration::ZERO);
        }
        finished
    }

    /// Where the outbox ends once the urgent report that took the session to `end` is counted.
    fn end_once_released(&self, end: Position) -> u64 {
        self.held().end + u64::from(self.held().start < end.next)
    }

    /// Stores which ordinary reports are newer, for a [`Note::Saved`] of `end`. A failure can cost only a pointer to the newest.
    fn store_footnote(&mut self, end: Position) {
        let newer_from = (self.end_once_released(end)).saturating_sub(self.times.newer.into());
        let footnote = note::footnote(end, newer_from);
        let _ = (self.urgent_mut()).map(|it| it.outbox.save_handshake_key(footnote));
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
                }),
                _ => Note::Waiting(Waiting::UNSENT.followed_from(newer_from)),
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
                .followed_from(newer_from),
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
            let (unsent, released) = (
                self.held().end - self.sent_end,
                self.release_with_urgent(end),
            );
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
        let (waiting, made) = (self.urgent_reports(), self.date_report(now));
        let (newer_from, anchor) = (self.held().end, self.anchor());
        let pushed = self
            .urgent_mut()
            .ok_or(PushError::Full)?
            .push(report, made, newer_from, anchor);
        if self.urgent_reports() > waiting {
            self.times.on_urgent_pushed(now);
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

    pub(super) fn urgent_reports(&self) -> usize {
        (self.urgent.as_ref()).map_or(0, |it| it.outbox.len() - usize::from(it.is_kept))
    }

    pub(super) fn has_urgent(&self) -> bool {
        self.urgent_reports() > 0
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
        let has_rival = (self.with_urgent(|it, _| position.after(it)))
            .is_some_and(|end| self.is_reached_by_outbox(end));
        // A new place would be stored over the only sign that this one is not the ordinary reports'.
        let last_place = self.urgent.as_ref().and_then(|it| it.waiting().next());
        let last_place = last_place.and_then(|it| self.position_if_sent(it)?);
        if let Some(urgent) = self.urgent_mut() {
            let has_rival = has_rival || last_place.is_some_and(|it| urgent.has_place(it));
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

    /// Where the ordinary reports that have been sent take the session.
    fn anchor(&self) -> Option<Position> {
        let front = self.outbox.position()?;
        let known = self
            .flight
            .last_end_within(front.next..=self.sent_end)
            .unwrap_or(front);
        self.position_if_sent(self.sent_end.min(known.next + MAX_HASHED_FOR_ANCHOR))?
    }

    /// Whether the ordinary reports after `position` lead from it to the note's anchor or place. That proves it to be theirs
    /// alone, whatever holes come before it, and whatever firmware has run since.
    fn leads_to_the_note(&self, position: Position, waiting: Waiting) -> bool {
        let next = |at: &Position| {
            let index = at
                .next
                .checked_sub(self.held().start)
                .filter(|_| at.next < self.sent_end)?;
            self.outbox.with_report(index as usize, |it| at.after(it))
        };
        let is_its_place = |at: Position| {
            waiting.next() == Some(at.next + 1)
                && self.with_urgent(|it, _| waiting.has_end(at.after(it))) == Some(true)
        };
        position.next <= self.sent_end
            && core::iter::successors(Some(position), next)
                .any(|at| waiting.has_anchor(at) || is_its_place(at))
    }

    /// Erases the reports that take the session to `end` if the last of them is the urgent one, and says whether it did.
    pub(super) fn release_with_urgent(&mut self, end: Position) -> Result<bool, O::Error> {
        let (front, is_opening) = (self.held().start, self.stage == Stage::Opening);
        let waiting = self
            .urgent
            .as_ref()
            .map_or(Waiting::UNSENT, |it| it.waiting());
        let is_current = self.urgent.as_ref().is_none_or(|it| !it.may_be_outdated);
        let has_place = waiting.has_end(end);
        let has_vanished = has_place && is_opening && !self.has_urgent();
        // Under an open ticket it follows all that has been sent.
        let may_be_last =
            has_vanished || self.is_urgent_in_doubt() && (is_opening || end.next > self.sent_end);
        let before = end.next.checked_sub(1).filter(|_| may_be_last);
        let Some(before) = before.and_then(|seq| self.position_if_sent(seq)) else {
            return Ok(false);
        };
        let count = (end.next - 1 - front) as usize;
        let is_saved = match before.map(|before| self.with_urgent(|it, _| before.after(it) == end))
        {
            _ if (has_vanished || !has_place) && self.is_reached_by_outbox(end) => {
                return Ok(false);
            }
            _ if has_vanished => false,
            Some(Some(true)) => true,
            None if is_opening && self.leads_to_the_note(end, waiting) => return Ok(false),
            // No hash can be taken across a hole. If the last may be of either kind, both are kept.
            None if is_opening && count <= self.outbox.countable() => match waiting.is_last_at(end)
            {
                Some(false) if is_current && end.next <= self.sent_end => return Ok(false),
                is_last => is_last == Some(true),
            },
            // The urgent report is itself a hole.
            Some(None) if is_opening => true,
            _ => return Ok(false),
        };
        // Each step is durable before the next, and a boot can tell how far they got.
        if is_saved {
            self.store_footnote(end);
        }
        if let Some(urgent) = self.urgent_mut().filter(|_| is_saved) {
            urgent.store(Note::Saved(end))?;
        }
        self.outbox.release(count, end)?;
        self.sent_end = self.sent_end.max(end.next);
        // If this fails, only the urgent report would account for the position after a boot. It is kept until the next welcome.
        (self.outbox.number_from(end)).inspect_err(|_| self.close(Duration::ZERO))?;
        self.finish_release().map(|()| true)
    }

    /// Call it on an opening position, which settles all that was sent under other tickets. Says how many urgent reports
    /// storage has lost.
    pub(super) fn settle_urgent(&mut self, position: Position) -> Result<usize, O::Error> {
        let is_hole = self.has_urgent() && self.with_urgent(|_, _| ()).is_none();
        let next = Note::Waiting(Waiting::UNSENT.followed_from(self.newer_from()));
        let Some(urgent) = self.urgent_mut() else {
            return Ok(0);
        };
        // An empty opening packet may have overtaken one that has the report, and that can still be saved.
        urgent.is_in_doubt &= urgent.opens_at == Some(position) && !is_hole;
        urgent.may_be_outdated = false;
        if !is_hole {
            return Ok(0);
        }
        // The next must not inherit its place.
        urgent.outbox.release(0, next.into())?;
        urgent.outbox.discard_holes()
    }
}
