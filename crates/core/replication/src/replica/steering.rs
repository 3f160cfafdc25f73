//! Moving a group to other servers, and its leadership to another replica.

use directory::{LogPosition, Milestone, ServerId};
use raft::eraftpb::{Message as RaftMessage, MessageType};

use super::Replica;
use super::leadership::Leadership;
use crate::command::Command;
use crate::membership::{Membership, raft_id, server_id};
use crate::quorum::Trust;

/// Proposals stop during a hand-over. It takes two round trips and a sync, or is called off.
const HAND_OVER_TICKS: u32 = 5;
/// From one attempt to the next, so that hand-overs which keep failing stop a sixth of the time.
const HAND_OVER_REST_TICKS: u32 = 30;
/// A successor must have answered, and hold what was committed, this recently.
const SUCCESSOR_LAG_TICKS: u32 = 2;

#[derive(Default)]
pub(super) struct HandOver {
    rest_ticks: u32,
}

impl Replica {
    /// Takes the next step towards `target` being the voters. Call it on the leader every tick.
    pub fn steer(&mut self, target: [ServerId; 5]) {
        let me = self.setup.me;
        if !self.can_propose() || self.settled_on(target) {
            return;
        }
        if !target.contains(&me) && self.hand_over_among(|server| target.contains(&server)) {
            return;
        }
        if !self.applied.membership.voters.contains(&me) {
            // To leave this joint membership would leave the group without a leader.
            self.hand_over(None);
            return;
        }
        let Some(leadership) = self
            .leadership
            .as_ref()
            .filter(|_| !self.raft.has_pending_conf())
        else {
            return;
        };
        let is_ready = |server| {
            let follower = leadership.followers.get(&server);
            follower.is_some_and(|it| {
                it.trust == Trust::Trusted && it.is_live() && leadership.is_caught_up(it)
            })
        };
        if let Some(next) = self.applied.membership.towards(target, is_ready) {
            self.raft.pending_conf_index = self.append(Command::Reconfigure(next));
        }
    }

    /// Whether `target` are the only members, so that every other replica may be deleted.
    pub fn settled_on(&self, target: [ServerId; 5]) -> bool {
        self.applied.membership == Membership::of(target)
    }

    /// How far we have applied. Taken once [`Self::settled_on`], it is the roster's `settled_at`.
    pub fn position(&self) -> LogPosition {
        let Milestone { term, index } = self.milestone();
        LogPosition {
            generation: self.applied.generation,
            term,
            index,
        }
    }

    /// The last applied entry.
    pub fn milestone(&self) -> Milestone {
        Milestone {
            term: self.applied.entry_term,
            index: self.applied.index,
        }
    }

    /// Starts to hand our leadership to `to`, or to the best successor. Returns whether such a
    /// hand-over is under way: only a trusted, live and nearly caught-up voter will do.
    pub fn hand_over(&mut self, to: Option<ServerId>) -> bool {
        self.hand_over_among(|server| to.is_none_or(|to| to == server))
    }

    fn hand_over_among(&mut self, is_wanted: impl Fn(ServerId) -> bool) -> bool {
        let Some(leadership) = &mut self.leadership else {
            return false;
        };
        if leadership.hand_over.rest_ticks > 0 {
            return self
                .raft
                .lead_transferee
                .map(server_id)
                .is_some_and(is_wanted);
        }
        let recent_commit = leadership.past_commits[SUCCESSOR_LAG_TICKS as usize];
        let fit = leadership.followers.iter().filter(|&(&server, it)| {
            let is_close = it.silent_ticks <= SUCCESSOR_LAG_TICKS && it.acked >= recent_commit;
            is_close
                && it.trust == Trust::Trusted
                && is_wanted(server)
                && self.applied.membership.voters.contains(&server)
        });
        let Some((&successor, _)) = fit.max_by_key(|(_, it)| (it.acked, it.answered_round)) else {
            return false;
        };
        leadership.hand_over.rest_ticks = HAND_OVER_REST_TICKS;
        let order = RaftMessage {
            msg_type: MessageType::MsgTransferLeader,
            from: raft_id(successor),
            ..RaftMessage::default()
        };
        self.raft.step(order).expect("raft refuses only proposals");
        self.collect();
        true
    }

    pub(super) fn tick_hand_over(&mut self) {
        let Some(Leadership { hand_over, .. }) = &mut self.leadership else {
            return;
        };
        hand_over.rest_ticks = hand_over.rest_ticks.saturating_sub(1);
        if hand_over.rest_ticks == HAND_OVER_REST_TICKS - HAND_OVER_TICKS {
            self.raft.abort_leader_transfer();
        }
    }
}
