//! Makes a shard's backup, and puts it in the store in place of the last.

use std::sync::Arc;

use archive::{Error, Store};
use directory::Trust;
use server::{Backup, Done, Flush, Rank};
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::{PING_TIMEOUT, Work, connect, spawn};
use crate::{backups, disk::checksummed, ownership::Farewell, shared::Shared};

/// A store that is in use for seconds gets a later backup, so only a thief's notes need more to be followed.
const MAX_MOVES: usize = 16;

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

pub fn find_backup(shared: &Arc<Shared>, shard: ShardId) {
    spawn(shared, Work::FindBackup(shard), move |shared| {
        let found = latest_backup(shared, shard)
            .map_err(|error| error.to_string())
            .inspect_err(|error| {
                tracing::warn!("cannot check that shard {shard} is not behind its backup: {error}");
            });
        shared.done(Done::FoundBackup { shard, found });
    });
}

/// A paused group writes no backup, so the store that snapshots name may have only a note of where it went next. The
/// note is written before the move, which may never have been made. So only a backup in the next store is a sign.
fn latest_backup(shared: &Shared, shard: ShardId) -> Result<Option<Rank>, Error> {
    let (ours, directory) = (connect(shared, None)?, shared.directory());
    let directory = directory.ok_or_else(|| Error::Invalid("this server is starting".into()))?;
    let (group, roots) = (ours.group, directory.roots());
    let look = |store: &Store| {
        let note = match Farewell::read(store, group, &roots) {
            // Whoever can forge a note could as well have deleted a true one, and must not stop the group.
            Err(Error::Invalid(_)) => None,
            note => note?,
        };
        let next = note.filter(|it| it.is_news_to(&directory)).map(|it| it.to);
        Ok((backups::latest_of(store, group, shard)?, next))
    };
    let (mut latest, mut next) = ours.call(look)?;
    // The pause may have begun only after the snapshots were taken. But no rank is ever deleted, so one from an old
    // pause may have rotted, or be of a lost history and outrank every backup.
    let is_paused = directory.archive.as_ref().is_some_and(|it| it.paused);
    let or_rank = |store: &Store, latest: Option<Rank>| {
        let rank = match rank_left_in(store, group, shard) {
            Err(Error::Invalid(_)) if !is_paused => None,
            rank => rank?,
        };
        let counts = |it: &Rank| is_paused || latest.is_none_or(|ours| ours.series == it.series);
        let rank = rank.filter(counts);
        if rank > latest {
            let path = rank_path(group, shard);
            tracing::info!("{path} is later than every backup of shard {shard}");
        }
        Ok(latest.max(rank))
    };
    latest = ours.call(|store| or_rank(store, latest))?;
    let mut asked = vec![ours.url.clone()];
    while let Some(url) = next.filter(|it| !asked.contains(it) && asked.len() < MAX_MOVES) {
        let ask = || match url.as_str() {
            "" => Err(Error::Invalid("the archive was to be turned off".into())),
            url => {
                let store = shared.archive.open(url)?;
                let (found, further) = look(&store)?;
                let found = (or_rank(&store, latest.max(found))?, further);
                store.ping(group, PING_TIMEOUT).map(|()| found)
            }
        };
        let (found, further) = ask().map_err(|why| {
            Error::Invalid(format!(
                "{} in {} says that the group was leaving that store, and no later one can be asked: {why}. Delete that \
                 note only if these are the latest disks, and the command that wrote it was interrupted",
                Farewell::path(group),
                asked[asked.len() - 1]
            ))
        })?;
        (latest, next) = (latest.max(found), further);
        asked.push(url);
    }
    Ok(latest)
}

/// Has the rank of the last leader that began during a pause, and so could make no backup.
fn rank_path(group: u64, shard: ShardId) -> String {
    format!("group-{group:016x}/ranks/{shard}")
}

fn rank_left_in(store: &Store, group: u64, shard: ShardId) -> Result<Option<Rank>, Error> {
    let path = rank_path(group, shard);
    let name = match store.read_whole(&path) {
        Err(Error::Missing(_)) => return Ok(None),
        read => read?,
    };
    let rank = str::from_utf8(&name).ok().and_then(Rank::from_name);
    let damaged = || {
        Error::Invalid(format!(
            "{path} is damaged; delete it if these are the latest disks"
        ))
    };
    rank.ok_or_else(damaged).map(Some)
}

pub fn read_backup(
    shared: &Arc<Shared>,
    shard: ShardId,
    answer: impl FnOnce(Option<Backup>) -> Done + Send + 'static,
) {
    spawn(shared, Work::FindBackup(shard), move |shared| {
        let read = connect(shared, None)
            .and_then(|it| it.call(|store| backups::read(store, it.group, shard)));
        // The shard decides whether one under an ended key counts.
        let directory = shared.directory();
        let is_forged =
            |it: &Backup| (directory.as_ref()).is_none_or(|ours| it.trust(ours) == Trust::Forged);
        let read = read.and_then(|backup| match backup.as_ref().is_some_and(is_forged) {
            true => Err(Error::Invalid(
                "someone else has written it; put an earlier version back, or delete it".into(),
            )),
            false => Ok(backup),
        });
        match read {
            Ok(backup) => shared.done(answer(backup)),
            Err(error) => {
                tracing::warn!("shard {shard} cannot go on until its backup has been read: {error}")
            }
        }
    });
}

fn carry_out(shared: &Shared, epoch: u64, backup: Backup<Flush>) -> Result<(), Error> {
    let connection = connect(shared, Some(epoch))?;
    let (group, shard, rank) = (connection.group, backup.shard, backup.rank);
    if backup.group.archive.as_ref().is_some_and(|it| it.paused) {
        return connection
            .call(|store| store.put(&rank_path(group, shard), rank.to_string().as_bytes()));
    }
    let history = backup.group.signed.history_rank();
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
    let (path, bytes) = (
        backups::path(group, shard, rank),
        checksummed::encode(&backup.make(&key)),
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
        .try_for_each(|&earlier| store.delete(&backups::path(group, shard, earlier)))
}
