//! One shard, as the tables see it.

use std::sync::Arc;

use directory::Manifest;
use server::{Checkpoint, Rank};
use wire::ShardId;

/// What the tables take from a backup.
pub(crate) struct Shard {
    pub id: ShardId,
    pub rank: Rank,
    pub manifest: Arc<Manifest>,
    pub checkpoint: Checkpoint,
}
