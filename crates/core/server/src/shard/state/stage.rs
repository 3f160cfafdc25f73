//! Which sessions a shard's own log says that it holds, and whether it takes their reports.

use directory::{Bucket, Milestone, REPLICAS, ServerId};
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

/// A root begins `Open`, and a child `Importing`. Only the shard's own log moves it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It has yet to get all its sessions from its parent, and so answers for none.
    Importing,
    Open {
        bucket: Bucket,
        /// `None` for a root.
        parent: Option<ShardId>,
    },
    /// Its sessions and its key state never change again.
    Closed {
        bucket: Bucket,
        parent: Option<ShardId>,
        /// In the order of [`Bucket::halves`].
        children: [Child; 2],
        /// The entry that closed it.
        at: Milestone,
    },
}

/// Enough to list a child again, should the control group lose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Child {
    pub id: ShardId,
    pub initial_voters: [ServerId; REPLICAS],
}

#[allow(dead_code)]
impl Stage {
    pub fn first_of(shard: ShardId) -> Self {
        match shard.is_root() {
            true => Self::Open {
                bucket: Bucket::whole(shard.prefix()),
                parent: None,
            },
            false => Self::Importing,
        }
    }

    /// Whether the shard is open, and `session` is its own.
    pub fn accepts(&self, session: SessionId) -> bool {
        matches!(self, Self::Open { bucket, .. } if bucket.contains(session))
    }

    /// The shard that has its sessions' earlier reports.
    pub fn parent(&self) -> Option<ShardId> {
        match *self {
            Self::Importing => None,
            Self::Open { parent, .. } | Self::Closed { parent, .. } => parent,
        }
    }

    /// `None` unless it has closed.
    pub fn children(&self) -> Option<[ShardId; 2]> {
        match self {
            Self::Closed { children, .. } => Some(children.map(|child| child.id)),
            _ => None,
        }
    }
}
