//! The calls that the `api` crate lists, and who may make them.

use api::{Identity, NewServer, Page, Problem, Progress, PublicDirectory, Rekey, ReportsQuery, Vehicle};
use axum::{
    Extension, Json, Router,
    extract::{self, DefaultBodyLimit, FromRequestParts, Path, Query, State},
    http::{Method, StatusCode, request::Parts},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post, put},
};
use directory::ServerId;
use server::{Answer, Refusal, Request};
use tracing::info;
use wire::SessionId;

use super::call::{Call, Caller, Snapshot, Unavailable};

/// The longest real body describes one server.
const MAX_BODY_BYTES: usize = 16 << 10;

type Api = State<Caller>;
type Reply = Result<Response, Failure>;

pub fn router(caller: Caller) -> Router {
    Router::new()
        .route("/v1/sessions/{session}/reports", get(reports))
        .route(
            "/v1/sessions/{session}",
            get(async |api, Session(session)| ask(api, Request::Summary { session }).await),
        )
        .route("/v1/vehicles/{name}", get(async |api, Path(name)| ask(api, Request::Find { name }).await))
        .route("/v1/status", get(async |api| ask(api, Request::Status).await))
        .route(
            "/v1/directory",
            get(async |api| look(api, |seen| PublicDirectory::from(&*seen.directory)).await),
        )
        .route("/v1/counters", get(async |api| look(api, |seen| seen.counters).await))
        .route("/v1/health", get(async |api| look(api, |seen| seen.health).await))
        .route("/v1/rekey", post(async |api, Json(Rekey { id })| ask(api, Request::Rekey { id }).await))
        .route(
            "/v1/rekey/fresh",
            post(async |api, Json(handshake)| ask(api, Request::FreshRekey { handshake }).await),
        )
        .route(
            "/v1/sessions/{session}/revoke",
            post(async |api, Session(session)| ask(api, Request::Revoke { session }).await),
        )
        .route("/v1/cut", post(async |api| ask(api, Request::Cut).await))
        .route(
            "/v1/servers/{id}",
            put(add).delete(async |api, Path(id)| ask(api, Request::Remove { id }).await),
        )
        .route("/v1/servers/{id}/drain", post(async |api, Path(id)| ask(api, Request::Drain { id }).await))
        .fallback(async || Failure::new(StatusCode::NOT_FOUND, "there is no such call; all start with /v1/"))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(middleware::from_fn(authorise))
        .with_state(caller)
}

/// Goes by the method alone, so that a new route cannot forget to ask.
async fn authorise(Extension(who): Extension<Identity>, request: extract::Request, next: Next) -> Reply {
    let reads = request.method() == Method::GET;
    let needed = match who {
        Identity::Admin(_) | Identity::Reader(_) if reads => return Ok(next.run(request).await),
        Identity::Admin(_) => {
            info!(%who, method = %request.method(), path = request.uri().path(), "admin call");
            return Ok(next.run(request).await);
        }
        Identity::Server(_) if reads => "a reader's or an admin's",
        Identity::Server(_) | Identity::Reader(_) => "an admin's",
    };
    Err(Failure::new(
        StatusCode::FORBIDDEN,
        format!("{who} may not make this call; use {needed} credentials"),
    ))
}

async fn reports(api: Api, Session(session): Session, Query(query): Query<ReportsQuery>) -> Reply {
    let invalid = |why| Failure::new(StatusCode::BAD_REQUEST, why);
    let start = query.start().ok_or_else(|| invalid("give `from` or `last`, but not both"))?;
    match query.limit.unwrap_or(u32::MAX) {
        0 => Err(invalid("give a `limit` of 1 or more")),
        limit => ask(api, Request::Reports { session, start, limit }).await,
    }
}

async fn add(api: Api, Path(id): Path<ServerId>, Json(NewServer { member, site }): Json<NewServer>) -> Reply {
    ask(api, Request::Add { id, member, site }).await
}

async fn ask(State(caller): Api, request: Request) -> Reply {
    Ok(match caller.call(|responder| Call::Ask(request, responder)).await?? {
        Answer::Reports(page) => Json(Page::from(page)).into_response(),
        Answer::Summary(summary) => Json(summary).into_response(),
        Answer::Found(session) => Json(session.map(|session| Vehicle { session })).into_response(),
        Answer::Status(status) => Json(status).into_response(),
        Answer::WaitingFor(waiting_for) => Json(Progress { waiting_for }).into_response(),
    })
}

async fn look<T: serde::Serialize>(State(caller): Api, pick: fn(Snapshot) -> T) -> Reply {
    Ok(Json(pick(caller.call(Call::Look).await?)).into_response())
}

/// A session in a path, where it is in hex.
struct Session(SessionId);

impl FromRequestParts<Caller> for Session {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, caller: &Caller) -> Result<Self, Failure> {
        let hex = Path::<String>::from_request_parts(parts, caller).await;
        let session = hex.ok().and_then(|Path(hex)| hex.parse().ok());
        session
            .map(Self)
            .ok_or_else(|| Failure::new(StatusCode::BAD_REQUEST, "give the session as 16 hex digits"))
    }
}

struct Failure(StatusCode, Problem);

impl Failure {
    fn new(status: StatusCode, error: impl ToString) -> Self {
        Self(status, Problem { error: error.to_string(), refusal: None })
    }
}

impl From<Unavailable> for Failure {
    fn from(why: Unavailable) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, why)
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        let status = match refusal {
            Refusal::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
            Refusal::NoSuchShard(_) => StatusCode::NOT_FOUND,
            _ => StatusCode::CONFLICT,
        };
        Self(status, Problem { error: refusal.to_string(), refusal: Some(refusal) })
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (self.0, Json(self.1)).into_response()
    }
}
