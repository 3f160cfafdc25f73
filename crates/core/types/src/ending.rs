//! What a shard has ended of one session, in a form that can be kept elsewhere and handed back.

use directory::{Erasure, Statement};
use keys::{GroupTime, WallTime};
use serde::{Deserialize, Serialize};

use crate::KeyRecord;

/// It names its history and its key, so that it never covers later reports or keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ending {
    /// The group's id.
    pub group: u64,
    /// How many unsafe recoveries the shard had been through.
    pub recovery: u8,
    /// When the shard said all this.
    pub at: GroupTime,
    /// The key that the session then had. Every earlier one is ended too.
    pub key: KeyRecord,
    /// Its latest, which takes in the earlier ones.
    pub erased: Option<Erased>,
}

/// An erasure, with what another history needs to apply it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Erased {
    /// As the shard has it.
    pub erasure: Erasure,
    /// When it was first asked for.
    pub date: WallTime,
    /// Whether it took every report that the vehicle had, and so means any other history's from before that date.
    pub is_whole: bool,
}

impl Statement for Ending {
    const KIND: &str = "ending";
}

impl Ending {
    /// This many make a body of under 1 MiB, but for their workshops' replacements.
    pub const MAX_IN_A_CALL: usize = 1024;
}
