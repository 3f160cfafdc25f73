//! A vehicle that has missed an ack holds the only copy of a report that the group then gives up.

use std::time::Duration;

use directory::{Archive, LogId};
use server::{Query, Request, Start};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

/// All of either's reports are equal, so the checks know them under any number.
const HOLDER: usize = 4;
const OTHER: usize = 5;
const VEHICLES: usize = 6;

const LIMIT: Duration = Duration::from_secs(120);
const PARKED_FOR: Duration = Duration::from_secs(3600);

/// Every vehicle has had one report acknowledged.
fn archiving(seed: u64) -> World {
    let shape = Shape {
        are_alike: true,
        ..Shape::calm(3, 2, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(LIMIT);
    world.set_archive(Archive::new("first".into(), 3));
    (0..VEHICLES).for_each(|it| world.push_reports(it, 1));
    world.run_until_acked(LIMIT);
    world
}

fn miss_an_ack(world: &mut World, vehicle: usize) {
    let saved = world.acked(vehicle) + 1;
    world.push_reports(vehicle, 1);
    world.inflict(Fault::Offline(vehicle, PARKED_FOR));
    world.run_until(LIMIT, |it| {
        (it.acked(vehicle) < saved).then(|| "it is unsaved".into())
    });
}

/// Returns the objects.
fn archive_all(world: &mut World) -> Vec<String> {
    let saved: u64 = (0..VEHICLES).map(|it| world.acked(it)).sum();
    world.run_until(LIMIT * 4, |world| {
        let is_local = (world.servers().into_iter()).any(|it| !world.pieces_on(it).is_empty());
        (is_local || world.reports_in_archive() != saved as usize).then(|| "some are local".into())
    });
    let names = world.names_in_archive().into_iter();
    names.filter(|it| it.ends_with(".parquet")).collect()
}

fn give_up(world: &mut World, objects: &[String]) {
    world.lose_objects(objects);
    for vehicle in 0..VEHICLES {
        _ = world.answer_to(Request::Query(Query::Reports {
            session: world.session_of(vehicle),
            start: Start::From(0),
            limit: 10,
        }));
    }
    world.run_for(Duration::from_secs(10));
    world.command(Request::MarkHistoryLost);
    world.run_until_commands_are_done();
}

fn wake_all(world: &mut World) {
    for vehicle in 0..VEHICLES {
        world.inflict(Fault::Offline(vehicle, Duration::ZERO));
        world.push_reports(vehicle, 1);
    }
    world.run_until_acked(LIMIT);
}

fn split(world: &mut World) {
    world.split(world.shard_of(HOLDER));
    world.run_until_commands_are_done();
}

fn hold_a_report_that_is_given_up(seed: u64, before: fn(&mut World), after: fn(&mut World)) {
    let mut world = archiving(seed);
    miss_an_ack(&mut world, HOLDER);
    let objects = archive_all(&mut world);
    before(&mut world);
    give_up(&mut world, &objects);
    after(&mut world);

    world.expect_to_send_again(HOLDER);
    wake_all(&mut world);

    assert!(!world.has_yet_to_hear_of_a_loss(HOLDER));
    assert_eq!(world.readable(HOLDER), [2, 3]);
    assert_eq!(world.readable(OTHER), [1]);

    // Followers work the new hash out as they flush.
    world.run_for(Duration::from_secs(20));
    restart_all(&mut world);
    wake_all(&mut world);
    assert_eq!(world.readable(HOLDER), [2, 3, 4]);
}

fn restart_all(world: &mut World) {
    for server in world.servers() {
        world.inflict(Fault::Restart(server, OnDisk::Kept));
    }
    let log = LogId::Shard(world.shard_of(HOLDER));
    world.run_until(LIMIT, |it| {
        it.leader_of(log).is_none().then(|| "no leader".into())
    });
}

#[test]
fn a_held_report_that_is_given_up_is_saved_again_under_the_same_ticket() {
    hold_a_report_that_is_given_up(1, |_| {}, |_| {});
}

#[test]
fn a_held_report_that_is_given_up_is_saved_again_after_restarts_and_a_split() {
    hold_a_report_that_is_given_up(
        2,
        |_| {},
        |world| {
            world.inflict(Fault::Reboot(HOLDER));
            split(world);
            restart_all(world);
        },
    );
}

#[test]
fn a_held_report_that_a_grandparent_gives_up_is_saved_again() {
    hold_a_report_that_is_given_up(3, |world| (0..2).for_each(|_| split(world)), |_| {});
}

#[test]
fn a_held_report_from_after_the_loss_is_saved_only_once() {
    let mut world = archiving(4);
    let objects = archive_all(&mut world);
    miss_an_ack(&mut world, HOLDER);
    archive_all(&mut world);
    give_up(&mut world, &objects);

    wake_all(&mut world);

    assert_eq!(world.readable(HOLDER), [1, 2]);
}
