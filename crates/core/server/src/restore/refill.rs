//! Plans which of a shard's segments a restore writes again, and where it finds their reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;
use directory::{Object, Segment, SegmentId};
use keys::GroupTime;
use wire::SessionId;

use super::replay::local_segments;
use crate::{Backup, shard::state::State};

/// What the disks can give of the reports that the store lacks.
pub struct Refill {
    /// The segments to be written again, each with its positions, once that is [planned](Self::plan).
    pub wanted: Vec<(Segment, Range<GroupTime>)>,
    /// Where each disk leaves the base's line, or ends.
    pub(super) ends: BTreeSet<GroupTime>,
    pub(super) holdings: Vec<Holding>,
    /// The sessions that another source has ended. They are to be revoked in whichever shard has them now.
    pub ended: Vec<SessionId>,
}

/// All of the base's reports at some positions, but for erased ones.
pub struct Holding {
    pub positions: Range<GroupTime>,
    pub place: Place,
}

pub enum Place {
    /// As that disk lists it. Its pieces may be on others.
    Segment {
        disk: usize,
        segment: Segment,
    },
    Log(Vec<Bytes>),
    /// In the old group's folder.
    Store(Segment),
}

impl Refill {
    /// Wants the segments that `base` has not archived, as far as the disks go. If a disk has reports of a `missing`
    /// object, it begins there instead.
    ///
    /// That disk may end within the segment, which is then split, so later flushes get other numbers. Objects have
    /// those numbers in them, so all the later ones are written again too.
    pub fn plan(&mut self, base: &mut Backup, missing: &[Object]) {
        let State {
            timeline, manifest, ..
        } = State::at(&base.checkpoint);
        let positions_of = |it: SegmentId| timeline.start_of(it.first)..timeline.end_of(it.last);
        let might_mend = self.might_mend(base);
        let mendable = missing.iter().filter(move |it| might_mend(**it));
        let first_local = manifest.first_local();
        let first = mendable
            .map(|it| it.id.segment.first)
            .min()
            .unwrap_or(first_local);
        for segment in manifest.overlapping(first..first_local).iter() {
            self.holdings.push(Holding {
                positions: positions_of(segment.id),
                place: Place::Store(*segment),
            });
        }
        let mut restored = super::read(base);
        let until = self.ends.last().copied().unwrap_or_default();
        // A part is written whole or not at all, so one holding that fails must not share a segment with others.
        let edges = (self.holdings.iter()).flat_map(|it| [it.positions.start, it.positions.end]);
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
            let (start, end) = (timeline.start_of(first), timeline.end_of(last));
            (self.holdings.iter())
                .any(|it| start.max(it.positions.start) < end.min(it.positions.end))
        }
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
            fitting.sort_by_key(|it| std::cmp::Reverse(it.positions.end.min(positions.end)));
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
    crate::positions_at(&base.checkpoint).map(kept).collect()
}
