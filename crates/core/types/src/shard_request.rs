//! Requests that the API has already divided among shards. They all need group version 2.
//!
//! A shard that no longer has one of the sessions says so, and its caller tries again once the directory shows the split.

use serde::{Deserialize, Serialize};

use crate::{ListedReplacement, WorkshopRequest};

/// For one shard's leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardRequest {
    /// About replaced trackers.
    Workshop(WorkshopRequest),
}

/// It is given only once all that it tells of has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardAnswer {
    /// For [`ShardRequest::Workshop`].
    Replacements(Vec<ListedReplacement>),
}
