//! The call by which a gateway saves reports for many vehicles.

use bytes::Bytes;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use wire::{Position, SessionId};

pub use crate::outcome::{Outcome, RunningHash, Standing};
use crate::{
    Client, Error,
    bodies::{as_base64, as_text},
};

/// The most vehicles in one batch.
pub const MAX_PARTS: usize = 4096;
/// The most reports in one part.
pub const MAX_REPORTS_IN_A_PART: usize = types::GatewayPart::MAX_REPORTS;

/// What [`Part::made_ms`] may be.
pub const DATES_MS: std::ops::Range<u64> = types::GatewayPart::DATES_MS;

pub use keys::key_of_gateway as key_of;

/// Reports for many vehicles. It is safe to repeat, at any server.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    /// For a gateway that chooses its own number: it must rise with each run, and be at most 60 more than the date in
    /// seconds, or one more than the session's last. With `None`, the group issues one for each session.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writer: Option<u32>,
    /// No session may come twice.
    pub parts: Vec<Part>,
}

/// One vehicle's next reports. With only a session, it takes that over, and asks where it stands.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    /// The vehicle's.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// The number that the session was [claimed](Outcome::Claimed) under, unless the batch has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub writer: Option<u32>,
    /// The sequence number of the first of `reports`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next: Option<u64>,
    /// The running hash of all the reports before that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hash: Option<RunningHash>,
    /// In order.
    #[serde(default)]
    pub reports: Vec<Payload>,
    /// When each of them was made, or `None` for one that is to be dated as it arrives. It may be empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub made_ms: Vec<Option<keys::WallTime>>,
}

impl Part {
    /// Takes the session over for the batch's writer alone. The answer is [`Outcome::Gap`], with where it stands. It is
    /// [`Outcome::Fenced`] if the session has seen this writer's number before, even in an earlier try of this claim.
    pub fn claim(session: SessionId) -> Self {
        Self::new(session, Some(types::GatewayPart::CLAIM), Vec::new())
    }

    /// For a session that is expected to stand at `position`.
    pub fn new(session: SessionId, position: Option<Position>, reports: Vec<Payload>) -> Self {
        Self {
            session,
            writer: None,
            next: position.map(|it| it.next),
            hash: position.map(|it| RunningHash(it.hash)),
            reports,
            made_ms: Vec::new(),
        }
    }
}

/// A report's bytes. In JSON they are base64.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Payload(#[serde(with = "as_base64")] pub Bytes);

/// What has become of a batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outcomes {
    /// In the order of its parts.
    pub parts: Vec<Outcome>,
}

impl Client {
    /// As a gateway, saves a batch. Gives each part's outcome, in order, whether or not all are saved.
    pub fn save_batch(&self, batch: &Batch) -> Result<Vec<Outcome>, Error> {
        match self.call(self.request(Method::POST, "batches").json(batch)) {
            Ok(Outcomes { parts }) | Err(Error::Unsaved(parts)) => Ok(parts),
            Err(error) => Err(error),
        }
    }
}
