//! A server's replicas, and which of them have anything to do at the end of this turn.
//!
//! A turn begins with cold caches, so even to find that a replica has nothing to do is dear. Whoever takes one in
//! order to change it thereby makes it ready, so none can be forgotten. Each tick takes them all, which is how they
//! notice the time, and anything else that has changed around them.

use std::{collections::BTreeMap, mem};

use directory::LogId;

use crate::raft_group::{RaftGroup, Readiness};

#[derive(Default)]
pub(super) struct ReadySet(BTreeMap<LogId, (Readiness, Box<RaftGroup>)>);

impl ReadySet {
    pub fn iter(&self) -> impl Iterator<Item = (&LogId, &RaftGroup)> + Clone {
        self.0.iter().map(|(log, (_, it))| (log, &**it))
    }

    pub fn keys(&self) -> impl Iterator<Item = &LogId> {
        self.0.keys()
    }

    pub fn values(&self) -> impl Iterator<Item = &RaftGroup> + Clone {
        self.0.values().map(|(_, it)| &**it)
    }

    pub fn contains_key(&self, log: &LogId) -> bool {
        self.0.contains_key(log)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, log: LogId, raft_group: RaftGroup) {
        self.0
            .insert(log, (Readiness::Anything, Box::new(raft_group)));
    }

    /// Returns the logs of those that have gone.
    pub fn remove_if(&mut self, mut goes: impl FnMut(LogId, &mut RaftGroup) -> bool) -> Vec<LogId> {
        let gone = self.0.extract_if(.., |&log, (readiness, it)| {
            *readiness = Readiness::Anything;
            goes(log, it)
        });
        gone.map(|(log, _)| log).collect()
    }

    pub fn get_mut(&mut self, log: &LogId) -> Option<&mut RaftGroup> {
        self.get_for(log, Readiness::Anything)
    }

    pub fn get_for(&mut self, log: &LogId, purpose: Readiness) -> Option<&mut RaftGroup> {
        let (readiness, it) = self.0.get_mut(log)?;
        *readiness = purpose.max(*readiness);
        Some(it)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&LogId, &mut RaftGroup)> {
        self.0.iter_mut().map(|(log, (readiness, it))| {
            *readiness = Readiness::Anything;
            (log, &mut **it)
        })
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut RaftGroup> {
        self.iter_mut().map(|(_, it)| it)
    }

    /// For [`Readiness::Replication`] alone.
    pub fn replicating(
        &mut self,
        is_wanted: impl Fn(&RaftGroup) -> bool,
    ) -> impl Iterator<Item = &mut RaftGroup> {
        let wanted = self.0.values_mut().filter(move |(_, it)| is_wanted(it));
        wanted.map(|(readiness, it)| {
            *readiness = Readiness::Replication.max(*readiness);
            &mut **it
        })
    }

    /// Gives each replica to `end_turn`, with what it is ready for. One that has more to do stays ready.
    pub fn end_turn(&mut self, mut end_turn: impl FnMut(LogId, &mut RaftGroup, Readiness)) {
        for (&log, (readiness, it)) in &mut self.0 {
            let was = mem::replace(readiness, Readiness::Nothing);
            end_turn(log, it, was);
            if was > Readiness::Nothing && it.needs_another_turn() {
                *readiness = Readiness::Replication;
            }
        }
    }

    /// Whether one has more to do at once.
    pub fn needs_another_turn(&self) -> bool {
        (self.0.values())
            .any(|(readiness, it)| *readiness > Readiness::Nothing && it.needs_another_turn())
    }
}

#[cfg(test)]
impl std::ops::Index<&LogId> for ReadySet {
    type Output = RaftGroup;

    fn index(&self, log: &LogId) -> &RaftGroup {
        &self.0[log].1
    }
}
