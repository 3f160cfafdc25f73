//! Reads the backup that a shard goes on from after an unsafe recovery.

use std::sync::Arc;

use archive::{Error, Store};
use directory::{Directory, Trust};
use server::{ArchiveProgress, Backup, Done, Endings};
use wire::ShardId;

use super::{Work, connect, spawn};
use crate::{backups, ownership::Move, shared::Shared};

pub fn read_backup(shared: &Arc<Shared>, shard: ShardId) {
    spawn(shared, Work::FindBackup(shard), move |shared| {
        if let Ok(backup) = with_latest(shared, shard, |backup, _, _| Ok(backup.map(Box::new))) {
            shared.done(Done::ReadBackup { shard, backup });
        }
    });
}

pub fn read_endings(shared: &Arc<Shared>, shard: ShardId) {
    spawn(shared, Work::FindBackup(shard), move |shared| {
        let endings = with_latest(shared, shard, |backup, store, ours| {
            Endings::of_family(backup, |child| genuine(store, ours, child))
        });
        shared.done(Done::ReadEndings { shard, endings });
    });
}

/// Fails if the group had left this store, which the servers that are left may never have heard.
fn with_latest<T>(
    shared: &Shared,
    shard: ShardId,
    then: impl Fn(Option<Backup>, &Store, &Directory) -> Result<T, Error>,
) -> Result<T, String> {
    let ours = shared.directory().ok_or("this server is starting")?;
    let read = |store: &Store| {
        let backup = genuine(store, &ours, shard)?;
        Ok(match move_after(backup.as_ref(), store, &ours)? {
            Some(Move { other, .. }) => Err(ArchiveProgress::forgotten_move(
                Some(&*other).filter(|it| !it.is_empty()),
            )),
            None => Ok(then(backup, store, &ours)?),
        })
    };
    connect(shared, None)
        .and_then(|it| it.call(read))
        .unwrap_or_else(|error| Err(format!("its backup cannot be read: {error}")))
        .inspect_err(|why| tracing::warn!("shard {shard} cannot go on, since {why}"))
}

fn move_after(
    backup: Option<&Backup>,
    store: &Store,
    ours: &Directory,
) -> Result<Option<Move>, Error> {
    // A copy of the last store may have brought its note along.
    let mut in_use = ours.archive.iter().flat_map(|it| it.stores());
    let note = Move::farewell(store, ours)?;
    let Some(note) = note.filter(|it| !in_use.any(|(_, url)| *url == it.other)) else {
        return Ok(None);
    };
    // The operator pauses the archive on the way to the next store, so our own settings may be later than the note.
    let stands = match backup {
        Some(backup) => !note.is_before(backup),
        // Nothing marks a return to the store, and with the archive off there would be nothing to repeat either.
        None if note.other.is_empty() => note.is_news_to(ours),
        // The guide has the backups deleted from a store that was left.
        None => note.is_news_to(ours) || !note.is_undone(store, ours)?,
    };
    Ok(stands.then_some(note))
}

/// The shard decides whether one under an ended key counts.
fn genuine(store: &Store, ours: &Directory, shard: ShardId) -> Result<Option<Backup>, Error> {
    match backups::read(store, ours.group, shard)? {
        Some(backup) if backup.trust(ours) == Trust::Forged => Err(Error::Invalid(format!(
            "someone else has written shard {shard}'s; put an earlier version back, or delete it"
        ))),
        backup => Ok(backup),
    }
}
