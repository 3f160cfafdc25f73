//! What servers' disks say to each other to read history. It travels in the ordinary frames, so that no thread
//! waits for it, and may be lost like any other message.

use std::time::Duration;

use bytes::Bytes;
use directory::{Description, Piece, PieceId, SegmentId, ServerId};
use serde::{Deserialize, Serialize};
use wire::ShardId;

use crate::{Found, Lookup};

#[derive(Serialize, Deserialize)]
pub struct HistoryRead {
    pub shard: ShardId,
    pub lookup: Lookup,
    /// The asker has found that the reports are archived, and lacks the indexes that say where.
    pub is_in_archive: bool,
    /// The holders not to wait for.
    pub silent: Vec<ServerId>,
    /// Until nobody awaits it. Servers share no monotonic clock, so each makes a deadline of its own from this.
    pub time_left: Duration,
}

impl HistoryRead {
    /// Outlasts a failover.
    pub const MAX_TIME_LEFT: Duration = Duration::from_secs(4);
}

#[derive(Serialize, Deserialize)]
pub enum ReadMessage {
    Request { call: CallId, request: ReadRequest },
    Reply { call: CallId, reply: ReadReply },
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallId {
    /// The id of the read that it is for. That is random, so a later process cannot take the reply for its own.
    pub read: u64,
    pub number: u64,
}

#[derive(Serialize, Deserialize)]
pub enum ReadRequest {
    Lookup(HistoryRead),
    /// Which pieces of a segment the peer has.
    Describe {
        shard: ShardId,
        segment: SegmentId,
    },
    Range {
        shard: ShardId,
        id: PieceId,
        offset: u64,
        len: u32,
    },
}

#[derive(Serialize, Deserialize)]
pub enum ReadReply {
    Found(Found),
    Pieces(Vec<(Piece, Description)>),
    Range(Description, Bytes),
    Nothing,
    /// The reply is waiting for its turn on a link, and follows.
    Delayed(#[serde(serialize_with = "directory::since_v2::variant")] ()),
}
