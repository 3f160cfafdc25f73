//! The calls that the `api` crate's `openapi.yaml` describes.

use api::{
    Compact, FreshRekey, Identity, NewServer, Recover, Rekey, Retain, UnsafeRecovery,
    sizes::{MAX_ORDER_BYTES, MAX_PUBLISHED_BYTES},
};
use axum::{
    Extension, Json,
    extract::{DefaultBodyLimit, Path, Query as Parameters},
    http::{HeaderMap, StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
    routing::{MethodRouter, delete, get, post, put},
};
use directory::{CredentialList, ServerId};
use server::{GroupStatus, Query, Request, Summary};
use wire::SessionId;

use super::{
    call::Call,
    caller::{Api, ask, ask_for, look},
    commands, confirmation, endings,
    failure::{Failure, Reply},
    gateways, metrics, reports, scopes,
    session_path::Session,
    sessions, vehicles, workshops,
};

const MAX_BATCH_BYTES: usize = 1 << 20;
/// With room for all the replacements that several shards can have on record.
const MAX_KEY_RECORDS_BYTES: usize = 32 << 20;

/// Only `wrenfield remove` gives a body.
async fn remove(api: Api, Path(id): Path<ServerId>, body: axum::body::Bytes) -> Reply {
    let by_root = serde_json::from_slice(&body).ok();
    ask(api, Request::Remove { id, by_root }).await
}

async fn health(Extension(caller): Api, headers: HeaderMap) -> Reply {
    let seen = caller.call(Call::Look).await?;
    if headers.contains_key(api::IF_ROUTED_HEADER)
        && seen.counters.host.is_some_and(|it| it.unrouted)
    {
        let why = "no router has this server's routes; see `birdc show protocols` on its machine";
        return Err(Failure::new(StatusCode::SERVICE_UNAVAILABLE, why));
    }
    Ok(Json(seen.status.health).into_response())
}

async fn directory(Extension(caller): Api, headers: HeaderMap) -> Reply {
    let seen = caller.call(Call::Look).await?;
    let mut directory = scopes::directory_for(&caller.holder.scope, &seen.directory);
    // Release 0.3.0's consumers could read nothing with an issuer's record in it, a dated reader's, or light voters.
    // A group has those only once it is finalised, when that release can sign nothing.
    let version = headers.get(api::VERSION_HEADER);
    if version.is_some_and(|it| it == "3") {
        let mut records = Vec::from(directory.signed.credentials);
        records.retain(|it| !matches!(it.value.holder, Identity::Issuer(_)));
        records.retain(|it| it.value.limits.as_ref().is_none_or(|it| it.since.is_none()));
        directory.signed.credentials = records.into();
        if directory.redundancy == directory::Redundancy::Light {
            directory.redundancy = directory::Redundancy::Coded;
        }
    }
    Ok(Json(directory).into_response())
}

/// A test holds this list to `openapi.yaml`.
pub fn routes() -> Vec<(&'static str, MethodRouter)> {
    let mut routes = vec![
        (
            "/v1/openapi.yaml",
            get(async || ([(CONTENT_TYPE, "application/yaml")], api::OPENAPI)),
        ),
        ("/v1/sessions/{session}/reports", get(reports::of_session)),
        (
            "/v1/batches",
            post(gateways::save).layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)),
        ),
        ("/v1/feed", get(reports::feed_cursors)),
        ("/v1/feed/{cursor}", get(reports::feed_page)),
        (
            "/v1/retention",
            put(async |api, Json(Retain { age_s })| {
                ask(
                    api,
                    Request::Retain {
                        age_s: age_s.map(u64::from),
                    },
                )
                .await
            }),
        ),
        (
            "/v1/sessions/{session}",
            get(async |api: Api, Session(session)| {
                let by_admin = api.is_admin();
                let query = Query::Summary { session, by_admin };
                ask_for::<Option<Summary>>(api, Request::Query(query)).await
            }),
        ),
        (
            "/v1/redundancy",
            put(async |api, Json(scheme)| ask(api, Request::SetRedundancy(scheme)).await),
        ),
        ("/v1/reservations", put(reserve)),
        (
            "/v1/quota",
            put(async |api, Json(quota)| ask(api, Request::SetQuota(quota)).await),
        ),
        (
            "/v1/autosplit",
            put(async |api, Json(settings)| ask(api, Request::SetAutosplit(settings)).await),
        ),
        (
            "/v1/placement",
            put(async |api, Json(change)| ask(api, Request::SetPlacement(change)).await),
        ),
        (
            "/v1/mandate",
            put(async |api, Json(signed)| ask(api, Request::SetMandate(signed)).await)
                .layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)),
        ),
        (
            "/v1/addresses",
            put(async |api, Json(signed)| ask(api, Request::PublishAddresses(signed)).await)
                .layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)),
        ),
        ("/v1/archive", put(set_archive)),
        ("/v1/archive/probe", post(probe_archive)),
        ("/v1/vehicles/{name}", get(sessions::find)),
        (
            "/v1/status",
            get(async |api| ask_for::<GroupStatus>(api, Request::Status).await),
        ),
        ("/v1/directory", get(directory)),
        (
            "/v1/counters",
            get(async |api| look(api, |seen| seen.counters).await),
        ),
        (
            "/v1/replicas",
            get(async |api| look(api, |seen| seen.replicas).await),
        ),
        ("/v1/health", get(health)),
        (
            "/v1/server",
            get(async |api| look(api, |seen| seen.status).await),
        ),
        (
            "/metrics",
            get(async |Extension(caller): Api| -> Reply {
                let page = metrics::render(&caller.call(Call::Look).await?);
                Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], page).into_response())
            }),
        ),
        (
            "/v1/bootstrap",
            get(async |api| ask_for::<api::InitialVoters>(api, Request::InitialVoters).await)
                .post(async |api, Json(initial_voters)| {
                    ask(api, Request::Bootstrap { initial_voters }).await
                })
                .layer(DefaultBodyLimit::max(MAX_ORDER_BYTES)),
        ),
        (
            "/v1/rekey",
            post(async |api, Json(Rekey { id })| ask(api, Request::Rekey { id }).await),
        ),
        (
            "/v1/rekey/fresh",
            post(rekey_fresh).layer(DefaultBodyLimit::max(MAX_ORDER_BYTES)),
        ),
        (
            "/v1/recover",
            post(recover).layer(DefaultBodyLimit::max(MAX_ORDER_BYTES)),
        ),
        (
            "/v1/credentials",
            post(publish).layer(DefaultBodyLimit::max(MAX_PUBLISHED_BYTES)),
        ),
        (
            "/v1/vehicles",
            get(vehicles::list)
                .post(sessions::register)
                .layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)),
        ),
        (
            "/v1/key-records",
            post(async |api, Json(records)| ask(api, Request::Reinstate(records)).await)
                .layer(DefaultBodyLimit::max(MAX_KEY_RECORDS_BYTES)),
        ),
        (
            "/v1/replacements",
            get(workshops::list)
                .post(workshops::replace)
                .layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)),
        ),
        (
            "/v1/replacements/undo",
            post(workshops::undo).layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)),
        ),
        ("/v1/sessions/{session}/key", put(sessions::replace_key)),
        ("/v1/sessions/{session}/revoke", post(sessions::revoke)),
        ("/v1/sessions/{session}/erase", post(sessions::erase)),
        ("/v1/sessions/{session}/endings", post(endings::of_session)),
        (
            "/v1/shards/{shard}/endings",
            post(endings::repeat).layer(DefaultBodyLimit::max(MAX_KEY_RECORDS_BYTES)),
        ),
        (
            "/v1/sessions/{session}/confirm",
            post(async |api, Session(session)| confirmation::confirm(api, session).await),
        ),
        (
            "/v1/sessions/{session}/purge",
            post(async |api, Session(session)| ask(api, Request::Purge { session }).await),
        ),
        (
            "/v1/server/wipe-log",
            post(async |Extension(caller): Api| -> Reply {
                Ok(Json(caller.call(Call::WipeLog).await?).into_response())
            }),
        ),
        (
            "/v1/wiped",
            post(async |api, Json(leftover)| ask(api, Request::DeclareWiped(leftover)).await),
        ),
        (
            "/v1/sessions/{session}/alarm",
            delete(async |api, Session(it)| ask(api, Request::ClearAlarms(Some(it))).await),
        ),
        (
            "/v1/alarms",
            delete(async |api| ask(api, Request::ClearAlarms(None)).await),
        ),
        (
            "/v1/flush",
            post(async |api| ask(api, Request::Flush).await),
        ),
        (
            "/v1/compact",
            post(async |api, Json(Compact { id })| ask(api, Request::Compact { id }).await),
        ),
        (
            "/v1/lost-history",
            post(async |api| ask(api, Request::MarkHistoryLost).await),
        ),
        (
            "/v1/shards/{shard}/split",
            post(async |api, Path(shard)| ask(api, Request::Split { shard }).await),
        ),
        ("/v1/servers/{id}", put(add).delete(remove)),
        (
            "/v1/servers/{id}/drain",
            post(async |api, Path(id)| ask(api, Request::Drain { id }).await)
                .delete(async |api, Path(id)| ask(api, Request::CancelDrain { id }).await),
        ),
        (
            "/v1/upgrade/finalise",
            post(async |api, Json(signed)| ask(api, Request::Finalise(signed)).await),
        ),
        ("/v1/blocked-names/{name}", put(block_name)),
        ("/v1/sites/{site}/shard", put(add_root)),
        (
            "/v1/prefixes",
            post(async |api, Json(claim)| ask(api, Request::ClaimPrefix(claim)).await),
        ),
        (
            "/v1/unsafe-recovery",
            post(
                async |api,
                       Json(UnsafeRecovery {
                           unsafe_recoveries,
                           secret,
                       })| {
                    ask(
                        api,
                        Request::UnsafeRecovery {
                            unsafe_recoveries,
                            secret: secret.into(),
                        },
                    )
                    .await
                },
            )
            .layer(DefaultBodyLimit::max(MAX_ORDER_BYTES)),
        ),
    ];
    routes.extend(commands::routes());
    routes
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct IfEpoch {
    if_epoch: Option<u64>,
}

async fn set_archive(
    api: Api,
    Parameters(IfEpoch { if_epoch }): Parameters<IfEpoch>,
    Json(mut archive): Json<Option<directory::Archive>>,
) -> Reply {
    let stores = archive.iter_mut();
    for url in stores.flat_map(|it| it.url.iter_mut().chain(it.regions.values_mut())) {
        let location = url
            .parse::<archive::Location>()
            .map_err(|error| Failure::new(StatusCode::BAD_REQUEST, error))?;
        *url = location.to_string();
    }
    let wanted = archive;
    ask(api, Request::SetArchive { wanted, if_epoch }).await
}

async fn probe_archive(Extension(caller): Api, Json(probe): Json<api::ArchiveProbe>) -> Reply {
    let probed = caller
        .call(|responder| Call::ProbeArchive(probe, responder))
        .await?;
    Ok(Json(probed.map_err(|error| Failure::new(StatusCode::BAD_GATEWAY, error))?).into_response())
}

async fn add(
    api: Api,
    Path(id): Path<ServerId>,
    Json(NewServer { member, site }): Json<NewServer>,
) -> Reply {
    ask(api, Request::Add { id, member, site }).await
}

async fn block_name(
    api: Api,
    Path(name): Path<String>,
    Parameters(query): Parameters<api::BlockQuery>,
) -> Reply {
    let session = match query.session {
        false => SessionId::of_name(wire::Prefix(0), &name),
        true => name
            .parse()
            .map_err(|_| Failure::new(StatusCode::BAD_REQUEST, "that is not a session id"))?,
    };
    let within_prefix = SessionId::new(wire::Prefix(0), session.0).0;
    ask(api, Request::BlockName { within_prefix }).await
}

async fn add_root(
    api: Api,
    Path(site): Path<directory::SiteId>,
    Parameters(api::NewRoot { prefix }): Parameters<api::NewRoot>,
) -> Reply {
    match prefix {
        Some(prefix) => ask(api, Request::ReturnPrefix { site, prefix }).await,
        None => ask(api, Request::AddRoot { site }).await,
    }
}

async fn rekey_fresh(
    api: Api,
    Json(FreshRekey {
        secret,
        removed,
        signed,
        surveyed,
    }): Json<FreshRekey>,
) -> Reply {
    ask(
        api,
        Request::FreshRekey {
            secret: secret.into(),
            signed: signed.into(),
            surveyed,
            removed,
        },
    )
    .await
}

async fn recover(api: Api, Json(body): Json<Recover>) -> Reply {
    ask(api, body.into()).await
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct PublishQuery {
    #[serde(default)]
    confirm: bool,
}

async fn publish(
    api: Api,
    Parameters(PublishQuery { confirm }): Parameters<PublishQuery>,
    Json(list): Json<CredentialList>,
) -> Reply {
    api.subjects.are(list.iter().map(|it| &it.holder));
    // Any key may call this, even one that has ended. Only the root's signature on something new changes anything.
    if let Ok(directory) = api.directory()
        && let known = &directory.signed.credentials
        && !known.includes(&list)
        && list.is_from(directory.group, &directory.roots().current(), known)
    {
        api.subjects.may_change();
    }
    match confirm {
        true => confirmation::publish(api, list).await,
        false => ask(api, Request::Credentials(list)).await,
    }
}

async fn reserve(api: Api, Json(request): Json<directory::Reserve>) -> Reply {
    match api.holder.identity {
        Identity::Server(id) if request.servers != [id] => Err(Failure::new(
            StatusCode::FORBIDDEN,
            format!("server {id} may reserve only itself; use an admin's credentials"),
        )),
        _ => ask(api, Request::Reserve(request)).await,
    }
}
