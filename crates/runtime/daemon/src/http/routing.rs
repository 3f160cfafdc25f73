//! Finds the shards for a call that a handler divides among them.
//!
//! This server's directory may be stale. It routes as a vehicle's packet is routed, so it follows a split that the control
//! group has yet to record. But nothing would lead it to a new site's root, so it denies a prefix only on the group's word.

use std::collections::BTreeSet;

use directory::LogId;
use server::{Query, Refusal, Request};
use wire::{Prefix, SessionId, ShardId};

use super::{caller::Caller, failure::Failure, scopes};

/// Every root of the group that the caller reaches, even if this server has not heard of it. A reader of part of the fleet
/// needs no other part to be up.
pub async fn roots(caller: &Caller) -> Result<Vec<ShardId>, Failure> {
    let (scope, directory) = (&caller.holder.scope, caller.directory()?);
    let layout = &directory.layout;
    let mut reached = Vec::from_iter(layout.roots());
    // Otherwise its own list shows that this server is behind.
    let are_all_listed = (scope.sessions().iter()).all(|it| reached.contains(&it.prefix().root()));
    // Only another region's roots can tell of a region's first.
    let mut regions =
        (scope.limits().regions.iter().flatten()).filter(|_| scope.sessions().is_empty());
    let are_all_watched = regions.all(|it| layout.has_a_witness_in(it));
    if !scope.is_partial() || !are_all_listed || !are_all_watched {
        return caller.ask(Request::Query(Query::Roots)).await;
    }
    reached.retain(|it| scopes::leads_to(scope, *it, layout));
    caller.ask(Request::RootsBeside(reached)).await
}

/// Each session's shard, in order. A session is refused for good only if the group has no such prefix.
pub async fn shards_of(
    caller: &Caller,
    sessions: &[SessionId],
) -> Result<Vec<Result<ShardId, Refusal>>, Failure> {
    let access = caller.access()?;
    let route = |it: &SessionId| access.redirects.route(*it, &access.directory.layout);
    let mut shards = Vec::from_iter(sessions.iter().map(route));
    let unlisted = |shard: &Result<_, _>| match shard {
        Err(Refusal::NoSuchShard(session)) => Some(session.prefix()),
        _ => None,
    };
    let in_doubt =
        |shard: &_| unlisted(shard).filter(|it| access.directory.layout.may_yet_add(*it));
    if shards.iter().any(|it| in_doubt(it).is_some()) {
        let roots = roots(caller).await.ok();
        for shard in &mut shards {
            match (in_doubt(shard).map(Prefix::root), &roots) {
                (Some(_), None) => *shard = Err(Refusal::Unavailable(LogId::Control)),
                (Some(root), Some(roots)) if roots.contains(&root) => {
                    *shard = Err(Refusal::Unavailable(LogId::Shard(root)))
                }
                _ => {}
            }
        }
    }
    Ok(shards)
}

/// The shards that have all of the caller's vehicles between them, unless one has split since.
pub async fn open_shards(caller: &Caller) -> Result<Vec<ShardId>, Failure> {
    let (roots, access) = (roots(caller).await?, caller.access()?);
    let layout = &access.directory.layout;
    let mut shards = access.redirects.open_shards(layout);
    let known = BTreeSet::from_iter(shards.iter().map(|it| it.prefix().root()));
    shards.extend(roots.into_iter().filter(|it| !known.contains(it)));
    shards.retain(|it| scopes::leads_to(&caller.holder.scope, *it, layout));
    Ok(shards)
}
