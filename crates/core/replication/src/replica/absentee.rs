//! When a leader marks a voter away, and what that does to its quorums. `absence.rs` says why it is safe at any time.
//!
//! The mark has a price, so it is made only where it can gain: for one voter, which none of the other four hears.
//! Its return is an ordinary mark, made as soon as it answers.

use directory::ServerId;

use super::Replica;
use crate::Index;
use crate::absence::{self, AWAY};
use crate::command::{Command, OnDisk};
use crate::quorum::{self, Claim};

/// On top of the second after which a follower is no longer live. A process that merely restarts is back sooner.
const AWAY_AFTER_TICKS: u32 = 20;

impl Replica {
    /// Call it every tick. `are_linked` says which servers can exchange messages.
    pub fn mark_any_absentee(&mut self, are_linked: impl Fn(ServerId, ServerId) -> bool) {
        let Some(absentee) = self.tick_absence().filter(|_| self.can_propose()) else {
            return;
        };
        let is_heard = self
            .other_voters()
            .any(|it| it != absentee && are_linked(it, absentee));
        let is_any_barred = self
            .applied
            .membership
            .members()
            .any(|it| self.is_barred(it, 0));
        if !is_heard && !is_any_barred && !self.roster.removed.contains(&absentee) {
            // Or it would keep the weight that it had.
            self.forget_follower(absentee);
            let mark = Command::MarkRecovered(absentee, AWAY, OnDisk::Same);
            self.append(mark);
        }
    }

    /// The voter that has for long enough been the only silent one.
    fn tick_absence(&mut self) -> Option<ServerId> {
        let followers = &self.leadership.as_ref()?.followers;
        let is_silent = |it: &ServerId| !followers.get(it).is_some_and(|it| it.is_live());
        let silent = Vec::from_iter(self.other_voters().filter(is_silent));
        let (commit, last) = (self.commit(), self.log().last());
        let leadership = self.leadership.as_mut()?;
        leadership.absentee = match (&silent[..], leadership.absentee) {
            (&[only], Some((same, ticks))) if only == same => Some((only, ticks.saturating_add(1))),
            (&[only], _) => Some((only, 0)),
            _ => None,
        };
        let (absentee, ticks) = leadership.absentee?;
        // A mark that cannot be committed would bar it, and excuse nobody.
        let is_committing = commit == last || commit > leadership.past_commits[1];
        (ticks >= AWAY_AFTER_TICKS && is_committing).then_some(absentee)
    }

    fn other_voters(&self) -> impl Iterator<Item = ServerId> {
        let membership = &self.applied.membership;
        (membership.members()).filter(|&it| it != self.setup.me && membership.has_voter(it))
    }

    /// Replicas must still know after a blackout that the mark was committed, and save that only along with an entry.
    pub(super) fn on_marked_away(&mut self) {
        if self.leadership.is_some() && self.raft.transferee().is_none() {
            self.append(Command::Nothing);
        }
    }

    /// `marked_at` is the last mark that `server` has applied for itself, which shows that much to be committed.
    pub(super) fn is_barred(&self, server: ServerId, marked_at: Index) -> bool {
        absence::is_barred(
            self.all_marks_for(server),
            self.applied.index.max(marked_at),
        )
    }

    /// The voter that no quorum waits for.
    pub(super) fn excused(&self) -> Option<ServerId> {
        let (away, _) = self.applied.away()?;
        let is_excused = absence::is_excused(self.all_marks_for(away), self.applied.index);
        is_excused.then_some(away)
    }

    /// The furthest point that a quorum has reached.
    pub(super) fn reached(&self, claim_of: impl Fn(ServerId) -> Claim) -> u64 {
        let halves = self.applied.membership.halves();
        quorum::reached(halves, &self.roster, self.excused(), claim_of)
    }
}
