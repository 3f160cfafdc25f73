//! A link so slow that each ack comes after its key has ended.
//!
//! Such an ack may be forged, so it is only a hint to handshake. The welcome's position has committed, and no ack key can
//! forge it, so that erases the reports. The vehicle goes on under its old ticket, and the new one is never used.
//! A welcome fences nothing off, so it can neither renumber reports nor give up a lost one.

use core::time::Duration;

use rand::CryptoRng;
use wire::{AckNonce, Grant, Header, KeyId, Outcome, PrivateKey};

use super::{HANDSHAKE_SPREAD, NO_HOLE, Stage, Vehicle};
use crate::{Acked, Outbox, collections::boxed, timing::up_to};

/// After a mere stall, a retry is answered in time by then, and calls the handshake off.
const HANDSHAKE_AFTER: Duration = Duration::from_secs(2);

pub(super) struct LateAck {
    answers: Header,
    nonce: AckNonce,
    came_at_s: u16,
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    pub(super) fn on_late_ack(
        &mut self,
        answers: Header,
        nonce: AckNonce,
        outcome: Outcome,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        if matches!(outcome, Outcome::Busy { .. } | Outcome::Gap) || self.late.is_some() {
            return;
        }
        let at = now + HANDSHAKE_AFTER + up_to(HANDSHAKE_SPREAD, rng);
        self.handshakes.request_on_hint(at, answers.packet_number);
        let came_at_s = now.as_secs() as u16;
        self.late = Some(boxed(LateAck {
            answers,
            nonce,
            came_at_s,
        }));
    }

    pub(super) fn on_timely_ack(&mut self, answers: &Header) {
        if self.late.take().is_some() {
            self.handshakes.key_worked(answers.packet_number);
        }
    }

    /// Takes a welcome in the place of a late ack. `None` if there was none, or the welcome gets the vehicle no further.
    pub(super) fn take_as_ack(
        &mut self,
        grant: &Grant,
        key: KeyId,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<Acked>, O::Error> {
        let (position, is_opening) = (grant.position, self.stage == Stage::Opening);
        let keys = (self.keys.as_mut()).filter(|it| it.handshake_key() == key);
        let (Some(late), Some(keys)) = (self.late.take(), keys) else {
            return Ok(None);
        };
        keys.advance(grant.clock, now);
        let outcome = Outcome::Saved {
            position,
            saved_now: 0,
        };
        let mut acked = Acked::new(late.answers, late.nonce, outcome, self.held().start);
        if is_opening {
            if !self.open_on_welcome(grant, &mut acked, now)? {
                return Ok(None);
            }
        } else if self.stage == Stage::Open && position.next > self.held().start {
            self.on_position(position, &mut acked, now, rng)?;
        } else {
            return Ok(None);
        }
        let took_s = (now.as_secs() as u16).wrapping_sub(late.came_at_s);
        self.flight
            .on_slow_round_trip(Duration::from_secs(took_s.into()));
        self.look_at_ages(now);
        Ok(Some(acked))
    }

    /// Older packets may yet be saved, so all that has been sent keeps its place.
    fn open_on_welcome(
        &mut self,
        grant: &Grant,
        acked: &mut Acked,
        now: Duration,
    ) -> Result<bool, O::Error> {
        let (position, urgent_before) = (grant.position, self.urgent_reports());
        self.begin_at(position)?;
        let Some(released) = self.release_up_to(position, false)? else {
            return Ok(false);
        };
        (acked.released, acked.was_urgent) = (released, self.urgent_reports() < urgent_before);
        if self.is_urgent_in_doubt() || self.hole == position.next {
            if acked.released.is_empty() {
                return Ok(false);
            }
            self.close(now);
        } else {
            (self.stage, self.hole) = (Stage::Open, NO_HOLE);
            self.flight.restart();
        }
        Ok(true)
    }
}
