//! The session that a path names.

use axum::{
    extract::{FromRequestParts, Path},
    http::{StatusCode, request::Parts},
};
use wire::SessionId;

use super::failure::Failure;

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
