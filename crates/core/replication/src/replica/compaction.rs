//! Trading the log for checkpoints: our own, and those fetched from a peer.

use super::Replica;
use crate::adapter::RaftNode;
use crate::memory_log::MemoryLog;
use crate::{Checkpointed, Discard, Index};

/// How much of the log under its checkpoint a leader keeps for followers that are behind.
const MAX_RETAINED_BYTES: usize = 96 << 20;

impl Replica {
    /// `saved` came from [`Self::checkpoint`] and is now durable, so the log under it can go.
    pub fn compact(&mut self, saved: &Checkpointed) {
        assert!(
            saved.index <= self.applied.index,
            "a fetched checkpoint must be installed"
        );
        if saved.index > self.checkpointed {
            self.discard_through(saved.index);
            self.forget_entries();
        }
    }

    /// Jumps to a peer's checkpoint, which is already durable here. If we have applied as much
    /// already, nothing changes and this returns false.
    pub fn install(&mut self, fetched: &Checkpointed) -> bool {
        if fetched.index <= self.applied.index {
            return false;
        }
        // Entries beyond the checkpoint stay if they follow from it: we may have acked them.
        let log = MemoryLog::after(
            fetched,
            self.log().entries_after(fetched.index - 1).cloned(),
        );
        let persisted = self.persisted().clamp(fetched.index, log.last());
        self.discard_through(fetched.index);
        self.durability.is_restarting = true;
        if self.durability.written.min(log.last()) <= fetched.index {
            // The disk has nothing beyond the checkpoint that is worth keeping.
            self.durability.rewind_to(fetched.index);
            self.durability.written = fetched.index;
            self.durability.discard = Some(Discard::All);
        }
        self.raft = RaftNode::new(self.setup.me, log, fetched, self.hard_state());
        self.raft.set_persisted(persisted);
        self.applied = fetched.clone();
        self.notice_mark();
        self.collect();
        true
    }

    fn discard_through(&mut self, index: Index) {
        self.checkpointed = index;
        if self.durability.discard != Some(Discard::All) {
            self.durability.discard = Some(Discard::Through(index));
        }
    }

    /// Frees the entries that our checkpoint covers and that no live follower still needs. One
    /// that is fetching pins them all, or it could come back to find the log gone again.
    pub(super) fn forget_entries(&mut self) {
        let log = self.log();
        let limit = self.checkpointed.min(self.durability.written);
        if limit <= log.base() {
            return;
        }
        let followers = self
            .leadership
            .iter()
            .flat_map(|leadership| leadership.followers.values());
        let needed_after = followers
            .filter(|it| it.is_live())
            .map(|it| it.acked)
            .min()
            .unwrap_or(limit);
        let fits =
            |&index: &Index| log.bytes_after(index) - log.bytes_after(limit) <= MAX_RETAINED_BYTES;
        let through = (needed_after.max(log.base())..limit)
            .find(fits)
            .unwrap_or(limit);
        self.raft.forget_entries_through(through);
    }
}
