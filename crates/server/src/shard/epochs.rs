//! Which keys a shard accepts: where the promise of at most 10 seconds is kept.
//!
//! A scheduled key can be accepted for longest. Beyond its period it gets
//!
//! | | |
//! |---|---|
//! | [`EARLY_MS`] | 1.0 s |
//! | [`GRACE`] | 7.0 s |
//! | a new leader's clock, behind by one answer's delay | 0.5 s |
//! | a copy that shares a verdict at the receiver | 0.5 s |
//!
//! which leaves a second to spare. A leader that has been deposed without knowing it stops within
//! its lease, which is well inside the grace that it might have missed the start of.

use std::{collections::VecDeque, time::Duration};

use context::{GroupTime, Schedule};
use serde::{Deserialize, Serialize};
use wire::Epoch;

use super::ledger::{FIRST_STEPS, Ledger};

/// A vehicle's clock that is 200 parts in a million fast gains 0.7 s in an hour.
const EARLY_MS: u64 = 1_000;
/// More than the 5 s between a van's reports, so that it hears of a forced rekey in time.
const GRACE: Duration = Duration::from_secs(7);
/// Operators may use this many of a period's 255 steps. The rest are kept for blackouts.
pub(crate) const MOST_FORCED_STEPS: u8 = 200;

/// The epochs of one shard at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Epochs {
    pub oldest: Epoch,
    floor: Epoch,
    pub offer: Offer,
    pub newest: Epoch,
}

/// What a receiver needs to hand out a shard's keys.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub current: Epoch,
    first_step: u8,
}

impl Offer {
    /// The epoch for a vehicle now on `used` to collect.
    pub fn after(self, used: Epoch) -> Epoch {
        if used < self.current {
            self.current
        } else {
            Epoch { period: used.period + 1, step: self.first_step, ..used }
        }
    }
}

impl Epochs {
    /// `lowest` is the floor, or what grace lowers it to.
    pub fn new(ledger: &Ledger, lowest: Epoch, schedule: &Schedule, time: GroupTime) -> Self {
        let &Ledger { floor, first_step, .. } = ledger;
        let scheduled =
            |ms| Epoch { series: floor.series, period: schedule.period_at(GroupTime(ms)), step: first_step };
        Self {
            oldest: lowest.max(scheduled(time.0.saturating_sub(GRACE.as_millis() as u64))),
            floor,
            offer: Offer { current: floor.max(scheduled(time.0)), first_step },
            newest: floor.max(scheduled(time.0 + EARLY_MS)),
        }
    }

    pub fn accepts(&self, epoch: Epoch) -> bool {
        let is_scheduled = epoch.period > self.oldest.period;
        (self.oldest..=self.newest).contains(&epoch)
            && (!is_scheduled || epoch.step >= self.offer.first_step)
            // A higher step than the first is one that a forced rekey reached, or another era's.
            && (epoch <= self.floor || epoch.step == self.offer.first_step)
    }

    /// Where a new series begins: above any first step, so that it is accepted whichever this era has.
    pub fn first_of(&self, series: u8) -> Epoch {
        Epoch { series, period: self.offer.current.period, step: FIRST_STEPS }
    }

    /// The first epoch that no vehicle can have used yet.
    pub fn unused(&self) -> Epoch {
        match self.newest.step.checked_add(1) {
            Some(step) => Epoch { step, ..self.newest },
            None => Epoch { period: self.newest.period + 1, step: FIRST_STEPS, ..self.newest },
        }
    }
}

/// Floors that forced rekeys have replaced, each with the end of its grace. It lives only in a
/// leader's memory, so neither a failover nor a replayed log can start a grace again.
#[derive(Default)]
pub(crate) struct Grace(VecDeque<(Epoch, Duration)>);

impl Grace {
    pub fn begin(&mut self, old_floor: Epoch, now: Duration) {
        self.0.retain(|&(_, until)| now < until);
        self.0.push_back((old_floor, now + GRACE));
    }

    pub fn lowest(&self, floor: Epoch, now: Duration) -> Epoch {
        self.0.iter().find(|&&(_, until)| now < until).map_or(floor, |&(old_floor, _)| old_floor)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Command, *};
    use crate::clock::Era;

    const SCHEDULE: Schedule = Schedule { founded: GroupTime(0), period_ms: 60_000 };

    fn epochs(ledger: &Ledger, ms: u64) -> Epochs {
        Epochs::new(ledger, ledger.floor, &SCHEDULE, GroupTime(ms))
    }

    #[test]
    fn a_key_collected_ahead_of_a_blackout_is_never_accepted_after_it() {
        for first_step in 0..FIRST_STEPS {
            let mut ledger = Ledger::default();
            ledger.first_step = first_step;
            let before = epochs(&ledger, 30_000);
            let collected = before.offer.after(before.offer.current);
            assert!(epochs(&ledger, 60_000).accepts(collected));

            ledger.apply(Command::RaiseFloor { floor: before.unused(), era: Era(1), rekey: None });

            let accepted_at =
                (30_000..200_000).step_by(500).find(|&ms| epochs(&ledger, ms).accepts(collected));
            assert_eq!(accepted_at, None, "{collected}");
        }
    }
}
