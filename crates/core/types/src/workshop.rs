//! What a workshop asks of a shard, and the record that the shard keeps of it.

use keys::WallTime;
use serde::{Deserialize, Serialize};
use wire::{Fingerprint, SessionId};

use crate::Name;

/// A session, and the key of one of its trackers.
pub type TrackerKey = (SessionId, Fingerprint);

/// Each is safe to repeat, and is answered with the replacements that it concerns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkshopRequest {
    /// Gives each session its new key, or none of them.
    Replace {
        /// The name in the caller's certificate.
        workshop: String,
        /// No session may come twice.
        keys: Vec<TrackerKey>,
        /// Changes nothing, and answers with the replacements that would be new.
        is_dry_run: bool,
    },
    /// Counts these against a workshop's limit, or none of them. One shard counts for the whole group.
    Count {
        /// Whose limit it is.
        workshop: String,
        /// One that has been counted in the last 24 hours is not counted again.
        keys: Vec<Fingerprint>,
        /// The most in any 24 hours.
        limit: u32,
        /// Only refuses if they would not fit.
        is_dry_run: bool,
    },
    /// Reads the record.
    List {
        /// `None` stands for all.
        workshop: Option<String>,
        /// The earliest date that is wanted.
        since: WallTime,
    },
    /// Puts back the keys that these replaced.
    Undo(Vec<TrackerKey>),
}

/// A workshop gave a session a new key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replacement {
    /// Whose key it was.
    pub session: SessionId,
    /// Who replaced it.
    pub workshop: String,
    /// When.
    pub at: WallTime,
    /// The first sequence number that the new key could write.
    pub first_seq: u64,
    /// The session's count of replaced keys, with this one.
    pub key_replacements: u8,
    /// The new key.
    pub key: Fingerprint,
    /// The key that it ended.
    pub previous: Fingerprint,
    /// An admin has undone it.
    pub undone: bool,
}

/// A replacement, with what has become of its session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedReplacement {
    /// As the shard has it on record.
    pub record: Replacement,
    /// The vehicle's.
    pub name: Option<Name>,
    /// The session still has the key that it was given then.
    pub is_current: bool,
    /// The vehicle is revoked now.
    pub revoked: bool,
}

/// Why a replacement was not made, or not undone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WorkshopRefusal {
    /// There would be no key to put back.
    #[error(
        "session {0} is not registered; check the id, or ask an admin to run `wrenfield register`"
    )]
    NotRegistered(SessionId),
    /// A workshop cannot overrule an admin.
    #[error("session {0} is revoked, and only the root key can give it a new tracker")]
    Revoked(SessionId),
    /// Or a late repeat could undo a later replacement.
    #[error(
        "a workshop has given session {0} that key before, and it has been ended; make a new key"
    )]
    KeyEnded(SessionId),
    /// The workshop has made too many.
    #[error(
        "this workshop may replace {limit} trackers in 24 hours, and has {left} left; replace fewer, or wait"
    )]
    OverLimit {
        /// As its certificate has it.
        limit: u32,
        /// How many it could replace now.
        left: u32,
    },
    /// The shard would have to forget a recent replacement.
    #[error(
        "the shard of session {0} has no room to record more replacements; use the root key, or split the shard"
    )]
    RecordFull(SessionId),
    /// There is nothing to undo.
    #[error(
        "session {0} has no replacement with that key on record; `wrenfield replacements` lists them"
    )]
    NotOnRecord(SessionId),
}
