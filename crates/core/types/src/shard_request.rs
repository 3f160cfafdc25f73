//! Requests that the API has already divided among shards.
//!
//! A shard that no longer has one of the sessions says so, and its caller tries again once the directory shows the split.

use directory::{GroupVersion, since_v4};
use serde::{Deserialize, Serialize};
use wire::SessionId;

use crate::{Ending, GatewayBatch, ListedReplacement, PartOutcome, WorkshopRequest};

/// For one shard's leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardRequest {
    /// About replaced trackers.
    Workshop(WorkshopRequest),
    /// Reports to save.
    Gateway(GatewayBatch),
    /// What it has ended of this session.
    EndingOf(#[serde(serialize_with = "since_v4::variant")] SessionId),
    /// Part of the operator's list, for a shard that [awaits it](directory::Layout::awaits_listed_endings).
    RepeatEndings {
        /// The count of unsafe recoveries.
        #[serde(serialize_with = "since_v4::variant")]
        recovery: u8,
        /// None marks the end of the list.
        endings: Vec<Ending>,
    },
    /// How far one command has got with all the shard's vehicles.
    CountCommand {
        /// The command's.
        #[serde(serialize_with = "since_v4::variant")]
        id: wire::CommandId,
        /// Passes over other senders' commands.
        only_from: Option<String>,
    },
}

/// It is given only once all that it tells of has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShardAnswer {
    /// For [`ShardRequest::Workshop`].
    Replacements(Vec<ListedReplacement>),
    /// For [`ShardRequest::Gateway`], in the order of its parts.
    Parts(Vec<PartOutcome>),
    /// For [`ShardRequest::EndingOf`].
    Ending(#[serde(serialize_with = "since_v4::variant")] Box<Ending>),
    /// For [`ShardRequest::RepeatEndings`]: whether that is done, or must be asked again.
    Repeated(#[serde(serialize_with = "since_v4::variant")] bool),
    /// For [`ShardRequest::CountCommand`].
    Counts(#[serde(serialize_with = "since_v4::variant")] crate::mail::ShardCounts),
}

impl ShardRequest {
    /// The group version from which every server can read it.
    pub fn needs(&self) -> GroupVersion {
        match self {
            Self::EndingOf(_) | Self::RepeatEndings { .. } => GroupVersion::V4,
            Self::CountCommand { .. } => GroupVersion::V4,
            _ => GroupVersion::V3,
        }
    }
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
