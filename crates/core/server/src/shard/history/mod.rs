//! Keeps a shard's history safe, from the log's last entry of a flush until it expires.
//!
//! A flush becomes a *segment*, which is five files called *pieces*: three *parts* that hold its reports, and two of
//! parity. Each of the shard's five voters holds one. The *manifest* lists the segments, and is replicated state.
//!
//! | Step | Who | What happens | Read |
//! |---|---|---|---|
//! | 1 | Every replica | Writes its own piece of each flush, and keeps the log under it | `flushes` |
//! | 2 | Every replica | Sends the leader an *inventory* of the pieces that it has | `local_pieces` |
//! | 3 | The leader | Compares those with the manifest, and gives a task to whoever lacks a piece | `coordinator`, `plan` |
//! | 4 | The leader | Marks the segment *durable* in the manifest, once nobody lacks one | `plan` |
//! | 5 | Every replica | Drops that stretch of its log, and any copy that it need not keep | `flushes`, `local_pieces` |
//! | 6 | The leader | Has 32 small segments compacted into one, which goes through steps 2 to 5 | `compaction` |
//! | 7 | The leader | Has an old segment uploaded and read back, and then marks it archived | `archiver`, `upload` |
//! | 8 | The leader | Has segments written again without the reports that have been erased | `purge` |
//!
//! [`History`] is a state machine. Its methods are its inputs, it reads the world only through a [`View`], and it
//! changes nothing but itself: it leaves jobs for the disk, commands for the log and messages in an [`Output`].
//!
//! A replica needs none of this in order to vote. It catches up from a checkpoint and the log, and its
//! history follows as tasks.

#[cfg(test)]
mod age;
mod archiver;
mod bad_objects;
mod compaction;
mod coordinator;
mod flushes;
mod interface;
mod leader;
mod left_behind;
mod local_pieces;
mod plan;
mod purge;
mod purge_stopwatch;
mod sampler;
mod status;
mod store_checks;
mod upload;

use std::{mem, sync::Arc, time::Duration};

use directory::{
    Description, Layout, Manifest, ManifestChange, Milestone, Object, ObjectFault, PieceId,
    REPLICAS, SegmentId, ServerId,
};
use rand::Rng;
use replication::Replica;
use wire::ShardId;

pub(crate) use self::interface::{Message, Output, View};
use self::{flushes::Flushes, leader::HistoryLeader, local_pieces::LocalPieces, purge::Wiped};
use super::state::{Flush, State};
use crate::{
    Checkpoint, Done, Found, Job, Transferred,
    messages::{Inventory, InventoryReply, ReplicaProgress, Requester, Unprotected},
};

pub(crate) struct History {
    shard: ShardId,
    flushes: Flushes,
    local_pieces: LocalPieces,
    /// The last that the disk was shown.
    manifest_on_disk: Option<Arc<Manifest>>,
    /// Whether the disk was last given any.
    has_tasks: bool,
    /// The replica's, at the last turn that this took.
    last_leader: Option<ServerId>,
    /// Its role has just changed, or it leads and is waiting for leave to propose.
    is_unsettled: bool,
    wiped: Wiped,
    leader: Option<HistoryLeader>,
}

/// What every replica does.
impl History {
    pub fn new(shard: ShardId, me: ServerId) -> Self {
        Self {
            shard,
            flushes: Flushes::new(shard, me),
            local_pieces: LocalPieces::default(),
            manifest_on_disk: None,
            has_tasks: false,
            last_leader: None,
            is_unsettled: true,
            wiped: Wiped::default(),
            leader: None,
        }
    }

    /// Takes note of the pieces that a start found on the disk.
    pub fn recover(&mut self, pieces: Vec<(PieceId, Description)>, has_read_errors: bool) {
        self.local_pieces.has_read_errors = has_read_errors;
        self.local_pieces.change(
            pieces
                .into_iter()
                .map(|(id, description)| (id, Some(description))),
        );
    }

    /// Pieces are on the disk and not in the log, so they stay when a peer's checkpoint replaces that.
    pub fn inherit_pieces(&mut self, from: Self) {
        self.local_pieces = from.local_pieces;
        self.local_pieces.reconsider(0..u64::MAX);
    }

    /// Call for each applied entry, with the flush that it ends and the changes to the manifest that it holds.
    pub fn on_applied(&mut self, flush: Option<(Flush, SegmentId)>, changes: &[ManifestChange]) {
        for change in changes {
            self.local_pieces.reconsider(change.touches());
        }
        if let Some(leader) = &mut self.leader
            && (flush.is_some() || !changes.is_empty())
        {
            leader.coordinator.applied(changes);
        }
        if let Some((flush, segment)) = flush {
            self.flushes.push(flush, segment);
        }
    }

    /// Call with whatever the disk has done for this shard.
    pub fn on_done(&mut self, done: Done, now: Duration) {
        match (done, &mut self.leader) {
            (Done::Flushed { checkpoint, .. }, _) => self.flushes.written(checkpoint, now),
            (
                Done::Pieces {
                    changes,
                    has_read_errors,
                    ..
                },
                _,
            ) => {
                self.local_pieces.has_read_errors = has_read_errors;
                self.local_pieces.change(changes);
            }
            (
                Done::Swept {
                    as_of,
                    damaged,
                    intact,
                    undeleted,
                    held,
                    purged,
                    replaced,
                    salvageable,
                    to_repeat,
                    ..
                },
                Some(leader),
            ) => {
                leader.archiver.to_repeat = to_repeat;
                leader.archiver.salvageable = salvageable.into_iter().collect();
                leader.archiver.bad_objects.replaced = replaced.into_iter().collect();
                leader
                    .archiver
                    .on_swept(as_of, damaged, &intact, undeleted, &held, purged)
            }
            (Done::Wiped { erasures, .. }, _) => self.wiped.erasures = erasures,
            (Done::Sampled { object, fault, .. }, Some(leader)) => {
                leader.archiver.bad_objects.note(object, fault);
                leader.sampler.on_sampled(object, fault);
            }
            _ => {}
        }
    }

    /// Each flush and each change makes another manifest, since we share the last one.
    pub fn has_news(&self, state: &State, replica: &Replica) -> bool {
        self.is_unsettled
            || self.last_leader != replica.leader()
            || !self.has_shown(&state.manifest)
    }

    fn has_shown(&self, manifest: &Arc<Manifest>) -> bool {
        (self.manifest_on_disk.as_ref()).is_some_and(|shown| Arc::ptr_eq(shown, manifest))
    }

    /// Writes and deletes what is due, and tells the leader what is left.
    pub fn end_turn(&mut self, view: &View<'_>, out: &mut Output) {
        self.last_leader = view.replica.leader();
        self.is_unsettled = self.leader.is_some() && !view.may_propose;
        self.show_manifest_to_disk(view, out);
        self.flushes.advance(
            view.manifest(),
            &self.local_pieces,
            view.disk_space,
            view.now,
            &mut out.jobs,
        );
        out.jobs
            .extend(self.wiped.request(self.shard, view.manifest(), view.now));
        let inventory = self.local_pieces.report(
            view.replica.incarnation(),
            self.progress(view),
            view.replica.leader(),
            view.now,
        );
        out.messages.extend(inventory.map(Message::Inventory));
        if let Some(leader) = &mut self.leader {
            leader.end_turn(view, out);
        }
    }

    pub fn on_inventory_reply(&mut self, reply: InventoryReply, view: &View<'_>, out: &mut Output) {
        let InventoryReply {
            version,
            mut tasks,
            silent,
            unprotected,
        } = reply;
        self.local_pieces.acknowledged(version);
        // Until it is recovered it may be replaying an old manifest, by which a piece of ours is another's.
        if view.replica.is_recovered() && self.local_pieces.may_have_garbage {
            self.delete_garbage(Some(&unprotected), view, out);
        }
        tasks.retain(|task| task.is_wanted(view.manifest(), view.me));
        if mem::replace(&mut self.has_tasks, !tasks.is_empty()) || self.has_tasks {
            out.jobs.push(Job::Make {
                shard: self.shard,
                tasks,
                silent,
            });
        }
    }

    /// The flushes in a fetched checkpoint that may rest on our log. Their last entries are committed.
    pub fn not_yet_durable_in(fetched: &Checkpoint) -> Vec<Milestone> {
        let manifest = State::at(fetched).manifest;
        let segments = manifest.segments().iter();
        segments
            .filter(|it| it.durable.is_none())
            .map(|it| manifest.end_of(it))
            .collect()
    }

    /// Writes whole copies of what only our log has, since `fetched` is about to take its place.
    pub fn before_installing(
        &mut self,
        fetched: &Checkpoint,
        ours: &Manifest,
        jobs: &mut Vec<Job>,
    ) {
        self.flushes.write_whole_before(
            &State::at(fetched).manifest,
            ours,
            &self.local_pieces,
            jobs,
        );
    }

    /// Whether a flush is waiting for the disk to finish another.
    pub fn are_flushes_queued(&self) -> bool {
        self.flushes.are_queued()
    }

    /// Whether the next memtable to be freed waits for an entry, and not for the disk.
    pub fn awaits_a_durable_mark(&self, now: Duration) -> bool {
        self.flushes.await_a_mark(now)
    }

    fn show_manifest_to_disk(&mut self, view: &View<'_>, out: &mut Output) {
        let manifest = &view.state.manifest;
        if self.has_shown(manifest) {
            return;
        }
        self.manifest_on_disk = Some(manifest.clone());
        out.jobs.push(Job::Manifest {
            shard: self.shard,
            manifest: manifest.clone(),
        });
        self.delete_garbage(None, view, out);
    }

    fn delete_garbage(
        &mut self,
        unprotected: Option<&Unprotected>,
        view: &View<'_>,
        out: &mut Output,
    ) {
        let pieces = self
            .local_pieces
            .take_garbage(view.manifest(), view.me, unprotected);
        if !pieces.is_empty() {
            out.jobs.push(Job::Delete {
                shard: self.shard,
                pieces,
            });
        }
    }

    fn progress(&self, view: &View<'_>) -> ReplicaProgress {
        let (manifest, synced) = (view.manifest(), view.replica.persisted());
        let last_synced = manifest
            .segments()
            .iter()
            .rfind(|it| it.last_index <= synced);
        ReplicaProgress {
            synced_flushes: last_synced.map_or(0, |segment| segment.id.flushes().end),
            revision: manifest.revision,
            in_log: view.flushes_released..manifest.flushes(),
            first_unwritten: self.flushes.first_unwritten().unwrap_or(manifest.flushes()),
            is_verified: view.is_disk_verified,
            wiped: self.wiped.erasures,
            ..ReplicaProgress::default()
        }
    }
}

/// What only a leader does. On a follower these do nothing.
impl History {
    /// Call whenever this replica begins or ends a term as leader.
    pub fn follow_role(&mut self, view: &View<'_>) {
        self.is_unsettled = true;
        self.leader = view
            .replica
            .leading()
            .map(|_| HistoryLeader::new(self.shard, view));
    }

    /// Reads of history should not wait for the `silent`.
    pub fn tick(
        &mut self,
        silent: &[ServerId],
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) {
        if let Some(leader) = &mut self.leader {
            leader.tick(silent, view, rng, out);
        }
    }

    pub fn on_inventory(&mut self, from: Requester, inventory: Inventory, view: &View<'_>) {
        if let Some(leader) = &mut self.leader {
            leader.coordinator.on_inventory(from, inventory, view);
        }
    }

    pub fn on_transferred(&mut self, id: u64, outcome: Transferred, now: Duration) {
        if let Some(leader) = &mut self.leader {
            leader.loss_check.on_outcome(id, &outcome);
            leader.archiver.on_transferred(id, outcome, now);
        }
    }

    /// Call with the outcome of every read of history, whoever asked for it.
    pub fn on_read(&mut self, id: u64, found: Option<&Found>) {
        let Some(leader) = &mut self.leader else {
            return;
        };
        if let Some(Found::ArchiveDamaged(object)) = found {
            leader
                .archiver
                .bad_objects
                .note(*object, Some(ObjectFault::Damaged));
        }
        leader.sampler.on_read(id, found);
    }

    /// Whether an object that a read has missed may yet be made again, with no help from an operator.
    pub fn may_mend(&self, object: Object, manifest: &Manifest) -> bool {
        (self.leader.as_ref()).is_some_and(|it| it.archiver.may_mend(object, manifest))
    }

    /// Whether these may be proposed now. If so they must be, and nothing is given up until they have been applied.
    pub fn takes_on(&mut self, changes: &[ManifestChange]) -> bool {
        self.leader
            .as_mut()
            .is_some_and(|it| it.coordinator.take_if_idle(changes.into()).is_some())
    }

    /// Carries out an operator's call to give up unreadable history. Returns whether there is none left.
    pub fn mark_lost(&mut self, view: &View<'_>, out: &mut Output) -> bool {
        let leader = self.leader.as_mut().filter(|_| view.may_propose);
        leader.is_some_and(|leader| leader.mark_lost(view, out))
    }

    /// `None` until a leader has its holders' inventories, or `has_waited` long enough for some.
    pub fn missing(
        &self,
        view: &View<'_>,
        has_waited: bool,
    ) -> Option<Vec<(SegmentId, directory::Pieces)>> {
        self.leader.as_ref()?.coordinator.missing(view, has_waited)
    }

    /// Whether the operator's command `id` to compact is complete.
    pub fn has_compacted(&mut self, id: u64, state: &State) -> bool {
        let begun = &state.ledger.compactions;
        self.leader
            .as_mut()
            .is_some_and(|leader| leader.coordinator.has_compacted(id, begun, &state.manifest))
    }

    /// Whether the first `count` erasures are finished, and every holder says that it is still clean of them.
    pub fn has_purged(&self, count: u32, state: &State, directory: &directory::Directory) -> bool {
        // A store that has just been set may reopen them.
        let epoch = directory.archive.as_ref().map_or(0, |it| it.epoch);
        self.leader.as_ref().is_some_and(|leader| {
            let mut holders = leader.coordinator.wiped(&directory.layout);
            epoch <= state.manifest.archive_epoch
                && count <= state.manifest.erasures.finished()
                && holders.all(|(_, wiped)| wiped.unwrap_or(0) >= count)
        })
    }

    /// The log's membership is changing.
    pub fn on_reconfiguring(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.coordinator.unsettle();
        }
    }

    /// Whether no other server holds anything that `voters`, on whom the log has settled, still need.
    pub fn has_moved_to(
        &mut self,
        voters: [ServerId; REPLICAS],
        state: &State,
        replica: &Replica,
    ) -> bool {
        self.leader.as_mut().is_some_and(|leader| {
            leader
                .coordinator
                .has_moved_to(voters, &state.manifest, replica.applied())
        })
    }

    /// Whether `server`, which is no member, may hold history that is needed. Nobody knows who holds a segment
    /// that is not yet durable, so that counts until the last move is complete.
    pub fn relies_on(&mut self, server: ServerId, state: &State, replica: &Replica) -> bool {
        // The newest are the last to move.
        let may_hold_any = state.manifest.local().iter().rev().any(|it| {
            it.durable
                .is_none_or(|it| !it.holders.of(server).is_empty())
        });
        let target = state
            .ledger
            .configuration
            .map(|configuration| configuration.target);
        may_hold_any
            && target.is_some_and(|it| {
                !(replica.settled_on(it) && self.has_moved_to(it, state, replica))
            })
    }

    /// The holders that the leader has not heard from lately.
    pub fn silent(&self, layout: &Layout) -> Vec<ServerId> {
        self.leader
            .as_ref()
            .map_or(Vec::new(), |leader| leader.coordinator.silent(layout))
    }
}
