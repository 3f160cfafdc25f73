//! What goes wrong, and what the operator does. Each seed favours its own few kinds of fault, which
//! piles them up far more often than an even mix would.

use std::collections::BTreeSet;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use directory::ServerId;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use crate::disk::{Contents, Disk};
use crate::server::{FAST_SYNC_MS, Input, SLOW_SYNC_MS};
use crate::world::{Happening, SERVERS, World, ms};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Blackout,
    BadDisks,
    Pause,
    SlowDisk,
    Partition,
    BreakLinks,
    /// Cuts off the leader and a follower, and a little later gives the other side bad disks.
    Ambush,
    Move,
    Transfer,
    /// Some replicas are told that a server's connections have closed, whether or not it has stopped.
    Alarm,
    Removal,
    Migration,
}

const FAULTS: [Fault; 13] = {
    use Fault::*;
    [
        Crash, Blackout, BadDisks, Pause, SlowDisk, Partition, BreakLinks, Ambush, Move, Transfer,
        Removal, Migration, Alarm,
    ]
};

impl World {
    pub fn run_with_faults(&mut self, span: Duration) {
        self.network.delay = ms(*[1, 10, 35].choose(&mut self.rng).unwrap());
        self.network.mishap_chance = *[0.0, 0.0, 0.01, 0.1].choose(&mut self.rng).unwrap();
        self.workload.chance = *[0.1, 0.5, 1.0].choose(&mut self.rng).unwrap();
        self.workload.proposals_per_checkpoint = *[3, 20, 1000].choose(&mut self.rng).unwrap();
        let weights = FAULTS.map(|fault| (fault, *[1, 1, 10, 50].choose(&mut self.rng).unwrap()));
        let longest_gap_ms = *[500, 2000, 5000].choose(&mut self.rng).unwrap();
        while self.now < span {
            let gap = ms(self.rng.random_range(0..longest_gap_ms));
            if self.rng.random_bool(0.3) {
                self.run_until_a_change(gap);
            } else {
                self.run_for(gap);
            }
            self.retire_replicas();
            let &(fault, _) = weights.choose_weighted(&mut self.rng, |it| it.1).unwrap();
            self.log(format_args!("FAULT {fault:?}"));
            self.inflict(fault);
            self.back_up_disks();
        }
    }

    /// Stops early in the middle of an election or a move, which chance alone would seldom hit.
    fn run_until_a_change(&mut self, limit: Duration) {
        let phase =
            |world: &Self| SERVERS.map(|id| world.status(id).map(|it| (it.term, it.outgoing)));
        let (before, end) = (phase(self), self.now + limit);
        while self.now < end && phase(self) == before {
            self.run_for(ms(20));
        }
    }

    /// Mends the network and the disks' speed, and starts or removes every server that is down.
    pub fn end_faults(&mut self) {
        self.log(format_args!("FAULTS END"));
        self.network.mishap_chance = 0.0;
        self.network.links.clear();
        self.workload.chance = 1.0;
        for id in SERVERS {
            self.server(id).sync_ms = FAST_SYNC_MS;
            self.start(id);
            if self.servers[&id].is_condemned {
                self.remove(id);
            }
        }
    }

    fn inflict(&mut self, fault: Fault) {
        let victim = self.victim();
        match fault {
            Fault::Crash => self.restart(victim, 4000),
            Fault::Blackout => {
                SERVERS.into_iter().for_each(|id| self.restart(id, 1500));
                if self.rng.random() {
                    self.inflict(Fault::BadDisks);
                }
            }
            Fault::BadDisks => {
                let second = self.victim();
                [victim, second]
                    .into_iter()
                    .take(self.rng.random_range(1..=2))
                    .for_each(|id| self.spoil_disk(id));
            }
            Fault::Pause => self.server(victim).paused_until = self.within(100..5000),
            Fault::SlowDisk => {
                let speeds = [FAST_SYNC_MS, FAST_SYNC_MS, 50..300, SLOW_SYNC_MS];
                self.server(victim).sync_ms = speeds.choose(&mut self.rng).unwrap().clone();
            }
            Fault::Partition => {
                let others = self.rng.random_range(0..3);
                let side: Vec<_> = SERVERS
                    .choose_multiple(&mut self.rng, others)
                    .copied()
                    .chain([victim])
                    .collect();
                let (until, ways) = (self.within(200..6000), self.rng.random_range(0..4));
                self.break_links(until, |from, to| {
                    match (side.contains(&from), side.contains(&to)) {
                        (true, false) => ways != 0,
                        (false, true) => ways != 1,
                        _ => false,
                    }
                });
            }
            Fault::BreakLinks => {
                let (until, broken) = (
                    self.within(200..6000),
                    self.rng.random::<u64>() & self.rng.random::<u64>(),
                );
                self.break_links(until, |from, to| {
                    broken >> ((from.0 - 1) * 8 + to.0 - 1) & 1 == 1
                });
            }
            Fault::Ambush if self.ambushes_returns => self.ambush_a_return(),
            Fault::Ambush => self.ambush(),
            Fault::Move => self.move_replicas(),
            Fault::Transfer => {
                let to = self.rng.random::<bool>().then_some(victim);
                if let Some(leader) = self.leader() {
                    self.process(leader).replica.transfer_leadership(to);
                }
            }
            Fault::Alarm => {
                let told = self.rng.random_range(1..=SERVERS.len());
                let told = Vec::from_iter(SERVERS.choose_multiple(&mut self.rng, told).copied());
                told.into_iter()
                    .for_each(|id| self.close_connection(victim, id));
            }
            Fault::Removal => self.condemn(victim),
            Fault::Migration => self.migrate(victim),
        }
    }

    fn victim(&mut self) -> ServerId {
        let anyone = *self.target().choose(&mut self.rng).unwrap();
        self.leader()
            .filter(|_| self.rng.random_bool(0.3))
            .unwrap_or(anyone)
    }

    /// The case that the rule exists for. Three replicas move on without the other two, which may
    /// not even notice; then the two meet servers that have forgotten what happened meanwhile.
    fn ambush(&mut self) {
        let mut voters = self.target();
        voters.shuffle(&mut self.rng);
        if self.rng.random_bool(0.7) {
            let leader = self.leader();
            voters.sort_by_key(|&id| Some(id) != leader);
        }
        let (behind, ahead) = voters.split_at(2);
        if self.rng.random_bool(0.3) || self.machines_freeze {
            self.migrate(ahead[0]);
            self.run_for(ms(500));
        }
        self.back_up_disks();
        let until = self.within(500..3000);
        self.break_links(until, |from, to| {
            behind.contains(&from) != behind.contains(&to)
        });
        if self.rng.random() {
            self.server(behind[0]).paused_until = until;
        }
        self.run_for(until - self.now);
        let (forgetful, remembering) = ahead.split_at(self.rng.random_range(1..=2));
        forgetful.iter().for_each(|&id| self.spoil_disk(id));
        let until = self.within(1000..6000);
        self.break_links(until, |from, to| {
            remembering.contains(&from) != remembering.contains(&to)
        });
    }

    /// The case that the bar exists for. A voter that was away returns to just two others, and is cut off again
    /// as they forget that.
    fn ambush_a_return(&mut self) {
        let mut voters = self.target();
        voters.shuffle(&mut self.rng);
        self.isolate(&voters[..1], 2500..5000);
        self.back_up_disks();
        if self.rng.random() {
            let while_it_is_marked = ms(self.rng.random_range(0..500));
            self.run_for(while_it_is_marked);
        }
        self.isolate(&voters[..3], 500..3000);
        voters[1..3].iter().for_each(|&id| self.spoil_disk(id));
        if self.rng.random() {
            voters[3..].iter().for_each(|&id| self.restart(id, 100));
        }
        let applied = self.checker.applied;
        self.isolate(&voters[..1], 2000..5000);
        if self.checker.applied > applied {
            self.checker.saw("commit after an ambush");
        }
    }

    /// Returns as the partition ends.
    fn isolate(&mut self, side: &[ServerId], milliseconds: Range<u64>) {
        let until = self.within(milliseconds);
        self.break_links(until, |from, to| side.contains(&from) != side.contains(&to));
        self.run_for(until - self.now);
    }

    fn break_links(&mut self, until: Duration, is_broken: impl Fn(ServerId, ServerId) -> bool) {
        let stalls = self.rng.random_bool(0.3);
        for from in SERVERS {
            for to in SERVERS.into_iter().filter(|&to| is_broken(from, to)) {
                let link = self.network.link(from, to);
                *(if stalls {
                    &mut link.stalled_until
                } else {
                    &mut link.cut_until
                }) = until;
            }
        }
    }

    /// Kills the process, cuts the power half of the time, and starts it again within `down_ms`.
    pub fn restart(&mut self, id: ServerId, down_ms: u64) {
        if self.rng.random() {
            self.reboot(id, down_ms)
        } else {
            self.crash(id, down_ms)
        }
    }

    pub fn reboot(&mut self, id: ServerId, down_ms: u64) {
        self.crash(id, down_ms);
        let server = self.servers.get_mut(&id).unwrap();
        server
            .disk
            .lose_power(self.rng.random_range(0..=server.disk.cached.len()));
        server.proof = None;
    }

    pub fn crash(&mut self, id: ServerId, down_ms: u64) {
        self.log(format_args!("{id:?} stops"));
        let server = self.servers.get_mut(&id).unwrap();
        (server.process, server.paused_until) = (None, Duration::ZERO);
        self.schedule_within(0..down_ms, Happening::Start(id));
    }

    /// Starts it on another machine, from a copy of its disk.
    fn migrate(&mut self, id: ServerId) {
        let freezes = self.machines_freeze && self.checker.applied > 0;
        let process = self.server(id).process.take().filter(|_| freezes);
        self.crash(id, 100);
        let server = self.server(id);
        server.frozen = process.map(|process| (process, server.writes));
        server.disk.sync(u64::MAX);
        server.former_machine = Some((server.disk.durable.clone(), server.proof.take()));
    }

    pub fn close_connection(&mut self, from: ServerId, to: ServerId) {
        let (Some(life), now) = (self.life_of(to), self.now) else {
            return;
        };
        for at in self.network.arrivals(from, to, now, &mut self.rng) {
            self.schedule(at, Happening::Local(to, life, Input::Closed(from)));
        }
    }

    pub fn kill_for_good(&mut self, id: ServerId) {
        let server = self.server(id);
        (server.process, server.is_dead) = (None, true);
    }

    fn back_up_disks(&mut self) {
        for server in self.servers.values_mut() {
            server.disk.backups.push(server.disk.durable.clone());
        }
    }

    /// Restarts `id` on an empty disk or an old one. Its log and checkpoint may differ in age.
    fn spoil_disk(&mut self, id: ServerId) {
        if !self.can_lose(&[id]) {
            return;
        }
        if let Some((contents, proof)) = self.server(id).former_machine.take() {
            self.log(format_args!("{id:?} goes back to its former machine"));
            self.checker.saw("stale proof");
            self.replace_disk(id, contents);
            self.server(id).proof = proof;
            if let Some((process, last_write)) = self.server(id).frozen.take() {
                self.checker.saw("replaced process");
                return self.wake(id, process, last_write);
            }
            return self.crash(id, 20);
        }
        let disk = &self.servers[&id].disk;
        let any_backup = disk
            .backups
            .choose(&mut self.rng)
            .cloned()
            .unwrap_or_default();
        let (what, contents) = match self.rng.random_range(0..6) {
            0 => ("empty disk", Contents::default()),
            1 => (
                "old log",
                Contents {
                    log: any_backup.log,
                    ..disk.durable.clone()
                },
            ),
            2 => (
                "old checkpoint",
                Contents {
                    checkpoint: any_backup.checkpoint,
                    ..disk.durable.clone()
                },
            ),
            3 => ("old disk", any_backup),
            _ => ("old disk", disk.backups.last().cloned().unwrap_or_default()),
        };
        self.log(format_args!("{id:?} gets an {what}"));
        self.checker.saw(what);
        self.replace_disk(id, contents);
        let down_ms = *[20, 1000].choose(&mut self.rng).unwrap();
        self.restart(id, down_ms);
    }

    pub fn replace_disk(&mut self, id: ServerId, contents: Contents) {
        let server = self.server(id);
        server
            .lost
            .push(mem::replace(&mut server.disk.durable, contents));
        server.disk.cached.clear();
        (server.process, server.has_forgotten) = (None, true);
    }

    /// The limit of the promise: at most two of any five that have been voters together are removed
    /// or have forgotten what they synced.
    fn can_lose(&self, more: &[ServerId]) -> bool {
        let is_lost = |id: &&ServerId| {
            let server = &self.servers[id];
            more.contains(id) || server.is_condemned || server.has_forgotten
        };
        self.targets
            .iter()
            .all(|voters| voters.iter().filter(is_lost).count() <= 2)
    }

    fn move_replicas(&mut self) {
        let mut leaving = self.target();
        leaving.shuffle(&mut self.rng);
        let count = self.rng.random_range(1..=3);
        if let Some(target) = self.plan(&leaving[..count], None) {
            self.set_target(target);
        }
    }

    /// Replaces `id` at once, and removes it a while later. It may in fact still be running.
    fn condemn(&mut self, id: ServerId) {
        let Some(target) = self
            .plan(&[id], Some(id))
            .filter(|_| self.target().contains(&id))
        else {
            return;
        };
        self.server(id).is_condemned = true;
        if self.rng.random() {
            self.kill_for_good(id);
        }
        self.set_target(target);
        self.schedule_within(0..8000, Happening::Removal(id));
    }

    /// The voters with spare servers in place of `leaving`, if that is within the promise.
    fn plan(&mut self, leaving: &[ServerId], condemned: Option<ServerId>) -> Option<[ServerId; 5]> {
        let current = self.target();
        let spare = SERVERS
            .into_iter()
            .filter(|id| !current.contains(id) && !self.servers[id].is_condemned);
        let newcomers = spare.choose_multiple(&mut self.rng, leaving.len());
        let staying = current.into_iter().filter(|id| !leaving.contains(id));
        let target = Vec::from_iter(staying.chain(newcomers.iter().copied()))
            .try_into()
            .ok()?;

        self.targets.push(target);
        let is_allowed = self.can_lose(condemned.as_slice());
        self.targets.pop().filter(|_| is_allowed)
    }

    pub fn set_target(&mut self, target: [ServerId; 5]) {
        self.log(format_args!("the target is {target:?}"));
        self.targets.push(target);
        for id in target {
            if !mem::replace(&mut self.server(id).has_replica, true) {
                self.server(id).disk.durable.settled_at = self.settled_at;
            }
            self.start(id);
        }
    }

    pub fn remove(&mut self, id: ServerId) {
        if self.removed.insert(id) {
            self.log(format_args!("{id:?} is removed"));
            self.checker.saw("removal");
        }
    }

    /// Deletes some of the replicas that the group no longer needs. The rest linger.
    fn retire_replicas(&mut self) {
        let target = self.target();
        let Some(leader) = self.leader().and_then(|id| self.replica(id)) else {
            return;
        };
        if !leader.settled_on(target) || leader.applied() < self.checker.applied {
            return;
        }
        self.settled_at = leader.position();
        for id in &BTreeSet::from(SERVERS) - &BTreeSet::from(target) {
            if self.servers[&id].has_replica && self.rng.random() {
                self.log(format_args!("{id:?} is retired"));
                self.checker.saw("retirement");
                self.replace_disk(id, Contents::default());
                let server = self.server(id);
                server.frozen = None;
                (server.has_replica, server.has_forgotten, server.disk) =
                    (false, false, Disk::default());
            }
        }
    }
}
