//! Replication's share of a checkpoint.

use std::collections::BTreeMap;

use directory::{Milestone, ServerId};
use serde::{Deserialize, Serialize};

use crate::absence::AWAY;
use crate::lineage::RecoveryMark;
use crate::membership::Membership;
use crate::{COUNT_LIMIT, Index};

/// All that a replica needs in place of the log up to `index`.
///
/// Two replicas' values for one index may differ, but either is good for any replica of the group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpointed {
    pub index: Index,
    /// The term of the entry at `index`.
    pub(crate) entry_term: u64,
    /// The term that the replica was in. Whoever starts from here takes it on, or a leader
    /// deposed before `index` was committed could count that replica as holding its own entries.
    pub(crate) replica_term: u64,
    pub(crate) membership: Membership,
    /// How many times that has changed.
    pub(crate) generation: u32,
    /// The log's last few marks for each member, newest first. Only the first may say that it is away.
    pub(crate) marks: BTreeMap<ServerId, Vec<RecoveryMark>>,
    /// The last mark for each member that was for a new disk.
    pub(crate) joins: BTreeMap<ServerId, RecoveryMark>,
}

impl Checkpointed {
    /// The last entry that it stands for.
    pub fn milestone(&self) -> Milestone {
        Milestone {
            term: self.entry_term,
            index: self.index,
        }
    }

    /// The member that is marked away, and the index of that mark.
    pub(crate) fn away(&self) -> Option<(ServerId, Index)> {
        self.marks.iter().find_map(|(&server, marks)| {
            let mark = marks.first().filter(|it| it.incarnation == AWAY)?;
            Some((server, mark.index))
        })
    }

    /// Whether a replica can start from it. A peer's may still be false.
    pub fn is_well_formed(&self) -> bool {
        self.membership.is_well_formed()
            && self.entry_term > 0
            && self.index.max(self.entry_term).max(self.replica_term) < COUNT_LIMIT
            && self.generation < u32::MAX / 2
    }

    /// For a log that begins with a state, and not empty. Its first entry comes after `at`.
    pub fn first(initial_voters: [ServerId; 5], at: Milestone) -> Self {
        Self {
            index: at.index,
            entry_term: at.term,
            replica_term: at.term,
            membership: Membership::of(initial_voters),
            ..Self::default()
        }
    }

    /// For one that takes the place of a log which never reached `generation`.
    #[must_use]
    pub fn in_generation(self, generation: u32) -> Self {
        Self { generation, ..self }
    }
}
