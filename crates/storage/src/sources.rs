//! Finds the bytes of a piece of history: on this disk, or on a peer's, or by decoding three other pieces.

use std::collections::BTreeSet;

use bytes::Bytes;
use directory::{Description, LogId, PARTS, PieceId, Pieces, Segment, ServerId};
use history::{Error, Folder, Part, ReadAhead, ReadAt, Source};
use host::sync::Mutex;

use crate::{
    copy::{MAX_RANGE_BYTES, Reply, Request, Urgency},
    lock,
    shared::Shared,
};

/// Serves one lookup or one task.
pub struct Sources<'a> {
    shared: &'a Shared,
    pub folder: &'a Folder,
    urgency: Urgency,
    /// One that fails is dropped, so that it costs one timeout at most.
    peers: Mutex<BTreeSet<ServerId>>,
}

impl<'a> Sources<'a> {
    pub fn new(shared: &'a Shared, folder: &'a Folder, silent: &[ServerId], urgency: Urgency) -> Self {
        let peers =
            shared.peers_of(LogId::Shard(folder.shard())).into_iter().filter(|peer| !silent.contains(peer));
        Self { shared, folder, urgency, peers: Mutex::new(peers.collect()) }
    }

    /// One part of a segment, from wherever it can be had.
    pub fn open_part(&self, segment: &Segment, id: PieceId) -> Result<Part<'_>, Error> {
        let source = match self.folder.source(id) {
            Err(Error::Unavailable(_)) => {
                ReadAhead::of(self.piece(segment, id, segment.seal.map(|seal| seal.parts))?)
            }
            // Any file of a part has the right reports, even if it is not the one that was sealed.
            local => local?,
        };
        Part::open(source, self.folder.shard(), id)
    }

    /// The bytes of a piece. With `parts`, they are those that the piece has when the parts are those.
    pub fn piece(
        &self,
        segment: &Segment,
        id: PieceId,
        parts: Option<[Description; PARTS]>,
    ) -> Result<Source<'_>, Error> {
        match (self.copy_of(segment, id, parts.map(|parts| id.piece.description(&parts))), parts) {
            (Err(Error::Unavailable(_)), Some(parts)) => self.derive(segment, id, &parts),
            (copy, _) => copy,
        }
    }

    /// It prefers the pieces that are here, and then parts, which need no decoding.
    fn derive(
        &self,
        segment: &Segment,
        id: PieceId,
        parts: &[Description; PARTS],
    ) -> Result<Source<'_>, Error> {
        let mut others =
            Vec::from_iter((Pieces::ALL - id.piece.into()).iter().map(|piece| PieceId { piece, ..id }));
        others.sort_by_key(|other| self.folder.description(*other).is_none());
        let mut known = Vec::new();
        for other in others {
            let file = match segment.lost.contains(other.piece) {
                true => Ok(Box::new(Bytes::new()) as Source),
                false => self.copy_of(segment, other, Some(other.piece.description(parts))),
            };
            match file {
                Err(Error::Unavailable(_)) => continue,
                file => known.push((other.piece, file?)),
            }
            known = match known.try_into() {
                Ok(known) => return Ok(history::derive(self.folder.shard(), id, parts, known, true)),
                Err(too_few) => too_few,
            };
        }
        Err(Error::Unavailable(id))
    }

    /// A file of the piece, as some server has it.
    fn copy_of(
        &self,
        segment: &Segment,
        id: PieceId,
        expected: Option<Description>,
    ) -> Result<Source<'_>, Error> {
        let is_expected = |description| expected.is_none_or(|expected| expected == description);
        if self.folder.description(id).is_some_and(is_expected) {
            return Ok(Box::new(self.folder.checked(id)?));
        }
        let mut peers = Vec::from_iter(lock(&self.peers).iter().copied());
        peers.sort_by_key(|peer| !segment.seal.is_some_and(|seal| seal.holders.of(*peer).contains(id.piece)));
        let at_peer = |peer| {
            let (description, _) = self.ask_for_range(peer, id, 0, 0).filter(|(it, _)| is_expected(*it))?;
            Some(Box::new(AtPeer { sources: self, peer, id, description }) as Source)
        };
        peers.into_iter().find_map(at_peer).ok_or(Error::Unavailable(id))
    }

    pub fn ask(&self, peer: ServerId, request: &Request) -> Option<Reply> {
        if !lock(&self.peers).contains(&peer) || self.shared.is_stopped() {
            return None;
        }
        let reply = self.shared.peers.ask(peer, self.urgency, request).inspect_err(|error| {
            tracing::debug!(
                "cannot read the history of shard {} from server {peer}: {error}",
                self.folder.shard()
            );
            lock(&self.peers).remove(&peer);
        });
        reply.ok()
    }

    fn ask_for_range(
        &self,
        peer: ServerId,
        id: PieceId,
        offset: u64,
        len: usize,
    ) -> Option<(Description, Bytes)> {
        let (shard, urgency) = (self.folder.shard(), self.urgency);
        if urgency == Urgency::Background {
            self.shared.copy_limits.incoming.spend(len as u64);
        }
        match self.ask(peer, &Request::Range { shard, id, offset, len: len as u32, urgency })? {
            Reply::Range(description, bytes) if bytes.len() == len => Some((description, bytes)),
            _ => None,
        }
    }
}

struct AtPeer<'a> {
    sources: &'a Sources<'a>,
    peer: ServerId,
    id: PieceId,
    description: Description,
}

impl ReadAt for AtPeer<'_> {
    fn bytes(&self) -> u64 {
        self.description.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let mut ranges = (0..len).step_by(MAX_RANGE_BYTES).map(|start| {
            let len = MAX_RANGE_BYTES.min(len - start);
            let range = self.sources.ask_for_range(self.peer, self.id, offset + start as u64, len);
            let range = range.filter(|(description, _)| *description == self.description);
            range.map(|(_, bytes)| bytes).ok_or(Error::Unavailable(self.id))
        });
        match len {
            1..=MAX_RANGE_BYTES => ranges.next().expect("there is one"),
            _ => Ok(ranges.collect::<Result<Vec<_>, _>>()?.concat().into()),
        }
    }
}
