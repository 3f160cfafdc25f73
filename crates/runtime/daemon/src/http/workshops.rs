//! Replacing trackers for a workshop, and the record of that.
//!
//! The limit is for the whole group, so one shard counts for all. Keys are counted before they are given, so a call that
//! stops half way can only have used too much of the limit, and its repeat uses no more.

use std::collections::{BTreeMap, BTreeSet};

use api::{
    Identity,
    workshop::{
        MAX_IN_A_CALL, NewTracker, ReplaceQuery, Replacement, ReplacementId, ReplacementsQuery,
    },
};
use axum::{
    Extension, Json, extract::Query as Parameters, http::StatusCode, response::IntoResponse,
};
use directory::{LayoutError, LogId};
use futures_util::{StreamExt, TryStreamExt, stream};
use server::{Refusal, Request};
use tracing::info;
use types::{ListedReplacement, ShardRequest, TrackerKey, WorkshopRequest};
use wire::{Fingerprint, ShardId};

use super::{
    caller::{Api, Caller},
    confirmation,
    failure::{Failure, Reply, Unavailable},
    routing,
};

/// Well within a caller's share of calls.
const SHARDS_AT_A_TIME: usize = 64;

pub async fn replace(
    Extension(caller): Api,
    Parameters(ReplaceQuery { dry_run }): Parameters<ReplaceQuery>,
    Json(trackers): Json<Vec<NewTracker>>,
) -> Reply {
    let Identity::Workshop(workshop) = &caller.holder.identity else {
        let why = "only a workshop makes this call; an admin has PUT /v1/sessions/{session}/key";
        return Err(Failure::new(StatusCode::FORBIDDEN, why));
    };
    let key_of = |it: &NewTracker| (it.session, Fingerprint::of(it.session, it.public_key));
    let keys = Vec::from_iter(trackers.iter().map(key_of));
    caller.subjects.are(keys.iter().map(|it| it.0));
    let mut seen = BTreeSet::new();
    if let Some((twice, _)) = keys.iter().find(|it| !seen.insert(it.0)) {
        let why = format!("session {twice} is given twice");
        return Err(Failure::new(StatusCode::BAD_REQUEST, why));
    }
    let replace = |is_dry_run| {
        move |keys| WorkshopRequest::Replace {
            workshop: workshop.clone(),
            keys,
            is_dry_run,
        }
    };
    let new = ask_their_shards(&caller, &keys, replace(true)).await?;
    let count = WorkshopRequest::Count {
        workshop: workshop.clone(),
        keys: new.iter().map(|it| it.record.key).collect(),
        limit: (caller.holder.scope.limits().replacements_a_day).unwrap_or(0),
        is_dry_run: dry_run,
    };
    ask(caller.clone(), counting_shard(&caller)?, count).await?;
    if dry_run {
        return Ok(Json([(); 0]).into_response());
    }
    info!(workshop, sessions = ?Vec::from_iter(new.iter().map(|it| it.record.session.to_string())), "replacing trackers");
    let made = ask_their_shards(&caller, &keys, replace(false)).await?;
    once_backed_up(&caller, made).await
}

pub async fn undo(Extension(caller): Api, Json(ids): Json<Vec<ReplacementId>>) -> Reply {
    let keys = Vec::from_iter(ids.iter().map(|it| (it.session, it.key)));
    caller.subjects.are(keys.iter().map(|it| it.0));
    let undone = ask_their_shards(&caller, &keys, WorkshopRequest::Undo).await?;
    once_backed_up(&caller, undone).await
}

pub async fn list(
    Extension(caller): Api,
    Parameters(query): Parameters<ReplacementsQuery>,
) -> Reply {
    let request = WorkshopRequest::List {
        workshop: query.workshop,
        since: query.since_ms.unwrap_or_default(),
    };
    let (mut shards, directory) = (routing::open_shards(&caller).await?, caller.directory()?);
    // It lets no vehicle in.
    shards.retain(|it| !directory.layout.has_given_up(LogId::Shard(*it)));
    let requests = shards.into_iter().map(|it| (it, request.clone()));
    Ok(in_order(ask_each(&caller, requests.collect()).await?))
}

/// Servers whose directories differ may disagree for a moment, which only an unsafe recovery can cause.
fn counting_shard(caller: &Caller) -> Result<ShardId, Failure> {
    let layout = &caller.directory()?.layout;
    let is_sound = |it: &ShardId| !layout.has_given_up(LogId::Shard(*it));
    let none = Refusal::Layout(LayoutError::GivenUp(LogId::Shard(ShardId(0))));
    Ok(layout.roots().find(is_sound).ok_or(none)?)
}

/// As for any new key, a call is done only when the store has it, unless the caller will ask that itself.
async fn once_backed_up(caller: &Caller, changed: Vec<ListedReplacement>) -> Reply {
    for it in changed.iter().filter(|_| caller.awaits_backups) {
        confirmation::confirm(Extension(caller.clone()), it.record.session).await?;
    }
    Ok(in_order(changed))
}

fn in_order(mut listed: Vec<ListedReplacement>) -> axum::response::Response {
    listed.sort_by_key(|it| (it.record.at, it.record.session));
    Json(Vec::from_iter(listed.into_iter().map(Replacement::from))).into_response()
}

async fn ask_their_shards(
    caller: &Caller,
    keys: &[TrackerKey],
    request: impl Fn(Vec<TrackerKey>) -> WorkshopRequest,
) -> Result<Vec<ListedReplacement>, Failure> {
    if !(1..=MAX_IN_A_CALL).contains(&keys.len()) {
        let why = format!("give 1 to {MAX_IN_A_CALL} vehicles in a call");
        return Err(Failure::new(StatusCode::BAD_REQUEST, why));
    }
    let sessions = Vec::from_iter(keys.iter().map(|it| it.0));
    let shards = routing::shards_of(caller, &sessions).await?;
    let (directory, mut by_shard) = (caller.directory()?, BTreeMap::<_, Vec<_>>::new());
    for (shard, &(session, key)) in shards.into_iter().zip(keys) {
        by_shard.entry(shard?).or_default().push((session, key));
        if !caller.holder.scope.reaches(session, &directory.layout) {
            return Err(Unavailable::OutOfScope.into());
        }
    }
    let requests = by_shard.into_iter().map(|(id, keys)| (id, request(keys)));
    let requests = Vec::from_iter(requests);
    ask_each(caller, requests).await
}

async fn ask_each(
    caller: &Caller,
    requests: Vec<(ShardId, WorkshopRequest)>,
) -> Result<Vec<ListedReplacement>, Failure> {
    let calls = Vec::from_iter((requests.into_iter()).map(|(id, it)| ask(caller.clone(), id, it)));
    let answers = stream::iter(calls).buffer_unordered(SHARDS_AT_A_TIME);
    answers.try_concat().await
}

async fn ask(
    caller: Caller,
    shard: ShardId,
    request: WorkshopRequest,
) -> Result<Vec<ListedReplacement>, Failure> {
    let request = Request::AtShard(shard, ShardRequest::Workshop(request).into());
    caller.ask(request).await
}
