//! The places that have had reports, and that no purge can reach. Only an operator can say that one has been wiped.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

use crate::{Archive, Directory, GroupVersion, ServerId};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Leftover {
    /// The disk of a removed server.
    Server(ServerId),
    /// The URL of a store that the group has left.
    Store(String),
    /// Any store that it left on group version 1, which keeps no list of them.
    EarlierStores,
}

impl fmt::Display for Leftover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(id) => write!(f, "removed server {id}"),
            Self::Store(url) => write!(f, "the former store {}", url.escape_debug()),
            Self::EarlierStores => f.write_str("any store that was left on group version 1"),
        }
    }
}

/// What [`Directory::leftovers`] cannot tell from the rest of the directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftoverRecord {
    pub left_stores: BTreeSet<String>,
    wiped_servers: BTreeSet<ServerId>,
    are_earlier_stores_wiped: bool,
}

impl Directory {
    /// Those that nobody has declared wiped.
    pub fn leftovers(&self) -> BTreeSet<Leftover> {
        let record = &self.leftover_record;
        let servers = self.layout.removed.difference(&record.wiped_servers);
        let has_been_on_v1 = self.founded_on() == GroupVersion::V1;
        let has_earlier_stores = has_been_on_v1 && !record.are_earlier_stores_wiped;
        (servers.copied().map(Leftover::Server))
            .chain(record.left_stores.iter().cloned().map(Leftover::Store))
            .chain(has_earlier_stores.then_some(Leftover::EarlierStores))
            .collect()
    }

    /// It needs group version 2. Nothing can be declared in advance.
    pub fn declare_wiped(&mut self, leftover: &Leftover) {
        if !self.leftovers().contains(leftover) {
            return;
        }
        let record = &mut self.leftover_record;
        match leftover {
            Leftover::Server(id) => _ = record.wiped_servers.insert(*id),
            Leftover::Store(url) => _ = record.left_stores.remove(url),
            Leftover::EarlierStores => record.are_earlier_stores_wiped = true,
        }
    }

    /// A store that this leaves stays a leftover even if the group returns to it, since it has missed some purges.
    pub fn set_archive(&mut self, next: Option<Archive>) {
        if self.group_version() >= GroupVersion::V2 {
            for (region, url) in self.archive.iter().flat_map(Archive::stores) {
                if next.as_ref().and_then(|it| it.url_in(&region)) != Some(url) {
                    self.leftover_record.left_stores.insert(url.clone());
                }
            }
        }
        self.archive = next;
    }
}
