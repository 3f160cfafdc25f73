//! Which keys a shard accepts: where the promise of at most 10 seconds is kept.
//!
//! A scheduled key can be accepted for longest. Beyond its period it gets
//!
//! | | |
//! |---|---|
//! | [`EARLY`] | 1.0 s |
//! | [`GRACE`] | 7.0 s |
//! | a new leader's clock, behind by one answer's delay | 0.5 s |
//! | a copy that shares a verdict at the receiver | 0.5 s |
//!
//! which leaves a second to spare. A leader that has been deposed without knowing it stops within
//! its lease, which is well inside the grace that it might have missed the start of.

use std::{collections::VecDeque, ops::RangeInclusive, time::Duration};

use keys::{GroupTime, Schedule, steps_behind};
use wire::Epoch;

use crate::{
    messages::{Uncommitted, Verdict},
    shard::state::{KeyStep, Ledger},
};

/// A vehicle has its time from a server whose group time may be a little ahead of ours.
const EARLY: Duration = Duration::from_secs(1);
/// More than the 5 s between a van's reports, so that its ordinary ack tells it of a forced rekey. One
/// that misses the grace only pays another round trip.
const GRACE: Duration = Duration::from_secs(7);

/// The epochs of one shard at one moment.
#[derive(Clone)]
pub(crate) struct Epochs {
    pub key_step: KeyStep,
    pub period: u32,
    periods: RangeInclusive<u32>,
    steps_in_grace: u16,
}

impl Epochs {
    pub fn new(ledger: &Ledger, steps_in_grace: u16, schedule: &Schedule, time: GroupTime) -> Self {
        Self {
            key_step: ledger.key_step(),
            period: schedule.period_at(time),
            periods: schedule.period_at(time - GRACE)..=schedule.period_at(time + EARLY),
            steps_in_grace,
        }
    }

    pub fn current(&self) -> Epoch {
        Epoch {
            series: self.key_step.series,
            step: self.key_step.step,
            period: self.period,
        }
    }

    /// `None` if a packet under this epoch may be accepted.
    pub fn refusal(&self, epoch: Epoch) -> Option<Verdict<Uncommitted>> {
        if epoch.series != self.key_step.series {
            // If the receiver is ahead, the new seeds are about to reach this leader too.
            return Some(if epoch.series < self.key_step.series {
                Verdict::Expired
            } else {
                Verdict::NO_LEADER
            });
        }
        let is_in_force = self.periods.contains(&epoch.period)
            && steps_behind(epoch, self.key_step.step) <= self.steps_in_grace;
        (!is_in_force).then_some(Verdict::Stale)
    }
}

/// When the grace of each recent forced rekey ends. It lives only in a leader's memory, so neither a
/// failover nor a replayed log can start a grace again. It is counted in group time, which follows the fastest clock
/// in touch, since the leader's own may run slow.
#[derive(Default)]
pub(crate) struct Grace(VecDeque<GroupTime>);

impl Grace {
    pub fn begin(&mut self, now: GroupTime) {
        self.0.retain(|&until| now < until);
        self.0.push_back(now + GRACE);
    }

    pub fn steps(&self, now: GroupTime) -> u16 {
        self.0.iter().filter(|&&until| now < until).count() as u16
    }
}

#[cfg(test)]
mod tests {
    use wire::MAX_STEPS_PER_TICKET;

    use super::*;
    use crate::{shard::state::Command, time::Era};

    const SCHEDULE: Schedule = Schedule::new(GroupTime(0), 60_000);

    fn accepts(ledger: &Ledger, steps_in_grace: u16, ms: u64, epoch: Epoch) -> bool {
        Epochs::new(ledger, steps_in_grace, &SCHEDULE, GroupTime(ms))
            .refusal(epoch)
            .is_none()
    }

    #[test]
    fn a_periods_key_is_accepted_from_one_second_early_to_seven_late() {
        let epoch = Epoch {
            period: 1,
            ..Epoch::default()
        };
        let accepted =
            [58_999, 59_000, 126_999, 127_000].map(|ms| accepts(&Ledger::default(), 0, ms, epoch));
        assert_eq!(accepted, [false, true, true, false]);
    }

    #[test]
    fn no_key_that_a_ticket_can_derive_is_accepted_once_tickets_have_been_ended() {
        let mut ledger = Ledger::default();
        ledger.apply(&Command::EndTickets {
            series: None,
            rollovers: Vec::new(),
            era: Era(1),
        });
        // Not even in the grace of a later rekey.
        ledger.apply(&Command::Rekey { id: 1, period: 0 });

        for step in 0..=MAX_STEPS_PER_TICKET {
            assert!(
                !accepts(
                    &ledger,
                    1,
                    0,
                    Epoch {
                        step,
                        ..Epoch::default()
                    }
                ),
                "step {step}"
            );
        }
        assert!(accepts(
            &ledger,
            1,
            0,
            Epoch {
                step: MAX_STEPS_PER_TICKET + 1,
                ..Epoch::default()
            }
        ));
    }
}
