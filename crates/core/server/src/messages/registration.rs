//! The steps by which vehicles are registered. `requests/registration.rs` says why they keep names unique.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wire::{Fingerprint, SessionId, ShardId};

use crate::Name;

/// A vehicle's session, the fingerprint of its key, and its name.
pub(crate) type Enrolment = (SessionId, Fingerprint, Name);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum RegistrationStep {
    /// To the vehicles' own shards.
    Reserve(Vec<Enrolment>),
    /// To the shards that would have these sessions' namesakes.
    Check {
        sessions: Vec<SessionId>,
        over_revoked: bool,
        /// No registration follows, so other reservations stand, and a session counts as its own namesake.
        is_dry_run: bool,
        /// One for each session.
        #[serde(default, with = "directory::since_v2::hint")]
        names: Vec<Name>,
    },
    /// To the vehicles' own shards again.
    Commit {
        vehicles: Vec<Enrolment>,
        by_admin: bool,
        reservations: BTreeMap<ShardId, Reservation>,
    },
    /// To their ancestors, which name the reports from before a split.
    Name(Vec<(SessionId, Name)>),
    /// To the sessions' own shards. No registration follows.
    CheckBlocks(#[serde(serialize_with = "directory::since_v3::variant")] Vec<SessionId>),
}

/// When a leader reserved some sessions.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Reservation {
    pub term: u64,
    pub serial: u64,
}
