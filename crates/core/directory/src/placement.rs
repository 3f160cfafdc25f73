//! Which servers hold one replicated log.

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};
use wire::ShardId;

use crate::{PARTS, ServerId, SiteId};

/// A majority of five is the promised three servers...
pub const REPLICAS: usize = 5;
/// ...and with at most two in a site, any three of them are in two sites.
pub const MAX_PER_SITE: usize = 2;

/// Names a Raft group. "Group" alone always means all the servers together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogId {
    Control,
    Shard(ShardId),
}

impl fmt::Display for LogId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Control => f.write_str("the control group"),
            Self::Shard(shard) => write!(f, "shard {shard}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The site that its vehicles usually reach.
    pub home: SiteId,
    /// Its voters when the log was empty, where a replica that replays the log must start.
    pub initial_voters: [ServerId; REPLICAS],
    /// The voters that it has or is moving to. The first should lead.
    pub target: [ServerId; REPLICAS],
    /// Every server that may be a member at this moment: the target, and those it is moving from.
    pub holders: BTreeSet<ServerId>,
    /// Counts changes of target.
    pub revision: u32,
    /// How far the log had got when it last let holders go.
    pub settled_at: LogPosition,
}

/// How far a log has got. Once that is committed, every later leader's log ends at or after it, in this
/// type's order.
///
/// Raft orders logs by term and index alone. But voters that a log has left behind can raise both without
/// limit, if they ever come to believe in themselves again. They cannot make up the moves that they missed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// How many changes of membership the log holds.
    pub generation: u32,
    pub term: u64,
    pub index: u64,
}

/// A committed entry of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Milestone {
    pub term: u64,
    pub index: u64,
}

impl Placement {
    pub(crate) fn found(home: SiteId, initial_voters: [ServerId; REPLICAS]) -> Self {
        let settled_at = LogPosition::default();
        Self {
            home,
            initial_voters,
            target: initial_voters,
            holders: initial_voters.into(),
            revision: 0,
            settled_at,
        }
    }

    /// Whether a log could run with these. Its first voters need not be listed still.
    pub(crate) fn may_be_voters(servers: &[ServerId; REPLICAS]) -> bool {
        let mut each = servers.iter().enumerate();
        each.all(|(nth, id)| id.is_valid() && !servers[..nth].contains(id))
    }

    pub(crate) fn set_target(&mut self, target: [ServerId; REPLICAS]) {
        self.target = target;
        self.holders.extend(target);
        self.revision += 1;
    }

    /// The log reports that it has reached `revision`'s target, so the other holders may let go.
    pub fn settle(&mut self, revision: u32, at: LogPosition) {
        if revision == self.revision && self.is_moving() {
            (self.holders, self.settled_at) = (self.target.into(), at);
        }
    }

    /// The two that are furthest from its home, which [may be sent no reports](crate::Redundancy::Light).
    pub fn light_voters(&self) -> &[ServerId] {
        &self.target[PARTS..]
    }

    pub fn is_moving(&self) -> bool {
        self.holders.len() > REPLICAS
    }
}
