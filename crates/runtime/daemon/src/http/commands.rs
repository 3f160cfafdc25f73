//! The calls about commands to vehicles. A sender sees and changes only its own.

use std::collections::BTreeSet;

use api::{
    Identity, Problem,
    commands::{Commands, CursorText, FeedQuery, Selection, SignedCommand},
};
use axum::{
    Extension, Json,
    extract::{DefaultBodyLimit, Query as Parameters},
    http::{HeaderMap, StatusCode, header::USER_AGENT},
    response::IntoResponse,
    routing::{MethodRouter, get, post},
};
use server::{
    Refusal, Request,
    mail::{self, Action, Cursor, MAX_VEHICLES_IN_A_CALL, Sender, Sending},
};
use wire::SessionId;

use super::{
    call::Call,
    caller::{Api, Caller},
    failure::{Failure, Reply, Unavailable},
    routing,
    session_path::Session,
};

/// Twice what the most vehicles take, with their signatures.
const MAX_BODY_BYTES: usize = 400 * MAX_VEHICLES_IN_A_CALL;
/// A signature takes about 40 µs, so other callers on this thread wait a millisecond for these.
const VERIFIED_AT_ONCE: usize = 25;

pub fn routes() -> [(&'static str, MethodRouter); 7] {
    let act = |action| post(async move |api, Json(it)| act(api, action, it).await);
    let routes = [
        ("/v1/commands", post(send)),
        ("/v1/commands/status", act(Action::Look)),
        ("/v1/commands/cancel", act(Action::Cancel)),
        ("/v1/commands/abandon", act(Action::Abandon)),
        ("/v1/commands/release", act(Action::Release)),
        ("/v1/commands/feed", get(feed)),
        ("/v1/sessions/{session}/commands", get(mailbox)),
    ];
    routes.map(|(path, methods)| (path, methods.layer(DefaultBodyLimit::max(MAX_BODY_BYTES))))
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

async fn mailbox(Extension(caller): Api, Session(session): Session) -> Reply {
    let request = mail::Request::Act {
        action: Action::Look,
        id: None,
        vehicles: vec![session],
        only_from: sender_of(&caller),
    };
    ask(&caller, request).await
}

async fn feed(
    Extension(caller): Api,
    Parameters(FeedQuery { cursor }): Parameters<FeedQuery>,
    headers: HeaderMap,
) -> Reply {
    if let Some(CursorText(cursor)) = cursor {
        let only_from = sender_of(&caller);
        let request = Request::Mail(mail::Request::Follow { cursor, only_from });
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
    let answer: mail::Answer = caller.ask(Request::Mail(request)).await?;
    Ok(Json(Commands::from(answer)).into_response())
}
