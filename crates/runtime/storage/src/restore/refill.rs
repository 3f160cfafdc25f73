//! Writes a shard's segments again for a new group, from whichever disk or store has each part.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::{ControlFlow, Range},
    path::Path,
};

use archive::Error;
use bytes::Bytes;
use directory::{
    Description, Durable, Holders, Lack, Object, PARTS, Piece, PieceId, Pieces, Segment, SegmentId,
    ServerId,
};
use keys::GroupTime;
use restore::{EarlierCounts, Holding, PartToRead, Place, Refill, Salvage, numbers_kept};
use segments::{FIRST_KEY, Part, Report, Source, Writer};
use server::reports_in;
use wire::{SessionId, ShardId};

use super::{StoppedDisk, Stores, damaged::sound_pages_of};
use crate::archive::checksums::of_bytes;
use crate::{pieces::flush::for_history, tails};

/// Writes the segments that `refill` wants as objects of the group `to`, if one is given, and reads each back. `salvage` gets
/// them as they are to be listed. A part that no source has is listed as lost. `progress` is told of each object's length.
pub fn refill(
    (stores, to): (&Stores, Option<u64>),
    salvage: &mut Salvage,
    refill: &Refill,
    disks: &[StoppedDisk],
    progress: impl Fn(u64),
) -> Result<(), Error> {
    let (base, mut lacks) = (&salvage.backup, Vec::<(SegmentId, Lack)>::new());
    let (shard, manifest) = (base.shard, base.manifest().expect("it was read"));
    let mut garbled = Vec::new();
    let reader = Reader {
        shard,
        disks,
        refill,
        stores,
        group: base.group.id,
        kept: numbers_kept(base),
    };
    let write = |(listed, positions): &(Segment, Range<GroupTime>)| {
        let (mut segment, mut checksums) = (*listed, [0; PARTS]);
        let mut parts = [Description::default(); PARTS];
        segment.id.purged = manifest
            .erasures
            .to_purge_from(segment.id.first)
            .max(segment.id.purged);
        segment.uploads = [super::new_upload(); PARTS];
        // The new group names its own, and no server holds any of an archived segment.
        let holders = Holders::among([ServerId(0); _], Default::default(), None);
        segment.durable = Some(Durable { parts, holders });
        // Another source may have a part that the base has given up.
        if !positions.is_empty() {
            segment.lost = Pieces::default();
        }
        for piece in (Pieces::PARTS - segment.lost).iter() {
            let id = PieceId {
                segment: segment.id,
                piece,
            };
            let inputs = refill.cover(positions, |it| reader.open_or_decode(it, id))?;
            let merge = |inputs: &[Part<'_>]| {
                let (bytes, description) = reader.merge(inputs, positions, id).ok()?;
                Some((of_bytes(&bytes), description, bytes))
            };
            let mut made = inputs.and_then(|it| merge(&it));
            if made.is_none()
                && let Some((original, stored)) = reader.as_stored(positions, id)?
            {
                garbled.extend((of_bytes(&stored.2) != stored.0).then_some(original));
                made = Some(stored);
            }
            if made.is_none()
                && let Some((most, lacking)) = reader.most_of(positions, piece)?
            {
                made = merge(&[most]);
                lacks.extend(lacking.into_iter().map(|it| (segment.id, it)));
            }
            let Some((checksum, description, bytes)) = made else {
                segment.lost = segment.lost | piece.into();
                continue;
            };
            (parts[piece.index()], checksums[piece.index()]) = (description, checksum);
            segment.durable = Some(Durable { parts, holders });
            let (object, length) = segment.object(piece).expect("it is not lost");
            if let Some(to) = to {
                stores.upload(&object.path(to, shard), &bytes)?;
            }
            progress(length);
        }
        segment.archived = Some(checksums);
        Ok(segment)
    };
    salvage.refilled = refill
        .wanted
        .iter()
        .map(write)
        .collect::<Result<_, Error>>()?;
    salvage.lacks = lacks;
    salvage.damaged.extend(garbled);
    Ok(())
}

/// The checksum and description that a part should have, and its bytes.
type Made = (u64, Description, Vec<u8>);

/// Another history's erasure goes by its date, so this reads which of `base`'s reports came before that.
pub(super) fn take_foreign_erasures(
    stores: &Stores,
    disks: &[StoppedDisk],
    refill: &Refill,
    base: &mut server::Backup,
    counts: &mut EarlierCounts,
) -> Result<(), Error> {
    let reader = Reader {
        shard: base.shard,
        disks,
        refill,
        stores,
        group: base.group.id,
        kept: BTreeMap::new(),
    };
    refill.take_foreign_erasures(
        base,
        counts,
        |PartToRead {
             segment,
             positions,
             part: piece,
         },
         show| {
            let id = PieceId {
                segment: segment.id,
                piece,
            };
            let stored = Holding {
                positions: positions.clone(),
                place: Place::Store(segment),
            };
            let inputs = match reader.open(&stored, id)? {
                Some(whole) => vec![whole],
                None => match refill.cover(&positions, |it| reader.open_or_decode(it, id))? {
                    Some(inputs) => inputs,
                    None => Vec::from_iter(reader.most_of(&positions, piece)?.map(|it| it.0)),
                },
            };
            // What cannot be read here is not restored either.
            _ = segments::interleave(&inputs, FIRST_KEY, |report| {
                let position = GroupTime(report.position_ms);
                if positions.contains(&position) {
                    show(report.session, report.seq, position);
                }
                Ok(ControlFlow::<Infallible>::Continue(()))
            });
            Ok(())
        },
    )
}

pub(super) struct Reader<'a> {
    pub shard: ShardId,
    pub disks: &'a [StoppedDisk],
    pub refill: &'a Refill,
    pub stores: &'a Stores<'a>,
    /// The old one.
    pub group: u64,
    pub kept: BTreeMap<SessionId, Range<u64>>,
}

impl Reader<'_> {
    /// Tries the costly ways too, if a holding does not [open](Self::open).
    pub fn open_or_decode(
        &self,
        holding: &Holding,
        output: PieceId,
    ) -> Result<Option<Part<'static>>, Error> {
        let opened = self.open(holding, output)?;
        let (None, Place::Segment { segment, .. }) = (&opened, &holding.place) else {
            return Ok(opened);
        };
        let Some(Durable { parts, .. }) = segment
            .durable
            .filter(|_| !segment.lost.contains(output.piece))
        else {
            return Ok(None);
        };
        let id = PieceId {
            segment: segment.id,
            ..output
        };
        let decoded = self.decode_across(id, &parts, &holding.positions)?;
        let decoded = decoded.or_else(|| self.mend(id, &parts));
        Ok(decoded.and_then(|it| Part::open(it, self.shard, id).ok()))
    }

    /// From files that are each damaged somewhere, as running servers would.
    fn mend(&self, id: PieceId, parts: &[Description; PARTS]) -> Option<Source<'static>> {
        // Equal copies of a damaged file would outvote the right guess.
        let mut files = BTreeSet::new();
        for piece in Pieces::ALL.iter() {
            let (id, bytes) = (PieceId { piece, ..id }, piece.description(parts).bytes);
            let folders = self.disks.iter().map(|it| it.folder_of(self.shard));
            for path in folders.flat_map(|it| segments::files_in(&it, id)) {
                let found = segments::read_remnant(&path, id, 0, bytes as usize);
                files.extend(found.map(|it| (piece, it)));
            }
        }
        let files = Vec::from_iter(files.into_iter().map(|it| (it.0, Box::new(it.1) as Source)));
        let mended = segments::from_remnants(self.shard, id, parts, &files).ok()?;
        Some(Box::new(mended.read_at(0, mended.bytes() as usize).ok()?))
    }

    /// Disks that were copied on either side of a flush or a compaction have pieces of different segments, which cannot be
    /// decoded together. So this makes the segment's other parts again from other holdings.
    fn decode_across(
        &self,
        id: PieceId,
        parts: &[Description; PARTS],
        positions: &Range<GroupTime>,
    ) -> Result<Option<Source<'static>>, Error> {
        let mut known = self.find_others(id, parts);
        let found = Pieces::from_iter(known.iter().map(|it| it.0));
        if Pieces::PARTS.contains(found) {
            return Ok(None);
        }
        for piece in (Pieces::PARTS - found - id.piece.into()).iter() {
            if known.len() < PARTS {
                let made =
                    self.make_again(PieceId { piece, ..id }, positions, parts[piece.index()])?;
                known.extend(made.map(|it| (piece, it)));
            }
        }
        Ok(self.derive(id, parts, known))
    }

    /// The very bytes of a part, if other holdings have its reports.
    fn make_again(
        &self,
        id: PieceId,
        positions: &Range<GroupTime>,
        description: Description,
    ) -> Result<Option<Source<'static>>, Error> {
        let Some(inputs) = self.refill.cover(positions, |it| self.open(it, id))? else {
            return Ok(None);
        };
        let write = |has_makings| {
            self.write(&inputs, positions, id, has_makings, |_, _| true)
                .ok()
        };
        let made = [false, true]
            .into_iter()
            .filter_map(write)
            .find(|it| it.1 == description);
        Ok(made.map(|it| Box::new(Bytes::from(it.0)) as _))
    }

    /// One part of a holding, for the making of `output`. Every byte of it has been checked.
    fn open(&self, holding: &Holding, output: PieceId) -> Result<Option<Part<'static>>, Error> {
        let of = |it: &Segment| PieceId {
            segment: it.id,
            ..output
        };
        let (source, id) = match &holding.place {
            Place::Log(entries) => (self.encode(entries, output).ok(), output),
            Place::Store(segment) => (self.download(segment, output.piece)?, of(segment)),
            Place::Tail { name, roots } => {
                let mut found = None;
                for store in [self.stores.own].iter().chain(&self.stores.others) {
                    if found.is_none() {
                        let (group, tail) = ((self.group, &**roots), (self.shard, *name));
                        found = tails::read_part(store, group, tail, output.piece)?;
                    }
                }
                (
                    found.map(|it| Box::new(it) as _),
                    tails::id_of(output.piece),
                )
            }
            Place::Upload { lacks, .. } if !lacks.is_empty() => return Ok(None),
            Place::Upload {
                object, checksum, ..
            } => {
                return self.open_upload(*object, *checksum, output.piece);
            }
            Place::Segment { segment, .. } if segment.lost.contains(output.piece) => {
                return Ok(None);
            }
            Place::Segment { disk, segment } => {
                let id = of(segment);
                let source = match segment.durable {
                    Some(Durable { parts, .. }) => self
                        .find(id, &parts)
                        .or_else(|| self.derive(id, &parts, self.find_others(id, &parts))),
                    // With no fingerprint, another disk's file of that name might be of a fork.
                    None => self.disks[*disk].checked(self.shard, id).map(|it| it.0),
                };
                (source, id)
            }
        };
        Ok(source.and_then(|it| Part::open(it, self.shard, id).ok()))
    }

    fn open_upload(
        &self,
        object: Object,
        checksum: u64,
        part: Piece,
    ) -> Result<Option<Part<'static>>, Error> {
        if object.id.piece != part {
            return Ok(None);
        }
        let found = self
            .stores
            .read_sound(&object.path(self.group, self.shard), checksum)?;
        Ok(found.and_then(|it| Part::open(Box::new(Bytes::from(it)), self.shard, object.id).ok()))
    }

    /// For a part that no holding has whole: the one that lacks fewest sessions' reports, and those.
    fn most_of(
        &self,
        positions: &Range<GroupTime>,
        piece: Piece,
    ) -> Result<Option<(Part<'static>, Vec<Lack>)>, Error> {
        let mut best = None;
        let mut offer = |found: Option<(_, Vec<_>)>| {
            best = best
                .take()
                .into_iter()
                .chain(found)
                .min_by_key(|it: &(_, Vec<_>)| it.1.len());
        };
        let what_is_sound = |source, listed: &Segment| {
            let segment = listed.id;
            let part = Part::open(source, self.shard, PieceId { segment, piece }).ok()?;
            // Its header leads to every page's checksum, so the fingerprint vouches for those that match.
            let is_listed = |it: Durable| it.parts[piece.index()] == part.description();
            listed
                .durable
                .is_none_or(is_listed)
                .then(|| sound_pages_of(&part, self.shard).ok()?)?
        };
        for holding in self.refill.holdings_of(positions) {
            match &holding.place {
                Place::Upload {
                    object,
                    checksum,
                    lacks,
                } => {
                    let opened = self.open_upload(*object, *checksum, piece)?;
                    offer(opened.map(|it| (it, lacks.clone())));
                }
                Place::Store(segment) if let Some((object, _)) = segment.object(piece) => {
                    for store in [self.stores.own].iter().chain(&self.stores.others) {
                        match store.read_whole(&object.path(self.group, self.shard)) {
                            Err(Error::Missing(_)) => {}
                            found => offer(what_is_sound(
                                Box::new(Bytes::from(found?)) as Source<'static>,
                                segment,
                            )),
                        }
                    }
                }
                Place::Segment { disk, segment } if !segment.lost.contains(piece) => {
                    let id = PieceId {
                        segment: segment.id,
                        piece,
                    };
                    for file in segments::files_in(&self.disks[*disk].folder_of(self.shard), id) {
                        let found = segments::source_at(&file, id);
                        offer(found.ok().and_then(|it| what_is_sound(it, segment)));
                    }
                }
                _ => {}
            }
        }
        Ok(best)
    }

    /// `None` if it is missing or damaged. A store that fails may be back later, so that is an error.
    fn download(&self, segment: &Segment, part: Piece) -> Result<Option<Source<'static>>, Error> {
        let Some(((object, _), checksums)) = segment.object(part).zip(segment.archived) else {
            return Ok(None);
        };
        let path = object.path(self.group, self.shard);
        let found = self.stores.read_sound(&path, checksums[part.index()])?;
        Ok(found.map(|it| Box::new(Bytes::from(it)) as _))
    }

    /// The old group's object for just that part. One that is damaged and cannot be mended is worth having,
    /// since the rest of it can be read.
    fn as_stored(
        &self,
        positions: &Range<GroupTime>,
        id: PieceId,
    ) -> Result<Option<(Object, Made)>, Error> {
        let listed = (self.refill.stored(id.segment, positions))
            .and_then(|it| Some((it.object(id.piece)?, it.archived?, it.durable?.parts)));
        let Some(((object, length), checksums, parts)) = listed else {
            return Ok(None);
        };
        let bytes = match self
            .stores
            .own
            .read_whole(&object.path(self.group, self.shard))
        {
            Err(Error::Missing(_)) => return Ok(None),
            found => found?,
        };
        let part = id.piece.index();
        Ok((bytes.len() as u64 == length)
            .then_some((object, (checksums[part], parts[part], bytes))))
    }

    fn find(&self, id: PieceId, parts: &[Description; PARTS]) -> Option<Source<'static>> {
        let mut found = self
            .disks
            .iter()
            .filter_map(|disk| disk.checked(self.shard, id));
        Some(found.find(|it| it.1 == id.piece.description(parts))?.0)
    }

    /// No more than it takes to decode `id`.
    fn find_others(
        &self,
        id: PieceId,
        parts: &[Description; PARTS],
    ) -> Vec<(Piece, Source<'static>)> {
        let others = (Pieces::ALL - id.piece.into()).iter();
        let found =
            others.filter_map(|piece| Some((piece, self.find(PieceId { piece, ..id }, parts)?)));
        found.take(PARTS).collect()
    }

    fn derive(
        &self,
        id: PieceId,
        parts: &[Description; PARTS],
        known: Vec<(Piece, Source<'static>)>,
    ) -> Option<Source<'static>> {
        let known = known.try_into().ok()?;
        Some(segments::derive(self.shard, id, parts, known, false))
    }

    fn encode(&self, entries: &[Bytes], id: PieceId) -> Result<Source<'static>, segments::Error> {
        let reports = entries.iter().flat_map(|it| reports_in(it));
        let mut reports = Vec::from_iter(reports.filter(|it| Piece::of(it.session) == id.piece));
        reports.sort_unstable_by_key(|it| it.key());
        let has_makings = reports.iter().any(|it| it.making != Default::default());
        let mut writer = Writer::with_makings(Vec::new(), Path::new(""), has_makings)?;
        for report in reports {
            writer.push(for_history(report))?;
        }
        Ok(Box::new(Bytes::from(writer.finish(self.shard, id)?.0)))
    }

    /// Leaves out the reports that are erased, and any that the base does not count.
    fn merge(
        &self,
        inputs: &[Part<'_>],
        positions: &Range<GroupTime>,
        id: PieceId,
    ) -> Result<(Vec<u8>, Description), segments::Error> {
        let has_makings = inputs.iter().any(Part::has_makings);
        let is_kept = |session, seq| self.kept.get(&session).is_some_and(|it| it.contains(&seq));
        self.write(inputs, positions, id, has_makings, is_kept)
    }

    fn write(
        &self,
        inputs: &[Part<'_>],
        positions: &Range<GroupTime>,
        id: PieceId,
        has_makings: bool,
        is_kept: impl Fn(SessionId, u64) -> bool,
    ) -> Result<(Vec<u8>, Description), segments::Error> {
        let mut writer = Writer::with_makings(Vec::new(), Path::new(""), has_makings)?;
        let belong = |it: &Report<&[u8]>| {
            positions.contains(&GroupTime(it.position_ms)) && is_kept(it.session, it.seq)
        };
        each_report_once(inputs, belong, |it| Ok(writer.push(it).map(drop)?))?;
        Ok(writer.finish(self.shard, id)?)
    }
}

/// Shows the reports that `belong`, in order. The inputs are in order of position, and may overlap.
pub(crate) fn each_report_once(
    inputs: &[Part<'_>],
    belong: impl Fn(&Report<&[u8]>) -> bool,
    mut visit: impl FnMut(Report<&[u8]>) -> Result<(), segments::Error>,
) -> Result<(), segments::Error> {
    let mut last = None;
    let ControlFlow::Continue(()) = segments::interleave(inputs, FIRST_KEY, |report| {
        let key = Some((report.session, report.seq));
        if key > last && belong(&report) {
            last = key;
            visit(report)?;
        }
        Ok(ControlFlow::<Infallible>::Continue(()))
    })?;
    Ok(())
}
