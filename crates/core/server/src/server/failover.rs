//! Starts the elections that replace a peer which has been missed, and puts them off for one whose frames are only long.

use std::time::Duration;

use directory::{GroupVersion, ServerId};

use super::Server;
use crate::{
    Health,
    messages::Message,
    raft_group::{Fitness, RaftGroup},
};

impl Server {
    /// Call it once a turn, before replicas send what they have.
    pub(super) fn replace_missed_leaders(&mut self) {
        let (now, allowance) = (self.cx.now, self.cx.congestion.allowance());
        for peer in (self.cx.peers).take_missed(self.load.shedder.waited(), allowance, now) {
            self.on_missed(peer, |it| !it.replica.has_seen_stalls());
        }
        let is_due = |it: &RaftGroup| it.stands_at().is_some_and(|at| now >= at);
        if self.next_candidacy.is_some_and(|at| now >= at) {
            (self.raft_groups.replicating(is_due)).for_each(RaftGroup::stand_for_election);
            self.plan_candidacies();
        }
        self.load.counters.needless_elections = self.cx.peers.needless_elections;
    }

    /// Call it at every tick, after the replicas have had theirs. Overload explains late commits, and an election would add to it.
    pub(super) fn replace_stalled_leaders(&mut self) {
        if self.cx.congestion.is_severe() || self.load.shedder.is_behind() {
            return;
        }
        let fitness = self.fitness();
        for raft_group in self.raft_groups.values_mut() {
            // One that says that it is busy, or is already suspected, is left to `slow`.
            let has_no_excuse = |leader| self.cx.peers.has_room(leader);
            if let Some(leader) = raft_group.replica.leader_that_has_stalled(has_no_excuse) {
                raft_group.on_missed(leader, fitness, &self.cx);
            }
        }
        self.plan_candidacies();
    }

    /// More bytes have come from `peer`, and they end in the middle of a frame. Call it after any that they completed.
    pub fn on_part_of_a_frame(&mut self, now: Duration, peer: ServerId) {
        self.cx.now = now;
        let Some(hold_up) = self.cx.peers.on_part_of_a_frame(peer, now) else {
            return;
        };
        if hold_up.is_untold && self.cx.directory().group_version() >= GroupVersion::V5 {
            self.rpc.send(peer, Message::StillReceiving(()));
        }
        for raft_group in self.raft_groups.replicating(|_| true) {
            raft_group.wait_for_leader(peer, hold_up, &self.cx, &mut self.rpc);
        }
        self.on_held_up(peer);
    }

    /// Frames are on their way to or from `peer`, and others wait behind them.
    pub(super) fn on_held_up(&mut self, peer: ServerId) {
        for raft_group in self.raft_groups.replicating(|_| true) {
            raft_group.wait_for_follower(peer, &self.cx, &mut self.rpc);
        }
    }

    fn fitness(&self) -> Fitness {
        Fitness {
            sync_lag: self.slow.checks.disk.sync_lag(self.cx.now),
            is_well: self.slowness().is_none() && self.health() != Health::Stopping,
        }
    }

    /// For those replicas that `heed` it.
    pub(super) fn on_missed(&mut self, peer: ServerId, heed: impl Fn(&RaftGroup) -> bool) {
        let fitness = self.fitness();
        for raft_group in self.raft_groups.replicating(heed) {
            raft_group.on_missed(peer, fitness, &self.cx);
        }
        self.plan_candidacies();
    }

    fn plan_candidacies(&mut self) {
        self.next_candidacy = (self.raft_groups.values().filter_map(RaftGroup::stands_at)).min();
    }

    /// Takes when the next turn is `due` for other reasons, and returns when it is due with these too.
    pub(super) fn watch_peers_until(&mut self, due: Duration) -> Duration {
        let others = [self.next_candidacy, self.rpc.next_pulse()];
        let due = others.into_iter().flatten().fold(due, Duration::min);
        (self.cx.peers).end_turn(due, self.cx.congestion.allowance(), self.cx.now)
    }
}
