//! Everything that the control group decides, as one value that servers copy from each other.

use context::{GroupTime, HandshakeSeed, Schedule, Seeds};
use serde::{Deserialize, Serialize};
use wire::RootPublic;

use crate::{Layout, Quota, Retention};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directory {
    /// [`Directory::FORMAT`]. It comes first, so that any reader can find it.
    pub format: u32,
    /// Random, to tell this group's disks from another's.
    pub group: u64,
    /// Certifies vehicles and handshake keys.
    pub root: RootPublic,
    /// 0 in the founding file. Only the control group makes later ones.
    pub version: u64,
    pub layout: Layout,
    pub schedule: Schedule,
    pub seeds: Seeds,
    /// Begins the series that the latest write-off calls for. It spreads with that write-off, and the
    /// control group then mints its seeds.
    pub write_off_key: Option<HandshakeSeed>,
    /// A shard cuts a segment after about this much log. It never changes, since all of a shard's
    /// replicas must cut at the same entries.
    pub cut_bytes: usize,
    /// `None` keeps every report for ever.
    pub retention: Option<Retention>,
    pub quota: Quota,
}

impl Directory {
    pub const FORMAT: u32 = 5;
    /// A server holds about this much in memory for each of its replicas.
    pub const USUAL_CUT_BYTES: usize = 32 << 20;

    /// A time that the group has surely reached, since it has erased seeds or expired reports up to it.
    /// The founding is left out: that time came from one wall clock, which may have been ahead.
    pub fn time_reached(&self) -> Option<GroupTime> {
        let first_kept = self.seeds.first().filter(|seed| *seed > 0);
        let by_seeds = first_kept.map(|seed| self.schedule.seed_starts(seed));
        by_seeds.max(self.retention.and_then(Retention::time_reached))
    }

    /// The series of the seeds or, just after a write-off, the one that they are about to move to.
    pub fn latest_series(&self) -> u8 {
        self.seeds.series().max(self.write_off_series())
    }

    /// 0 if there has been no write-off.
    pub fn write_off_series(&self) -> u8 {
        self.write_off_key.as_ref().map_or(0, HandshakeSeed::series)
    }

    /// Whether merging with `other` would change anything.
    pub fn can_learn_from(&self, other: &Directory) -> bool {
        other.is_later_than(self)
            || !self.layout.knows_removals_of(&other.layout)
            || other.write_off_series() > self.write_off_series()
    }

    /// What is known from both: the later one, and every removal and write-off in either.
    #[must_use]
    pub fn merged(&self, other: &Directory) -> Directory {
        let (later, earlier) = if other.is_later_than(self) { (other, self) } else { (self, other) };
        let mut merged = later.clone();
        merged.learn_removals(earlier);
        merged
    }

    /// Takes on all in `other` that spreads without a quorum.
    pub fn learn_removals(&mut self, other: &Directory) {
        self.layout.learn_removals(&other.layout);
        if other.write_off_series() > self.write_off_series() {
            self.write_off_key.clone_from(&other.write_off_key);
        }
    }

    /// The series counts first, since a control group that was written off may have reached any version.
    fn is_later_than(&self, other: &Directory) -> bool {
        (self.seeds.series(), self.version) > (other.seeds.series(), other.version)
    }
}
