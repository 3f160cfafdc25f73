//! Decides what a restore takes from parts that no source's manifest lists.
//!
//! Forks give out the same ids. So such a part is believed only as far as its own reports show it to be on the base's
//! line. See journal/bug-1051-a-restore-ignores-orphans.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use directory::{Object, SegmentId};
use keys::GroupTime;
use wire::SessionId;

use crate::{Holding, Place, Refill, replay::after};
use server::{
    Backup, TailName,
    state::{State, bridge::count_up_to},
};

/// All that holds a shard's reports in some stores, apart from the objects that a manifest lists.
pub struct InStores {
    /// Of whichever log. Their vouchers are checked as they are read.
    pub tails: Vec<TailName>,
    pub uploads: Vec<Unlisted>,
}

/// An upload that a server has vouched for, or a segment's pieces on `disks`.
pub struct Unlisted {
    pub id: SegmentId,
    pub place: Place,
    pub disks: Vec<usize>,
    pub reports: Outline,
}

impl Unlisted {
    /// Its writer's log and the one that ends in `state` do not part before this position, by what its reports show.
    pub(crate) fn shared_until(&self, state: &State) -> GroupTime {
        let first = self.reports.positions.first();
        let line_ends = first.and_then(|it| state.line_ends_after(*it));
        let mut shared_until = line_ends.unwrap_or_default();
        // Logs go on sharing entries over a blackout. But then no report lies within it.
        for &position in &self.reports.positions {
            if position >= shared_until {
                match state.line_ends_after(position) {
                    Some(end) if shared_until > GroupTime(0) => shared_until = end,
                    _ => break,
                }
            }
        }
        match self.place {
            Place::Upload { object, .. } if !state.manifest.is_own(object) => {
                let cut = (state.manifest.cuts.iter()).find(|it| it.flush > self.id.first);
                shared_until.min(cut.map_or(GroupTime(0), |it| it.end))
            }
            _ => shared_until,
        }
    }
}

/// All that is needed to know of some reports.
#[derive(Clone)]
pub struct Outline {
    base_ends: GroupTime,
    positions: BTreeSet<GroupTime>,
    /// The number of each session's first that is later than the base.
    first_later: BTreeMap<SessionId, u64>,
    /// The number and position of each session's last.
    last: BTreeMap<SessionId, (u64, GroupTime)>,
}

impl Outline {
    /// For a base whose last entry is at `time`.
    pub fn beside(time: GroupTime) -> Self {
        Self {
            base_ends: after(time),
            positions: BTreeSet::new(),
            first_later: BTreeMap::new(),
            last: BTreeMap::new(),
        }
    }

    /// Each session's must come in order.
    pub fn add(&mut self, session: SessionId, seq: u64, position: GroupTime) {
        self.positions.insert(position);
        self.last.insert(session, (seq, position));
        if position >= self.base_ends {
            self.first_later.entry(session).or_insert(seq);
        }
    }

    /// From its first report to its last.
    pub(crate) fn positions(&self) -> Option<Range<GroupTime>> {
        Some(*self.positions.first()?..after(*self.positions.last()?))
    }

    /// The positions before the base's end at which segment `id` has every report.
    fn within(&self, id: SegmentId, base: &State) -> Option<Range<GroupTime>> {
        let (timeline, flushes) = (&base.timeline, id.flushes());
        let is_own =
            |it: &&GroupTime| **it < self.base_ends && base.line_ends_after(**it).is_some();
        let last = *self.positions.iter().take_while(is_own).last()?;
        let start = match timeline.knows_start_of(flushes.start) {
            true => timeline.start_of(flushes.start),
            false => *self.positions.first()?,
        };
        let end = match self.positions.last() == Some(&last) && timeline.knows_start_of(flushes.end)
        {
            true => (timeline.start_of(flushes.end)).min(base.line_ends_after(last)?),
            false => after(last),
        };
        Some(start..end).filter(|it| it.contains(&last) && last < timeline.end)
    }

    /// Likewise from the base's end on, where its sessions have `counts` reports.
    fn beyond(
        &self,
        id: SegmentId,
        base: &State,
        counts: &BTreeMap<SessionId, u64>,
    ) -> Option<Range<GroupTime>> {
        let first = *self.positions.range(self.base_ends..).next()?;
        let skipped = |(id, seq): (_, &u64)| seq.checked_sub(*counts.get(id).unwrap_or(&0));
        let skipped: u64 = self.first_later.iter().map(skipped).sum::<Option<_>>()?;
        let is_next = skipped == 0 && id.first <= base.manifest.flushes();
        let start = if is_next { self.base_ends } else { first };
        (base.stage.children().is_none()).then_some(start..after(*self.positions.last()?))
    }
}

/// If `object` is another version of one that `base` lists.
fn positions_of_a_version(object: Object, base: &State) -> Option<Range<GroupTime>> {
    let id = object.id.segment;
    let listed = base.manifest.segment_of(id.first)?;
    (listed.archived.is_some() && object.is_version_of(listed.object(object.id.piece)?.0))
        .then(|| base.timeline.start_of(id.first)..base.timeline.end_of(id.last))
}

impl Refill {
    /// With all that it takes to decode it.
    pub fn has_segment(&self, id: SegmentId) -> bool {
        (self.holdings.iter())
            .any(|it| matches!(it.place, Place::Segment { segment, .. } if segment.id == id && segment.durable.is_some()))
    }

    /// Call before [`Self::plan`]. Any of their reports that `base` does not count yet, it then does.
    pub fn add_unlisted(&mut self, base: &mut Backup, unlisted: Vec<Unlisted>) {
        if unlisted.is_empty() {
            return;
        }
        let (state, mut last) = (State::at(&base.checkpoint), Vec::new());
        let counts = server::positions_at(&base.checkpoint).map(|(id, it)| (id, it.next));
        let counts = BTreeMap::from_iter(counts);
        for Unlisted {
            id,
            mut place,
            disks,
            reports,
        } in unlisted
        {
            let mut within = reports.within(id, &state);
            if let Place::Upload { object, lacks, .. } = &mut place {
                lacks.retain(|it| !state.manifest.has_erased(it));
                within = positions_of_a_version(*object, &state).or(within);
            } else if id.purged > state.manifest.erasures.count()
                || id.purged > 0 && disks.iter().any(|it| self.forks.contains(it))
            {
                // With no voucher, nothing says which reports that purge has taken.
                continue;
            }
            let partings = disks.iter().filter_map(|it| self.partings.get(it));
            let limit = partings.copied().min().unwrap_or(GroupTime(u64::MAX));
            let held = within
                .into_iter()
                .chain(reports.beyond(id, &state, &counts));
            for positions in held
                .map(|it| it.start..it.end.min(limit))
                .filter(|it| !it.is_empty())
            {
                let is_uncounted = |(id, (seq, at)): &(_, (u64, _))| {
                    positions.contains(at) && counts.get(id) <= Some(seq)
                };
                last.extend(reports.last.clone().into_iter().filter(is_uncounted));
                self.ends
                    .extend((!disks.is_empty()).then_some(positions.end));
                let place = place.clone();
                self.holdings.push(Holding { positions, place });
            }
        }
        if !last.is_empty() {
            base.checkpoint = count_up_to(&base.checkpoint, &last);
            let mut restored = super::read(base);
            self.erased.iter().for_each(|it| restored.erase(it));
            base.checkpoint = restored.into_checkpoint();
            self.gap_from.get_or_insert(base.date);
            let State { time, calendar, .. } = State::at(&base.checkpoint);
            (base.rank.time, base.date) = (time, calendar.date_of(time));
        }
    }
}
