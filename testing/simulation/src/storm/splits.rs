//! Splits among the faults. The steps that matter last milliseconds, so the next fault is often made to wait for one.

use directory::LogId;
use rand::{Rng, seq::IndexedRandom};
use wire::ShardId;

use super::Spell;
use crate::{OnDisk, SplitStep, event_queue::ms};

/// Each is five more replicas to simulate.
const MAX_CHILDREN: usize = 12;

impl Spell<'_> {
    /// Most often of the first vehicle's shard, so that the tree grows deep.
    pub(super) fn split(&mut self) {
        let layout = &self.world.directory().layout;
        if layout.shards.len() - layout.roots().count() >= MAX_CHILDREN
            || self.world.operator.commands.len() >= 4
        {
            return;
        }
        let vehicle = match self.rng.random() {
            true => 0,
            false => self.rng.random_range(0..self.world.fleet.len()),
        };
        // With every server down, only the founding directory is known, and it lacks the roots that were added.
        let Some(parent) = layout.shard_of(self.world.session_of(vehicle)) else {
            return;
        };
        self.world.split(parent);
        let step = *SplitStep::ALL.choose(self.rng).expect("some");
        if self.rng.random_bool(0.7) && self.world.run_until_step(parent, step, ms(4000)) {
            let later = self.up_to(300) - ms(9);
            self.world.run_for(later);
            if self.rng.random() {
                self.stop_a_party_to(parent);
            }
        }
    }

    fn stop_a_party_to(&mut self, parent: ShardId) {
        let shards = self
            .world
            .children_of(parent)
            .into_iter()
            .flatten()
            .chain([parent]);
        let logs = Vec::from_iter(shards.map(LogId::Shard).chain([LogId::Control]));
        self.stop_the_leader_of_one(&logs);
    }

    pub(super) fn stop_the_leader_of_one(&mut self, logs: &[LogId]) {
        let leader = self.world.leader_of(*logs.choose(self.rng).expect("some"));
        let up = self.some_up(99..100);
        if let Some(id) = leader.filter(|id| up.contains(id)) {
            let is_wiped = self.rng.random_bool(0.2) && self.lose_disk();
            let down = self.up_to(8000);
            self.stop(
                id,
                down,
                if is_wiped {
                    OnDisk::Empty
                } else {
                    OnDisk::Kept
                },
            );
        }
    }
}
