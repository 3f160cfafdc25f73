//! Chooses the segments to compact.
//!
//! There is one level, so a report is written twice in all. Without it, five years would leave a shard
//! of the full fleet with 600,000 segments, and a vehicle's history would be spread over them all.

use std::time::Duration;

use directory::{FLUSHES_IN_A_SEGMENT, Manifest, Segment, SegmentId};

/// The oldest run of small segments that is long enough, or that an operator will not have wait.
pub(super) fn due(manifest: &Manifest) -> Option<SegmentId> {
    let small = Vec::from_iter(manifest.small_segments());
    let runs = small.chunk_by(|one, next| one.id.last + 1 == next.id.first);
    runs.filter_map(|run| {
        let first = run.first()?.id.first;
        let long_enough = run
            .iter()
            .find(|last| last.id.flushes().end - first >= FLUSHES_IN_A_SEGMENT);
        let asked_for = || {
            run[1..]
                .iter()
                .take_while(|last| last.id.last < manifest.compact_before)
                .last()
        };
        long_enough.or_else(asked_for).map(|last| SegmentId {
            first,
            purged: manifest.erasures.to_purge_from(first),
            ..last.id
        })
    })
    .next()
}

/// The archiver's wait for one compaction: when it began, and the first flush that it does not cover.
///
/// Uploading a small segment cancels its compaction. So a wait that has run out releases only one
/// compaction's worth of them, and the next compaction gets a wait of its own.
#[derive(Default)]
pub(super) struct Wait(Option<(Duration, u64)>);

impl Wait {
    /// Whether `next`, the segment that is due for the archive, need not wait for its durable mark or a compaction.
    pub fn is_over(
        &mut self,
        manifest: &Manifest,
        next: Option<&Segment>,
        now: Duration,
        limit: Duration,
    ) -> bool {
        self.0 = next
            .filter(|it| it.durable.is_none() || !is_final(manifest, it))
            .map(|next| {
                let current = self.0.filter(|&(_, end)| next.id.first < end);
                current.unwrap_or((now, next.id.first + FLUSHES_IN_A_SEGMENT))
            });
        self.0.is_none_or(|(since, _)| now >= since + limit)
    }
}

/// Whether no compaction is going to replace `segment`, so that it is worth uploading.
fn is_final(manifest: &Manifest, segment: &Segment) -> bool {
    let is_input = |output: SegmentId| output.flushes().contains(&segment.id.first);
    let is_left_as_it_is =
        || segment.id.last < manifest.compact_before && !due(manifest).is_some_and(is_input);
    !manifest.compacting.is_some_and(is_input) && (!segment.is_small() || is_left_as_it_is())
}

#[cfg(test)]
mod tests {
    use directory::{Durable, Holders, ManifestChange, Milestone, ServerId};

    use super::*;

    #[test]
    fn a_wait_that_runs_out_releases_the_segments_of_one_compaction_and_not_the_whole_backlog() {
        const LIMIT: Duration = Duration::from_secs(10);
        let (mut manifest, mut wait) = (Manifest::default(), Wait::default());
        let holders = Holders::among(
            [1, 2, 3, 4, 5].map(ServerId),
            manifest.redundancy.scheme,
            None,
        );
        let (parts, checksums) = Default::default();
        for index in 0..3 * FLUSHES_IN_A_SEGMENT {
            let id = manifest.flush(Milestone { term: 1, index });
            manifest.apply(ManifestChange::MarkDurable(id, Durable { parts, holders }));
        }
        // Archives all that may go at `now`, and says how many segments that was.
        let mut archive = |now| {
            let mut count = 0;
            while let Some(&next) = manifest.next_to_archive()
                && wait.is_over(&manifest, Some(&next), now, LIMIT)
            {
                manifest.apply(ManifestChange::Archived {
                    id: next.id,
                    epoch: 0,
                    parts,
                    checksums,
                    uploads: [0; 3],
                });
                count += 1;
            }
            count
        };

        assert_eq!(archive(Duration::ZERO), 0);
        assert_eq!(archive(LIMIT), FLUSHES_IN_A_SEGMENT);
        assert_eq!(archive(LIMIT + LIMIT / 2), 0);
        // On a full disk no compaction ever ends, and the archive must go on making room.
        assert_eq!(archive(2 * LIMIT), FLUSHES_IN_A_SEGMENT);
    }
}
