//! An API call's trip to the loop and back.

use std::{sync::Arc, time::Duration};

use api::{Holder, Replicas, Revoked};
use directory::{Directory, LogId};
use keys::{GroupTime, WallTime};
use server::{Answer, LogStatus, Refusal, Request, ServerStatus};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::{
    access::Access,
    earlier_reports,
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

/// What a server has learnt since it started, of all that a key is judged by.
#[derive(Clone, Copy)]
pub struct Knowledge {
    pub of_its_group: bool,
    pub of_revocations: bool,
    /// The group's date should be on its way, and this server's own clock may be behind.
    pub awaits_the_date: bool,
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
    /// [`Caller::call`](super::caller::Caller::call) looks at the key again before it passes the answer on.
    pub fn check(&self, access: &Access, knowledge: Knowledge) -> Result<(), Unavailable> {
        let holder = self.holder();
        if self.is_open_to_an_ended_key(access) {
            return Ok(());
        }
        access.check(holder)?;
        let knows_enough = match self {
            _ if knowledge.awaits_the_date && holder.scope.limits().expires.is_some() => false,
            Self::Ask(Request::Query(query), _) => {
                return scopes::check(&holder.scope, query, &access.directory.layout);
            }
            // The server sees to this for requests, since it knows which ones carry the root's signature.
            Self::Ask(..) | Self::Look(_) => true,
            // `unsafe-recover` must be able to read the store through one survivor.
            Self::ProbeArchive(probe, _) if !probe.step.leaves_a_note() => knowledge.of_its_group,
            Self::ProbeArchive(..) | Self::WipeLog(_) => knowledge.of_revocations,
        };
        knows_enough.then_some(()).ok_or(Unavailable::NotCurrent)
    }

    pub fn is_open_to_an_ended_key(&self, access: &Access) -> bool {
        let holder = self.holder();
        match self {
            // The records speak for themselves, and may be what lets the only admin back in.
            Self::Ask(Request::Credentials(_), _) => true,
            // A key may wait for its own end to be safe, or for its issuer's.
            Self::Ask(Request::ConfirmCredentials(list), _) => {
                list.get(&holder.identity).is_some()
                    || Revoked::from(list).refuses_an_issuer_of(holder)
            }
            Self::Look(_) | Self::Ask(Request::Status, _) => access.is_own(holder),
            _ => false,
        }
    }

    /// Whether it changes nothing.
    pub(super) fn only_reads(&self) -> bool {
        matches!(
            self,
            Self::Look(_)
                | Self::Ask(
                    Request::Query(_) | Request::RootsBeside(_) | Request::Status,
                    _
                )
        )
    }

    fn holder(&self) -> &Holder {
        match self {
            Self::Ask(_, Responder { holder, .. })
            | Self::WipeLog(Responder { holder, .. })
            | Self::ProbeArchive(_, Responder { holder, .. })
            | Self::Look(Responder { holder, .. }) => holder,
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

    pub fn is_refused_by(&self, access: &Access) -> bool {
        access.check(&self.holder).is_err()
    }

    pub fn answer(self, answer: T) {
        // The caller may have hung up.
        self.answer.send(Ok((answer, None))).ok();
    }
}

impl Responder<Result<Answer, Refusal>> {
    /// The loop makes pages faster than they can be encoded, so those that wait for that count against the share too.
    pub fn answer_with_data(self, mut answer: Answer, access: &Access) {
        let (scope, layout) = (&self.holder.scope, &access.directory.layout);
        if let Err(why) = earlier_reports::check_page(&self.holder, &answer, &access.directory) {
            return drop(self.answer.send(Err(why)));
        }
        scopes::narrow(scope, &mut answer, layout);
        let room = match bytes_in(&answer) {
            bytes if bytes as u64 <= FREE_ANSWER_BYTES => Ok(None),
            bytes => (self.share.take_memory(bytes).map(Some)).ok_or(Unavailable::NoRoom),
        };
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
