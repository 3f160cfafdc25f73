//! Commits that need every voter, when some have no room to save anything.
//!
//! Rebooted replicas may have forgotten electing a later leader, so a leader needs word from every voter that there is
//! none. It does not need five copies. So a voter with a full disk is a *witness*: its answer to a heartbeat stands for its
//! ack. It then counts as blank, so three others must have saved the entry.
//!
//! The heartbeat must be sent after their acks. Otherwise the witness could answer, and then be elected by two voters
//! that go back to old disks and ack.
//!
//! A witness must be unable to count as recovered without the entry. Otherwise it could make a quorum with the former
//! machines of two that saved it. So it has rebooted, and the log has no mark for it since.
//! See `journal/bug-806-one-full-disk-stopped-shards-after-a-power-cut.md`.

use directory::ServerId;

use super::Replica;
use super::leadership::Follower;
use super::testimony::Testimony;
use crate::Index;
use crate::quorum::{Claim, RecoveryState};

impl Replica {
    /// Call it before each tick.
    pub fn note_full_disks(&mut self, servers: impl IntoIterator<Item = ServerId>) {
        self.full_disks = Vec::from_iter(servers);
    }

    /// Whether we lead, and can commit with `server` as a witness. It is then not marked, and should be sent no entries.
    pub fn needs_only_the_word_of(&self, server: ServerId) -> bool {
        let Some(leadership) = self.leadership.as_ref().filter(|_| self.is_witness(server)) else {
            return false;
        };
        // The first to answer after a power cut may be the one with no room, so the rest are expected.
        let claim_of = |voter| Claim {
            reached: 1,
            recovery: match leadership.followers.get(&voter) {
                Some(follower) => follower.weight,
                None if voter == self.setup.me => self.own_weight(),
                None => RecoveryState::Recovering,
            },
        };
        self.reached_beside_witnesses(claim_of) > 0
    }

    /// What lacks only the witnesses' word to be committed.
    pub(super) fn awaiting_witnesses(&self) -> Index {
        self.committed_if(|_| Index::MAX)
    }

    /// How far the log is committed with the help of witnesses.
    pub(super) fn witnessed(&self) -> Index {
        self.committed_if(|it| it.through)
    }

    fn committed_if(&self, word_of: impl Fn(&Testimony) -> Index) -> Index {
        let Some(leadership) = (self.leadership.as_ref()).filter(|_| !self.full_disks.is_empty())
        else {
            return 0;
        };
        self.reached_beside_witnesses(|voter| match leadership.followers.get(&voter) {
            Some(follower) if self.is_witness(voter) => Claim {
                reached: word_of(&follower.testimony),
                ..self.saved_by(voter)
            },
            _ => self.saved_by(voter),
        })
    }

    /// An unsafe recovery goes on with under three copies, so every voter that is left must save.
    pub(super) fn is_witness(&self, server: ServerId) -> bool {
        let is_unmarked = |it: &Follower| {
            let incarnation = self.peers[&server].incarnation;
            it.weight == RecoveryState::Recovering
                && !it.has_resumed
                && self
                    .marks_for(server)
                    .all(|mark| mark.incarnation != incarnation)
        };
        self.full_disks.contains(&server)
            && (self.leadership.as_ref())
                .and_then(|it| it.followers.get(&server))
                .is_some_and(is_unmarked)
            && !self.is_barred(server, 0)
            && !self
                .applied
                .membership
                .halves()
                .any(|it| self.roster.leaves_short(it))
    }

    /// A barred voter's copy is not one of the three either, since later quorums may do without it.
    fn reached_beside_witnesses(&self, claim_of: impl Fn(ServerId) -> Claim) -> u64 {
        self.reached(|voter| {
            let mut claim = claim_of(voter);
            if self.is_witness(voter) || self.is_barred(voter, 0) {
                claim.recovery = RecoveryState::Blank;
            }
            claim
        })
    }
}
