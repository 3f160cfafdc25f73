//! A gateway's batch: it is checked whole, divided among shards, and answered when each has committed its parts.

use std::collections::{BTreeMap, HashSet};

use api::{
    Identity, Problem,
    gateway::{self, Batch, MAX_PARTS, Outcome, Outcomes, Part},
};
use axum::{Extension, Json, http::StatusCode, response::IntoResponse};
use directory::{GroupVersion, LogId};
use futures_util::{StreamExt, stream};
use server::{Refusal, Request};
use tokio::sync::Semaphore;
use types::{GatewayBatch, GatewayPart, PartOutcome, ShardRequest, Writer};
use wire::{Fingerprint, Position, PublicKey, ShardId};

use super::{
    caller::{Api, Caller},
    failure::{Failure, Reply},
    routing,
};

/// Four such batches fit in a caller's share of calls.
const SHARDS_AT_A_TIME: usize = 128;
/// What a part takes on a link between servers, beside its reports.
const PART_BYTES: usize = 40;
/// All that gateways may have on the way to shards from this server, and so ahead of other traffic on its links. At
/// 100,000 reports a second of 100 bytes, it lasts for over half a second.
static IN_FLIGHT_BYTES: Semaphore = Semaphore::const_new(8 << 20);

pub async fn save(Extension(caller): Api, Json(Batch { writer, parts }): Json<Batch>) -> Reply {
    let Identity::Gateway(name) = &caller.holder.identity else {
        let why =
            "only a gateway saves reports; `wrenfield credential issue gateway NAME` makes one";
        return Err(Failure::new(StatusCode::FORBIDDEN, why));
    };
    let needs_v4 = writer.is_none() || parts.iter().any(|it| !it.made_ms.is_empty());
    if needs_v4 && caller.directory()?.group_version() < GroupVersion::V4 {
        return Err(Refusal::NotFinalised.into());
    }
    let parts = check(parts, writer, gateway::key_of(name)).map_err(|why| {
        Failure::new(StatusCode::BAD_REQUEST, format!("{why}; nothing was saved"))
    })?;
    let reports = parts.iter().flat_map(|it| &it.reports);
    let bytes = reports.map(|it| it.len()).sum::<usize>() + parts.len() * PART_BYTES;
    let _room = IN_FLIGHT_BYTES
        .try_acquire_many(bytes as u32)
        .map_err(|_| {
            let why = "too many batches are under way here; try again, or ask another server";
            Failure::new(StatusCode::SERVICE_UNAVAILABLE, why)
        })?;

    let sessions = Vec::from_iter(parts.iter().map(|it| it.session));
    let (shards, directory) = (
        routing::shards_of(&caller, &sessions).await?,
        caller.directory()?,
    );
    let mut outcomes = vec![PartOutcome::NOT_NOW; parts.len()];
    let mut by_shard = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (place, (part, shard)) in parts.into_iter().zip(shards).enumerate() {
        match shard {
            Ok(shard) if directory.layout.has_given_up(LogId::Shard(shard)) => {
                outcomes[place] = PartOutcome::Revoked
            }
            Ok(shard) => by_shard.entry(shard).or_default().extend([(place, part)]),
            Err(refusal) if refusal.is_transient() => {}
            Err(_) => outcomes[place] = PartOutcome::NotGiven,
        }
    }
    let calls = by_shard.into_iter().map(|(shard, (places, parts))| {
        let writer = writer.unwrap_or_default();
        let answer = ask(caller.clone(), shard, GatewayBatch { writer, parts });
        async { (places, answer.await) }
    });
    let mut answers = stream::iter(Vec::from_iter(calls)).buffer_unordered(SHARDS_AT_A_TIME);
    let mut too_early = 0;
    while let Some((places, answer)) = answers.next().await {
        match answer? {
            Ok(answer) => (places.into_iter().zip(answer)).for_each(|(at, it)| outcomes[at] = it),
            // Other shards may have saved their parts.
            Err(refusal) => {
                if writer.is_none() {
                    let fenced = PartOutcome::Fenced(0);
                    places.iter().for_each(|at| outcomes[*at] = fenced);
                }
                too_early += places.len();
                if too_early == outcomes.len() {
                    return Err(refusal.into());
                }
            }
        }
    }
    answer(outcomes.into_iter().map(Outcome::from).collect())
}

fn check(
    parts: Vec<Part>,
    chosen: Option<u32>,
    key: PublicKey,
) -> Result<Vec<GatewayPart>, String> {
    let has_writer = chosen.is_some();
    if !(1..=MAX_PARTS).contains(&parts.len()) {
        return Err(format!("give 1 to {MAX_PARTS} parts in a batch"));
    }
    let mut seen = HashSet::with_capacity(parts.len());
    let check = |Part {
                     session,
                     writer,
                     next,
                     hash,
                     reports,
                     made_ms,
                 }| {
        let part = GatewayPart {
            session,
            key: Fingerprint::of(session, key),
            expected: next
                .zip(hash)
                .map(|(next, it)| Position { next, hash: it.0 }),
            reports: reports.into_iter().map(|it| it.0).collect(),
            made: made_ms,
            writer: match has_writer {
                true => Writer::OfBatch,
                false => writer.map_or(Writer::Wanted, Writer::Issued),
            },
        };
        let fault = match part.fault() {
            _ if !seen.insert(session) => Some("it has two parts".into()),
            _ if next.is_some() != hash.is_some() => Some("give both `next` and `hash`".into()),
            _ if has_writer && writer.is_some() => {
                Some("give `writer` in the batch or in its parts, not in both".into())
            }
            _ if chosen.or(writer) == Some(0) => Some("`writer` must be from 1".into()),
            fault => fault,
        };
        fault.map_or(Ok(part), |why| Err(format!("session {session}: {why}")))
    };
    parts.into_iter().map(check).collect()
}

/// A shard that cannot answer just now gives no outcomes, and the others' still count. The inner error says
/// that every part's number is too far ahead.
async fn ask(
    caller: Caller,
    shard: ShardId,
    batch: GatewayBatch,
) -> Result<Result<Vec<PartOutcome>, Refusal>, Failure> {
    let request = Request::AtShard(shard, ShardRequest::Gateway(batch).into());
    let failure = match caller.try_ask(request).await {
        Ok(answer @ (Ok(_) | Err(Refusal::BadWriter(_)))) => return Ok(answer),
        Ok(Err(refusal)) => Failure::from(refusal),
        Err(why) => why.into(),
    };
    match failure.is_transient() {
        true => Ok(Ok(Vec::new())),
        false => Err(failure),
    }
}

/// Only a batch that is wholly saved gets 200, so a caller that reads nothing but the status loses no report.
fn answer(parts: Vec<Outcome>) -> Reply {
    let unsaved = || {
        parts
            .iter()
            .filter(|it| !matches!(it, Outcome::Saved(_) | Outcome::Claimed { .. }))
    };
    let may_pass =
        |it: &Outcome| matches!(it, Outcome::TryAgain { .. } | Outcome::OverQuota { .. });
    let status = match unsaved().count() {
        0 => return Ok(Json(Outcomes { parts }).into_response()),
        _ if unsaved().all(may_pass) => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::CONFLICT,
    };
    let error = format!(
        "{} of {} parts are not known to be saved; see `parts`",
        unsaved().count(),
        parts.len()
    );
    let problem = Problem {
        error,
        refusal: None,
        parts,
    };
    Err(Failure::of(status, problem))
}
