//! A session's key, apart from the log that gave it.

use directory::since_v2;
use serde::{Deserialize, Serialize};
use wire::{Fingerprint, SessionId};

/// Who may write to a session, as a backup has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyRecord {
    /// Whose it is.
    pub session: SessionId,
    /// `None` if it was never registered.
    pub name: Option<crate::Name>,
    /// The only one that may open it, if any is on record.
    pub public_key: Option<Fingerprint>,
    /// How many times its key has been replaced, as [`Summary::key_replacements`](crate::Summary::key_replacements) counts. It tells which of two records is the later.
    pub key_serial: u8,
    /// Whether an operator has revoked that key.
    pub revoked: bool,
    /// Those of its keys that workshops have replaced.
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub replacements: Vec<crate::Replacement>,
}

impl KeyRecord {
    /// This many make a body of under 1 MiB, and each replacement adds 250 bytes.
    pub const MAX_IN_A_CALL: usize = 4096;
}
