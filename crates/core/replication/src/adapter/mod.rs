//! The only code that holds a `raft::Raft`, and what we rely on in it.
//!
//! We build raft-rs from its published source, but we go below its supported interface. `RawNode` will not
//! apply an entry before the local disk has it, and holds every follower's message until its newest write
//! is synced. So we drive `Raft` itself, and write fields that are public but meant for `RawNode`.
//!
//! | Field | Why we write it | What we rely on |
//! |---|---|---|
//! | `election_elapsed` | We run every timer, and never call `tick` | Only the check on a vote request reads it, and a leader's message resets it |
//! | `term`, `vote` | To start from our own hard state, with the vote spent | A vote for any other id refuses every candidate of that term |
//! | `msgs` | To send each message as it is made, and to replace a new leader's first appends | Nothing reads a message back |
//! | `max_msg_size` | To fit an append to its follower's credit | It is read afresh for each append |
//! | `pending_conf_index` | We append membership changes ourselves | With `applied`, it alone decides `has_pending_conf` |
//! | `raft_log.unstable` | New entries move to our log at once | The store may hold entries that are not yet `persisted` |
//! | `raft_log.persisted`, `committed`, `applied` | Our disk and our state machine report to us | `applied` may pass `persisted` |
//! | `Progress` | To forget a follower that restarted, to resend what was lost, and to begin a term further back | A leader commits only by `matched`, and sends only from `next_idx` |
//!
//! None of this is covered by the crate's version number, so `Cargo.toml` pins the exact release. Before
//! changing that, check each row against the new source, and run this crate's simulation.

mod leading;
mod translate;

use std::mem;

use directory::{Milestone, ServerId};
use raft::eraftpb::{Message as RaftMessage, MessageType};
use raft::{Raft, StateRole};

pub(crate) use self::leading::Resend;
use crate::membership::{Membership, raft_id, server_id};
use crate::memory_log::{EntryId, MemoryLog};
use crate::message::Body;
use crate::{Checkpointed, Entry, HardState, Index};

/// A voter ignores candidates for this long after it has heard from its leader. It is a tick less than
/// the failure detector's timeout, since a voter that is further from the leader heard it later.
pub(crate) const LOYAL_TICKS: usize = 3;

/// A vote for no server, which stops `raft` from granting another in that term.
///
/// We cast it in any term where we may have voted for a process that has since died. A candidate
/// back on an old disk can stand twice in one term, and `raft` would gladly elect it twice.
const NOBODY: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Follower,
    PreCandidate,
    Candidate,
    Leader,
}

/// A message that `raft` wants sent.
pub(crate) struct Outgoing {
    pub to: ServerId,
    pub term: u64,
    pub body: Body,
    pub entries: Vec<Entry>,
}

pub(crate) struct RaftNode(Raft<MemoryLog>);

impl RaftNode {
    /// Starts as a follower that has applied `checkpoint`, which `log` follows.
    pub fn new(me: ServerId, log: MemoryLog, checkpoint: &Checkpointed, saved: HardState) -> Self {
        let config = raft::Config {
            id: raft_id(me),
            heartbeat_tick: 1,
            // We run every timer ourselves. To `raft` this is only how long a voter stays loyal.
            election_tick: LOYAL_TICKS,
            check_quorum: true,
            pre_vote: true,
            skip_bcast_commit: true,
            max_size_per_msg: leading::PROBE_BYTES as u64,
            max_inflight_msgs: leading::MAX_APPENDS_IN_FLIGHT,
            ..raft::Config::default()
        };
        let commit = if saved.commit > log.last() {
            0
        } else {
            saved.commit
        };
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&config, log, &silent).expect(
            "the settings are fixed, and the membership is one that raft has accepted before",
        );
        raft.term = saved
            .term
            .max(checkpoint.replica_term)
            .max(raft.raft_log.last_term());
        raft.vote = NOBODY;
        raft.raft_log.commit_to(commit);
        // What was read back may have come from the page cache, so it counts only after our first sync.
        raft.raft_log.persisted = checkpoint.index;
        Self(raft)
    }

    pub fn step(&mut self, from: ServerId, term: u64, body: Body, entries: Vec<Entry>) {
        // To `raft`, term 0 marks a local order, which is obeyed in any term.
        if let Some(mut message) = body.to_raft().filter(|_| term > 0) {
            (message.from, message.term, message.entries) = (raft_id(from), term, entries.into());
            let was_candidate = self.role() == Role::Candidate;
            self.0.step(message).expect("raft refuses only proposals");
            if was_candidate && self.role() == Role::Leader {
                self.begin_with_recent_entries();
            }
        }
    }

    fn order(&mut self, msg_type: MessageType, from: u64) {
        let order = RaftMessage {
            msg_type,
            from,
            ..RaftMessage::default()
        };
        self.0.step(order).expect("raft refuses only proposals");
    }

    /// `round` goes into each heartbeat, and each reply to one.
    pub fn take_messages(&mut self, round: u64) -> impl Iterator<Item = Outgoing> + use<> {
        let messages = mem::take(&mut self.0.msgs).into_iter();
        messages.map(move |mut message| Outgoing {
            to: server_id(message.to),
            term: message.term,
            body: Body::from_raft(&message, round),
            entries: message.take_entries().into(),
        })
    }

    pub fn term(&self) -> u64 {
        self.0.term
    }

    pub fn role(&self) -> Role {
        match self.0.state {
            StateRole::Follower => Role::Follower,
            StateRole::PreCandidate => Role::PreCandidate,
            StateRole::Candidate => Role::Candidate,
            StateRole::Leader => Role::Leader,
        }
    }

    /// The leader of this term, however long it has been silent.
    pub fn leader(&self) -> Option<ServerId> {
        (self.0.leader_id != raft::INVALID_ID).then(|| server_id(self.0.leader_id))
    }

    /// Ticks since we last heard a leader, granted a vote or campaigned.
    pub fn election_timer(&self) -> usize {
        self.0.election_elapsed
    }

    pub fn set_election_timer(&mut self, ticks: usize) {
        self.0.election_elapsed = ticks;
    }

    pub fn is_voter(&self) -> bool {
        self.0.promotable()
    }

    /// Asks for pre-votes.
    pub fn campaign(&mut self) {
        self.order(MessageType::MsgHup, raft::INVALID_ID);
    }

    /// Goes back to `leader`, who must have led this term.
    pub fn follow(&mut self, leader: ServerId) {
        self.0.become_follower(self.term(), raft_id(leader));
    }

    pub fn become_follower(&mut self) {
        self.0.become_follower(self.term(), raft::INVALID_ID);
    }

    /// If `server` has our vote in this term, it is not given it again, and nor is anyone else.
    pub fn void_vote_for(&mut self, server: ServerId) {
        if self.0.vote == raft_id(server) {
            self.0.vote = NOBODY;
        }
    }

    pub fn log(&self) -> &MemoryLog {
        self.0.store()
    }

    pub fn last_term(&self) -> u64 {
        self.0.raft_log.last_term()
    }

    pub fn last_committed(&self) -> EntryId {
        self.log()
            .id_at(self.commit())
            .expect("the log starts at or before the commit index")
    }

    /// Moves the entries that `raft` has just appended into [`Self::log`], and returns the first's index.
    pub fn store_new_entries(&mut self) -> Option<Index> {
        let log = &mut self.0.raft_log;
        let first = log.unstable.entries.first()?.index;
        for entry in log.unstable.entries.drain(..) {
            log.store.push(entry);
        }
        log.unstable.entries_size = 0;
        log.unstable.offset = log.store.last() + 1;
        Some(first)
    }

    pub fn forget_entries_through(&mut self, index: Index) {
        self.0.mut_store().forget_through(index);
    }

    /// `raft` lowers this by itself when a new leader replaces entries.
    pub fn persisted(&self) -> Index {
        self.0.raft_log.persisted
    }

    pub fn set_persisted(&mut self, index: Index) {
        self.0.raft_log.persisted = index;
    }

    pub fn commit(&self) -> Index {
        self.0.raft_log.committed
    }

    /// Does nothing unless our log has that entry.
    pub fn commit_if_held(&mut self, Milestone { term, index }: Milestone) {
        self.0.raft_log.maybe_commit(index, term);
    }

    pub fn set_applied(&mut self, index: Index) {
        self.0.raft_log.applied = index;
    }

    pub fn apply_membership(&mut self, from: &Membership, to: &Membership) {
        for change in from.changes_to(to) {
            self.0
                .apply_conf_change(&change)
                .expect("a leader proposes only the next step");
        }
    }
}
