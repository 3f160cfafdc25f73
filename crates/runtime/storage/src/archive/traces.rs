//! After a blackout, looks in the store for [`Traces`] of entries that a shard's log lacks.

use std::sync::Arc;

use archive::{Error, Store};
use server::{Done, LogOutline, Traces};
use wire::ShardId;

use super::{PING_TIMEOUT, Work, connect, footprints::Folder, ranks, rivals, spawn};
use crate::{
    ownership::{End, Move, Owners},
    shared::Shared,
};

/// A store that is in use for a second gets a footprint, so only a thief's notes need more to be followed.
const MAX_MOVES: usize = 16;

pub fn find_traces(shared: &Arc<Shared>, shard: ShardId, log: Box<LogOutline>) {
    spawn(shared, Work::FindBackup(shard), move |shared| {
        let found = find(shared, shard, &log)
            .map_err(|error| error.to_string())
            .inspect_err(|error| {
                tracing::warn!("cannot check that shard {shard} is not behind its store: {error}");
            });
        shared.done(Done::FoundTraces { shard, found });
    });
}

/// Snapshots of a running group may name a store that has only a note of where the group went next. The note is
/// written before the move, which may never have been made. So only what is in the next store counts.
fn find(shared: &Shared, shard: ShardId, log: &LogOutline) -> Result<Traces, Error> {
    let (ours, directory) = (connect(shared, None)?, shared.directory());
    let directory = directory.ok_or_else(|| Error::Invalid("this server is starting".into()))?;
    let (group, mut traces) = (directory.group, Traces::default());
    // Returns the next store to look in.
    let mut look = |store: &Store| {
        let folder = Folder::read(store, &directory, shard)?;
        traces.footprints = folder.lacking_from(log, &Owners::read(store, &directory)?);
        traces.is_restored = rivals::was_restored(shared, store, &directory)?;
        if traces.is_restored || !traces.footprints.is_empty() {
            return Ok(None);
        } else if !folder.has_any_of(log.end.history) {
            traces.ranks.extend(ranks::read(store, &directory, shard)?);
        }
        Ok(Move::farewell(store, &directory)?
            .filter(|it| it.is_news_to(&directory))
            .map(|it| it.other))
    };
    let (mut next, mut asked) = (ours.call(&mut look)?, vec![ours.url.clone()]);
    while let Some(url) = next.filter(|it| !asked.contains(it) && asked.len() < MAX_MOVES) {
        let mut ask = || match url.as_str() {
            "" => Err(Error::Invalid("the archive was to be turned off".into())),
            url => {
                let store = shared.archive.open(url)?;
                let further = look(&store)?;
                store.ping(group, PING_TIMEOUT).map(|()| further)
            }
        };
        next = ask().map_err(|why| {
            Error::Invalid(format!(
                "{} in {} says that the group was leaving that store, and no later one can be asked: {why}. Delete that \
                 note only if these are the latest disks, and the command that wrote it was interrupted",
                End::Left.path(group),
                asked[asked.len() - 1]
            ))
        })?;
        asked.push(url);
    }
    Ok(traces)
}
