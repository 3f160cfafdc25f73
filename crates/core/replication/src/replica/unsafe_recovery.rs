//! Going on with fewer than three voters, once an operator has accepted that entries may be lost.
//!
//! The one or two that are left then make a quorum, which is enough to commit a move to new servers.
//! The caller must promise nothing on the strength of it: see [`Replica::is_short`].
//!
//! What the lost voters alone committed is gone. But no replica that is left may have committed
//! anything that the next leader lacks, or the two would differ for ever. Majorities no longer see to
//! that, so such a leader needs the vote of every holder, and must have what each has committed.

use directory::ServerId;

use super::Replica;
use crate::memory_log::EntryId;

impl Replica {
    /// Whether fewer than three voters are left, so that a commit no longer means three copies.
    pub fn is_short(&self) -> bool {
        self.applied
            .membership
            .halves()
            .any(|half| self.roster.leaves_short(half))
    }

    /// The holders that are not voters, but must agree to the leader of a group that is short. One may
    /// have been added, and sent more than we have, by the voters that are lost.
    pub(super) fn nonvoting_holders(&self) -> Vec<ServerId> {
        if !self.is_short() {
            return Vec::new();
        }
        let left = self
            .roster
            .holders
            .difference(&self.roster.removed)
            .copied();
        left.filter(|&holder| holder != self.setup.me && !self.applied.membership.has_voter(holder))
            .collect()
    }

    /// The voters whose part we must play to `raft`, which counts to three whatever happens.
    pub(super) fn abandoned_voters(&self) -> Vec<ServerId> {
        if !self.is_short() {
            return Vec::new();
        }
        self.roster
            .abandoned
            .iter()
            .copied()
            .filter(|&id| self.applied.membership.has_voter(id))
            .collect()
    }

    /// Whether to lead would be to replace an entry that another replica has `committed`.
    pub(super) fn would_overrule(&self, committed: EntryId) -> bool {
        committed.index >= self.log().base() && self.log().id_at(committed.index) != Some(committed)
    }
}
