//! The calls that the `api` crate's `openapi.yaml` describes.

use std::{convert::Infallible, time::Duration};

use api::{
    Compact, Erase, FreshRekey, Identity, InitialVoters, NewServer, Problem, Progress,
    PublicDirectory, Recover, RegisterQuery, Registration, Rekey, ReplaceKeyQuery, Retain,
    RevokeQuery, UnsafeRecovery, Vehicle,
};
use axum::{
    Extension, Json, Router, body,
    extract::{DefaultBodyLimit, FromRequestParts, Path, Query as Parameters},
    http::{
        HeaderValue, StatusCode,
        header::{ALLOW, CONNECTION, CONTENT_TYPE, RETRY_AFTER},
        request::Parts,
    },
    middleware,
    response::{IntoResponse, Response},
    routing::{MethodRouter, delete, get, post, put},
};
use directory::{CredentialList, ServerId};
use hyper::{body::Incoming, service::Service};
use hyper_util::service::TowerToHyperService;
use server::{Answer, Namesake, Query, Refusal, Request};
use tracing::info;
use wire::{Fingerprint, SessionId};

use super::{
    access::LatestAccess,
    bodies,
    call::{Call, Caller, Snapshot, Unavailable},
    confirmation, gateways, metrics, reports, roles, scopes, vehicles, workshops,
};

/// The longest usual body describes one server.
const MAX_BODY_BYTES: usize = 16 << 10;
const MAX_BATCH_BYTES: usize = 1 << 20;
/// With room for all the replacements that several shards can have on record.
const MAX_KEY_RECORDS_BYTES: usize = 32 << 20;

pub type Api = Extension<Caller>;
pub type Reply = Result<Response, Failure>;

pub fn router() -> Router {
    let routed = routes()
        .into_iter()
        .fold(Router::new(), |router, (path, methods)| {
            router.route(path, methods)
        });
    routed
        .fallback(async || {
            Failure::new(
                StatusCode::NOT_FOUND,
                "there is no such call; /v1/openapi.yaml lists them",
            )
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn(bodies::bound))
        .layer(middleware::from_fn(roles::authorise))
        // Or each handler would be wrapped in its layers anew for every call.
        .with_state(())
}

/// Every call goes through here. As layers, these steps would be boxed and cloned for each.
pub async fn answer(
    router: &TowerToHyperService<Router>,
    mut caller: Caller,
    access: LatestAccess,
    mut request: hyper::Request<Incoming>,
) -> Result<Response, Infallible> {
    let timeout_ms = request
        .headers()
        .get(api::TIMEOUT_HEADER)
        .and_then(|ms| ms.to_str().ok()?.parse().ok());
    let (name, value) = api::NO_WAIT_HEADER;
    let awaits_backups = request.headers().get(name).is_none_or(|it| it != value);
    caller.timeout = timeout_ms.map_or(caller.timeout, Duration::from_millis);
    caller.awaits_backups = awaits_backups;
    request.extensions_mut().insert(caller);
    request.extensions_mut().insert(access);
    Ok(as_problem(router.call(request).await?).await)
}

/// `axum` refuses a bad parameter, body or method in plain text, and `openapi.yaml` promises a [`Problem`].
/// Done here for every route, so that a new one cannot forget.
async fn as_problem(response: Response) -> Response {
    let is_json = response
        .headers()
        .get(CONTENT_TYPE)
        .is_some_and(|kind| kind == "application/json");
    if is_json || response.status().is_success() {
        return response;
    }
    let allowed = response
        .headers()
        .get(ALLOW)
        .map(|it| [(ALLOW, it.clone())]);
    let (status, body) = (response.status(), response.into_body());
    let text = body::to_bytes(body, MAX_BODY_BYTES)
        .await
        .unwrap_or_default();
    let failure = match String::from_utf8_lossy(&text) {
        // `axum` takes any failure to read a body for the caller's mistake.
        text if text.ends_with(&Unavailable::NoRoom.to_string()) => Unavailable::NoRoom.into(),
        text if text.is_empty() => Failure::new(
            status,
            format!("{status}; /v1/openapi.yaml lists the calls"),
        ),
        text => Failure::new(status, text),
    };
    (allowed, failure).into_response()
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
                ask(api, Request::Query(Query::Summary { session, by_admin })).await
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
        ("/v1/archive", put(set_archive)),
        ("/v1/archive/probe", post(probe_archive)),
        ("/v1/vehicles/{name}", get(find)),
        (
            "/v1/status",
            get(async |api| ask(api, Request::Status).await),
        ),
        (
            "/v1/directory",
            get(async |Extension(caller): Api| -> Reply {
                let seen = caller.call(Call::Look).await?;
                let directory = scopes::directory_for(&caller.holder.scope, &seen.directory);
                Ok(Json(directory).into_response())
            }),
        ),
        (
            "/v1/counters",
            get(async |api| look(api, |seen| seen.counters).await),
        ),
        (
            "/v1/replicas",
            get(async |api| look(api, |seen| seen.replicas).await),
        ),
        (
            "/v1/health",
            get(async |api| look(api, |seen| seen.status.health).await),
        ),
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
            get(async |api| ask(api, Request::InitialVoters).await).post(
                async |api, Json(initial_voters)| {
                    ask(api, Request::Bootstrap { initial_voters }).await
                },
            ),
        ),
        (
            "/v1/rekey",
            post(async |api, Json(Rekey { id })| ask(api, Request::Rekey { id }).await),
        ),
        (
            "/v1/rekey/fresh",
            post(rekey_fresh).layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)),
        ),
        (
            "/v1/recover",
            post(recover).layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)),
        ),
        (
            "/v1/credentials",
            post(publish).layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)),
        ),
        (
            "/v1/vehicles",
            get(vehicles::list)
                .post(register)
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
        ("/v1/sessions/{session}/key", put(replace_key)),
        ("/v1/sessions/{session}/revoke", post(revoke)),
        ("/v1/sessions/{session}/erase", post(erase)),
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
        (
            "/v1/servers/{id}",
            put(add).delete(async |api, Path(id)| ask(api, Request::Remove { id }).await),
        ),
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
            ),
        ),
    ];
    routes.extend(super::commands::routes());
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
    }): Json<FreshRekey>,
) -> Reply {
    ask(
        api,
        Request::FreshRekey {
            secret: secret.into(),
            signed: signed.into(),
            removed,
        },
    )
    .await
}

async fn recover(
    api: Api,
    Json(Recover {
        secret,
        recovery,
        layout,
        blocked_names,
        archive,
        mandate,
    }): Json<Recover>,
) -> Reply {
    ask(
        api,
        Request::Recover {
            mandate: mandate.map(Box::new),
            secret: secret.into(),
            recovery,
            layout: Box::new(layout),
            blocked_names,
            archive: archive.map(Box::new),
        },
    )
    .await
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
    match confirm {
        true => confirmation::publish(api, list).await,
        false => ask(api, Request::Credentials(list)).await,
    }
}

async fn find(api: Api, Path(name): Path<String>) -> Reply {
    let query = Query::find(&name, api.is_admin());
    let Answer::Found(found) = reports::ask(&api, query, 0).await? else {
        unreachable!("a name was looked up")
    };
    let vehicle = Namesake::choose(&name, found.clone())?.map(|session| Vehicle {
        session,
        registered: (found.iter()).any(|it| it.session == session && it.name.is_some()),
    });
    Ok(Json(vehicle).into_response())
}

async fn register(
    api: Api,
    Parameters(query): Parameters<RegisterQuery>,
    Json(vehicles): Json<Vec<Registration>>,
) -> Reply {
    let invalid = |why| Err(Failure::new(StatusCode::BAD_REQUEST, why));
    if !(1..=Registration::MAX_IN_A_CALL).contains(&vehicles.len()) {
        return invalid(format!(
            "give 1 to {} vehicles in a call",
            Registration::MAX_IN_A_CALL
        ));
    }
    if let Some(Registration { name, session, .. }) =
        vehicles.iter().find(|it| !it.session.is_named(&it.name))
    {
        return invalid(format!(
            "{session} is not the session of a vehicle named {name}"
        ));
    }
    if query.over_revoked && (query.dry_run || !api.is_admin()) {
        return invalid("`over_revoked` is only for an admin, and not with `dry_run`".into());
    } else if query.dry_run {
        let named = vehicles.iter().map(|it| Ok((it.session, it.name.parse()?)));
        return match named.collect::<Result<_, api::BadName>>() {
            Ok(named) => ask(api, Request::CheckNames(named)).await,
            Err(bad) => invalid(bad.to_string()),
        };
    }
    if let who @ Identity::Enroller(_) = &api.holder.identity {
        // If its key turns out to be stolen, these are the vehicles to check.
        info!(%who, sessions = ?Vec::from_iter(vehicles.iter().map(|it| it.session.to_string())), "registering");
    }
    let vehicles = vehicles.iter().map(|it| {
        let key = Fingerprint::of(it.session, it.public_key);
        Ok((it.session, key, it.name.parse()?))
    });
    let vehicles = vehicles.collect::<Result<_, api::BadName>>();
    let vehicles = vehicles.map_err(|bad| Failure::new(StatusCode::BAD_REQUEST, bad))?;
    let by_admin = api.is_admin();
    let request = match query.over_revoked {
        true => Request::RegisterOverRevoked(vehicles),
        false => Request::Register { vehicles, by_admin },
    };
    ask(api, request).await
}

async fn replace_key(
    api: Api,
    Session(session): Session,
    Parameters(ReplaceKeyQuery { renew }): Parameters<ReplaceKeyQuery>,
    Json(public): Json<wire::PublicKey>,
) -> Reply {
    ensure_known(&api, session).await?;
    let public_key = Fingerprint::of(session, public);
    let request = match renew {
        Some(key_serial) => Request::RenewKey {
            session,
            public_key,
            key_serial,
        },
        None => Request::ReplaceKey {
            session,
            public_key,
        },
    };
    confirmation::carry_out(api, session, request).await
}

async fn revoke(
    api: Api,
    Session(session): Session,
    Parameters(query): Parameters<RevokeQuery>,
) -> Reply {
    // A shard never forgets a session, so nothing can come between this check and the revocation.
    if !query.unregistered {
        ensure_known(&api, session).await?;
    }
    confirmation::carry_out(api, session, Request::Revoke { session }).await
}

async fn ensure_known(caller: &Caller, session: SessionId) -> Result<(), Failure> {
    let by_admin = caller.is_admin();
    let request = Request::Query(Query::Summary { session, by_admin });
    match caller
        .call(|responder| Call::Ask(request, responder))
        .await??
    {
        Answer::Summary(None) => Err(Refusal::UnknownSession(session).into()),
        _ => Ok(()),
    }
}

async fn erase(api: Api, Session(session): Session, Json(erase): Json<Erase>) -> Reply {
    let (below, by_admin) = (erase.below, api.is_admin());
    let request = Request::Query(Query::Summary { session, by_admin });
    let look_up = |responder| Call::Ask(request, responder);
    let saved = match api.call(look_up).await? {
        Ok(Answer::Summary(Some(summary))) => summary.reports,
        // Its shard has forgotten it, and will save no more of its reports.
        Err(Refusal::Layout(directory::LayoutError::GivenUp(_))) if erase.all => u64::MAX,
        // A restore may have lost its site. If not, the erasure is refused in the same way.
        Err(Refusal::NoSuchShard(_)) if erase.all => 0,
        Err(refusal) => return Err(refusal.into()),
        // Only a lost history knew it, and that may have left its reports in the store.
        _ if erase.repeats.is_some() => 0,
        _ if erase.all && has_lost_a_history(&api).await? => 0,
        _ => return Err(Refusal::UnknownSession(session).into()),
    };
    // Otherwise a repeat, or a late copy of this call, would erase reports that were saved after it.
    if below > saved {
        let why = format!("session {session} has saved only {saved} reports");
        return Err(Failure::new(StatusCode::CONFLICT, why));
    }
    let scope = match erase.repeats {
        Some(asked) => directory::ErasureScope::Repeated(asked),
        None if erase.all || below == saved => directory::ErasureScope::All,
        None => directory::ErasureScope::Numbered,
    };
    confirmation::carry_out(
        api,
        session,
        Request::Erase {
            session,
            below,
            scope,
        },
    )
    .await
}

async fn has_lost_a_history(caller: &Caller) -> Result<bool, Failure> {
    let seen = caller.call(Call::Look).await?;
    Ok(PublicDirectory::from(&*seen.directory).has_lost_a_history())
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

async fn ask(Extension(caller): Api, request: Request) -> Reply {
    Ok(
        match caller
            .call(|responder| Call::Ask(request, responder))
            .await??
        {
            Answer::Reports(_)
            | Answer::Feed(_)
            | Answer::Found(_)
            | Answer::Roots(_)
            | Answer::Span(_)
            | Answer::OfShard(_)
            | Answer::Mail(_)
            | Answer::Vehicles(_) => {
                unreachable!("the calls that read reports take their own answers")
            }
            Answer::Summary(summary) => Json(summary).into_response(),
            Answer::Status(status) => Json(status).into_response(),
            Answer::InitialVoters(incarnations) => {
                Json(InitialVoters { incarnations }).into_response()
            }
            Answer::WaitingFor(waiting_for) => Json(Progress { waiting_for }).into_response(),
        },
    )
}

async fn look<T: serde::Serialize>(Extension(caller): Api, pick: fn(Snapshot) -> T) -> Reply {
    Ok(Json(pick(caller.call(Call::Look).await?)).into_response())
}

/// A session in a path, where it is in hex.
pub struct Session(pub SessionId);

impl FromRequestParts<()> for Session {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &()) -> Result<Self, Failure> {
        let hex = Path::<String>::from_request_parts(parts, state).await;
        let session = hex.ok().and_then(|Path(hex)| hex.parse().ok());
        session.map(Self).ok_or_else(|| {
            Failure::new(StatusCode::BAD_REQUEST, "give the session as 16 hex digits")
        })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{}", .1.error)]
pub struct Failure(StatusCode, Problem);

impl Failure {
    pub fn new(status: StatusCode, error: impl ToString) -> Self {
        Self(
            status,
            Problem {
                error: error.to_string(),
                refusal: None,
                parts: Vec::new(),
            },
        )
    }

    pub fn of(status: StatusCode, problem: Problem) -> Self {
        Self(status, problem)
    }

    pub fn is_transient(&self) -> bool {
        self.0 == StatusCode::SERVICE_UNAVAILABLE
    }
}

impl From<Unavailable> for Failure {
    fn from(why: Unavailable) -> Self {
        let is_forbidden = matches!(
            why,
            Unavailable::Revoked
                | Unavailable::OtherGroup
                | Unavailable::Expired
                | Unavailable::OutOfScope
        );
        Self::new(
            if is_forbidden {
                StatusCode::FORBIDDEN
            } else {
                StatusCode::SERVICE_UNAVAILABLE
            },
            why,
        )
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            _ if refusal.is_transient() => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::ArchiveDamaged { .. } => StatusCode::BAD_GATEWAY,
            Refusal::NoSuchShard(_) | Refusal::UnknownSession(_) => StatusCode::NOT_FOUND,
            Refusal::Expired { .. } | Refusal::Lost { .. } => StatusCode::GONE,
            Refusal::ForeignCursor | Refusal::BadWriter(_) => StatusCode::BAD_REQUEST,
            _ => StatusCode::CONFLICT,
        };
        Self(
            status,
            Problem {
                error: refusal.to_string(),
                refusal: Some(refusal),
                parts: Vec::new(),
            },
        )
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let mut response = (self.0, Json(self.1)).into_response();
        if self.0 == StatusCode::SERVICE_UNAVAILABLE {
            // The header has only whole seconds. A refusal for overload gives milliseconds too.
            response
                .headers_mut()
                .insert(RETRY_AFTER, HeaderValue::from_static("1"));
        } else if self.0 == StatusCode::FORBIDDEN {
            // Or a revoked caller could keep its place in a pool.
            response
                .headers_mut()
                .insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}
