//! What only a leader asks of `raft`: appending, and tracking how far each follower has got.

use directory::ServerId;
use raft::eraftpb::MessageType;
use raft::{Progress, ProgressState};

use super::RaftNode;
use crate::Index;
use crate::command::Command;
use crate::membership::{raft_id, server_id};
use crate::memory_log::EntryId;

/// An append holds this much, or one entry if that is larger.
pub(super) const MAX_APPEND_BYTES: usize = 1 << 20;
/// An append every millisecond, across a 70 ms round trip and a slow sync.
pub(super) const MAX_APPENDS_IN_FLIGHT: usize = 256;
/// For each follower. It allows over 200 MB/s across a 70 ms round trip.
const MAX_BYTES_IN_FLIGHT: usize = 16 << 20;

/// How to recover when a follower may have lost what it was sent.
pub(crate) enum Resend {
    /// The caller is to send an append with no entries after this one. That adds nothing to what is in
    /// flight, and is refused if any of that was lost.
    EmptyAppend { after: EntryId },
    /// `raft` has made a message.
    Done,
}

impl RaftNode {
    pub fn append(&mut self, command: Command) {
        let changes_membership = matches!(command, Command::Reconfigure(_));
        assert!(
            self.0.append_entry(&mut [command.into_entry()]),
            "raft was given no limit to enforce"
        );
        if changes_membership {
            self.0.pending_conf_index = self.0.raft_log.last_index();
        }
    }

    /// Whether the log may hold a change of membership that has yet to be applied.
    pub fn has_pending_membership(&self) -> bool {
        self.0.has_pending_conf()
    }

    pub fn send_heartbeats(&mut self) {
        self.0.ping();
    }

    /// Sends `member` all that it lacks, as far as its window allows.
    pub fn send_entries(&mut self, member: ServerId) {
        self.limit_bytes_in_flight(member);
        let (mut next, last) = (0, self.log().last());
        while let Some(progress) = self.0.prs().get(raft_id(member))
            && (next + 1..=last).contains(&progress.next_idx)
        {
            next = progress.next_idx;
            self.0.send_append(raft_id(member));
        }
    }

    /// `raft` limits appends in flight by number. Once a follower lacks more than we would have in
    /// flight, allow only as many as would fit if every one were full.
    pub fn limit_bytes_in_flight(&mut self, member: ServerId) {
        let Some(progress) = self.0.prs().get(raft_id(member)) else {
            return;
        };
        let all_would_fit = self.log().bytes_after(progress.matched) <= MAX_BYTES_IN_FLIGHT;
        let appends = if all_would_fit {
            MAX_APPENDS_IN_FLIGHT
        } else {
            MAX_BYTES_IN_FLIGHT / MAX_APPEND_BYTES
        };
        self.0.adjust_max_inflight_msgs(raft_id(member), appends);
    }

    /// Each member, ourselves included, and how much of the log `raft` has been told that it holds.
    pub fn matched(&self) -> impl Iterator<Item = (ServerId, Index)> {
        let members = self.0.prs().iter();
        members.map(|(&id, progress)| (server_id(id), progress.matched))
    }

    /// Counts our own disk towards a commit.
    pub fn ack_own(&mut self, through: Index) {
        self.progress(server_id(self.0.id)).maybe_update(through);
        self.0.maybe_commit();
    }

    /// Whether `member` has been told to fetch a checkpoint, and has yet to say that it has.
    pub fn is_fetching(&mut self, member: ServerId) -> bool {
        self.progress(member).state == ProgressState::Snapshot
    }

    pub fn resend(&mut self, member: ServerId) -> Resend {
        let &mut Progress {
            state, next_idx, ..
        } = self.progress(member);
        if state == ProgressState::Replicate
            && let Some(after) = self.log().id_at(next_idx - 1)
        {
            return Resend::EmptyAppend { after };
        }
        let progress = self.progress(member);
        if state != ProgressState::Probe {
            progress.snapshot_failure();
            progress.become_probe();
        }
        // A late refusal can push this below what the follower has acked, and the only
        // answer to such an append is that same ack again.
        progress.next_idx = progress.next_idx.max(progress.matched + 1);
        progress.recent_active = true;
        progress.resume();
        self.0.send_append(raft_id(member));
        Resend::Done
    }

    /// Forgets what `member` held, and starts to find out afresh.
    pub fn reset_progress(&mut self, member: ServerId) {
        *self.progress(member) = Progress::new(self.log().last(), MAX_APPENDS_IN_FLIGHT);
        self.0.send_append(raft_id(member));
    }

    fn progress(&mut self, member: ServerId) -> &mut Progress {
        self.0
            .mut_prs()
            .get_mut(raft_id(member))
            .expect("raft tracks every member")
    }

    pub fn transfer_leadership(&mut self, successor: ServerId) {
        self.order(MessageType::MsgTransferLeader, raft_id(successor));
    }

    /// Whom leadership is being transferred to.
    pub fn transferee(&self) -> Option<ServerId> {
        self.0.lead_transferee.map(server_id)
    }

    pub fn abort_transfer(&mut self) {
        self.0.abort_leader_transfer();
    }
}
