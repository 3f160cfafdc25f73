//! Who stands for election when a leader is missed, and when.
//!
//! The voters stand in the order of their placement's target, which is by distance from the log's home, a little apart. The others
//! only cease to be loyal, so the first that is alive usually wins unopposed. One that would lead badly goes last.

use std::time::Duration;

use directory::ServerId;

use super::RaftGroup;
use crate::{
    Counters,
    context::Context,
    peers::{HoldUp, OUTAGE},
    rpc::Rpc,
    slow::SlowServers,
};

/// Time for a request for pre-votes to reach the next voter, which may have missed the leader a little sooner.
const TURN: Duration = Duration::from_millis(25);
/// A new leader's loop may stand still while it builds its index, and that must not cost it the logs that it has already.
const TAKING_OFFICE: Duration = Duration::from_millis(300);

/// A candidate must sync its term, so one whose disk is this late would hold an election up.
const PROMPT_SYNC: Duration = Duration::from_millis(60);
/// And one whose disk is this late leaves the others time for a whole election, even if its log is the longest.
const STALLED_SYNC: Duration = Duration::from_millis(200);
const RELUCTANCE: Duration = Duration::from_millis(400);

/// How well this server would lead.
#[derive(Clone, Copy)]
pub(crate) struct Fitness {
    pub sync_lag: Duration,
    /// It is neither slow nor stopping.
    pub is_well: bool,
}

#[derive(Default)]
pub(super) struct Succession {
    stands_at: Option<Duration>,
    /// The last leader that was known, with its term.
    leader: Option<(ServerId, u64)>,
    /// When that leader was last missed.
    missed_at: Option<Duration>,
    /// When it was last elected in another's place.
    elected_at: Option<Duration>,
    /// The replica's count of campaigns when it was last known.
    campaigns: u64,
}

impl RaftGroup {
    /// `peer` has fallen silent, or closed its connection.
    pub fn on_missed(&mut self, peer: ServerId, own: Fitness, cx: &Context) {
        self.replica.doubt_follower(peer);
        if self.replica.last_leader() != Some(peer) {
            return;
        }
        let is_reluctant = self.note_any_stalled_disk(own.sync_lag, cx);
        if !self.replica.doubt_leader(peer) {
            return;
        }
        let is_fit = own.is_well && own.sync_lag < PROMPT_SYNC && !self.is_left_behind(cx.me);
        let seems_fit =
            |id| !cx.peers.says_it_is_slow(id) && cx.peers.sync_lag(id, cx.now) < Some(PROMPT_SYNC);
        let ahead = self.voters_in_order(cx).take_while(|it| *it != cx.me);
        let ahead = ahead
            .filter(|&it| it != peer && !cx.peers.seems_gone(it) && (seems_fit(it) || !is_fit));
        let place = ahead.count() + (directory::REPLICAS - 1) * usize::from(!is_fit);
        let wait = TURN * place as u32 + RELUCTANCE * u32::from(is_reluctant);
        self.succession.stands_at = Some(cx.now + wait);
        self.succession.missed_at = Some(cx.now);
    }

    /// Heartbeats from `peer` may be behind a long frame. If its link alone is narrow, the quickest cure is another leader. But
    /// that one must send the same entries again. So we wait if other sites' links are no better, or an election has just been tried.
    pub fn wait_for_leader(
        &mut self,
        peer: ServerId,
        hold_up: HoldUp,
        cx: &Context,
        rpc: &mut Rpc,
    ) {
        if (hold_up.is_common || self.replica.is_between_leaders())
            && !(self.leadership.takeover).ignores(peer, &self.replica, cx.now)
        {
            (self.replica).wait_for_leader(peer, hold_up.read_to, hold_up.gap);
            if self.replica.leader() == Some(peer) {
                rpc.on_leader_held_up(self.log, peer, cx.now);
            }
        }
    }

    /// Likewise for replies from `peer`, if we lead.
    pub fn wait_for_follower(&mut self, peer: ServerId, cx: &Context, rpc: &mut Rpc) {
        if self.replica.wait_for_follower(peer) {
            rpc.on_leader_held_up(self.log, cx.me, cx.now);
        }
    }

    fn voters_in_order(&self, cx: &Context) -> impl Iterator<Item = ServerId> + use<> {
        let target = cx.layout().placement(self.log).map(|it| it.target);
        target.into_iter().flatten()
    }

    /// Tells the replica whether our disk has stalled while three other voters could elect one of themselves sooner, and returns that.
    pub(super) fn note_any_stalled_disk(&mut self, own: Duration, cx: &Context) -> bool {
        let is_far_quicker = |id: &ServerId| {
            Some(*id) != self.replica.last_leader()
                && !cx.peers.seems_gone(*id)
                && (cx.peers.sync_lag(*id, cx.now)).is_some_and(|it| 3 * it < own)
        };
        let has_stalled = own > STALLED_SYNC
            && self.voters_in_order(cx).filter(is_far_quicker).count() > directory::SPARE_REPLICAS;
        self.replica.note_stalled_disk(has_stalled);
        has_stalled
    }

    /// Whether it has just been elected, and has yet to commit an entry or to have its lease.
    pub fn is_about_to_lead(&self, cx: &Context) -> bool {
        self.replica.leader() == Some(cx.me)
            && !cx.holds_lease(&self.replica)
            && (self.succession.elected_at).is_some_and(|at| cx.now < at + TAKING_OFFICE)
    }

    /// The first two voters keep an index, so that neither has to build one when the other fails. It costs what it
    /// costs a leader, so a busy server does without.
    pub(super) fn keep_ready_to_lead(&mut self, slow: &SlowServers, cx: &Context) {
        let placement = cx.layout().placement(self.log);
        let is_next = placement.is_some_and(|it| it.target[..2].contains(&cx.me));
        if let Some(shard) = self.shard_mut() {
            shard.keep_ready_to_lead(is_next && !slow.checks.is_busy(cx.now));
        }
    }

    /// A turn is due then.
    pub fn stands_at(&self) -> Option<Duration> {
        self.succession.stands_at
    }

    pub fn stand_for_election(&mut self) {
        self.succession.stands_at = None;
        self.replica.campaign_if_in_doubt();
    }

    pub(super) fn follow_succession(
        &mut self,
        cx: &mut Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
    ) {
        if self.replica.is_taking_office() && self.shard().is_some_and(|it| !it.is_ready_to_lead())
        {
            rpc.suspend_promises(cx.now + TAKING_OFFICE);
        }
        let (known, term) = (&mut self.succession, self.replica.term());
        let Some(leader) = self.replica.leader() else {
            return;
        };
        let has_stood =
            std::mem::replace(&mut known.campaigns, self.replica.campaigns()) < known.campaigns;
        let Some((former, _)) = (known.leader.replace((leader, term))).filter(|it| it.1 != term)
        else {
            return;
        };
        let has_won = leader == cx.me && has_stood;
        counters.elections += u64::from(has_won);
        let was_missed = (known.missed_at.take()).is_some_and(|at| cx.now < at + OUTAGE);
        if was_missed {
            cx.peers.on_deposed(former, has_won, cx.now);
        }
        if leader == cx.me && self.shard().is_some_and(|it| !it.is_importing()) {
            self.succession.elected_at = Some(cx.now);
            self.announce(leader, term, cx, rpc);
        }
    }
}
