//! Tells a vehicle that is a moment behind from one that has brought a backlog.
//!
//! Both send full packets. The difference is in what they sent before: one that reports ten times a second has lately
//! sent many short packets, and one that was out of coverage has sent none. So short packets earn a session an
//! allowance of reports, which fades, and its longer packets keep their priority for as long as that lasts.
//!
//! Sessions share slots, and anyone can replay a packet. Either can only change who waits during an overload.

use std::{mem, time::Duration};

use serde::{Deserialize, Serialize};
use wire::{MAX_DATAGRAM_BYTES, SessionId};

use crate::prefetch::prefetch;

/// A byte each. A server that has more vehicles than this ranks them less sharply.
const SLOTS: usize = 1 << 18;
/// So a session may catch up on 4 to 8 s of its usual traffic.
const HALF_LIFE: Duration = Duration::from_secs(4);
/// A vehicle that is keeping up sends this many reports together now and then.
const MAX_REPORTS_IN_STEP: u8 = 2;
/// What gathers while a refused vehicle waits is no backlog of its own making.
const ALLOWANCE_FOR_A_REFUSAL: u8 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Class {
    /// Several reports, within the session's allowance. They are as urgent as fresh ones, and cheaper to save.
    CatchingUp,
    Fresh,
    /// A packet that is over half full, and beyond the allowance.
    Backlog,
}

pub(super) struct Classifier {
    allowances: Box<[u8]>,
    /// A slot, and what the last packet earned for it. It is added at the next, by when the slot is in the cache.
    earned: (usize, u8),
    halved_at: Duration,
}

impl Default for Classifier {
    fn default() -> Self {
        Self {
            allowances: vec![0; SLOTS].into(),
            earned: (0, 0),
            halved_at: Duration::ZERO,
        }
    }
}

impl Classifier {
    pub fn class_of(&self, session: SessionId, reports: u8, bytes: usize) -> Class {
        if reports <= MAX_REPORTS_IN_STEP {
            Class::Fresh
        } else if reports <= self.allowance(slot(session)) {
            Class::CatchingUp
        } else if bytes <= MAX_DATAGRAM_BYTES / 2 {
            Class::Fresh
        } else {
            Class::Backlog
        }
    }

    /// Takes note of a packet, and of what became of it.
    pub fn record(&mut self, session: SessionId, class: Class, reports: u8, was_admitted: bool) {
        self.add_earned();
        if class == Class::Fresh && reports <= MAX_REPORTS_IN_STEP && was_admitted {
            self.earned = (slot(session), reports);
            return prefetch(&self.allowances[slot(session)..][..1]);
        }
        let allowance = &mut self.allowances[slot(session)];
        *allowance = match class {
            Class::Backlog => return,
            // It may be the end of a backlog, which must not promote the rest.
            Class::Fresh if reports > MAX_REPORTS_IN_STEP => return,
            _ if !was_admitted => allowance.saturating_add(ALLOWANCE_FOR_A_REFUSAL),
            _ => allowance.saturating_sub(reports),
        };
    }

    /// Halves at most once however long it has been, since a server that was paused has heard nobody.
    pub fn fade(&mut self, now: Duration) {
        if now >= self.halved_at + HALF_LIFE {
            self.halved_at = now;
            self.add_earned();
            self.allowances.iter_mut().for_each(|it| *it /= 2);
        }
    }

    fn allowance(&self, slot: usize) -> u8 {
        let earned = if self.earned.0 == slot {
            self.earned.1
        } else {
            0
        };
        self.allowances[slot].saturating_add(earned)
    }

    fn add_earned(&mut self) {
        let (slot, earned) = mem::take(&mut self.earned);
        self.allowances[slot] = self.allowances[slot].saturating_add(earned);
    }
}

/// The low bits of a session's id are already a hash.
fn slot(session: SessionId) -> usize {
    session.0 as usize % SLOTS
}

#[cfg(test)]
mod tests {
    use super::*;

    const VAN: SessionId = SessionId(1);

    /// How many full packets keep their priority after a minute of one report each `period_ms`.
    fn full_packets_after(period_ms: usize, last_was_admitted: bool) -> usize {
        let mut classifier = Classifier::default();
        for ms in (0..60_000).step_by(period_ms) {
            classifier.fade(Duration::from_millis(ms));
            classifier.record(VAN, Class::Fresh, 1, true);
        }
        classifier.record(VAN, Class::Fresh, 1, last_was_admitted);
        let keeps_priority = |_: &_| {
            let class = classifier.class_of(VAN, 10, MAX_DATAGRAM_BYTES);
            classifier.record(VAN, class, 10, true);
            class == Class::CatchingUp
        };
        (0..100).take_while(keeps_priority).count()
    }

    #[test]
    fn a_vehicle_may_catch_up_on_some_seconds_of_its_usual_traffic_or_on_a_refusal() {
        assert_eq!(full_packets_after(5000, true), 0);
        assert_eq!(full_packets_after(100, true), 8);
        assert_eq!(full_packets_after(5000, false), 3);
    }
}
