//! The promises. Each is judged from what replicas tell their users, and panics when broken.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use directory::ServerId;
use wrenfield_replication::{Incarnation, Index};

/// How often each thing happened, to show that the runs are not idle.
pub type Seen = BTreeMap<&'static str, u64>;

#[derive(Default)]
pub struct Checker {
    pub seen: Seen,
    /// The furthest that any replica has applied.
    pub applied: Index,
    proposals: BTreeMap<Index, u64>,
    leaders: BTreeMap<u64, (ServerId, Incarnation, Duration)>,
    /// Proposals up to this one were made before an unsafe recovery, which may commit them on fewer disks.
    abandoned_through: u64,
}

impl Checker {
    pub fn saw(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    /// Every replica applies the same proposals at the same indexes, and so none is ever lost. The
    /// first to apply one would ack it, so by then three disks must have it.
    pub fn on_apply(
        &mut self,
        index: Index,
        proposal: u64,
        previous: u64,
        copies: impl FnOnce() -> usize,
    ) {
        self.on_progress(index - 1, previous);
        if index > self.applied {
            let copies = copies();
            assert!(
                copies >= 3 || proposal <= self.abandoned_through,
                "durability: entry {index} was committed with {copies} copies on disk"
            );
            self.proposals.insert(index, proposal);
            self.saw("commit");
        }
        self.on_progress(index, proposal);
    }

    pub fn on_progress(&mut self, applied: Index, last_proposal: u64) {
        assert_eq!(
            last_proposal,
            self.proposal_through(applied),
            "divergence: at or before entry {applied}"
        );
        self.applied = self.applied.max(applied);
    }

    /// What no replica that is left has `applied` may now be lost, and its terms used again.
    pub fn on_unsafe_recovery(
        &mut self,
        applied: Index,
        lost: &BTreeSet<ServerId>,
        proposals_made: u64,
    ) {
        (self.applied, self.abandoned_through) = (applied, proposals_made);
        self.proposals.retain(|&index, _| index <= applied);
        self.leaders
            .retain(|_, (server, ..)| !lost.contains(server));
    }

    pub fn on_leader(
        &mut self,
        term: u64,
        server: ServerId,
        incarnation: Incarnation,
        now: Duration,
    ) {
        if let Some(&(first, its_incarnation, _)) = self.leaders.get(&term) {
            assert!(
                its_incarnation == incarnation,
                "two leaders: {first:?} and {server:?} in term {term}"
            );
        } else {
            self.leaders.insert(term, (server, incarnation, now));
            self.saw("election");
        }
    }

    pub fn on_lease(&self, term: u64, quorum_heard_at: Duration) {
        for (later, &(.., elected_at)) in self.leaders.range(term + 1..) {
            assert!(
                elected_at >= quorum_heard_at,
                "stale lease: term {term} was confirmed after {later} began"
            );
        }
    }

    pub fn on_read(&mut self, index: Index, applied_when_asked: Index) {
        assert!(
            index >= applied_when_asked,
            "stale read: at {index}, after {applied_when_asked} was applied"
        );
        self.saw("read");
    }

    fn proposal_through(&self, index: Index) -> u64 {
        self.proposals
            .range(..=index)
            .next_back()
            .map_or(0, |(_, &proposal)| proposal)
    }
}
