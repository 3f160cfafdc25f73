//! The bytes that one lookup has had from peers and from the archive, as sources like any file.
//!
//! A read of anything else fails with [`Error::WouldBlock`], and is noted as a [`Want`]. So the readers of parts
//! stay plain functions, which check every byte, and yet none of them waits.

use std::{collections::BTreeMap, mem, ops::Range};

use bytes::Bytes;
use directory::{Description, Durable, Object, Piece, PieceId, SegmentId, ServerId};
use host::sync::Mutex;
use segments::{Error, ReadAt};

use crate::{
    archive::Connection,
    lock,
    pieces::{cache::Fetched, sources::PeerFiles},
};

/// A request to the store costs about as long as this many bytes do, so a smaller object is fetched whole.
const SMALL_OBJECT_BYTES: u64 = 512 << 10;

#[derive(Clone, Copy, PartialEq)]
pub enum File {
    AtPeer(ServerId, PieceId, Description),
    Archived(Object),
    /// A part that this lookup has had from other pieces, or from the cache of those. It is never fetched.
    Decoded(Object),
}

#[derive(Clone, PartialEq)]
pub enum Want {
    /// Which pieces of this segment each peer has.
    Descriptions(SegmentId),
    Range(File, Range<u64>),
}

#[derive(Default)]
pub struct Remote {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    described: BTreeMap<(SegmentId, ServerId), Vec<(Piece, Description)>>,
    /// Each with whether this run has used it.
    ranges: Vec<(File, Fetched, bool)>,
    /// Of requests to the store. The next run is told.
    failures: Vec<(Object, Error)>,
    /// The ranges that peers could not give. Other ranges of the same files may be sound.
    refused: Vec<(File, Range<u64>)>,
    wants: Vec<Want>,
    has_assumed: bool,
    asks_peers: bool,
}

impl Remote {
    /// What the run that has just stopped was lacking. The next run will repeat it, or the end of it, and so
    /// has no need of the ranges that it did not use.
    pub fn end_run(&self) -> Vec<Want> {
        let mut state = lock(&self.state);
        state.ranges.retain_mut(|(.., is_used)| mem::take(is_used));
        mem::take(&mut state.wants)
    }

    /// After something has failed its checksum.
    pub fn forget_all(&self) {
        *lock(&self.state) = State::default();
    }

    pub fn on_described(
        &self,
        segment: SegmentId,
        peer: ServerId,
        pieces: Vec<(Piece, Description)>,
    ) {
        lock(&self.state).described.insert((segment, peer), pieces);
    }

    /// Saves asking `peers` what they have of a segment, by taking them to have what the manifest gave them. One that
    /// lacks it refuses the range, and is then passed over.
    pub fn assume_described(&self, segment: SegmentId, durable: &Durable, peers: &[ServerId]) {
        let mut state = lock(&self.state);
        if state.asks_peers {
            return;
        }
        for &peer in peers {
            let describe = |piece: Piece| (piece, piece.description(&durable.parts));
            let pieces = || durable.holders.of(peer).iter().map(describe).collect();
            state
                .described
                .entry((segment, peer))
                .or_insert_with(pieces);
            state.has_assumed = true;
        }
    }

    /// For when a part seemed to be nowhere. Pieces may have moved, so the next try asks.
    pub fn stop_assuming(&self) {
        let mut state = lock(&self.state);
        if mem::take(&mut state.has_assumed) {
            (state.described, state.asks_peers) = (BTreeMap::new(), true);
        }
    }

    pub fn on_refused(&self, file: File, range: Range<u64>) {
        lock(&self.state).refused.push((file, range));
    }

    /// What `read` gives, which is kept for as long as each run uses it. A cache might let go of it sooner.
    pub fn pin(
        &self,
        object: Object,
        range: Range<u64>,
        read: impl FnOnce() -> Result<Bytes, Error>,
    ) -> Result<Bytes, Error> {
        let file = File::Decoded(object);
        if let Some(bytes) = lock(&self.state).held(file, &range) {
            return Ok(bytes);
        }
        let (offset, bytes) = (range.start, read()?);
        let fetched = Fetched {
            offset,
            bytes: bytes.clone(),
        };
        lock(&self.state).ranges.push((file, fetched, true));
        Ok(bytes)
    }

    pub fn on_fetched(&self, file: File, fetched: Result<Fetched, Error>) {
        let mut state = lock(&self.state);
        match (fetched, file) {
            (Ok(fetched), _) => state.ranges.push((file, fetched, false)),
            (Err(error), File::Archived(object)) => state.failures.push((object, error)),
            (Err(_), File::Decoded(_)) => unreachable!("it is never fetched"),
            (Err(_), File::AtPeer(peer, id, _)) => state
                .described
                .entry((id.segment, peer))
                .or_default()
                .retain(|(piece, _)| *piece != id.piece),
        }
    }
}

impl State {
    fn held(&mut self, file: File, range: &Range<u64>) -> Option<Bytes> {
        self.ranges
            .iter_mut()
            .filter(|(held, ..)| *held == file)
            .find_map(|(_, fetched, is_used)| fetched.slice(range).inspect(|_| *is_used = true))
    }

    fn lack<T>(&mut self, want: Want) -> Result<T, Error> {
        if !self.wants.contains(&want) {
            self.wants.push(want);
        }
        Err(Error::WouldBlock)
    }
}

impl PeerFiles for &Remote {
    fn describe(&self, peer: ServerId, id: PieceId) -> Result<Option<Description>, Error> {
        let mut state = lock(&self.state);
        match state.described.get(&(id.segment, peer)) {
            Some(pieces) => Ok(pieces
                .iter()
                .find(|(piece, _)| *piece == id.piece)
                .map(|(_, it)| *it)),
            None => state.lack(Want::Descriptions(id.segment)),
        }
    }

    fn read(
        &self,
        peer: ServerId,
        id: PieceId,
        file: Description,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        let (mut state, at_peer) = (lock(&self.state), File::AtPeer(peer, id, file));
        if state.refused.contains(&(at_peer, range.clone())) {
            return Err(Error::Unavailable(id));
        }
        state
            .held(at_peer, &range)
            .map_or_else(|| state.lack(Want::Range(at_peer, range)), Ok)
    }

    fn waits(&self) -> bool {
        false
    }
}

/// An archived part.
pub struct ObjectReader<'a> {
    pub remote: &'a Remote,
    pub connection: &'a Connection,
    pub object: Object,
    pub bytes: u64,
}

impl ReadAt for ObjectReader<'_> {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let (file, range) = (File::Archived(self.object), offset..offset + len as u64);
        let mut state = lock(&self.remote.state);
        if let Some(bytes) = state.held(file, &range) {
            Ok(bytes)
        } else if let Some(place) = state
            .failures
            .iter()
            .position(|(object, _)| *object == self.object)
        {
            Err(state.failures.remove(place).1)
        } else if let Some(fetched) = self.connection.cached(self.object, &range) {
            // Kept here too, since the cache might let go of it before the next run.
            state.ranges.push((file, fetched, true));
            state
                .held(file, &range)
                .ok_or(Error::Unavailable(self.object.id))
        } else {
            state.lack(Want::Range(
                file,
                if self.bytes <= SMALL_OBJECT_BYTES {
                    0..self.bytes
                } else {
                    range
                },
            ))
        }
    }

    fn prefetch(&self, range: Range<u64>) -> Result<(), Error> {
        self.read_at(range.start, (range.end - range.start) as usize)
            .map(drop)
    }
}
