//! Holds back the success of a revocation, an erasure or a new key until the store has it.

use std::time::Duration;

use api::{BackupDelay, Progress};
use axum::{Extension, Json, response::IntoResponse};
use directory::CredentialList;
use server::{Refusal, Request};
use tokio::time::{self, Instant};
use wire::SessionId;

use super::{caller::Api, failure::Reply};

/// A new leader's first backup comes within this. After it, the caller is told to call again.
const MAX_WAIT: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(100);

/// Carries out a `command` that changes `session`, and then confirms it.
pub async fn carry_out(api: Api, session: SessionId, command: Request) -> Reply {
    let Progress { waiting_for } = api.ask(command).await?;
    match waiting_for.is_empty() {
        true => once_safe(api, Request::ConfirmBackup(session)).await,
        false => progress(waiting_for),
    }
}

/// Puts records of credentials in force here, and then confirms them. The shards hear of them without the control group.
pub async fn publish(api: Api, list: CredentialList) -> Reply {
    let command = Request::Credentials(list.clone());
    let _: Progress = api.ask(command).await?;
    once_safe(api, Request::ConfirmCredentials(list)).await
}

async fn once_safe(api: Api, question: Request) -> Reply {
    await_store(api, question).await?;
    progress(Vec::new())
}

pub async fn confirm(api: Api, session: SessionId) -> Reply {
    once_safe(api, Request::ConfirmBackup(session)).await
}

fn progress(waiting_for: Vec<directory::LogId>) -> Reply {
    Ok(Json(Progress { waiting_for }).into_response())
}

/// Whatever goes wrong here, the caller must learn that the change is in force.
async fn await_store(Extension(caller): Api, question: Request) -> Result<(), Refusal> {
    let (deadline, mut delay) = (Instant::now() + MAX_WAIT, BackupDelay::Unanswered);
    let ask = || caller.try_ask(question.clone());
    while let Ok(answer) = time::timeout_at(deadline, ask()).await {
        delay = match answer {
            Ok(Ok(Progress { waiting_for })) if waiting_for.is_empty() => return Ok(()),
            Ok(Err(Refusal::NotBackedUp(delay))) => delay,
            Ok(Err(refusal @ Refusal::NoSuchShard(_))) => {
                return Err(refusal);
            }
            _ => BackupDelay::Unanswered,
        };
        if !caller.awaits_backups || delay == BackupDelay::Paused || Instant::now() >= deadline {
            break;
        }
        time::sleep(ASK_EVERY).await;
    }
    Err(Refusal::NotBackedUp(delay))
}
