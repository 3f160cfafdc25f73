//! A session's name, which handshake it is on, and how far it has got.

use std::{fmt, str::FromStr};

use aws_lc_rs::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

/// One Raft group's share of the sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A vehicle's one session for life. The top 16 bits name its shard, so finding it needs no lookup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

impl SessionId {
    /// Only the low 48 bits of `within_shard` are used.
    pub fn new(shard: ShardId, within_shard: u64) -> Self {
        Self(u64::from(shard.0) << 48 | within_shard & ((1 << 48) - 1))
    }

    /// The session of the vehicle enrolled under `name`: the first 48 bits of the name's SHA-256.
    pub fn of_name(shard: ShardId, name: &str) -> Self {
        let hash = digest(&SHA256, name.as_bytes());
        let first = hash.as_ref().first_chunk().expect("SHA-256 gives 32 bytes");
        Self::new(shard, u64::from_be_bytes(*first) >> 16)
    }

    pub fn is_named(self, name: &str) -> bool {
        self == Self::of_name(self.shard(), name)
    }

    pub fn shard(self) -> ShardId {
        ShardId((self.0 >> 48) as u16)
    }
}

impl fmt::Display for SessionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a session id is 16 hex digits")]
pub struct BadSessionId;

/// With a digit dropped it would be some other session's id, so it takes all 16.
impl FromStr for SessionId {
    type Err = BadSessionId;

    fn from_str(hex: &str) -> Result<Self, BadSessionId> {
        let is_whole = hex.len() == 16 && hex.bytes().all(|digit| digit.is_ascii_hexdigit());
        u64::from_str_radix(hex, 16).ok().filter(|_| is_whole).map(Self).ok_or(BadSessionId)
    }
}

/// Which handshake a key descends from: a 24-bit count of the session's handshakes, then 40 bits of
/// salt that tell apart two handshakes racing for the same count. Zero means none yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

impl Generation {
    const SALT_BITS: u32 = 40;

    /// The generation that a handshake offers to a session now on `self`. The count wraps, so that a
    /// vehicle caught in a reboot loop is not locked out; keys of the last lap died with their epoch.
    pub fn successor(self, salt: u64) -> Self {
        let count = (self.0 >> Self::SALT_BITS) + 1;
        Self(count << Self::SALT_BITS | salt & ((1 << Self::SALT_BITS) - 1))
    }

    pub fn succeeds(self, earlier: Self) -> bool {
        self == earlier.successor(self.0)
    }
}

/// How far a session has got: how many reports it has saved, and a running hash of their bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The sequence number of the next report. A session's first is 0.
    pub next: u64,
    pub hash: u64,
}

impl Position {
    /// The position once `report` is saved. The hash need not resist forgery, since only the vehicle
    /// writes to its session: it exposes a vehicle whose own storage was rolled back.
    #[must_use]
    pub fn after(self, report: &[u8]) -> Self {
        Self { next: self.next + 1, hash: xxhash_rust::xxh64::xxh64(report, self.hash) }
    }
}
