//! What an operator is shown.

use std::time::Duration;

use directory::ServerId;
use types::{FollowerStatus, RaftStatus};

use super::Replica;
use crate::quorum::{Claim, RecoveryState};

/// Without a leader every voter campaigns, and so is heard, well within this long.
const ABSENT_AFTER: Duration = Duration::from_secs(3);
/// A working leader's lease is never older than a tick and a round trip.
const STUCK_AFTER: Duration = Duration::from_millis(500);

impl Replica {
    pub fn status(&self, now: Duration) -> RaftStatus {
        let membership = &self.applied.membership;
        let others = membership
            .members()
            .filter(|&member| member != self.setup.me);
        let is_stuck = match &self.leadership {
            Some(_) => self
                .quorum_heard_at()
                .is_none_or(|at| now.saturating_sub(at) > STUCK_AFTER),
            None => self.leader().is_none(),
        };
        let is_awaited = |&server: &ServerId| {
            let peer = self.peers.get(&server);
            let is_absent =
                peer.is_none_or(|peer| now.saturating_sub(peer.heard_at) > ABSENT_AFTER);
            let objects =
                self.is_short() && self.is_campaigning() && !self.election.has_grant_from(server);
            is_stuck && (is_absent && membership.has_voter(server) || objects)
        };
        let is_blank = |server: &ServerId| match self.peers.get(server) {
            Some(peer) => {
                (peer.recovery == RecoveryState::Blank
                    || self.is_on_a_former_disk(*server, peer.incarnation, peer.joined_at))
                    && now.saturating_sub(peer.heard_at) <= ABSENT_AFTER
            }
            None => *server == self.setup.me && self.own_weight() == RecoveryState::Blank,
        };
        // To start a voter that the others can do without would end no wait.
        let needless = self.excused().filter(|&away| {
            let claim_of = |server| Claim {
                reached: u64::from(server != away),
                recovery: if is_blank(&server) {
                    RecoveryState::Blank
                } else {
                    RecoveryState::Recovering
                },
            };
            self.reached(claim_of) > 0
        });
        let needed = || {
            self.electors()
                .into_iter()
                .filter(|&it| Some(it) != needless)
        };
        let mut waiting_for: Vec<_> = needed().filter(is_awaited).collect();
        if waiting_for.is_empty() && !self.is_short() {
            let voters = needed().chain([self.setup.me]);
            waiting_for.extend(voters.filter(|&server| self.is_stalled_on(server, now)));
        }
        RaftStatus {
            blank: membership
                .members()
                .filter(|&it| membership.has_voter(it))
                .filter(is_blank)
                .collect(),
            recovered: self.recovery().min(self.own_weight()) == RecoveryState::Recovered,
            short: self.is_short(),
            forked: self.has_forked(),
            term: self.raft.term(),
            campaigns: self.election.campaigns,
            leader: self.leader(),
            commit: self.commit(),
            applied: self.applied.index,
            voters: membership.voters.iter().copied().collect(),
            outgoing: membership.outgoing.iter().copied().collect(),
            learners: membership.learners.iter().copied().collect(),
            followers: others
                .filter_map(|server| self.follower_status(server))
                .collect(),
            waiting_for,
        }
    }

    fn follower_status(&self, server: ServerId) -> Option<FollowerStatus> {
        let leadership = self.leadership.as_ref()?;
        let follower = leadership.followers.get(&server);
        // One that was away cannot stand in for two others until it knows that its return was committed.
        let applied = self.peers.get(&server).map_or(0, |it| it.marked_at);
        let has_every_mark = self.all_marks_for(server).all(|it| it.index <= applied);
        Some(FollowerStatus {
            server,
            live: follower.is_some_and(|it| it.is_live()),
            recovered: follower
                .is_some_and(|it| it.recovery == RecoveryState::Recovered && has_every_mark),
            caught_up: leadership.calm.is_resting(server)
                || follower.is_some_and(|it| leadership.is_caught_up(it)),
            acked: follower.map_or(0, |it| it.acked),
        })
    }
}
