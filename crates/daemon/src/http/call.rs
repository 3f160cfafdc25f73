//! An API call's trip to the loop and back.

use std::{sync::Arc, time::Duration};

use context::{GroupTime, WallTime};
use directory::{Directory, LogId};
use server::{Answer, Health, LogStatus, Refusal, Request};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time,
};

use crate::inbox::{self, Input};

/// Calls that the loop has yet to answer. One more is told to try again.
const MAX_CALLS: usize = 1024;
/// A running server answers sooner, if only to say that a shard did not.
const PATIENCE: Duration = Duration::from_secs(8);

pub enum Call {
    Ask(Request, Responder<Result<Answer, Refusal>>),
    Look(Responder<Snapshot>),
}

/// What a server can say about itself without asking anyone.
pub struct Snapshot {
    pub health: Health,
    pub time: Option<GroupTime>,
    pub date: Option<WallTime>,
    pub logs: Vec<(LogId, LogStatus)>,
    pub directory: Arc<Directory>,
    pub counters: api::Counters,
}

pub struct Responder<T> {
    answer: oneshot::Sender<Result<T, Unavailable>>,
    /// Held until the loop is done with the call, even if its caller hangs up.
    _permit: OwnedSemaphorePermit,
}

#[derive(Debug, thiserror::Error)]
pub enum Unavailable {
    #[error("this server has too many calls in progress; try again, or ask another")]
    Busy,
    #[error("this server is starting or stopping; try again, or ask another")]
    NotRunning,
    #[error("this server is out of service: {0}")]
    OutOfService(String),
}

impl Call {
    pub fn turn_away(self, failure: &str) {
        let why = Unavailable::OutOfService(failure.into());
        match self {
            Self::Ask(_, responder) => drop(responder.answer.send(Err(why))),
            Self::Look(responder) => drop(responder.answer.send(Err(why))),
        }
    }
}

impl<T> Responder<T> {
    pub fn answer(self, answer: T) {
        // The caller may have hung up.
        self.answer.send(Ok(answer)).ok();
    }
}

#[derive(Clone)]
pub struct Caller {
    inbox: inbox::Sender,
    permits: Arc<Semaphore>,
}

impl Caller {
    pub fn new(inbox: inbox::Sender) -> Self {
        Self { inbox, permits: Arc::new(Semaphore::new(MAX_CALLS)) }
    }

    pub async fn call<T>(&self, make: impl FnOnce(Responder<T>) -> Call) -> Result<T, Unavailable> {
        let _permit = self.permits.clone().try_acquire_owned().map_err(|_| Unavailable::Busy)?;
        let (answer, answered) = oneshot::channel();
        self.inbox.send(Input::Call(Box::new(make(Responder { answer, _permit }))));
        match time::timeout(PATIENCE, answered).await {
            Ok(Ok(answer)) => answer,
            _ => Err(Unavailable::NotRunning),
        }
    }
}
