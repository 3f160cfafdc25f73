//! The flags of a page from the feed of a shard that has split. Its reports stay with it, but alarms are raised and
//! cleared in its open descendants, so those are asked.
//!
//! A page names only its own sessions' alarms. So a limited reader's count takes a further question, even in an open shard.

use std::collections::BTreeSet;

use api::Cursor;
use directory::{LogId, Phase};
use server::{FeedPage, Flagged, Query};
use wire::{SessionId, ShardId};

use super::{caller::Caller, failure::Failure, queries::ask, scopes};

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
    let mut heirs = Vec::from_iter(heirs.into_iter().map(|it| (it, layout.shards[&it].bucket)));
    while let Some((heir, bucket)) = heirs.pop() {
        // It has no alarms to tell of, and must not keep readers from what its ancestors have.
        if layout.has_given_up(LogId::Shard(heir)) {
            continue;
        }
        let probe = alarms_of(heir, &caller.of_the_whole_fleet()).await?;
        if let Some((children, halves)) = probe.children.zip(bucket.halves()) {
            heirs.extend(children.map(|it| it.shard).into_iter().zip(halves));
        } else if let Some(mut alarms) = probe.flagged.filter(|it| it.alarms > 0) {
            let own = Vec::from_iter(sessions.iter().copied().filter(|it| bucket.contains(*it)));
            let flagged = page.flagged.get_or_insert_default();
            (flagged.sessions).extend(flagged_among(own, &alarms));
            scopes::narrow_flags(&caller.holder.scope, &mut alarms, layout);
            flagged.alarms = (flagged.alarms + alarms.alarms).max(flagged.sessions.len() as u64);
        }
    }
    Ok(())
}

/// `probe` has all the alarms of the open shard that has `sessions`.
fn flagged_among(mut sessions: Vec<SessionId>, probe: &Flagged) -> Vec<SessionId> {
    // Those that found no room in the list count as one more.
    let flags_everyone = probe.alarms > probe.sessions.len() as u64;
    sessions.retain(|it| flags_everyone || probe.sessions.contains(it));
    sessions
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
