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
use serde::{Deserialize, Serialize};
use server::Checkpoint;
pub use source::{CopySource, read_range};
use wire::ShardId;

use crate::{
    disk::checksummed::{self, Unreadable},
    pacing::Throttle,
};

/// A checkpoint of 25 million sessions. Memory is taken only as the bytes arrive.
const MAX_MESSAGE_BYTES: u32 = 1 << 30;
/// Several times the longest request, and all that a reply has besides a range.
const MAX_FIELDS_BYTES: u32 = 1024;
/// More than a real checkpoint of that length has. They are compressed, and a false one could have thousands of times as many.
const MAX_SESSIONS: usize = 1 << 25;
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

fn receive_request(stream: &mut dyn Stream) -> Result<Request, CopyError> {
    Ok(checksummed::decode(&receive(stream, MAX_FIELDS_BYTES)?)?)
}

/// It may take no more memory than a true answer to `request` could.
fn receive_reply(stream: &mut dyn Stream, request: &Request) -> Result<Reply, CopyError> {
    let (max_bytes, max_sessions) = match request {
        Request::Range { len, .. } | Request::Remnant { len, .. } => (len + MAX_FIELDS_BYTES, 0),
        Request::Checkpoint { .. } => (MAX_MESSAGE_BYTES, MAX_SESSIONS),
        Request::Indexes { .. } | Request::DiskStates { .. } => (MAX_MESSAGE_BYTES, 0),
    };
    let message = receive(stream, max_bytes)?;
    // After the version comes the variant, of which `Reply::Checkpoint` is the first.
    if let [_, _, _, _, 0, checkpoint @ ..] = &message[..]
        && Checkpoint::most_sessions_in(checkpoint) > max_sessions
    {
        return Err(CopyError::TooLong);
    }
    Ok(checksummed::decode(&message)?)
}

fn receive(stream: &mut dyn Stream, max_bytes: u32) -> Result<Vec<u8>, CopyError> {
    let mut len = [0; 4];
    stream.read_exact(&mut len)?;
    let len = u32::from_le_bytes(len);
    if len > max_bytes {
        return Err(CopyError::TooLong);
    }
    let mut message = Vec::with_capacity((len as usize).min(2 * MAX_RANGE_BYTES));
    if stream.take(len.into()).read_to_end(&mut message)? < len as usize {
        return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
    }
    Ok(message)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use directory::{Manifest, Piece};

    use super::*;

    /// Gives these bytes whatever it is sent, and counts those that are taken.
    struct Liar(io::Cursor<Vec<u8>>, Arc<AtomicUsize>);

    impl Read for Liar {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let count = |bytes: &usize| _ = self.1.fetch_add(*bytes, Ordering::Relaxed);
            self.0.read(buffer).inspect(count)
        }
    }

    impl Write for Liar {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    fn framed(message: &impl Serialize) -> io::Cursor<Vec<u8>> {
        let mut framed = io::Cursor::new(Vec::new());
        send(&mut framed, message).unwrap();
        framed.set_position(0);
        framed
    }

    fn ask(request: &Request, reply: &impl Serialize) -> Result<Reply, CopyError> {
        let reply = framed(reply);
        let dial = move |_, _| Ok(Box::new(Liar(reply.clone(), Arc::default())) as _);
        Peers::new(Arc::new(dial)).ask(ServerId(2), request)
    }

    fn range() -> Request {
        let (segment, piece) = (
            Manifest::default().flush(Default::default()),
            Piece::PARTS[0],
        );
        Request::Range {
            shard: ShardId(0),
            id: PieceId { segment, piece },
            offset: 0,
            len: MAX_RANGE_BYTES as u32,
        }
    }

    #[test]
    fn a_request_longer_than_any_real_one_is_not_read() {
        let taken = Arc::new(AtomicUsize::new(0));
        let request = framed(&Bytes::from(vec![0; 1 << 20]));

        CopySource(Default::default()).serve(Liar(request, taken.clone()));

        assert_eq!(taken.load(Ordering::Relaxed), 4);
    }

    #[test]
    fn a_reply_longer_than_the_range_that_was_asked_for_is_not_read() {
        let reply = |bytes| Reply::Range(Description::default(), vec![0; bytes].into());

        assert!(ask(&range(), &reply(MAX_RANGE_BYTES)).is_ok());
        assert!(ask(&range(), &reply(2 * MAX_RANGE_BYTES)).is_err());
    }

    #[test]
    fn a_short_reply_cannot_unpack_to_any_number_of_sessions() {
        let checkpoint = Checkpoint {
            session_snapshot: vec![0; 67].into(),
            ..Checkpoint::default()
        };
        // The reply as it is sent, with its one block of sessions repeated.
        type Sent = (u8, replication::Checkpointed, u64, Bytes, Vec<Bytes>, u8);
        let reply = postcard::to_stdvec(&Reply::Checkpoint(checkpoint)).unwrap();
        let reply = |blocks| {
            let mut reply: Sent = postcard::from_bytes(&reply).unwrap();
            reply.4 = vec![reply.4[0].clone(); blocks];
            reply
        };
        let (log, after) = (LogId::Control, 0);

        assert!(ask(&Request::Checkpoint { log, after }, &reply(1000)).is_ok());
        assert!(ask(&Request::Checkpoint { log, after }, &reply(10_000)).is_err());
        assert!(ask(&range(), &reply(1)).is_err());
    }
}
