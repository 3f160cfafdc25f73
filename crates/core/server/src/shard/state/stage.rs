//! Which sessions a shard's own log says that it holds, and whether it takes their reports.
//!
//! This is what keeps a session in one shard at a time. A bucket passes from a parent to its children only by the
//! parent's one `Close`, which names them, and a child takes nothing until it has all that the parent had.

use directory::{Bucket, Child, Erasure};
use keys::GroupTime;
use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use super::{Command, Ledger, calendar::Calendar};

/// A root begins `Open`, and a child `Importing`. Only the shard's own log moves it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It has yet to get all its sessions from its parent, and so answers for none.
    Importing,
    Open {
        bucket: Bucket,
        /// `None` for a root.
        parent: Option<ShardId>,
    },
    /// Its sessions never change again. Its ledger goes on, for the sake of its history and its nonces.
    Closed {
        bucket: Bucket,
        parent: Option<ShardId>,
        /// In the order of [`Bucket::halves`].
        children: [Child; 2],
        /// Random. After an unsafe recovery, another `Close` could have even the same term and index.
        close_id: u64,
    },
}

/// All that a child takes from its parent, apart from sessions. With it the child's log goes on as the parent's would
/// have, so a blackout or a new series since then is noticed in the usual way.
#[derive(Clone, Serialize, Deserialize)]
pub struct Handover {
    pub parent: ShardId,
    pub bucket: Bucket,
    pub ledger: Ledger,
    pub calendar: Calendar,
    /// Of the parent's last entry. The child's reports all come after it.
    pub time: GroupTime,
    /// Just after the last report of the parent or of any shard before it.
    pub reports_until: GroupTime,
    /// Of the sessions in `bucket`.
    pub erasures: Vec<Erasure>,
    /// See [`State::unknown`](super::State::unknown).
    pub unknown: Vec<super::Unknown>,
    #[serde(with = "directory::since_v2")]
    pub alarms: super::alarms::Alarms,
}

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

    pub fn apply(&mut self, command: &Command) {
        *self = match (*self, command) {
            (Self::Importing, Command::Open(handover)) => Self::Open {
                bucket: handover.bucket,
                parent: Some(handover.parent),
            },
            (
                Self::Open { bucket, parent } | Self::Closed { bucket, parent, .. },
                &Command::Close { children, close_id },
            ) => Self::Closed {
                bucket,
                parent,
                children,
                close_id,
            },
            _ => return,
        }
    }

    /// Whether the shard is open, and `session` is its own.
    #[inline]
    pub fn accepts(&self, session: SessionId) -> bool {
        matches!(self, Self::Open { bucket, .. } if bucket.contains(session))
    }

    /// Whether `session` is its own, or was until it closed.
    pub fn has_had(&self, session: SessionId) -> bool {
        matches!(self, Self::Open { bucket, .. } | Self::Closed { bucket, .. } if bucket.contains(session))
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
        Some(self.closed_to()?.map(|child| child.id))
    }

    pub fn closed_to(&self) -> Option<[Child; 2]> {
        match *self {
            Self::Closed { children, .. } => Some(children),
            _ => None,
        }
    }
}
