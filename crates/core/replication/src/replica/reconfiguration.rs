//! Moving a group to other servers, and its leadership to another replica.

use directory::{LogPosition, Milestone, ServerId};

use super::Replica;
use super::leadership::Leadership;
use crate::command::Command;
use crate::membership::Membership;
use crate::quorum::{MAJORITY, RecoveryState};

/// Proposals stop during a transfer. It takes two round trips and a sync, or is called off.
const TRANSFER_TICKS: u32 = 5;
/// From one attempt to the next, so that transfers which keep failing stop a sixth of the time.
const TRANSFER_REST_TICKS: u32 = 30;
/// A successor must have answered, and hold what was committed, this recently.
const SUCCESSOR_LAG_TICKS: u32 = 2;

impl Replica {
    /// Takes the next step towards `target` being the voters. Call it on the leader every tick.
    pub fn reconfigure(&mut self, target: [ServerId; 5]) {
        let me = self.setup.me;
        if !self.can_propose() || self.settled_on(target) {
            return;
        }
        if !target.contains(&me) && self.transfer_among(|server| target.contains(&server)) {
            return;
        }
        if !self.applied.membership.voters.contains(&me) {
            // To leave this joint membership would leave the group without a leader.
            self.transfer_leadership(None);
            return;
        }
        let Some(leadership) = self
            .leadership
            .as_ref()
            .filter(|_| !self.raft.has_pending_membership())
        else {
            return;
        };
        let is_ready = |server| {
            let follower = leadership.followers.get(&server);
            follower.is_some_and(|it| {
                it.recovery == RecoveryState::Recovered
                    && it.is_live()
                    && leadership.is_caught_up(it)
            })
        };
        if let Some(next) = self.applied.membership.towards(target, is_ready) {
            self.append(Command::Reconfigure(next));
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
        self.applied.milestone()
    }

    /// Starts to hand our leadership to `to`, or to the best successor. Returns whether such a
    /// transfer is under way: only a recovered, live and nearly caught-up voter will do.
    pub fn transfer_leadership(&mut self, to: Option<ServerId>) -> bool {
        self.transfer_among(|server| to.is_none_or(|to| to == server))
    }

    /// Tells a leader which servers can exchange messages, so that it hands over only to one that reaches a majority.
    /// Call it every tick.
    pub fn note_links(&mut self, are_linked: impl Fn(ServerId, ServerId) -> bool) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let voters = &self.applied.membership.voters;
        // After an unsafe recovery, fewer than three may be all that there are to reach.
        let left = || voters.difference(&self.roster.abandoned);
        let needed = left().count().min(MAJORITY);
        let is_cut_off = |&candidate: &ServerId| {
            let is_reached =
                |&&voter: &&ServerId| voter == candidate || are_linked(candidate, voter);
            left().filter(is_reached).count() < needed
        };
        leadership.transfer.cut_off = voters.iter().copied().filter(is_cut_off).collect();
    }

    fn transfer_among(&mut self, is_wanted: impl Fn(ServerId) -> bool) -> bool {
        let Some(leadership) = &mut self.leadership else {
            return false;
        };
        if leadership.transfer.rest_ticks > 0 {
            return self.raft.transferee().is_some_and(is_wanted);
        }
        let recent_commit = leadership.past_commits[SUCCESSOR_LAG_TICKS as usize];
        let fit = leadership.followers.iter().filter(|&(&server, it)| {
            let is_close = it.silent_ticks <= SUCCESSOR_LAG_TICKS && it.acked >= recent_commit;
            is_close
                && !leadership.transfer.cut_off.contains(&server)
                && it.recovery == RecoveryState::Recovered
                && is_wanted(server)
                && self.applied.membership.voters.contains(&server)
        });
        let Some((&successor, _)) = fit.max_by_key(|(_, it)| (it.acked, it.answered_round)) else {
            return false;
        };
        leadership.transfer.rest_ticks = TRANSFER_REST_TICKS;
        self.raft.transfer_leadership(successor);
        self.collect();
        true
    }

    pub(super) fn tick_transfer(&mut self) {
        let Some(Leadership { transfer, .. }) = &mut self.leadership else {
            return;
        };
        transfer.rest_ticks = transfer.rest_ticks.saturating_sub(1);
        if transfer.rest_ticks == TRANSFER_REST_TICKS - TRANSFER_TICKS {
            self.raft.abort_transfer();
        }
    }
}
