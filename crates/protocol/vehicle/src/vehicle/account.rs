//! Which of the vehicle's reports take the session to a position that the group has given.
//!
//! Reports are erased or renumbered only on an [`Account`], and that rests only on [`Reading`]s: reports that were
//! read, or that are proven lost. While storage does not answer there is no account, and the ack is as if it were lost.
//!
//! No hash can be taken across a hole. An opening position beyond one is believed by its count, which is wrong only if
//! the storage was also cloned. To doubt it would save every report twice, so those reports are told of as *unchecked*.

use core::time::Duration;

use wire::{Position, PrivateKey};

use super::{Stage, Vehicle, note::Waiting};
use crate::{
    Outbox,
    Reading::{self, Found, Lost},
};

/// One outbox's dead flash must not stop the other's reports. So what has not answered for this long is counted across,
/// under a [claim](super::claim). It is never given up.
const PATIENCE: Duration = Duration::from_secs(30);

pub(super) enum Account {
    /// A run of the ordinary reports, which may be empty.
    Ordinary,
    /// Such a run, and then the first urgent report.
    EndsWithUrgent,
    /// Such a run, and then an urgent report that storage no longer shows.
    EndsWithLostUrgent,
    /// Such a run, and then a report that a hole hides the kind of. Earlier releases left too little to tell.
    EndsWithEither,
    Foreign,
}

/// What an [`Account`] of the ordinary reports rests on.
pub(super) enum Grounds<E> {
    Hash,
    /// A report is proven lost, so no hash can be taken.
    Count,
    /// Their chip is silent, and patience is spent. None may be erased.
    Unknown(E),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Patience {
    Whole,
    /// Storage has failed at every ack since then.
    Since(Duration),
    Spent,
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    pub(super) fn account_for(
        &mut self,
        end: Position,
    ) -> Result<(Account, Grounds<O::Error>), O::Error> {
        let mut grounds = Grounds::Count;
        let (front, is_opening) = (self.held().start, self.stage == Stage::Opening);
        let urgent = self.urgent.as_ref();
        let waiting = urgent.map_or(Waiting::UNSENT, |it| it.waiting());
        let is_told = urgent.and_then(|it| it.saved_at()) == Some(end) && self.has_urgent();
        let has_place = waiting.has_end(end);
        let has_vanished = has_place && is_opening && self.urgent_reports() == 0;
        // Under an open ticket an urgent report follows all that has been sent.
        let may_be_last = (front + 1..=self.sent_end + 1).contains(&end.next)
            && (has_vanished
                || self.is_urgent_in_doubt() && (is_opening || end.next > self.sent_end));
        let countable_end = front + self.outbox.countable() as u64;
        let may_count_to = |next| is_opening && next <= countable_end;

        if may_be_last && is_told {
            return Ok((Account::EndsWithUrgent, Grounds::Hash));
        }
        let own = match (front..=self.sent_end).contains(&end.next) {
            true => Some(self.examine_up_to(end.next, &mut grounds)?),
            false => None,
        };
        if own == Some(Found(end)) {
            grounds = Grounds::Hash;
        }
        let if_ordinary = match own {
            Some(Found(own)) if own == end => Account::Ordinary,
            Some(Lost) if may_count_to(end.next) => Account::Ordinary,
            _ => Account::Foreign,
        };
        // Where both kinds have the same bytes, the note says which was sent there.
        if !may_be_last || own == Some(Found(end)) && (has_vanished || !has_place) {
            return Ok((if_ordinary, grounds));
        } else if has_vanished {
            return Ok((Account::EndsWithLostUrgent, Grounds::Hash));
        }
        let is_last = waiting.is_last_at(end);
        if let Found(before) = self.examine_up_to(end.next - 1, &mut grounds)? {
            match self.examine_urgent(before) {
                Ok(Found(it)) if it == end => return Ok((Account::EndsWithUrgent, Grounds::Hash)),
                Err(unknown) if !self.is_out_of_patience() || is_last == Some(true) => {
                    return Err(unknown);
                }
                Ok(Found(_)) | Err(_) => return Ok((if_ordinary, grounds)),
                Ok(Lost) => {}
            }
        }
        let account = match (is_last, if_ordinary) {
            _ if !may_count_to(end.next - 1) => Account::Foreign,
            (Some(true), _) if has_place => return Ok((Account::EndsWithUrgent, Grounds::Hash)),
            (Some(true), _) => Account::EndsWithUrgent,
            (Some(false), Account::Ordinary) => Account::Ordinary,
            // It goes first of all if its place cannot be stored.
            (_, Account::Foreign) if end.next == front + 1 => Account::EndsWithLostUrgent,
            _ => Account::EndsWithEither,
        };
        Ok((account, grounds))
    }

    /// Erases `count` ordinary reports, and tells of them unless a hash has shown that they are saved.
    pub(super) fn erase(
        &mut self,
        count: usize,
        position: Position,
        is_checked: bool,
    ) -> Result<(), O::Error> {
        if !is_checked && count > 0 {
            self.outbox.count_unchecked(count);
            self.unchecked = self.unchecked.saturating_add(count as u32);
        }
        self.outbox.release(count, position)
    }

    /// Call it when an ack's position has been dealt with, or storage has failed at that.
    pub(super) fn on_storage(&mut self, has_worked: bool, now: Duration) {
        if let Some(urgent) = self.urgent_mut() {
            urgent.patience = match urgent.patience {
                _ if has_worked => Patience::Whole,
                Patience::Whole => Patience::Since(now),
                Patience::Since(then) if now < then + PATIENCE => Patience::Since(then),
                _ => Patience::Spent,
            };
        }
    }

    /// Where the ordinary reports before `next` take the session.
    fn examine_up_to(
        &mut self,
        next: u64,
        grounds: &mut Grounds<O::Error>,
    ) -> Result<Reading<Position>, O::Error> {
        let (front, mut at) = (self.held().start, self.last_known_up_to(next));
        while at.next < next {
            match (self.outbox).examine((at.next - front) as usize, |it| at.after(it)) {
                Ok(Found(after)) => at = after,
                Ok(Lost) => return Ok(Lost),
                Err(unknown) if self.is_out_of_patience() => {
                    *grounds = Grounds::Unknown(unknown);
                    return Ok(Lost);
                }
                Err(unknown) => return Err(unknown),
            }
        }
        Ok(Found(at))
    }

    fn examine_urgent(&mut self, before: Position) -> Result<Reading<Position>, O::Error> {
        let has_urgent = self.has_urgent();
        let urgent = self.urgent_mut().filter(|_| has_urgent);
        urgent.map_or(Ok(Lost), |it| it.outbox.examine(0, |it| before.after(it)))
    }

    fn is_out_of_patience(&self) -> bool {
        self.has_urgent() && (self.urgent.as_ref()).is_some_and(|it| it.patience == Patience::Spent)
    }
}
