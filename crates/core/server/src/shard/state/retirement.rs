//! Retires the tickets from before a blackout, slowly enough that reports go on.
//!
//! Group time may have missed part of the gap, so those tickets may be older than it says. To end them at once
//! would have the whole fleet handshake at once. Instead the shard takes a step every minute. A vehicle renews its
//! ticket at a random step before the 16th, which no ticket outlives.

use std::time::Duration;

use keys::{ClockOffset, GroupTime};
use serde::{Deserialize, Serialize};
use wire::MAX_STEPS_PER_TICKET;

/// Far longer than the grace, and than a ninth of the fleet needs to handshake.
const STEP_INTERVAL: Duration = Duration::from_secs(60);
/// The most that a ticket outlives its 28 hours by, if most wall clocks are right.
const MAX_TIME_MISSED_MS: i64 = 60_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Retirement {
    steps_left: u16,
    last_step: GroupTime,
    /// How far the date was ahead of group time before the blackout. Time that was missed adds to that.
    offset_before: ClockOffset,
}

impl Retirement {
    /// Begins with the blackout's own step. One that is `under_way` starts over, for the sake of the tickets
    /// that were issued meanwhile. Older ones lose nothing by that, since every step counts against them.
    pub fn begin(under_way: Option<Self>, offset_before: ClockOffset, now: GroupTime) -> Self {
        let offset_before = under_way.map_or(offset_before, |it| it.offset_before);
        Self {
            steps_left: MAX_STEPS_PER_TICKET,
            last_step: now,
            offset_before,
        }
    }

    pub fn is_step_due(self, now: GroupTime) -> bool {
        now >= self.last_step + STEP_INTERVAL
    }

    /// `None` once every ticket from before the blackout has ended.
    pub fn after_step(self, now: GroupTime) -> Option<Self> {
        (self.steps_left > 1).then(|| Self {
            steps_left: self.steps_left - 1,
            last_step: now,
            ..self
        })
    }

    /// Whether the wall clocks say that group time missed so much that the tickets must end at once. They may
    /// say so only later, once they have been put right.
    pub fn cannot_wait(self, offset: ClockOffset) -> bool {
        offset.0.saturating_sub(self.offset_before.0) > MAX_TIME_MISSED_MS
    }
}
