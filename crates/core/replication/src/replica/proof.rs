//! Restarts that need no recovery.
//!
//! A restarted replica must recover because the disk may have been swapped. But memory that outlives the process and
//! dies with the machine can say what was last synced. A replica whose log still holds that has forgotten
//! nothing that it promised, and counts in quorums at once. It is marked recovered afresh all the same, so
//! that a copy of the proof is of no use later.
//!
//! A disk that is behind the proof has forgotten something, and its replica starts blank.
//!
//! No vote is noted, since a replica never votes in the term that it wakes up in.

use directory::ServerId;
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::Index;
use crate::lineage::{Lineage, RecoveryMark};
use crate::memory_log::EntryId;
use crate::message::Header;
use crate::quorum::RecoveryState;

/// All that a replica may have promised. An entry's index and term name the whole log up to it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proof {
    lineage: Lineage,
    term: u64,
    last: EntryId,
}

impl Replica {
    /// It must replace the last one, even with `None`, before anything from this turn leaves the server.
    /// It must never be kept where it could be rolled back together with the disk.
    pub fn proof(&self) -> Option<Proof> {
        if !self.durability.has_synced {
            // We have yet to promise anything, or to save that the proof has made us blank.
            return self.inherited.map(|proof| Proof {
                lineage: self.lineage.unwrap_or(proof.lineage),
                ..proof
            });
        }
        let lineage = self.lineage?;
        let last = self.log().id_at(self.persisted().max(self.log().base()))?;
        (!self.is_short_of_our_pledge(last)).then_some(Proof {
            lineage,
            term: self.durability.synced_term,
            last,
        })
    }

    /// Takes up where the last process left off, if the disk is as `proof` says. Call it before any input.
    pub fn resume(&mut self, proof: Proof) {
        let Proof {
            lineage,
            term,
            last,
        } = proof;
        let holds_last =
            last.index < self.log().base() || self.log().id_at(last.index) == Some(last);
        // A disk that lacks that entry but has gone further may have seen it overruled, which is no damage.
        let ours = self.last_entry();
        let is_behind = (self.raft.term(), ours.term, ours.index) < (term, last.term, last.index);
        if is_behind {
            (self.had_joined, self.inherited) = (false, Some(proof));
        } else if self.had_joined && holds_last {
            self.is_a_copy = false;
            (self.lineage, self.inherited) = (
                Some(lineage.continued_by(self.setup.incarnation)),
                Some(proof),
            );
        }
    }

    /// What we claim in place of recovery, until we have been marked recovered.
    pub(super) fn resumed_lineage(&self) -> Option<Lineage> {
        self.lineage.filter(|_| !self.is_recovered())
    }

    /// What a peer counts for in a quorum of ours, given what it says of itself.
    pub(super) fn weigh(&self, server: ServerId, header: &Header) -> RecoveryState {
        let mark = RecoveryMark {
            index: header.marked_at,
            incarnation: header.from,
        };
        self.weigh_claim(
            server,
            header.recovery,
            mark,
            header.joined_at,
            header.resumed,
        )
    }

    pub(super) fn own_weight(&self) -> RecoveryState {
        match &self.leadership {
            // This spares a search of the log for each ack. No mark of ours can replace us.
            Some(leadership) if leadership.is_recovered => RecoveryState::Recovered,
            _ => self.weigh_claim(
                self.setup.me,
                self.recovery(),
                self.latest_mark(),
                self.durability.synced_joined_at,
                self.resumed_lineage(),
            ),
        }
    }

    fn weigh_claim(
        &self,
        server: ServerId,
        recovery: RecoveryState,
        mark: RecoveryMark,
        joined_at: Index,
        resumed: Option<Lineage>,
    ) -> RecoveryState {
        let marks = || self.marks_for(server);
        let weight = match recovery {
            _ if self.is_on_a_former_disk(server, mark.incarnation, joined_at) => {
                RecoveryState::Blank
            }
            // Its server has made promises since, of which it knows nothing.
            RecoveryState::Recovered if mark.is_replaced(marks()) => RecoveryState::Blank,
            _ if resumed.is_some_and(|it| it.is_unbroken(marks())) => RecoveryState::Recovered,
            _ => recovery,
        };
        let marked_at = resumed.map_or(mark.index, |it| it.root().index);
        if self.is_barred(server, marked_at) {
            weight.min(RecoveryState::Recovering)
        } else {
            weight
        }
    }
}
