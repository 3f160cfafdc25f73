//! What `status` says of a shard's history. Only a leader knows of damage.

use std::time::Duration;

use directory::{Pieces, SegmentId};

use super::{History, View, archiver::due_at};
use crate::{ArchiveProgress, Census, Check, Gap, HistoryStatus, shard::state::State};

/// If there are more, the store itself has gone, and their names add nothing.
const MAX_DAMAGED_SHOWN: usize = 16;

/// What a leader has seen to be true of its history. Each check comes with the time when it last passed.
pub(crate) struct Evidence {
    pub local_read: (Check, Duration),
    pub archive_read: (Check, Duration),
    pub census: Option<Census>,
}

impl History {
    pub fn status(&self, view: &View<'_>) -> HistoryStatus {
        let (segments, leader) = (view.manifest().segments(), self.leader.as_ref());
        let lost = view
            .manifest()
            .segments_with_losses()
            .map(|it| (it.id, it.lost));
        let of_sessions = view.manifest().lost_reports_in(0..u64::MAX);
        let of_sessions = of_sessions
            .take(MAX_DAMAGED_SHOWN)
            .map(|it| view.state.gap_of(self.shard, &it.lack, it.flushes.clone()));
        let unreadable = leader.into_iter().flat_map(|leader| {
            let on_disks = leader.coordinator.unreadable(view.layout());
            let in_archive = leader.archiver.bad_objects.damaged_parts(view.manifest());
            on_disks.iter().copied().chain(in_archive)
        });
        let (segments_to_repair, spare_disks) =
            leader.map_or((0, None), |it| it.coordinator.damage());
        HistoryStatus {
            segments: segments.len() as u64,
            segments_to_repair,
            spare_disks,
            unreadable: self.gaps(view.state, unreadable),
            lost: self
                .gaps(view.state, lost)
                .into_iter()
                .chain(of_sessions)
                .collect(),
            erasures: super::purge::status(leader, view),
            erasures_finished: view.manifest().erasures.finished(),
        }
    }

    pub fn archive_progress(&self, view: &View<'_>) -> ArchiveProgress {
        let (manifest, directory) = (view.manifest(), view.directory);
        let behind = || {
            directory.store_of(view.me)?;
            let due = due_at(
                manifest.next_to_archive()?,
                directory.archive.as_ref()?,
                view.state,
            );
            Some(view.time?.since(due))
        };
        let archiver = self.leader.as_ref().map(|leader| &leader.archiver);
        let damaged = archiver
            .into_iter()
            .flat_map(|it| it.bad_objects.beyond_mending(manifest));
        let refused = archiver.and_then(|it| it.bad_objects.refused(manifest));
        let has_store = directory.store_of(view.me).is_some();
        ArchiveProgress {
            epoch: manifest.archive_epoch,
            bytes: manifest.archived_bytes(),
            behind_s: behind().unwrap_or_default().as_secs(),
            obstacle: archiver.and_then(|it| {
                it.obstacle(has_store)
                    .or_else(|| it.why_it_has_not_looked(view))
            }),
            damaged: damaged
                .take(MAX_DAMAGED_SHOWN)
                .map(|object| object.path(directory.group, self.shard))
                .collect(),
            to_remake: archiver.map_or(0, |it| it.bad_objects.to_remake(manifest)),
            refused: refused.map(|(object, _)| object.path(directory.group, self.shard)),
            ..ArchiveProgress::default()
        }
    }

    pub fn evidence(&self, view: &View<'_>) -> Option<Evidence> {
        let leader = self.leader.as_ref()?;
        let archive_read = match (leader.sampler).archive_read(&leader.archiver.bad_objects, view) {
            (Check::Passed, at) if leader.archiver.has_yet_to_look_for_replaced(view) => {
                (Check::Pending, at)
            }
            sampled => sampled,
        };
        Some(Evidence {
            local_read: leader.sampler.local_read(view.now),
            archive_read,
            census: leader.coordinator.census(view),
        })
    }

    /// Says which reports those are, joining each part's consecutive segments.
    fn gaps(&self, state: &State, parts: impl Iterator<Item = (SegmentId, Pieces)>) -> Vec<Gap> {
        let mut runs = Vec::from_iter(
            parts.flat_map(|(id, parts)| parts.iter().map(move |it| (it, id.flushes()))),
        );
        runs.sort_by_key(|(part, flushes)| (*part, flushes.start));
        runs.dedup_by(|(part, next), (last_part, last)| {
            let follows = part == last_part && next.start == last.end;
            last.end = if follows { next.end } else { last.end };
            follows
        });
        let gaps = runs
            .into_iter()
            .map(|(part, flushes)| state.gap(self.shard, part, flushes));
        gaps.filter(|gap| gap.from != gap.until).collect()
    }
}
