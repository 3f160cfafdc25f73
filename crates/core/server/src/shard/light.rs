//! When a shard's leader lets its two *light voters* rest, under [`Redundancy::Light`].
//!
//! They are then sent no entries, and fetch the leader's checkpoint after each flush. They hold no piece of a flush, so
//! that is all that they need while a shard does nothing but take reports. For anything else, such as the start of a
//! compaction, they are woken, and are ordinary followers. See `journal/light-voters.md`.

use std::time::Duration;

use directory::{DiskLevel, Manifest, ManifestChange, Redundancy, ServerId};
use replication::Replica;

use super::{
    Shard,
    state::{Effects, Stage},
};
use crate::{Counters, context::Context};

/// An idle shard has no bytes to save, and no flush is coming to bring its light voters up to date.
const IDLE_AFTER: Duration = Duration::from_secs(3);
/// What a session or a segment adds to a checkpoint, with room for the parity that comes later. A light voter would
/// save nothing on a flush of fewer bytes than this for each.
const BREAK_EVEN_BYTES: usize = 64;

#[derive(Default)]
pub(super) struct Light {
    /// The shard's count of reports, and when that last rose.
    reports: (u64, Duration),
    /// The size of the last flush, if this process has seen one.
    flush_bytes: Option<usize>,
    /// An entry has been applied that every voter must hear of before the next flush.
    has_news: bool,
    /// As of the last tick.
    are_resting: bool,
}

impl Light {
    /// `flush_bytes` is the size of the flush that the entry ends, if it does.
    pub fn on_applied(
        &mut self,
        effects: &Effects,
        manifest: &Manifest,
        flush_bytes: Option<usize>,
    ) {
        self.has_news |= effects.backups > 0
            || effects.compact
            || effects.checkpoint
            || !effects
                .manifest_changes
                .iter()
                .all(|it| can_wait(it, manifest));
        self.flush_bytes = flush_bytes.or(self.flush_bytes);
    }
}

/// Whether it asks nothing of a holder but to delete what the next checkpoint would have it delete.
fn can_wait(change: &ManifestChange, manifest: &Manifest) -> bool {
    match change {
        // An operator's `compact` waits for those deletions.
        ManifestChange::MarkDurable(id, _) | ManifestChange::Archived { id, .. } => {
            id.first >= manifest.compact_before
        }
        _ => false,
    }
}

impl Shard {
    /// Call after every tick of the replica.
    pub fn rest_light_voters(
        &mut self,
        replica: &mut Replica,
        cx: &Context,
        counters: &mut Counters,
    ) {
        if self.light.reports.0 != self.state.reports {
            self.light.reports = (self.state.reports, cx.now);
        }
        let has_news = std::mem::take(&mut self.light.has_news);
        let light = self.light_voters(cx);
        replica.rest_voters(light, cx.congestion.allowance());
        if !light.is_empty() && (has_news || !self.only_takes_reports(cx) || !self.rest_pays(cx)) {
            replica.wake_voters();
        }
        let are_resting = replica.has_resting_voters();
        let were_resting = std::mem::replace(&mut self.light.are_resting, are_resting);
        counters.light_voter_wakes += u64::from(were_resting && !are_resting);
    }

    /// Whether or not they rest just now.
    pub fn light_voters<'a>(&self, cx: &'a Context) -> &'a [ServerId] {
        let placement = cx.layout().placement(self.log());
        placement
            .filter(|_| self.state.manifest.redundancy.scheme == Redundancy::Light)
            .map_or(&[], |it| it.light_voters())
    }

    fn only_takes_reports(&self, cx: &Context) -> bool {
        let (manifest, erasures) = (&self.state.manifest, &self.state.manifest.erasures);
        let is_sound = |id: &ServerId| {
            cx.disk_levels.of(*id) == DiskLevel::Ample && !cx.stragglers.contains(id)
        };
        let is_placed = cx.layout().placement(self.log()).is_some_and(|it| {
            !it.is_moving()
                && it.target.iter().all(is_sound)
                && (manifest.target).is_some_and(|holders| holders.are_among(it.target))
        });
        is_placed
            && matches!(self.state.stage, Stage::Open { .. })
            && !manifest.is_a_holder_behind
            && erasures.finished() == erasures.due()
            && cx.now < self.light.reports.1 + IDLE_AFTER
    }

    fn rest_pays(&self, cx: &Context) -> bool {
        let rows = self.memtable.session_snapshot().len() + self.state.manifest.segments().len();
        let flush_bytes = (self.light.flush_bytes).unwrap_or(cx.directory().flush_bytes);
        flush_bytes > rows * BREAK_EVEN_BYTES
    }
}
