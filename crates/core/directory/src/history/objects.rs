//! The objects that archived segments become, and which of a store's objects may be deleted.

use std::fmt;

use serde::{Deserialize, Serialize};
use wire::ShardId;

use super::{Manifest, Piece, PieceId, Segment, SegmentId, Segments};

/// One part of a segment, in the archive. Every upload has a name of its own, so nothing that a manifest lists is
/// ever written again, even by a request that arrives late, and the store needs no conditional writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Object {
    pub id: PieceId,
    pub fingerprint: u64,
    /// Drawn by the server that sent it. 0 stands for the part's bytes, wherever they are.
    pub upload: u32,
}

/// Why an object cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ObjectFault {
    /// The store is the right one, and the object is missing from it or fails its checksums.
    Damaged,
    /// The store is down, or will not give this object, as when a rule has moved it to cold storage.
    Refused,
}

impl Object {
    /// Where a shard's objects are, within the store. Several groups may share one.
    pub fn folder(group: u64, shard: ShardId) -> String {
        format!("group-{group:016x}/shard-{shard}")
    }

    pub fn path(self, group: u64, shard: ShardId) -> String {
        format!("{}/{self}", Self::folder(group, shard))
    }

    /// Whether `other` has this part of the same segment, less any erased reports. So either can be made from the other.
    pub fn is_version_of(self, other: Self) -> bool {
        let unpurged = |it: Self| {
            (
                SegmentId {
                    purged: 0,
                    ..it.id.segment
                },
                it.id.piece,
            )
        };
        self != other && unpurged(self) == unpurged(other)
    }

    /// `None` for anything that we did not put there.
    pub fn from_name(name: &str) -> Option<Self> {
        let fields = Vec::from_iter(name.strip_suffix(".parquet")?.split('-'));
        let [first, last, term, piece, fingerprint] = fields[..] else {
            return None;
        };
        let segment = SegmentId::from_fields([first, last, term])?;
        let id = PieceId {
            segment,
            piece: *Piece::PARTS.get(piece.parse::<usize>().ok()?)?,
        };
        let (fingerprint, upload) = fingerprint.split_at_checked(16)?;
        let object = Self {
            id,
            fingerprint: u64::from_str_radix(fingerprint, 16).ok()?,
            upload: u32::from_str_radix(upload, 16).unwrap_or(0),
        };
        (object.to_string() == name && segment.first <= segment.last).then_some(object)
    }
}

impl fmt::Display for Object {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let PieceId { segment, piece } = self.id;
        write!(f, "{segment}-{}-{:016x}", piece.index(), self.fingerprint)?;
        match self.upload {
            0 => write!(f, ".parquet"),
            upload => write!(f, "{upload:08x}.parquet"),
        }
    }
}

impl Segment {
    /// The object that a part is, or would be, and its length. A part that is lost has none.
    pub fn object(&self, part: Piece) -> Option<(Object, u64)> {
        let description = *self
            .durable
            .filter(|_| !self.lost.contains(part))?
            .parts
            .get(part.index())?;
        let id = PieceId {
            segment: self.id,
            piece: part,
        };
        Some((
            Object {
                id,
                fingerprint: description.fingerprint,
                upload: self.uploads[part.index()],
            },
            description.bytes,
        ))
    }

    pub fn objects(&self) -> impl Iterator<Item = (Object, u64)> {
        Piece::PARTS
            .into_iter()
            .filter_map(|part| self.object(part))
    }
}

impl Manifest {
    /// Segments are archived in order, so these are the oldest.
    pub fn archived(&self) -> Segments<'_> {
        let all = self.segments();
        all.slice(0..all.partition_point(|segment| segment.archived.is_some()))
    }

    /// The rest, which are on the servers' disks.
    pub fn local(&self) -> Segments<'_> {
        let all = self.segments();
        all.slice(self.archived().len()..all.len())
    }

    pub fn next_to_archive(&self) -> Option<&Segment> {
        self.local().first()
    }

    /// The first flush that has neither expired nor been archived.
    pub fn first_local(&self) -> u64 {
        self.next_to_archive()
            .map_or(self.flushes(), |next| next.id.first)
    }

    /// Every object that the archive must hold, and its length.
    pub fn objects(&self) -> impl Iterator<Item = (Object, u64)> {
        self.archived().iter().flat_map(Segment::objects)
    }

    /// The XXH3 of an object's bytes, if the archive must hold it.
    pub fn checksum_of(&self, object: Object) -> Option<u64> {
        let (segment, part) = (self.segment_of(object.id.segment.last)?, object.id.piece);
        (segment.object(part)?.0 == object).then_some(segment.archived?[part.index()])
    }

    pub fn has_expired(&self, object: Object) -> bool {
        object.id.segment.last < self.first_kept()
    }

    /// Whether a purge has yet to put this object in the place of the one that is listed.
    pub fn awaits(&self, object: Object) -> bool {
        let id = object.id.segment;
        self.segment_of(id.last)
            .is_some_and(|listed| id.is_purge_of(listed.id))
    }

    /// Whether this manifest names the object, or a later one may.
    pub fn may_yet_name(&self, object: Object) -> bool {
        let is_to_come = object.id.segment.last >= self.first_local() || self.awaits(object);
        self.checksum_of(object).is_some() || is_to_come && !self.has_purged(object)
    }

    /// Whether other objects stand in for this one, as they do when a compaction or another upload overtook it.
    /// Only a purge, or the mending of a missing object, changes an archived segment, so no later manifest can name it, however old this one is.
    /// It goes by flushes' numbers, and so holds only for our [own](Self::is_own) objects.
    pub fn is_superseded(&self, object: Object) -> bool {
        let PieceId { segment: id, piece } = object.id;
        let stands_in = |segment: &Segment| {
            segment.archived.is_some()
                && segment
                    .object(piece)
                    .is_some_and(|(other, _)| other != object)
        };
        id.last < self.flushes()
            && !self.awaits(object)
            && self.overlapping(id.flushes()).iter().all(stands_in)
    }
}
