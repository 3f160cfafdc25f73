//! Committed entries, in order: the application's are handed out, and ours take effect here.

use std::ops::RangeInclusive;

use bytes::Bytes;
use directory::{Milestone, ServerId};

use super::Replica;
use crate::absence::AWAY;
use crate::command::{Command, OnDisk};
use crate::lineage::{MARKS_KEPT, RecoveryMark};
use crate::membership::Membership;
use crate::{Checkpointed, Incarnation, Index};

impl Replica {
    /// The application's next committed entry. Call it every turn until it gives `None`, because
    /// recovery and membership also advance only here.
    ///
    /// It does not wait for our own disk: three others may have the entry first.
    pub fn next_committed(&mut self) -> Option<(Index, Bytes)> {
        while self.applied.index < self.commit() {
            let entry = self
                .log()
                .get(self.applied.index + 1)
                .expect("unapplied entries are never forgotten");
            let command =
                Command::parse(entry).expect("entries are checked on their way into the log");
            (self.applied.index, self.applied.entry_term) = (entry.index, entry.term);
            self.raft.set_applied(self.applied.index);
            match command {
                Command::Nothing => {}
                Command::Application(data) => return Some((self.applied.index, data)),
                Command::MarkRecovered(server, incarnation, disk) => {
                    let index = self.applied.index;
                    let mark = RecoveryMark { index, incarnation };
                    if disk == OnDisk::New {
                        self.applied.joins.insert(server, mark);
                    }
                    let marks = self.applied.marks.entry(server).or_default();
                    // However often one run comes and goes, that must not push out the mark of another.
                    let is_outdated =
                        |it: &&RecoveryMark| [AWAY, incarnation].contains(&it.incarnation);
                    let outdated = marks.iter().take_while(is_outdated).count();
                    marks.splice(..outdated, [mark]);
                    marks.truncate(MARKS_KEPT + usize::from(incarnation == AWAY));
                    if incarnation == AWAY {
                        self.on_marked_away();
                    }
                    self.notice_mark();
                    self.count_acks();
                }
                Command::Reconfigure(membership) => self.apply_membership(membership),
            }
        }
        None
    }

    pub fn applied(&self) -> Index {
        self.applied.index
    }

    /// Whether it has ever taken an entry or a checkpoint, applied or not.
    pub fn has_entries(&self) -> bool {
        self.applied.index > 0 || self.log().last() > 0
    }

    /// What the log holds beyond the last applied entry, committed or not.
    pub fn unapplied_proposals(&self) -> impl Iterator<Item = &Bytes> {
        self.proposals_in(self.applied.index + 1..=Index::MAX)
    }

    /// As far as the log holds them.
    pub fn proposals_in(&self, indices: RangeInclusive<Index>) -> impl Iterator<Item = &Bytes> {
        let entries = self.log().entries_after(indices.start().saturating_sub(1));
        (entries.take_while(move |it| it.index <= *indices.end())).filter_map(crate::proposal_in)
    }

    /// The part of the log that no checkpoint here covers.
    pub fn uncovered_log(&self) -> crate::SavedLog {
        crate::SavedLog {
            hard_state: self.hard_state(),
            entries: self
                .log()
                .entries_after(self.checkpointed)
                .cloned()
                .collect(),
        }
    }

    /// Whether the log holds it, or begins just after it.
    pub fn has_entry(&self, Milestone { term, index }: Milestone) -> bool {
        self.log().id_at(index).is_some_and(|it| it.term == term)
    }

    /// Takes a peer's word that this entry is committed. That counts only if our log has the same entry.
    pub fn commit_if_held(&mut self, entry: Milestone) {
        // The library gives term 0 for an entry that the log lacks, and would take that for a match.
        if self.leadership.is_none() && entry.term > 0 {
            self.raft.commit_if_held(entry);
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.setup.incarnation
    }

    /// The life of a member that we are in touch with.
    pub fn incarnation_of(&self, server: ServerId) -> Option<Incarnation> {
        match self.peers.get(&server) {
            Some(peer) => self
                .applied
                .membership
                .has_member(server)
                .then_some(peer.incarnation),
            None => (server == self.setup.me).then_some(self.setup.incarnation),
        }
    }

    /// Our state at [`Self::applied`]. Straight after [`Self::next_committed`], that is the entry
    /// that it returned.
    pub fn checkpoint(&self) -> Checkpointed {
        Checkpointed {
            replica_term: self.raft.term(),
            ..self.applied.clone()
        }
    }

    fn apply_membership(&mut self, next: Membership) {
        // It counts even if it is passed over, since the log counted it on arrival.
        self.applied.generation += 1;
        // Only a stolen leader proposes such a change, and every replica passes over it alike.
        if !self.applied.membership.may_become(&next) {
            return;
        }
        self.raft.apply_membership(&self.applied.membership, &next);
        self.applied
            .marks
            .retain(|&server, _| next.has_member(server));
        self.applied
            .joins
            .retain(|&server, _| next.has_member(server));
        self.applied.membership = next;
        self.collect();
        if let Some(leadership) = &mut self.leadership {
            leadership
                .followers
                .retain(|&server, _| self.applied.membership.has_member(server));
            if self.applied.membership.has_voter(self.setup.me) {
                self.count_acks();
            } else {
                self.stand_down();
            }
        }
    }
}
