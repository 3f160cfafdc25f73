//! Chooses the segments to compact.
//!
//! There is one level, so a report is written twice in all. Without it, five years would leave a shard
//! of the full fleet with 600,000 segments, and a vehicle's history would be spread over them all.

use directory::{FLUSHES_IN_A_SEGMENT, Manifest, Segment, SegmentId};

/// The oldest run of small segments that is long enough, or that an operator will not have wait.
pub(super) fn due(manifest: &Manifest) -> Option<SegmentId> {
    let runs = manifest.segments().split(|segment| !is_small(segment));
    runs.filter_map(|run| {
        let first = run.first()?.id.first;
        let long_enough = run.iter().find(|last| last.id.flushes().end - first >= FLUSHES_IN_A_SEGMENT);
        let asked_for = || run[1..].iter().take_while(|last| last.id.last < manifest.compact_before).last();
        long_enough.or_else(asked_for).map(|last| SegmentId { first, ..last.id })
    })
    .next()
}

/// Whether no compaction is going to replace `segment`, so that it is worth uploading.
pub(super) fn is_final(manifest: &Manifest, segment: &Segment) -> bool {
    let is_input = |output: SegmentId| output.flushes().contains(&segment.id.first);
    let is_left_as_it_is =
        || segment.id.last < manifest.compact_before && !due(manifest).is_some_and(is_input);
    !manifest.compacting.is_some_and(is_input) && (!is_small(segment) || is_left_as_it_is())
}

fn is_small(segment: &Segment) -> bool {
    segment.id.last - segment.id.first < FLUSHES_IN_A_SEGMENT / 2
        && segment.lost.is_empty()
        && segment.archived.is_none()
}
