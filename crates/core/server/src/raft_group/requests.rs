//! Requests that any Raft group answers in the same way. All others go to its state machine.

use std::time::Duration;

use directory::{ReplicaState, ServerId};
use replication::RaftStatus;

use super::{RaftGroup, StateMachine};
use crate::{
    LogStatus, Outbox,
    context::Context,
    load::Load,
    messages::{Call, Reply, RequestBody, Requester, ResponseBody},
    rpc::Rpc,
    shard::Shard,
};

const ASK_TO_DISCARD_INTERVAL: Duration = Duration::from_millis(500);

impl RaftGroup {
    /// Gives the question back if it is for another replica, or none can answer it now.
    pub fn on_peer_request(
        &mut self,
        requester: Requester,
        body: RequestBody,
        cx: &mut Context,
        rpc: &mut Rpc,
        load: &mut Load,
        out: &mut Outbox,
    ) -> Result<(), RequestBody> {
        self.apply_committed(cx, rpc, load, out);
        self.leadership.requesters.insert(requester.origin.server);
        match &body {
            RequestBody::Call {
                id,
                call: Call::Status,
                ..
            } if self.other_leader(cx).is_none() => {
                self.respond_with_status(requester, *id, cx, rpc);
                return Ok(());
            }
            RequestBody::Call {
                id,
                call: Call::MayDiscard,
                ..
            } if cx.holds_lease(&self.replica) => {
                if !self.needs(requester.origin.server, cx.now) {
                    rpc.reply(self.log, requester, *id, Reply::NotAMember);
                    return Ok(());
                }
                rpc.reply_without_an_answer(self.log, requester);
                if let Some(shard) = self.shard() {
                    shard.reclaim_holder(requester.origin.server, cx, rpc);
                }
                return Ok(());
            }
            _ => {}
        }
        match &mut self.machine {
            StateMachine::Shard(shard) => {
                shard.on_peer_request(requester, body, &mut self.replica, cx, rpc, load)
            }
            StateMachine::Control(control) => {
                control.on_peer_request(requester, body, &mut self.replica, cx, rpc)
            }
        }
    }

    fn respond_with_status(&self, requester: Requester, id: u64, cx: &Context, rpc: &mut Rpc) {
        let log = Box::new(self.status(cx));
        let servers = match &self.machine {
            StateMachine::Shard(_) => None,
            StateMachine::Control(control) => control.servers(cx.now),
        };
        // This says nothing of whether the log can take a report, so it must not count as an answer.
        rpc.respond_without_leader(
            self.log,
            requester,
            ResponseBody::Reply {
                id,
                reply: Reply::Status { log, servers },
            },
        );
    }

    pub fn status(&self, cx: &Context) -> LogStatus {
        let (seen_by, replica) = (cx.me, self.replica.status(cx.now));
        let mut log = LogStatus {
            turned_away: Vec::new(),
            alarms: Default::default(),
            commands: Default::default(),
            awaits_endings: false,
            roll_call: None,
            seen_by,
            replica,
            stage: None,
            epoch: None,
            sessions: 0,
            reports: 0,
            reports_end: Default::default(),
            inherited_until: None,
            last_rekey: None,
            recent_rekeys: Vec::new(),
            keys_since: None,
            out_of_space: false,
            archive: Default::default(),
            history: Default::default(),
            evidence: None,
            rolled_back: None,
        };
        if let StateMachine::Shard(shard) = &self.machine {
            shard.describe(&mut log, &self.replica, cx);
        }
        log
    }

    pub fn state(&self, now: Duration) -> ReplicaState {
        let RaftStatus {
            voters,
            outgoing,
            learners,
            ..
        } = self.replica.status(now);
        let (voters, others) = (
            voters.into_iter().collect(),
            outgoing.into_iter().chain(learners).collect(),
        );
        ReplicaState {
            log: self.log,
            applied: self.replica.position(),
            voters,
            others,
            electorates: self.replica.electorates(),
            stage: self.stage(),
            candidacy: self.replica.candidacy(),
        }
    }

    /// Whether `server` is a member, or may hold history that is needed.
    fn needs(&mut self, server: ServerId, now: Duration) -> bool {
        let ReplicaState { voters, others, .. } = self.state(now);
        let keeps_history = match &mut self.machine {
            StateMachine::Shard(shard) => shard.relies_on(server, &self.replica),
            StateMachine::Control(_) => false,
        };
        voters.contains(&server) || others.contains(&server) || keeps_history
    }

    /// Whether both the directory and the log's own leader say that this replica is no longer needed, so that
    /// no false directory can delete anything. Until the leader has said so, this asks it.
    pub fn may_be_discarded(&mut self, cx: &Context, rpc: &mut Rpc) -> bool {
        self.has_left_as_a_fork |= self.replica.has_forked();
        if cx
            .layout()
            .placement(self.log)
            .is_some_and(|placement| placement.holders.contains(&cx.me))
        {
            (self.has_left, self.has_left_as_a_fork) = (false, false);
        } else if !self.has_left && cx.now >= self.next_discard_ask {
            self.next_discard_ask = cx.now + ASK_TO_DISCARD_INTERVAL;
            rpc.notify(cx, self.log, Call::MayDiscard);
        }
        // The disk must owe it no answer that a successor in this process could take for its own. A fetch's
        // could do no harm, since any checkpoint is good for any replica of the log.
        (self.has_left && !self.may_be_the_last_copy(cx) || self.is_dropped(cx))
            && self.writes_in_flight.is_empty()
    }

    pub fn has_forked(&self) -> bool {
        self.has_left_as_a_fork || self.replica.has_forked()
    }

    /// The rightful leader knows nothing of what a fork has acknowledged. So that stays for the operator, or until it expires.
    fn may_be_the_last_copy(&self, cx: &Context) -> bool {
        let has_expired = |it: &Shard| it.has_only_expired_reports(&self.replica, cx);
        self.has_forked() && !self.shard().is_some_and(has_expired)
    }
}
