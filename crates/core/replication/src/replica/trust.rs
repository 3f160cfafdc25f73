//! How a replica comes to be trusted: by an entry that vouches for it, or by founding the log.

use directory::ServerId;

use super::Replica;
use crate::Incarnation;
use crate::command::Command;
use crate::lineage::{Lineage, Vouch};
use crate::quorum::Trust;

impl Replica {
    /// Our incarnation, if nothing that we hold or have heard shows that the log has begun.
    pub fn as_founder(&self) -> Option<Incarnation> {
        let is_untouched = !self.has_joined() && self.raft.term == 0 && self.log().last() == 0;
        is_untouched.then_some(self.setup.incarnation)
    }

    /// Vouches for this replica from outside the log, which is the only way for a log to begin. It does
    /// nothing unless our incarnation is one of `founders`.
    ///
    /// The caller must know that the log had not begun when [`Self::as_founder`] gave them. Such a
    /// replica has forgotten nothing, however late this call comes and however often it is repeated.
    pub fn found(&mut self, founders: &[Incarnation]) -> bool {
        let is_named = founders.contains(&self.setup.incarnation);
        if is_named && self.vouched_at.is_none() {
            self.vouched_at = Some(0);
            if self.log().last() == 0 {
                self.raft.election_elapsed = 0;
            }
        }
        is_named
    }

    /// Trust waits for the disk too. Until then one more crash would undo the repair, and an
    /// operator who saw us trusted might already have replaced the next disk.
    pub fn trust(&self) -> Trust {
        if !self.had_joined && !self.durability.synced_joined {
            Trust::Blank
        } else if self
            .vouched_at
            .is_some_and(|index| index <= self.persisted())
        {
            Trust::Trusted
        } else {
            Trust::Doubtful
        }
    }

    pub fn is_trusted(&self) -> bool {
        self.trust() == Trust::Trusted
    }

    /// What the hard state should say. It is written with or after the entries that make it true.
    pub(super) fn has_joined(&self) -> bool {
        self.had_joined || self.vouched_at.is_some()
    }

    /// Called whenever we may have applied or synced an entry that vouches for us.
    pub(super) fn notice_vouch(&mut self) {
        let mut vouches = self
            .applied
            .vouched
            .get(&self.setup.me)
            .into_iter()
            .flatten();
        let Some(&vouch) = vouches.find(|it| it.incarnation == self.setup.incarnation) else {
            return;
        };
        self.vouched_at.get_or_insert(vouch.index);
        if self.is_trusted() && vouch.index <= self.persisted() {
            self.lineage = Some(Lineage::of(vouch));
        }
    }

    /// Our log's vouches for `server`, newest first, committed or not.
    pub(super) fn vouches_for(&self, server: ServerId) -> impl Iterator<Item = Vouch> {
        let unapplied = (self.applied.index + 1..=self.log().last())
            .rev()
            .filter_map(move |index| match Command::parse(self.log().get(index)?)? {
                Command::Vouch(named, incarnation) if named == server => {
                    Some(Vouch { index, incarnation })
                }
                _ => None,
            });
        unapplied.chain(
            self.applied
                .vouched
                .get(&server)
                .into_iter()
                .flatten()
                .copied(),
        )
    }
}
