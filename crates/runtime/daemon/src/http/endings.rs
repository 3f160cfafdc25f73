//! The two calls by which an operator's list of endings is written, and handed back after an unsafe recovery.

use api::{ListedEndings, Progress};
use axum::{Extension, Json, extract::Path, http::StatusCode, response::IntoResponse};
use directory::LogId;
use server::Request;
use types::{Ending, ShardRequest};
use wire::ShardId;

use super::{
    caller::Api,
    failure::{Failure, Reply},
    routing,
    session_path::Session,
};

pub async fn of_session(Extension(caller): Api, Session(session): Session) -> Reply {
    let shard = routing::shards_of(&caller, &[session]).await?.remove(0)?;
    let request = Request::AtShard(shard, ShardRequest::EndingOf(session).into());
    Ok(Json(caller.ask::<Ending>(request).await?).into_response())
}

pub async fn repeat(
    Extension(caller): Api,
    Path(shard): Path<ShardId>,
    Json(ListedEndings { recovery, endings }): Json<ListedEndings>,
) -> Reply {
    if endings.len() > Ending::MAX_IN_A_CALL {
        let why = format!("give at most {} in a call", Ending::MAX_IN_A_CALL);
        return Err(Failure::new(StatusCode::BAD_REQUEST, why));
    }
    let request = ShardRequest::RepeatEndings { recovery, endings };
    let is_done: bool = caller.ask(Request::AtShard(shard, request.into())).await?;
    let waiting_for = Vec::from_iter((!is_done).then_some(LogId::Shard(shard)));
    Ok(Json(Progress { waiting_for }).into_response())
}
