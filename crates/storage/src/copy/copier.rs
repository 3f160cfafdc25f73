//! The taking end of a copy: a fetch for a replica that is behind, or a repair of one with a hole.

use std::ops::Range;

use directory::ServerId;
use history::{Description, History};
use replication::Index;
use server::Checkpoint;

use super::{CopyError, Reply, Request, Stream, receive, send};
use crate::{CopyProgress, Failure, lock, replica::Replica, shared::Shared, status::count};

/// The source cuts on while we copy, and its leader keeps entries only since the last cut. So a fetch
/// goes round until the checkpoint stands still. Each round is several times shorter than the last.
const MOST_ROUNDS: usize = 8;

const BUFFER_BYTES: usize = 256 << 10;

/// Makes durable here the newest checkpoint that `from`, or failing that another holder, can give.
pub fn fetch(shared: &Shared, replica: &Replica, from: ServerId) -> Result<Option<Checkpoint>, Failure> {
    let _copying = lock(&replica.copying);
    let mut peers = shared.peers(replica.log);
    peers.retain(|peer| *peer != from);
    peers.insert(0, from);
    let mut copier = Copier { shared, replica, peers };
    let mut is_current = false;
    for _ in 0..MOST_ROUNDS {
        let after = replica.checkpoint().map_or(0, |ours| ours.at.index);
        let newer = copier.newer_checkpoint(after)?;
        if let Some((checkpoint, history)) = newer.as_ref().zip(replica.history.as_ref()) {
            // On a full disk, this is what makes room for the rest.
            history.expire(checkpoint.expired_cuts)?;
        }
        match newer {
            Some(checkpoint) if copier.fill(checkpoint.kept_cuts())? => {
                if replica.history.is_some() {
                    tracing::info!("copied {} from peers, as far as cut {}", replica.log, checkpoint.cuts);
                }
                replica.save_checkpoint(checkpoint, drop)?
            }
            Some(_) => break,
            None => {
                // Ours may be from an earlier fetch that the server did not install.
                is_current |= copier.peers.first() == Some(&from);
                break;
            }
        }
        is_current = true;
    }
    shared.wake_upkeep();
    Ok(replica.checkpoint().filter(|_| is_current))
}

/// Copies any segments that are missing under the checkpoint. Returns whether none is missing now.
pub fn repair(shared: &Shared, replica: &Replica) -> Result<bool, Failure> {
    let cuts = replica.cuts();
    if replica.missing(cuts.clone()).is_empty() {
        return Ok(true);
    }
    // A fetch fills holes as it goes, and other shards should not wait for it.
    let Ok(_copying) = replica.copying.try_lock() else { return Ok(false) };
    let is_whole = Copier { shared, replica, peers: shared.peers(replica.log) }.fill(cuts.clone())?;
    if is_whole {
        tracing::info!("the history of {} is repaired", replica.log);
        shared.wake_upkeep();
    } else if !shared.is_stopped() {
        let missing = replica.missing(cuts);
        tracing::warn!(
            "{} lacks cuts {missing:?}, and no peer could give them yet; trying again",
            replica.log
        );
    }
    Ok(is_whole)
}

struct Copier<'a> {
    shared: &'a Shared,
    replica: &'a Replica,
    /// Best first. One that fails is dropped, so that it costs one timeout at most.
    peers: Vec<ServerId>,
}

impl Copier<'_> {
    /// Asks until one peer has a checkpoint above `after`, or the best one that answers says no.
    fn newer_checkpoint(&mut self, after: Index) -> Result<Option<Checkpoint>, Failure> {
        while let Some(&peer) = self.peers.first() {
            match self.ask(peer, &Request::Checkpoint { log: self.replica.log, after }) {
                Ok((Reply::Checkpoint(checkpoint), _)) => return Ok(Some(checkpoint)),
                Ok((Reply::Nothing, _)) if after > 0 => break,
                Ok((Reply::Nothing, _)) => drop(self.peers.remove(0)),
                Ok(_) => self.give_up_on(peer, CopyError::Unexpected)?,
                Err(error) => self.give_up_on(peer, error)?,
            }
        }
        Ok(None)
    }

    /// Copies what is missing of `cuts`, and returns whether that is now nothing.
    fn fill(&mut self, cuts: Range<u64>) -> Result<bool, Failure> {
        let Some(history) = &self.replica.history else { return Ok(true) };
        for peer in self.peers.clone() {
            let filled = self.fill_from(peer, history, &cuts);
            *lock(&self.replica.progress) = None;
            filled.or_else(|error| self.give_up_on(peer, error))?;
        }
        Ok(history.missing(cuts).is_empty())
    }

    fn fill_from(&self, peer: ServerId, history: &History, cuts: &Range<u64>) -> Result<(), CopyError> {
        let mut next = cuts.start;
        while let Some(gap) = history.missing(next..cuts.end).first() {
            let (segment, mut stream) = match self
                .ask(peer, &Request::Segment { log: self.replica.log, from_cut: gap.start })?
            {
                (Reply::Segment(segment), stream) if segment.cuts.cuts().end > gap.start => (segment, stream),
                (Reply::Nothing, _) => break,
                _ => return Err(CopyError::Unexpected),
            };
            let offered = segment.cuts.cuts();
            // A peer with the same hole offers what comes after it.
            if !history.missing(offered.start.max(cuts.start)..offered.end.min(cuts.end)).is_empty() {
                *lock(&self.replica.progress) = Some(CopyProgress {
                    from: peer,
                    cuts_left: count(&history.missing(cuts.clone())),
                    cuts_wanted: cuts.end - cuts.start,
                    segment_bytes: segment.bytes,
                    segment_bytes_received: 0,
                });
                self.download(history, segment, &mut *stream)?;
            }
            next = offered.end;
        }
        Ok(())
    }

    fn download(
        &self,
        history: &History,
        segment: Description,
        stream: &mut dyn Stream,
    ) -> Result<(), CopyError> {
        let mut incoming = history.receive(segment).map_err(history::Error::Write)?;
        let mut left_bytes = segment.bytes.saturating_sub(incoming.received_bytes());
        send(stream, &incoming.received_bytes())?;
        let mut buffer = vec![0; BUFFER_BYTES];
        while left_bytes > 0 {
            // Other copies, and new reports, take room meanwhile.
            if !self.shared.data_dir.has_room_for(left_bytes) {
                return Err(CopyError::NoRoom(left_bytes));
            }
            let piece = &mut buffer[..left_bytes.min(BUFFER_BYTES as u64) as usize];
            stream.read_exact(piece)?;
            incoming.append(piece).map_err(history::Error::Write)?;
            left_bytes -= piece.len() as u64;
            if let Some(progress) = &mut *lock(&self.replica.progress) {
                progress.segment_bytes_received = incoming.received_bytes();
            }
            self.pace(piece.len() as u64)?;
        }
        // Checking is not throttled, since it reads what has just been written.
        Ok(incoming.finish(&mut |_| self.pace(0))?)
    }

    fn ask(&self, peer: ServerId, request: &Request) -> Result<(Reply, Box<dyn Stream>), CopyError> {
        self.pace(0)?;
        let mut stream = (self.shared.dial)(peer)?;
        send(&mut *stream, request)?;
        match receive(&mut *stream)? {
            Reply::Busy => Err(CopyError::Busy),
            reply => Ok((reply, stream)),
        }
    }

    fn pace(&self, bytes: u64) -> Result<(), history::Error> {
        self.shared.pace(self.replica, &self.shared.copy_limits.incoming, bytes)
    }

    fn give_up_on(&mut self, peer: ServerId, error: CopyError) -> Result<(), Failure> {
        self.peers.retain(|other| *other != peer);
        match error {
            CopyError::History(history::Error::Write(error)) => return Err(error.into()),
            CopyError::History(history::Error::Stopped) => {}
            error => tracing::warn!("cannot copy {} from server {peer}: {error}", self.replica.log),
        }
        Ok(())
    }
}
