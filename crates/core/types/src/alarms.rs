//! What vehicles have said of reports that the group acknowledged, and no longer has.

use keys::WallTime;
use serde::{Deserialize, Serialize};
use wire::SessionId;

use crate::Name;

/// One vehicle's word that the group has lost some of its reports. Nothing can check it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    /// How many reports the group had. Sequence numbers from here on have been given out again.
    pub found: u64,
    /// How many the vehicle says were acknowledged. If that is no more, it says that they were other reports.
    pub acknowledged: u64,
    /// When it last said so.
    #[serde(rename = "raised_ms")]
    pub raised: WallTime,
}

/// The alarms of one open shard that no operator has cleared.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AlarmStatus {
    /// How many vehicles have raised one.
    pub vehicles: u64,
    /// How many of those no restore or unsafe recovery can account for.
    pub unexplained: u64,
    /// More have raised one than the shard can list. The counts are then too low, and every session is flagged.
    pub overflowed: bool,
    /// A few of the vehicles, the unexplained ones first.
    pub examples: Vec<(SessionId, Option<Name>)>,
}
