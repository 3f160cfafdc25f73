//! What only a leader asks of `raft`: appending, and tracking how far each follower has got.

use std::mem;

use directory::ServerId;
use raft::eraftpb::MessageType;
use raft::{Progress, ProgressState};

use super::RaftNode;
use crate::Index;
use crate::command::Command;
use crate::membership::{raft_id, server_id};
use crate::memory_log::EntryId;
use crate::message::Body;

/// An append holds this much, or one entry if that is larger.
const MAX_APPEND_BYTES: usize = 1 << 20;
/// Likewise for one that only finds out where a follower's log ends, and may be sent several times.
pub(super) const PROBE_BYTES: usize = 8 << 10;
/// A round trip's entries of a busy shard. More shows a backlog or a slow link, where bytes cost more than a round trip does.
const FIRST_APPEND_BYTES: usize = 512 << 10;
/// An append for every batch, for as long as a vehicle would wait for slow syncs.
pub(super) const MAX_APPENDS_IN_FLIGHT: usize = 1024;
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

    /// A leader that dies leaves some followers an entry or two short. They would refuse a new leader's first append, which
    /// costs every report a round trip. So that append begins with the entries that are not known to be committed.
    pub(super) fn begin_with_recent_entries(&mut self) {
        let first = self.commit() + 1;
        if first > self.log().last() || self.log().bytes_after(first - 1) > FIRST_APPEND_BYTES {
            return;
        }
        let is_append = |it: &mut raft::eraftpb::Message| it.msg_type == MessageType::MsgAppend;
        let followers = Vec::from_iter(self.0.msgs.extract_if(.., is_append).map(|it| it.to));
        self.0.max_msg_size = MAX_APPEND_BYTES as u64;
        for follower in followers {
            let progress = self.progress(server_id(follower));
            progress.next_idx = first;
            progress.resume();
            self.0.send_append(follower);
        }
        self.0.max_msg_size = PROBE_BYTES as u64;
    }

    /// Whether the log may hold a change of membership that has yet to be applied.
    pub fn has_pending_membership(&self) -> bool {
        self.0.has_pending_conf()
    }

    pub fn send_heartbeats(&mut self) {
        self.0.ping();
    }

    /// The next entry for `member`, unless `raft` is still finding out where its log ends.
    pub fn streams_from(&self, member: ServerId) -> Option<Index> {
        let progress = self.0.prs().get(raft_id(member))?;
        (progress.state == ProgressState::Replicate).then_some(progress.next_idx)
    }

    /// Sends `member` what it lacks, until that comes to `budget` bytes or its window is full. Returns the last entry
    /// that it has now been sent, and how many bytes this added.
    pub fn send_entries(&mut self, member: ServerId, budget: usize) -> (Index, usize) {
        let (mut next, mut unsent_at_first, mut sent) = (0, None, 0);
        while let Some(progress) = self.0.prs().get(raft_id(member))
            && mem::replace(&mut next, progress.next_idx) < next
        {
            let unsent = self.log().bytes_after(next - 1);
            sent = *unsent_at_first.get_or_insert(unsent) - unsent;
            let in_flight = (self.log().bytes_after(progress.matched)).saturating_sub(unsent);
            let is_full = progress.state == ProgressState::Replicate
                && in_flight >= MAX_BYTES_IN_FLIGHT
                && progress.ins.count() >= MAX_BYTES_IN_FLIGHT / MAX_APPEND_BYTES;
            if sent >= budget || next > self.log().last() || is_full {
                break;
            }
            self.0.max_msg_size = (budget - sent).min(MAX_APPEND_BYTES) as u64;
            self.0.send_append(raft_id(member));
        }
        self.0.max_msg_size = PROBE_BYTES as u64;
        (next.saturating_sub(1), sent)
    }

    /// Counts `member`'s disk towards a commit. `raft` would now send it all that it lacks, so it is shown no entries.
    pub fn ack(&mut self, member: ServerId, through: Index) {
        self.0.mut_store().withholds_entries = true;
        self.step(member, self.term(), Body::Appended { through }, Vec::new());
        self.0.mut_store().withholds_entries = false;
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
