//! A group stops serving once its store says that a restored one has taken its place, and only then.

use std::time::Duration;

use directory::{Archive, GroupVersion, RestoredAs, ServerId};
use storage::restore::note::{self, Note};
use wrenfield_simulation::{Fault, OnDisk, Shape, StoreFault, World};

const TIMEOUT: Duration = Duration::from_secs(90);
const VEHICLES: usize = 12;

fn archiving(shape: Shape, archive: Archive) -> World {
    let mut world = World::new(1, shape);
    world.run_until_whole(TIMEOUT);
    world.set_archive(archive);
    report(&mut world);
    world.run_until_acked(TIMEOUT);
    world.run_for(Duration::from_secs(10));
    world
}

fn lake() -> Archive {
    Archive::new("lake".into(), 3600)
}

fn report(world: &mut World) {
    (0..VEHICLES).for_each(|it| world.push_reports(it, 1));
}

/// Nothing may be acknowledged from `notice` after the note is left, until it is deleted.
fn assert_stops_while_noted(world: &mut World, notice: Duration) {
    let (store, group) = (world.store_at("lake"), world.directory().group);
    note::leave(&store, group, &world.sign(RestoredAs { group: 7 })).unwrap();
    world.run_for(notice);
    report(world);
    world.run_for(TIMEOUT);
    assert!((0..VEHICLES).all(|it| world.acked(it) == 1));

    store.delete(&RestoredAs::path(group)).unwrap();
    world.run_until_acked(5 * TIMEOUT);
}

#[test]
fn a_group_that_wakes_after_its_restore_acknowledges_nothing_even_before_it_is_finalised() {
    for founded_on in [GroupVersion::CURRENT, GroupVersion::V3] {
        let shape = Shape {
            founded_on,
            ..Shape::calm(5, 1, VEHICLES)
        };
        let (mut world, frozen) = (archiving(shape, lake()), Duration::from_secs(12));
        for id in world.servers() {
            world.inflict(Fault::Pause(id));
            world.inflict_after(frozen, Fault::Resume(id));
        }
        assert_stops_while_noted(&mut world, frozen);
    }
}

/// Four servers are killed, and return after 20 s. The fifth keeps the group's time, so they see no blackout.
fn lose_the_quorum(world: &mut World, is_fifth_frozen: bool) -> Duration {
    let away = Duration::from_secs(20);
    for id in (1..=4).map(ServerId) {
        world.inflict(Fault::Kill(id));
        world.inflict_after(away, Fault::Restart(id, OnDisk::Kept));
    }
    if is_fifth_frozen {
        world.inflict(Fault::Pause(ServerId(5)));
        world.inflict_after(away, Fault::Resume(ServerId(5)));
    }
    away
}

#[test]
fn servers_that_restart_after_their_restore_wait_for_a_store_that_is_down() {
    let mut world = archiving(Shape::calm(5, 1, VEHICLES), lake());
    let away = lose_the_quorum(&mut world, true);
    world.inflict_after(away / 2, Fault::Store(StoreFault::Down, 3 * away));
    assert_stops_while_noted(&mut world, away);
}

#[test]
fn a_shard_that_regains_its_quorum_goes_on_while_the_store_is_down() {
    let mut world = archiving(Shape::calm(5, 1, VEHICLES), lake());
    world.inflict(Fault::Store(StoreFault::Down, 10 * TIMEOUT));
    for id in (1..=3).map(ServerId) {
        world.inflict(Fault::Kill(id));
        world.inflict_after(Duration::from_secs(20), Fault::Restart(id, OnDisk::Kept));
    }
    report(&mut world);
    world.run_until_acked(TIMEOUT);
}

#[test]
fn a_region_with_no_store_stops_with_the_rest_of_its_group() {
    let shape = Shape {
        servers_in_sites: [2, 2, 1, 1, 2, 2].into(),
        regions: &["eu", "eu", "eu", "us", "us", "us"],
        ..Shape::calm(0, 0, VEHICLES)
    };
    let eu = directory::Region(Some("eu".into()));
    let mut world = archiving(shape, Archive::with_store(None, &eu, "lake".into()));
    assert_stops_while_noted(&mut world, Duration::from_secs(65));
}

#[test]
fn a_replaced_roots_note_stops_a_group_if_the_store_had_yet_to_hear_of_the_roll() {
    let mut world = archiving(Shape::calm(5, 1, VEHICLES), lake());
    let (store, group) = (world.store_at("lake"), world.directory().group);
    let by_the_old_root = world.sign(RestoredAs { group: 7 });
    world.inflict(Fault::Store(StoreFault::Down, TIMEOUT));
    world.roll_root();
    note::leave(&store, group, &by_the_old_root).unwrap();
    world.run_for(2 * TIMEOUT);
    report(&mut world);
    world.run_for(TIMEOUT);
    assert!((0..VEHICLES).all(|it| world.acked(it) == 1));

    store.delete(&RestoredAs::path(group)).unwrap();
    world.run_until_acked(5 * TIMEOUT);
}

#[test]
fn a_thief_of_a_replaced_root_cannot_stop_a_group_once_the_store_has_heard_of_the_roll() {
    let mut world = archiving(Shape::calm(5, 1, VEHICLES), lake());
    let (store, group) = (world.store_at("lake"), world.directory().group);
    let by_the_old_root = world.sign(RestoredAs { group: 7 });
    world.inflict(Fault::Store(StoreFault::Down, TIMEOUT));
    world.roll_root();
    world.run_for(2 * TIMEOUT);
    for path in [note::root_path(group, 1), note::settled_path(group, 1)] {
        assert!(store.size(&path).unwrap().is_some(), "{path}");
        store.delete(&path).unwrap();
    }
    note::leave(&store, group, &by_the_old_root).unwrap();
    for _ in 0..2 {
        world.run_for(TIMEOUT);
        report(&mut world);
        world.run_until_acked(TIMEOUT);
        lose_the_quorum(&mut world, false);
    }
}
