//! Urgent reports, which overtake all that has not been sent.
//!
//! A report has no sequence number until it is sent. So an urgent one takes the next, in the same session, and servers
//! see nothing new. Nothing is sent beyond it until it is saved. The session is therefore always at some run of the
//! outbox's reports, with or without one urgent report after them, and a position's hash says which.
//!
//! What was sent before must normally be saved first. If that would take more than a packet, the vehicle handshakes, and
//! opens the new ticket with the urgent report alone. That fences off the rest, and if they got there first it saves nothing.

use core::{borrow::BorrowMut, time::Duration};

use wire::{Position, PrivateKey};

use super::{Stage, Times, Vehicle};
use crate::{
    Outbox, PushError,
    collections::{Boxed, boxed},
};

pub(super) struct Urgent<O> {
    /// Its position is only ever the session's while its front report is known to end there.
    pub outbox: O,
    /// Its front report may have been sent, in this boot or another.
    pub is_in_doubt: bool,
    /// Where the welcome had the session, if the front report may open the ticket from there.
    pub opens_at: Option<Position>,
}

impl<O: Outbox> Urgent<O> {
    /// Erases the front report, which took the session to `end`, and gives its time.
    fn release(&mut self, end: Position) -> Result<u32, O::Error> {
        let made = self
            .outbox
            .with_dated_report(0, |_, made| made)
            .unwrap_or(0);
        self.outbox.release(1, Times::note(end, made))?;
        self.is_in_doubt = false;
        self.outbox
            .number_from(Times::note(end, made))
            .map(|()| made)
    }
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    /// Gives it a second outbox, for [urgent reports](Self::push_urgent), so that a full backlog cannot keep one out.
    /// Once it has been used, give it at every boot, before anything is sent. Otherwise some reports may be saved twice.
    pub fn set_urgent_outbox(&mut self, outbox: O) -> Result<(), O::Error> {
        let mut urgent = Urgent {
            is_in_doubt: !outbox.is_empty(),
            outbox,
            opens_at: None,
        };
        // The power failed before the last step of `release_with_urgent`.
        let own = urgent.outbox.position();
        if let Some(end) = own.filter(|_| urgent.is_in_doubt && own == self.outbox.position()) {
            urgent.release(end)?;
        }
        self.urgent = Some(boxed(urgent));
        if self.has_urgent() {
            self.close(Duration::ZERO);
        }
        Ok(())
    }

    /// Stores a report that goes at once, and before any backlog. It is saved within two round trips of the link's
    /// return, whatever the outbox holds. Its sequence number is then lower than those of the older reports that it has overtaken.
    /// Several go in order, one a round trip. It is refused as full if there is no [outbox for it](Self::set_urgent_outbox).
    pub fn push_urgent(&mut self, report: &[u8], now: Duration) -> Result<(), PushError<O::Error>> {
        let (was_waiting, made) = (self.has_urgent(), self.date(now));
        self.times.urgent_pushed = self.times.at(now);
        let pushed = self
            .urgent_mut()
            .ok_or(PushError::Full)?
            .outbox
            .push_dated(report, made);
        if self.has_urgent() {
            self.hold.end();
            self.connect();
            self.link_is_back();
            if !was_waiting {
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
        self.urgent_outbox().map_or(0, O::len)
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
        let outbox = self.urgent_outbox().filter(|it| !it.is_empty())?;
        outbox.with_dated_report(0, read)
    }

    /// Call it on a welcome. An urgent report opens the ticket only from a position that the vehicle can account for.
    pub(super) fn offer_to_urgent(&mut self, position: Position) {
        if self.has_urgent()
            && self.outbox.position().is_none()
            && self.outbox.number_from(position).is_ok()
        {
            self.sent_end = position.next;
        }
        let is_known = self.has_urgent()
            && self.outbox.position().is_some()
            && self.position_if_sent(position.next) == Some(Some(position));
        if let Some(urgent) = self.urgent_mut() {
            urgent.opens_at = is_known.then_some(position);
        }
    }

    /// Erases the reports that take the session to `end` if the last of them is the urgent one, and says whether it did.
    pub(super) fn release_with_urgent(&mut self, end: Position) -> Result<bool, O::Error> {
        let (front, is_opening) = (self.held().start, self.stage == Stage::Opening);
        let before = end
            .next
            .checked_sub(1)
            .filter(|_| self.is_urgent_in_doubt());
        let Some(before) = before.and_then(|seq| self.position_if_sent(seq)) else {
            return Ok(false);
        };
        let count = (end.next - 1 - front) as usize;
        let is_saved = match before.map(|before| self.with_urgent(|it, _| before.after(it) == end))
        {
            Some(Some(is_saved)) if is_saved => true,
            // No hash can be taken across a hole, so the last may be of either kind. Both are kept, and one is saved twice.
            None if is_opening && count <= self.outbox.countable() => false,
            // The urgent report is itself a hole, and nothing else accounts for the position.
            Some(None) if is_opening && self.position_if_sent(end.next) != Some(Some(end)) => true,
            _ => return Ok(false),
        };
        // Each step is durable before the next, and a boot can tell how far they got.
        if let Some(urgent) = self.urgent_mut().filter(|_| is_saved) {
            urgent.outbox.release(0, end)?;
            urgent.outbox.number_from(end)?;
        }
        self.outbox.release(count, end)?;
        self.sent_end = self.sent_end.max(end.next);
        let is_durable = self.outbox.number_from(end);
        if let Some(urgent) = self.urgent_mut().filter(|_| is_saved) {
            self.times.urgent = Some((end.next - 1, urgent.release(end)?));
        }
        is_durable.map(|()| true)
    }

    /// Call it on an opening position, which settles all that was sent under other tickets. Says how many urgent reports
    /// storage has lost.
    pub(super) fn settle_urgent(&mut self, position: Position) -> Result<usize, O::Error> {
        let is_hole = self.has_urgent() && self.with_urgent(|_, _| ()).is_none();
        let Some(urgent) = self.urgent_mut() else {
            return Ok(0);
        };
        // An empty opening packet may have overtaken one that has the report, and that can still be saved.
        urgent.is_in_doubt &= urgent.opens_at == Some(position) && !is_hole;
        match is_hole {
            true => urgent.outbox.discard_holes(),
            false => Ok(0),
        }
    }
}
