//! Makes a shard's backup, and puts it in the store in place of the last.

use std::sync::Arc;

use archive::{Error, Store};
use server::{Backup, Done, Flush, Rank};
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::{Work, backup_bases, connect, spawn};
use crate::{
    backups,
    disk::checksummed,
    layouts::{self, Stored},
    shared::Shared,
};

/// In a pause no backup is deleted, since a program that copies the store may have listed it. But vehicles may be
/// enrolled all through a long one, so beyond this many each replaces the last.
const KEPT_IN_A_PAUSE: usize = 16;

pub fn back_up(shared: &Arc<Shared>, epoch: u64, backup: Backup<Flush>) {
    let (shard, rank) = (backup.shard, backup.rank);
    let answer = move |shared: &Shared, outcome| {
        shared.done(Done::BackedUp {
            shard,
            rank,
            outcome,
        })
    };
    let job = move |shared: &Shared| {
        let outcome = carry_out(shared, epoch, backup);
        answer(
            shared,
            outcome.map_err(|error| format!("it cannot be backed up: {error}")),
        );
    };
    if !spawn(shared, Work::BackUp(shard), job) {
        answer(shared, Err("an earlier backup has yet to end".into()));
    }
}

/// A store that cannot be listed gives no evidence.
pub fn look_for_backup(shared: &Arc<Shared>, shard: ShardId, rank: Rank) {
    spawn(shared, Work::FindBackup(shard), move |shared| {
        let listed = connect(shared, None)
            .and_then(|it| it.call(|store| backups::ranks(store, it.group, shard)));
        if listed.is_ok_and(|all| all.iter().all(|it| *it < rank)) {
            shared.done(Done::BackupIsMissing { shard, rank });
        }
    });
}

fn carry_out(shared: &Shared, epoch: u64, backup: Backup<Flush>) -> Result<(), Error> {
    let connection = connect(shared, Some(epoch))?;
    let (group, shard, rank) = (connection.group, backup.shard, backup.rank);
    let history = backup.group.signed.history_rank();
    let is_paused = backup.group.archive.as_ref().is_some_and(|it| it.paused);
    let key = (shared.store_key())
        .filter(|it| it.certificate().id() == backup.group.key)
        .ok_or_else(|| Error::Unavailable("a new series of keys has just begun".into()))?;
    // This comes first, so that a store which is down costs no pass over the memtable.
    let earlier = connection.call(|store| backups::ranks(store, group, shard))?;
    if earlier.last() == Some(&rank) {
        return Err(Error::Unavailable(
            "nothing has been committed since the last".into(),
        ));
    } else if let Some(&later) = earlier.last().filter(|last| **last > rank) {
        return Err(Error::Invalid(format!(
            "{} claims to be from a later log than this one; if it is not, delete it",
            backups::path(group, shard, later)
        )));
    }
    let apart_from = shared.data_dir.tuning().layout_bytes_apart;
    let tidies_after = layouts::is_chosen_to_check(&backup).then(|| shards_beside(&backup));
    let (path, mut backup) = (backups::path(group, shard, rank), backup.make(&key));
    let base = backup_bases::take_out(shared, &connection, &mut backup, earlier.last().copied())?;
    let base_path = base.map(|it| backups::base_path(group, shard, it.rank));
    let (bytes, pieces, tidies_after) = {
        let stored = Stored {
            base,
            ..Stored::of(backup, apart_from, &connection.store)?
        };
        (
            checksummed::encode(&stored),
            Vec::from_iter(base_path.into_iter().chain(stored.layout_path())),
            stored.layout.and(tidies_after),
        )
    };
    let checksum = connection.call(|store| {
        put_beside(store, &pieces, &path, &bytes)?;
        store.checksum(&path, |bytes| shared.archive.throttle.spend(bytes))
    })?;
    // The archive may have been paused since, to be copied.
    let store = &connect(shared, Some(epoch))?.store;
    if checksum != xxh3_64(&bytes) {
        store.delete(&path)?;
        return Err(Error::Invalid(format!("the store garbled {path}")));
    }
    // Requests may have reached another store meanwhile. One listing of both proves that this is where the last one is.
    let there = backups::ranks(store, group, shard)?;
    if !(earlier.last().into_iter().chain([&rank])).all(|it| there.contains(it)) {
        return Err(Error::Unavailable(format!(
            "it does not list {path} beside the last backup"
        )));
    }
    // A log that has been taken back is in a new series, and may lack a revocation that the last one's backup has.
    // Only a lost history's last says how far its erasures go in the other copies that were taken of it.
    let last_before = |series| earlier.iter().rfind(|it| it.series < series);
    let is_kept = |it: &Rank| {
        let is_last_of_series = earlier.iter().rfind(|last| last.series == it.series) == Some(it);
        Some(it) == last_before(rank.series) || it.series < history && is_last_of_series
    };
    earlier
        .iter()
        .filter(|it| !is_kept(it))
        .skip(if is_paused { KEPT_IN_A_PAUSE } else { 0 })
        .try_for_each(|&earlier| store.delete(&backups::path(group, shard, earlier)))?;
    if base.is_some() && !is_paused {
        backup_bases::delete_unused(store, (group, shard), rank)?;
    }
    if let Some(shards) = tidies_after.filter(|_| !is_paused) {
        let delete = |path: &String| connect(shared, Some(epoch))?.store.delete(path);
        let unused = layouts::unused(store, group, &shards, || backups::listed(store, group));
        if let Err(error) = unused.and_then(|paths| paths.iter().try_for_each(delete)) {
            tracing::debug!("cannot delete the layouts that no backup needs: {error}");
        }
    }
    Ok(())
}

/// Writes an object only into a store that has its `pieces`, which the caller has just seen.
///
/// Requests may reach another store for a while. The upload's store is fixed between that look and this one, and no one
/// spell can cover both and spare it. See journal/bug-3580-a-backup-landed-without-its-base.md.
fn put_beside(store: &Store, pieces: &[String], path: &str, bytes: &[u8]) -> Result<(), Error> {
    if pieces.is_empty() {
        return store.put(path, bytes);
    }
    let mut upload = store.upload(path).pinned()?;
    for piece in pieces {
        if store.size(piece)?.is_none() {
            return Err(Error::Unavailable(format!("it has lost {piece}")));
        }
    }
    upload.write(bytes)?;
    upload.finish()
}

/// Those of its region, which have one store.
fn shards_beside(backup: &Backup<Flush>) -> Vec<ShardId> {
    let layout = &backup.group.layout;
    let region = |id: &ShardId| Some(layout.region_of(layout.shards.get(id)?.placement.home));
    layout
        .shard_ids()
        .filter(|id| region(id) == region(&backup.shard))
        .collect()
}
