//! Whoever is making a call, and the ways in which a handler asks the loop on their behalf.

use std::{sync::Arc, time::Duration};

use api::{Holder, Identity, Progress};
use axum::{Extension, Json, response::IntoResponse};
use directory::Directory;
use server::{Query, Refusal, Request};
use tokio::{sync::oneshot, time};

use super::{
    access::{Access, LatestAccess},
    answers::Expected,
    audit::Subjects,
    call::{Call, Responder, Snapshot, TIMEOUT},
    earlier_reports,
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
    /// For the audit log, from a handler whose path does not say what the call is about.
    pub subjects: Subjects,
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
            subjects: Subjects::default(),
        }
    }

    /// For a handler's own question. It must narrow whatever it passes on from the answer.
    pub fn of_the_whole_fleet(&self) -> Self {
        let mut caller = self.clone();
        Arc::make_mut(&mut caller.holder).scope = self.holder.scope.over_the_whole_fleet();
        caller
    }

    pub fn is_admin(&self) -> bool {
        matches!(self.holder.identity, Identity::Admin(_))
    }

    /// What this server knows, with no trip to the loop.
    pub fn access(&self) -> Result<Arc<Access>, Unavailable> {
        self.access.borrow().clone().ok_or(Unavailable::NotRunning)
    }

    pub fn directory(&self) -> Result<Arc<Directory>, Unavailable> {
        Ok(self.access()?.directory.clone())
    }

    pub async fn ask<T: Expected>(&self, request: Request) -> Result<T, Failure> {
        Ok(self.try_ask(request).await??)
    }

    /// For a handler that looks into the refusal.
    pub async fn try_ask<T: Expected>(
        &self,
        request: Request,
    ) -> Result<Result<T, Refusal>, Unavailable> {
        let ask = |request| self.call(move |it| Call::Ask(request, it));
        let answer = match request {
            Request::Query(Query::Reports {
                session,
                start,
                limit,
            }) if let first @ 1.. = self.holder.scope.first_report(session) => {
                let directory = self.directory()?;
                let date = earlier_reports::date_in_doubt(&self.holder, &directory);
                earlier_reports::read((session, first), date, start, limit, ask).await?
            }
            _ => ask(request).await?,
        };
        match answer {
            Ok(answer) => T::from_answer(answer).map(Ok),
            Err(refusal) => Ok(Err(refusal)),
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
        let call = make(Responder {
            answer,
            holder: self.holder.clone(),
            share: self.share.clone(),
            made_at: clock::now(),
            timeout: self.timeout,
            _permit,
        });
        // Before the disk has been read there is nothing to ask, so the key must hold when the answer comes.
        let is_open = (self.access()).is_ok_and(|it| call.is_open_to_an_ended_key(&it));
        let only_reads = call.only_reads();
        // The handler that publishes records speaks for itself.
        let is_about_records = matches!(
            call,
            Call::Ask(Request::Credentials(_) | Request::ConfirmCredentials(_), _)
        );
        if !only_reads && !is_about_records {
            self.subjects.may_change();
        }
        self.inbox.send(Input::Call(Box::new(call)));
        let Ok(Ok(answer)) = time::timeout(TIMEOUT, answered).await else {
            return Err(Unavailable::NotRunning);
        };
        let (answer, _room) = answer?;
        // The loop tells us of a revocation before it gives any answer that follows it.
        match self.access().map(|it| it.check(&self.holder)) {
            Ok(Err(why)) if !is_open && only_reads => Err(why),
            Ok(Err(_)) if !is_open => Err(Unavailable::EndedMeanwhile),
            _ => Ok(answer),
        }
    }
}

/// Carries out a command, and replies with its progress.
pub async fn ask(api: Api, command: Request) -> Reply {
    ask_for::<Progress>(api, command).await
}

pub async fn ask_for<T: Expected + serde::Serialize>(api: Api, request: Request) -> Reply {
    Ok(Json(api.ask::<T>(request).await?).into_response())
}

pub async fn look<T: serde::Serialize>(Extension(caller): Api, pick: fn(Snapshot) -> T) -> Reply {
    Ok(Json(pick(caller.call(Call::Look).await?)).into_response())
}
