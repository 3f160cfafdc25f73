//! Names that have been revoked although the group knew no vehicle by them.
//!
//! A name gives all of a session's id but its prefix, so it is revoked under every prefix there is. This list is for
//! the prefixes that are added later, whose shards revoke each name on it before they judge any packet.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wire::{Prefix, SessionId};

/// Each as its session's id under prefix 0. Only `recover --unblock-names` takes any off.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct BlockedNames(BTreeSet<u64>);

impl BlockedNames {
    /// The directory is copied whole to every server, and this many add under 40 kB to it.
    pub const MAX: usize = 4096;

    /// Returns false if the list is full.
    pub fn insert(&mut self, within_prefix: u64) -> bool {
        if self.count() < Self::MAX {
            self.0.insert(within_prefix);
        }
        self.contains(within_prefix)
    }

    /// Adds as many of `other`'s as there is room for.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&name| _ = self.insert(name));
    }

    pub fn contains(&self, within_prefix: u64) -> bool {
        self.0.contains(&within_prefix)
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.iter().copied()
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Each name's first [choice](SessionId::choices) of id.
    pub fn sessions_under(&self, prefix: Prefix) -> impl Iterator<Item = SessionId> {
        // A stolen server may have made the list longer.
        let names = self.0.iter().take(Self::MAX);
        names.map(move |&name| SessionId::new(prefix, name))
    }
}
