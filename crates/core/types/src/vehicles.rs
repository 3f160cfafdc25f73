//! The list of vehicles: where a reader has got to in one shard's, and what it is given next.

use std::{fmt, str::FromStr};

use bytes::Bytes;
use keys::WallTime;
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use crate::{BadCursor, Summary};

/// A shard lists its vehicles in order of session, so the same place is good in both its children.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VehicleCursor {
    /// The shard whose list this is a place in.
    pub shard: ShardId,
    /// The last session that has been given.
    pub after: Option<SessionId>,
}

impl From<ShardId> for VehicleCursor {
    fn from(shard: ShardId) -> Self {
        Self { shard, after: None }
    }
}

impl fmt::Display for VehicleCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.shard)?;
        self.after.map_or(Ok(()), |after| write!(f, "-{after}"))
    }
}

impl FromStr for VehicleCursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        let (shard, after) = match text.split_once('-') {
            Some((shard, after)) => (shard, Some(after.parse().map_err(|_| BadCursor)?)),
            None => (text, None),
        };
        let shard = ShardId(shard.parse().map_err(|_| BadCursor)?);
        Ok(Self { shard, after })
    }
}

/// The next vehicles of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VehiclePage {
    /// The shard that was asked.
    pub shard: ShardId,
    /// In order of session. It may be empty with more to come.
    pub vehicles: Vec<ListedVehicle>,
    /// Go on from each of these. There are none at the end of the list, and two if the shard has split.
    pub next: Vec<VehicleCursor>,
}

/// A vehicle that has been registered or has connected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedVehicle {
    /// The one session that it has for life.
    pub session: SessionId,
    /// It says nothing of refusals.
    pub summary: Summary,
    /// The last of the reports that `summary` counts. `None` if there are none, or it was not asked for.
    pub latest: Option<Result<LatestReport, Missing>>,
    /// The urgent report that has [overtaken](wire::Making::overtaken_by) `latest`, if one has.
    #[serde(default, with = "directory::since_v2::hint")]
    pub newest: Option<Result<LatestReport, Missing>>,
}

impl ListedVehicle {
    /// Of those of its reports that are here.
    pub fn payload_bytes(&self) -> usize {
        self.latest
            .iter()
            .chain(&self.newest)
            .flatten()
            .map(|it| it.payload.len())
            .sum()
    }
}

/// Its sequence number is one less than the vehicle's count of reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestReport {
    /// The date at which its shard accepted it.
    pub received: WallTime,
    /// What its vehicle said of when it was made.
    #[serde(default, with = "directory::since_v2::hint")]
    pub making: wire::Making,
    /// The vehicle's bytes, as it sent them.
    pub payload: Bytes,
}

impl LatestReport {
    /// More than any report is dated after its making by the delay of its packet.
    pub const MAX_ERROR_MS: u64 = 60_000;
}

/// Why a vehicle's latest report is not given. An older one is never given in its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Missing {
    /// Retention has deleted it.
    Expired,
    /// An operator has erased it.
    Erased,
    /// It was in history that has been abandoned.
    Lost,
    /// It is in the archive, which could not be read just now.
    Unavailable,
    /// It is from before the caller's credentials begin. Only the server that was called says so, and never to another.
    Withheld,
}
