//! What an outbox can be asked to do, and what it must then hold.

use std::{collections::VecDeque, ops::Range};

use rand::Rng;
use wire::SignedHandshakeKey;
use wrenfield_vehicle::{FlashOutbox, Outbox, Position};

use crate::chip::Shared;

#[derive(Clone)]
pub enum Step {
    Push(Vec<u8>),
    Release(usize),
    Number(Position),
    Key(u8),
}

/// What an outbox must hold.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    /// `None` is a hole.
    pub reports: VecDeque<Option<Vec<u8>>>,
    pub position: Option<Position>,
    pub key: Option<SignedHandshakeKey>,
}

impl Contents {
    pub fn of(outbox: &impl Outbox) -> Self {
        let reports = (0..outbox.len())
            .map(|index| outbox.with_report(index, <[u8]>::to_vec))
            .collect();
        Self {
            reports,
            position: outbox.position(),
            key: outbox.handshake_key(),
        }
    }

    pub fn after(&self, step: &Step) -> Self {
        let mut after = self.clone();
        match step {
            Step::Push(report) => after.reports.push_back(Some(report.clone())),
            Step::Release(count) => {
                let released = after.reports.drain(..(*count).min(self.reports.len()));
                after.position = Some(
                    released
                        .flatten()
                        .fold(self.position.unwrap(), |at, report| at.after(&report)),
                );
            }
            Step::Number(position) => after.position = Some(*position),
            &Step::Key(series) => {
                after.key = Some(SignedHandshakeKey::from_bytes(&[series; _]));
            }
        }
        after
    }

    /// A step that did not succeed may have been taken after all, and a push may leave a hole.
    pub fn after_failing(&self, step: &Step) -> Vec<Self> {
        let mut allowed = vec![self.clone(), self.after(step), self.clone()];
        allowed[2]
            .reports
            .extend(matches!(step, Step::Push(_)).then_some(None));
        allowed
    }

    /// A failed push that left no trace in the flash leaves no hole after a reboot.
    pub fn without_last_holes(&self) -> Self {
        let mut trimmed = self.clone();
        trimmed.reports.truncate(
            self.reports
                .iter()
                .rposition(Option::is_some)
                .map_or(0, |last| last + 1),
        );
        trimmed
    }

    /// Whether releasing some reports would make it `other`. A power cut may undo releases, and no more.
    pub fn leads_to(&self, other: &Self) -> bool {
        match self.reports.len().checked_sub(other.reports.len()) {
            Some(count @ 1..) if self.position.is_some() => {
                self.after(&Step::Release(count)) == *other
            }
            _ => self == other,
        }
    }
}

/// Returns what the outbox must hold afterwards, if it said that it had taken the step.
pub fn take(step: &Step, outbox: &mut FlashOutbox<Shared>, before: &Contents) -> Option<Contents> {
    let after = before.after(step);
    let is_taken = match step {
        Step::Push(report) => outbox.push(report).is_ok(),
        Step::Release(_) => outbox
            .release(before.reports.len() - after.reports.len(), after.position?)
            .is_ok(),
        Step::Number(position) => outbox.number_from(*position).is_ok(),
        Step::Key(_) => outbox.save_handshake_key(after.key?).is_ok(),
    };
    is_taken.then_some(after)
}

pub fn draw_step(rng: &mut impl Rng, lengths: Range<usize>) -> Step {
    match rng.random_range(0..10) {
        0..6 => Step::Push(Vec::from_iter(
            (0..rng.random_range(lengths)).map(|_| rng.random::<u8>() | rng.random::<u8>()),
        )),
        6 | 7 => Step::Release(rng.random_range(1..6)),
        8 => Step::Number(Position {
            next: rng.random::<u32>().into(),
            hash: rng.random(),
        }),
        _ => Step::Key(rng.random()),
    }
}
