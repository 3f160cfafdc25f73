//! What a replica's disk is worth to its log, for a peer that must decide whether to give up its own.

use std::collections::{BTreeMap, BTreeSet};

use directory::ServerId;
use serde::{Deserialize, Serialize};

use super::Replica;
use crate::quorum::RecoveryState;

const QUORUM: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    Blank,
    Intact {
        generation: u32,
        /// One set, or two while the membership is joint.
        voters: Vec<BTreeSet<ServerId>>,
    },
}

impl DiskState {
    pub fn is_intact(&self) -> bool {
        matches!(self, Self::Intact { .. })
    }

    /// Whether the log would outlive the loss of every disk but those of `others`: they have three voters that are
    /// not blank. They need not be recovered, since after a blackout none can be until the asker is back.
    pub fn suffice(others: &BTreeMap<ServerId, &Self>) -> bool {
        let memberships = others.values().filter_map(|disk_state| match disk_state {
            Self::Intact { generation, voters } => Some((generation, voters)),
            _ => None,
        });
        let is_intact = |voter: &&ServerId| others.get(voter).is_some_and(|it| it.is_intact());
        memberships.max().is_some_and(|(_, voters)| {
            voters
                .iter()
                .all(|half| half.iter().filter(is_intact).count() >= QUORUM)
        })
    }
}

impl Replica {
    pub fn disk_state(&self) -> DiskState {
        match self.own_weight() {
            RecoveryState::Blank => DiskState::Blank,
            _ => DiskState::Intact {
                generation: self.applied.generation,
                voters: self.applied.membership.halves().cloned().collect(),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn intact(generation: u32, voters: &[[u16; 5]]) -> DiskState {
        let voters = voters.iter().map(|half| half.map(ServerId).into());
        DiskState::Intact {
            generation,
            voters: voters.collect(),
        }
    }

    fn suffice(others: &[(u16, &DiskState)]) -> bool {
        DiskState::suffice(&others.iter().map(|&(id, it)| (ServerId(id), it)).collect())
    }

    #[test]
    fn only_three_intact_voters_of_the_latest_membership_can_do_without_another() {
        let (old, blank) = (&intact(0, &[[1, 2, 3, 4, 5]]), &DiskState::Blank);
        let joint = &intact(2, &[[1, 2, 3, 4, 6], [1, 2, 3, 4, 5]]);

        assert!(suffice(&[(2, old), (3, old), (4, old), (5, blank)]));
        assert!(!suffice(&[(2, old), (3, old), (4, blank), (5, blank)]));
        assert!(!suffice(&[(4, old), (5, old), (6, old)]), "6 is a learner");
        assert!(!suffice(&[(3, old), (4, joint), (5, old)]));
        assert!(suffice(&[(3, old), (4, joint), (5, old), (6, joint)]));
    }
}
