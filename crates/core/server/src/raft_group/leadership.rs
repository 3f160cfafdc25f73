//! Who leads: telling the servers that need to know, and moving the lead to where it should be.

use std::{collections::BTreeSet, mem, time::Duration};

use directory::{LogId, Phase, ServerId};

use super::RaftGroup;
use crate::{
    context::Context,
    messages::Message,
    rpc::Rpc,
    slow::{Remedy, SlowServers, Takeover},
};

/// A leader waits this long before it transfers the lead back to the preferred one, which may be on its way out.
const TRANSFER_BACK_AFTER: Duration = Duration::from_secs(4);
/// The wait doubles each time, up to this, in case the preferred server cannot hold on to the lead.
const MAX_TRANSFER_BACK_AFTER: Duration = Duration::from_secs(256);
/// In a larger group, to tell every server of a new leader would cost it more in connections than their few reports gain.
const MAX_TOLD_AT_ONCE: usize = 32;

pub(super) struct Leadership {
    leader: Option<ServerId>,
    /// The leader that can take requests, as far as we know, and its term.
    working_leader: Option<(ServerId, u64)>,
    /// Those who have asked us anything since we last told of a new one.
    pub requesters: BTreeSet<ServerId>,
    /// The last term in which we told every server that we lead.
    told_everyone_in: u64,
    pub takeover: Takeover,
    transfer_back_after: Duration,
    /// When the leader last changed, or we last tried to change it.
    steady_since: Duration,
}

impl Leadership {
    pub fn new(now: Duration) -> Self {
        Self {
            leader: None,
            working_leader: None,
            requesters: BTreeSet::new(),
            told_everyone_in: 0,
            takeover: Takeover::default(),
            transfer_back_after: TRANSFER_BACK_AFTER,
            steady_since: now,
        }
    }
}

impl RaftGroup {
    pub(super) fn follow_leader(&mut self, cx: &Context, rpc: &mut Rpc) {
        // Receivers hold their batches for a child until it opens, as they would through an election.
        let is_open = !self.shard().is_some_and(|it| it.is_importing());
        let (leader, known) = (self.replica.leader(), &mut self.leadership);
        if leader != known.leader {
            (known.leader, known.steady_since) = (leader, cx.now);
        }
        let is_working = |leader: &ServerId| {
            *leader != cx.me
                || cx.holds_lease(&self.replica) && self.replica.can_propose() && is_open
        };
        let working = leader
            .filter(is_working)
            .map(|leader| (leader, self.replica.term()));
        if mem::replace(&mut known.working_leader, working) != working
            && let Some((leader, term)) = working
            // Nobody holds batches for the control group, and every server would be told each time that its lease came back.
            && (self.log != LogId::Control || mem::replace(&mut known.told_everyone_in, term) != term)
        {
            self.announce(leader, term, cx, rpc);
        }
    }

    /// Tells the receivers that may be waiting on an earlier leader. Most reports come by way of the
    /// log's home site, whose servers may have been asking nobody but that leader.
    pub(super) fn announce(&mut self, leader: ServerId, term: u64, cx: &Context, rpc: &mut Rpc) {
        let mut receivers = mem::take(&mut self.leadership.requesters);
        receivers.insert(cx.me);
        if leader == cx.me {
            let home = cx
                .layout()
                .placement(self.log)
                .map(|placement| placement.home);
            let tells_all = cx.layout().members.len() <= MAX_TOLD_AT_ONCE
                && self.log != LogId::Control
                && !cx.congestion.is_severe();
            let servers = cx.layout().servers();
            let told = servers.filter(|(_, member)| tells_all || Some(member.site) == home);
            receivers.extend(told.map(|(id, _)| id));
        }
        receivers.into_iter().for_each(|to| {
            rpc.send(
                to,
                Message::Leader {
                    log: self.log,
                    leader,
                    term,
                },
            )
        });
    }

    /// If the home is dark, its vehicles are about to reach servers that have never asked this shard anything. Each of those
    /// would try the dark voters in turn, and cost its vehicles a retry for every one.
    pub(super) fn announce_if_home_is_silent(&mut self, cx: &Context, rpc: &mut Rpc) {
        let (layout, term) = (cx.layout(), self.replica.term());
        if self.leadership.working_leader != Some((cx.me, term))
            || self.leadership.told_everyone_in == term
            || !matches!(self.log, LogId::Shard(id) if layout.phase(id) == Some(Phase::Open))
        {
            return;
        }
        let home = layout.placement(self.log).map(|it| it.home);
        let is_at_home = |id| layout.members.get(&id).map(|it| it.site) == home;
        if is_at_home(cx.me) || cx.congestion.is_severe() {
            return;
        }
        let followers = self.replica.status(cx.now).followers;
        if !followers.iter().any(|it| it.live && is_at_home(it.server)) {
            self.leadership.told_everyone_in = term;
            self.leadership
                .requesters
                .extend(layout.servers().map(|it| it.0));
            self.announce(cx.me, term, cx, rpc);
        }
    }

    pub(super) fn other_leader(&self, cx: &Context) -> Option<ServerId> {
        self.replica.leader().filter(|leader| *leader != cx.me)
    }

    pub fn replace_a_slow_leader(&mut self, slow: &SlowServers, cx: &Context) {
        if let Some(leader) = self.other_leader(cx)
            && let Some(Remedy::TakeOver) = slow.remedy(leader, self.log)
        {
            self.leadership
                .takeover
                .begin(leader, &mut self.replica, cx.now);
        }
    }

    pub(super) fn transfer_leadership_if_due(
        &mut self,
        stopping: bool,
        slow: &SlowServers,
        cx: &Context,
    ) {
        if self.replica.leading().is_none() {
            return;
        }
        if stopping {
            self.replica.transfer_leadership(None);
        } else if let Some(voters) = self.shard().and_then(|it| it.stand_ins(&self.replica, cx)) {
            self.transfer_to_any(voters);
        } else if self.is_left_behind(cx.me) {
            self.transfer_to_any(self.replica.status(cx.now).voters);
        } else if let Some(Remedy::TransferLeadership(quicker)) = slow.remedy(cx.me, self.log) {
            self.transfer_to_any(quicker);
        } else if slow.is_starved() {
            self.transfer_to_any(
                cx.peers
                    .successors_among(&self.replica.status(cx.now).voters),
            );
        } else {
            self.transfer_to_preferred(cx);
        }
    }

    /// Whether this server should lead it when all is well.
    pub fn prefers(&self, server: ServerId, cx: &Context) -> bool {
        (cx.layout().placement(self.log)).is_some_and(|it| it.target[0] == server)
    }

    /// Returns whether it leads an open shard, and has found a voter with room for that.
    pub fn transfer_to_an_idle_voter(&mut self, cx: &Context) -> bool {
        if self.leadership.working_leader.map(|it| it.0) != Some(cx.me)
            || !matches!(self.log, LogId::Shard(id) if cx.layout().phase(id) == Some(Phase::Open))
        {
            return false;
        }
        // The nearest, since all that this server receives for the shard must then cross that link.
        let mut voters = cx
            .peers
            .successors_among(&self.replica.status(cx.now).voters);
        voters.retain(|&it| cx.peers.has_room(it));
        self.transfer_to_any(voters)
    }

    fn transfer_to_any(&mut self, voters: Vec<ServerId>) -> bool {
        voters
            .into_iter()
            .any(|to| !self.is_left_behind(to) && self.replica.transfer_leadership(Some(to)))
    }

    /// Returns the lead to the server nearest the vehicles, which also spreads leaders evenly.
    fn transfer_to_preferred(&mut self, cx: &Context) {
        let Some(placement) = cx.layout().placement(self.log) else {
            return;
        };
        let (preferred, steady_for) = (placement.target[0], cx.now - self.leadership.steady_since);
        if steady_for > 2 * MAX_TRANSFER_BACK_AFTER {
            self.leadership.transfer_back_after = TRANSFER_BACK_AFTER;
        }
        if preferred != cx.me
            && cx.peers.has_room(preferred)
            && !self.is_left_behind(preferred)
            && !self.replica.has_just_fed(preferred, cx.now)
            && steady_for >= self.leadership.transfer_back_after
            && self.replica.transfer_leadership(Some(preferred))
        {
            self.leadership.steady_since = cx.now;
            self.leadership.transfer_back_after =
                MAX_TRANSFER_BACK_AFTER.min(self.leadership.transfer_back_after * 2);
        }
    }
}
