//! The order of events that an old disk needs in order to do harm, which chance seldom draws.

use directory::ServerId;
use rand::{Rng, seq::SliceRandom};

use super::Spell;
use crate::{Fault, OnDisk, event_queue::ms};

impl Spell<'_> {
    /// Three of a shard's voters go on without the other two. One of the three is then rolled back, with a
    /// proof that is false or one that is stale, and meets only those two.
    pub(super) fn ambush(&mut self) {
        let (vehicle, up) = (
            self.rng.random_range(0..self.world.fleet.len()),
            self.some_up(99..100),
        );
        let mut holders = self.world.shard_servers(vehicle);
        holders.shuffle(self.rng);
        holders.retain(|id| up.contains(id));
        let [victim, first, second, _, _] = holders[..] else {
            return;
        };
        if !self.lose_disk() {
            return;
        }
        let (copy, on) = match self.rng.random() {
            true => (Fault::Migrate(victim), OnDisk::FormerMachine),
            false => (Fault::BackUp(victim), OnDisk::Backup),
        };
        self.world.inflict(copy);
        self.world.run_for(ms(self.rng.random_range(0..1500)));

        self.cut_off(vec![first, second], vehicle);
        self.world.inflict(Fault::Restart(victim, on));
        self.cut_off(vec![first, second, victim], vehicle);
    }

    /// Returns as the partition ends. Meanwhile the vehicle has reports to save.
    pub(super) fn cut_off(&mut self, from: Vec<ServerId>, vehicle: usize) {
        let to = self
            .world
            .machines
            .keys()
            .copied()
            .filter(|id| !from.contains(id))
            .collect();
        let lasts = ms(self.rng.random_range(2000..5000));
        self.world.inflict(Fault::Partition {
            from,
            to,
            lasts,
            one_way: false,
            stalls: false,
        });
        self.world.inflict(Fault::Backlog(vehicle, 5));
        self.world.run_for(lasts);
    }
}
