//! A Raft group's snapshot, as it is saved and sent to peers.

use std::sync::Arc;

use bytes::Bytes;
use replication::Checkpointed;
use serde::{Deserialize, Serialize};
use types::Names;

/// Stands in for a log up to some index. It lists a shard's history, but needs none of it to be here.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checkpoint {
    pub at: Checkpointed,
    /// Always 0 for the control group, which has no history.
    pub flushes: u64,
    /// The state machine, encoded, but for a shard's sessions.
    pub state: Bytes,
    /// A shard's sessions, in rows of one width.
    #[serde(with = "super::snapshot_encoding")]
    pub session_snapshot: Bytes,
    /// Of those that have been registered.
    #[serde(with = "super::names_encoding")]
    pub names: Arc<Names>,
}

impl Checkpoint {
    /// How many sessions an encoded one could unpack to, told without unpacking any. 0 if it is unreadable before those.
    pub fn most_sessions_in(encoded: &[u8]) -> usize {
        let head = postcard::from_bytes::<(Checkpointed, u64, &[u8], usize)>(encoded);
        head.map_or(0, |(.., blocks)| {
            blocks.saturating_mul(super::snapshot_encoding::ROWS_IN_A_BLOCK)
        })
    }
}
