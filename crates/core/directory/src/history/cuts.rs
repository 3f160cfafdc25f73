//! Where a shard's log was taken back, by a restore or an unsafe recovery.
//!
//! The history that is lost there has used the same numbers for its flushes, and perhaps the same terms. So the id of
//! each later segment carries the cut's *mark*, and no two histories give one name to different reports.

use keys::GroupTime;
use serde::{Deserialize, Serialize};
use wire::SessionId;

use super::{Asked, Erasure, Manifest, Object, Piece, PieceId, Segment, SegmentId};
use crate::Milestone;

/// A mark takes the bits of a segment's term from this one up.
const MARK_SHIFT: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// The first flush that was made after the cut.
    pub flush: u64,
    /// The flushes before this are known to have been committed. A later one may have been in no log but the one that
    /// was kept, and the lost history may then have given its number to other reports.
    pub settled: u64,
    /// The end of the last report before the cut.
    pub end: GroupTime,
    /// When the log went on.
    pub at: GroupTime,
    /// The group's [history](crate::Directory::history) from then on.
    pub history: u64,
    /// Which of the group's unsafe recoveries made it, or 0 if a restoration did.
    pub recovery: u8,
    /// It was made in a group from whose archive this one was restored, so no cursor or fence has to do with it.
    pub is_inherited: bool,
}

impl Cut {
    fn mark(&self) -> u64 {
        (self.history << 8 | u64::from(self.recovery)) << MARK_SHIFT
    }
}

impl Segment {
    fn was_archived_with(&self, part: Piece) -> bool {
        let durable = self.archived.and(self.durable);
        durable.is_some_and(|it| it.parts[part.index()].bytes > 0)
    }
}

impl Object {
    /// Whether its last flush was made in `history`, which a restoration began.
    pub fn was_flushed_in(self, history: u64) -> bool {
        (self.id.segment.term ^ history << 8 << MARK_SHIFT) >> MARK_SHIFT >> 8 == 0
    }

    /// Whether this is another upload of the same history that has all the flushes of `other`, as when a compaction overtook that.
    pub fn stands_in_for(self, other: Self) -> bool {
        let (ours, theirs) = (self.id.segment, other.id.segment);
        self != other
            && self.id.piece == other.id.piece
            && (ours.first <= theirs.first && theirs.last <= ours.last)
            && (ours.term ^ theirs.term) >> MARK_SHIFT == 0
    }
}

impl Manifest {
    /// What is mixed into the term of a segment that ends with `flush`.
    pub(super) fn mark_at(&self, flush: u64) -> u64 {
        let cut = self.cuts.iter().rfind(|it| it.flush <= flush);
        cut.map_or(0, Cut::mark)
    }

    /// The log entry that ended a segment's last flush.
    pub fn end_of(&self, segment: &Segment) -> Milestone {
        Milestone {
            term: segment.id.term ^ self.mark_at(segment.id.last),
            index: segment.last_index,
        }
    }

    /// Whether an object's flushes are this history's, so that their numbers say which reports it has.
    pub fn is_own(&self, object: Object) -> bool {
        let id = object.id.segment;
        let is_unsettled = |it: &Cut| (it.settled..it.flush).contains(&id.last);
        match self.cuts.iter().any(is_unsettled) {
            // Logs that end a flush in the same term agree up to the earlier of the two.
            true => (self.segment_of(id.last)).is_some_and(|it| it.id.term == id.term),
            false => (id.term ^ self.mark_at(id.last)) >> MARK_SHIFT == 0,
        }
    }

    /// Whether an object is not listed, and yet may have reports that are neither expired nor in any listed segment.
    pub fn is_stray(&self, object: Object) -> bool {
        let PieceId { segment, piece } = object.id;
        let has_lost_it = |it: &Segment| it.lost.contains(piece);
        self.checksum_of(object).is_none()
            && (!self.is_own(object) || self.overlapping(segment.flushes()).iter().any(has_lost_it))
    }

    /// Whether a lost history may list this object, and could not [make it again](Object::is_version_of) from one of
    /// ours. We have its reports, but on our disks or in a segment of other flushes. The group may yet go back to a cold
    /// copy of that history, which has neither.
    pub fn has_no_version_of(&self, object: Object) -> bool {
        let PieceId { segment: id, piece } = object.id;
        let is_a_version = |(it, _): (Object, u64)| it == object || it.is_version_of(object);
        let has_one =
            |it: &Segment| it.archived.is_some() && it.object(piece).is_some_and(is_a_version);
        self.cuts.iter().any(|it| id.last < it.flush)
            && self.segment_of(id.last).is_some_and(|it| !has_one(it))
    }

    /// Whether a stray's part was given up after it had been archived, and so because the store lacked it. A part
    /// that was lost from the disks counts as empty, and nobody has then looked at the store.
    pub fn has_given_up(&self, object: Object) -> bool {
        let PieceId { segment, piece } = object.id;
        let segments = self.overlapping(segment.flushes()).iter();
        self.is_own(object)
            && segments
                .filter(|it| it.lost.contains(piece))
                .all(|it| it.was_archived_with(piece))
    }

    /// For a [cut](Cut::settled) that is made now. A leader marks or gives up only what has been committed.
    pub fn settled_flushes(&self) -> u64 {
        let is_settled = |it: &&Segment| it.durable.is_some() || !it.lost.is_empty();
        let last = self.segments().iter().rfind(is_settled);
        last.map_or(self.first_kept(), |it| it.id.flushes().end)
    }

    /// The segments whose part was lost from the disks, and can be *salvaged* from `object`, which has all its reports.
    /// It may have others too, even from beyond a cut.
    pub fn salvageable_from(&self, object: Object) -> impl Iterator<Item = &Segment> {
        let PieceId { segment: id, piece } = object.id;
        // Those who wrote it agree with us up to the cut that ended their stretch of the log.
        let marks = std::iter::once(0).chain(self.cuts.iter().map(Cut::mark));
        let ends = self.cuts.iter().map(|it| it.settled).chain([u64::MAX]);
        let stretch = marks
            .zip(ends)
            .find(|(mark, _)| (id.term ^ mark) >> MARK_SHIFT == 0);
        let end = stretch.map_or(0, |(_, end)| end.min(id.flushes().end));
        self.overlapping(id.flushes()).iter().filter(move |it| {
            id.first <= it.id.first
                && it.id.last < end
                && it.lost.contains(piece)
                && !it.was_archived_with(piece)
        })
    }

    /// The parts that were given up before they were archived, oldest first.
    pub fn lost_from_the_disks(&self) -> impl Iterator<Item = (SegmentId, Piece)> {
        self.segments_with_losses().flat_map(|segment| {
            let lost = segment.lost.iter();
            lost.filter(|it| !segment.was_archived_with(*it))
                .map(|it| (segment.id, it))
        })
    }

    /// Whether to erase these reports would add anything. After a cut it may though `below` does not, since the lost
    /// history's objects may have reports that this one never counted. So it may after an erasure that stopped at a date.
    pub fn would_erase(&self, session: SessionId, below: u64, asked: &Asked) -> bool {
        let known = &self.erasures.all()[..self.erasures.count_through(session) as usize];
        let includes_it = |it: &Erasure| it.session == session && it.asked.includes(asked);
        let goes_further = known.last().is_some_and(|it| it.is_exceeded_by(asked));
        below > self.erasures.below(session)
            || (goes_further || !self.cuts.is_empty()) && !known.iter().rev().any(includes_it)
    }
}
