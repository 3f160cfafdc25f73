//! An entry may take longer to cross a link than any timeout, and heartbeats wait behind it. Every new leader would have to send
//! it again. So bytes that are arriving put off an election, and keep a leader from standing down.
//!
//! They do nothing else. No round is answered by them, so they neither confirm a read nor renew a lease.

use std::collections::BTreeMap;
use std::time::Duration;

use directory::ServerId;

use super::Replica;
use super::read_index::UNANSWERED_TICKS;
use crate::TICK;
use crate::adapter::{LOYAL_TICKS, Role};
use crate::message::{Ballot, Body, Header};
use crate::quorum::{Claim, RecoveryState};

#[derive(Default)]
pub(super) struct LongFrames {
    awaited: Option<Awaited>,
    /// The followers whose replies are held up, and for how many more ticks we take them to be.
    held_up: BTreeMap<ServerId, u32>,
}

/// A term's leader, or else its first candidate: the frame that says it has won may be a long one.
struct Awaited {
    server: ServerId,
    term: u64,
    has_led: bool,
    /// How far its frames had been read when we began to wait for its next message.
    read_to: Option<Duration>,
}

impl LongFrames {
    /// For a message that is not of an earlier term.
    pub fn hear(&mut self, server: ServerId, header: &Header) {
        let term = header.term;
        let has_led = match header.body {
            Body::Append { .. } | Body::Heartbeat { .. } | Body::Offer { .. } => true,
            Body::VoteRequest {
                ballot: Ballot::Vote | Ballot::Transfer,
                ..
            } if self.awaited.as_ref().is_none_or(|it| it.term != term) => false,
            _ => return,
        };
        self.awaited = Some(Awaited {
            server,
            term,
            has_led,
            read_to: None,
        });
    }

    pub fn tick(&mut self) {
        self.held_up.retain(|_, ticks| {
            *ticks -= 1;
            *ticks > 0
        });
    }
}

impl Replica {
    /// Part of a frame has come from `server`, `gap` after the last. If it is our leader, its silence counts only as far as
    /// `read_to`, the time by its own clock up to which we have all that it sent. So one that no longer leads is still missed.
    pub fn wait_for_leader(&mut self, server: ServerId, read_to: Duration, gap: Duration) {
        let (term, timer) = (self.term(), self.raft.election_timer());
        let Some(awaited) = (self.long_frames.awaited.as_mut())
            .filter(|it| (it.server, it.term) == (server, term) && self.leadership.is_none())
        else {
            return;
        };
        let silence = read_to.abs_diff(*awaited.read_to.get_or_insert(read_to));
        let (silent_ticks, has_led) = (silence.div_duration_f32(TICK) as usize, awaited.has_led);
        if silent_ticks >= LOYAL_TICKS || self.election.has_forsaken(server) {
            return;
        }
        self.detector.note_gap(gap, timer);
        self.end_any_doubt(server, term);
        // A lost packet may have stopped the frame for a whole timeout.
        if self.raft.role() == Role::PreCandidate {
            match has_led {
                true => self.raft.follow(server),
                false => self.raft.become_follower(),
            }
        }
        self.raft.set_election_timer(silent_ticks);
    }

    pub(super) fn awaits_a_new_leaders_frame(&self) -> bool {
        let is_awaited = |it: &Awaited| it.term == self.term() && it.read_to.is_some();
        self.raft.role() == Role::Follower
            && self.long_frames.awaited.as_ref().is_some_and(is_awaited)
    }

    /// A long frame is on its way to or from `server`. If it is our follower, it has lost nothing, and is only late.
    /// Returns whether we lead it, and still hear enough of a quorum to go on.
    pub fn wait_for_follower(&mut self, server: ServerId) -> bool {
        let is_member = self.applied.membership.has_member(server);
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_member) else {
            return false;
        };
        self.long_frames.held_up.insert(server, UNANSWERED_TICKS);
        if let Some(follower) = leadership.followers.get_mut(&server) {
            follower.stalled_ticks = 0;
        }
        self.is_only_held_up()
    }

    /// Whether we lead, and a quorum would answer but for long frames.
    pub(super) fn is_only_held_up(&self) -> bool {
        let (Some(leadership), held_up) = (&self.leadership, &self.long_frames.held_up) else {
            return false;
        };
        let claim_of = |server| {
            let follower = leadership.followers.get(&server);
            let recovery = match follower {
                _ if server == self.setup.me => self.own_weight(),
                Some(it) if it.is_live() || held_up.contains_key(&server) => it.weight,
                // Our first frame has yet to reach it.
                None if held_up.contains_key(&server) => RecoveryState::Recovered,
                _ => return Claim::default(),
            };
            Claim {
                reached: 1,
                recovery,
            }
        };
        !held_up.is_empty() && self.reached(claim_of) > 0
    }
}
