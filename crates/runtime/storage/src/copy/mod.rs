//! What servers' disks ask of each other: a checkpoint, a piece's bytes, or indexes. This is for background work,
//! which may wait. Queries use [messages](crate::reads).
//!
//! A connection carries one request after another, and the answering end keeps nothing between them.

mod client;
mod counted;
pub mod disk_states;
pub mod fetch;
mod source;

use std::{
    collections::BTreeMap,
    io::{self, Read, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
pub use client::Peers;
use directory::{Description, Directory, LogId, Object, PieceId, ServerId, since_v2};
use replication::{DiskState, Index};
use serde::{Deserialize, Serialize};
use server::Checkpoint;
pub use source::{CopySource, read_range};
use wire::ShardId;

use crate::{
    disk::checksummed::{self, Unreadable},
    pacing::Throttle,
};

/// Memory is taken only as the bytes arrive.
const MAX_INDEXES_BYTES: u32 = 256 << 20;
/// A directory must fit in a frame, which is this long.
const MAX_DIRECTORY_BYTES: u32 = 64 << 20;
/// Several times the longest request, and all that a reply has besides a range.
const MAX_FIELDS_BYTES: u32 = 1024;
/// The most of a piece that one request may ask for. It fills a 20 ms round trip at 200 MB/s.
pub const MAX_RANGE_BYTES: usize = 4 << 20;

/// The most bytes that a peer's checkpoint may unpack to. It is compressed, so a false one could unpack to thousands of
/// times its length.
#[derive(Clone, Copy, Debug)]
pub struct CheckpointLimit(pub usize);

impl CheckpointLimit {
    /// Room for one shard of five million vehicles, where the design has two million in all its shards together.
    pub const USUAL: Self = Self(768 << 20);

    /// A true checkpoint is sent in under 128 bytes a vehicle, however they are named, and under half that as a rule.
    fn message_bytes(self) -> u32 {
        (self.0 / 3).try_into().unwrap_or(u32::MAX)
    }
}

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
    bytes_copied: AtomicU64,
    /// Small enough, at a low rate, that a peer who shares the limit with others does not time out.
    pub range_bytes: usize,
}

impl Limits {
    /// Notes bulk that has crossed a link, so that a full link is not taken for a slow server.
    pub fn count(&self, bytes: usize) {
        self.bytes_copied.fetch_add(bytes as u64, Relaxed);
    }

    pub fn new(bytes_per_s: u64) -> Self {
        let throttle = || Throttle::new(bytes_per_s);
        let range_bytes = ((bytes_per_s / 16) as usize)
            .next_power_of_two()
            .clamp(64 << 10, MAX_RANGE_BYTES);
        Self {
            incoming: throttle(),
            outgoing: throttle(),
            bytes_copied: AtomicU64::new(0),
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
    /// A range of the reply that was last [held](Reply::Held) on this connection.
    OfHeld {
        #[serde(serialize_with = "since_v2::variant")]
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
    /// In place of a long checkpoint, how many bytes it is sent as. They are to be asked for on credit.
    Held(#[serde(serialize_with = "since_v2::variant")] u32),
    OfHeld(#[serde(serialize_with = "since_v2::variant")] Bytes),
}

#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error(transparent)]
    Network(#[from] io::Error),
    #[error("a message could not be read: {0}")]
    Unreadable(#[from] Unreadable),
    #[error("a message was too long")]
    TooLong,
    #[error("a reply was not of the kind that was asked for")]
    NoAnswer,
}

fn send(stream: &mut dyn Stream, message: &impl Serialize) -> Result<(), CopyError> {
    send_framed(stream, &frame(message)?)
}

fn frame(message: &impl Serialize) -> Result<Vec<u8>, CopyError> {
    let mut framed = checksummed::encode_after(vec![0; 4], message);
    let len = u32::try_from(framed.len() - 4).map_err(|_| CopyError::TooLong)?;
    framed[..4].copy_from_slice(&len.to_le_bytes());
    Ok(framed)
}

fn send_framed(stream: &mut dyn Stream, framed: &[u8]) -> Result<(), CopyError> {
    stream.write_all(framed)?;
    Ok(stream.flush()?)
}

fn receive_request(stream: &mut dyn Stream) -> Result<Request, CopyError> {
    Ok(checksummed::decode(&receive(stream, MAX_FIELDS_BYTES)?)?)
}

/// It may take no more memory than a true answer to `request` could.
fn receive_reply(
    stream: &mut dyn Stream,
    request: &Request,
    limit: CheckpointLimit,
) -> Result<Reply, CopyError> {
    // Which of `Reply`'s variants answers it, besides `Nothing`.
    const NOTHING: u32 = 2;
    const HELD: u32 = 6;
    let (answer, max_bytes) = match request {
        Request::Checkpoint { .. } => (0, limit.message_bytes()),
        Request::Range { len, .. } => (1, len + MAX_FIELDS_BYTES),
        Request::Indexes { .. } => (3, MAX_INDEXES_BYTES),
        Request::DiskStates { .. } => (4, MAX_DIRECTORY_BYTES),
        Request::Remnant { len, .. } => (5, len + MAX_FIELDS_BYTES),
        Request::OfHeld { len, .. } => (7, len + MAX_FIELDS_BYTES),
    };
    let message = receive(stream, max_bytes)?;
    let (version, value) = checksummed::value_in(&message)?;
    // It is read as the decoder will read it, since a number can be spelt in several ways.
    let (variant, fields) = postcard::take_from_bytes(value).map_err(|_| Unreadable::Damaged)?;
    let is_for_a_checkpoint = matches!(request, Request::Checkpoint { .. });
    if !([answer, NOTHING].contains(&variant) || variant == HELD && is_for_a_checkpoint) {
        return Err(CopyError::NoAnswer);
    }
    if variant == answer && is_for_a_checkpoint {
        let bytes = version
            .scope(|| Checkpoint::most_bytes_in(fields))
            .ok_or(Unreadable::Damaged)?;
        if bytes > limit.0 {
            return Err(CopyError::TooLong);
        }
    }
    let reply = version.scope(|| postcard::from_bytes(value));
    Ok(reply.map_err(|_| Unreadable::Damaged)?)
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
    use wire::{Prefix, SessionId};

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
        ask_within(CheckpointLimit::USUAL, request, reply)
    }

    fn ask_within(
        limit: CheckpointLimit,
        request: &Request,
        reply: &impl Serialize,
    ) -> Result<Reply, CopyError> {
        let reply = framed(reply);
        let dial = move |_, _| Ok(Box::new(Liar(reply.clone(), Arc::default())) as _);
        Peers::new(Arc::new(dial), limit).ask(ServerId(2), request)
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

    /// A [`Reply::Checkpoint`] as it is sent, after its variant.
    #[derive(Clone, Serialize, Deserialize)]
    struct Sent {
        head: (replication::Checkpointed, u64),
        state: Bytes,
        sessions: Vec<Bytes>,
        names: Vec<(Prefix, Bytes)>,
    }

    impl Sent {
        /// Each block has one session or one name, but nothing says so until it has been unpacked.
        fn of(session_blocks: usize, name_blocks: u16) -> Self {
            let checkpoint = Checkpoint {
                sessions: server::SessionSnapshot::new(
                    vec![0; 67].into(),
                    [(SessionId(0), "van")].into_iter().collect(),
                ),
                ..Checkpoint::default()
            };
            let one: Self =
                postcard::from_bytes(&postcard::to_stdvec(&checkpoint).unwrap()).unwrap();
            let name_block = |prefix| (Prefix(prefix), one.names[0].1.clone());
            Self {
                sessions: vec![one.sessions[0].clone(); session_blocks],
                names: (0..name_blocks).map(name_block).collect(),
                ..one
            }
        }
    }

    const CHECKPOINT: Request = Request::Checkpoint {
        log: LogId::Control,
        after: 0,
    };

    #[test]
    fn a_short_reply_cannot_unpack_to_any_number_of_sessions() {
        assert!(ask(&CHECKPOINT, &(0_u8, Sent::of(1000, 0))).is_ok());
        assert!(ask(&CHECKPOINT, &(0_u8, Sent::of(10_000, 0))).is_err());
        assert!(ask(&range(), &(0_u8, Sent::of(1, 0))).is_err());
    }

    #[test]
    fn no_part_of_a_checkpoint_can_unpack_to_a_gigabyte_however_its_variant_is_spelt() {
        let long_state = Sent {
            state: vec![0; 64 << 20].into(),
            ..Sent::of(0, 0)
        };
        let taken = [
            ask(&CHECKPOINT, &(0_u8, Sent::of(4000, 0))),
            ask(&CHECKPOINT, &(0_u8, Sent::of(0, 4000))),
            ask(&CHECKPOINT, &(0_u8, long_state)),
            ask(&CHECKPOINT, &([0x80_u8, 0], Sent::of(10_000, 0))),
            ask(&range(), &([0x80_u8, 0], Sent::of(10_000, 0))),
        ];

        assert_eq!(taken.map(|it| it.is_ok()), [false; 5]);
    }

    /// With 4,000 in a block, that is twice the design's whole fleet. The state is five times that of five years.
    #[test]
    fn a_checkpoint_of_four_million_named_vehicles_and_a_long_history_is_taken() {
        let sent = Sent {
            state: vec![0; 12 << 20].into(),
            ..Sent::of(1000, 1000)
        };

        assert!(ask(&CHECKPOINT, &(0_u8, sent)).is_ok());
    }

    #[test]
    fn one_of_eight_million_is_taken_once_the_operator_allows_it() {
        let reply = (0_u8, Sent::of(2000, 2000));

        assert!(matches!(ask(&CHECKPOINT, &reply), Err(CopyError::TooLong)));
        assert!(ask_within(CheckpointLimit(1536 << 20), &CHECKPOINT, &reply).is_ok());
    }

    #[test]
    fn requests_and_replies_keep_their_formats() {
        golden::check::<Request>("copy-request");
        golden::check::<Reply>("copy-reply");
    }
}
