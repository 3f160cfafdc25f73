//! How long reports are kept, when an operator has asked for them not to be kept for ever.

use std::time::Duration;

use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};

/// Each step is a new directory and a flush in every shard, so steps are a share of the age, within these.
const STEPS_IN_AN_AGE: u32 = 16;
const SHORTEST_STEP: Duration = Duration::from_secs(1);
const LONGEST_STEP: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub age_s: u64,
    /// The age ago, by group time and by most wall clocks. Either can be wrong, so a shard lets go only
    /// of reports that are old by both.
    pub expire_before: GroupTime,
    pub dated_before: WallTime,
}

impl Retention {
    pub fn new(age_s: u64) -> Self {
        Self {
            age_s,
            expire_before: GroupTime::default(),
            dated_before: WallTime::default(),
        }
    }

    /// When it last advanced, if it ever has.
    pub(crate) fn time_reached(self) -> Option<GroupTime> {
        (self.expire_before > GroupTime(0))
            .then(|| self.expire_before + Duration::from_secs(self.age_s))
    }

    /// `date` is what most wall clocks say at `time`.
    pub fn advance(&mut self, time: GroupTime, date: WallTime) {
        let age = Duration::from_secs(self.age_s);
        let due = GroupTime(time.0.saturating_sub(self.age_s.saturating_mul(1000)));
        if due >= self.expire_before + (age / STEPS_IN_AN_AGE).clamp(SHORTEST_STEP, LONGEST_STEP) {
            self.expire_before = due;
            self.dated_before = WallTime(date.0.saturating_sub(time.0 - due.0));
        }
    }
}
