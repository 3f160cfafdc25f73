//! A long history of membership: logs move from one generation of servers to the next, and the servers
//! that they have left come back.
//!
//! Former voters count against no limit. Any number return, empty, damaged or as they left, removed or not,
//! and most often together with the rest of some old five, where nobody else can correct them.

use std::{collections::BTreeSet, time::Duration};

use directory::{LogId, REPLICAS, ServerId};
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use super::{ACKED_WITHIN, Kind, Spell, WHOLE_WITHIN};
use crate::{Fault, OnDisk, World, event_queue::ms};

/// As many as a log can move without.
const MAX_ABSENT: usize = 2;

/// Restarts are left out: with two voters absent, a log rightly waits for them after one.
const DURING_A_MOVE: &[Kind] = &[
    |_| {},
    |spell| spell.pause(),
    |spell| spell.partition(),
    |spell| spell.slow_disks(),
];

type Five = [ServerId; REPLICAS];

/// Returns how many former voters came back. Afterwards the group is whole, and all of them are removed.
pub(super) fn run(world: &mut World, rng: &mut ChaCha8Rng, has_splits: bool) -> u64 {
    let (mut fives, mut returns) = (Vec::new(), 0);
    for generations_left in (0..rng.random_range(1..=4)).rev() {
        if has_splits {
            let mut spell = Spell::new(world, rng);
            spell.split();
            spell.heal();
        }
        // Only a log that somebody reads can be seen to go wrong.
        let log = match world.fleet.choose(rng).filter(|_| rng.random_bool(0.8)) {
            Some(van) => {
                let layout = &world.directory().layout;
                let shard = layout
                    .shard_of(van.vehicle.session())
                    .expect("it was enrolled here");
                let ancestry = Vec::from_iter(layout.ancestry(shard));
                LogId::Shard(*ancestry.choose(rng).expect("some"))
            }
            None => LogId::Control,
        };
        let mut spell = Spell::new(world, rng);
        let five = spell.replace_some_voters_of(log);
        fives.push(five);
        spell.heal();
        if generations_left == 0 || rng.random_bool(0.7) {
            let five = if rng.random() {
                five
            } else {
                *fives.choose(rng).expect("some")
            };
            let mut spell = Spell::new(world, rng);
            returns += spell.reunite(five);
            spell.heal();
            world.audit();
        }
    }
    (&world.drained - &world.gone)
        .into_iter()
        .for_each(|id| world.inflict(Fault::Remove(id)));
    world.run_until_whole(WHOLE_WITHIN);
    returns
}

impl Spell<'_> {
    /// Returns the five that it leaves. Those that are absent miss the move, and go on believing in them.
    fn replace_some_voters_of(&mut self, log: LogId) -> Five {
        let voters = |world: &World| {
            world
                .directory()
                .layout
                .placement(log)
                .expect("it is a log")
                .target
        };
        let mut sites = voters(self.world)
            .map(|id| self.world.machines[&id].site)
            .to_vec();
        sites.shuffle(self.rng);
        sites.truncate(*[1, 2, 3, 4, 5, 5].choose(self.rng).expect("some"));
        sites
            .iter()
            .for_each(|&site| self.world.inflict(Fault::Add(site)));
        self.heal();

        // The planner has spread the replicas over the new servers, so these are not the five of before.
        let (five, mut leaving) = (voters(self.world), Vec::new());
        for site in sites {
            let stays_there =
                |id: &ServerId| self.world.machines[id].site == site && !leaving.contains(id);
            leaving.extend(five.into_iter().find(stays_there));
        }
        let absent = *[0, 1, MAX_ABSENT, MAX_ABSENT]
            .choose(self.rng)
            .expect("some");
        for (nth, &id) in leaving.iter().enumerate() {
            let stops: [fn(_) -> _; 3] = [Fault::Kill, Fault::CutPower, Fault::Pause];
            if nth < absent {
                self.world
                    .inflict(stops.choose(self.rng).expect("some")(id));
            }
            let is_removed = self.rng.random_bool(0.25);
            self.world.inflict(if is_removed {
                Fault::Retire(id)
            } else {
                Fault::Drain(id)
            });
            self.down_until.insert(id, Duration::MAX);
        }
        for _ in 0..3 {
            DURING_A_MOVE.choose(self.rng).expect("some")(self);
            let gap = self.up_to(3000);
            self.world.run_for(gap);
        }
        five
    }

    fn reunite(&mut self, five: Five) -> u64 {
        let (members, everyone) = (
            self.world.servers(),
            Vec::from_iter(self.world.machines.keys().copied()),
        );
        // At worst, those that missed the move keep their disks, all that know of it lose theirs, and nobody
        // else is there. Any one server with a later directory would put the rest right.
        let mildness = *[0.0, 0.0, 0.3].choose(self.rng).expect("some");
        let mut returning = BTreeSet::from(five);
        returning.extend(
            everyone
                .iter()
                .filter(|id| !members.contains(id) && self.rng.random_bool(mildness)),
        );

        let (from, to) = everyone.into_iter().partition(|id| returning.contains(id));
        let (lasts, stalls) = (
            ms(self.rng.random_range(6000..20_000)),
            self.rng.random_bool(0.3),
        );
        let partition = Fault::Partition {
            from,
            to,
            lasts,
            one_way: false,
            stalls,
        };
        // If it comes late, some have heard of removals and moves, and others have not.
        let late = if self.rng.random_bool(0.7) {
            Duration::ZERO
        } else {
            self.up_to(2000)
        };
        self.later(late, partition);
        self.later(late + lasts, Fault::Heal);

        // A damaged disk may do worse than an empty one, by forgetting the move and nothing before it.
        let (mut returns, share_damaged) = (0, *[0.0, 0.4, 1.0].choose(self.rng).expect("some"));
        for id in returning {
            let (delay, is_member) = (self.up_to(3000), members.contains(&id));
            let is_absent = self.world.machines[&id].running().is_none();
            let is_wiped = self
                .rng
                .random_bool(if is_absent { mildness } else { 1.0 - mildness })
                && (!is_member || self.lose_disk());
            let is_paused = is_absent && self.world.machines[&id].process.is_some();
            let is_damaged = is_wiped && self.rng.random_bool(share_damaged);
            let fault = match is_wiped && !is_damaged {
                true => Fault::Restart(id, OnDisk::Empty),
                false if is_paused && !is_damaged => Fault::Resume(id),
                false => Fault::Restart(id, OnDisk::Kept),
            };
            if is_wiped && !self.rng.random_bool(mildness) {
                let stop = if self.rng.random() {
                    Fault::Kill
                } else {
                    Fault::CutPower
                };
                self.world.inflict(stop(id));
            }
            if is_damaged {
                self.damage_some_files(id);
            }
            self.later(delay, fault);
            returns += u64::from(!is_member);
        }
        self.later(ms(3000), Fault::RepeatBootstrap);
        self.attack();

        // A revived five may lack the time or the keys to do visible harm, so look for the election itself.
        self.world.run_for(lasts - ms(100));
        let running = self
            .world
            .machines
            .iter()
            .filter(|(_, machine)| machine.running().is_some());
        for (id, _) in running.filter(|(id, _)| !members.contains(id)) {
            assert_eq!(
                self.world.logs_led_by(*id),
                0,
                "server {id} leads a log that has left it"
            );
        }
        returns
    }

    fn heal(&mut self) {
        self.world
            .run_for(self.calm_at.saturating_sub(self.world.now()));
        self.world.run_until_acked(ACKED_WITHIN);
        self.world.run_until_whole(WHOLE_WITHIN);
    }
}
