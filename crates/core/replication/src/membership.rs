//! Who is in a group, and the steps by which that changes.
//!
//! A move takes four entries: add the newcomers as learners, enter a joint membership, leave it,
//! and drop the old voters, who by then are learners. The last step matters after a blackout. The
//! commit index is saved only along with entries, so until an entry follows the one that leaves, a
//! restarted group believes that it is still joint and waits for its old voters.

use std::collections::BTreeSet;

use directory::ServerId;
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    pub voters: BTreeSet<ServerId>,
    /// The previous voters while the membership is joint, and otherwise empty.
    pub outgoing: BTreeSet<ServerId>,
    pub learners: BTreeSet<ServerId>,
}

impl Membership {
    pub fn of(voters: [ServerId; 5]) -> Self {
        Self {
            voters: voters.into(),
            ..Self::default()
        }
    }

    pub fn is_joint(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// The voters and, while the membership is joint, the previous ones. Each must have a quorum.
    pub fn halves(&self) -> impl Iterator<Item = &BTreeSet<ServerId>> {
        [&self.voters, &self.outgoing]
            .into_iter()
            .filter(|half| !half.is_empty())
    }

    pub fn has_voter(&self, server: ServerId) -> bool {
        self.voters.contains(&server) || self.outgoing.contains(&server)
    }

    pub fn has_member(&self, server: ServerId) -> bool {
        self.has_voter(server) || self.learners.contains(&server)
    }

    pub fn members(&self) -> impl Iterator<Item = ServerId> {
        self.voters
            .union(&self.outgoing)
            .chain(&self.learners)
            .copied()
    }

    /// The next step towards `target`, or `None` if we are there or a newcomer is not yet `ready`.
    pub fn towards(&self, target: [ServerId; 5], ready: impl Fn(ServerId) -> bool) -> Option<Self> {
        if self.is_joint() {
            let learners = &self.learners | &(&self.outgoing - &self.voters);
            return Some(Self {
                voters: self.voters.clone(),
                outgoing: BTreeSet::new(),
                learners,
            });
        }
        let newcomers = &BTreeSet::from(target) - &self.voters;
        if self.learners != newcomers {
            return Some(Self {
                learners: newcomers,
                ..self.clone()
            });
        }
        let can_swap = !newcomers.is_empty() && newcomers.into_iter().all(ready);
        can_swap.then(|| Self {
            outgoing: self.voters.clone(),
            ..Self::of(target)
        })
    }

    /// Whether some steps could lead to it.
    pub fn is_well_formed(&self) -> bool {
        self.halves().all(|half| half.len() == 5)
            && !self.voters.is_empty()
            && self.learners.len() <= if self.is_joint() { 0 } else { 5 }
            && self.learners.is_disjoint(&self.voters)
            && self.members().all(ServerId::is_valid)
    }

    /// Whether [`Self::towards`] could give `next`.
    pub fn may_become(&self, next: &Self) -> bool {
        let voters = Vec::from_iter(next.voters.iter().copied());
        let is_step = match voters.try_into() {
            Ok(target) if self.is_joint() || next.is_joint() => {
                self.towards(target, |_| true).as_ref() == Some(next)
            }
            _ => next.voters == self.voters,
        };
        is_step && next.is_well_formed()
    }

    /// What to tell `raft`, in order, to take it to `next`, which is one step from here.
    pub fn changes_to(&self, next: &Self) -> Vec<ConfChangeV2> {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        let change = |transition, changes: Vec<_>| ConfChangeV2 {
            transition,
            changes: changes.into(),
            ..ConfChangeV2::default()
        };
        if self.is_joint() {
            vec![change(ConfChangeTransition::Auto, Vec::new())]
        } else if next.is_joint() {
            let promoted = each(AddNode, &next.voters, &self.voters);
            let demoted = each(AddLearnerNode, &self.voters, &next.voters);
            vec![change(
                ConfChangeTransition::Explicit,
                promoted.chain(demoted).collect(),
            )]
        } else {
            // One at a time: `raft` takes several at once to mean a joint change.
            let added = each(AddLearnerNode, &next.learners, &self.learners);
            let dropped = each(RemoveNode, &self.learners, &next.learners);
            added
                .chain(dropped)
                .map(|one| change(ConfChangeTransition::Auto, vec![one]))
                .collect()
        }
    }

    pub fn conf_state(&self) -> ConfState {
        let ids = |servers: &BTreeSet<ServerId>| servers.iter().copied().map(raft_id).collect();
        ConfState {
            voters: ids(&self.voters),
            voters_outgoing: ids(&self.outgoing),
            learners: ids(&self.learners),
            learners_next: ids(&(&self.outgoing - &self.voters)),
            ..ConfState::default()
        }
    }
}

fn each<'a>(
    change_type: ConfChangeType,
    of: &'a BTreeSet<ServerId>,
    except: &'a BTreeSet<ServerId>,
) -> impl Iterator<Item = ConfChangeSingle> {
    of.difference(except).map(move |&server| ConfChangeSingle {
        change_type,
        node_id: raft_id(server),
        ..ConfChangeSingle::default()
    })
}

pub(crate) fn raft_id(server: ServerId) -> u64 {
    server.0.into()
}

pub(crate) fn server_id(raft_id: u64) -> ServerId {
    ServerId(
        raft_id
            .try_into()
            .expect("raft names only the servers that we named to it"),
    )
}
