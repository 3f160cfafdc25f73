//! Plans which of a shard's segments a restore writes again, and where it finds their reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use directory::{Lack, Object, Piece, Segment, SegmentId};
use keys::{GroupTime, WallTime};
use wire::SessionId;

use crate::replay::local_segments;
use server::{
    Backup,
    state::{State, foreign_erasure::ForeignErasure, restore::Erased},
};

/// What the disks can give of the reports that the store lacks.
#[derive(Default)]
pub struct Refill {
    /// The segments to be written again, each with its positions, once that is [planned](Self::plan).
    pub wanted: Vec<(Segment, Range<GroupTime>)>,
    /// Where each disk leaves the base's line, or ends.
    pub(crate) ends: BTreeSet<GroupTime>,
    /// The reports from here on are lost with no more ado, unless an upload happens to have them.
    pub expected_until: GroupTime,
    /// By disk: the position from which its replica may be of a fork.
    pub(crate) partings: BTreeMap<usize, GroupTime>,
    /// The disks that have gone on beyond that.
    pub(crate) forks: BTreeSet<usize>,
    /// Some source has reports of another history, whose numbers the base has given out again or may have.
    pub leaves_out_reports: bool,
    /// Other sources' erasures.
    pub(crate) erased: Vec<Erased>,
    pub(crate) foreign_erasures: Vec<ForeignErasure>,
    pub(crate) holdings: Vec<Holding>,
    /// The sessions that another source has ended. They are to be revoked in whichever shard has them now.
    pub ended: Vec<SessionId>,
    /// Those that a lost history gave more keys, as it had them, and by when it gave the last. Likewise, unless the present
    /// key is known to be later.
    pub outnumbered: Vec<(types::KeyRecord, GroupTime)>,
    /// The date from which some entries are in no source, if later ones are. Any may have been a revocation.
    pub gap_from: Option<WallTime>,
}

/// All of the base's reports at some positions, but for erased ones.
#[derive(Clone)]
pub struct Holding {
    pub positions: Range<GroupTime>,
    pub place: Place,
}

#[derive(Clone)]
pub enum Place {
    /// As that disk lists it. Its pieces may be on others.
    Segment {
        disk: usize,
        segment: Segment,
    },
    Log(Vec<Bytes>),
    /// In the old group's folder.
    Store(Segment),
    /// Likewise, but it has only one part, and is without these reports, which the base has not erased.
    Upload {
        object: Object,
        checksum: u64,
        lacks: Vec<Lack>,
    },
    /// In the old group's folder of tails. It counts if a key that these `roots` have certified vouches for it.
    Tail {
        name: server::TailName,
        roots: std::sync::Arc<directory::Roots>,
    },
}

impl Holding {
    pub(crate) fn has_part(&self, part: Piece) -> bool {
        match &self.place {
            Place::Segment { segment, .. } | Place::Store(segment) => !segment.lost.contains(part),
            Place::Log(_) => true,
            Place::Upload { object, .. } => object.id.piece == part,
            Place::Tail { name, .. } => name.parts.contains(part),
        }
    }

    fn has_any_of(&self, part: Piece, positions: Range<GroupTime>) -> bool {
        positions.start.max(self.positions.start) < positions.end.min(self.positions.end)
            && self.has_part(part)
    }
}

impl Refill {
    /// One that wants nothing, and only says where parts may be found.
    pub fn of_holdings(holdings: Vec<Holding>) -> Self {
        Self {
            holdings,
            ..Self::default()
        }
    }

    /// Wants the segments that `base` has not archived, as far as the holdings go. If one has reports of a `missing`
    /// object, or of a part that has been given up, it begins there instead.
    ///
    /// That holding may end within the segment, which is then split, so later flushes get other numbers. Objects have
    /// those numbers in them, so all the later ones are written again too.
    pub fn plan(&mut self, base: &mut Backup, missing: &[Object]) {
        let State {
            timeline, manifest, ..
        } = State::at(&base.checkpoint);
        let positions_of = |it: SegmentId| timeline.start_of(it.first)..timeline.end_of(it.last);
        let given_up = manifest.segments_with_losses();
        let given_up = given_up.flat_map(|it| it.lost.iter().map(|part| (it.id, part)));
        let lacking = (missing.iter().map(|it| (it.id.segment, it.id.piece))).chain(given_up);
        let mendable = lacking.filter(|&(id, part)| self.has_any_of(part, positions_of(id)));
        let first_local = manifest.first_local();
        let first = mendable.fold(first_local, |first, it| first.min(it.0.first));
        let on_disks = self.ends.last().copied().unwrap_or_default();
        self.expected_until = on_disks.max(timeline.start_of(first_local));
        let uploads = (self.holdings.iter()).filter(|it| matches!(it.place, Place::Upload { .. }));
        self.ends.extend(uploads.map(|it| it.positions.end));
        for segment in manifest.overlapping(first..first_local).iter() {
            self.holdings.push(Holding {
                positions: positions_of(segment.id),
                place: Place::Store(*segment),
            });
        }
        let mut restored = super::read(base);
        let until = self.ends.last().copied().unwrap_or_default();
        // A part is written whole or not at all, so one holding that fails must not share a segment with others.
        // Tails have chosen their own ends.
        let others = (self.holdings.iter()).filter(|it| !matches!(it.place, Place::Tail { .. }));
        let edges = others.flat_map(|it| [it.positions.start, it.positions.end]);
        let ends = edges.filter(|it| *it < until).chain(self.ends.clone());
        restored.end_segments_at(first, &ends.collect());
        base.checkpoint = restored.into_checkpoint();
        let until = until.max(timeline.start_of(first_local));
        self.wanted = local_segments(&State::at(&base.checkpoint));
        self.wanted.retain(|(_, positions)| positions.end <= until);
    }

    /// Tells whether some holding has positions of one of `base`'s objects.
    pub fn might_mend<'a>(&'a self, base: &Backup) -> impl Fn(Object) -> bool + use<'a> {
        let timeline = State::at(&base.checkpoint).timeline;
        move |object| {
            let SegmentId { first, last, .. } = object.id.segment;
            self.has_any_of(
                object.id.piece,
                timeline.start_of(first)..timeline.end_of(last),
            )
        }
    }

    fn has_any_of(&self, part: Piece, positions: Range<GroupTime>) -> bool {
        (self.holdings.iter()).any(|it| it.has_any_of(part, positions.clone()))
    }

    /// Those that each have all of `positions`.
    pub fn holdings_of(&self, positions: &Range<GroupTime>) -> impl Iterator<Item = &Holding> {
        (self.holdings.iter())
            .filter(|it| it.positions.start <= positions.start && positions.end <= it.positions.end)
    }

    /// The old group's archived segment that has just this id and these positions.
    pub fn stored(&self, id: SegmentId, positions: &Range<GroupTime>) -> Option<Segment> {
        self.holdings.iter().rev().find_map(|it| match it.place {
            Place::Store(segment) if segment.id == id && it.positions == *positions => {
                Some(segment)
            }
            _ => None,
        })
    }

    /// Opens enough holdings to cover `positions`, in order. `None` if those that open leave a gap.
    pub fn cover<T, E>(
        &self,
        positions: &Range<GroupTime>,
        mut open: impl FnMut(&Holding) -> Result<Option<T>, E>,
    ) -> Result<Option<Vec<T>>, E> {
        let (mut from, mut opened) = (positions.start, Vec::new());
        while from < positions.end {
            let mut fitting = Vec::from_iter(
                self.holdings
                    .iter()
                    .filter(|it| it.positions.contains(&from)),
            );
            fitting.sort_by_key(|it| {
                // The surest first, for an edge may be a millisecond out in the others.
                let rank = match it.place {
                    Place::Segment { .. } | Place::Store(_) => 0,
                    Place::Log(_) | Place::Tail { .. } => 1,
                    Place::Upload { .. } => 2,
                };
                (rank, std::cmp::Reverse(it.positions.end.min(positions.end)))
            });
            let mut tries = fitting.into_iter();
            let Some((end, next)) =
                tries.find_map(|it| Some((it.positions.end, open(it).transpose()?)))
            else {
                return Ok(None);
            };
            opened.push(next?);
            from = end;
        }
        Ok(Some(opened))
    }
}

/// The sequence numbers of each session's reports that belong in a refilled segment of `base`.
pub fn numbers_kept(base: &Backup) -> BTreeMap<SessionId, Range<u64>> {
    let manifest = base.manifest().expect("it was read");
    let kept =
        |(id, position): (_, wire::Position)| (id, manifest.erasures.below(id)..position.next);
    server::positions_at(&base.checkpoint).map(kept).collect()
}
