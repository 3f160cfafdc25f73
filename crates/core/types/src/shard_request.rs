//! Requests that the API has already divided among shards.
//!
//! A shard that no longer has one of the sessions says so, and its caller tries again once the directory shows the split.

use serde::{Deserialize, Serialize};

use crate::{GatewayBatch, ListedReplacement, PartOutcome, WorkshopRequest};

/// For one shard's leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardRequest {
    /// About replaced trackers.
    Workshop(WorkshopRequest),
    /// Reports to save.
    Gateway(GatewayBatch),
}

/// It is given only once all that it tells of has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardAnswer {
    /// For [`ShardRequest::Workshop`].
    Replacements(Vec<ListedReplacement>),
    /// For [`ShardRequest::Gateway`], in the order of its parts.
    Parts(Vec<PartOutcome>),
}

impl ShardAnswer {
    /// How many new reports it tells of.
    pub fn reports_saved(&self) -> u64 {
        let Self::Parts(outcomes) = self else {
            return 0;
        };
        let new = |it: &PartOutcome| match *it {
            PartOutcome::Saved(_, count) => count.into(),
            _ => 0u64,
        };
        outcomes.iter().map(new).sum()
    }
}
