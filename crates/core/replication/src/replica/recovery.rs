//! How a replica comes to be recovered: by an entry that marks it, or by bootstrapping the log.

use directory::ServerId;

use super::Replica;
use crate::absence::AWAY;
use crate::command::{Command, OnDisk};
use crate::lineage::{Lineage, RecoveryMark};
use crate::quorum::RecoveryState;
use crate::{Incarnation, Index};

impl Replica {
    /// Our incarnation, if nothing that we hold or have heard shows that the log has begun.
    ///
    /// A restored log begins after a [checkpoint](crate::Checkpointed::first), which the roster names and we must have.
    pub fn untouched_incarnation(&self) -> Option<Incarnation> {
        let start = self.roster.settled_at;
        let is_untouched = !self.has_joined()
            && start.generation == 0
            && (self.raft.term(), self.log().last()) == (start.term, start.index);
        is_untouched.then_some(self.setup.incarnation)
    }

    /// Marks this replica recovered from outside the log, which is the only way for a log to begin. It does
    /// nothing unless our incarnation is one of `initial_voters`.
    ///
    /// The caller must know that the log had not begun when [`Self::untouched_incarnation`] gave them. Such a
    /// replica has forgotten nothing, however late this call comes and however often it is repeated.
    pub fn bootstrap(&mut self, initial_voters: &[Incarnation]) -> bool {
        let is_named = initial_voters.contains(&self.setup.incarnation);
        if is_named && self.marked_at.is_none() {
            self.marked_at = Some(0);
            if self.log().last() == self.applied.index {
                self.raft.set_election_timer(0);
            }
        }
        is_named
    }

    /// Recovery waits for the disk too. Until then one more crash would undo the repair, and an
    /// operator who saw us recovered might already have replaced the next disk.
    pub fn recovery(&self) -> RecoveryState {
        if self.is_an_unproven_copy() || !self.had_joined && !self.durability.synced_joined {
            RecoveryState::Blank
        } else if self.has_saved_mark() {
            RecoveryState::Recovered
        } else {
            RecoveryState::Recovering
        }
    }

    pub fn is_recovered(&self) -> bool {
        self.recovery() == RecoveryState::Recovered
    }

    fn has_saved_mark(&self) -> bool {
        self.marked_at
            .is_some_and(|index| index <= self.persisted())
            && self.durability.synced_joined_at == self.joined_at
    }

    /// A copy may lack anything that its server has promised since, so it counts as blank. Say so before
    /// [`Self::resume`], whose proof may show that it lacks nothing.
    pub fn note_is_a_copy(&mut self) {
        self.is_a_copy = self.had_joined;
    }

    /// While this holds, the caller must go on remembering that the disk is a copy.
    pub fn is_an_unproven_copy(&self) -> bool {
        self.is_a_copy && !self.has_saved_mark()
    }

    /// The mark on which our claim to be recovered rests, if we make one. Bootstrapping counts as one at index 0.
    pub(super) fn latest_mark(&self) -> RecoveryMark {
        let incarnation = self.setup.incarnation;
        let root = self.lineage.map(|lineage| lineage.root());
        root.filter(|root| root.incarnation == incarnation)
            .unwrap_or(RecoveryMark {
                index: self.marked_at.unwrap_or(0),
                incarnation,
            })
    }

    /// What the hard state should say. It is written with or after the entries that make it true.
    pub(super) fn has_joined(&self) -> bool {
        self.had_joined || self.marked_at.is_some()
    }

    /// Called whenever we may have applied or synced an entry that marks us.
    pub(super) fn notice_mark(&mut self) {
        let mut marks = self.applied.marks.get(&self.setup.me).into_iter().flatten();
        let Some(&mark) = marks.find(|it| it.incarnation == self.setup.incarnation) else {
            return;
        };
        self.marked_at.get_or_insert(mark.index);
        let join = self.applied.joins.get(&self.setup.me);
        if let Some(join) = join.filter(|it| it.incarnation == self.setup.incarnation) {
            self.joined_at = join.index;
        }
        if self.is_recovered() && mark.index <= self.persisted() {
            self.lineage = Some(Lineage::of(mark));
        }
    }

    /// Our log's marks for `server`, newest first, committed or not.
    pub(super) fn all_marks_for(&self, server: ServerId) -> impl Iterator<Item = RecoveryMark> {
        let applied = self.applied.marks.get(&server).into_iter().flatten();
        let unapplied = self.unapplied_marks(server).map(|(mark, _)| mark);
        unapplied.chain(applied.copied())
    }

    /// Those of them that name an incarnation.
    pub(super) fn marks_for(&self, server: ServerId) -> impl Iterator<Item = RecoveryMark> {
        self.all_marks_for(server)
            .filter(|mark| mark.incarnation != AWAY)
    }

    /// Those of them that are for a new disk.
    pub(super) fn joins_of(&self, server: ServerId) -> impl Iterator<Item = RecoveryMark> {
        self.unapplied_marks(server)
            .filter_map(|(mark, disk)| (disk == OnDisk::New).then_some(mark))
            .chain(self.applied.joins.get(&server).copied())
    }

    /// Whether `server` has joined on another disk since it joined on the one that `incarnation` has.
    pub(super) fn is_on_a_former_disk(
        &self,
        server: ServerId,
        incarnation: Incarnation,
        joined_at: Index,
    ) -> bool {
        let join = RecoveryMark {
            index: joined_at,
            incarnation,
        };
        join.is_replaced(self.joins_of(server))
    }

    fn unapplied_marks(&self, server: ServerId) -> impl Iterator<Item = (RecoveryMark, OnDisk)> {
        (self.applied.index + 1..=self.log().last())
            .rev()
            .filter_map(move |index| match Command::parse(self.log().get(index)?)? {
                Command::MarkRecovered(named, incarnation, disk) if named == server => {
                    Some((RecoveryMark { index, incarnation }, disk))
                }
                _ => None,
            })
    }
}
