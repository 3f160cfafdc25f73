//! The answering end.

use std::sync::{Arc, Weak, atomic::Ordering::Relaxed};

use bytes::Bytes;
use directory::{Description, LogId, PieceId, ServerId};
use segments::ReadAt;
use types::Purpose;
use wire::ShardId;

use super::{
    CopyError, MAX_RANGE_BYTES, Reply, Request, Stream, frame, receive_request, send, send_framed,
};
use crate::{archive::indexes, lock, shared::Shared};

/// A checkpoint that is no longer than a flow's first credit is sent at once.
const MAX_UNHELD_BYTES: usize = 2 * super::client::STEP_BYTES;

/// Serves peers for as long as the [`Storage`](crate::Storage) that made it is open.
#[derive(Clone)]
pub struct CopySource(pub(super) Weak<Shared>);

impl CopySource {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        Self(Arc::downgrade(shared))
    }

    /// To and from peers, and to the archive.
    pub fn bytes_copied(&self) -> u64 {
        (self.0.upgrade()).map_or(0, |shared| shared.copy_limits.bytes_copied.load(Relaxed))
    }

    /// The bytes that this disk's own requests have exchanged with each peer since the last call.
    pub fn take_uncounted(&self) -> impl Iterator<Item = (ServerId, Purpose, u64)> + use<> {
        let shared = self.0.upgrade();
        shared
            .map(|it| it.peers.take_uncounted())
            .into_iter()
            .flatten()
    }

    /// Answers one peer, blocking until it hangs up or falls silent.
    pub fn serve(&self, mut stream: impl Stream) {
        let mut held = Bytes::new();
        let mut answer_one = || {
            let request = receive_request(&mut stream)?;
            let Some(shared) = self.0.upgrade().filter(|shared| !shared.is_stopped()) else {
                return Ok(false);
            };
            let reply = answer(&shared, request, &mut held).unwrap_or(Reply::Nothing);
            let may_hold = matches!(reply, Reply::Checkpoint(_));
            drop(shared);
            let framed = frame(&reply)?;
            if may_hold && framed.len() > MAX_UNHELD_BYTES {
                held = framed.into();
                return send(&mut stream, &Reply::Held(held.len() as u32)).map(|()| true);
            }
            if let Some(shared) = self.0.upgrade() {
                shared.copy_limits.count(framed.len());
            }
            send_framed(&mut stream, &framed).map(|()| true)
        };
        loop {
            match answer_one() {
                Ok(true) => {}
                // If it mattered, the peer tries again and says why.
                Ok(false) | Err(CopyError::Network(_)) => return,
                Err(error) => {
                    return tracing::warn!("a peer's request for a copy is refused: {error}");
                }
            }
        }
    }
}

fn answer(shared: &Shared, request: Request, held: &mut Bytes) -> Option<Reply> {
    match request {
        Request::OfHeld { offset, len } => {
            let start = usize::try_from(offset).ok()?;
            let end = start.checked_add(MAX_RANGE_BYTES.min(len as usize))?;
            let part = held.slice_ref(held.get(start..end)?);
            if end == held.len() {
                *held = Bytes::new();
            }
            Some(Reply::OfHeld(part))
        }
        Request::Checkpoint { log, after } => shared
            .replica(log)?
            .checkpoint()
            .filter(|it| it.at.index > after)
            .map(Reply::Checkpoint),
        Request::Range {
            shard,
            id,
            offset,
            len,
        } => {
            let len = MAX_RANGE_BYTES.min(len as usize);
            let listed = shared.description(shard, id);
            let left = listed.map_or(u64::MAX, |it| it.bytes.saturating_sub(offset));
            shared.copy_limits.outgoing.spend(left.min(len as u64));
            read_range(shared, shard, id, offset, len)
                .map(|(file, bytes)| Reply::Range(file, bytes))
        }
        Request::Remnant {
            shard,
            id,
            offset,
            len,
        } => {
            let len = MAX_RANGE_BYTES.min(len as usize);
            shared.copy_limits.outgoing.spend(len as u64);
            let replica = shared.replica(LogId::Shard(shard))?;
            let (_held, folder) = (replica.hold()?, replica.folder.as_ref()?);
            folder.remnant(id, offset, len).map(Reply::Remnant)
        }
        Request::DiskStates { after } => {
            let directory = shared.directory().filter(|it| it.version > after);
            Some(Reply::DiskStates(
                lock(&shared.disk_states).clone(),
                directory,
            ))
        }
        Request::Indexes { shard, object } => {
            let replica = shared.replica(LogId::Shard(shard))?;
            let (_held, folder) = (replica.hold()?, replica.folder.as_ref()?);
            let copy = indexes::read(folder, object)?;
            shared.copy_limits.outgoing.spend(copy.len() as u64);
            Some(Reply::Indexes(copy))
        }
    }
}

/// As much of a range of a piece as there is, checked. An empty range asks whether the whole piece is here. Any
/// other may come from one that is damaged elsewhere.
pub fn read_range(
    shared: &Shared,
    shard: ShardId,
    id: PieceId,
    offset: u64,
    len: usize,
) -> Option<(Description, Bytes)> {
    let replica = shared.replica(LogId::Shard(shard))?;
    let (_held, folder) = (replica.hold()?, replica.folder.as_ref()?);
    if len > 0 && folder.description(id).is_none() {
        return folder.salvage(id, offset, len.min(MAX_RANGE_BYTES));
    }
    let read = folder.checked(id).and_then(|piece| {
        let offset = offset.min(piece.bytes());
        let bytes = piece.read_at(
            offset,
            len.min(MAX_RANGE_BYTES)
                .min((piece.bytes() - offset) as usize),
        )?;
        Ok((piece.description(), bytes))
    });
    read.map_err(|error| shared.put_up_with(folder, error)).ok()
}
