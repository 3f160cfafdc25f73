//! What servers' disks ask of each other: a checkpoint, a piece's bytes, or indexes. This is for background work,
//! which may wait. Queries use [messages](crate::reads).
//!
//! A connection carries one request after another, and the answering end keeps nothing between them.

mod client;
pub mod disk_states;
pub mod fetch;
mod source;

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
pub use client::Peers;
use directory::{Description, Directory, LogId, Object, PieceId, ServerId};
use replication::{DiskState, Index};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use server::Checkpoint;
pub use source::{CopySource, read_range};
use wire::ShardId;

use crate::{
    disk::checksummed::{self, Unreadable},
    pacing::Throttle,
};

/// A checkpoint of 25 million sessions. Memory is taken only as the bytes arrive.
const MAX_MESSAGE_BYTES: u32 = 1 << 30;
/// The most of a piece that one request may ask for. It fills a 20 ms round trip at 200 MB/s.
pub const MAX_RANGE_BYTES: usize = 4 << 20;

/// A blocking, authenticated connection to a peer, whose reads and writes time out.
pub trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

/// Connects to a peer, which hands its end to [`CopySource::serve`]. The connection is to fail once it
/// has stalled for the given time.
pub type Dial = Arc<dyn Fn(ServerId, Duration) -> io::Result<Box<dyn Stream>> + Send + Sync>;

/// On all background copies together. Queries are not held to them.
pub struct Limits {
    pub incoming: Throttle,
    outgoing: Throttle,
    /// Small enough, at a low rate, that a peer who shares the limit with others does not time out.
    pub range_bytes: usize,
}

impl Limits {
    pub fn new(bytes_per_s: u64) -> Self {
        let throttle = || Throttle::new(bytes_per_s);
        let range_bytes = ((bytes_per_s / 16) as usize)
            .next_power_of_two()
            .clamp(64 << 10, MAX_RANGE_BYTES);
        Self {
            incoming: throttle(),
            outgoing: throttle(),
            range_bytes,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The peer's checkpoint, if its index is above `after`.
    Checkpoint { log: LogId, after: Index },
    /// As much of this range of a piece as there is.
    Range {
        shard: ShardId,
        id: PieceId,
        offset: u64,
        len: u32,
    },
    /// The peer's copy of the indexes of an archived part.
    Indexes { shard: ShardId, object: Object },
    /// What the peer's replicas are worth, and its directory if that has a version above `after`.
    DiskStates { after: u64 },
    /// A range of whatever file the peer has of a piece, unchecked.
    Remnant {
        shard: ShardId,
        id: PieceId,
        offset: u64,
        len: u32,
    },
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Checkpoint(Checkpoint),
    Range(Description, Bytes),
    Nothing,
    Indexes(Bytes),
    DiskStates(BTreeMap<LogId, DiskState>, Option<Arc<Directory>>),
    Remnant(Bytes),
}

#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error(transparent)]
    Network(#[from] io::Error),
    #[error("a message could not be read: {0}")]
    Unreadable(#[from] Unreadable),
    #[error("a message was too long")]
    TooLong,
}

fn send(stream: &mut dyn Stream, message: &impl Serialize) -> Result<(), CopyError> {
    let mut framed = checksummed::encode_after(vec![0; 4], message);
    let len = u32::try_from(framed.len() - 4).map_err(|_| CopyError::TooLong)?;
    framed[..4].copy_from_slice(&len.to_le_bytes());
    stream.write_all(&framed)?;
    Ok(stream.flush()?)
}

fn receive<T: DeserializeOwned>(stream: &mut dyn Stream) -> Result<T, CopyError> {
    let mut len = [0; 4];
    stream.read_exact(&mut len)?;
    let len = u32::from_le_bytes(len);
    if len > MAX_MESSAGE_BYTES {
        return Err(CopyError::TooLong);
    }
    let mut message = Vec::with_capacity((len as usize).min(2 * MAX_RANGE_BYTES));
    if stream.take(len.into()).read_to_end(&mut message)? < len as usize {
        return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
    }
    Ok(checksummed::decode(&message)?)
}
