//! Picks out the reports that a source has and a restored group lacks, so that they can be written out for the operator.
//!
//! There is one rule, whatever the cause: another history, a last batch of unknown fate, a group that ran on, or a disk
//! that turned up late. The group has a report only if its [`Line`] was the source's at that position, and kept that part.
//! See journal/reports-that-a-restore-leaves-behind.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use directory::{Object, Piece, Roots, Segment};
use keys::{GroupTime, SeriesRank};
use wire::{SessionId, ShardId};

use crate::{
    Found, Holding, InStores, Line, OnDisks, Place,
    dated_erasure::DatedErasure,
    line::Kept,
    parting::parting,
    replay::{Drafted, after},
};
use server::{Backup, Checkpoint, has_reports, state::State, unarchived};

const NEVER: GroupTime = GroupTime(u64::MAX);

/// What one disk or backup has of one shard, or some of what a store has [beside those](Self::all_in_stores).
pub struct Version {
    pub group: u64,
    pub shard: ShardId,
    /// The shard under which a restore takes these reports.
    taken_as: ShardId,
    state: State,
    /// From here on its holdings may be of another history than `state`.
    shared_until: GroupTime,
    kind: Kind,
    /// It has the names.
    checkpoint: Checkpoint,
    segments: Vec<Holding>,
    entries: Vec<Drafted>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Replica,
    /// A disk's entries, which do not follow on from the state.
    LogAlone,
    /// It counts reports that it has no holding of.
    Backup,
    Unlisted,
}

impl Version {
    pub fn all_on(shard: ShardId, OnDisks { replicas, tails }: &OnDisks) -> Vec<Self> {
        let replicas = replicas.iter().map(|it| {
            let local = it.segments.iter().zip(std::iter::repeat(it.disk));
            let local = local.filter_map(|((segment, positions), disk)| {
                Some(Holding {
                    positions: positions.start.max(it.state.inherited_until)..positions.end,
                    place: Place::Segment {
                        disk: disk?,
                        segment: *segment,
                    },
                })
            });
            Self {
                segments: archived_in(&it.state).chain(local).collect(),
                entries: it.entries.clone(),
                kind: Kind::Replica,
                ..Self::at(it.group.id, shard, &it.checkpoint)
            }
        });
        let tails = tails.iter().map(|it| Self {
            taken_as: match it.group.layout.shards.contains_key(&shard) {
                true => shard,
                false => it.listed_ancestor().unwrap_or(shard),
            },
            state: it.earlier.clone().unwrap_or_else(|| State::new(shard)),
            kind: Kind::LogAlone,
            entries: it.entries.clone(),
            ..Self::empty(it.group.id, shard)
        });
        replicas.chain(tails).collect()
    }

    pub fn of_backup(backup: &Backup) -> Self {
        Self::at(backup.group.id, backup.shard, &backup.checkpoint)
    }

    fn at(group: u64, shard: ShardId, checkpoint: &Checkpoint) -> Self {
        let state = State::at(checkpoint);
        Self {
            kind: Kind::Backup,
            checkpoint: checkpoint.clone(),
            segments: archived_in(&state).collect(),
            state,
            ..Self::empty(group, shard)
        }
    }

    fn empty(group: u64, shard: ShardId) -> Self {
        Self {
            group,
            shard,
            taken_as: shard,
            state: State::new(shard),
            shared_until: NEVER,
            kind: Kind::Unlisted,
            checkpoint: Checkpoint::default(),
            segments: Vec::new(),
            entries: Vec::new(),
        }
    }

    /// Whether its listed segments have all that `object` can have, if that is sound and has not expired.
    pub fn accounts_for(&self, object: Object) -> bool {
        let (manifest, flushes) = (&self.state.manifest, object.id.segment.flushes());
        let is_whole = |it: &Segment| it.archived.is_some() && !it.lost.contains(object.id.piece);
        manifest.checksum_of(object).is_some()
            || manifest.is_own(object)
                && flushes.end <= manifest.flushes()
                && manifest.overlapping(flushes.clone()).iter().all(is_whole)
                && manifest.lost_reports_in(flushes).next().is_none()
    }

    /// The state by which to judge what the stores have of a shard, of which these are the `known` versions.
    pub fn latest_state(shard: ShardId, known: &[&Self]) -> State {
        let states = known
            .iter()
            .filter(|it| it.kind != Kind::LogAlone)
            .map(|it| &it.state);
        let latest = states.max_by_key(|it| (it.ledger.unsafe_recoveries(), it.time));
        latest.map_or(State::new(shard), State::clone)
    }

    /// The tails and uploads that none of the `known` versions of a shard lists. Each goes by the state that shares most
    /// of its history, and is another history's from where that ends. Keys from before `cure` may be a thief's.
    pub fn all_in_stores(
        (group, shard): (u64, ShardId),
        known: &[&Self],
        InStores { tails, uploads }: InStores,
        (roots, cure): (&Roots, SeriesRank),
    ) -> Vec<Self> {
        let latest = Self::latest_state(shard, known);
        let states = known
            .iter()
            .filter(|it| it.kind != Kind::LogAlone)
            .map(|it| &it.state);
        let states = Vec::from_iter(states.chain([&latest]));
        let mut found = BTreeMap::<_, Vec<_>>::new();
        let mut add = |holding: Holding, shared_until: &dyn Fn(&State) -> GroupTime| {
            let all = states.iter().map(|it| shared_until(it)).enumerate();
            let best = all
                .max_by_key(|&(nth, until)| (until.min(holding.positions.end), states[nth].time));
            (found.entry(best.expect("there is a state")).or_default()).push(holding);
        };
        let roots = Arc::new(roots.clone());
        for name in tails.into_iter().filter(|it| it.is_believed(&latest, cure)) {
            // The state may have only the first entries of its last millisecond.
            let until = match name.until == after(latest.time) {
                true => after(name.until),
                false => name.until,
            };
            let (positions, roots) = (name.from..until, roots.clone());
            let place = Place::Tail { name, roots };
            add(Holding { positions, place }, &|it| name.shared_until(it));
        }
        for mut upload in uploads {
            // What it lacks is no reason to pass over the rest.
            if let Place::Upload { lacks, .. } = &mut upload.place {
                lacks.clear();
            }
            if let Some(positions) = upload.reports.positions() {
                let place = upload.place.clone();
                add(Holding { positions, place }, &|it| upload.shared_until(it));
            }
        }
        let version = |((nth, shared_until), segments): ((usize, _), _)| Self {
            state: State::clone(states[nth]),
            shared_until,
            segments,
            ..Self::empty(group, shard)
        };
        found.into_iter().map(version).collect()
    }

    /// The position from which the two may have different reports.
    fn parting_from(&self, other: &Self) -> GroupTime {
        if std::ptr::eq(self, other) {
            return NEVER;
        }
        let states_part_at = parting(&self.state, &other.state).unwrap_or(NEVER);
        states_part_at.min(self.shared_until.min(other.shared_until))
    }

    pub fn erasures(&self) -> impl Iterator<Item = DatedErasure> {
        DatedErasure::all_in(&self.state)
    }

    pub fn name_of(&self, session: SessionId) -> Option<&str> {
        self.checkpoint.sessions.name(session)
    }
}

fn archived_in(state: &State) -> impl Iterator<Item = Holding> {
    let archived = |it: &&Segment| it.archived.is_some();
    let segments = state.manifest.segments().iter().filter(archived);
    segments.map(|it| Holding {
        positions: state.positions_of(it.id),
        place: Place::Store(*it),
    })
}

/// A version, beside what the restored group has of its shard.
pub struct Compared<'a> {
    pub version: &'a Version,
    line: Option<(State, &'a Kept)>,
    /// From here on the two may have given the same numbers to different reports.
    parted_at: GroupTime,
}

/// One part of a holding that may have reports which were left behind.
pub struct Candidate<'a> {
    pub of: &'a Compared<'a>,
    pub holding: Holding,
}

impl<'a> Compared<'a> {
    pub fn new(version: &'a Version, lines: &'a [(ShardId, Line)]) -> Self {
        let line = lines.iter().find(|it| it.0 == version.taken_as);
        let line = line.and_then(|(_, it)| Some((it.outline()?, &it.kept)));
        let parted_at = match &line {
            None => Some(GroupTime(0)),
            // Its entries may be of a later era than its checkpoint, or it may have none.
            Some((ours, _)) if version.kind == Kind::LogAlone => parting(&version.state, ours)
                .filter(|at| version.state.time > GroupTime(0) && *at <= version.state.time),
            Some((ours, _)) => parting(&version.state, ours),
        };
        Self {
            version,
            line,
            parted_at: parted_at.unwrap_or(NEVER).min(version.shared_until),
        }
    }

    /// Whether the group's history was this version's at all of `positions`.
    pub fn is_shared(&self, positions: &Range<GroupTime>) -> bool {
        self.line.as_ref().is_some_and(|(ours, kept)| {
            positions.end <= self.parted_at.min(kept.end)
                && (self.version.kind != Kind::LogAlone
                    || ours.line_ends_after(positions.start).is_some())
        })
    }

    fn expired_before(&self) -> GroupTime {
        let ours = self.line.as_ref().map(|it| it.1.expired_before);
        (self.version.state.ledger.expire_before).max(ours.unwrap_or_default())
    }

    fn may_have_more(&self, part: Piece, positions: &Range<GroupTime>) -> bool {
        let positions = positions.start.max(self.expired_before())..positions.end;
        let is_kept = |(_, kept): &(_, &Kept)| kept.has_all(part, &positions);
        let is_taken = self.is_shared(&positions) && self.line.as_ref().is_some_and(is_kept);
        !positions.is_empty() && !is_taken
    }

    /// Whether it counts reports that the restore knew nothing of, and that are in none of the holdings which were `read`.
    /// A disk that has those positions speaks for itself.
    pub fn counts_more_than(&self, read: &[&Candidate<'_>], versions: &[Self]) -> bool {
        let state = &self.version.state;
        let known = (self.line.as_ref()).map(|it| self.parted_at.min(it.1.end));
        let on_disks = (versions.iter().map(|it| it.version))
            .filter(|it| it.kind == Kind::Replica)
            .map(|it| it.state.timeline.end.min(it.parting_from(self.version)));
        let start = unarchived(state).start.max(self.expired_before());
        let start = on_disks.chain(known).fold(start, Ord::max);
        self.version.kind == Kind::Backup
            && !is_covered(
                self.version,
                start..state.timeline.end,
                read.iter().copied(),
            )
    }

    fn candidates(&'a self, part: Piece) -> impl Iterator<Item = Candidate<'a>> {
        let is_wanted =
            move |it: &&Holding| it.has_part(part) && self.may_have_more(part, &it.positions);
        // The group may have only the first entries of its last millisecond, so those are looked at too.
        let entries = self.version.entries.iter().filter(|it| {
            self.may_have_more(part, &(it.time..after(after(it.time)))) && has_reports(&it.bytes)
        });
        let entries = Vec::from_iter(entries);
        let ends = entries.first().zip(entries.last());
        let log = ends.map(|(first, last)| Holding {
            positions: first.time..after(last.time),
            place: Place::Log(entries.iter().map(|it| it.bytes.clone()).collect()),
        });
        let segments = self.version.segments.iter().filter(is_wanted).cloned();
        (segments.chain(log)).map(|holding| Candidate { of: self, holding })
    }
}

impl Candidate<'_> {
    /// Whether both are the very same files, and are compared alike.
    pub fn repeats(&self, other: &Self) -> bool {
        let files = |it: &Self| match it.holding.place {
            Place::Segment { segment, .. } | Place::Store(segment) => Some(segment.durable?.parts),
            Place::Log(_) | Place::Upload { .. } | Place::Tail { .. } => None,
        };
        let shared_until = |it: &Self| it.of.parted_at.min(it.holding.positions.end);
        files(self).is_some()
            && files(self) == files(other)
            && shared_until(self) == shared_until(other)
    }

    /// Whether `others`, of the same history, have all its positions.
    pub fn is_covered_by<'a>(&self, others: impl Iterator<Item = &'a Candidate<'a>>) -> bool {
        is_covered(self.of.version, self.holding.positions.clone(), others)
    }

    /// Whether a report that its holding gives is this candidate's. A tail may be cut into several.
    pub fn has(&self, position: GroupTime) -> bool {
        !self.is_a_tail() || self.holding.positions.contains(&position)
    }

    fn is_a_tail(&self) -> bool {
        matches!(self.holding.place, Place::Tail { .. })
    }

    /// Returns what a tail has from `at` on.
    fn cut_at(&mut self, at: GroupTime) -> Option<Self> {
        (at < self.holding.positions.end).then(|| {
            let (of, mut holding) = (self.of, self.holding.clone());
            (self.holding.positions.end, holding.positions.start) = (at, at);
            Self { of, holding }
        })
    }
}

fn is_covered<'a>(
    version: &Version,
    Range { start, end }: Range<GroupTime>,
    others: impl Iterator<Item = &'a Candidate<'a>>,
) -> bool {
    let agreed = |it: &Candidate| {
        let Range { start, end } = it.holding.positions;
        start..end.min(version.parting_from(it.of.version))
    };
    let mut spans = Vec::from_iter(others.map(agreed));
    spans.sort_by_key(|it| it.start);
    let go_on = |until: GroupTime, it: Range<_>| match it.start <= until {
        true => until.max(it.end),
        false => until,
    };
    spans.into_iter().fold(start, go_on) >= end
}

/// The candidates of one shard and part, oldest first. No report is in two batches, so each can be read by itself.
///
/// Tails and segments end at different positions, and would chain days of history into one batch. So a tail is cut.
pub fn batches<'a>(
    versions: impl Iterator<Item = &'a Compared<'a>>,
    part: Piece,
) -> Vec<Vec<Candidate<'a>>> {
    let key = |nth, it: &Candidate| {
        let Range { start, end } = it.holding.positions;
        (start, std::cmp::Reverse(end), nth)
    };
    let all = versions.flat_map(|it| it.candidates(part)).enumerate();
    let mut waiting = BTreeMap::from_iter(all.map(|(nth, it)| (key(nth, &it), it)));
    let mut batches = Vec::new();
    while let Some(((.., nth), first)) = waiting.pop_first() {
        let (mut end, mut batch) = (first.holding.positions.end, vec![(nth, first)]);
        while let Some(next) = waiting.first_entry().filter(|it| it.key().0 < end) {
            let ((.., nth), next) = next.remove_entry();
            if !next.is_a_tail() {
                end = end.max(next.holding.positions.end);
            }
            batch.push((nth, next));
        }
        for (nth, candidate) in &mut batch {
            waiting.extend(candidate.cut_at(end).map(|rest| (key(*nth, &rest), rest)));
        }
        batches.push(batch.into_iter().map(|it| it.1).collect());
    }
    batches
}

/// Judges each report of the candidates. Show it a parent's before its children's, and each shard's in order.
pub struct Sieve<'a> {
    /// How many reports the restore counted of each session.
    counts: &'a BTreeMap<SessionId, u64>,
    erasures: BTreeMap<SessionId, BTreeSet<DatedErasure>>,
    /// For each session that has an erasure: the first number that the group's history does not share.
    first_unshared: BTreeMap<SessionId, u64>,
}

impl<'a> Sieve<'a> {
    /// `erasures` are those of every history that is known, the new group's included.
    pub fn new(
        counts: &'a BTreeMap<SessionId, u64>,
        erasures: impl Iterator<Item = DatedErasure>,
    ) -> Self {
        let mut by_session = BTreeMap::<_, BTreeSet<_>>::new();
        erasures.for_each(|it| _ = by_session.entry(it.session).or_default().insert(it));
        Self {
            counts,
            erasures: by_session,
            first_unshared: BTreeMap::new(),
        }
    }

    /// Whether the group lacks it, and it has neither expired nor been erased.
    pub fn is_left_behind(&mut self, of: &Compared<'_>, report: Found) -> bool {
        let count = self.counts.get(&report.session).copied();
        let is_shared = of.is_shared(&(report.position..after(report.position)))
            && count.is_none_or(|it| report.seq < it);
        let is_kept = is_shared && of.line.as_ref().is_some_and(|it| it.1.has(report));
        !is_kept && report.position >= of.expired_before() && !self.is_erased(of, report, is_shared)
    }

    fn is_erased(&mut self, of: &Compared<'_>, report: Found, is_shared: bool) -> bool {
        let Some(erasures) = self.erasures.get(&report.session) else {
            return false;
        };
        let shared_reports = (!is_shared).then(|| {
            let count = self.counts.get(&report.session).copied();
            let first = self.first_unshared.entry(report.session);
            let first = first.or_insert(count.unwrap_or(u64::MAX));
            *first = report.seq.min(*first);
            *first
        });
        let none = Default::default();
        let own = match report.position < of.version.shared_until {
            true => &of.version.state.manifest.erasures,
            false => &none,
        };
        report.seq < own.below(report.session)
            || erasures.iter().any(|it| {
                // Its own history has said exactly how far that one goes.
                let is_own = own.of(report.session).any(|own| it.is(own));
                it.means(report, shared_reports.filter(|_| !is_own))
            })
    }
}
