//! A vehicle that has missed an ack holds the only copy of a report that the group then gives up.

use std::time::Duration;

use directory::{Archive, LogId, ServerId};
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
    archiving_on(seed, 2)
}

fn archiving_on(seed: u64, servers_a_site: u16) -> World {
    let shape = Shape {
        are_alike: true,
        ..Shape::calm(3, servers_a_site, VEHICLES)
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

fn find_lost(world: &mut World, objects: &[String]) {
    world.lose_objects(objects);
    for vehicle in 0..VEHICLES {
        _ = world.answer_to(Request::Query(Query::Reports {
            session: world.session_of(vehicle),
            start: Start::From(0),
            limit: 10,
        }));
    }
    world.run_for(Duration::from_secs(10));
}

fn give_up(world: &mut World, objects: &[String]) {
    find_lost(world, objects);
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

/// Returns the logs of the holder's shard and of its parent, which has the report, and has found its object lost.
fn split_and_lose(seed: u64) -> (World, LogId, LogId) {
    let mut world = archiving_on(seed, 6);
    miss_an_ack(&mut world, HOLDER);
    let objects = archive_all(&mut world);
    let parent = LogId::Shard(world.shard_of(HOLDER));
    split(&mut world);
    world.run_until_whole(LIMIT);
    find_lost(&mut world, &objects);
    let child = LogId::Shard(world.shard_of(HOLDER));
    (world, child, parent)
}

/// Three of its holders, without which `spared` keeps its quorum.
fn most_of(world: &World, log: LogId, spared: LogId) -> Vec<ServerId> {
    let mut servers = world.holders(log);
    servers.sort_by_key(|it| [spared, LogId::Control].map(|log| world.holders(log).contains(it)));
    servers.truncate(3);
    servers
}

/// The command cannot end, since the child does not answer.
fn begin_to_give_up(world: &mut World) {
    world.command_at_each(Request::MarkHistoryLost);
    world.run_for(Duration::from_secs(20));
    world.expect_to_send_again(HOLDER);
}

fn wake_the_holder(world: &mut World, child: LogId) {
    world.run_until(LIMIT, |it| {
        it.leader_of(child).is_none().then(|| "no leader".into())
    });
    world.route_to(HOLDER, world.leader_of(child).unwrap());
    world.inflict(Fault::Offline(HOLDER, Duration::ZERO));
    world.inflict(Fault::Reboot(HOLDER));
    world.run_for(Duration::from_secs(40));
}

/// Bug 1344.
#[test]
fn a_child_that_was_down_asks_its_parent_before_it_vouches_for_a_held_report() {
    let (mut world, child, parent) = split_and_lose(5);
    let (down, paused) = (
        most_of(&world, child, parent),
        most_of(&world, parent, child),
    );
    down.iter().for_each(|it| world.inflict(Fault::Kill(*it)));
    begin_to_give_up(&mut world);
    paused
        .iter()
        .for_each(|it| world.inflict(Fault::Pause(*it)));
    for server in down {
        world.inflict(Fault::Restart(server, OnDisk::Kept));
    }

    wake_the_holder(&mut world, child);
    paused
        .iter()
        .for_each(|it| world.inflict(Fault::Resume(*it)));
    world.run_for(LIMIT);

    assert_eq!(world.readable(HOLDER), [2]);
}

/// Parts its voters from all the other servers, for [`LIMIT`].
fn cut_off(world: &mut World, parent: LogId, child: LogId) {
    let cut_off = most_of(world, parent, child);
    let mut others = world.servers();
    others.retain(|it| !cut_off.contains(it));
    world.inflict(Fault::Partition {
        from: cut_off,
        to: others,
        lasts: LIMIT,
        one_way: false,
        stalls: true,
    });
}

/// Bug 1344.
#[test]
fn a_leader_that_is_cut_off_from_its_parent_vouches_for_no_held_report() {
    for seed in 5..8 {
        let (mut world, child, parent) = split_and_lose(seed);
        cut_off(&mut world, parent, child);
        begin_to_give_up(&mut world);

        wake_the_holder(&mut world, child);
        world.run_for(LIMIT * 2);

        assert_eq!(world.readable(HOLDER), [2], "seed {seed}");
    }
}

#[test]
fn a_vehicle_that_has_reported_since_the_split_is_served_while_the_parent_is_cut_off() {
    let mut world = archiving_on(8, 6);
    let parent = LogId::Shard(world.shard_of(HOLDER));
    split(&mut world);
    world.run_until_whole(LIMIT);
    wake_all(&mut world);
    let child = LogId::Shard(world.shard_of(HOLDER));
    cut_off(&mut world, parent, child);
    world.run_for(Duration::from_secs(20));

    world.push_reports(HOLDER, 1);
    wake_the_holder(&mut world, child);

    assert_eq!(world.acked(HOLDER), 3);
}

/// As [`split_and_lose`], and the holder has also missed the ack of a report that the child has saved.
/// `None` if one of the two was urgent. That goes in a packet of its own, so the vehicle hears an ack between them.
fn hold_a_report_of_each(seed: u64) -> Option<(World, LogId, LogId)> {
    let (mut world, child, parent) = split_and_lose(seed);
    // It is backing off, so it must be online until its next retry has been saved.
    let (saved, began) = (world.acked(HOLDER) + 1, world.now());
    world.inflict(Fault::Offline(HOLDER, Duration::ZERO));
    world.push_reports(HOLDER, 1);
    while world.acked(HOLDER) < saved {
        assert!(world.now() < began + LIMIT, "it is unsaved");
        world.run_for(Duration::from_millis(1));
    }
    world.inflict(Fault::Offline(HOLDER, PARKED_FOR));
    (world.held_by(HOLDER) == 2).then_some((world, child, parent))
}

#[test]
fn a_cut_off_child_confirms_no_repeat_of_its_parents_report_though_it_has_a_later_one() {
    let (mut world, child, parent) = (9..20)
        .find_map(hold_a_report_of_each)
        .expect("on some seed neither is urgent");
    cut_off(&mut world, parent, child);
    begin_to_give_up(&mut world);

    world.route_to(HOLDER, world.leader_of(child).unwrap());
    world.inflict(Fault::Offline(HOLDER, Duration::ZERO));
    world.run_for(LIMIT * 3);

    assert!(world.readable(HOLDER).ends_with(&[3, 4]));
}
