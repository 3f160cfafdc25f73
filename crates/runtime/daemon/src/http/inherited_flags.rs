//! The flags of a page from the feed of a shard that has split. Its reports stay with it, but alarms are raised and
//! cleared in its open descendants, so those are asked.
//!
//! A page names only its own sessions' alarms. So a limited reader's count takes a further question, even in an open shard.

use std::collections::BTreeSet;

use api::Cursor;
use directory::{LogId, Phase};
use server::{FeedPage, Flagged, Query, Summary};
use wire::ShardId;

use super::{
    caller::Caller,
    failure::Failure,
    queries::{MAX_WAITS, ask},
};

pub async fn add_to(page: &mut FeedPage, caller: &Caller) -> Result<(), Failure> {
    let directory = caller.directory()?;
    let (layout, shard) = (&directory.layout, page.next.shard);
    if layout.phase(shard) != Some(Phase::Closed) {
        // Flags with no alarms may be of a shard whose split the directory has yet to show.
        let is_partial = caller.holder.scope.is_partial();
        let Some(mut flagged) = page.flagged.take_if(|it| is_partial || it.alarms == 0) else {
            return Ok(());
        };
        let probe = alarms_of(shard, caller).await?;
        flagged.alarms = flagged.alarms.max(probe.flagged.map_or(0, |it| it.alarms));
        page.flagged = flagged.if_any();
        if probe.children.is_none() {
            return Ok(());
        }
    }
    let sessions = BTreeSet::from_iter(page.reports.iter().map(|it| it.session));
    let heirs = BTreeSet::from_iter(sessions.iter().filter_map(|it| layout.shard_of(*it)));
    // One that was given up has no alarms to tell of, and must not keep readers from what its ancestors have.
    for heir in heirs
        .into_iter()
        .filter(|it| !layout.has_given_up(LogId::Shard(*it)))
    {
        let probe = alarms_of(heir, caller).await?;
        let alarms = probe.flagged.map_or(0, |it| it.alarms);
        // One that has just split in turn counts none.
        if alarms == 0 && probe.children.is_none() {
            continue;
        }
        let flagged = page.flagged.get_or_insert_default();
        for &session in sessions
            .iter()
            .filter(|it| layout.shard_of(**it) == Some(heir))
        {
            let query = Query::Summary {
                session,
                by_admin: false,
            };
            let summary: Option<Summary> = ask(caller, query, MAX_WAITS).await?;
            if summary.is_some_and(|it| it.perhaps_incomplete) {
                flagged.sessions.insert(session);
            }
        }
        flagged.alarms = (flagged.alarms + alarms).max(flagged.sessions.len() as u64);
    }
    Ok(())
}

/// A page with no reports, which counts the alarms that the caller may know of.
async fn alarms_of(shard: ShardId, caller: &Caller) -> Result<FeedPage, Failure> {
    ask(
        caller,
        Query::feed(Cursor::new(shard, Flagged::LISTED_AT), 1),
        0,
    )
    .await
}
