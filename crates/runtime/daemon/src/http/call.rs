//! An API call's trip to the loop and back.

use std::{sync::Arc, time::Duration};

use api::{Holder, Replicas};
use directory::{Directory, LogId};
use keys::{GroupTime, WallTime};
use server::{Answer, LogStatus, Refusal, Request, ServerStatus};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::{
    access::Access,
    failure::Unavailable,
    scopes,
    shares::{FREE_ANSWER_BYTES, Share, Taken},
};

/// A running server answers sooner, if only to say that a shard did not.
pub const TIMEOUT: Duration = Duration::from_secs(8);

pub enum Call {
    Ask(Request, Responder<Result<Answer, Refusal>>),
    Look(Responder<Snapshot>),
    ProbeArchive(api::ArchiveProbe, Responder<Result<api::Probed, String>>),
    WipeLog(Responder<api::WipedLog>),
}

/// What a server can say about itself without asking anyone.
pub struct Snapshot {
    pub status: ServerStatus,
    pub time: Option<GroupTime>,
    pub date: Option<WallTime>,
    pub logs: Vec<(LogId, LogStatus)>,
    pub replicas: Replicas,
    pub directory: Arc<Directory>,
    pub counters: api::Counters,
}

pub struct Responder<T> {
    /// With the room that it takes until the caller's thread gets to it.
    pub(super) answer: oneshot::Sender<Result<(T, Option<Taken>), Unavailable>>,
    pub(super) holder: Arc<Holder>,
    pub(super) share: Share,
    /// When the call was made, by the loop's clock, and how long its caller will wait.
    pub made_at: Duration,
    pub timeout: Duration,
    /// Held until the loop is done with the call, even if its caller hangs up.
    pub(super) _permit: OwnedSemaphorePermit,
}

impl Call {
    pub fn turn_away(self, failure: &str) {
        self.refuse(Unavailable::OutOfService(failure.into()));
    }

    /// The loop asks this of every call, and so of every page of a stream, however old its connection is.
    /// `date` is the group's, which holds even if this server's own clock is behind.
    pub fn check(&self, access: &Access, date: Option<WallTime>) -> Result<(), Unavailable> {
        if let Self::Ask(request, Responder { holder, .. }) = self {
            if date.is_some_and(|it| holder.scope.has_expired(it)) {
                return Err(Unavailable::Expired);
            } else if let Request::Query(query) = request {
                scopes::check(&holder.scope, query, &access.directory.layout)?;
            }
        }
        match self {
            // The records speak for themselves, and may be what lets the only admin back in.
            Self::Ask(Request::Credentials(_), _) => Ok(()),
            // A key may wait for its own end to be safe.
            Self::Ask(Request::ConfirmCredentials(list), Responder { holder, .. })
                if list.get(&holder.identity).is_some() =>
            {
                Ok(())
            }
            Self::Look(Responder { holder, .. })
            | Self::Ask(Request::Status, Responder { holder, .. })
                if access.is_own(holder) =>
            {
                Ok(())
            }
            Self::Ask(_, Responder { holder, .. })
            | Self::WipeLog(Responder { holder, .. })
            | Self::ProbeArchive(_, Responder { holder, .. })
            | Self::Look(Responder { holder, .. }) => access.check(holder),
        }
    }

    pub fn refuse(self, why: Unavailable) {
        match self {
            Self::Ask(_, responder) => drop(responder.answer.send(Err(why))),
            Self::ProbeArchive(_, responder) => drop(responder.answer.send(Err(why))),
            Self::WipeLog(responder) => drop(responder.answer.send(Err(why))),
            Self::Look(responder) => drop(responder.answer.send(Err(why))),
        }
    }
}

impl<T> Responder<T> {
    /// Zero if its caller has given up or hung up.
    pub fn time_left(&self, now: Duration) -> Duration {
        let waited = now.saturating_sub(self.made_at);
        if self.answer.is_closed() {
            Duration::ZERO
        } else {
            self.timeout.saturating_sub(waited)
        }
    }

    pub fn answer(self, answer: T) {
        // The caller may have hung up.
        self.answer.send(Ok((answer, None))).ok();
    }
}

impl Responder<Result<Answer, Refusal>> {
    /// The loop makes pages faster than they can be encoded, so those that wait for that count against the share too.
    pub fn answer_with_data(self, mut answer: Answer, access: &Access) {
        scopes::narrow(&self.holder.scope, &mut answer, &access.directory.layout);
        let room = match bytes_in(&answer) {
            bytes if bytes as u64 <= FREE_ANSWER_BYTES => Ok(None),
            bytes => (self.share.take_memory(bytes).map(Some)).ok_or(Unavailable::NoRoom),
        };
        let room = access.check(&self.holder).and(room);
        self.answer.send(room.map(|it| (Ok(answer), it))).ok();
    }
}

fn bytes_in(answer: &Answer) -> usize {
    match answer {
        Answer::Reports(page) => (page.reports.iter())
            .map(|it| size_of_val(it) + it.payload.len())
            .sum(),
        Answer::Vehicles(page) => (page.vehicles.iter())
            .map(|it| size_of_val(it) + it.payload_bytes())
            .sum(),
        Answer::Feed(page) => {
            let names = page.names.iter().flat_map(|it| it.iter());
            let names = names.map(|(id, name)| size_of_val(&id) + name.len());
            page.reports.0.len() + names.sum::<usize>()
        }
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use server::{Page, Report};

    use super::*;
    use crate::{http::shares::Shares, test_group::TestGroup};

    #[test]
    fn pages_that_wait_to_be_encoded_count_against_their_callers_share() {
        let group = TestGroup::found();
        let (me, reader) = (group.server(1).holder().clone(), group.reader());
        let share = Shares::new(me.clone()).of(reader.holder());
        let access = Access::new(me, group.paths.read_founding_file().unwrap().into());
        let report = Report {
            making: Default::default(),
            seq: 0,
            position: GroupTime(0),
            received: WallTime(0),
            payload: vec![0; 16 << 20].into(),
        };
        let answer_a_call = || {
            let (answer, mut answered) = oneshot::channel();
            let responder = Responder {
                answer,
                holder: reader.holder().clone().into(),
                share: share.clone(),
                made_at: Duration::ZERO,
                timeout: TIMEOUT,
                _permit: share.calls.clone().try_acquire_owned().unwrap(),
            };
            let page = Page {
                reports: vec![report.clone()],
                end: 1,
                kept_from: None,
                erased: false,
                perhaps_incomplete: false,
                unconfirmed_after: None,
            };
            responder.answer_with_data(Answer::Reports(page), &access);
            answered.try_recv().unwrap()
        };

        let waiting = [(); 4].map(|()| answer_a_call());

        assert!(matches!(
            waiting,
            [Ok(_), Ok(_), Ok(_), Err(Unavailable::NoRoom)]
        ));
        drop(waiting);
        assert!(answer_a_call().is_ok());
    }
}
