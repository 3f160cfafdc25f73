//! The steps that every call takes on its way to its handler, and back.

use std::{convert::Infallible, time::Duration};

use axum::{
    Router, body,
    extract::DefaultBodyLimit,
    http::{
        StatusCode,
        header::{ALLOW, CONTENT_TYPE},
    },
    middleware,
    response::{IntoResponse, Response},
};
use hyper::{body::Incoming, service::Service};
use hyper_util::service::TowerToHyperService;

use super::{
    access::LatestAccess,
    audit::Entry,
    bodies,
    caller::Caller,
    failure::{Failure, Unavailable},
    roles,
    routes::routes,
};

/// The longest usual body describes one server.
const MAX_BODY_BYTES: usize = 16 << 10;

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
    entry: Entry,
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
    caller.subjects = entry.subjects.clone();
    request.extensions_mut().insert(caller);
    request.extensions_mut().insert(access);
    Ok(entry.end(as_problem(router.call(request).await?).await))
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
