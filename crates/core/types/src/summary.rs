//! What is known of one vehicle.

use directory::{ServerId, since_v2};
use keys::WallTime;
use serde::{Deserialize, Serialize};

use crate::{Alarm, Dropped, Name};

/// What a shard knows of one session, apart from its reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// How many it has saved, counting any that have since expired or been erased.
    pub reports: u64,
    /// How many of the first of those have been erased.
    pub erased: u64,
    /// When its last saved packet came, and to which server.
    pub last_heard: Option<(WallTime, ServerId)>,
    /// Whether any packet of it has been accepted.
    pub connected: bool,
    /// An operator has revoked it, and has not given it a new key since.
    pub revoked: bool,
    /// What it declared with its latest ticket. The bits are the application's.
    pub supports: u16,
    /// As far as its shard's present leader remembers.
    pub last_refusal: Option<Refused>,
    /// `None` if it has never been registered.
    pub name: Option<Name>,
    /// How many times it has been given a new key, or its own again after a revocation.
    #[serde(default)]
    pub key_replacements: u8,
    /// It has an `alarm`, or its shard has had more alarms than it can list.
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub perhaps_incomplete: bool,
    /// Set from when the vehicle says that acknowledged reports are lost, until an operator clears it.
    #[serde(
        default,
        with = "since_v2",
        skip_serializing_if = "since_v2::is_left_out"
    )]
    pub alarm: Option<Alarm>,
    /// When a hello of it was last accepted, and at which server, as far as its shard's present leader remembers.
    #[serde(default, with = "directory::since_v4::hint")]
    pub last_welcome: Option<(WallTime, ServerId)>,
    /// Likewise, its last packet that was accepted and had nothing to save.
    #[serde(default, with = "directory::since_v4::hint")]
    pub last_idle_packet: Option<IdlePacket>,
    /// A gateway writes for it, so it has no key of its own.
    #[serde(default, with = "directory::since_v4::hint")]
    pub has_a_gateway: bool,
    /// See [`Page::unconfirmed_after`](crate::Page::unconfirmed_after).
    #[serde(
        default,
        rename = "unconfirmed_after_ms",
        with = "directory::since_v4::hint"
    )]
    pub unconfirmed_after: Option<WallTime>,
}

impl Summary {
    /// Whether nothing shows that there is such a vehicle, since a block may have made the session.
    pub fn is_only_blocked(&self) -> bool {
        self.revoked && !self.connected && self.name.is_none() && self.key_replacements == 0
    }

    /// From here on, [`key_replacements`](Self::key_replacements) says only that there have been at least this many.
    pub const MANY_KEY_REPLACEMENTS: u8 = 240;
}

/// A packet that a shard accepted, and that had nothing to save.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdlePacket {
    /// It had reports, which had all been saved before. Otherwise it had none, like one that asks for commands.
    pub is_repeat: bool,
    /// When it was judged.
    pub at: WallTime,
    /// The server that received it.
    pub via: ServerId,
}

/// A packet or a hello that a shard turned down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refused {
    /// The reason that it was counted under.
    pub why: Dropped,
    /// When it was turned down.
    pub at: WallTime,
    /// The server that received it.
    pub via: ServerId,
}
