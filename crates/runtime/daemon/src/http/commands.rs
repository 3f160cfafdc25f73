//! The calls about commands to vehicles. A sender sees and changes only its own, and a gateway only its vehicles'.

use std::collections::BTreeSet;

use api::{
    Identity, Problem,
    commands::{Commands, CursorText, FeedQuery, Selection, SignedCommand},
    relay::{Errands, Relayed},
};
use axum::{
    Extension, Json,
    extract::{DefaultBodyLimit, Path, Query as Parameters},
    http::{HeaderMap, StatusCode, header::USER_AGENT},
    response::IntoResponse,
    routing::{MethodRouter, get, post},
};
use directory::{GroupVersion, LogId};
use futures_util::{StreamExt, TryStreamExt, stream};
use server::{
    Refusal, Request,
    mail::{self, Action, Cursor, MAX_VEHICLES_IN_A_CALL, Sender, Sending, ShardCounts},
};
use types::ShardRequest;
use wire::SessionId;

use super::{
    call::Call,
    caller::{Api, Caller},
    failure::{Failure, Reply, Unavailable},
    mail_routing::ask_each,
    routing,
    session_path::Session,
};

/// Twice what the most vehicles take, with the longest receipts.
const MAX_RELAY_BYTES: usize = 800 * MAX_VEHICLES_IN_A_CALL;
const SHARDS_AT_A_TIME: usize = 16;
/// Twice what the most vehicles take, with their signatures.
const MAX_BODY_BYTES: usize = 400 * MAX_VEHICLES_IN_A_CALL;
/// A signature takes about 40 µs, so other callers on this thread wait a millisecond for these.
const VERIFIED_AT_ONCE: usize = 25;

pub fn routes() -> impl Iterator<Item = (&'static str, MethodRouter)> {
    let act = |action| post(async move |api, Json(it)| act(api, action, it).await);
    let routes = [
        ("/v1/commands", post(send)),
        ("/v1/commands/status", act(Action::Look)),
        ("/v1/commands/cancel", act(Action::Cancel)),
        ("/v1/commands/abandon", act(Action::Abandon)),
        ("/v1/commands/release", act(Action::Release)),
        ("/v1/commands/feed", get(feed)),
        ("/v1/commands/{id}/totals", get(totals)),
        ("/v1/sessions/{session}/commands", get(mailbox)),
    ];
    let relay = post(relay).layer(DefaultBodyLimit::max(MAX_RELAY_BYTES));
    (routes.into_iter())
        .map(|(path, methods)| (path, methods.layer(DefaultBodyLimit::max(MAX_BODY_BYTES))))
        .chain([("/v1/commands/relay", relay)])
}

fn invalid(why: impl ToString) -> Failure {
    Failure::new(StatusCode::BAD_REQUEST, why)
}

fn sender_of(caller: &Caller) -> Option<String> {
    match &caller.holder.identity {
        Identity::Sender(name) => Some(name.clone()),
        _ => None,
    }
}

/// Earlier servers would take a gateway's call for an admin's, or could not read it.
fn gateway_of(caller: &Caller) -> Result<Option<String>, Failure> {
    match &caller.holder.identity {
        Identity::Gateway(_) if caller.directory()?.group_version() < GroupVersion::V4 => {
            Err(Refusal::NotFinalised.into())
        }
        Identity::Gateway(name) => Ok(Some(name.clone())),
        _ => Ok(None),
    }
}

fn check_vehicles(vehicles: impl ExactSizeIterator<Item = SessionId>) -> Result<(), Failure> {
    if !(1..=MAX_VEHICLES_IN_A_CALL).contains(&vehicles.len()) {
        let why = format!("give 1 to {MAX_VEHICLES_IN_A_CALL} vehicles in a call");
        return Err(invalid(why));
    }
    let mut seen = BTreeSet::new();
    let twice = vehicles.into_iter().find(|it| !seen.insert(*it));
    twice.map_or(Ok(()), |it| Err(invalid(format!("{it} is given twice"))))
}

async fn send(Extension(caller): Api, Json(signed): Json<SignedCommand>) -> Reply {
    let Some(name) = sender_of(&caller) else {
        let why =
            "only a sender may send commands; `wrenfield credential issue sender NAME` makes one";
        return Err(Failure::new(StatusCode::FORBIDDEN, why));
    };
    let command = signed.command();
    command.check().map_err(invalid)?;
    check_vehicles(signed.vehicles.iter().map(|it| it.session))?;
    (caller.subjects).are(signed.vehicles.iter().map(|it| it.session));
    let (holder, directory) = (&caller.holder, caller.call(Call::Look).await?.directory);
    // Vehicles are shown the root's record, so unlike other credentials this one is no use without it.
    let record = directory.signed.credentials.get(&holder.identity);
    let Some(record) = record.filter(|it| it.key == holder.key) else {
        let why = "this server has no record of this sender yet; if that lasts, run `wrenfield credential publish`";
        return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, why));
    };
    let (serial, key, digest) = (record.serial, record.key, command.digest());
    let mut sending = Sending::new(&command, Sender { name, serial, key });
    for chunk in signed.vehicles.chunks(VERIFIED_AT_ONCE) {
        for it in chunk {
            digest
                .verify(it.session, &key, &it.signature)
                .map_err(|_| {
                    invalid(format!(
                        "the signature for {} is not this sender's, of this command",
                        it.session
                    ))
                })?;
            sending.vehicles.push((it.session, it.signature));
        }
        tokio::task::yield_now().await;
    }
    ask(&caller, mail::Request::Send(sending.into())).await
}

async fn act(
    Extension(caller): Api,
    action: Action,
    Selection { id, vehicles }: Selection,
) -> Reply {
    // A late copy of such a call would end commands that were sent after it.
    if id.is_none() && action != Action::Release {
        return Err(invalid("give the command's `id`"));
    }
    let vehicles = Vec::from_iter(vehicles.into_iter().map(|it| it.0));
    check_vehicles(vehicles.iter().copied())?;
    caller.subjects.are(&vehicles);
    let request = mail::Request::Act {
        action,
        id,
        vehicles,
        only_from: sender_of(&caller),
    };
    ask(&caller, request).await
}

async fn relay(Extension(caller): Api, Json(Errands { vehicles }): Json<Errands>) -> Reply {
    let Some(gateway) = gateway_of(&caller)? else {
        let why =
            "only a gateway fetches commands; `wrenfield credential issue gateway NAME` makes one";
        return Err(Failure::new(StatusCode::FORBIDDEN, why));
    };
    check_vehicles(vehicles.iter().map(|it| it.session))?;
    caller.subjects.are(vehicles.iter().map(|it| it.session));
    let mut errands = Vec::new();
    for it in vehicles {
        let (session, fetch) = (it.session, it.fetch);
        let receipt = match it.receipt {
            None if !fetch => Err("give `fetch`, a `receipt`, or both"),
            receipt => receipt.map(|it| it.check()).transpose(),
        };
        let receipt = receipt
            .map_err(|why| invalid(format!("session {session}: {why}; nothing was saved")))?;
        errands.push(mail::Errand {
            session,
            receipt,
            fetch,
        });
    }
    let answer = ask_each(&caller, mail::Request::Relay { gateway, errands }).await?;
    let unreadable = |_| {
        Failure::new(
            StatusCode::BAD_GATEWAY,
            "a shard gave an unreadable command",
        )
    };
    Ok(Json(Relayed::try_from(answer).map_err(unreadable)?).into_response())
}

async fn totals(Extension(caller): Api, Path(id): Path<String>) -> Reply {
    let (id, only_from) = (id.parse().map_err(invalid)?, sender_of(&caller));
    let (mut shards, directory) = (routing::open_shards(&caller).await?, caller.directory()?);
    // Its mailboxes are gone, and nothing says what they had.
    let is_given_up = |it: &mut _| directory.layout.has_given_up(LogId::Shard(*it));
    let has_lost_any = shards.extract_if(.., is_given_up).count() > 0;
    let calls = Vec::from_iter(shards.into_iter().map(|shard| {
        let (caller, only_from) = (caller.clone(), only_from.clone());
        let request = Request::AtShard(shard, ShardRequest::CountCommand { id, only_from }.into());
        async move { caller.ask::<ShardCounts>(request).await }
    }));
    let answers = stream::iter(calls).buffer_unordered(SHARDS_AT_A_TIME);
    let mut totals = ShardCounts::sum(&answers.try_collect::<Vec<_>>().await?);
    totals.at_least |= has_lost_any;
    Ok(Json(totals).into_response())
}

async fn mailbox(Extension(caller): Api, Session(session): Session) -> Reply {
    let request = mail::Request::Act {
        action: Action::Look,
        id: None,
        vehicles: vec![session],
        only_from: sender_of(&caller),
    };
    let answer: mail::Answer = caller.ask(Request::Mail(request)).await?;
    Ok(Json(Commands::from(answer)).into_response())
}

async fn feed(
    Extension(caller): Api,
    Parameters(FeedQuery { cursor }): Parameters<FeedQuery>,
    headers: HeaderMap,
) -> Reply {
    let gateway = gateway_of(&caller)?;
    if let Some(CursorText(cursor)) = cursor {
        let only_from = sender_of(&caller);
        let request = Request::Mail(mail::Request::Follow {
            cursor,
            only_from,
            gateway,
        });
        let mut answer: mail::Answer = caller.try_ask(request).await?.map_err(with_a_way_on)?;
        if may_be_of_the_previous_release(&headers) {
            answer.next.iter_mut().for_each(|it| it.reading = None);
        }
        return Ok(Json(Commands::from(answer)).into_response());
    }
    let roots = routing::roots(&caller).await?;
    // Without it, a new reader would be told that it had missed all that was ever forgotten.
    let now = (caller.call(Call::Look).await?.time).ok_or(Unavailable::NotRunning)?;
    let start = |shard| CursorText(Cursor::new(shard, 0));
    let place = |shard| CursorText(Cursor::new(shard, mail::last_change_before(now)));
    let page = Commands {
        now: roots.first().copied().map(place),
        next: roots.into_iter().map(start).collect(),
        ..Commands::default()
    };
    Ok(Json(page).into_response())
}

fn with_a_way_on(refusal: Refusal) -> Failure {
    if refusal != Refusal::ForeignCursor {
        return refusal.into();
    }
    let error = "that cursor may be from another group, or from a history that a restore or an unsafe recovery has lost, \
                 so it could skip results. Drop your cursors, and begin again with none";
    let problem = Problem {
        error: error.into(),
        refusal: Some(refusal),
        parts: Vec::new(),
    };
    Failure::of(StatusCode::BAD_REQUEST, problem)
}

/// That client refuses a cursor which names its history. Like ours it sends a timeout and no name, but it names no version.
fn may_be_of_the_previous_release(headers: &HeaderMap) -> bool {
    headers.contains_key(api::TIMEOUT_HEADER)
        && !headers.contains_key(api::VERSION_HEADER)
        && !headers.contains_key(USER_AGENT)
}

async fn ask(caller: &Caller, request: mail::Request) -> Reply {
    Ok(Json(Commands::from(ask_each(caller, request).await?)).into_response())
}
