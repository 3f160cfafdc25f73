//! What a credential is held to, beyond its role.

use std::collections::BTreeSet;

use keys::WallTime;
use serde::{Deserialize, Serialize};

use crate::since_v4_1;

/// Servers go by the copy in the certificate, so a limit holds before any record has reached them. A certificate with a
/// limit that a server does not know is refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// How many trackers a workshop may replace in any 24 hours.
    pub replacements_a_day: Option<u32>,
    /// It opens nothing from this date on.
    pub expires: Option<WallTime>,
    /// It reaches only the vehicles of these regions.
    pub regions: Option<BTreeSet<String>>,
    /// It reaches only the vehicles that its certificate lists, which are this many. Every server has the directory, and
    /// every backup too, so the list is kept out of that.
    pub vehicles: Option<u32>,
    /// What an issuer may give.
    #[serde(with = "since_v4_1", skip_serializing_if = "since_v4_1::is_left_out")]
    pub issues: Option<Issues>,
    /// It reaches only the reports that were received from this date on. Servers go by the sequence numbers that the
    /// date stood for at its issue, which its certificate lists.
    #[serde(with = "since_v4_1", skip_serializing_if = "since_v4_1::is_left_out")]
    pub since: Option<WallTime>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Issues {
    pub roles: BTreeSet<String>,
    pub longest_life_s: u32,
}
