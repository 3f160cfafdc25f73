//! A vehicle tells a group that has lost what it acknowledged.

use wrenfield_vehicle::Extra;

use crate::world::{HOUR, Link, World, secs};

/// For each renumbering, whether the vehicle puts it down to the group.
fn blames_the_group(world: &World) -> Vec<bool> {
    let renumberings = world.acks().filter_map(|it| it.renumbered);
    renumberings.map(|it| it.is_group_behind()).collect()
}

#[test]
fn a_group_that_is_behind_is_told_once_over_a_bad_link_whatever_else_the_vehicle_has_to_say() {
    for seed in 0..40 {
        let mut world = World::connected(seed, HOUR);
        let (kind, value) = (64, b"ready");
        world.vehicle.set_extras([Extra { kind, value }]).unwrap();
        world.report_every(secs(1), 1);
        let snapshot = world.group.session.clone();
        world.report_every(secs(1), 2);

        (world.group.session, world.link) = (snapshot, Link::AWFUL);
        match seed % 3 {
            0 => world.reboot(),
            1 => world.vehicle.declare(5),
            _ => {}
        }
        world.push(10);
        world.drain();

        assert_eq!(world.group.alarms, [(1, 3)], "seed {seed}");
        assert_eq!(blames_the_group(&world), [true], "seed {seed}");
    }
}

#[test]
fn a_group_that_has_as_many_reports_but_other_ones_is_told_too() {
    let mut world = World::connected(1, HOUR);
    let earlier = world.group.session.clone();
    world.report_every(secs(1), 2);
    let later = std::mem::replace(&mut world.group.session, earlier);
    world.report_every(secs(5), 2);

    world.group.session = later;
    world.reboot();
    world.report_every(secs(5), 1);

    assert_eq!(world.group.alarms, [(0, 2), (2, 2)]);
    assert_eq!(blames_the_group(&world), [true, true]);
}

#[test]
fn a_vehicle_whose_own_storage_went_back_raises_no_alarm() {
    let mut world = World::connected(1, HOUR);
    world.report_every(secs(1), 2);
    let old_disk = world.vehicle.outbox().clone();
    world.report_every(secs(1), 1);

    world.reboot_with(old_disk);
    world.report_every(secs(5), 1);

    assert_eq!(world.group.alarms, []);
    assert_eq!(blames_the_group(&world), [false]);
}
