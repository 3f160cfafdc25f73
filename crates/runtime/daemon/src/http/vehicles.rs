//! The list of vehicles, as a page of one shard's or a stream of the whole fleet's.

use api::vehicles::{VehicleCursorText, VehiclePage, VehiclesQuery};
use axum::{
    Extension, Json,
    body::Body,
    extract::Query as Parameters,
    http::{HeaderMap, Version, header::CONTENT_TYPE},
    response::IntoResponse,
};
use directory::LogId;
use futures_util::{StreamExt, stream, stream::FuturesUnordered};
use server::Query;

use super::{
    caller::{Api, Caller},
    failure::{Failure, Reply},
    queries::{MAX_WAITS, ask},
    reports::{STREAM, wants_a_stream},
    routing,
};

/// Enough to hide the round trips to far shards.
const MAX_PAGES_AWAITED: usize = 16;

pub async fn list(
    Extension(caller): Api,
    Parameters(VehiclesQuery {
        cursor,
        latest,
        without_given_up,
    }): Parameters<VehiclesQuery>,
    version: Version,
    headers: HeaderMap,
) -> Reply {
    let is_stream = wants_a_stream(version, &headers)?;
    let first = match cursor {
        Some(cursor) => page(caller.clone(), cursor, latest, 0).await?,
        None => first_page(&caller, without_given_up).await?,
    };
    if !is_stream {
        return Ok(Json(first).into_response());
    }
    let start = (Some(first), Vec::new(), FuturesUnordered::new());
    let lines = stream::try_unfold(start, move |(first, mut cursors, mut awaited)| {
        let caller = caller.clone();
        async move {
            while awaited.len() < MAX_PAGES_AWAITED
                && let Some(cursor) = cursors.pop()
            {
                awaited.push(page(caller.clone(), cursor, latest, MAX_WAITS));
            }
            let page: Option<VehiclePage> = match first {
                Some(first) => Some(first),
                None => awaited.next().await.transpose()?,
            };
            Ok::<_, Failure>(page.map(|page| {
                cursors.extend(&page.next);
                (as_lines(&page), (None, cursors, awaited))
            }))
        }
    });
    Ok(([(CONTENT_TYPE, STREAM)], Body::from_stream(lines)).into_response())
}

async fn first_page(caller: &Caller, without_given_up: bool) -> Result<VehiclePage, Failure> {
    let (shards, directory) = (routing::open_shards(caller).await?, caller.directory()?);
    let is_left_out = |it| without_given_up && directory.layout.has_given_up(LogId::Shard(it));
    let shards = shards.into_iter().filter(|it| !is_left_out(*it));
    Ok(VehiclePage {
        vehicles: Vec::new(),
        next: shards.map(|it| VehicleCursorText(it.into())).collect(),
    })
}

async fn page(
    caller: Caller,
    VehicleCursorText(cursor): VehicleCursorText,
    latest: bool,
    waits: usize,
) -> Result<VehiclePage, Failure> {
    let query = Query::Vehicles { cursor, latest };
    Ok(ask::<server::VehiclePage>(&caller, query, waits)
        .await?
        .into())
}

fn as_lines(page: &VehiclePage) -> Vec<u8> {
    let mut lines = Vec::new();
    for vehicle in &page.vehicles {
        serde_json::to_writer(&mut lines, vehicle).expect("every field has a JSON form");
        lines.push(b'\n');
    }
    lines
}
