//! The answering end.

use std::sync::{Arc, Weak};

use directory::{LogId, PieceId};
use history::ReadAt;
use wire::ShardId;

use super::{CopyError, MAX_RANGE_BYTES, Reply, Request, Stream, Urgency, receive, send};
use crate::{reads, shared::Shared};

/// Serves peers for as long as the [`Storage`](crate::Storage) that made it is open.
#[derive(Clone)]
pub struct CopySource(Weak<Shared>);

impl CopySource {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        Self(Arc::downgrade(shared))
    }

    /// Answers one peer, blocking until it hangs up or falls silent.
    pub fn serve(&self, mut stream: impl Stream) {
        let mut answer_one = || {
            let request = receive(&mut stream)?;
            let Some(shared) = self.0.upgrade().filter(|shared| !shared.is_stopped()) else {
                return Ok(false);
            };
            let reply = answer(&shared, request).unwrap_or(Reply::Nothing);
            drop(shared);
            send(&mut stream, &reply).map(|()| true)
        };
        loop {
            match answer_one() {
                Ok(true) => {}
                // If it mattered, the peer tries again and says why.
                Ok(false) | Err(CopyError::Network(_)) => return,
                Err(error) => return tracing::warn!("a peer's request for a copy is refused: {error}"),
            }
        }
    }
}

fn answer(shared: &Shared, request: Request) -> Option<Reply> {
    match request {
        Request::Checkpoint { log, after } => {
            shared.replica(log)?.checkpoint().filter(|it| it.at.index > after).map(Reply::Checkpoint)
        }
        Request::Range { shard, id, offset, len, urgency } => {
            let len = MAX_RANGE_BYTES.min(len as usize);
            if urgency == Urgency::Background {
                shared
                    .copy_limits
                    .outgoing
                    .spend(shared.description(shard, id)?.bytes.saturating_sub(offset).min(len as u64));
            }
            read_range(shared, shard, id, offset, len)
        }
        Request::Lookup { shard, lookup, silent } => {
            reads::look_up_here(shared, shard, &lookup, &silent).map(Reply::Found)
        }
    }
}

fn read_range(shared: &Shared, shard: ShardId, id: PieceId, offset: u64, len: usize) -> Option<Reply> {
    let replica = shared.replica(LogId::Shard(shard))?;
    let (_held, folder) = (replica.hold()?, replica.folder.as_ref()?);
    let read = folder.checked(id).and_then(|piece| {
        let offset = offset.min(piece.bytes());
        let bytes = piece.read_at(offset, len.min((piece.bytes() - offset) as usize))?;
        Ok(Reply::Range(piece.description(), bytes))
    });
    read.map_err(|error| shared.put_up_with(folder, error)).ok()
}
