//! Faults amid maintenance: one of a shard's voters is absent, often for long enough to be marked away.

use directory::ServerId;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use super::{KINDS, Spell};
use crate::{Fault, OnDisk, event_queue::ms};

impl Spell<'_> {
    /// The group must be whole.
    pub(super) fn amid_maintenance(&mut self) {
        let vehicle = self.rng.random_range(0..self.world.fleet.len());
        let mut holders = self.world.shard_servers(vehicle);
        holders.shuffle(self.rng);
        let [absent, first, second, _, _] = holders[..] else {
            return;
        };
        let alone_for = ms(self.rng.random_range(2500..5500));
        if self.rng.random() {
            self.stop(absent, alone_for + ms(12_000), OnDisk::Kept);
            self.world.run_for(alone_for);
            self.cut_power_amid_other_faults([first, second]);
        } else {
            self.world.inflict(Fault::Kill(absent));
            self.world.run_for(alone_for);
            self.ambush_a_return(absent, [first, second], vehicle);
        }
    }

    fn cut_power_amid_other_faults(&mut self, pair: [ServerId; 2]) {
        let down = self.up_to(5000);
        for id in pair {
            self.world.inflict(Fault::CutPower(id));
            self.down_until.insert(id, self.world.now() + down);
            self.later(down, Fault::Restart(id, OnDisk::Kept));
        }
        for _ in 0..4 {
            let gap = self.up_to(6000);
            self.world.run_for(gap);
            KINDS.choose(self.rng).expect("some")(self);
        }
    }

    /// It returns to just two others, at about the time that its return is saved. It is then cut off, as those two
    /// go back to disks on which it is away.
    fn ambush_a_return(&mut self, absent: ServerId, pair: [ServerId; 2], vehicle: usize) {
        self.back_up();
        self.world.inflict(Fault::Restart(absent, OnDisk::Kept));
        self.world
            .run_for(ms(*[0, 0, 200, 600].choose(self.rng).expect("some")));
        self.cut_off(vec![absent, pair[0], pair[1]], vehicle);
        for id in pair {
            if self.lose_disk() {
                self.world.inflict(Fault::CutPower(id));
                self.world.inflict(Fault::Restart(id, OnDisk::Backup));
            }
        }
        self.cut_off(vec![absent], vehicle);
    }
}
