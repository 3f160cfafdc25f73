//! Holds back the success of a revocation, an erasure or a new key until the store has it.

use std::time::Duration;

use api::{BackupDelay, Progress};
use axum::{Extension, Json, response::IntoResponse};
use server::{Answer, Refusal, Request};
use tokio::time::{self, Instant};
use wire::SessionId;

use super::{
    call::Call,
    routes::{Api, Reply},
};

/// A new leader's first backup comes within this. After it, the caller is told to call again.
const MAX_WAIT: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Carries out a `command` that changes `session`, and then confirms it.
pub async fn carry_out(api: Api, session: SessionId, command: Request) -> Reply {
    match api
        .call(|responder| Call::Ask(command, responder))
        .await??
    {
        Answer::WaitingFor(logs) if logs.is_empty() => confirm(api, session).await,
        Answer::WaitingFor(waiting_for) => Ok(Json(Progress { waiting_for }).into_response()),
        _ => unreachable!("it was a command"),
    }
}

/// Whatever goes wrong here, the caller must learn that the change is in force.
pub async fn confirm(Extension(caller): Api, session: SessionId) -> Reply {
    let (deadline, mut delay) = (Instant::now() + MAX_WAIT, BackupDelay::Unanswered);
    let ask = || caller.call(|responder| Call::Ask(Request::ConfirmBackup(session), responder));
    while let Ok(answer) = time::timeout_at(deadline, ask()).await {
        delay = match answer {
            Ok(Ok(Answer::WaitingFor(waiting_for))) if waiting_for.is_empty() => {
                return Ok(Json(Progress { waiting_for }).into_response());
            }
            Ok(Err(Refusal::NotBackedUp(delay))) => delay,
            Ok(Err(refusal @ Refusal::NoSuchShard(_))) => return Err(refusal.into()),
            _ => BackupDelay::Unanswered,
        };
        if !caller.awaits_backups || delay == BackupDelay::Paused || Instant::now() >= deadline {
            break;
        }
        time::sleep(ASK_EVERY).await;
    }
    Err(Refusal::NotBackedUp(delay).into())
}
