//! When a follower gives up on its leader. Safety never depends on it: a wrong guess costs an election.
//!
//! The timeout is short, and the same for all: weaker candidates give way in the pre-vote, so they need not
//! take turns. Once that try has failed, `election.rs` falls back on long and random timeouts.

use std::time::Duration;

use directory::ServerId;

use super::Replica;
use crate::TICK;
use crate::adapter::{LOYAL_TICKS, Role};
use crate::message::{Body, Header};

/// The first tick may come at once, so this is 300 to 400 ms, or three missed heartbeats.
const SILENT_TICKS: usize = 4;

/// A leader that falls silent for such a span and then goes on shows that machines or links stall. A longer
/// silence was an outage, which no timeout of ours should wait out.
const NEAR_MISS: std::ops::Range<Duration> = Duration::from_millis(250)..Duration::from_secs(1);
const MAX_SLACK_TICKS: usize = 4;
const SLACK_FADES_EVERY_TICKS: usize = 150;
/// A pre-vote is of use only while its candidate is still being backed.
const DEFER_TICKS: usize = 3;

#[derive(Default)]
pub(super) struct FailureDetector {
    /// Counts down after a near miss. Each [`SLACK_FADES_EVERY_TICKS`] of it adds a tick to the timeout and to loyalty.
    slack: usize,
    /// The same, without our own stalls.
    leaders_slack: usize,
    /// A pre-vote that came while we were loyal, and the ticks that it has left. Its candidate may just
    /// have noticed a moment before we did, and would otherwise wait a whole timeout to ask again.
    deferred: Option<(ServerId, Header, usize)>,
    /// The leader that our server has missed, and its term, until we hear from it again.
    doubted: Option<(ServerId, u64)>,
}

impl FailureDetector {
    /// `gap` is the time since the last message from the same process. If we took hardly any of our `own_ticks` in it, the stall was ours.
    pub fn hear(&mut self, body: Body, gap: Duration, own_ticks: usize) {
        if matches!(body, Body::Heartbeat { .. } | Body::Append { .. }) {
            self.note_gap(gap, own_ticks);
        }
    }

    /// Likewise, for anything that shows a leader to be there.
    pub fn note_gap(&mut self, gap: Duration, own_ticks: usize) {
        if NEAR_MISS.contains(&gap) {
            let ticks = gap.as_millis().div_ceil(TICK.as_millis()) as usize + 2 - SILENT_TICKS;
            let slack = ticks.min(MAX_SLACK_TICKS) * SLACK_FADES_EVERY_TICKS;
            self.slack = self.slack.max(slack);
            if own_ticks > 1 {
                self.leaders_slack = self.leaders_slack.max(slack);
            }
        }
    }

    pub fn defer(&mut self, from: ServerId, request: Header) {
        self.deferred = Some((from, request, DEFER_TICKS));
    }

    pub fn tick(&mut self) {
        self.slack = self.slack.saturating_sub(1);
        self.leaders_slack = self.leaders_slack.saturating_sub(1);
        self.deferred = self
            .deferred
            .and_then(|(from, request, ticks)| Some((from, request, ticks.checked_sub(1)?)));
    }

    fn timeout_ticks(&self) -> usize {
        SILENT_TICKS + self.slack_ticks()
    }

    fn slack_ticks(&self) -> usize {
        self.slack.div_ceil(SLACK_FADES_EVERY_TICKS)
    }
}

impl Replica {
    /// Ourselves if we lead, or else a leader that we have not given up on.
    pub fn leader(&self) -> Option<ServerId> {
        let is_recent = self.raft.election_timer() < self.detector.timeout_ticks();
        self.raft.leader().filter(|_| is_recent)
    }

    /// The leader of this term, however long it has been silent.
    pub fn last_leader(&self) -> Option<ServerId> {
        self.raft.leader()
    }

    /// If `server` is our leader, acts as if it had been silent for a whole timeout. A false alarm costs one
    /// round of pre-votes, which the voters that still hear it ignore.
    pub fn leader_lost(&mut self, server: ServerId) {
        if self.follows_a_leader() && self.raft.leader() == Some(server) {
            let timed_out = self.detector.timeout_ticks();
            self.raft
                .set_election_timer(self.raft.election_timer().max(timed_out));
            self.answer_deferred();
            self.campaign_if_due();
        }
    }

    /// If `server` is our leader, we will back a candidate until we next hear from it. Returns whether it is.
    /// Nothing is sent and nothing dropped, so a false alarm costs nothing.
    pub fn doubt_leader(&mut self, server: ServerId) -> bool {
        let is_leader = self.follows_a_leader() && self.raft.leader() == Some(server);
        if is_leader {
            self.detector.doubted = Some((server, self.term()));
            self.answer_deferred();
        }
        is_leader
    }

    /// Asks for pre-votes, unless the leader has been heard since it was doubted or we have backed another's claim.
    pub fn campaign_if_in_doubt(&mut self) {
        if self.is_in_doubt() && self.follows_a_leader() && !self.election.is_backing() {
            let leader = self.raft.leader().expect("we follow one");
            let forsaken = Some(leader).filter(|it| self.election.has_forsaken(*it));
            self.leader_lost(leader);
            // A claim that nobody has backed yet is not worth the entries that would be dropped.
            self.election.forsake(forsaken);
        }
    }

    /// Whether its leaders have lately missed heartbeats and then gone on. Nothing quicker than a timeout should replace one then.
    pub fn has_seen_stalls(&self) -> bool {
        self.detector.leaders_slack > 0
    }

    pub(super) fn doubted_leader(&self) -> Option<ServerId> {
        let (leader, term) = self.detector.doubted?;
        (term == self.term()).then_some(leader)
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.doubted_leader().is_some()
    }

    /// An append or a heartbeat is about to be taken from `server`.
    pub(super) fn end_any_doubt(&mut self, server: ServerId, term: u64) {
        if self
            .detector
            .doubted
            .take_if(|it| *it == (server, term))
            .is_some()
        {
            self.election.stop_backing();
        }
    }

    pub(super) fn is_loyal(&self) -> bool {
        (self.follows_a_leader() || self.awaits_a_new_leaders_frame())
            && !self.is_in_doubt()
            && self.raft.election_timer() < LOYAL_TICKS + self.detector.slack_ticks()
    }

    pub(super) fn answer_deferred(&mut self) {
        if !self.is_loyal()
            && let Some((from, header, _)) = self.detector.deferred.take()
            && let Body::VoteRequest { ballot, last, .. } = header.body
        {
            self.on_vote_request(from, &header, ballot, last);
        }
    }

    /// `None` unless we have yet to campaign since we last heard from a leader, or since a restart that
    /// left our vote its weight. The others may have been waiting for just that.
    pub(super) fn first_timeout_ticks(&self) -> Option<usize> {
        let has_just_resumed = self.resumed_lineage().is_some() && self.election.campaigns == 0;
        let is_first =
            self.follows_a_leader() || has_just_resumed && self.raft.role() == Role::Follower;
        is_first.then(|| self.detector.timeout_ticks())
    }

    pub(super) fn follows_a_leader(&self) -> bool {
        self.raft.role() == Role::Follower && self.raft.leader().is_some()
    }
}
