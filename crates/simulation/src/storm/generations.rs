//! A long history of membership: logs move from one generation of servers to the next, and the servers
//! that they have left come back.
//!
//! Former voters count against no limit. Any number return, empty or as they left, removed or not, and
//! most often together with the rest of some old five, where nobody else can correct them.

use std::{collections::BTreeSet, time::Duration};

use directory::{LogId, REPLICAS, ServerId};
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use super::{ACKED_WITHIN, Kind, Spell, WHOLE_WITHIN};
use crate::{Fault, OnDisk, World, agenda::ms};

/// As many as a log can move without.
const MAX_ABSENT: usize = 2;

/// Restarts are left out: with two voters absent, a log rightly waits for them after one.
const DURING_A_MOVE: &[Kind] =
    &[|_| {}, |spell| spell.pause(), |spell| spell.partition(), |spell| spell.slow_disks()];

type Five = [ServerId; REPLICAS];

/// Returns how many former voters came back. Afterwards the group is whole, and all of them are removed.
pub(super) fn run(world: &mut World, rng: &mut ChaCha8Rng) -> u64 {
    let (mut fives, mut returns) = (Vec::new(), 0);
    for generations_left in (0..rng.random_range(1..=4)).rev() {
        // Only a log that somebody reads can be seen to go wrong.
        let log = match world.fleet.choose(rng).filter(|_| rng.random_bool(0.8)) {
            Some(van) => LogId::Shard(van.vehicle.session().shard()),
            None => LogId::Control,
        };
        let five = world.directory().layout.placement(log).expect("it is a log").target;
        fives.push(five);
        let mut spell = Spell::new(world, rng);
        spell.replace_some_of(five);
        spell.heal();
        if generations_left == 0 || rng.random_bool(0.7) {
            let five = if rng.random() { five } else { *fives.choose(rng).expect("some") };
            let mut spell = Spell::new(world, rng);
            returns += spell.reunite(five);
            spell.heal();
            world.audit();
        }
    }
    (&world.drained - &world.gone).into_iter().for_each(|id| world.inflict(Fault::Remove(id)));
    world.run_until_whole(WHOLE_WITHIN);
    returns
}

impl Spell<'_> {
    /// Those that are absent miss the move, and go on believing in the old five.
    fn replace_some_of(&mut self, mut five: Five) {
        five.shuffle(self.rng);
        let leaving = &five[..*[1, 2, 3, 4, 5, 5].choose(self.rng).expect("some")];
        leaving.iter().for_each(|id| self.world.inflict(Fault::Add(self.world.machines[id].site)));
        self.heal();

        let absent = *[0, 1, MAX_ABSENT, MAX_ABSENT].choose(self.rng).expect("some");
        for (nth, &id) in leaving.iter().enumerate() {
            let stops: [fn(_) -> _; 3] = [Fault::Kill, Fault::CutPower, Fault::Pause];
            if nth < absent {
                self.world.inflict(stops.choose(self.rng).expect("some")(id));
            }
            let is_removed = self.rng.random_bool(0.25);
            self.world.inflict(if is_removed { Fault::Retire(id) } else { Fault::Drain(id) });
            self.down_until.insert(id, Duration::MAX);
        }
        for _ in 0..3 {
            DURING_A_MOVE.choose(self.rng).expect("some")(self);
            let gap = self.up_to(3000);
            self.world.run_for(gap);
        }
    }

    fn reunite(&mut self, five: Five) -> u64 {
        let (members, everyone) = (self.world.servers(), Vec::from_iter(self.world.machines.keys().copied()));
        let mut returning = BTreeSet::from(five);
        returning.extend(everyone.iter().filter(|id| !members.contains(id) && self.rng.random_bool(0.3)));

        let (from, to) = everyone.into_iter().partition(|id| returning.contains(id));
        let (lasts, stalls) = (ms(self.rng.random_range(4000..20_000)), self.rng.random_bool(0.3));
        let partition = Fault::Partition { from, to, lasts, one_way: false, stalls };
        // If it comes late, some have heard of removals and moves, and others have not.
        let late = if self.rng.random_bool(0.7) { Duration::ZERO } else { self.up_to(2000) };
        self.later(late, partition);
        self.later(late + lasts, Fault::Heal);

        // At worst, those that missed the move keep their disks, and those that saw it lose theirs.
        let (mut returns, mildness) = (0, *[0.0, 0.0, 0.3].choose(self.rng).expect("some"));
        for id in returning {
            let (delay, is_member) = (self.up_to(3000), members.contains(&id));
            let is_absent = self.world.machines[&id].running().is_none();
            let is_wiped = self.rng.random_bool(if is_absent { mildness } else { 1.0 - mildness })
                && (!is_member || self.lose_disk());
            let is_paused = is_absent && self.world.machines[&id].process.is_some();
            let fault = match is_wiped {
                true => Fault::Restart(id, OnDisk::Empty),
                false if is_paused => Fault::Resume(id),
                false => Fault::Restart(id, OnDisk::Kept),
            };
            self.later(delay, fault);
            returns += u64::from(!is_member);
        }
        self.later(ms(3000), Fault::RepeatBootstrap);
        self.attack();
        returns
    }

    fn heal(&mut self) {
        self.world.run_for(self.calm_at.saturating_sub(self.world.now()));
        self.world.run_until_acked(ACKED_WITHIN);
        self.world.run_until_whole(WHOLE_WITHIN);
    }
}
