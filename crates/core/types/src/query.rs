//! What a reader can ask. The API makes one of these, and it reaches the shard's leader unchanged.

use serde::{Deserialize, Serialize};
use wire::{SessionId, ShardId};

use crate::Cursor;

/// Each is linearizable, and each is refused in an overload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Query {
    /// One page of a session's reports, of at most `limit` and about 256 KiB.
    Reports {
        session: SessionId,
        start: Start,
        limit: u32,
    },
    Summary {
        session: SessionId,
    },
    /// The session whose id ends in these bits, in whichever shard it is.
    Find {
        within_shard: u64,
    },
    /// One page of a shard's feed, of about `most_bytes`, or less: 256 KiB, or 1 MiB at the shard's leader.
    Feed {
        cursor: Cursor,
        most_bytes: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// At this sequence number.
    From(u64),
    /// This many before the end.
    Last(u64),
}

/// These tend to use different things: memory, disks or the archive. An excess of one must not throttle the others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum QueryKind {
    Session,
    Latest,
    Older,
    Feed,
}

impl Query {
    /// A name gives all of a session's id but its shard. Enrolment keeps those bits unique.
    pub fn find(name: &str) -> Self {
        Self::Find {
            within_shard: SessionId::of_name(ShardId(0), name).0,
        }
    }

    pub fn kind(&self) -> QueryKind {
        match self {
            Self::Summary { .. } | Self::Find { .. } => QueryKind::Session,
            Self::Reports {
                start: Start::Last(_),
                ..
            } => QueryKind::Latest,
            Self::Reports {
                start: Start::From(_),
                ..
            } => QueryKind::Older,
            Self::Feed { .. } => QueryKind::Feed,
        }
    }
}
