//! What is expected of each log, which for a shard depends on how far any split has got.

use std::collections::BTreeSet;

use directory::{Layout, LogId, Phase};
use serde::Serialize;
use types::{LogStatus, ShardStage};
use wire::ShardId;

use crate::Claim;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Control,
    /// A shard whose log is being started. It holds nothing, and if that fails it is dropped.
    Pending,
    /// A child whose parent still takes the reports, or an added root that awaits the root key.
    Ready,
    /// It takes its sessions' reports, or its parent has closed and nobody else will.
    Open,
    /// It only keeps the history that it made.
    Closed,
}

/// Which shards have closed. Their logs decide that, and the directory hears later, or not while the control group is down.
pub struct Roles<'a> {
    layout: &'a Layout,
    closed_unrecorded: BTreeSet<ShardId>,
}

impl<'a> Roles<'a> {
    pub fn new<'b>(
        layout: &'a Layout,
        seen: impl IntoIterator<Item = (LogId, &'b LogStatus)>,
    ) -> Self {
        let shown_closed = |(log, seen): (LogId, &LogStatus)| match (log, seen.stage?) {
            (LogId::Shard(shard), ShardStage::Closed { .. }) => Some(shard),
            (LogId::Shard(shard), ShardStage::Open) => layout.shards.get(&shard)?.parent,
            _ => None,
        };
        Self {
            layout,
            closed_unrecorded: seen.into_iter().filter_map(shown_closed).collect(),
        }
    }

    pub fn of_group(status: &'a types::GroupStatus) -> Self {
        let logs = status.logs.iter();
        let seen = logs.filter_map(|(log, seen)| Some((*log, seen.as_ref()?)));
        Self::new(&status.layout, seen)
    }

    pub fn of(&self, log: LogId) -> Role {
        let LogId::Shard(shard) = log else {
            return Role::Control;
        };
        let listed = self.layout.shards.get(&shard);
        match listed.map(|it| (it.phase, it.parent)) {
            _ if self.has_closed(shard) => Role::Closed,
            Some((Phase::Pending | Phase::Ready, Some(parent))) if self.has_closed(parent) => {
                Role::Open
            }
            Some((Phase::Pending, _)) | None => Role::Pending,
            Some((Phase::Ready, _)) => Role::Ready,
            Some(_) => Role::Open,
        }
    }

    fn has_closed(&self, shard: ShardId) -> bool {
        self.layout.phase(shard) == Some(Phase::Closed) || self.closed_unrecorded.contains(&shard)
    }
}

impl Claim {
    pub fn is_made_of(self, role: Role) -> bool {
        match role {
            Role::Pending => self == Self::Service,
            Role::Control | Role::Ready => matches!(self, Self::Redundancy | Self::Service),
            Role::Open => true,
            Role::Closed => self != Self::Acks,
        }
    }
}
