//! Copying checkpoints and segments between servers.
//!
//! Each connection carries one request, and the source keeps nothing between them. The copier asks
//! for "the segment that holds cut N", not for a name, so it does not matter how either end has merged,
//! nor whether the source merges meanwhile: every answer covers a cut that was missing.
//!
//! ```text
//! Checkpoint{after} ──▶            Segment{from_cut} ──▶
//!                   ◀── the value                    ◀── its description
//!                                  bytes already here ──▶
//!                                                    ◀── the rest of the file
//! ```

mod copier;
mod source;

use std::{
    io::{self, Read, Write},
    sync::{Arc, atomic::AtomicUsize},
};

pub use copier::{fetch, repair};
use directory::{LogId, ServerId};
use history::Description;
use replication::Index;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use server::Checkpoint;
pub use source::CopySource;

use crate::{
    sealed::{self, Unreadable},
    throttle::Throttle,
};

/// A checkpoint of 25 million sessions. Memory is taken only as the bytes arrive.
const MOST_MESSAGE_BYTES: u32 = 1 << 30;

/// A blocking, authenticated connection to a peer, whose reads and writes time out.
pub trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

/// Connects to a peer, which hands its end to [`CopySource::serve`].
pub type Dial = Arc<dyn Fn(ServerId) -> io::Result<Box<dyn Stream>> + Send + Sync>;

pub struct Limits {
    incoming: Throttle,
    outgoing: Throttle,
    serving: AtomicUsize,
}

impl Limits {
    pub fn new(bytes_per_s: u64) -> Self {
        let throttle = || Throttle::new(bytes_per_s);
        Self { incoming: throttle(), outgoing: throttle(), serving: AtomicUsize::new(0) }
    }
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// The source's checkpoint, if its index is above `after`.
    Checkpoint { log: LogId, after: Index },
    /// The source's oldest segment that holds this cut or a later one.
    Segment { log: LogId, from_cut: u64 },
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Checkpoint(Checkpoint),
    Segment(Description),
    Nothing,
    Busy,
}

#[derive(Debug, thiserror::Error)]
enum CopyError {
    #[error(transparent)]
    Network(#[from] io::Error),
    #[error("a message could not be read: {0}")]
    Unreadable(#[from] Unreadable),
    #[error("a message was too long, or was not what was asked for")]
    Unexpected,
    #[error("it is busy with other copies")]
    Busy,
    #[error("the disk here has no room for {0} more bytes; free some space")]
    NoRoom(u64),
    #[error(transparent)]
    History(#[from] history::Error),
}

fn send(stream: &mut dyn Stream, message: &impl Serialize) -> Result<(), CopyError> {
    let message = sealed::seal(message);
    let len = u32::try_from(message.len()).map_err(|_| CopyError::Unexpected)?;
    stream.write_all(&[&len.to_le_bytes()[..], &message].concat())?;
    Ok(stream.flush()?)
}

fn receive<T: DeserializeOwned>(stream: &mut dyn Stream) -> Result<T, CopyError> {
    let mut len = [0; 4];
    stream.read_exact(&mut len)?;
    let len = u32::from_le_bytes(len);
    if len > MOST_MESSAGE_BYTES {
        return Err(CopyError::Unexpected);
    }
    let mut message = Vec::new();
    if stream.take(len.into()).read_to_end(&mut message)? < len as usize {
        return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
    }
    Ok(sealed::unseal(&message)?)
}
