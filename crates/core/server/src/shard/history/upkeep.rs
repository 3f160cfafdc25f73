//! Joins the parts of this module to a shard's replica.

use std::sync::Arc;

use directory::{Manifest, ManifestChange, Pieces, SegmentId};
use replication::Replica;

use super::{InventoryReply, inventory::ReplicaState, plan::Unprotected};
use crate::{
    Checkpoint, Gap, HistoryStatus, Job, Outbox, Scrub,
    local::Local,
    peers::{Call, Reply},
    shard::{
        Shard,
        state::{Command, State, entry::Records},
    },
};

const MAX_LOSSES_IN_AN_ENTRY: usize = 256;

impl Shard {
    /// Call at the end of every turn.
    pub fn keep_history(&mut self, replica: &Replica, local: &mut Local, out: &mut Outbox) {
        let (shard, manifest) = (self.id, &self.state.manifest);
        if !self
            .manifest_on_disk
            .as_ref()
            .is_some_and(|shown| Arc::ptr_eq(shown, manifest))
        {
            out.jobs.push(Job::Manifest {
                shard,
                manifest: self.manifest_on_disk.insert(manifest.clone()).clone(),
            });
            self.local_pieces.may_have_garbage = true;
            self.delete_garbage(None, local, out);
        }
        let (manifest, is_swamped) = (&self.state.manifest, self.is_swamped(local));
        self.flushes.advance(
            manifest,
            &self.local_pieces,
            is_swamped,
            local.disk_space,
            local.now,
            &mut out.jobs,
        );

        let last_synced = manifest
            .segments()
            .iter()
            .rfind(|it| it.last_index <= replica.persisted());
        let state = ReplicaState {
            synced_flushes: last_synced.map_or(0, |segment| segment.id.flushes().end),
            revision: manifest.revision,
            in_log: self.memtable.flushes_written()..manifest.flushes(),
            first_unwritten: self.flushes.first_unwritten().unwrap_or(manifest.flushes()),
            is_verified: local.scrubbed.at(local.now) == Scrub::Verified,
            ..ReplicaState::default()
        };
        let leader = replica.leader();
        if let Some(inventory) =
            self.local_pieces
                .report(replica.incarnation(), state, leader, local.now)
        {
            local.notify(self.log(), Call::Inventory(Box::new(inventory)));
        }

        let Some(coordinator) = &mut self.coordinator else {
            return;
        };
        coordinator.update_plan(manifest, replica, local);
        let placement = local.layout().placement(self.log());
        let voters = self
            .state
            .ledger
            .aim
            .map(|aim| aim.target)
            .or(placement.map(|it| it.initial_voters));
        self.change_manifest(replica, local, |shard, local| {
            Some(
                shard
                    .coordinator
                    .as_mut()?
                    .take_changes(&shard.state.manifest, voters?, local),
            )
        });
    }

    /// Proposes what `changes` gives, if this replica is fit to. Returns how many changes that was.
    pub(in crate::shard) fn change_manifest(
        &mut self,
        replica: &Replica,
        local: &Local,
        changes: impl FnOnce(&mut Self, &Local) -> Option<Vec<ManifestChange>>,
    ) -> Option<usize> {
        self.as_leader(replica, local)
            .filter(|_| !replica.is_short())?;
        let changes = changes(self, local)?;
        let (leader, view) = self.as_leader(replica, local)?;
        changes
            .iter()
            .for_each(|change| leader.command(Command::Manifest(*change), &view));
        Some(changes.len())
    }

    pub(in crate::shard) fn begin_any_compaction(&mut self, replica: &Replica, local: &Local) {
        self.change_manifest(replica, local, |shard, _| {
            Some(
                shard
                    .coordinator
                    .as_mut()?
                    .take_compaction(&shard.state.manifest),
            )
        });
    }

    /// The answer to an operator's call to compact, once it is done. The first such call begins it.
    pub(in crate::shard) fn compact(
        &mut self,
        id: u64,
        replica: &Replica,
        local: &Local,
    ) -> Option<Reply> {
        let (leader, view) = self.as_leader(replica, local)?;
        if !leader.ledger.compactions.contains(&id) {
            leader.command(Command::Compact { id }, &view);
        }
        let (begun, manifest) = (&self.state.ledger.compactions, &self.state.manifest);
        self.coordinator
            .as_mut()?
            .has_compacted(id, begun, manifest)
            .then_some(Reply::Done)
    }

    /// The answer to an operator's call to give up unreadable history, once there is none left.
    pub(in crate::shard) fn mark_history_lost(
        &mut self,
        replica: &Replica,
        local: &Local,
    ) -> Option<Reply> {
        let losses = |shard: &mut Self, local: &Local| {
            let in_archive = shard
                .unreadable_in_archive()
                .into_iter()
                .take(MAX_LOSSES_IN_AN_ENTRY);
            match Vec::from_iter(in_archive.map(|(id, parts)| ManifestChange::Lose(id, parts))) {
                none if none.is_empty() => shard.coordinator.as_mut()?.take_losses(local.layout()),
                losses => shard.coordinator.as_mut()?.take_if_idle(losses),
            }
        };
        (self.change_manifest(replica, local, losses)? == 0).then_some(Reply::Done)
    }

    pub fn on_inventory_reply(
        &mut self,
        reply: InventoryReply,
        replica: &Replica,
        local: &Local,
        out: &mut Outbox,
    ) {
        let InventoryReply {
            version,
            mut tasks,
            silent,
            unprotected,
        } = reply;
        self.local_pieces.acknowledged(version);
        // Until it is recovered it may be replaying an old manifest, by which a piece of ours is another's.
        if replica.is_recovered() && self.local_pieces.may_have_garbage {
            self.delete_garbage(Some(&unprotected), local, out);
        }
        tasks.retain(|task| task.is_wanted(&self.state.manifest, local.me));
        if std::mem::replace(&mut self.has_tasks, !tasks.is_empty()) || self.has_tasks {
            out.jobs.push(Job::Make {
                shard: self.id,
                tasks,
                silent,
            });
        }
    }

    fn delete_garbage(
        &mut self,
        unprotected: Option<&Unprotected>,
        local: &Local,
        out: &mut Outbox,
    ) {
        let pieces = self
            .local_pieces
            .take_garbage(&self.state.manifest, local.me, unprotected);
        if !pieces.is_empty() {
            out.jobs.push(Job::Delete {
                shard: self.id,
                pieces,
            });
        }
    }

    /// The flushes in a fetched checkpoint that may rest on our log. Their last entries are committed.
    pub fn not_yet_durable_in(fetched: &Checkpoint) -> Vec<directory::Milestone> {
        let not_yet_durable =
            |segment: &directory::Segment| segment.durable.is_none().then(|| segment.ends_at());
        State::at(fetched)
            .manifest
            .segments()
            .iter()
            .filter_map(not_yet_durable)
            .collect()
    }

    /// Writes whole copies of what only our log has, since `fetched` is about to take its place.
    pub fn spill_before(&mut self, fetched: &Checkpoint, out: &mut Outbox) {
        self.flushes.spill_before(
            &State::at(fetched).manifest,
            &self.state.manifest,
            &self.local_pieces,
            &mut out.jobs,
        );
    }

    pub(in crate::shard) fn history_status(&self, local: &Local) -> HistoryStatus {
        let segments = self.state.manifest.segments();
        let lost = segments
            .iter()
            .filter(|it| !it.lost.is_empty())
            .map(|it| (it.id, it.lost));
        let coordinator = self.coordinator.as_ref();
        let (segments_to_repair, spare_disks) = coordinator.map_or((0, None), |it| it.damage());
        HistoryStatus {
            segments: segments.len() as u64,
            segments_to_repair,
            spare_disks,
            unreadable: self.gaps(
                coordinator
                    .iter()
                    .flat_map(|it| it.unreadable(local.layout()))
                    .copied()
                    .chain(self.unreadable_in_archive()),
            ),
            lost: self.gaps(lost),
        }
    }

    fn unreadable_in_archive(&self) -> Vec<(SegmentId, Pieces)> {
        self.archiver
            .as_ref()
            .map(|archiver| archiver.bad_objects.damaged_parts(&self.state.manifest))
            .unwrap_or_default()
    }

    /// Says which reports those are, joining each part's consecutive segments.
    fn gaps(&self, parts: impl Iterator<Item = (SegmentId, Pieces)>) -> Vec<Gap> {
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
            .map(|(part, flushes)| self.state.gap(self.id, part, flushes));
        gaps.filter(|gap| gap.from != gap.until).collect()
    }
}

/// The segments that a log entry archives or abandons, so that a server may then hold no piece of them.
pub fn released_by(entry: &[u8]) -> Vec<SegmentId> {
    let released = |command| match command {
        Command::Manifest(ManifestChange::Archived { id, .. } | ManifestChange::Lose(id, _)) => {
            Some(id)
        }
        _ => None,
    };
    Records::of(entry)
        .map(|mut records| records.commands().filter_map(released).collect())
        .unwrap_or_default()
}

/// The manifest in a checkpoint, if it is a shard's.
pub fn manifest_at(checkpoint: &Checkpoint) -> Option<Arc<Manifest>> {
    Some(State::decode(checkpoint.state.clone())?.manifest)
}
