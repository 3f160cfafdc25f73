//! Destroys the bytes of [erased](directory::Erasures) reports.
//!
//! | Step | Who | What happens | Read |
//! |---|---|---|---|
//! | 1 | The leader | Begins a purge, when an erasure has waited long enough or an operator asks | here |
//! | 2 | The holders | Compact each local segment into one that lacks those reports | `compaction` |
//! | 3 | Any holder | Does the same for each archived one, from the store to the store | `archiver`, `upload` |
//! | 4 | Every replica | Deletes the old pieces like any others, and then *wipes* its log and stray files | here |
//! | 5 | The leader | Sweeps the old objects from the store, and has the other holders confirm it | `archiver`, `store_checks` |
//! | 6 | The leader | Records that those erasures are finished | here |
//!
//! Erased mail lies in checkpoints and backups too, so its purge also ends a flush, and deletes the earlier backups.
//!
//! Step 4 follows from the manifest alone, so a server that returns on an old disk does it again by itself.

use std::time::Duration;

use directory::{GroupVersion, Manifest, ManifestChange};
use wire::ShardId;

use super::{Output, View, leader::HistoryLeader};
use crate::{ErasureStatus, Job, OutstandingErasure, shard::state::Command};

const WIPE_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const MAX_ERASURES_SHOWN: usize = 16;

/// How many erasures a replica's disk has said that it is clean of.
#[derive(Default)]
pub(super) struct Wiped {
    pub erasures: u32,
    next_request: Duration,
}

impl Wiped {
    pub fn request(&mut self, shard: ShardId, manifest: &Manifest, now: Duration) -> Option<Job> {
        let erasures = manifest.erasures.rewritten();
        (self.erasures < erasures && now >= self.next_request).then(|| {
            self.next_request = now + WIPE_REQUEST_INTERVAL;
            Job::Wipe { shard, erasures }
        })
    }
}

impl HistoryLeader {
    /// Call only while the leader may propose.
    pub(super) fn tick_purge(&mut self, view: &View<'_>, out: &mut Output) {
        let erasures = &view.manifest().erasures;
        let waiting = erasures.all().get(erasures.due() as usize);
        let wait = || view.manifest().purge_pace().wait();
        let has_waited = waiting.is_some_and(|it| view.time >= Some(it.at + wait()));
        if has_waited && self.purge_asked_at.replace(erasures.due()) != Some(erasures.due()) {
            out.commands.push(Command::Purge);
        }
        // Erased mail is in the last checkpoint, and `Purge` ends only a flush that has reports.
        let flushes = view.manifest().flushes();
        if flushes < erasures.flushes_of(erasures.due())
            && self.checkpoint_asked_at.replace(flushes) != Some(flushes)
        {
            out.commands.push(Command::Checkpoint);
        }
        self.stopwatch.tick(view.manifest(), view.now);
        if let Some(bytes_per_s) = self.stopwatch.bytes_per_s
            && view.state.ledger.version >= GroupVersion::V4
            && let Some(changes) =
                (self.coordinator).take_if_idle(vec![ManifestChange::PurgePace(bytes_per_s)])
        {
            self.stopwatch.bytes_per_s = None;
            out.propose(changes);
        }
        if erasures.finished() < erasures.rewritten() {
            let holders = self.coordinator.wiped(view.layout());
            let on_disks = holders.map(|(_, wiped)| wiped.unwrap_or(0));
            let finished = on_disks.fold(self.archiver.purged(view), u32::min);
            if finished > erasures.finished() {
                let mut changes = vec![ManifestChange::ErasuresFinished(finished)];
                if view.directory.store_of(view.me).is_none() {
                    changes.push(ManifestChange::Store(None));
                }
                out.propose(self.coordinator.take_if_idle(changes).unwrap_or_default());
            }
        }
    }
}

pub(super) fn status(leader: Option<&HistoryLeader>, view: &View<'_>) -> ErasureStatus {
    let erasures = &view.manifest().erasures;
    let (finished, rewritten) = (erasures.finished(), erasures.rewritten());
    let unfinished = (finished..).zip(&erasures.all()[finished as usize..]);
    let oldest = unfinished.map(|(place, it)| OutstandingErasure {
        session: it.session,
        age_s: view.time.unwrap_or(it.at).since(it.at).as_secs(),
        is_due: place < erasures.due(),
        name: None,
    });
    let holders = leader
        .into_iter()
        .flat_map(|it| it.coordinator.wiped(view.layout()));
    ErasureStatus {
        outstanding: (erasures.count() - finished).into(),
        oldest: oldest.take(MAX_ERASURES_SHOWN).collect(),
        segments: view.manifest().unpurged().count() as u64,
        servers: holders
            .filter(|(_, wiped)| wiped.unwrap_or(finished) < rewritten)
            .map(|(server, _)| server)
            .collect(),
        archive: leader.is_some_and(|it| it.archiver.purged(view).max(finished) < rewritten),
        pace: view.manifest().purge_pace(),
    }
}
