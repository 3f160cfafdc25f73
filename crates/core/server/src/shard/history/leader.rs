//! What history does only on a shard's leader. None of it is replicated, so each leader begins afresh.

use directory::{LogId, ServerId};
use rand::Rng;
use wire::ShardId;

use super::{
    Output, View, archiver::Archiver, coordinator::Coordinator, left_behind::LeftBehind,
    sampler::Sampler, store_checks::LossCheck,
};

pub(super) struct HistoryLeader {
    shard: ShardId,
    pub coordinator: Coordinator,
    pub archiver: Archiver,
    pub sampler: Sampler,
    pub loss_check: LossCheck,
    left_behind: LeftBehind,
    /// How many erasures were due when it last asked for a purge.
    pub purge_asked_at: Option<u32>,
    /// How many flushes the shard had when a purge last needed one more.
    pub checkpoint_asked_at: Option<u64>,
    pub stopwatch: super::purge_stopwatch::Stopwatch,
}

impl HistoryLeader {
    pub fn new(shard: ShardId, view: &View<'_>) -> Self {
        Self {
            shard,
            coordinator: Coordinator::new(LogId::Shard(shard), view.now),
            archiver: Archiver::new(shard, view.manifest()),
            sampler: Sampler::new(shard, view.now),
            loss_check: LossCheck::default(),
            left_behind: LeftBehind::default(),
            purge_asked_at: None,
            checkpoint_asked_at: None,
            stopwatch: Default::default(),
        }
    }

    /// Answers the turn's inventories, and proposes what they show to be due.
    pub fn end_turn(&mut self, view: &View<'_>, out: &mut Output) {
        self.coordinator.update_plan(view, out);
        let placement = view.layout().placement(LogId::Shard(self.shard));
        let target = view
            .state
            .ledger
            .configuration
            .map(|configuration| configuration.target);
        if view.may_propose
            && let Some(voters) = target.or(placement.map(|it| it.initial_voters))
        {
            out.propose(self.coordinator.take_changes(voters, view));
        }
    }

    /// Begins any compaction, takes purging and archiving a step further, and samples reads. Those pass over the `silent`.
    pub fn tick(
        &mut self,
        silent: &[ServerId],
        view: &View<'_>,
        rng: &mut impl Rng,
        out: &mut Output,
    ) {
        if view.may_propose {
            out.propose(self.coordinator.take_compaction(view.manifest()));
            self.left_behind.tick(&self.coordinator, view, out);
            self.tick_purge(view, out);
            let steps = self.archiver.tick(&self.coordinator, view, rng, out);
            let bad_objects = self.archiver.bad_objects.changes_to(view.manifest());
            for changes in [steps, bad_objects] {
                out.propose(self.coordinator.take_if_idle(changes).unwrap_or_default());
            }
        }
        let holders = (self.shard, &self.coordinator.present(view.layout())[..]);
        self.loss_check
            .tick(holders, &mut self.archiver.bad_objects, view, rng, out);
        self.sampler.sample_local_history(silent, view, rng, out);
        self.sampler
            .sample_the_archive(&self.archiver.bad_objects, view, rng, out);
    }

    /// Proposes to give up some of what cannot be read. Returns whether there is surely none left.
    pub fn mark_lost(&mut self, view: &View<'_>, out: &mut Output) -> bool {
        let manifest = view.manifest();
        let in_archive = self.loss_check.on_called(manifest, view.now);
        let losses = if in_archive.is_empty() {
            self.coordinator.take_losses(view.layout())
        } else {
            self.coordinator.take_if_idle(in_archive)
        };
        let is_done = losses.as_ref().is_some_and(Vec::is_empty)
            && self.archiver.bad_objects.damaged(manifest).next().is_none();
        out.propose(losses.unwrap_or_default());
        is_done
    }
}
