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
//! machines of two that saved it. That holds of one that has rebooted, if the log has no mark for it since. Any other
//! must pledge to help no log that lacks the entry (`pledge.rs`), and is likewise asked only after the others' acks.
//! See `journal/bug-806-one-full-disk-stopped-shards-after-a-power-cut.md`.

use directory::ServerId;

use super::Replica;
use super::leadership::Follower;
use crate::Index;
use crate::message::Body;
use crate::quorum::{Claim, RecoveryState};

impl Replica {
    /// Call it before each tick.
    pub fn note_full_disks(&mut self, servers: impl IntoIterator<Item = ServerId>) {
        self.full_disks = Vec::from_iter(servers);
    }

    /// Whether we lead, and can commit with `server` as a witness that needs no pledge. It is then not marked, and should
    /// be sent no entries.
    pub fn needs_only_the_word_of(&self, server: ServerId) -> bool {
        let Some(leadership) = self
            .leadership
            .as_ref()
            .filter(|_| self.needs_no_pledge(server))
        else {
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
        self.reached_beside_witnesses(|it| self.needs_no_pledge(it).then_some(1), claim_of) > 0
    }

    /// What lacks only the witnesses' word to be committed.
    pub(super) fn awaiting_witnesses(&self) -> Index {
        self.committed_if(|_, _| Index::MAX)
    }

    /// How far the log is committed with the help of witnesses.
    pub(super) fn witnessed(&self) -> Index {
        self.committed_if(|server, it| match self.needs_no_pledge(server) {
            true => it.testimony.through,
            false => it.pledged,
        })
    }

    /// `saved` is what [`Self::awaiting_witnesses`] gave.
    pub(super) fn ask_for_pledges(&mut self, saved: Index) {
        let term = self.term();
        if saved <= self.commit() || self.log().id_at(saved).is_none_or(|it| it.term != term) {
            return;
        }
        let is_awaited = |(server, it): &(ServerId, &Follower)| {
            it.acked.max(it.pledged) < saved && !self.needs_no_pledge(*server)
        };
        for server in Vec::from_iter(self.witnesses().filter(is_awaited).map(|it| it.0)) {
            self.send(
                server,
                term,
                Body::PledgeRequest { through: saved },
                Vec::new(),
            );
        }
    }

    /// Three must save, so of several full voters the furthest ahead may have to count by their acks.
    fn committed_if(&self, word_of: impl Fn(ServerId, &Follower) -> Index) -> Index {
        let mut witnesses = Vec::from_iter(self.witnesses());
        witnesses.sort_by_key(|(_, it)| it.acked);
        let with_the_first = |count| {
            let word_of = |voter| {
                let (_, it) = witnesses[..count].iter().find(|it| it.0 == voter)?;
                Some(word_of(voter, it))
            };
            self.reached_beside_witnesses(word_of, |voter| self.saved_by(voter))
        };
        (1..=witnesses.len()).map(with_the_first).max().unwrap_or(0)
    }

    /// An unsafe recovery goes on with under three copies, so every voter that is left must save.
    fn witnesses(&self) -> impl Iterator<Item = (ServerId, &Follower)> {
        self.full_disks.iter().filter_map(|&server| {
            let follower = self.leadership.as_ref()?.followers.get(&server)?;
            let may_be_one = !self.is_short() || self.needs_no_pledge(server);
            (may_be_one && self.applied.membership.has_voter(server)).then_some((server, follower))
        })
    }

    /// Whether `server` is a witness that no older log could count as recovered.
    pub(super) fn needs_no_pledge(&self, server: ServerId) -> bool {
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
            && !self.is_short()
    }

    /// A barred voter's copy is not one of the three either, since later quorums may do without it.
    fn reached_beside_witnesses(
        &self,
        word_of: impl Fn(ServerId) -> Option<u64>,
        claim_of: impl Fn(ServerId) -> Claim,
    ) -> u64 {
        self.reached(|voter| {
            let (word, claim) = (word_of(voter), claim_of(voter));
            match word.is_some() || self.is_barred(voter, 0) {
                true => Claim {
                    reached: word.unwrap_or(claim.reached),
                    recovery: RecoveryState::Blank,
                },
                false => claim,
            }
        })
    }
}
