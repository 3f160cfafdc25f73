//! Finds the parts that no source's manifest lists.
//!
//! A store has one if a compaction overtook its upload, or the last backup came just before it. Others can write there,
//! so it counts only if a server has vouched for it. A disk has one if its log, which told of a flush or a compaction, was copied at
//! another moment.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::ControlFlow,
};

use archive::Error;
use bytes::Bytes;
use directory::{
    Description, Durable, Holders, Lack, Manifest, Object, PARTS, PieceId, Pieces, Roots, Segment,
    SegmentId, ServerId,
};
use keys::{GroupTime, SeriesRank, StoreCertificate};
use restore::{InStores, Outline, Place, Refill, Unlisted};
use segments::{FIRST_KEY, Part, Source};
use server::Backup;
use wire::ShardId;

use super::{StoppedDisk, Stores};
use crate::archive::vouchers;

/// Whose vouchers are believed.
pub struct Vouchers<'a> {
    pub roots: &'a Roots,
    /// A thief may have an earlier key.
    pub since: SeriesRank,
}

impl Vouchers<'_> {
    /// As a running shard judges them. An ended key's may be all that leads to a lost history's reports.
    fn are_believed(&self, key: &StoreCertificate, object: Object, manifest: &Manifest) -> bool {
        let flushes = object.id.segment;
        self.roots.have_certified(key.terms.group, key)
            && (key.id().rank() >= self.since
                || flushes.last < manifest.inherited_flushes
                || (manifest.cuts.iter())
                    .any(|it| it.flush > flushes.first || !manifest.is_own(object)))
    }
}

/// Lists all that holds a shard's reports in the stores, apart from what `manifest` does. Both a restore and its search for
/// [what it leaves behind](super::read_left_behind) ask here, so that neither can overlook a kind of holding.
///
/// An upload has to be read whole, so only those that `may_matter` are. `time` is that of the manifest's last entry.
pub(super) fn in_stores(
    stores: &Stores,
    (group, shard): (u64, ShardId),
    (manifest, time): (&Manifest, GroupTime),
    vouchers: &Vouchers,
    may_matter: impl Fn(Object) -> bool,
) -> Result<InStores, Error> {
    let (mut tails, mut uploads) = (BTreeSet::new(), BTreeMap::new());
    for store in [stores.own].iter().chain(&stores.others) {
        tails.extend(crate::tails::list(store, group, shard)?);
        let names = store.names(&Object::folder(group, shard))?;
        for object in names.iter().filter_map(|it| Object::from_name(it)) {
            if manifest.checksum_of(object).is_none()
                && may_matter(object)
                && !uploads.contains_key(&object)
            {
                let vouched = vouchers::read_vouched(store, group, shard, object)?;
                let believed = vouched.filter(|it| vouchers.are_believed(&it.0, object, manifest));
                let upload = believed
                    .and_then(|(_, lacks, bytes)| read((shard, time), object, lacks, bytes));
                uploads.extend(upload.map(|it| (object, it)));
            }
        }
    }
    Ok(InStores {
        tails: tails.into_iter().collect(),
        uploads: uploads.into_values().collect(),
    })
}

fn read(
    (shard, time): (ShardId, GroupTime),
    object: Object,
    lacks: Vec<Lack>,
    bytes: Vec<u8>,
) -> Option<Unlisted> {
    let checksum = crate::archive::checksums::of_bytes(&bytes);
    let source = Box::new(Bytes::from(bytes));
    Some(Unlisted {
        id: object.id.segment,
        reports: with_those_in(source, shard, object.id, Outline::beside(time))?,
        place: Place::Upload {
            object,
            checksum,
            lacks,
        },
        disks: Vec::new(),
    })
}

/// `None` unless every page is sound.
fn with_those_in(
    source: Source<'_>,
    shard: ShardId,
    id: PieceId,
    mut reports: Outline,
) -> Option<Outline> {
    let read = segments::interleave(&[Part::open(source, shard, id).ok()?], FIRST_KEY, |it| {
        reports.add(it.session, it.seq, GroupTime(it.position_ms));
        Ok(ControlFlow::<Infallible>::Continue(()))
    });
    read.is_ok().then_some(reports)
}

/// Those that `refill` does not know the disks to have.
pub(super) fn segments(refill: &Refill, base: &Backup, disks: &[StoppedDisk]) -> Vec<Unlisted> {
    let folders = disks.iter().map(|it| it.folder_of(base.shard));
    let pieces = folders.filter_map(|it| segments::pieces_in(&it).ok());
    let mut ids = BTreeSet::from_iter(pieces.flatten().map(|it| it.segment));
    ids.retain(|it| !refill.has_segment(*it));
    ids.into_iter()
        .filter_map(|it| segment(base, disks, it))
        .collect()
}

fn segment(base: &Backup, disks: &[StoppedDisk], segment: SegmentId) -> Option<Unlisted> {
    let (shard, of) = (base.shard, |piece| PieceId { segment, piece });
    let find = |piece| {
        let has_it = |disk: &StoppedDisk| disk.checked(shard, of(piece)).is_some();
        Some((piece, disks.iter().position(has_it)?))
    };
    let found = Vec::from_iter(Pieces::ALL.iter().filter_map(find).take(PARTS));
    let open = |&(piece, disk): &(_, usize)| {
        let source = segments::source_in(&disks[disk].folder_of(shard), of(piece));
        Some((piece, source.ok()?))
    };
    let source_of = |part, parts: &_| match found.iter().find(|it| it.0 == part) {
        Some(it) => Some(open(it)?.1),
        None => {
            let known = Vec::from_iter(found.iter().filter_map(open));
            Some(segments::derive_part(
                of(part),
                parts,
                known.try_into().ok()?,
            ))
        }
    };
    let mut parts = [Description::default(); PARTS];
    let (mut reports, mut lost) = (Outline::beside(base.rank.time), Pieces::NONE);
    for part in Pieces::PARTS.iter() {
        let mut read = || {
            parts[part.index()] = Part::description_in(&source_of(part, &parts)?)?;
            with_those_in(source_of(part, &parts)?, shard, of(part), reports.clone())
        };
        match read() {
            Some(read) => reports = read,
            None => lost = lost | part.into(),
        }
    }
    let holders = Holders::among([ServerId(0); _], Default::default(), None);
    let listed = Segment {
        id: segment,
        last_index: 0,
        durable: Some(Durable { parts, holders }),
        lost,
        archived: None,
        uploads: [0; PARTS],
    };
    Some(Unlisted {
        id: segment,
        place: Place::Segment {
            disk: found.first()?.1,
            segment: listed,
        },
        disks: found.iter().map(|it| it.1).collect(),
        reports,
    })
}
