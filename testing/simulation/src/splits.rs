//! Asking for a split, and watching it go by.

use std::{collections::BTreeSet, time::Duration};

use directory::{LogId, Phase, ReplicaStage, ServerId};
use server::Request;
use wire::ShardId;

use crate::{World, event_queue::ms};

/// The steps of a split, in order. Each is reached as soon as any running server knows of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SplitStep {
    Listed,
    /// The replicas that begin a child's log have been named.
    Bootstrapped,
    Ready,
    /// The parent has applied `Close`.
    Closed,
    /// The directory shows that both children have opened.
    Done,
}

impl SplitStep {
    pub const ALL: [Self; 5] = [
        Self::Listed,
        Self::Bootstrapped,
        Self::Ready,
        Self::Closed,
        Self::Done,
    ];
}

impl World {
    /// The operator repeats it until both children are open.
    pub fn split(&mut self, shard: ShardId) {
        self.trace(format_args!("split {shard}"));
        self.command(Request::Split { shard });
    }

    /// The one that has a vehicle's session, by the latest directory.
    pub fn shard_of(&self, vehicle: usize) -> ShardId {
        let shard = self.directory().layout.shard_of(self.session_of(vehicle));
        shard.expect("it was enrolled here")
    }

    pub fn children_of(&self, shard: ShardId) -> Option<[ShardId; 2]> {
        self.directory().layout.shards.get(&shard)?.children
    }

    /// Whether `server` is running, and has applied the shard's `Close`.
    pub fn has_closed_on(&self, server: ServerId, shard: ShardId) -> bool {
        let mut replicas = self.machines[&server]
            .running()
            .into_iter()
            .flat_map(|it| it.server.replicas());
        replicas
            .any(|it| it.log == LogId::Shard(shard) && matches!(it.stage, ReplicaStage::Closed(_)))
    }

    pub fn step_of(&self, parent: ShardId) -> Option<SplitStep> {
        let layout = &self.directory().layout;
        let children = self.children_of(parent)?.map(|id| &layout.shards[&id]);
        Some(match children[0].phase.min(children[1].phase) {
            Phase::Open | Phase::Closed => SplitStep::Done,
            _ if self
                .machines
                .keys()
                .any(|&id| self.has_closed_on(id, parent)) =>
            {
                SplitStep::Closed
            }
            Phase::Ready => SplitStep::Ready,
            _ if children.iter().any(|it| it.bootstrap.is_some()) => SplitStep::Bootstrapped,
            _ => SplitStep::Listed,
        })
    }

    /// Stops within a millisecond of that step. Returns whether it was reached in time.
    pub fn run_until_step(&mut self, parent: ShardId, step: SplitStep, limit: Duration) -> bool {
        let until = self.now() + limit;
        while self.step_of(parent) < Some(step) && self.now() < until {
            self.run_for(ms(1));
        }
        self.step_of(parent) >= Some(step)
    }

    /// The running server that leads `log` in the latest term, or else the one that should.
    pub fn leader_of(&self, log: LogId) -> Option<ServerId> {
        let processes = self.machines.values().flat_map(|it| it.running());
        let replicas = processes.flat_map(|it| it.server.logs());
        let leaders = replicas.filter(|(id, it)| *id == log && it.is_leading());
        let leader = leaders
            .max_by_key(|(_, it)| it.replica.term)
            .map(|(_, it)| it.seen_by);
        leader.or(self
            .directory()
            .layout
            .placement(log)
            .map(|it| it.target[0]))
    }

    /// Those that some server's disk has any of, whether or not a directory lists them.
    pub fn shards_on_disks(&self) -> BTreeSet<ShardId> {
        let machines = self.machines.values();
        machines
            .flat_map(|it| it.disk.state().image.shards())
            .collect()
    }
}
