//! Picks out the reports that a source has and a restored group lacks, so that they can be written out for the operator.
//!
//! There is one rule, whatever the cause: another history, a last batch of unknown fate, a group that ran on, or a disk
//! that turned up late. The group has a report only if its [`Line`] was the source's at that position, and kept that part.
//! See journal/reports-that-a-restore-leaves-behind.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use directory::{Piece, Segment};
use keys::GroupTime;
use wire::{SessionId, ShardId};

use crate::{
    Found, Holding, Line, OnDisks, Place,
    dated_erasure::DatedErasure,
    line::Kept,
    parting::parting,
    replay::{Drafted, after},
};
use server::{Backup, Checkpoint, has_reports, state::State};

/// What one disk or backup has of one shard.
pub struct Version {
    pub group: u64,
    pub shard: ShardId,
    /// The shard under which a restore takes these reports.
    taken_as: ShardId,
    state: State,
    /// The entries do not follow on from `state`.
    is_a_tail: bool,
    /// It has the names.
    checkpoint: Checkpoint,
    segments: Vec<Holding>,
    entries: Vec<Drafted>,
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
                ..Self::at(it.group.id, shard, &it.checkpoint)
            }
        });
        let tails = tails.iter().map(|it| Self {
            group: it.group.id,
            shard,
            taken_as: match it.group.layout.shards.contains_key(&shard) {
                true => shard,
                false => it.listed_ancestor().unwrap_or(shard),
            },
            state: it.earlier.clone().unwrap_or_else(|| State::new(shard)),
            is_a_tail: true,
            checkpoint: Checkpoint::default(),
            segments: Vec::new(),
            entries: it.entries.clone(),
        });
        replicas.chain(tails).collect()
    }

    pub fn of_backup(backup: &Backup) -> Self {
        Self::at(backup.group.id, backup.shard, &backup.checkpoint)
    }

    fn at(group: u64, shard: ShardId, checkpoint: &Checkpoint) -> Self {
        let state = State::at(checkpoint);
        Self {
            group,
            shard,
            taken_as: shard,
            is_a_tail: false,
            checkpoint: checkpoint.clone(),
            segments: archived_in(&state).collect(),
            entries: Vec::new(),
            state,
        }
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
            Some((ours, _)) if version.is_a_tail => parting(&version.state, ours)
                .filter(|at| version.state.time > GroupTime(0) && *at <= version.state.time),
            Some((ours, _)) => parting(&version.state, ours),
        };
        Self {
            version,
            line,
            parted_at: parted_at.unwrap_or(GroupTime(u64::MAX)),
        }
    }

    /// Whether the group's history was this version's at all of `positions`.
    fn is_shared(&self, positions: &Range<GroupTime>) -> bool {
        self.line.as_ref().is_some_and(|(ours, kept)| {
            positions.end <= self.parted_at.min(kept.end)
                && (!self.version.is_a_tail || ours.line_ends_after(positions.start).is_some())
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

    fn candidates(&'a self, part: Piece) -> impl Iterator<Item = Candidate<'a>> {
        let is_wanted = move |it: &&Holding| match &it.place {
            Place::Segment { segment, .. } | Place::Store(segment) => {
                !segment.lost.contains(part) && self.may_have_more(part, &it.positions)
            }
            Place::Log(_) | Place::Upload { .. } | Place::Tail { .. } => false,
        };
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
        let Range { start, end } = self.holding.positions;
        let agrees = |it: &&Candidate| {
            parting(&self.of.version.state, &it.of.version.state).is_none_or(|at| at >= end)
        };
        let mut spans = Vec::from_iter(others.filter(agrees).map(|it| &it.holding.positions));
        spans.sort_by_key(|it| it.start);
        let go_on = |until: GroupTime, it: &Range<_>| match it.start <= until {
            true => until.max(it.end),
            false => until,
        };
        spans.into_iter().fold(start, go_on) >= end
    }
}

/// The candidates of one shard and part, oldest first. No report is in two batches, so each can be read by itself.
pub fn batches<'a>(
    versions: impl Iterator<Item = &'a Compared<'a>>,
    part: Piece,
) -> Vec<Vec<Candidate<'a>>> {
    let mut all = Vec::from_iter(versions.flat_map(|it| it.candidates(part)));
    all.sort_by_key(|it| it.holding.positions.start);
    let (mut batches, mut end) = (Vec::<Vec<_>>::new(), GroupTime(0));
    for it in all {
        let positions = it.holding.positions.clone();
        match batches.last_mut().filter(|_| positions.start < end) {
            Some(batch) => batch.push(it),
            None => batches.push(vec![it]),
        }
        end = end.max(positions.end);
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
        let own = &of.version.state.manifest.erasures;
        report.seq < own.below(report.session)
            || erasures.iter().any(|it| {
                // Its own history has said exactly how far that one goes.
                let is_own = own.of(report.session).any(|own| it.is(own));
                it.means(report, shared_reports.filter(|_| !is_own))
            })
    }
}
