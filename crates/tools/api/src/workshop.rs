//! The calls by which a workshop replaces trackers, and an admin lists and undoes that.

use keys::WallTime;
use reqwest::Method;
use serde::{Deserialize, Serialize};
use types::{ListedReplacement, Name};
use wire::{Fingerprint, PublicKey, SessionId};

use crate::{Client, Error, bodies::as_text};

/// The most trackers that one call may replace, or put back.
pub const MAX_IN_A_CALL: usize = 1024;

/// A vehicle, and the key of the tracker that it is to have.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewTracker {
    /// The vehicle's.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// The new tracker's.
    pub public_key: PublicKey,
}

/// The query string of a call that replaces trackers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplaceQuery {
    /// Change nothing, and only refuse if the real call would be refused.
    pub dry_run: bool,
}

/// The query string of a call for the record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplacementsQuery {
    /// Only this workshop's.
    pub workshop: Option<String>,
    /// Only those with this date or a later one.
    pub since_ms: Option<WallTime>,
}

/// Names one replacement. Other fields are ignored, so a whole [`Replacement`] will do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReplacementId {
    /// The vehicle's.
    #[serde(with = "as_text")]
    pub session: SessionId,
    /// The fingerprint of the key that it was given.
    #[serde(with = "as_hex")]
    pub key: Fingerprint,
}

/// A workshop gave a vehicle a new tracker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replacement {
    /// The vehicle's.
    pub name: Option<Name>,
    /// Its session, and the new key.
    #[serde(flatten)]
    pub id: ReplacementId,
    /// Who did it.
    pub workshop: String,
    /// When.
    pub at_ms: WallTime,
    /// The first sequence number that the new tracker could write.
    pub first_seq: u64,
    /// The session's count of replaced keys, with this one.
    pub key_replacements: u8,
    /// What has become of it.
    pub state: ReplacementState,
    /// The vehicle is revoked now.
    pub revoked: bool,
}

/// What has become of a replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplacementState {
    /// The vehicle still has that key.
    Current,
    /// It has been given another since.
    Superseded,
    /// An admin has undone it.
    Undone,
}

impl From<ListedReplacement> for Replacement {
    fn from(listed: ListedReplacement) -> Self {
        let record = listed.record;
        Self {
            name: listed.name,
            id: ReplacementId {
                session: record.session,
                key: record.key,
            },
            workshop: record.workshop,
            at_ms: record.at,
            first_seq: record.first_seq,
            key_replacements: record.key_replacements,
            state: match (listed.is_current, record.undone) {
                (true, _) => ReplacementState::Current,
                (false, false) => ReplacementState::Superseded,
                (false, true) => ReplacementState::Undone,
            },
            revoked: listed.revoked,
        }
    }
}

impl Client {
    /// As a workshop, gives at most [`MAX_IN_A_CALL`] vehicles new keys. It is safe to repeat.
    pub fn replace_trackers(
        &self,
        trackers: &[NewTracker],
        query: ReplaceQuery,
    ) -> Result<Vec<Replacement>, Error> {
        let request = self.request(Method::POST, "replacements").query(&query);
        self.call(request.json(trackers))
    }

    /// What workshops have replaced, oldest first.
    pub fn replacements(&self, query: &ReplacementsQuery) -> Result<Vec<Replacement>, Error> {
        self.call(self.request(Method::GET, "replacements").query(query))
    }

    /// As an admin, puts back the keys that these replaced. It is safe to repeat.
    pub fn undo_replacements(&self, ids: &[ReplacementId]) -> Result<Vec<Replacement>, Error> {
        self.call(self.request(Method::POST, "replacements/undo").json(ids))
    }
}

mod as_hex {
    use serde::{Deserializer, Serializer, de::Error};
    use wire::Fingerprint;

    pub fn serialize<S: Serializer>(key: &Fingerprint, to: S) -> Result<S::Ok, S::Error> {
        hex::serialize(key.0.get().to_be_bytes(), to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Fingerprint, D::Error> {
        let key = u64::from_be_bytes(hex::deserialize(from)?).try_into();
        key.map(Fingerprint).map_err(D::Error::custom)
    }
}
