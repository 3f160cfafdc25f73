//! A Raft group's snapshot, as it is saved and sent to peers.

use bytes::Bytes;
use replication::Checkpointed;
use serde::{Deserialize, Serialize, Serializer};
use types::Names;

use super::{layers::SessionSnapshot, names_encoding, snapshot_encoding};

/// Stands in for a log up to some index. It lists a shard's history, but needs none of it to be here.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "Read")]
pub struct Checkpoint {
    pub at: Checkpointed,
    /// Always 0 for the control group, which has no history.
    pub flushes: u64,
    /// The state machine, encoded, but for a shard's sessions.
    pub state: Bytes,
    pub sessions: SessionSnapshot,
}

#[derive(Deserialize)]
#[serde(rename = "Checkpoint")]
struct Read {
    at: Checkpointed,
    flushes: u64,
    state: Bytes,
    #[serde(with = "snapshot_encoding")]
    session_snapshot: Bytes,
    #[serde(with = "names_encoding")]
    names: Names,
}

impl From<Read> for Checkpoint {
    fn from(read: Read) -> Self {
        Self {
            at: read.at,
            flushes: read.flushes,
            state: read.state,
            sessions: SessionSnapshot::with_lines(read.session_snapshot, read.names),
        }
    }
}

impl Serialize for Checkpoint {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.at, self.flushes, &self.state, &self.sessions).serialize(serializer)
    }
}

/// How many times as long a state can be in memory. A segment or an erasure that is all zeros comes nearest.
const STATE_GROWTH: usize = 16;

impl Checkpoint {
    /// The most that an encoded one could unpack to, told without unpacking any of it. `None` if it is unreadable.
    pub fn most_bytes_in(encoded: &[u8]) -> Option<usize> {
        type Head<'a> = (Checkpointed, u64, &'a [u8], usize);
        let ((.., state, session_blocks), mut rest) =
            postcard::take_from_bytes::<Head<'_>>(encoded).ok()?;
        for _ in 0..session_blocks {
            rest = postcard::take_from_bytes::<&[u8]>(rest).ok()?.1;
        }
        let name_blocks: usize = postcard::from_bytes(rest).ok()?;
        let sessions = session_blocks.saturating_mul(snapshot_encoding::BLOCK_BYTES);
        let names = name_blocks.saturating_mul(names_encoding::BLOCK_BYTES);
        Some((state.len() * STATE_GROWTH + sessions).saturating_add(names))
    }
}
