//! One or two servers are replaced while their machines are frozen. Those then wake or reboot, and take turns with their
//! replacements, often on opposite sides of a partition. Either machine may be the one that stays.

use std::time::Duration;

use directory::ServerId;
use rand::{Rng, seq::IndexedRandom};

use super::{Kind, Spell};
use crate::{Fault, OnDisk, event_queue::ms};

const LASTS: Duration = Duration::from_secs(20);

/// None loses a disk, since a server that is on its other machine may be lost already.
const MEANWHILE: &[Kind] = &[
    |_| {},
    |spell| spell.restart(1..2, OnDisk::Kept),
    |spell| spell.restart(99..100, OnDisk::Kept),
    |spell| spell.pause(),
    |spell| spell.slow_disks(),
    |spell| spell.compact(),
    |spell| spell.world.inflict(Fault::Rekey),
];

impl Spell<'_> {
    pub(super) fn replace_machines(&mut self) {
        let replaced = self.some_up(1..3);
        for &id in &replaced {
            self.world.inflict(Fault::Replace(id));
        }
        let (kind, ends) = (
            MEANWHILE.choose(self.rng).expect("some"),
            self.world.now() + LASTS,
        );
        let others = self
            .world
            .servers()
            .into_iter()
            .filter(|id| !replaced.contains(id));
        let sides: [Vec<_>; 2] = others.partition(|_| self.rng.random()).into();
        let (is_split, mut side) = (self.rng.random_bool(0.6), 0);
        // Most replacements have caught up by then.
        let first = ms(self.rng.random_range(0..5000));
        self.world.run_for(first);
        while self.world.now() < ends {
            let turn = ms(self.rng.random_range(0..3000)) + self.up_to(3000);
            if is_split {
                self.cut(
                    [&sides[side], &replaced[..]].concat(),
                    sides[1 - side].clone(),
                    turn,
                );
            }
            if self.rng.random_bool(0.3) {
                kind(self);
            }
            self.attack();
            self.world.run_for(turn);
            side = 1 - side;
            let up = self.some_up(99..100);
            for &id in replaced.iter().filter(|id| up.contains(id)) {
                self.wake(id);
            }
        }
        replaced
            .into_iter()
            .for_each(|id| self.world.inflict(Fault::Scrap(id)));
    }

    fn wake(&mut self, id: ServerId) {
        self.world.inflict(Fault::Wake(id));
        let stops: [fn(_) -> _; 2] = [Fault::Kill, Fault::CutPower];
        if let Some(stop) = stops.get(self.rng.random_range(0..6)) {
            self.world.inflict(stop(id));
            self.world.inflict(Fault::Restart(id, OnDisk::Kept));
        }
    }

    fn cut(&mut self, from: Vec<ServerId>, to: Vec<ServerId>, lasts: Duration) {
        self.world.inflict(Fault::Partition {
            from,
            to,
            lasts,
            one_way: false,
            stalls: false,
        });
    }
}
