//! Makes a shard's backup, and puts it in the store in place of the last.

use std::sync::Arc;

use archive::Error;
use server::{Backup, Done, Flush};
use xxhash_rust::xxh3::xxh3_64;

use super::{Work, connect, spawn};
use crate::{backups, disk::checksummed, shared::Shared};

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

fn carry_out(shared: &Shared, epoch: u64, backup: Backup<Flush>) -> Result<(), Error> {
    let connection = connect(shared, Some(epoch))?;
    let (group, shard, rank) = (connection.group, backup.shard, backup.rank);
    // This comes first, so that a store which is down costs no pass over the memtable.
    let earlier = connection.call(|store| backups::ranks(store, group, shard))?;
    if let Some(&later) = earlier.last().filter(|last| **last > rank) {
        return Err(Error::Invalid(format!(
            "{} is from a later log than this one",
            backups::path(group, shard, later)
        )));
    }
    let (path, bytes) = (
        backups::path(group, shard, rank),
        checksummed::encode(&backup.make()),
    );
    let checksum = connection.call(|store| {
        let mut upload = store.upload(&path);
        upload.write(&bytes)?;
        upload.finish()?;
        store.checksum(&path, |bytes| shared.archive.throttle.spend(bytes))
    })?;
    // The archive may have been paused since, to be copied.
    let store = &connect(shared, Some(epoch))?.store;
    if checksum != xxh3_64(&bytes) {
        store.delete(&path)?;
        return Err(Error::Invalid(format!("the store garbled {path}")));
    }
    earlier
        .range(..rank)
        .try_for_each(|&earlier| store.delete(&backups::path(group, shard, earlier)))
}
