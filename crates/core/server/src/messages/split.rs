//! What the parties to a split say to each other.

use bytes::Bytes;
use directory::Child;
use replication::Incarnation;
use serde::{Deserialize, Serialize};
use wire::ShardId;

use crate::{
    Names,
    shard::state::{mail::Part, stage::Handover},
};

/// How far a shard has got. It is repeated to the control group until the directory shows it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum SplitProgress {
    /// From each holder of a pending child, while nothing shows that its log has begun.
    Untouched(Incarnation),
    /// From a child's leader, once all five voters are recovered and have its log's number.
    Running {
        log_number: u64,
    },
    Open,
    Closed([Child; 2]),
}

/// A child's leader asks its parent for a page of its sessions. Until the parent closes, it says that the child is there.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct PageRequest {
    pub child: ShardId,
    pub log_number: u64,
    /// A place among the child's sessions, in order of id.
    pub from: u32,
    pub count: u32,
}

/// Some of a child's sessions. Any leader of the parent gives the same pages, since they never change.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SessionPage {
    pub child: ShardId,
    /// Of the parent's `Close`. An unsafe recovery can lose that, and pages of the next one must not be mixed with these.
    pub close_id: u64,
    pub from: u32,
    pub count: u32,
    /// How many sessions the child has in all.
    pub total: u32,
    /// As in a session snapshot.
    pub rows: Bytes,
    pub names: Names,
    /// With the first page.
    pub handover: Option<Handover>,
    /// These sessions' mailboxes.
    #[serde(with = "directory::since_v2")]
    pub mail: Part,
}

impl SessionPage {
    pub fn until(&self) -> u32 {
        self.from.saturating_add(self.count)
    }
}
