//! An urgent report must not wait for a silent chip, and that chip's reports must not be erased on the group's word.
//!
//! So the vehicle takes the group's position, keeps every report, and stores a [`Claim`] in the urgent outbox. No ordinary
//! report is sent until the chip has answered and the claim is checked. If it is false, another device made that position.

use wire::{Position, PrivateKey};

use super::{Vehicle, note::Footnote};
use crate::{
    Clock, Outbox,
    Reading::{Found, Lost},
    flash::{POSITION_BYTES, position_bytes, position_in},
};

/// That the ordinary reports at the front took the session `from` one position `to` another.
/// It is kept in the place of the urgent outbox's clock.
#[derive(Clone, Copy)]
struct Claim {
    /// What the ordinary outbox had [released](Outbox::released) before them. Any more, and the claim is spent.
    released: u64,
    from: Position,
    to: Position,
}

impl From<Claim> for Clock {
    fn from(claim: Claim) -> Self {
        let mut bytes = [0; _];
        // The complement, or the clock of storage that was once an ordinary outbox could pass for a claim.
        bytes[..8].copy_from_slice(&(!claim.released).to_le_bytes());
        bytes[8..][..POSITION_BYTES].copy_from_slice(&position_bytes(claim.from));
        bytes[8 + POSITION_BYTES..].copy_from_slice(&position_bytes(claim.to));
        Self::from_bytes(&bytes)
    }
}

impl Claim {
    fn in_place_of(clock: Clock) -> Option<Self> {
        let bytes = clock.to_bytes();
        let (released, positions) = bytes.split_first_chunk()?;
        let (from, to) = positions.split_at(POSITION_BYTES);
        Some(Self {
            released: !u64::from_le_bytes(*released),
            from: position_in(from)?,
            to: position_in(to)?,
        })
    }
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    /// Goes on `from` the front `to` the group's position, and erases nothing.
    pub(super) fn take_on_trust(&mut self, from: Position, to: Position) -> Result<(), O::Error> {
        let released = self.outbox.released().unwrap_or(0);
        if let Some(urgent) = self.urgent_mut() {
            (urgent.outbox).save_clock(Claim { released, from, to }.into())?;
            urgent.has_claim = true;
        }
        self.outbox.release(0, to)
    }

    /// Call it at a boot, since the ordinary outbox could not store that it had gone on.
    pub(super) fn resume_claim(&mut self) -> Result<(), O::Error> {
        if let Some(claim) = self.claim() {
            self.catch_up_with(Footnote {
                end: claim.to,
                newer_from: 0,
                released: Some(claim.released),
            })?;
            self.set_has_claim(self.is_at_front(claim));
        }
        Ok(())
    }

    pub(super) fn has_claim(&self) -> bool {
        self.urgent.as_ref().is_some_and(|it| it.has_claim)
    }

    /// Call it on an opening `position`. While the chip is silent, only one that needs none of its reports may pass.
    pub(super) fn check_claim(&mut self, position: Position) -> Result<(), O::Error> {
        let checked = self.has_claim().then(|| self.settle_claim());
        let is_urgents = position.next == self.held().start + 1
            && (self.urgent.as_ref()).is_some_and(|it| it.waiting().has_end(position));
        let may_pass =
            self.has_urgent() && (is_urgents || self.outbox.position() == Some(position));
        checked.filter(|_| !may_pass).unwrap_or(Ok(()))
    }

    /// Call it on a renumbering, after which the claim's positions mean nothing.
    pub(super) fn drop_claim(&mut self) {
        let is_stored = self.claim().is_some();
        if let Some(urgent) = self.urgent_mut().filter(|_| is_stored) {
            urgent.has_claim = false;
            let _ = urgent.outbox.save_clock(Clock::default());
        }
    }

    /// Erases the reports if the claim is true. If not it goes back, so that the group's position renumbers it.
    fn settle_claim(&mut self) -> Result<(), O::Error> {
        let front = self.outbox.position().unwrap_or_default();
        if let Some(claim) = self.claim().filter(|it| self.is_at_front(*it)) {
            let (count, mut at) = ((claim.to.next - claim.from.next) as usize, claim.from);
            for index in 0..count {
                at = match self.outbox.examine(index, |it| at.after(it))? {
                    Found(after) => after,
                    Lost => break,
                };
            }
            if at.next == claim.to.next && at != claim.to {
                self.sent_end = claim.from.next;
                self.set_has_claim(false);
                return self.outbox.release(0, claim.from);
            }
            self.erase(count, front, at == claim.to)?;
            self.sent_end = self.sent_end.saturating_sub(count as u64).max(front.next);
            self.recount_overtaken();
        }
        // Or a boot would find the claim open, and more reports sent behind it.
        self.outbox.number_to_send(front)?;
        self.set_has_claim(false);
        Ok(())
    }

    fn set_has_claim(&mut self, has_claim: bool) {
        if let Some(urgent) = self.urgent_mut() {
            urgent.has_claim = has_claim;
        }
    }

    fn claim(&self) -> Option<Claim> {
        Claim::in_place_of(self.urgent_outbox()?.clock()).filter(|it| it.from.next < it.to.next)
    }

    fn is_at_front(&self, claim: Claim) -> bool {
        self.outbox.released() == Some(claim.released)
            && self.held().start >= claim.to.next
            && self.outbox.len() as u64 >= claim.to.next - claim.from.next
    }
}
