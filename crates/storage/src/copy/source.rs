//! The giving end of a copy.

use std::sync::{Arc, Weak, atomic::Ordering};

use history::Segment;

use super::{CopyError, Reply, Request, Stream, receive, send};
use crate::{replica::Replica, shared::Shared};

/// With more, each one's share of the rate might not outrun its shard's growth. Further peers go to
/// another holder.
const MOST_SERVED: usize = 5;

/// Serves peers' copies for as long as the [`Storage`](crate::Storage) that made it is open.
#[derive(Clone)]
pub struct CopySource(Weak<Shared>);

impl CopySource {
    pub(crate) fn new(shared: &Arc<Shared>) -> Self {
        Self(Arc::downgrade(shared))
    }

    /// Answers one peer, blocking until that is done.
    pub fn serve(&self, mut stream: impl Stream) {
        let Some(shared) = self.0.upgrade().filter(|shared| !shared.is_stopped()) else { return };
        let is_busy = shared.copy_limits.serving.fetch_add(1, Ordering::Relaxed) >= MOST_SERVED;
        let served = receive(&mut stream).and_then(|request| match is_busy {
            true => send(&mut stream, &Reply::Busy),
            false => answer(&shared, request, &mut stream),
        });
        shared.copy_limits.serving.fetch_sub(1, Ordering::Relaxed);
        match served {
            Ok(()) => {}
            Err(CopyError::History(error)) => shared.put_up_with(error),
            // The peer tries again, and says why.
            Err(CopyError::Network(error)) => tracing::debug!("a copy to a peer ended early: {error}"),
            Err(error) => tracing::warn!("a peer's request for a copy is refused: {error}"),
        }
    }
}

fn answer(shared: &Shared, request: Request, stream: &mut dyn Stream) -> Result<(), CopyError> {
    let (Request::Checkpoint { log, .. } | Request::Segment { log, .. }) = request;
    let Some(replica) = shared.replica(log) else { return send(stream, &Reply::Nothing) };
    match request {
        Request::Checkpoint { after, .. } => {
            let checkpoint = replica.checkpoint().filter(|checkpoint| checkpoint.at.index > after);
            send(stream, &checkpoint.map_or(Reply::Nothing, Reply::Checkpoint))
        }
        Request::Segment { from_cut, .. } => match pin(&replica, from_cut)? {
            Some(segment) => send_segment(shared, &replica, &segment, stream),
            None => send(stream, &Reply::Nothing),
        },
    }
}

fn pin(replica: &Replica, from_cut: u64) -> Result<Option<Segment>, history::Error> {
    let (Some(_held), Some(history)) = (replica.hold(), &replica.history) else { return Ok(None) };
    let wanted = history.list().into_iter().find(|(cuts, _)| cuts.cuts().end > from_cut);
    wanted.map_or(Ok(None), |(cuts, _)| history.pin(cuts))
}

fn send_segment(
    shared: &Shared,
    replica: &Replica,
    segment: &Segment,
    stream: &mut dyn Stream,
) -> Result<(), CopyError> {
    send(stream, &Reply::Segment(segment.description()))?;
    let sent = segment.stream(receive(stream)?, |piece| {
        shared.pace(replica, &shared.copy_limits.outgoing, piece.len() as u64)?;
        stream.write_all(piece).map_err(CopyError::Network)
    });
    if let (Err(CopyError::History(error)), Some(_held), Some(history)) =
        (&sent, replica.hold(), &replica.history)
        && !shared.is_stopped()
    {
        history.note(error).map_err(history::Error::Write)?;
    }
    sent?;
    Ok(stream.flush()?)
}
