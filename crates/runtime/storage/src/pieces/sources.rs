//! Finds the bytes of a piece of history: on this disk, or on a peer's, or by decoding three other pieces.

use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use directory::{Description, LogId, PARTS, Piece, PieceId, Pieces, Segment, ServerId};
use host::sync::Mutex;
use segments::{Error, Folder, Part, ReadAhead, ReadAt, Source};
use types::Purpose;
use wire::ShardId;

use super::patchwork::{Patchwork, Salvaged};
use crate::{
    copy::{MAX_RANGE_BYTES, Reply, Request},
    lock,
    shared::Shared,
};

/// A way to read the pieces that peers have.
pub trait PeerFiles: Sync {
    /// `None` if the peer does not have the piece, or does not answer.
    fn describe(&self, peer: ServerId, id: PieceId) -> Result<Option<Description>, Error>;

    /// At most [`MAX_RANGE_BYTES`], which must be of that very `file`.
    fn read(
        &self,
        peer: ServerId,
        id: PieceId,
        file: Description,
        range: Range<u64>,
    ) -> Result<Bytes, Error>;

    /// At most [`MAX_RANGE_BYTES`] of whatever file the peer has of the piece, unchecked. Queries do without.
    fn remnant(&self, _peer: ServerId, _id: PieceId, _range: Range<u64>) -> Option<Bytes> {
        None
    }

    /// Whether each call takes a round trip. Those of a query do not.
    fn waits(&self) -> bool;
}

/// Serves one run of a lookup, or one task.
pub struct Sources<'a> {
    pub folder: &'a Folder,
    peers: Vec<ServerId>,
    files: Box<dyn PeerFiles + 'a>,
}

/// Which peers are asked for a piece.
#[derive(Clone, Copy, PartialEq)]
enum Ask {
    /// Those that the manifest gives it to.
    ItsHolders,
    All,
}

impl<'a> Sources<'a> {
    /// For background work, which waits for peers.
    pub fn new(
        shared: &'a Shared,
        folder: &'a Folder,
        silent: &[ServerId],
        purpose: Purpose,
    ) -> Self {
        let copying = Copying {
            purpose,
            shared,
            shard: folder.shard(),
            failed: Mutex::default(),
        };
        Self::through(shared, folder, silent, copying)
    }

    pub fn through(
        shared: &Shared,
        folder: &'a Folder,
        silent: &[ServerId],
        files: impl PeerFiles + 'a,
    ) -> Self {
        let mut peers = shared.peers_of(LogId::Shard(folder.shard()));
        peers.retain(|peer| !silent.contains(peer));
        Self {
            folder,
            peers,
            files: Box::new(files),
        }
    }

    /// Those that may be asked.
    pub fn peers(&self) -> &[ServerId] {
        &self.peers
    }

    /// One part of a segment, from wherever it can be had.
    pub fn open_part(&self, segment: &Segment, id: PieceId) -> Result<Part<'_>, Error> {
        let (shard, parts) = (self.folder.shard(), segment.durable.map(|it| it.parts));
        let source = match self.folder.source(id) {
            Err(Error::Unavailable(_)) => ReadAhead::of(self.piece(segment, id, parts)?),
            // Any file of a part has the right reports, even if it is not the one that was marked durable.
            local => return Part::open(local?, shard, id),
        };
        // A peer's word for which file it is giving is not enough. The header vouches for all the rest.
        let part = Part::open(source, shard, id)?;
        let is_expected = parts.is_none_or(|it| id.piece.description(&it) == part.description());
        is_expected.then_some(part).ok_or(Error::Unavailable(id))
    }

    /// The bytes of a piece. With `parts`, they are those that the piece has when the parts are those.
    pub fn piece(
        &self,
        segment: &Segment,
        id: PieceId,
        parts: Option<[Description; PARTS]>,
    ) -> Result<Source<'_>, Error> {
        let Some(parts) = parts else {
            return self.copy_of(segment, id, None, Ask::All);
        };
        // Other peers seldom have a piece, and each takes a round trip to say so.
        let first = (self.files.waits() && segment.durable.is_some()).then_some(Ask::ItsHolders);
        for ask in first.into_iter().chain([Ask::All]) {
            let found = match self.copy_of(segment, id, Some(id.piece.description(&parts)), ask) {
                Err(Error::Unavailable(_)) => self.derive(segment, id, &parts, ask),
                copy => copy,
            };
            if !matches!(found, Err(Error::Unavailable(_))) {
                return found;
            }
        }
        self.patch_together(segment, id, parts)
    }

    /// Uses what is sound of the holders' damaged pieces too.
    fn patch_together(
        &self,
        segment: &Segment,
        id: PieceId,
        parts: [Description; PARTS],
    ) -> Result<Source<'_>, Error> {
        let (folder, mut found) = (self.folder, Vec::new());
        for piece in Pieces::ALL.iter() {
            let (id, description) = (PieceId { piece, ..id }, piece.description(&parts));
            let whole = match segment.lost.contains(piece) {
                true => Ok(Box::new(Bytes::new()) as Source),
                false => self.copy_of(segment, id, Some(description), Ask::All),
            };
            if !matches!(whole, Err(Error::Unavailable(_))) {
                found.push(whole.map(|file| (piece, file)));
                continue;
            }
            let holds = |peer: &&ServerId| {
                segment
                    .durable
                    .is_some_and(|it| it.holders.of(**peer).contains(piece))
            };
            let at_peers = self.peers.iter().filter(holds).map(|&peer| {
                let files = &*self.files;
                Box::new(AtPeer {
                    files,
                    peer,
                    id,
                    description,
                }) as Source
            });
            let here = Box::new(Salvaged {
                folder,
                id,
                description,
            }) as Source;
            // All are tried before any error is returned, so that the peers are asked together.
            let tried = [here].into_iter().chain(at_peers);
            found.extend(tried.map(|file| file.read_at(0, 1).map(|_| (piece, file))));
        }
        found.retain(|file| !matches!(file, Err(Error::Unavailable(_))));
        let files = found.into_iter().collect::<Result<_, _>>()?;
        let patchwork = Patchwork {
            folder,
            id,
            parts,
            files,
        };
        match patchwork.is_possible() {
            true => Ok(Box::new(patchwork)),
            false => Err(Error::Unavailable(id)),
        }
    }

    /// Every file of the segment of `id`, here and at peers, for [`segments::from_remnants`].
    pub fn remnants(&self, id: PieceId, parts: &[Description; PARTS]) -> Vec<(Piece, Source<'_>)> {
        let places = || {
            [None]
                .into_iter()
                .chain(self.peers.iter().copied().map(Some))
        };
        let all = Pieces::ALL.iter().flat_map(|piece| {
            places().map(move |peer| Remnant {
                sources: self,
                peer,
                id: PieceId { piece, ..id },
                bytes: piece.description(parts).bytes,
            })
        });
        all.filter(|it| it.bytes > 0 && it.read(0..0).is_some())
            .map(|it| (it.id.piece, ReadAhead::of(Box::new(it))))
            .collect()
    }

    /// It prefers the pieces that are here, and then parts, which need no decoding.
    fn derive(
        &self,
        segment: &Segment,
        id: PieceId,
        parts: &[Description; PARTS],
        ask: Ask,
    ) -> Result<Source<'_>, Error> {
        let mut others = Vec::from_iter(
            (Pieces::ALL - id.piece.into())
                .iter()
                .map(|piece| PieceId { piece, ..id }),
        );
        others.sort_by_key(|other| self.folder.description(*other).is_none());
        let mut known = Vec::new();
        for other in others {
            let file = match segment.lost.contains(other.piece) {
                true => Ok(Box::new(Bytes::new()) as Source),
                false => self.copy_of(segment, other, Some(other.piece.description(parts)), ask),
            };
            match file {
                Err(Error::Unavailable(_)) => continue,
                file => known.push((other.piece, file?)),
            }
            known = match known.try_into() {
                Ok(known) if !self.files.waits() => {
                    return Ok(segments::derive_part(id, parts, known));
                }
                Ok(known) => {
                    return Ok(segments::derive(
                        self.folder.shard(),
                        id,
                        parts,
                        known,
                        true,
                    ));
                }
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
        ask: Ask,
    ) -> Result<Source<'_>, Error> {
        let is_expected = |description| expected.is_none_or(|expected| expected == description);
        if self.folder.description(id).is_some_and(is_expected) {
            return Ok(Box::new(self.folder.checked(id)?));
        }
        let holds = |peer: &ServerId| {
            (segment.durable).is_some_and(|durable| durable.holders.of(*peer).contains(id.piece))
        };
        let mut peers = self.peers.clone();
        peers.retain(|peer| ask == Ask::All || holds(peer));
        peers.sort_by_key(|peer| !holds(peer));
        for peer in peers {
            if let Some(description) = self.files.describe(peer, id)?.filter(|it| is_expected(*it))
            {
                return Ok(Box::new(AtPeer {
                    files: &*self.files,
                    peer,
                    id,
                    description,
                }));
            }
        }
        Err(Error::Unavailable(id))
    }
}

/// Reads over connections of its own, within the limit on copies.
struct Copying<'a> {
    shared: &'a Shared,
    shard: ShardId,
    purpose: Purpose,
    /// They are not asked again, so that each costs one timeout at most.
    failed: Mutex<BTreeSet<ServerId>>,
}

impl Copying<'_> {
    fn ask(&self, peer: ServerId, id: PieceId, range: Range<u64>) -> Option<(Description, Bytes)> {
        let (shard, mut file) = (self.shard, None);
        let request_for = |offset, len| Request::Range {
            shard,
            id,
            offset,
            len,
        };
        let bytes = self.copy(peer, range, request_for, |reply| match reply {
            Reply::Range(of, bytes) if *file.get_or_insert(of) == of => Some(bytes),
            _ => None,
        })?;
        Some((file?, bytes))
    }

    /// The whole of `range`, if `bytes_in` accepts the reply to each part of it.
    fn copy(
        &self,
        peer: ServerId,
        range: Range<u64>,
        request_for: impl Fn(u64, u32) -> Request,
        bytes_in: impl FnMut(Reply) -> Option<Bytes>,
    ) -> Option<Bytes> {
        if lock(&self.failed).contains(&peer) || self.shared.is_stopped() {
            return None;
        }
        let (len, peers) = (range.end - range.start, &self.shared.peers);
        self.shared.copy_limits.incoming.spend(len);
        let replies = match len {
            0 => (peers.ask(peer, &request_for(range.start, 0))).map(|reply| vec![reply]),
            _ => peers.ask_in_parts(peer, self.purpose, range, request_for),
        };
        let replies = replies.inspect_err(|error| {
            let shard = self.shard;
            tracing::debug!("cannot read the history of shard {shard} from server {peer}: {error}");
            lock(&self.failed).insert(peer);
        });
        let parts: Option<Vec<_>> = replies.ok()?.into_iter().map(bytes_in).collect();
        let bytes = Bytes::from(parts?.concat());
        self.shared.copy_limits.count(bytes.len());
        Some(bytes).filter(|it| it.len() as u64 == len)
    }
}

impl PeerFiles for Copying<'_> {
    fn describe(&self, peer: ServerId, id: PieceId) -> Result<Option<Description>, Error> {
        Ok(self.ask(peer, id, 0..0).map(|(description, _)| description))
    }

    fn read(
        &self,
        peer: ServerId,
        id: PieceId,
        file: Description,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        let read = self
            .ask(peer, id, range)
            .filter(|(description, _)| *description == file);
        read.map(|(_, bytes)| bytes).ok_or(Error::Unavailable(id))
    }

    fn remnant(&self, peer: ServerId, id: PieceId, range: Range<u64>) -> Option<Bytes> {
        let shard = self.shard;
        let request_for = |offset, len| Request::Remnant {
            shard,
            id,
            offset,
            len,
        };
        self.copy(peer, range, request_for, |reply| match reply {
            Reply::Remnant(bytes) => Some(bytes),
            _ => None,
        })
    }

    fn waits(&self) -> bool {
        true
    }
}

/// A file in any state, here or at a peer.
struct Remnant<'a> {
    sources: &'a Sources<'a>,
    peer: Option<ServerId>,
    id: PieceId,
    bytes: u64,
}

impl Remnant<'_> {
    fn read(&self, range: Range<u64>) -> Option<Bytes> {
        let len = (range.end - range.start) as usize;
        match self.peer {
            Some(peer) => self.sources.files.remnant(peer, self.id, range),
            None => self.sources.folder.remnant(self.id, range.start, len),
        }
    }
}

impl ReadAt for Remnant<'_> {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let end = offset + len as u64;
        let ranges = (offset..end)
            .step_by(MAX_RANGE_BYTES)
            .map(|start| self.read(start..end.min(start + MAX_RANGE_BYTES as u64)));
        let ranges = ranges.collect::<Option<Vec<_>>>();
        Ok(ranges.ok_or(Error::Unavailable(self.id))?.concat().into())
    }
}

struct AtPeer<'a> {
    files: &'a dyn PeerFiles,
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
            let range = offset + start as u64..offset + len.min(start + MAX_RANGE_BYTES) as u64;
            self.files.read(self.peer, self.id, self.description, range)
        });
        match len {
            1..=MAX_RANGE_BYTES => ranges.next().expect("there is one"),
            _ => Ok(ranges.collect::<Result<Vec<_>, _>>()?.concat().into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use directory::{Durable, Holders, Manifest, Milestone, Redundancy};
    use segments::{Report, Writer};
    use wire::SessionId;

    use super::*;

    /// Says that it has the file that is described, and gives these bytes.
    struct Peer(Description, Bytes);

    impl PeerFiles for Peer {
        fn describe(&self, _: ServerId, _: PieceId) -> Result<Option<Description>, Error> {
            Ok(Some(self.0))
        }

        fn read(
            &self,
            _: ServerId,
            _: PieceId,
            _: Description,
            range: Range<u64>,
        ) -> Result<Bytes, Error> {
            Ok(self.1.slice(range.start as usize..range.end as usize))
        }

        fn waits(&self) -> bool {
            false
        }
    }

    #[test]
    fn a_peers_part_is_read_only_if_it_is_the_one_that_was_marked_durable() {
        let (shard, piece, mut manifest) = (ShardId(0), Piece::PARTS[0], Manifest::default());
        let segment = manifest.flush(Milestone::default());
        let id = PieceId { segment, piece };
        let [real, forged] = [b"north", b"south"].map(|payload| {
            let mut writer = Writer::new(Vec::new(), Path::new("")).unwrap();
            let report = Report {
                making: Default::default(),
                session: SessionId(0),
                seq: 0,
                position_ms: 0,
                received_ms: 0,
                payload: &payload[..],
            };
            writer.push(report).unwrap();
            writer.finish(shard, id).unwrap()
        });
        let servers = [1, 2, 3, 4, 5].map(ServerId);
        let segment = Segment {
            durable: Some(Durable {
                parts: [real.1; PARTS],
                holders: Holders::among(servers, Redundancy::Coded, None),
            }),
            ..*manifest.segment_of(0).unwrap()
        };
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::open(path.path(), shard, Box::new(drop)).unwrap();
        let opens = |bytes: &[u8]| {
            let sources = Sources {
                folder: &folder,
                peers: servers.into(),
                files: Box::new(Peer(real.1, Bytes::copy_from_slice(bytes))),
            };
            sources.open_part(&segment, id).is_ok()
        };

        assert!(opens(&real.0));
        assert!(!opens(&forged.0));
    }
}
