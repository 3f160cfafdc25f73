//! Which calls each role may make. All but an admin's are listed, so a new route is closed until it is.

use api::Identity;
use axum::{
    Extension,
    extract::{MatchedPath, Request},
    http::{Method, StatusCode},
    middleware::Next,
};

use super::{
    access::LatestAccess,
    caller::Caller,
    failure::{Failure, Reply},
    scopes,
};

/// What it carries is signed by the root, and may be what lets the only admin back in.
fn is_open_to_any_key(method: &Method, route: &str) -> bool {
    method == Method::POST && route == "/v1/credentials"
}

fn reads(method: &Method) -> bool {
    matches!(*method, Method::GET | Method::HEAD)
}

fn may_call(who: &Identity, method: &Method, route: &str) -> bool {
    match (who, reads(method), route) {
        _ if is_open_to_any_key(method, route) => true,
        (Identity::Admin(_), ..) | (Identity::Reader(_), true, _) => true,
        // So that its machine needs no other credentials to see how it is doing, or whether it may be taken away,
        // even while it is down. Any server can learn as much from its peers.
        (Identity::Server(_), true, "/v1/health" | "/v1/status") => true,
        // The route sees to it that it names only itself.
        (Identity::Server(_), false, "/v1/reservations") => method == Method::PUT,
        (Identity::Scraper(_), true, "/metrics" | "/v1/health") => true,
        (Identity::Enroller(_), false, "/v1/vehicles") => method == Method::POST,
        (
            Identity::Enroller(_),
            true,
            "/v1/health" | "/v1/directory" | "/v1/vehicles/{name}" | "/v1/sessions/{session}",
        ) => true,
        (Identity::Sender(_), true, "/v1/health" | "/v1/directory" | "/v1/vehicles/{name}") => true,
        (Identity::Sender(_), true, "/v1/commands/feed" | "/v1/sessions/{session}/commands") => {
            true
        }
        (Identity::Sender(_) | Identity::Reader(_), false, "/v1/commands/status")
        | (
            Identity::Sender(_),
            false,
            "/v1/commands" | "/v1/commands/cancel" | "/v1/commands/abandon",
        ) => method == Method::POST,
        (Identity::Workshop(_), true, "/v1/health" | "/v1/directory" | "/v1/vehicles/{name}") => {
            true
        }
        (Identity::Workshop(_), false, "/v1/replacements" | "/v1/sessions/{session}/confirm") => {
            method == Method::POST
        }
        (Identity::Gateway(_), true, "/v1/health" | "/v1/directory" | "/v1/vehicles/{name}") => {
            true
        }
        (Identity::Gateway(_), false, "/v1/batches" | "/v1/commands/relay") => {
            method == Method::POST
        }
        // The route sees to it that it is shown only its own vehicles.
        (Identity::Gateway(_), true, "/v1/commands/feed") => true,
        (Identity::Sender(_), true, "/v1/commands/{id}/totals") => true,
        _ => false,
    }
}

/// It comes before any handler, and before the body is read. The loop checks the key again, for each page of a stream.
pub async fn authorise(
    Extension(caller): Extension<Caller>,
    Extension(access): Extension<LatestAccess>,
    request: Request,
    next: Next,
) -> Reply {
    let (who, reads) = (&caller.holder.identity, reads(request.method()));
    let route = request.extensions().get().map_or("", MatchedPath::as_str);
    if let Some(access) = &*access.borrow()
        && !is_open_to_any_key(request.method(), route)
        && !access.is_own(&caller.holder)
    {
        access.check(&caller.holder)?;
    }
    if !may_call(who, request.method(), route) {
        let needed = if reads {
            "a reader's or an admin's"
        } else if route == "/v1/commands" {
            "a sender's"
        } else if route == "/v1/commands/relay" {
            "a gateway's"
        } else {
            "an admin's"
        };
        let why = format!("{who} may not make this call; use {needed} credentials");
        return Err(Failure::new(StatusCode::FORBIDDEN, why));
    }
    if matches!(who, Identity::Reader(_))
        && caller.holder.scope.is_partial()
        && !is_open_to_any_key(request.method(), route)
        && !scopes::is_open_to_partial_readers(route)
    {
        let why = format!("{who} reaches only part of the fleet, so it may not make this call");
        return Err(Failure::new(StatusCode::FORBIDDEN, why));
    }
    Ok(next.run(request).await)
}
