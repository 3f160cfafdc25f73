//! The leader's side of the log: proposing, keeping followers fed, and deciding what is committed.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use directory::ServerId;
use raft::{Progress, ProgressState, Raft};

use super::Replica;
use super::reconfiguration::Transfer;
use super::rounds::Rounds;
use super::stall::CommitProgress;
use crate::Index;
use crate::command::Command;
use crate::membership::{raft_id, server_id};
use crate::memory_log::MemoryLog;
use crate::message::{Body, Header};
use crate::quorum::{self, Claim, RecoveryState};

/// An append holds this much, or one entry if that is larger.
pub(super) const MAX_APPEND_BYTES: usize = 1 << 20;
/// An append every millisecond, across a 70 ms round trip and a slow sync.
pub(super) const MAX_APPENDS_IN_FLIGHT: usize = 256;
/// For each follower. It allows over 200 MB/s across a 70 ms round trip.
const MAX_BYTES_IN_FLIGHT: usize = 16 << 20;
/// A follower that answers heartbeats but acks nothing for this long may have lost an append.
const STALLED_TICKS: u32 = 2;
const OFFER_AGAIN_TICKS: u32 = 5;
/// A follower is live if it has answered within this long.
const LIVE_TICKS: u32 = 10;
/// A follower is caught up if it holds what was committed this long ago.
pub(super) const CAUGHT_UP_TICKS: usize = 10;

/// What a leader knows. None of it outlives its term.
pub(super) struct Leadership {
    /// Those that have answered in this term, from their current incarnation.
    pub followers: BTreeMap<ServerId, Follower>,
    /// The commit index at each recent tick, newest first.
    pub past_commits: [Index; CAUGHT_UP_TICKS],
    pub commit_progress: Option<CommitProgress>,
    pub rounds: Rounds,
    pub transfer: Transfer,
    has_unsent: bool,
    is_marked: bool,
}

#[derive(Default)]
pub(super) struct Follower {
    pub recovery: RecoveryState,
    /// What it counts for in a quorum: its recovery, or more if we accept its proof.
    pub weight: RecoveryState,
    /// What it has really acked. `raft` may have been told less.
    pub acked: Index,
    pub answered_round: u64,
    pub silent_ticks: u32,
    stalled_ticks: u32,
    is_marked: bool,
}

impl Leadership {
    pub fn new(first_index: Index) -> Self {
        Self {
            followers: BTreeMap::new(),
            past_commits: [first_index; CAUGHT_UP_TICKS],
            commit_progress: None,
            rounds: Rounds::default(),
            transfer: Transfer::default(),
            has_unsent: false,
            is_marked: false,
        }
    }

    pub fn is_caught_up(&self, follower: &Follower) -> bool {
        follower.acked >= self.past_commits[CAUGHT_UP_TICKS - 1]
    }
}

impl Follower {
    pub fn is_live(&self) -> bool {
        self.silent_ticks < LIVE_TICKS
    }
}

impl Replica {
    /// Our term, once we lead and have applied everything that earlier leaders committed.
    pub fn leading(&self) -> Option<u64> {
        (self.leadership.is_some() && self.applied.entry_term == self.raft.term)
            .then_some(self.raft.term)
    }

    pub fn can_propose(&self) -> bool {
        self.leading().is_some() && self.raft.lead_transferee.is_none()
    }

    /// Returns where `data` will be committed, unless our term ends first. Nothing here limits how
    /// much may wait: the caller must watch [`Self::uncommitted_bytes`] and [`Self::unsynced_bytes`].
    pub fn propose(&mut self, data: Bytes) -> Option<Index> {
        self.can_propose()
            .then(|| self.append(Command::Application(data)))
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.log().bytes_after(self.commit())
    }

    pub(super) fn append(&mut self, command: Command) -> Index {
        assert!(
            self.raft.append_entry(&mut [command.into_entry()]),
            "raft was given no limit to enforce"
        );
        self.leadership
            .as_mut()
            .expect("only a leader appends")
            .has_unsent = true;
        self.collect();
        self.log().last()
    }

    /// Sends the turn's entries together. Followers whose windows are full get them as they ack.
    pub(super) fn send_proposals(&mut self) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        if !mem::take(&mut leadership.has_unsent) {
            return;
        }
        let last = self.log().last();
        for member in self
            .applied
            .membership
            .members()
            .filter(|&member| member != self.setup.me)
        {
            limit_bytes_in_flight(&mut self.raft, member);
            let mut next = 0;
            while let Some(progress) = self.raft.prs().get(raft_id(member))
                && (next + 1..=last).contains(&progress.next_idx)
            {
                next = progress.next_idx;
                self.raft.send_append(raft_id(member));
            }
        }
        self.collect();
    }

    pub(super) fn tick_leadership(&mut self, now: Duration) {
        let (commit, last) = (self.commit(), self.log().last());
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        leadership.past_commits.rotate_right(1);
        leadership.past_commits[0] = commit.max(leadership.past_commits[1]);
        for follower in leadership.followers.values_mut() {
            follower.silent_ticks = follower.silent_ticks.saturating_add(1);
            follower.stalled_ticks = if follower.acked < last {
                follower.stalled_ticks.saturating_add(1)
            } else {
                0
            };
        }
        self.note_commit_progress(now);
        self.tick_transfer();
        self.mark_the_recovering();
        self.tick_rounds(now);
    }

    /// Proposes that each recovering replica be recovered, ourselves included: being elected does not
    /// prove that a vote which we have forgotten is not about to elect someone else. One that is recovered
    /// already needs an entry too if it is not the last that the log names, or its proofs would be refused.
    fn mark_the_recovering(&mut self) {
        if self.raft.lead_transferee.is_some() {
            return;
        }
        let own = (
            self.setup.me,
            self.setup.incarnation,
            self.marked_at.is_some(),
        );
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        let mut newcomers = Vec::new();
        for (&server, follower) in &mut leadership.followers {
            if !mem::replace(&mut follower.is_marked, true) {
                newcomers.push((
                    server,
                    self.peers[&server].incarnation,
                    follower.recovery == RecoveryState::Recovered,
                ));
            }
        }
        newcomers.extend((!mem::replace(&mut leadership.is_marked, true)).then_some(own));
        for (server, incarnation, is_recovered) in newcomers {
            if !is_recovered
                || self
                    .marks_for(server)
                    .next()
                    .is_none_or(|last| last.incarnation != incarnation)
            {
                self.append(Command::MarkRecovered(server, incarnation));
            }
        }
    }

    pub(super) fn on_follower_reply(&mut self, from: ServerId, header: &Header) {
        let weight = self.weigh(from, header.recovery, header.resumed);
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        if header.term != self.raft.term || !self.applied.membership.has_member(from) {
            return;
        }
        let follower = leadership.followers.entry(from).or_default();
        follower.silent_ticks = 0;
        // Recovery is believed only from a reply in our own term. A replica that a later leader has
        // marked recovered would lend its weight to what it told us while it was recovering.
        let gained_weight = weight > follower.weight;
        (follower.recovery, follower.weight) = (
            follower.recovery.max(header.recovery),
            follower.weight.max(weight),
        );
        match header.body {
            Body::Appended { through } if through > follower.acked => {
                (follower.acked, follower.stalled_ticks) = (through, 0);
                self.count_acks();
            }
            Body::HeartbeatReply { round } => {
                follower.answered_round = follower.answered_round.max(round);
                self.count_rounds();
                self.prod_if_stalled(from);
            }
            _ => {}
        }
        if gained_weight {
            self.count_acks();
        }
    }

    /// Passes acks on to `raft`, our own disk's included. It commits what any three hold, so it
    /// hears of a recovering ack only as far as a quorum has got. Dropping such acks would be as
    /// safe, but `raft` sends a follower more only as it acks.
    pub(super) fn count_acks(&mut self) {
        let Some(leadership) = &self.leadership else {
            return;
        };
        let own = Claim {
            reached: self.persisted(),
            recovery: self.own_weight(),
        };
        let claim_of = |server| match leadership.followers.get(&server) {
            Some(follower) => Claim {
                reached: follower.acked,
                recovery: follower.weight,
            },
            None if server == self.setup.me => own,
            None => Claim::default(),
        };
        let safe = quorum::reached(self.applied.membership.halves(), &self.roster, claim_of)
            .max(self.commit());
        let abandoned = self.abandoned_voters();
        let news = self.raft.prs().iter().filter_map(|(&id, progress)| {
            let credit = match claim_of(server_id(id)) {
                _ if abandoned.contains(&server_id(id)) => safe,
                Claim {
                    reached,
                    recovery: RecoveryState::Recovered,
                } => reached,
                Claim { reached, .. } => reached.min(safe),
            };
            (credit > progress.matched).then_some((server_id(id), credit))
        });
        for (server, through) in news.collect::<Vec<_>>() {
            if server == self.setup.me {
                self.progress(server).maybe_update(through);
                self.raft.maybe_commit();
            } else {
                limit_bytes_in_flight(&mut self.raft, server);
                self.step_raft(
                    server,
                    self.raft.term,
                    Body::Appended { through },
                    Vec::new(),
                );
            }
        }
    }

    /// Recovers from lost messages. Shown heartbeat replies, `raft` would do so itself, but with
    /// one more append for every reply from a follower that is merely a round trip behind.
    fn prod_if_stalled(&mut self, server: ServerId) {
        let &mut Progress {
            state, next_idx, ..
        } = self.progress(server);
        let patience = if state == ProgressState::Snapshot {
            OFFER_AGAIN_TICKS
        } else {
            STALLED_TICKS
        };
        let Some(follower) = self
            .leadership
            .as_mut()
            .and_then(|it| it.followers.get_mut(&server))
        else {
            return;
        };
        if follower.stalled_ticks < patience {
            return;
        }
        follower.stalled_ticks = 0;
        match (state, self.log().id_at(next_idx - 1)) {
            // This adds nothing to what is in flight, and is refused if any of that was lost.
            (ProgressState::Replicate, Some(after)) => {
                self.send(
                    server,
                    self.raft.term,
                    Body::Append {
                        after,
                        commit: self.commit(),
                    },
                    Vec::new(),
                );
            }
            _ => {
                let progress = self.progress(server);
                if state != ProgressState::Probe {
                    progress.snapshot_failure();
                    progress.become_probe();
                }
                // A late refusal can push this below what the follower has acked, and the only
                // answer to such an append is that same ack again.
                progress.next_idx = progress.next_idx.max(progress.matched + 1);
                progress.recent_active = true;
                progress.resume();
                self.raft.send_append(raft_id(server));
                self.collect();
            }
        }
    }

    /// Forgets what `server` held, and starts to find out afresh.
    pub(super) fn forget_follower(&mut self, server: ServerId) {
        let Some(leadership) = &mut self.leadership else {
            return;
        };
        leadership.followers.remove(&server);
        if self.applied.membership.has_member(server) {
            *self.progress(server) = Progress::new(self.log().last(), MAX_APPENDS_IN_FLIGHT);
            self.raft.send_append(raft_id(server));
            self.collect();
        }
    }

    fn progress(&mut self, member: ServerId) -> &mut Progress {
        self.raft
            .mut_prs()
            .get_mut(raft_id(member))
            .expect("raft tracks every member")
    }
}

/// `raft` limits appends in flight by number. Once a follower lacks more than we would have in
/// flight, allow only as many as would fit if every one were full.
fn limit_bytes_in_flight(raft: &mut Raft<MemoryLog>, member: ServerId) {
    let Some(progress) = raft.prs().get(raft_id(member)) else {
        return;
    };
    let all_would_fit = raft.store().bytes_after(progress.matched) <= MAX_BYTES_IN_FLIGHT;
    let appends = if all_would_fit {
        MAX_APPENDS_IN_FLIGHT
    } else {
        MAX_BYTES_IN_FLIGHT / MAX_APPEND_BYTES
    };
    raft.adjust_max_inflight_msgs(raft_id(member), appends);
}
