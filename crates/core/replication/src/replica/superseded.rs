//! Keeps out a log that the group has moved on from.
//!
//! The quorum rule already stops former voters from electing anyone, as long as their disks remember the move
//! or admit to having forgotten. This guard assumes nothing about their disks. A log's *generation* counts its
//! changes of membership. Whoever knows of a later one, from its own log or from the directory, will not vote
//! for or follow an earlier one, and says so. A replica that hears of one stops leading, and so stops answering.

use std::collections::BTreeSet;

use directory::{Candidacy, LogPosition, ServerId};

use super::Replica;
use crate::Checkpointed;
use crate::adapter::Role;
use crate::command::Command;
use crate::memory_log::EntryId;
use crate::message::{Body, Header};
use crate::quorum::RecoveryState;

/// How long a peer's word keeps us from leading. It lapses, since that peer may have been a stolen server.
const REBUFF_TICKS: u32 = 600;

/// What peers have shown to be wrong with our log.
#[derive(Default)]
pub(super) struct Rebuffs {
    /// The latest generation that one has applied, and the ticks for which we still believe it.
    generation: (u32, u32),
    /// A leader has another entry where we have a committed one.
    is_contradicted: bool,
}

impl Rebuffs {
    pub fn tick(&mut self) {
        let (generation, ticks) = self.generation;
        self.generation = ticks
            .checked_sub(1)
            .map_or((0, 0), |ticks| (generation, ticks));
    }
}

impl Replica {
    /// Whether our log has all that we were told the group has committed, and we are still among its holders.
    pub(super) fn could_lead(&self) -> bool {
        let (generation, holders) = (self.log().generation(), &self.roster.holders);
        position(generation, self.last_entry()) >= self.roster.settled_at
            // A group that is short promises nothing, and campaigns so that `status` can say who objects.
            && (generation >= self.rebuffs.generation.0 || self.is_short())
            && (holders.is_empty() || holders.contains(&self.setup.me))
            && !self.rebuffs.is_contradicted
            && !self.is_short_of_our_pledge(self.last_entry())
    }

    /// Every empty disk of a restored group is given the log's first checkpoint, however long ago that was made.
    pub(super) fn has_only_a_restores_start(&self) -> bool {
        let end = position(self.log().generation(), self.last_entry());
        end == self.roster.settled_at
            && (end.generation == 0 && end.index > 0)
            && self.recovery() == RecoveryState::Blank
    }

    /// For an operator who is about to accept the loss of the other replicas.
    pub fn candidacy(&self) -> Candidacy {
        let end = position(self.log().generation(), self.last_entry());
        if self.raft.role() == Role::Leader {
            Candidacy::Moot
        } else if end < self.roster.settled_at || self.has_only_a_restores_start() {
            Candidacy::Behind
        } else if self.raft.is_voter() {
            Candidacy::Stands(end)
        } else {
            Candidacy::NotAVoter
        }
    }

    /// Each set of voters from which it needs a quorum, or will once it has applied all its log.
    pub fn electorates(&self) -> BTreeSet<BTreeSet<ServerId>> {
        let mut sets = BTreeSet::from_iter(self.applied.membership.halves().cloned());
        for index in self.applied.index + 1..=self.log().last() {
            if let Some(Command::Reconfigure(next)) = self.log().get(index).and_then(Command::parse)
            {
                sets.extend(next.halves().cloned());
            }
        }
        sets
    }

    pub(super) fn stand_down_if_superseded(&mut self) {
        if self.raft.role() != Role::Follower && !self.could_lead() {
            self.stand_down();
        }
    }

    /// Whether a message claims or seeks the lead for a log that lacks something committed.
    pub(super) fn turns_away(&mut self, from: ServerId, header: &Header) -> bool {
        let (settled_at, generation) = (self.roster.settled_at, self.applied.generation);
        let is_behind = match header.body {
            Body::VoteRequest { last, .. } => position(header.generation, last) < settled_at,
            // Our own term may be too old to show that this leader has been deposed.
            Body::Append { .. } | Body::Heartbeat { .. } | Body::Offer { .. } | Body::TakeOver => {
                header.generation < settled_at.generation || header.term < settled_at.term
            }
            _ => return false,
        };
        // The directory hears of a move only when all its history has followed, which may be hours later.
        if header.generation < generation {
            self.send(from, 0, Body::Superseded { generation }, Vec::new());
        }
        is_behind || header.generation < generation
    }

    /// A rightful leader holds every committed entry, so this never deposes one.
    pub(super) fn on_superseded(&mut self, generation: u32) {
        if generation > self.log().generation() && generation >= self.rebuffs.generation.0 {
            self.rebuffs.generation = (generation, REBUFF_TICKS);
            self.stand_down_if_superseded();
        }
    }

    /// Compares our committed entries with one of a leader whose log holds a move that ours lacks. `raft` takes it
    /// on trust that they agree.
    pub(super) fn notices_fork(&mut self, header: &Header, theirs: EntryId) -> bool {
        let is_comparable = header.term >= self.raft.term()
            && header.generation > self.log().generation()
            && theirs.index <= self.commit();
        if is_comparable
            && self
                .log()
                .id_at(theirs.index)
                .is_some_and(|ours| ours != theirs)
        {
            self.rebuffs.is_contradicted = true;
            self.stand_down();
        }
        self.rebuffs.is_contradicted
    }

    /// Whether we hold entries that only revived former voters can have made. Raft cannot take back what we
    /// committed with them, so we fall silent.
    ///
    /// Nothing is deleted or saved on this evidence, since a stolen server can forge it.
    pub fn has_forked(&self) -> bool {
        let (settled_at, last) = (self.roster.settled_at, self.last_entry());
        let is_past = self.commit() >= settled_at.index
            || (last.term, last.index) >= (settled_at.term, settled_at.index);
        self.rebuffs.is_contradicted || is_past && self.log().generation() < settled_at.generation
    }

    /// Whether a peer's checkpoint has got past a move that it does not hold, and so must not be installed.
    pub fn is_of_a_fork(&self, fetched: &Checkpointed) -> bool {
        let lacks = |known: LogPosition| {
            fetched.index >= known.index && fetched.generation < known.generation
        };
        lacks(self.position()) || lacks(self.roster.settled_at)
    }
}

fn position(generation: u32, EntryId { term, index }: EntryId) -> LogPosition {
    LogPosition {
        generation,
        term,
        index,
    }
}
