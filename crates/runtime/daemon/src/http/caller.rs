//! Whoever is making a call, and the ways in which a handler asks the loop on their behalf.

use std::{sync::Arc, time::Duration};

use api::{Holder, Identity, InitialVoters, Progress};
use axum::{Extension, Json, response::IntoResponse};
use directory::{Directory, LogId};
use server::{Answer, Refusal, Request};
use tokio::{sync::oneshot, time};
use types::{ShardAnswer, ShardRequest};
use wire::ShardId;

use super::{
    access::LatestAccess,
    call::{Call, Responder, Snapshot, TIMEOUT},
    failure::{Failure, Reply, Unavailable},
    shares::Share,
};
use crate::{
    clock,
    inbox::{self, Input},
};

pub type Api = Extension<Caller>;

#[derive(Clone)]
pub struct Caller {
    inbox: inbox::Sender,
    access: LatestAccess,
    pub holder: Arc<Holder>,
    pub share: Share,
    /// How long it will wait for each call.
    pub timeout: Duration,
    /// Unless it has sent [`api::NO_WAIT_HEADER`].
    pub awaits_backups: bool,
}

impl Caller {
    /// Each call that the loop has yet to answer counts against `share`. With none left, it is told to try again.
    pub fn new(inbox: inbox::Sender, holder: Holder, share: Share, access: LatestAccess) -> Self {
        Self {
            inbox,
            access,
            holder: Arc::new(holder),
            share,
            timeout: TIMEOUT,
            awaits_backups: true,
        }
    }

    pub fn is_admin(&self) -> bool {
        matches!(self.holder.identity, Identity::Admin(_))
    }

    /// This server's copy, with no trip to the loop.
    pub fn directory(&self) -> Result<Arc<Directory>, Unavailable> {
        let directory = self.access.borrow().as_ref().map(|it| it.directory.clone());
        directory.ok_or(Unavailable::NotRunning)
    }

    /// A shard that is silent, or that has split, is worth asking again.
    pub async fn ask_shard(
        &self,
        shard: ShardId,
        request: ShardRequest,
    ) -> Result<ShardAnswer, Failure> {
        let request = Request::AtShard(shard, request.into());
        match self.call(|it| Call::Ask(request, it)).await?? {
            Answer::OfShard(answer) => Ok(answer),
            _ => Err(Refusal::Unavailable(LogId::Shard(shard)).into()),
        }
    }

    pub async fn call<T>(&self, make: impl FnOnce(Responder<T>) -> Call) -> Result<T, Unavailable> {
        let _permit = self
            .share
            .calls
            .clone()
            .try_acquire_owned()
            .map_err(|_| Unavailable::Busy)?;
        let (answer, answered) = oneshot::channel();
        self.inbox.send(Input::Call(Box::new(make(Responder {
            answer,
            holder: self.holder.clone(),
            share: self.share.clone(),
            made_at: clock::now(),
            timeout: self.timeout,
            _permit,
        }))));
        match time::timeout(TIMEOUT, answered).await {
            Ok(Ok(answer)) => answer.map(|(answer, _room)| answer),
            _ => Err(Unavailable::NotRunning),
        }
    }
}

pub async fn ask(Extension(caller): Api, request: Request) -> Reply {
    Ok(
        match caller
            .call(|responder| Call::Ask(request, responder))
            .await??
        {
            Answer::Reports(_)
            | Answer::Feed(_)
            | Answer::Found(_)
            | Answer::Roots(_)
            | Answer::Span(_)
            | Answer::OfShard(_)
            | Answer::Mail(_)
            | Answer::Vehicles(_) => {
                unreachable!("the calls that read reports take their own answers")
            }
            Answer::Summary(summary) => Json(summary).into_response(),
            Answer::Status(status) => Json(status).into_response(),
            Answer::InitialVoters(incarnations) => {
                Json(InitialVoters { incarnations }).into_response()
            }
            Answer::WaitingFor(waiting_for) => Json(Progress { waiting_for }).into_response(),
        },
    )
}

pub async fn look<T: serde::Serialize>(Extension(caller): Api, pick: fn(Snapshot) -> T) -> Reply {
    Ok(Json(pick(caller.call(Call::Look).await?)).into_response())
}
