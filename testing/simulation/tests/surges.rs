//! Overloads in which retries could multiply the work, and so outlast their causes.

use std::time::Duration;

use directory::{LogId, ServerId};
use server::{Dropped, Resource};
use wrenfield_simulation::{Fault, Shape, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// All its vehicles are in one shard, and have shaken hands with a server that does not lead it. Gives that and the leader.
fn received_afar(vehicles: usize) -> (World, ServerId, ServerId) {
    let shape = Shape {
        periods_ms: &[1000],
        are_alike: true,
        log_file_bytes: 4 << 20,
        ..Shape::calm(5, 1, vehicles)
    };
    let mut world = World::arranged(1, shape, |_, roots| roots.fill(roots[0]));
    world.is_reading = false;
    world.run_until_whole(seconds(20));
    world.run_for(seconds(5));
    let leader = world.leader_of(LogId::Shard(world.shard_of(0))).unwrap();
    let receiver = *world.servers().iter().find(|it| **it != leader).unwrap();
    for index in 0..vehicles {
        world.route_to(index, receiver);
        world.push_reports(index, 1);
    }
    world.run_until_acked(seconds(20));
    (world, receiver, leader)
}

/// Bug 3035. The link's queue used to grow until every verdict was for a packet that had been forgotten.
#[test]
fn a_link_to_the_leader_that_carries_half_of_the_reports_costs_only_the_excess() {
    let (mut world, receiver, leader) = received_afar(8_000);
    let saved_in = |world: &mut World, span_s| {
        let before = world.count(|it| it.reports_saved);
        world.run_for(seconds(span_s));
        (world.count(|it| it.reports_saved) - before) / span_s
    };
    world.is_reporting = true;
    world.run_for(seconds(2));
    world.take_traffic();
    let usual = saved_in(&mut world, 2);
    let bytes_per_s = world.take_traffic()[&receiver].bytes_sent as u32 / 2;

    world.inflict(Fault::NarrowConnection(
        receiver,
        leader,
        Some(bytes_per_s / 2),
    ));
    let rates = [(); 5].map(|()| saved_in(&mut world, 4));
    let limited_by = world
        .status()
        .servers
        .get(&receiver)
        .map(|it| it.limited_by);
    world.inflict(Fault::NarrowConnection(receiver, leader, None));
    let normal_from = world.now() + seconds(10);
    world.run_for(seconds(12));

    let forgotten = world.count(|it| it.dropped.get(&Dropped::Unanswered).copied().unwrap_or(0));
    let waits = world.p99_by_second(normal_from);
    println!("of {usual} a second, saved {rates:?} and forgot {forgotten}; then waited {waits:?}");
    assert!(rates.iter().all(|it| *it >= usual * 2 / 5), "{rates:?}");
    assert_eq!(forgotten, 0);
    assert_eq!(limited_by, Some(Some(Resource::Replication)));
    assert!(waits.iter().all(|it| it.as_millis() <= 300), "{waits:?}");
    world.is_reporting = false;
    world.run_until_acked(seconds(1));
}

/// Each repeat used to get curve work and a welcome of its own.
#[test]
fn a_hello_that_is_repeated_while_commits_are_slow_is_worked_on_once() {
    const VEHICLES: usize = 100;
    let (mut world, ..) = received_afar(VEHICLES);
    world.is_reporting = true;
    for id in world.servers() {
        world.inflict(Fault::SlowDisk(id, Duration::from_millis(600)));
    }
    world.run_for(seconds(5));
    let so_far = |world: &World| (world.hellos_sent(), world.count(|it| it.handshakes));
    let before = so_far(&world);

    (0..VEHICLES / 2).for_each(|index| world.inflict(Fault::Reboot(index)));
    world.run_for(seconds(10));

    let after = so_far(&world);
    let (hellos, welcomes) = (after.0 - before.0, after.1 - before.1);
    // A repeat may still cross its welcome on the radio.
    assert!(
        hellos >= 100 && (50..=65).contains(&welcomes),
        "{hellos} hellos got {welcomes} welcomes"
    );
}
