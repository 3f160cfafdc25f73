//! Reads the backup that a shard goes on from after an unsafe recovery.

use std::sync::Arc;

use archive::{Error, Store};
use directory::{Directory, HistoryRank, Trust};
use server::{ArchiveProgress, Backup, Done, Endings};
use types::{Departure, Probed};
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
        Ok(match farewell(store, &ours)? {
            Some(note) if stands(&note, backup.as_ref(), store, &ours)? => Err(
                ArchiveProgress::forgotten_move(Some(&*note.other).filter(|it| !it.is_empty())),
            ),
            _ => Ok(then(backup, store, &ours)?),
        })
    };
    connect(shared, None)
        .and_then(|it| it.call(read))
        .unwrap_or_else(|error| Err(format!("its backup cannot be read: {error}")))
        .inspect_err(|why| tracing::warn!("shard {shard} cannot go on, since {why}"))
}

/// For an operator's command. `unnoted` is judged as if the store had it.
pub(super) fn find_move(
    store: &Store,
    ours: &Directory,
    unnoted: Option<(HistoryRank, u64)>,
) -> Result<Probed, Error> {
    let backed_up = backups::shards(store, ours.group)?;
    let noted = farewell(store, ours)?.map(|it| (it.at, Some(it.other)));
    let mut departure = None;
    if let Some((at, to)) = noted.max(unnoted.map(|at| (at, None))) {
        let backup = match backed_up.iter().max() {
            Some(&youngest) => genuine(store, ours, youngest)?,
            None => None,
        };
        let other = to.clone().unwrap_or_else(|| "another store".into());
        let stands = stands(&Move { at, other }, backup.as_ref(), store, ours)?;
        departure = stands.then_some(Departure { at, to });
    }
    Ok(Probed {
        departure,
        backed_up,
        ..Probed::default()
    })
}

fn farewell(store: &Store, ours: &Directory) -> Result<Option<Move>, Error> {
    // A copy of the last store may have brought its note along.
    let mut in_use = ours.archive.iter().flat_map(|it| it.stores());
    Ok(Move::farewell(store, ours)?.filter(|it| !in_use.any(|(_, url)| *url == it.other)))
}

/// Whether the group has not used the store since that note.
fn stands(
    note: &Move,
    backup: Option<&Backup>,
    store: &Store,
    ours: &Directory,
) -> Result<bool, Error> {
    // A pause or a `recover` makes our own settings later than a move that we missed.
    Ok(match backup {
        Some(backup) => !note.is_before(backup),
        // Nothing marks a return to the store, and with the archive off there would be nothing to repeat either.
        None if note.other.is_empty() => note.is_news_to(ours),
        // The guide has the backups deleted from a store that was left.
        None => note.is_news_to(ours) || !note.is_undone(store, ours)?,
    })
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
