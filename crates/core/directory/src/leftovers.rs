//! The places that have had reports, and that no purge can reach. Only an operator can say that one has been wiped.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};

use crate::{Archive, Directory, GroupVersion, ServerId, since_v3};

const MAX_RECALLED_STORES: usize = 64;
const MAX_RECALLED_URL_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Leftover {
    /// Every disk of a removed server, or those that a member no longer runs on.
    Server(ServerId),
    /// The URL of a store that the group has left.
    Store(String),
    /// Any store that it left on group version 1, which keeps no list of them, or before a restore from sources with none.
    EarlierStores,
    /// Any disk that a member ran on before group version 3, which is the first to record them. Earlier releases could
    /// not read a list that had this, so only [`Directory::has_earlier_disks`] tells of it.
    EarlierDisks(#[serde(serialize_with = "since_v3::variant")] ()),
}

impl fmt::Display for Leftover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(id) => write!(f, "removed server {id}"),
            Self::Store(url) => write!(f, "the former store {}", url.escape_debug()),
            Self::EarlierStores => f.write_str("any store that was left under an earlier release"),
            Self::EarlierDisks(()) => {
                f.write_str("any disk that a server left before the upgrade was finalised")
            }
        }
    }
}

impl Leftover {
    /// Whether to add a store that a backup names to those `listed`. A stolen server could name any number.
    pub fn may_recall(listed: &BTreeSet<String>, url: &str) -> bool {
        listed.len() < MAX_RECALLED_STORES
            && url.len() <= MAX_RECALLED_URL_BYTES
            && !listed.contains(url)
    }

    pub fn describe(&self, mut members: impl Iterator<Item = ServerId>) -> String {
        match self {
            Self::Server(id) if members.any(|it| it == *id) => {
                format!("a former disk of server {id}")
            }
            _ => self.to_string(),
        }
    }
}

/// What [`Directory::leftovers`] cannot tell from the rest of the directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftoverRecord {
    pub left_stores: BTreeSet<String>,
    wiped_servers: BTreeSet<ServerId>,
    are_earlier_stores_wiped: bool,
    /// The group that this was restored from may have left stores that are not listed.
    #[serde(
        default,
        with = "since_v3",
        skip_serializing_if = "since_v3::is_left_out"
    )]
    pub inherits_earlier_stores: bool,
    /// The data directory that each member last ran on.
    #[serde(
        default,
        with = "since_v3",
        skip_serializing_if = "since_v3::is_left_out"
    )]
    pub disks: BTreeMap<ServerId, u32>,
    /// The members that have run on another. That may have been wiped, or may only have failed to mount.
    #[serde(
        default,
        with = "since_v3",
        skip_serializing_if = "since_v3::is_left_out"
    )]
    changed_disks: BTreeSet<ServerId>,
    #[serde(
        default,
        with = "since_v3",
        skip_serializing_if = "since_v3::is_left_out"
    )]
    are_earlier_disks_wiped: bool,
}

impl Directory {
    /// Those that nobody has declared wiped.
    pub fn leftovers(&self) -> BTreeSet<Leftover> {
        let record = &self.leftover_record;
        let servers = self
            .layout
            .removed
            .difference(&record.wiped_servers)
            .chain(&record.changed_disks);
        (servers.copied().map(Leftover::Server))
            .chain(record.left_stores.iter().cloned().map(Leftover::Store))
            .chain(self.has_earlier_stores().then_some(Leftover::EarlierStores))
            .collect()
    }

    pub fn has_earlier_stores(&self) -> bool {
        let record = &self.leftover_record;
        (self.founded_on() == GroupVersion::V1 || record.inherits_earlier_stores)
            && !record.are_earlier_stores_wiped
    }

    pub fn has_earlier_disks(&self) -> bool {
        self.founded_on() < GroupVersion::V3 && !self.leftover_record.are_earlier_disks_wiped
    }

    /// Whether it is yet to be declared wiped.
    pub fn has_leftover(&self, leftover: &Leftover) -> bool {
        match leftover {
            Leftover::EarlierDisks(()) => self.has_earlier_disks(),
            _ => self.leftovers().contains(leftover),
        }
    }

    /// Whether a store that a backup lists as left is yet to be added.
    pub fn lacks_left_store(&self, url: &str) -> bool {
        Leftover::may_recall(&self.leftover_record.left_stores, url)
    }

    /// `disk` tells one data directory from another, and is 0 if it is unknown.
    pub fn note_disk(&mut self, server: ServerId, disk: u32) {
        if disk != 0
            && self.layout.has_server(server)
            && (self.leftover_record.disks.insert(server, disk)).is_some_and(|last| last != disk)
        {
            self.leftover_record.changed_disks.insert(server);
        }
    }

    /// Nothing can be declared in advance.
    pub fn declare_wiped(&mut self, leftover: &Leftover) {
        if !self.has_leftover(leftover) {
            return;
        }
        let record = &mut self.leftover_record;
        match leftover {
            Leftover::Server(id) => {
                record.changed_disks.remove(id);
                if self.layout.removed.contains(id) {
                    record.disks.remove(id);
                    record.wiped_servers.insert(*id);
                }
            }
            Leftover::Store(url) => _ = record.left_stores.remove(url),
            Leftover::EarlierStores => record.are_earlier_stores_wiped = true,
            Leftover::EarlierDisks(()) => record.are_earlier_disks_wiped = true,
        }
    }

    /// A store that this leaves stays a leftover even if the group returns to it, since it has missed some purges.
    pub fn set_archive(&mut self, next: Option<Archive>) {
        for (region, url) in self.archive.iter().flat_map(Archive::stores) {
            if next.as_ref().and_then(|it| it.url_in(&region)) != Some(url) {
                self.leftover_record.left_stores.insert(url.clone());
            }
        }
        self.archive = next;
    }
}
