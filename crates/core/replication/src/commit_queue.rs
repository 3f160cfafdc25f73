//! Holds what a leader may say only after a commit, and gives it back with the proof.

use std::{collections::VecDeque, mem};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Index, Replica};

/// Proof that an entry has committed, and so is on three servers in two sites.
///
/// A message that promises a commit has one as a field, so it cannot be built any sooner. It takes no
/// bytes on the wire, and one that is decoded is the sender's word. Otherwise there is one source:
///
/// ```
/// # use wrenfield_replication::{CommitQueue, Committed, Replica};
/// fn proof(queue: &mut CommitQueue<()>, replica: &Replica) -> Option<Committed> {
///     Some(queue.pop_committed(replica)?.1)
/// }
/// ```
///
/// ```compile_fail
/// let forged = wrenfield_replication::Committed(());
/// ```
///
/// ```compile_fail
/// let forged: wrenfield_replication::Committed = Default::default();
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed(());

/// For one term of a leader: a `T` that waits for each entry it has proposed, and one for the next.
pub struct CommitQueue<T> {
    term: u64,
    /// Waits for the entry that has yet to be proposed.
    pub next: T,
    proposed: VecDeque<(Awaited, T)>,
}

#[derive(Clone, Copy)]
enum Awaited {
    Entry(Index),
    /// Of heartbeats.
    Round(u64),
}

impl<T: Default> CommitQueue<T> {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            next: T::default(),
            proposed: VecDeque::new(),
        }
    }

    /// Proposes `entry`, and returns what now waits for it. Nothing changes if the replica cannot take it.
    pub fn propose(&mut self, entry: Bytes, replica: &mut Replica) -> Option<&mut T> {
        let index = replica.propose(entry)?;
        self.proposed
            .push_back((Awaited::Entry(index), mem::take(&mut self.next)));
        self.proposed.back_mut().map(|(_, waiting)| waiting)
    }

    /// For when `next` needs no entry of its own. It still waits for all those before it, and for proof that we still led
    /// when it was decided. Otherwise it could rest on a state that our successor had already changed.
    pub fn propose_nothing(&mut self, replica: &mut Replica) {
        let round = Awaited::Round(replica.ask_for_a_round());
        self.proposed.push_back((round, mem::take(&mut self.next)));
    }

    /// Likewise, if `next` stays true whatever a successor has done, and so needs no such proof.
    pub fn repeat(&mut self) {
        (self.proposed).push_back((Awaited::Round(0), mem::take(&mut self.next)));
    }

    /// The oldest `T`, once its entry has been applied. After our term, that index may hold another leader's.
    pub fn pop_committed(&mut self, replica: &Replica) -> Option<(T, Committed)> {
        let is_ours = replica.leading() == Some(self.term);
        // A later entry's commit proves as much as a round.
        let is_due = matches!(self.proposed.front()?.0, Awaited::Round(it) if replica.is_answered(it))
            || self.first_entry().is_some_and(|it| it <= replica.applied());
        self.proposed
            .pop_front_if(|_| is_ours && is_due)
            .map(|(_, waiting)| (waiting, Committed(())))
    }

    pub fn has_proposed(&self) -> bool {
        self.first_entry().is_some()
    }

    fn first_entry(&self) -> Option<Index> {
        self.proposed
            .iter()
            .find_map(|(awaited, _)| match *awaited {
                Awaited::Entry(index) => Some(index),
                Awaited::Round(_) => None,
            })
    }

    /// All that still waits, oldest first. Its entries may or may not commit.
    pub fn abandon(self) -> impl Iterator<Item = T> {
        let proposed = self.proposed.into_iter().map(|(_, waiting)| waiting);
        proposed.chain([self.next])
    }
}
