//! The order of events in which a voter with a full disk could undo what was committed on its word.

use directory::{DiskSpace, ServerId};
use rand::{Rng, seq::SliceRandom};

use super::Spell;
use crate::{Fault, OnDisk, event_queue::ms};

const DISK_BYTES: u64 = 1000 << 20;
/// Enough to stay in service, and too little to catch up.
const FREE_BYTES: u64 = 54 << 20;

impl Spell<'_> {
    /// Two voters move to other machines, and are out of touch while the full ones restart a few times. The shard then
    /// needs all five. At last the two go back to their first machines, and meet only the full ones.
    ///
    /// The group must be whole.
    pub(super) fn ambush_witnesses(&mut self) {
        let vehicle = self.rng.random_range(0..self.world.fleet.len());
        let mut holders = self.world.shard_servers(vehicle);
        holders.shuffle(self.rng);
        if holders.len() != 5 {
            return;
        }
        let (pair, rest) = holders.split_at(2);
        let full = &rest[..self.rng.random_range(1..=2)];
        self.leave_behind(full, vehicle);

        (pair.iter()).for_each(|&id| self.world.inflict(Fault::Migrate(id)));
        (pair.iter()).for_each(|&id| self.world.inflict(Fault::CutPower(id)));
        for _ in 0..[0, 1, 3, 3][self.rng.random_range(0..4)] {
            self.restart_processes(full);
            self.world.run_for(ms(self.rng.random_range(300..1200)));
        }
        self.restart_processes(pair);
        self.world.inflict(Fault::Backlog(vehicle, 5));
        self.world.run_for(ms(self.rng.random_range(1000..6000)));

        if self.rng.random() {
            self.restart_processes(full);
        }
        for &id in pair {
            self.world
                .inflict(Fault::Restart(id, OnDisk::FormerMachine));
        }
        self.cut_off([pair, full].concat(), vehicle);
        (full.iter()).for_each(|&id| self.world.inflict(Fault::ResizeDisk(id, None)));
    }

    /// They miss more than one append can carry.
    fn leave_behind(&mut self, full: &[ServerId], vehicle: usize) {
        for &id in full {
            let space = DiskSpace {
                total_bytes: DISK_BYTES,
                free_bytes: self.world.used_bytes(id) + FREE_BYTES,
            };
            self.world.inflict(Fault::ResizeDisk(id, Some(space)));
        }
        self.world.run_for(ms(2000));
        self.world.inflict(Fault::Backlog(vehicle, 100));
        self.world.run_for(ms(3000));
    }

    fn restart_processes(&mut self, ids: &[ServerId]) {
        (ids.iter()).for_each(|&id| self.world.inflict(Fault::Restart(id, OnDisk::Kept)));
    }
}
