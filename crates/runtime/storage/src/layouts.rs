//! A large group's layout in the store, which its shards' backups share.
//!
//! A layout lists every shard, so a round of backups that each held it would grow with the square of their number. It is
//! written once, in two copies that are named by its hash, and a backup's file has that hash in its place. A backup's tag
//! covers the layout itself. None is ever deleted, since a backup that is kept or is on its way may name any.

use std::sync::Arc;

use archive::{Error, Store};
use directory::{Layout, since_v2};
use serde::{Deserialize, Serialize};
use server::Backup;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::checksummed;

/// Without it no backup can be read.
const COPIES: u8 = 2;
/// About this many of each round of backups read it back, and the others only see that it is there.
const CHECKS_A_ROUND: u64 = 16;

type Hash = [u8; 32];

/// What a backup's file holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stored {
    /// If there is a `layout`, this one's lists no servers or shards.
    pub backup: Backup,
    #[serde(with = "since_v2")]
    layout: Option<Hash>,
}

impl Stored {
    /// Puts the layout in the store first, if it has at least `apart_from` bytes.
    pub fn of(mut backup: Backup, apart_from: usize, store: &Store) -> Result<Self, Error> {
        let bytes = checksummed::encode(&backup.group.layout);
        if bytes.len() < apart_from {
            return Ok(Self {
                backup,
                layout: None,
            });
        }
        let (hash, checksum) = (blake3::hash(&bytes).into(), xxh3_64(&bytes));
        let lot = xxh3_64(format!("{}/{}", backup.shard, backup.rank).as_bytes());
        let is_to_check = lot % (backup.group.layout.shards.len() as u64).max(1) < CHECKS_A_ROUND;
        for path in paths(backup.group.id, hash) {
            let is_sound = || Ok::<_, Error>(store.checksum(&path, drop)? == checksum);
            if store.size(&path)? != Some(bytes.len() as u64) || is_to_check && !is_sound()? {
                store.put(&path, &bytes)?;
                if !is_sound()? {
                    store.delete(&path)?;
                    return Err(Error::Invalid(format!("the store garbled {path}")));
                }
            }
        }
        let layout = Arc::make_mut(&mut backup.group.layout);
        (
            layout.sites,
            layout.members,
            layout.shards,
            layout.last_serials,
        ) = Default::default();
        Ok(Self {
            backup,
            layout: Some(hash),
        })
    }

    /// The backup as it was tagged.
    pub fn whole(mut self, store: &Store) -> Result<Backup, Error> {
        if let Some(hash) = self.layout {
            let group = self.backup.group.id;
            self.backup.group.layout = store.remember(&hash, || read(store, group, hash))?;
        }
        Ok(self.backup)
    }
}

fn read(store: &Store, group: u64, hash: Hash) -> Result<Layout, Error> {
    for path in paths(group, hash) {
        match store.read_whole(&path) {
            Ok(bytes) if blake3::hash(&bytes) == hash => {
                let unreadable = |why| Error::Invalid(format!("{path} cannot be read: {why}"));
                return checksummed::decode(&bytes).map_err(unreadable);
            }
            Ok(_) | Err(Error::Missing(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Err(Error::Invalid(format!(
        "a backup needs {}, but both are missing or damaged; put one back",
        Vec::from_iter(paths(group, hash)).join(" or ")
    )))
}

fn paths(group: u64, hash: Hash) -> impl Iterator<Item = String> {
    let hash = blake3::Hash::from_bytes(hash);
    (1..=COPIES).map(move |copy| format!("group-{group:016x}/layouts/{hash}-{copy}"))
}
