//! A link so slow that each ack comes after its key has ended.
//!
//! Such an ack may be forged, so it is only a hint to handshake. The welcome's position has committed, and no ack key can
//! forge it, so that erases the reports. The vehicle goes on under its old ticket, and the new one is never used.
//!
//! A welcome fences nothing off, so by itself it can neither renumber reports nor give up a lost one. But it names the
//! shard's epoch. If that is still the late answer's, no rekey had replaced its key when it came, and so it can say that
//! the welcome's position is final.

use core::time::Duration;

use rand::CryptoRng;
use wire::{AckNonce, Epoch, Grant, Header, KeyId, Outcome, PrivateKey, Waiting};

use super::{HANDSHAKE_SPREAD, NO_HOLE, Stage, Vehicle, kept};
use crate::{
    Acked, Outbox,
    collections::boxed,
    timing::{HANDSHAKE_AFTER, up_to},
};

pub(super) struct LateAck {
    answers: Header,
    nonce: AckNonce,
    outcome: Outcome,
    /// That a command waits is only ever a hint.
    waiting: Waiting,
    doubt: Doubt,
}

/// What a welcome must bear out, before late answers are believed.
#[derive(Clone, Copy)]
pub(crate) struct Doubt {
    epoch: Epoch,
    packet_number: u16,
    /// They all came before this.
    until: Duration,
}

impl Doubt {
    pub fn new(answers: &Header, now: Duration) -> Self {
        Self {
            epoch: answers.epoch,
            packet_number: answers.packet_number,
            until: now + HANDSHAKE_AFTER,
        }
    }

    /// Whether the same welcome will do for another answer, which has just come.
    pub fn covers(&self, answers: &Header, now: Duration) -> bool {
        answers.epoch == self.epoch && now < self.until
    }
}

/// The shard's epoch at some time since `since`, by a welcome's word. `None` bears nothing out.
#[derive(Default)]
pub(super) struct Confirmed {
    epoch: Option<Epoch>,
    since: Duration,
}

impl<O: Outbox, K: PrivateKey> Vehicle<O, K> {
    pub(super) fn on_late_ack(
        &mut self,
        answers: Header,
        nonce: AckNonce,
        outcome: Outcome,
        waiting: Waiting,
        now: Duration,
        rng: &mut impl CryptoRng,
    ) {
        if matches!(outcome, Outcome::Busy { .. } | Outcome::Gap) || self.late.is_some() {
            return;
        }
        let doubt = Doubt::new(&answers, now);
        self.ask_about(doubt, rng);
        self.late = Some(boxed(LateAck {
            answers,
            nonce,
            outcome,
            waiting,
            doubt,
        }));
    }

    pub(crate) fn ask_about(&mut self, doubt: Doubt, rng: &mut impl CryptoRng) {
        let at = doubt.until + up_to(HANDSHAKE_SPREAD, rng);
        self.handshakes.request_on_hint(at, doubt.packet_number);
    }

    /// Whether the answers are to be believed, or `None` if that has yet to be heard.
    pub(crate) fn bears_out(&self, doubt: Doubt) -> Option<bool> {
        let Confirmed { epoch, since } = self.confirmed;
        (since >= doubt.until).then_some(epoch == Some(doubt.epoch))
    }

    /// Call it on a welcome, before its handshake ends. `key` is the one that the hello was sealed to.
    pub(super) fn confirm(&mut self, grant: &Grant, key: KeyId) {
        let epoch = Epoch {
            series: key.series,
            step: grant.clock.step,
            period: grant.clock.period,
        };
        let is_the_same_key = (self.keys.as_ref()).is_some_and(|it| it.handshake_key() == key);
        self.confirmed = Confirmed {
            epoch: is_the_same_key.then_some(epoch),
            since: self.handshakes.began(),
        };
    }

    pub(super) fn on_timely_ack(&mut self, answers: &Header, now: Duration) {
        // It is quicker now to ask again.
        self.confirmed = Confirmed {
            epoch: None,
            since: now,
        };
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
        let is_opening = self.stage == Stage::Opening;
        let keys = (self.keys.as_mut()).filter(|it| it.handshake_key() == key);
        let (Some(late), Some(keys)) = (self.late.take(), keys) else {
            return Ok(None);
        };
        keys.advance(grant.clock, now);
        let position = grant.position;
        // The ack says only that the position is final, so no key that has leaked can choose it.
        let is_fenced = matches!(late.outcome, Outcome::Saved { position: it, .. } if it == position)
            && self.bears_out(late.doubt) == Some(true);
        let outcome = Outcome::Saved {
            position,
            saved_now: 0,
        };
        let mut acked = Acked::new(late.answers, late.nonce, outcome, self.held().start);
        if late.waiting != Waiting::default() {
            acked.extras = kept(late.waiting.to_extras());
        }
        if is_opening && !is_fenced {
            if !self.open_on_welcome(grant, &mut acked, now)? {
                return Ok(None);
            }
        } else if is_opening || self.stage == Stage::Open && position.next > self.held().start {
            let taken = self.on_position(position, &mut acked, now, rng);
            self.on_storage(taken.is_ok(), now);
            taken?;
        } else {
            return Ok(None);
        }
        let took_s = now.as_secs() - (late.doubt.until - HANDSHAKE_AFTER).min(now).as_secs();
        self.flight.on_slow_round_trip(Duration::from_secs(took_s));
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
