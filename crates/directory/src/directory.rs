//! Everything that the control group decides, as one value that servers copy from each other.

use context::{Schedule, Seeds};
use serde::{Deserialize, Serialize};
use wire::RootPublic;

use crate::Layout;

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
    /// A shard cuts a segment after about this much log. It never changes, since all of a shard's
    /// replicas must cut at the same entries.
    pub cut_bytes: usize,
}

impl Directory {
    pub const FORMAT: u32 = 1;
    /// A server holds about this much in memory for each of its replicas.
    pub const USUAL_CUT_BYTES: usize = 32 << 20;

    /// What is known from both: the later version, and every removal that either has heard of.
    #[must_use]
    pub fn merged(&self, other: &Directory) -> Directory {
        let (later, earlier) = if other.version > self.version { (other, self) } else { (self, other) };
        let mut merged = later.clone();
        merged.layout.removed.extend(&earlier.layout.removed);
        merged
    }
}
