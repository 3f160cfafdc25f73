//! A large group's layout in the store, which its shards' backups share.
//!
//! A layout lists every shard, so a round of backups that each held it would grow with the square of their number. It is
//! written in two copies that are named by its hash, and a backup's file has that hash in its place. A backup's tag
//! covers the layout itself.
//!
//! Only the backups of one day of group time share a layout, and a backup's name shows its day. So a listing tells which
//! layouts are needed, and no new backup can name one that is being deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use archive::{Error, Store};
use directory::{Layout, since_v2};
use serde::{Deserialize, Serialize};
use server::{Backup, Rank};
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::checksummed;

/// Without it no backup can be read.
const COPIES: u8 = 2;
/// About this many of each round of backups read it back, and delete those that are unused. The others only see that it is there.
const CHECKS_A_ROUND: u64 = 16;
const MS_A_DAY: u64 = 24 * 3600 * 1000;

type Hash = [u8; 32];

/// What a backup's file holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stored {
    /// If there is a `layout`, this one's lists no servers or shards.
    pub backup: Backup,
    #[serde(with = "since_v2")]
    pub layout: Option<Hash>,
    /// If there is one, the backup has only the sessions that differ from those in it.
    #[serde(with = "directory::since_v4_1")]
    pub base: Option<BaseName>,
}

/// Of the file that has a large shard's sessions as of an earlier backup, or of the same.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct BaseName {
    pub rank: Rank,
    /// The BLAKE3 of its bytes.
    pub hash: [u8; 32],
}

impl Stored {
    /// Puts the layout in the store first, if it has at least `apart_from` bytes.
    pub fn of(mut backup: Backup, apart_from: usize, store: &Store) -> Result<Self, Error> {
        let bytes = checksummed::encode(&backup.group.layout);
        if bytes.len() < apart_from {
            return Ok(Self {
                backup,
                layout: None,
                base: None,
            });
        }
        let (hash, checksum) = (blake3::hash(&bytes).into(), xxh3_64(&bytes));
        let is_to_check = is_chosen_to_check(&backup);
        for path in paths(&backup, hash) {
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
            base: None,
        })
    }

    /// Of one copy of its layout, if that is apart.
    pub fn layout_path(&self) -> Option<String> {
        paths(&self.backup, self.layout?).next()
    }

    /// The backup as it was tagged, but for the sessions in any `base`.
    pub fn whole(mut self, store: &Store) -> Result<Backup, Error> {
        if let Some(hash) = self.layout {
            self.backup.group.layout = store.remember(&hash, || read(store, &self.backup, hash))?;
        }
        Ok(self.backup)
    }
}

pub(crate) fn is_chosen_to_check<C>(backup: &Backup<C>) -> bool {
    let lot = xxh3_64(format!("{}/{}", backup.shard, backup.rank).as_bytes());
    lot % (backup.group.layout.shards.len() as u64).max(1) < CHECKS_A_ROUND
}

/// The paths of the layouts that no backup needs. `shards` are all that keep their backups in this store.
///
/// A day's layouts go once it has no backup, and every shard's latest is over a day later. So a backup of that day that is
/// still on its way can never be a shard's latest. A listing that misses a backup as it is replaced only keeps more.
pub(crate) fn unused(
    store: &Store,
    group: u64,
    shards: &[ShardId],
    list_backups: impl FnOnce() -> Result<BTreeSet<(ShardId, Rank)>, Error>,
) -> Result<Vec<String>, Error> {
    let names = store.names(&folder(group))?;
    let day_in = |name: &String| name.split_once('-')?.0.parse::<u64>().ok();
    let days = || names.iter().filter_map(day_in);
    if days().min().map(|it| it.saturating_add(1)) >= days().max() {
        return Ok(Vec::new());
    }
    let listed = list_backups()?;
    let in_use = BTreeSet::from_iter(listed.iter().map(|(_, rank)| day_of(rank)));
    let latest = BTreeMap::from_iter(listed);
    let reached = shards.iter().map(|it| latest.get(it).map_or(0, day_of));
    let kept_from = reached.min().unwrap_or(0).saturating_sub(1);
    let is_unused =
        |name: &&String| day_in(name).is_some_and(|it| it < kept_from && !in_use.contains(&it));
    let unused = names.iter().filter(is_unused);
    Ok(unused
        .map(|name| format!("{}/{name}", folder(group)))
        .collect())
}

fn day_of(rank: &Rank) -> u64 {
    rank.time.0 / MS_A_DAY
}

fn read(store: &Store, backup: &Backup, hash: Hash) -> Result<Layout, Error> {
    for path in paths(backup, hash) {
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
        Vec::from_iter(paths(backup, hash)).join(" or ")
    )))
}

fn folder(group: u64) -> String {
    format!("group-{group:016x}/layouts")
}

fn paths(backup: &Backup, hash: Hash) -> impl Iterator<Item = String> {
    let (folder, day) = (folder(backup.group.id), day_of(&backup.rank));
    let hash = blake3::Hash::from_bytes(hash);
    (1..=COPIES).map(move |copy| format!("{folder}/{day}-{hash}-{copy}"))
}

#[cfg(test)]
mod tests {
    use keys::GroupTime;

    use super::*;
    use crate::backups;

    #[test]
    fn a_layout_stays_while_a_backup_has_its_day_or_any_shard_may_yet_make_one() {
        let days_unused = |backups: &[(u64, u64)]| {
            let lake = tempfile::tempdir().unwrap();
            let store = Store::new(
                &format!("file://{}", lake.path().display()),
                &lake.path().join("keys"),
            )
            .unwrap();
            let layout = |day| format!("{}/{day}-9c41-1", folder(1));
            (3..=8).for_each(|day| store.put(&layout(day), b"layout").unwrap());
            for &(shard, day) in backups {
                let rank = Rank {
                    time: GroupTime(day * MS_A_DAY),
                    ..Rank::default()
                };
                store
                    .put(&backups::path(1, ShardId(shard), rank), b"backup")
                    .unwrap();
            }
            let list = || backups::listed(&store, 1);
            let unused = unused(&store, 1, &[0, 1].map(ShardId), list).unwrap();
            Vec::from_iter((3..=8).filter(|day| unused.contains(&layout(*day))))
        };

        assert_eq!(days_unused(&[(0, 8), (1, 8)]), [3, 4, 5, 6]);
        assert_eq!(days_unused(&[(0, 8), (1, 4), (1, 8), (2, 5)]), [3, 6]);
        assert_eq!(days_unused(&[(0, 8), (1, 5)]), [3]);
        assert!(days_unused(&[(0, 8)]).is_empty());
    }

    #[test]
    fn a_backups_file_keeps_its_format() {
        golden::check_since_v3::<Stored>("stored-backup");
        golden::check_since_v4::<Stored>("stored-backup");
    }
}
