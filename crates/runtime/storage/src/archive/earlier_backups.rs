//! Deletes the backups that may have erased commands or results, which are those from before the erasure.
//!
//! A new backup deletes most of them anyway. But it keeps the last of the series before, and leaves unfinished uploads.

use archive::Error;
use server::{Rank, Sweep};

use super::{Connection, connect};
use crate::{backups, shared::Shared};

/// Says which of the shard's backups must go, by name. `None` if it has purged no mail.
pub(super) fn doomed(shared: &Shared, sweep: &Sweep) -> Option<impl Fn(&str) -> bool + use<>> {
    let erasures = &sweep.manifest.erasures;
    let erased_at = erasures.last_of_mail(erasures.rewritten())?.at;
    // Only 0.1.0 left earlier histories' backups in a group's folder, and it had no mail.
    let history = shared.directory()?.signed.history_rank();
    Some(move |name: &str| {
        Rank::from_name(name).is_some_and(|it| it.series >= history && it.time <= erased_at)
    })
}

/// Returns whether none is left. The latest stays until another has replaced it. Without `may_delete`, it only looks.
pub(super) fn purge(
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    may_delete: bool,
) -> Result<bool, Error> {
    let Some(is_doomed) = doomed(shared, sweep) else {
        return Ok(true);
    };
    let (store, group, shard) = (&connection.store, connection.group, sweep.shard);
    // These come first, so that the listing shows any that has been finished meanwhile.
    let mut unfinished = store.names(&backups::notes(group, shard))?;
    unfinished.retain(|it| is_doomed(it));
    let to_abort = unfinished.iter().filter_map(|it| Rank::from_name(it));
    for rank in to_abort.filter(|_| may_delete) {
        let store = &connect(shared, Some(sweep.epoch))?.store;
        let note = backups::note_path(group, shard, rank);
        store.abort_noted_upload(&backups::path(group, shard, rank), &note)?;
        store.delete(&note)?;
    }
    let mut ranks = backups::ranks(store, group, shard)?;
    ranks.retain(|it| is_doomed(&it.to_string()));
    if !may_delete {
        return Ok(ranks.is_empty() && unfinished.is_empty());
    }
    if let Some(last) = ranks.last()
        && backups::read(store, group, shard)?.is_none_or(|latest| latest.rank <= *last)
    {
        return Ok(false);
    }
    // The archive may have been paused since, to be copied.
    let store = &connect(shared, Some(sweep.epoch))?.store;
    for rank in ranks {
        store.delete(&backups::path(group, shard, rank))?;
    }
    store.delete_unfinished_uploads(&backups::folder(group, shard), |name, _| is_doomed(name))?;
    Ok(true)
}
