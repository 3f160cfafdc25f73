//! How much a replica may do for others just now. Every reason for a shard to hold back is weighed here, once.

use replication::Replica;

use super::{Shard, call_class::Subject, state::Stage};
use crate::context::Context;

/// Where several reasons apply, the state is the first of them, which allows nothing that a later one forbids.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Serving {
    /// It does not lead, has no lease, or has a directory that is older than its log.
    NotLeading,
    /// It has yet to learn that its log is the latest there was. See [`rollback`](super::rollback).
    AwaitingTheStore,
    /// The store has cleared it after a blackout, and it commits the new era in an entry that has nothing else.
    BeginningTheEra,
    /// With fewer than three voters a commit does not mean three copies, so it only repairs the shard.
    Short,
    /// It may lack a revocation, a new key or an erasure. See [`endings`](super::endings).
    OwingEndings {
        /// It may have lost its `Close` too, or is unconfirmed, so a request may be another shard's.
        may_be_anothers: bool,
    },
    /// It is an added root, and the root key has not given its prefix to this very log.
    Unconfirmed,
    /// The group has been taken back, and the directory still has the keys from before that.
    HoldingLostKeys,
    /// It does not know yet which of its reports are lost. See [`losses`](super::losses).
    TakingStock,
    Fully,
}

impl Serving {
    /// Whether the leader may put commands of its own in the log.
    pub fn may_draft(self) -> bool {
        !matches!(
            self,
            Self::NotLeading | Self::AwaitingTheStore | Self::BeginningTheEra
        )
    }

    /// Whether it may also count on what it commits.
    pub fn commits_durably(self) -> bool {
        self.may_draft() && self != Self::Short
    }

    /// Whether its log also has every ending, so that it may close or be backed up.
    pub fn has_every_ending(self) -> bool {
        self.commits_durably() && !matches!(self, Self::OwingEndings { .. })
    }

    pub fn takes(self, subject: Subject) -> bool {
        use Subject::{History, Reinstatement, Reports, Upkeep, VehiclesOrReaders};
        match self {
            _ if subject == Subject::Endings => self.may_draft(),
            Self::NotLeading | Self::AwaitingTheStore | Self::BeginningTheEra | Self::Short => {
                false
            }
            Self::OwingEndings { may_be_anothers } => {
                subject == History || subject == Upkeep && !may_be_anothers
            }
            Self::Unconfirmed => matches!(subject, History | Reinstatement),
            Self::HoldingLostKeys => !matches!(subject, Reports | VehiclesOrReaders),
            Self::TakingStock => subject != Reports,
            Self::Fully => true,
        }
    }
}

impl Shard {
    pub(super) fn serving(&self, replica: &Replica, cx: &Context) -> Serving {
        let directory = cx.directory();
        let is_fit = self.leader.as_ref().is_some_and(|leader| {
            cx.holds_lease(replica)
                && replica.can_propose()
                // A directory from before the log's own series may not show children that have opened.
                && !leader.ledger.is_past(directory.seeds.handshake_key())
        });
        if !is_fit {
            Serving::NotLeading
        } else if let Some(held) = self.held_by_the_store(replica, cx) {
            held
        } else if replica.is_short() {
            Serving::Short
        } else if self.state.ledger.owes_endings() {
            let may_have_closed = matches!(self.state.stage, Stage::Open { .. })
                && cx.layout().ready_children(self.id).is_some();
            Serving::OwingEndings {
                may_be_anothers: may_have_closed || self.is_unconfirmed(cx),
            }
        } else if self.is_unconfirmed(cx) {
            Serving::Unconfirmed
        } else if directory.has_a_lost_historys_keys() {
            Serving::HoldingLostKeys
        } else if self.state.stage.children().is_none() && self.is_taking_stock(cx) {
            Serving::TakingStock
        } else {
            Serving::Fully
        }
    }
}
