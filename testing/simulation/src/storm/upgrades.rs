//! A rolling upgrade among the faults, by an operator who changes their mind and does not wait for `safe-to`.

use std::time::Duration;

use directory::{GroupVersion, ServerId};
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{Spell, WHOLE_WITHIN};
use crate::{Fault, OnDisk, World};

/// From when the group is whole.
const MARKED_WITHIN: Duration = Duration::from_secs(10);

impl Spell<'_> {
    pub(super) fn roll(&mut self) {
        if self.world.is_finalised() {
            return self.start_the_previous_release_too_late();
        }
        if self.rng.random_bool(0.7) && self.world.finalise() {
            // A server that is just going back still runs the new release, so nothing stops this. It will stay out.
            for id in self.world.releases.installed_previous.clone() {
                let noticed = Duration::from_secs(5);
                self.down_until.insert(id, self.world.now() + noticed);
                self.later(noticed, Fault::Install(id, GroupVersion::CURRENT));
                self.later(noticed, Fault::Restart(id, OnDisk::Kept));
            }
            return;
        }
        let (release, count) = match self.rng.random_bool(0.75) {
            true => (GroupVersion::CURRENT, self.rng.random_range(1..4)),
            false => (self.world.releases.previous(), 1),
        };
        let mut others = self.some_up(99..100);
        let installed = &self.world.releases.installed_previous;
        others.retain(|id| installed.contains(id) == (release == GroupVersion::CURRENT));
        for id in others.into_iter().take(count) {
            self.world.inflict(Fault::Install(id, release));
            let down = self.up_to(2000);
            self.stop(id, down, OnDisk::Kept);
        }
    }

    /// Its disk may be one that has not heard of the upgrade.
    fn start_the_previous_release_too_late(&mut self) {
        let Some(id) = self.some_up(1..2).pop() else {
            return;
        };
        let on = match self.rng.random_range(0..12) {
            0 => OnDisk::Kept,
            1 if self.lose_disk() => OnDisk::Empty,
            2 if self.lose_disk() => OnDisk::Backup,
            _ => return,
        };
        self.world.inflict(Fault::Kill(id));
        let previous = self.world.releases.previous();
        self.world.inflict(Fault::Install(id, previous));
        self.world.inflict(Fault::Restart(id, on));
        self.world
            .inflict(Fault::Install(id, GroupVersion::CURRENT));
        let noticed = self.up_to(15_000);
        self.down_until.insert(id, self.world.now() + noticed);
        self.later(noticed, Fault::Restart(id, OnDisk::Kept));
    }
}

/// Takes a group from version 1 or 2, while its servers lose power before the finalisation and as it spreads.
pub(super) fn migrate(world: &mut World, rng: &mut ChaCha8Rng) {
    let mut cut_some_power = |world: &mut World| {
        for _ in 0..rng.random_range(0..6) {
            world.run_for(Duration::from_millis(rng.random_range(0..150)));
            if !world.is_being_migrated() {
                return;
            }
            let id = *world.servers().choose(rng).expect("there are some");
            world.inflict(Fault::CutPower(id));
            world.inflict(Fault::Restart(id, OnDisk::Kept));
        }
    };
    cut_some_power(world);
    world.run_for(Duration::from_secs(5));
    world.assert_that_it_awaits_migration();
    assert!(
        world.finalise(),
        "a group of running servers cannot be finalised"
    );
    cut_some_power(world);
}

/// In a calm group, one server at a time.
pub(super) fn roll_forward(world: &mut World) {
    let mut left = world.servers();
    left.retain(|id| world.releases.installed_previous.contains(id));
    for id in left {
        world.inflict(Fault::Install(id, GroupVersion::CURRENT));
        world.inflict(Fault::Kill(id));
        world.inflict(Fault::Restart(id, OnDisk::Kept));
        world.run_until_whole(WHOLE_WITHIN);
    }
}

/// Does whatever the spells have left undone.
pub(super) fn finish(world: &mut World) {
    if !world.is_finalised() {
        // A scrub may have put a server out since the group was last whole.
        world.run_until_whole(WHOLE_WITHIN);
        roll_forward(world);
        assert!(world.finalise(), "a whole group cannot be finalised");
        world.run_until_whole(WHOLE_WITHIN);
    }
    world.run_until(MARKED_WITHIN, |world| {
        let is_unmarked = |id: &ServerId| !world.is_marked_as_upgraded(*id);
        let id = world.servers().into_iter().find(is_unmarked)?;
        Some(format!("the previous release could start on server {id}"))
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Calls, DiskFault, Effect, Shape};

    #[test]
    fn finalising_waits_for_a_server_that_is_opening_its_log() {
        let shape = Shape {
            founded_on: GroupVersion::V3,
            ..Shape::calm(5, 1, 4)
        };
        let mut world = World::new(1, shape);
        world.run_until_whole(WHOLE_WITHIN);
        roll_forward(&mut world);
        let (id, failing) = (
            ServerId(4),
            DiskFault::of(Calls::Syncs, "log/", Effect::Fail(5)),
        );
        world.is_reporting = true;
        world.inflict(Fault::FailDisk(id, failing));
        world.run_until(WHOLE_WITHIN, |world| {
            (world.machines[&id].running()).map(|_| "it is still in service".into())
        });
        world.inflict(Fault::MendDisk(id));
        assert!(!world.finalise());

        finish(&mut world);
        assert!(world.is_finalised());
    }
}
