//! Where any session may have had reports that its shard never knew of, since that went on from a backup.

use std::ops::Range;

use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};

/// From a backup until the shard went on from it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Unknown {
    pub positions: Range<GroupTime>,
    /// The dates that come after those. A restore from the archive is dated by the operator's clock, which may be slow.
    /// So the loss runs on to the earliest date that the new servers have given an entry.
    pub overrun: Range<WallTime>,
}

impl Unknown {
    const NOT_YET: WallTime = WallTime(u64::MAX);

    /// For positions that end at a time which a running server has given.
    pub fn exactly(positions: Range<GroupTime>) -> Self {
        let overrun = WallTime(0)..WallTime(0);
        Self { positions, overrun }
    }

    /// For positions that end at `date`, when no server was running.
    pub fn at_least(positions: Range<GroupTime>, date: WallTime) -> Self {
        let overrun = date..Self::NOT_YET;
        Self { positions, overrun }
    }

    /// Later entries count too, or a start with fast clocks would have new reports refused long after they were mended.
    pub fn add_entry(&mut self, date: WallTime) {
        self.overrun.end = self.overrun.end.min(date);
    }

    pub fn has_ended(&self) -> bool {
        self.overrun.end != Self::NOT_YET
    }
}
