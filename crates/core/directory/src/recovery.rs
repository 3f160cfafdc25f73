//! Rebuilding a layout that a stolen server has written to, from what it could not write: the authority's
//! list of servers, and the membership that each log has itself committed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Child, Directory, Layout, LogId, LogPosition, Placement, ServerId};

/// What one replica has applied of its log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    pub log: LogId,
    pub applied: LogPosition,
    pub voters: BTreeSet<ServerId>,
    /// Learners, and voters that are on their way out.
    pub others: BTreeSet<ServerId>,
    /// If it has closed.
    pub children: Option<[Child; 2]>,
}

impl Layout {
    /// Takes a layout whose servers are right and whose placements are the founding ones, and puts each log
    /// where its replicas say that it is. `series` is the one that the recovery begins.
    pub fn place_as_found(
        &mut self,
        replicas: &BTreeMap<ServerId, Vec<ReplicaState>>,
        series: u16,
    ) {
        self.split_as_found(replicas, series);
        let logs: Vec<_> = self.placements().map(|(log, _)| log).collect();
        for log in logs {
            let held = || {
                let honest = replicas.iter().filter(|(id, _)| !self.removed.contains(id));
                honest
                    .flat_map(|(&id, states)| states.iter().map(move |state| (id, state)))
                    .filter(|(_, state)| state.log == log && state.applied.index > 0)
            };
            let mut placement = self.placement(log).expect("it was listed above").clone();
            // The furthest, and not the most common: former voters remember older memberships.
            if let Some((_, furthest)) = held().max_by_key(|(_, state)| state.applied) {
                self.follow(&mut placement, furthest);
            }
            // The log may move while this is on its way. Whoever is not needed is let go once it has settled.
            placement.holders.extend(held().map(|(id, _)| id));
            placement.holders.retain(|id| self.members.contains_key(id));
            placement.revision = Directory::first_revision_of(series);
            *self.placement_mut(log).expect("it was listed above") = placement;
        }
    }

    /// Grows each root's tree by the `Close` entries that have committed. A split that had not got so far is forgotten.
    fn split_as_found(&mut self, replicas: &BTreeMap<ServerId, Vec<ReplicaState>>, series: u16) {
        let honest = replicas.iter().filter(|(id, _)| !self.removed.contains(id));
        let mut closed = BTreeMap::new();
        for state in honest.flat_map(|(_, states)| states) {
            if let (LogId::Shard(shard), Some(children)) = (state.log, state.children) {
                closed.insert(shard, children);
            }
        }
        // A child's id is greater than its parent's, so it is listed by the time that its turn comes.
        for (shard, children) in closed {
            self.note_closed(shard, children, series);
        }
    }

    fn follow(&self, placement: &mut Placement, state: &ReplicaState) {
        // A thief can move a log by lying about sites. The initial voters are always a safe place to go back to.
        let voters = Vec::from_iter(state.voters.iter().copied()).try_into().ok();
        if let Some(mut target) = voters.filter(|voters| self.is_spread(voters)) {
            let rank = |id: &ServerId| {
                placement
                    .initial_voters
                    .iter()
                    .position(|initial_voter| initial_voter == id)
            };
            target.sort_by_key(|id| {
                (
                    self.remoteness(placement.home, self.members[id].site),
                    rank(id).unwrap_or(usize::MAX),
                )
            });
            placement.target = target;
        }
        placement.holders = state
            .voters
            .iter()
            .chain(&state.others)
            .chain(&placement.target)
            .copied()
            .collect();
        placement.settled_at = state.applied;
    }
}
