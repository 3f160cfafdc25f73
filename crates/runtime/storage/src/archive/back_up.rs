//! Makes a shard's backup, and puts it in the store in place of the last.

use std::sync::Arc;

use archive::{Error, Store};
use server::{Backup, Done, Flush, Rank};
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::{Connection, Work, backup_bases, connect, spawn};
use crate::{
    backups,
    disk::checksummed,
    layouts::{self, Stored},
    lock,
    shared::Shared,
};

/// In a pause no backup is deleted, since a program that copies the store may have listed it. But vehicles may be
/// enrolled all through a long one, so beyond this many each replaces the last.
const KEPT_IN_A_PAUSE: usize = 16;
/// Each may take a whole timeout, and the backup is not confirmed meanwhile.
const MAX_FAILED_DELETIONS: usize = 2;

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

/// One that lacks its base or its layout is as good as missing. A store that cannot be listed gives no evidence.
pub fn look_for_backup(shared: &Arc<Shared>, shard: ShardId, rank: Rank) {
    let is_missing = move |connection: &Connection| {
        let pieces = lock(&connection.pieces_of_backups).get(&shard).cloned();
        let pieces = pieces
            .filter(|it| it.0 == rank)
            .map_or(Vec::new(), |it| it.1);
        connection.call(|store| {
            let last = backups::latest_of(store, connection.group, shard)?;
            let mut is_missing = last < Some(rank);
            for piece in pieces.iter().filter(|_| last == Some(rank)) {
                is_missing |= store.size(piece)?.is_none();
            }
            Ok(is_missing)
        })
    };
    spawn(shared, Work::FindBackup(shard), move |shared| {
        if connect(shared, None).and_then(|it| is_missing(&it)) == Ok(true) {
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
    let note = backups::note_path(group, shard, rank);
    let checksum = connection.call(|store| {
        put_beside(store, &pieces, (&path, &note), &bytes)?;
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
    lock(&connection.pieces_of_backups).insert(shard, (rank, pieces));
    // A log that has been taken back is in a new series, and may lack a revocation that the last one's backup has.
    // Only a lost history's last says how far its erasures go in the other copies that were taken of it.
    let last_before = |series| earlier.iter().rfind(|it| it.series < series);
    let is_kept = |it: &Rank| {
        let is_last_of_series = earlier.iter().rfind(|last| last.series == it.series) == Some(it);
        Some(it) == last_before(rank.series) || it.series < history && is_last_of_series
    };
    // The backup is stored, whatever becomes of these. The next one tries again, and a purge waits for any that matters.
    let replaced = earlier.iter().filter(|it| !is_kept(it));
    let replaced = Vec::from_iter(replaced.skip(if is_paused { KEPT_IN_A_PAUSE } else { 0 }));
    let delete = |it: &Rank| store.delete(&backups::path(group, shard, *it)).err();
    let mut failures = Vec::from_iter(
        replaced
            .into_iter()
            .rev()
            .filter_map(delete)
            .take(MAX_FAILED_DELETIONS),
    );
    if base.is_some() && !is_paused {
        failures.extend(backup_bases::delete_unused(store, (group, shard), rank).err());
    }
    if let Some(error) = failures.first() {
        tracing::warn!("cannot delete the earlier backups of shard {shard}: {error}");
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
///
/// An upload in parts leaves a `note`, by which [a purge](super::earlier_backups) aborts it if it is never finished.
fn put_beside(
    store: &Store,
    pieces: &[String],
    (path, note): (&str, &str),
    bytes: &[u8],
) -> Result<(), Error> {
    let mut upload = store.upload(path).noted_in(note.into());
    if !pieces.is_empty() {
        upload = upload.pinned()?;
    }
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
