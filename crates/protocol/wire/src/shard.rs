//! The names of shards, and of the part of a session id that says where it was enrolled.

use core::fmt;

/// The top 16 bits of a session id: where the vehicle enrolled. One root shard begins with all of a prefix's
/// sessions, and its descendants share them out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct Prefix(pub u16);

impl Prefix {
    /// Every prefix that has a shard is below this.
    pub const LIMIT: u16 = 10_000;

    /// The shard that first held its sessions. It may since have split.
    pub fn root(self) -> ShardId {
        ShardId(self.0.into())
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One Raft group's share of the sessions. Its last four decimal digits are its prefix and the rest are a
/// serial number, so root 7's descendants are 10007, 20007 and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[cfg_attr(feature = "std", derive(serde::Serialize, serde::Deserialize))]
pub struct ShardId(pub u64);

impl ShardId {
    /// Serial 0 is the root.
    pub fn new(prefix: Prefix, serial: u64) -> Self {
        Self(serial * u64::from(Prefix::LIMIT) + u64::from(prefix.0))
    }

    /// That of all its sessions.
    pub fn prefix(self) -> Prefix {
        Prefix((self.0 % u64::from(Prefix::LIMIT)) as u16)
    }

    /// Tells it from the other shards of its prefix.
    pub fn serial(self) -> u64 {
        self.0 / u64::from(Prefix::LIMIT)
    }

    /// Whether it came from no split.
    pub fn is_root(self) -> bool {
        self.serial() == 0
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
