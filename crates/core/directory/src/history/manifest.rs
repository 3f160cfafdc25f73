//! The list of a shard's segments. It is replicated state, changed only by the shard's log.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use super::{
    Cut, Description, Erasures, Holders, Lack, LostReports, Object, ObjectFault, PARTS, Piece,
    PieceId, Pieces, Redundancy, RedundancySetting, SegmentId,
};
use crate::{ChunkedVec, Milestone, ServerId, Slice};

/// How many are compacted into one: a gibibyte of log, or two and a half hours of a typical shard.
/// Queries of recent reports look in at most this many small segments, and repair copies a third of
/// one large segment when a bit flips.
pub const FLUSHES_IN_A_SEGMENT: u64 = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Oldest first, with no flush between one and the next.
    segments: ChunkedVec<Segment, Summary>,
    /// How many flushes the shard has had.
    flushes: u64,
    pub redundancy: RedundancySetting,
    /// Where every segment belongs. `None` until the first leader says.
    pub target: Option<Holders>,
    /// Set while a server of the target is away. No flush can be marked durable then, so each is written whole.
    #[serde(rename = "is_degraded")]
    pub is_a_holder_behind: bool,
    /// The segment that is being made out of those within it.
    pub compacting: Option<SegmentId>,
    /// The flushes before this are to be compacted without waiting for more.
    pub compact_before: u64,
    /// Counts the changes that make a server responsible for more pieces. A server that has applied the
    /// latest will delete none of those, so what it says that it holds can be relied on.
    pub revision: u64,
    /// Of the latest [`Archive`](crate::Archive) settings that a leader has acted on.
    pub archive_epoch: u64,
    /// The objects that a leader has failed to read, so that the next does not have to find them again.
    pub bad_objects: BTreeMap<Object, ObjectFault>,
    pub erasures: Erasures,
    /// Oldest first.
    pub cuts: Vec<Cut>,
    /// The earlier flushes were made by a group from whose archive this one was restored.
    pub inherited_flushes: u64,
    pub(super) lost_reports: Vec<LostReports>,
    /// A hash of the URL of the store that finished erasures have been purged from, if they all have.
    pub(super) store: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    pub id: SegmentId,
    /// Of the log entry that ended its last flush.
    pub last_index: u64,
    /// Until it is marked durable, its reports rest on the whole copies that replicas have, in files or in logs.
    pub durable: Option<Durable>,
    /// The parts that went with servers which were abandoned.
    pub lost: Pieces,
    /// The XXH3 of each part, once they are all in the archive. No server need hold any of it then.
    pub archived: Option<[u64; PARTS]>,
    /// Which [upload](Object::upload) of each part that is.
    pub uploads: [u32; PARTS],
}

/// Consecutive segments of a manifest.
pub type Segments<'a> = Slice<'a, Segment, Summary>;

/// What is asked of a run of segments too often to look through them all each time.
#[derive(Clone)]
pub struct Summary {
    archived_bytes: u64,
    has_losses: bool,
    has_small: bool,
    least_purged: u32,
}

impl From<&[Segment]> for Summary {
    fn from(segments: &[Segment]) -> Self {
        let archived = segments.iter().filter(|it| it.archived.is_some());
        Self {
            archived_bytes: archived
                .flat_map(Segment::objects)
                .map(|(_, bytes)| bytes)
                .sum(),
            has_losses: segments.iter().any(|it| !it.lost.is_empty()),
            has_small: segments.iter().any(Segment::is_small),
            least_purged: segments.iter().map(|it| it.id.purged).min().unwrap_or(0),
        }
    }
}

/// Records that each of `holders` had its pieces on disk, all at once. Other copies may then be deleted.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Durable {
    /// A lost part counts as empty.
    pub parts: [Description; PARTS],
    pub holders: Holders,
}

/// One that no longer applies, as to a segment that has expired since it was proposed, changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ManifestChange {
    Redundancy(RedundancySetting),
    Target(Holders),
    #[serde(rename = "Degraded")]
    HolderBehind(bool),
    /// If this is the segment being compacted, it replaces those within it.
    MarkDurable(SegmentId, Durable),
    Compact(SegmentId),
    CompactBefore(u64),
    Lose(SegmentId, Pieces),
    ArchiveEpoch(u64),
    /// The hash of its store's URL. Another store may have a lost history's objects, so every purge must then look there too.
    Store(Option<u64>),
    /// These `parts` were uploaded under the settings of `epoch`, and read back. That marks a segment durable too.
    /// If `id` is an archived segment that has been mended, or a purge of one, it takes that one's place. A lost part that
    /// has an upload has been salvaged.
    Archived {
        id: SegmentId,
        epoch: u64,
        parts: [Description; PARTS],
        checksums: [u64; PARTS],
        uploads: [u32; PARTS],
    },
    /// With `None`, the object has been read again, or is no longer needed.
    BadObject(Object, Option<ObjectFault>),
    /// No holder's disk, and no object, has a report of the first this many erasures.
    ErasuresFinished(u32),
    /// The segment is being made again from an object that lacks these reports.
    LoseReports(SegmentId, Lack),
    /// Entries that an unsafe recovery lost had archived this segment. It replaces those within it, even if they were given up.
    Adopt(Segment),
    /// A purge has been timed at this many bytes of the archive a second.
    PurgePace(#[serde(serialize_with = "crate::since_v4::variant")] u64),
}

impl ManifestChange {
    /// The flushes whose segments it may change, or whose pieces it may give to other servers.
    pub fn touches(&self) -> Range<u64> {
        match self {
            Self::Target(_) | Self::Redundancy(_) => 0..u64::MAX,
            Self::MarkDurable(id, _) | Self::Lose(id, _) | Self::Archived { id, .. } => {
                id.flushes()
            }
            Self::Adopt(segment) => segment.id.flushes(),
            Self::HolderBehind(_)
            | Self::Compact(_)
            | Self::CompactBefore(_)
            | Self::ArchiveEpoch(_)
            | Self::Store(_)
            | Self::BadObject(..)
            | Self::LoseReports(..)
            | Self::PurgePace(_)
            | Self::ErasuresFinished(_) => 0..0,
        }
    }
}

impl Segment {
    /// Whether it is worth compacting, and can be.
    pub fn is_small(&self) -> bool {
        self.id.last - self.id.first < FLUSHES_IN_A_SEGMENT / 2
            && self.lost.is_empty()
            && self.archived.is_none()
    }
}

impl Manifest {
    /// Whether a peer's is safe to use. It may still be false.
    pub fn is_well_formed(&self) -> bool {
        let erasures = &self.erasures;
        let stages = [erasures.due(), erasures.rewritten(), erasures.finished()];
        let follows = |next, &Segment { id, .. }: &Segment| {
            (id.first == next && (id.first..u64::MAX).contains(&id.last)).then(|| id.last + 1)
        };
        self.segments().iter().try_fold(self.first_kept(), follows) == Some(self.flushes)
            && stages.iter().all(|it| *it <= erasures.count())
            && self
                .compacting
                .is_none_or(|id| id.first <= id.last && self.inputs_of(id).is_some())
            && self.revision < u64::MAX / 2
    }

    pub fn segments(&self) -> Segments<'_> {
        self.segments.all()
    }

    pub fn small_segments(&self) -> impl Iterator<Item = &Segment> {
        let chunks = self.segments.summaries().filter(|(_, it)| it.has_small);
        chunks.flat_map(|(all, _)| all).filter(|it| it.is_small())
    }

    /// All segments in runs, each with the least [count of erasures](SegmentId::purged) that any has.
    pub(super) fn runs_by_purged(&self) -> impl Iterator<Item = (&[Segment], u32)> {
        (self.segments.summaries()).map(|(all, it)| (all, it.least_purged))
    }

    pub fn segments_with_losses(&self) -> impl Iterator<Item = &Segment> {
        let chunks = self.segments.summaries().filter(|(_, it)| it.has_losses);
        chunks
            .flat_map(|(all, _)| all)
            .filter(|it| !it.lost.is_empty())
    }

    /// Of all its [objects](Self::objects).
    pub fn archived_bytes(&self) -> u64 {
        self.segments
            .summaries()
            .map(|(_, it)| it.archived_bytes)
            .sum()
    }

    pub fn flushes(&self) -> u64 {
        self.flushes
    }

    /// The first flush that has not expired.
    pub fn first_kept(&self) -> u64 {
        self.segments()
            .first()
            .map_or(self.flushes, |first| first.id.first)
    }

    /// The segment that holds a flush, unless that has expired or is yet to be made.
    pub fn segment_of(&self, flush: u64) -> Option<&Segment> {
        self.overlapping(flush..flush.saturating_add(1)).first()
    }

    /// The segments that hold any of `flushes`.
    pub fn overlapping(&self, flushes: Range<u64>) -> Segments<'_> {
        self.segments().slice(self.places_of(flushes))
    }

    /// Likewise, but only if they hold them all.
    pub fn covering(&self, flushes: Range<u64>) -> Option<Segments<'_>> {
        (flushes.is_empty() || self.first_kept() <= flushes.start && flushes.end <= self.flushes)
            .then(|| self.overlapping(flushes))
    }

    fn places_of(&self, flushes: Range<u64>) -> Range<usize> {
        let start = self
            .segments()
            .partition_point(|segment| segment.id.last < flushes.start);
        let end = self
            .segments()
            .partition_point(|segment| segment.id.first < flushes.end);
        if flushes.is_empty() {
            start..start
        } else {
            start..end
        }
    }

    /// Where a segment's pieces belong.
    pub fn holders_wanted(&self, segment: &Segment) -> Option<Holders> {
        let target = self.target.filter(|_| segment.archived.is_none())?;
        let is_a_flush = segment.id.first == segment.id.last;
        Some(match self.redundancy.scheme {
            Redundancy::Light if is_a_flush => target.with_three_copies(),
            _ => target,
        })
    }

    /// Whether `server` must keep this file if it has it.
    pub fn keeps(&self, server: ServerId, PieceId { segment: id, piece }: PieceId) -> bool {
        let assigns =
            |holders: Option<Holders>| holders.is_some_and(|it| it.of(server).contains(piece));
        match self.segment_of(id.last).filter(|segment| segment.id == id) {
            Some(segment) if segment.archived.is_some() => false,
            Some(segment) => segment.durable.is_none_or(|durable| {
                assigns(Some(durable.holders)) || assigns(self.holders_wanted(segment))
            }),
            None => self.compacting == Some(id) || id.last >= self.flushes,
        }
    }

    /// Adds the flush that ends with the log entry `at`, and returns its segment.
    pub fn flush(&mut self, at: Milestone) -> SegmentId {
        let id = SegmentId {
            first: self.flushes,
            last: self.flushes,
            term: at.term ^ self.mark_at(self.flushes),
            purged: 0,
        };
        self.segments.push(Segment {
            id,
            last_index: at.index,
            durable: None,
            lost: Pieces::NONE,
            archived: None,
            uploads: [0; PARTS],
        });
        self.flushes += 1;
        id
    }

    /// Lets go of the segments that hold nothing after the first `flushes`.
    pub fn expire(&mut self, flushes: u64) {
        let expired = self
            .segments()
            .partition_point(|segment| segment.id.last < flushes);
        self.segments.remove_first(expired);
        self.compacting = self.compacting.filter(|id| self.inputs_of(*id).is_some());
        self.note_purged();
    }

    /// The segments that compaction into `id` would replace, if they are exactly its flushes and intact.
    /// A purge has a single input, which may lack some parts.
    pub fn inputs_of(&self, id: SegmentId) -> Option<Segments<'_>> {
        let inputs = self.overlapping(id.flushes());
        let (first, last) = (inputs.first()?, inputs.last()?);
        let is_exact = id
            == SegmentId {
                first: first.id.first,
                purged: id.purged,
                ..last.id
            };
        let fits = |input: &Segment| {
            let is_merged = inputs.len() > 1 && input.lost.is_empty();
            input.durable.is_some()
                && input.archived.is_none()
                && (is_merged && input.id.purged <= id.purged || id.is_purge_of(input.id))
        };
        (is_exact && id.purged <= self.erasures.count() && inputs.iter().all(fits))
            .then_some(inputs)
    }

    /// The segment that is being made, as it will be listed but for its durable mark.
    pub fn compaction_output(&self) -> Option<Segment> {
        let id = self.compacting?;
        Some(Segment {
            id,
            durable: None,
            ..*self.segment_of(id.last)?
        })
    }

    pub fn apply(&mut self, change: ManifestChange) {
        match change {
            ManifestChange::Redundancy(setting) => {
                // This gives out other pieces of each flush, even if the target stays as it is.
                let schemes = [self.redundancy.scheme, setting.scheme];
                self.revision += u64::from(schemes.contains(&Redundancy::Light));
                self.redundancy = setting;
            }
            ManifestChange::Target(target) => {
                (self.target, self.compacting) = (Some(target), None);
                self.revision += 1;
            }
            ManifestChange::HolderBehind(is_a_holder_behind) => {
                self.is_a_holder_behind = is_a_holder_behind
            }
            ManifestChange::MarkDurable(id, durable) if self.compacting == Some(id) => {
                let inputs = self.places_of(id.flushes());
                let compacted = Segment {
                    id,
                    durable: Some(durable),
                    ..self.segments()[inputs.end - 1]
                };
                self.segments.replace(inputs, compacted);
                self.compacting = None;
            }
            ManifestChange::MarkDurable(id, _) if self.is_archived(id) => {}
            ManifestChange::MarkDurable(id, durable) => {
                self.change(id, |segment| segment.durable = Some(durable))
            }
            ManifestChange::Compact(id) => {
                self.compacting = self.inputs_of(id).map(|_| id);
                self.revision += 1;
            }
            ManifestChange::CompactBefore(flush) => {
                self.compact_before = self.compact_before.max(flush)
            }
            ManifestChange::Store(store) => {
                let is_another = std::mem::replace(&mut self.store, store) != store;
                if is_another && store.is_some() && self.cuts.iter().any(|it| !it.is_inherited) {
                    self.erasures.reopen();
                }
            }
            ManifestChange::ArchiveEpoch(epoch) => {
                self.archive_epoch = self.archive_epoch.max(epoch)
            }
            ManifestChange::Archived {
                id,
                epoch,
                parts,
                checksums,
                uploads,
            } if let Some(&listed) = self.segment_of(id.last)
                && listed.archived.is_some() =>
            {
                let sent = Piece::PARTS
                    .into_iter()
                    .filter(|it| uploads[it.index()] != 0);
                let lost = listed.lost - sent.collect();
                // A purge does not wait for a segment that has no objects, and so may have overtaken its salvage.
                let is_purged = self.erasures.absent_from(id) >= self.erasures.rewritten();
                if epoch == self.archive_epoch
                    && (id == listed.id || id.is_purge_of(listed.id))
                    && (lost == listed.lost || is_purged)
                {
                    self.change(listed.id, |segment| {
                        segment.lost = lost;
                        (segment.id, segment.archived) = (id, Some(checksums));
                        segment.uploads = uploads;
                        segment.durable = listed.durable.map(|it| Durable { parts, ..it });
                    });
                }
            }
            ManifestChange::Archived {
                id,
                epoch,
                parts,
                checksums,
                uploads,
            } => {
                let is_next = |next: &Segment| {
                    next.id == id && next.durable.is_none_or(|durable| durable.parts == parts)
                };
                if epoch == self.archive_epoch
                    && let Some(next) = self.next_to_archive().copied().filter(is_next)
                    && let Some(holders) =
                        next.durable.map(|durable| durable.holders).or(self.target)
                {
                    let (durable, archived) = (Some(Durable { parts, holders }), Some(checksums));
                    self.change(id, |segment| {
                        *segment = Segment {
                            durable,
                            archived,
                            uploads,
                            ..next
                        }
                    });
                    self.compacting = self.compacting.filter(|id| self.inputs_of(*id).is_some());
                }
            }
            ManifestChange::BadObject(object, Some(fault)) => {
                self.bad_objects.insert(object, fault);
            }
            ManifestChange::BadObject(object, None) => {
                self.bad_objects.remove(&object);
            }
            // The durable mark names the objects of its other parts.
            ManifestChange::Lose(id, parts) if self.is_archived(id) => {
                self.change(id, |segment| segment.lost = segment.lost | parts)
            }
            ManifestChange::Lose(id, parts) => {
                // It was in none of the logs that were kept, so it came in a checkpoint.
                let is_unmarked = |it: &Segment| it.id == id && it.durable.is_none();
                if self.segment_of(id.last).is_some_and(is_unmarked)
                    && let Some(cut) = self.cuts.last_mut().filter(|it| id.last < it.flush)
                {
                    cut.settled = cut.settled.max(id.flushes().end);
                }
                self.change(id, |segment| {
                    (segment.durable, segment.lost) = (None, segment.lost | parts)
                });
                self.compacting = None;
            }
            ManifestChange::LoseReports(id, lack) => self.lose_reports(id.flushes(), lack),
            ManifestChange::ErasuresFinished(count) => self.erasures.finish(count),
            ManifestChange::Adopt(segment) if self.can_adopt(&segment) => {
                self.segments
                    .replace(self.places_of(segment.id.flushes()), segment);
                self.compacting = self.compacting.filter(|id| self.inputs_of(*id).is_some());
            }
            ManifestChange::Adopt(_) => {}
            ManifestChange::PurgePace(bytes_per_s) => self.erasures.bytes_per_s = bytes_per_s,
        }
        self.note_purged();
    }

    /// Whether an archived segment has just the flushes that are next to be archived, and no less of them than we do.
    fn can_adopt(&self, segment: &Segment) -> bool {
        let (id, ours) = (segment.id, self.overlapping(segment.id.flushes()));
        // Logs that share an entry share all before it.
        let ends_alike = |it: &Segment| {
            (it.id.last, it.id.term, it.last_index) == (id.last, id.term, segment.last_index)
        };
        let is_no_better =
            |it: &Segment| it.id.purged <= id.purged && it.lost.contains(segment.lost);
        id.first == self.first_local()
            && id.purged <= self.erasures.count()
            && ours.last().is_some_and(ends_alike)
            && ours.iter().all(is_no_better)
    }

    /// The changes that list what a lost history's `backup` has archived of our local segments, oldest first.
    pub fn adoptions_from(&self, backup: &Self) -> impl Iterator<Item = ManifestChange> {
        // A segment's id counts the erasures that it is purged of, so ours must begin with the same.
        let pairs = self.erasures.all().iter().zip(backup.erasures.all());
        let shared = pairs
            .take_while(|(ours, theirs)| {
                ours.session == theirs.session && ours.below <= theirs.below
            })
            .count();
        let mut manifest = self.clone();
        std::iter::from_fn(move || {
            let next = *backup.segment_of(manifest.first_local())?;
            let fits = next.archived.is_some() && next.id.purged as usize <= shared;
            (fits && manifest.can_adopt(&next)).then(|| {
                manifest.apply(ManifestChange::Adopt(next));
                ManifestChange::Adopt(next)
            })
        })
    }

    /// For a restore that is about to write the segments from `flush` on again.
    pub fn unarchive_from(&mut self, flush: u64) {
        for place in self.places_of(flush..self.first_local()) {
            self.segments.get_mut(place).expect("it is listed").archived = None;
        }
    }

    /// For a restore that is about to write the local segments again. It has made two of `flush`, so one segment ends with the
    /// first of those, and the next begins with the second.
    pub fn split_after(&mut self, flush: u64) {
        let mut segments = ChunkedVec::default();
        let shift = |it: &mut u64| *it += u64::from(*it > flush);
        for mut segment in self.segments().iter().copied() {
            let id = segment.id;
            if id.flushes().contains(&flush) {
                let term = id.term ^ self.mark_at(id.last) ^ self.mark_at(flush);
                let id = SegmentId {
                    last: flush,
                    term,
                    ..id
                };
                segments.push(Segment { id, ..segment });
                (segment.id.first, segment.id.last) = (flush + 1, segment.id.last + 1);
            } else {
                shift(&mut segment.id.first);
                shift(&mut segment.id.last);
            }
            segments.push(segment);
        }
        for cut in &mut self.cuts {
            shift(&mut cut.flush);
            shift(&mut cut.settled);
        }
        for LostReports { flushes, .. } in &mut self.lost_reports {
            shift(&mut flushes.start);
            shift(&mut flushes.end);
        }
        (self.segments, self.flushes, self.compacting) = (segments, self.flushes + 1, None);
    }

    /// For a new group. A restore has written the next segment to be archived again, from the disks.
    pub fn refill(&mut self, segment: Segment) {
        let next = self.next_to_archive().map(|it| it.id);
        if let Some(id) = next.filter(|it| it.flushes() == segment.id.flushes()) {
            self.change(id, |it| *it = segment);
        }
    }

    /// For a new group, which has the archive and none of the disks. Every other segment is lost, and so are the
    /// `missing` objects. Those segments count as archived, since no server need hold anything of them.
    /// The other objects go by the names of their `copies`.
    pub fn keep_only_the_archive(
        &mut self,
        voters: [ServerId; crate::REPLICAS],
        copies: &[Object],
        missing: &[Object],
    ) {
        let redundancy = RedundancySetting {
            version: 0,
            ..self.redundancy
        };
        let holders = Holders::among(voters, redundancy.scheme, None);
        (self.redundancy, self.is_a_holder_behind, self.archive_epoch) = (redundancy, false, 0);
        self.bad_objects.clear();
        self.apply(ManifestChange::Target(holders));
        while let Some(&Segment { id, .. }) = self.next_to_archive() {
            self.change(id, |segment| {
                let parts = Default::default();
                segment.durable = Some(Durable { parts, holders });
                (segment.lost, segment.archived) = (Pieces::PARTS, Some([0; PARTS]));
            });
        }
        for &Object { id, upload, .. } in copies {
            self.change(id.segment, |it| it.uploads[id.piece.index()] = upload);
        }
        for Object { id, .. } in missing {
            self.apply(ManifestChange::Lose(id.segment, id.piece.into()));
        }
    }

    /// A group that is restored from the archive counts its stretches afresh, and has keys of its own.
    pub fn pass_to_a_new_group(&mut self) {
        let lost = Vec::from_iter(self.lost_reports_in(0..u64::MAX).cloned());
        self.lost_reports = lost;
        (self.lost_reports.iter_mut()).for_each(|it| it.lack.asked = None);
        self.erasures.forget_stretches();
        self.inherited_flushes = self.flushes;
    }

    pub fn is_archived(&self, id: SegmentId) -> bool {
        self.segment_of(id.last)
            .is_some_and(|segment| segment.id == id && segment.archived.is_some())
    }

    fn change(&mut self, id: SegmentId, change: impl FnOnce(&mut Segment)) {
        let place = self.places_of(id.flushes()).start;
        self.segments
            .get_mut(place)
            .filter(|segment| segment.id == id)
            .map(change);
    }
}
