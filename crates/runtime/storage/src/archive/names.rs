//! What things in the store are called, and what a listing shows by those names.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use archive::Error;
use server::{
    Backup,
    pedigree::{self, Pedigree},
};
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Connection;
use crate::{backups, shared::Shared};

/// For [`Object::upload`]. The `seed` would not do alone, since a server that restarts is given the same one again.
pub(super) fn draw_upload(seed: u64) -> u32 {
    (xxh3_64_with_seed(&since_1970().as_nanos().to_le_bytes(), seed) as u32).max(1)
}

pub(super) fn since_1970() -> Duration {
    let date = host::time::date().duration_since(SystemTime::UNIX_EPOCH);
    date.unwrap_or_default()
}

/// Where a shard keeps a count of that `kind`, which each history begins afresh.
pub(super) fn folder_of_this_history(
    shared: &Shared,
    connection: &Connection,
    kind: &str,
    shard: ShardId,
) -> String {
    let restoration = shared.directory().and_then(|it| it.restoration());
    let history = restoration.map_or(String::new(), |it| format!("-{:016x}", it.history));
    format!("group-{:016x}/{kind}/{shard}{history}", connection.group)
}

/// The shards that no longer exist, and whose folders `root` looks after.
pub(super) fn lost_shards(
    shared: &Shared,
    connection: &Connection,
    root: ShardId,
) -> Result<Vec<ShardId>, Error> {
    let mut lost = undone_shards(shared, connection, root)?;
    lost.extend(
        forgotten_children(shared, connection, root)?
            .backups
            .into_keys(),
    );
    lost.sort();
    lost.dedup();
    Ok(lost)
}

/// The shards under a root whose split an unsafe recovery has forgotten.
#[derive(Default)]
pub(super) struct Forgotten {
    pub backups: BTreeMap<ShardId, Backup>,
    /// Why there may be more. It holds up a purge, and nothing else.
    pub doubt: Option<String>,
}

/// Our directory may lack a child that is new, or that a thief has left out. So only its parent's backup can tell.
pub(super) fn forgotten_children(
    shared: &Shared,
    connection: &Connection,
    root: ShardId,
) -> Result<Forgotten, Error> {
    let Some(directory) =
        (shared.directory()).filter(|it| root.is_root() && it.layout.unsafe_recoveries.count > 0)
    else {
        return Ok(Forgotten::default());
    };
    let (layout, group) = (&directory.layout, connection.group);
    let (mut found, mut doubt) = (BTreeMap::new(), None);
    let mut unread = connection.call(|store| backups::shards(store, group))?;
    unread.retain(|it| it.prefix() == root.prefix() && !layout.shards.contains_key(it));
    while let Some(shard) = unread.pop() {
        if found.contains_key(&shard) {
            continue;
        }
        match connection.call(|store| Ok(backups::read(store, group, shard)))? {
            Ok(Some(backup)) => {
                unread.extend(backup.group.layout.ancestry(shard).nth(1));
                found.insert(shard, backup);
            }
            Ok(None) => {}
            Err(Error::Invalid(why)) => {
                doubt = Some(format!(
                    "a shard that an unsafe recovery forgot may have erased reports, and {why}; put a good copy back, or if \
                     `wrenfield status` does not list that shard, delete its folders"
                ))
            }
            Err(error) => return Err(error),
        }
    }
    let pedigrees = found.iter().map(|(&id, it)| (id, Pedigree::of(it)));
    let lost = pedigree::lost_among(&pedigrees.collect());
    found.retain(|id, it| {
        lost.contains(id)
            && !layout.shards.contains_key(id)
            && it.group.signed.history_rank() == directory.signed.history_rank()
    });
    Ok(Forgotten {
        backups: found,
        doubt,
    })
}

/// The shards that began after the copies that the group went back to, and that `root` looks after. Those are its own
/// prefix's. The first root of a region also takes the prefixes that have none.
fn undone_shards(
    shared: &Shared,
    connection: &Connection,
    root: ShardId,
) -> Result<Vec<ShardId>, Error> {
    let directory = shared
        .directory()
        .filter(|it| root.is_root() && it.restoration().is_some());
    let Some(directory) = directory else {
        return Ok(Vec::new());
    };
    let (layout, group) = (&directory.layout, connection.group);
    let region_of = |shard| Some(layout.region_of(layout.shards.get(&shard)?.placement.home));
    let is_first = layout.roots().find(|it| region_of(*it) == region_of(root)) == Some(root);
    let mut lost = Vec::new();
    for name in connection.call(|store| store.folders_in(&format!("group-{group:016x}")))? {
        let shard = name
            .strip_prefix("shard-")
            .and_then(|it| it.parse().ok())
            .map(ShardId);
        let is_ours = |it: &ShardId| {
            let its_root = it.prefix().root();
            !layout.shards.contains_key(it)
                && (its_root == root || is_first && !layout.shards.contains_key(&its_root))
        };
        // Our directory may lack a child that is new, or that a thief has left out.
        if let Some(shard) = shard.filter(is_ours)
            && match backups::latest_of(&connection.store, group, shard)? {
                Some(backup) => backup.series < directory.signed.history_rank(),
                None if shard.is_root() => {
                    directory.signed.prefixes.awaits_its_site(shard.prefix())
                }
                None => directory.restoration().is_some_and(|it| it.is_after(shard)),
            }
        {
            lost.push(shard);
        }
    }
    Ok(lost)
}
