//! What a shard's leader tells the planner of its load.

use serde::{Deserialize, Serialize};

use crate::{SiteId, since_v2};

/// What a shard's leader has saved in the last few seconds, apart from backlogs that will pass.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadSample {
    /// From each half of its bucket.
    pub reports_per_min: [u32; 2],
    /// Whether some of that half's came from vehicles that an overload keeps behind, so more were offered than were saved.
    pub is_behind: [bool; 2],
    /// The sites that received at least half as many of them as any other did.
    pub sites: Vec<SiteId>,
    /// Its home received under a quarter as many as some other site.
    pub has_left_home: bool,
    /// All that the shard has, whether or not they report.
    #[serde(default, with = "since_v2::hint")]
    pub sessions: u32,
    /// Commands for many vehicles have nearly filled its mailboxes.
    #[serde(default, with = "crate::since_v4_1")]
    pub needs_room_for_mail: bool,
}
