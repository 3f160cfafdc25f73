//! Holds what callers have yet to send or to read within their [shares](super::shares) of memory.

use std::time::Duration;

use axum::{
    Extension,
    body::{self, Body, HttpBody},
    extract::Request,
    http::StatusCode,
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::{self, Instant};

use super::{
    caller::Caller,
    failure::{Failure, Reply, Unavailable},
    shares::{FREE_ANSWER_BYTES, Share, Taken},
};

/// For the whole of a request's body, which is seldom over a mebibyte.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

struct Held {
    bytes: Bytes,
    _room: Taken,
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// The room is given back when the last of the bytes has been parsed, or handed to TLS.
fn hold(bytes: Bytes, share: &Share) -> Result<Bytes, Failure> {
    let _room = share.take_memory(bytes.len()).ok_or(Unavailable::NoRoom)?;
    Ok(Bytes::from_owner(Held { bytes, _room }))
}

fn broken(error: axum::Error) -> Failure {
    Failure::new(StatusCode::SERVICE_UNAVAILABLE, error)
}

pub async fn bound(Extension(caller): Extension<Caller>, request: Request, next: Next) -> Reply {
    let (share, deadline) = (caller.share.clone(), Instant::now() + BODY_TIMEOUT);
    let request = request.map(|body| {
        Body::from_stream(stream::try_unfold(
            (body.into_data_stream(), share),
            move |(mut parts, share)| async move {
                let part = time::timeout_at(deadline, parts.try_next()).await;
                let part = part.map_err(|late| Failure::new(StatusCode::REQUEST_TIMEOUT, late))?;
                let part = part
                    .map_err(broken)?
                    // Or a single byte would keep the whole of the buffer that it was read into.
                    .map(|it| hold(Bytes::copy_from_slice(&it), &share))
                    .transpose()?;
                Ok::<_, Failure>(part.map(|it| (it, (parts, share))))
            },
        ))
    });
    let (head, body) = next.run(request).await.into_parts();
    let share = caller.share;
    let body = match body.size_hint().exact() {
        Some(..=FREE_ANSWER_BYTES) => body,
        Some(_) => hold(
            body::to_bytes(body, usize::MAX).await.map_err(broken)?,
            &share,
        )?
        .into(),
        // Once a stream has begun it can only be broken off, since a page that waited for room would need room.
        None => {
            let mut pages = body
                .into_data_stream()
                .map(move |it| hold(it.map_err(broken)?, &share))
                .fuse();
            let first = pages.try_next().await?;
            Body::from_stream(stream::iter(first.map(Ok)).chain(pages))
        }
    };
    Ok(Response::from_parts(head, body))
}
