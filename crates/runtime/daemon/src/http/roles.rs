//! Which calls each role may make. All but an admin's are listed, so a new route is closed until it is.

use api::Identity;
use axum::{
    Extension,
    extract::{MatchedPath, Request},
    http::{Method, StatusCode},
    middleware::Next,
};
use tracing::info;

use super::{
    call::Caller,
    routes::{Failure, Reply},
};

fn may_call(who: &Identity, reads: bool, route: &str) -> bool {
    match (who, reads, route) {
        // What it carries is signed by the root.
        (_, false, "/v1/credentials") => true,
        (Identity::Admin(_), ..) | (Identity::Reader(_), true, _) => true,
        // So that its machine needs no other credentials to see how it is doing, or whether it may be taken away,
        // even while it is down. Any server can learn as much from its peers.
        (Identity::Server(_), true, "/v1/health" | "/v1/status") => true,
        (Identity::Scraper(_), true, "/metrics" | "/v1/health") => true,
        (Identity::Enroller(_), false, "/v1/vehicles") => true,
        (
            Identity::Enroller(_),
            true,
            "/v1/health" | "/v1/directory" | "/v1/vehicles/{name}" | "/v1/sessions/{session}",
        ) => true,
        _ => false,
    }
}

/// Whether the caller has been revoked is for the loop to say, since it has the list.
pub async fn authorise(
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Reply {
    let (who, reads) = (&caller.holder.identity, request.method() == Method::GET);
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    if !may_call(who, reads, route) {
        let needed = if reads {
            "a reader's or an admin's"
        } else {
            "an admin's"
        };
        let why = format!("{who} may not make this call; use {needed} credentials");
        return Err(Failure::new(StatusCode::FORBIDDEN, why));
    }
    if !reads {
        info!(%who, method = %request.method(), path = request.uri().path(), "admin call");
    }
    Ok(next.run(request).await)
}
