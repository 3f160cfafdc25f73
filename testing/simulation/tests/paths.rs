//! How long vehicles wait beside a dead server or site while routes still lead there, and what their copies cost.
//!
//! Times are simulated. A wait runs from when a report falls due until its vehicle has the ack, over a radio of 40 to 60 ms.
//! So small a fleet has the longest and least even batch intervals. With retries alone, these waits are 900 and 1,500 ms.

use std::{ops::Range, time::Duration};

use directory::{ServerId, SiteId};
use vehicle::{Paths, Ports};
use wrenfield_simulation::{Fault, Shape, World};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

const VEHICLES: usize = 800;

/// The rest keep 0.3.0's timing.
fn is_new(vehicle: usize) -> bool {
    !vehicle.is_multiple_of(5)
}

/// Five sites of three servers, 8 to 32 ms apart, whose routes take 10 s to move.
fn running(addresses: u8) -> World {
    let shape = Shape {
        converge: ms(10_000),
        delay_a_site: ms(4),
        periods_ms: &[3000, 1000, 5000, 3000],
        ..Shape::calm(5, 3, VEHICLES)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(ms(20_000));
    world.route_vehicles_home();
    for vehicle in (0..VEHICLES).filter(|it| is_new(*it)) {
        world.set_paths(vehicle, Paths::new(addresses, Ports::Several));
    }
    (world.is_reporting, world.is_reading) = (true, false);
    world.run_for(ms(30_000));
    world
}

fn servers_of(world: &World, sites: Range<u8>) -> Vec<ServerId> {
    let is_there = |id: &ServerId| {
        let site = world.directory().layout.members[id].site;
        sites.clone().any(|it| SiteId(it.into()) == site)
    };
    world.servers().into_iter().filter(is_there).collect()
}

/// Of the new vehicles whose routes led to the `dead`: the wait that `percent` of their reports are within, from when leaders
/// have been replaced until routes move.
fn victims_wait(world: &mut World, dead: &[ServerId], percent: usize) -> Duration {
    let is_victim = |it| world.route_of(it).is_some_and(|it| dead.contains(&it));
    let (victims, began) = (Vec::from_iter((0..VEHICLES).map(is_victim)), world.now());
    (dead.iter()).for_each(|it| world.inflict(Fault::CutPower(*it)));
    world.run_for(ms(10_000));
    world.run_until_acked(ms(10_000));

    let [new, old] = [true, false].map(|new| {
        let waits = world.waits_at_vehicles(began + ms(1000)..began + ms(9000));
        let waits = waits.filter(|(vehicle, _)| victims[*vehicle] && is_new(*vehicle) == new);
        let mut waits = Vec::from_iter(waits.map(|(_, wait)| wait));
        waits.sort_unstable();
        waits[waits.len() * percent / 100]
    });
    println!("{new:?}, and {old:?} with 0.3.0's timing");
    assert!(old > ms(3000), "routes did not lead to the dead");
    new
}

#[test]
fn a_dark_site_costs_its_vehicles_one_late_ack() {
    let mut world = running(4);
    let dead = servers_of(&world, 1..2);
    assert!(victims_wait(&mut world, &dead, 99) <= ms(400));

    world.run_for(ms(32_000));
    let (all, away) = world.datagrams_sent();
    world.run_for(ms(10_000));
    let (all_later, away_later) = world.datagrams_sent();
    assert!(
        away_later - away <= (all_later - all) / 20,
        "they have not come home"
    );
}

#[test]
fn two_dark_sites_cost_no_more() {
    let mut world = running(4);
    let dead = servers_of(&world, 1..3);
    assert!(victims_wait(&mut world, &dead, 99) <= ms(400));
}

/// Bug 4008. Firmware of release 0.4.0 leaves a path only for silence, so it must hear no refusal.
#[test]
fn a_site_that_is_cut_off_is_as_silent_as_a_dark_one() {
    let mut world = running(4);
    let from = servers_of(&world, 1..2);
    let to = Vec::from_iter(world.servers().into_iter().filter(|it| !from.contains(it)));
    world.inflict(Fault::Partition {
        from,
        to,
        lasts: ms(10_000),
        one_way: false,
        stalls: true,
    });
    world.run_for(ms(2000));
    let began = world.now();
    world.retry_times_ms.clear();
    world.run_for(ms(7000));
    assert_eq!(world.retry_times_ms, [].into());

    world.run_until_acked(ms(20_000));
    let waits = world.waits_at_vehicles(began..began + ms(7000));
    let longest = waits.filter(|it| is_new(it.0)).map(|it| it.1).max();
    assert!(longest.is_some_and(|it| it <= ms(1000)), "{longest:?}");
}

/// One in nine has two more ports that lead there too.
#[test]
fn with_one_address_other_ports_step_round_a_dead_server() {
    let mut world = running(1);
    let dead = servers_of(&world, 1..2)[0];
    assert!(victims_wait(&mut world, &[dead], 90) <= ms(350));
}

#[test]
fn a_fleet_sends_few_copies_in_calm_and_does_not_go_on_copying_while_every_disk_is_slow() {
    let mut world = running(4);
    let packets_a_report = |world: &mut World, span| {
        let (began, (before, _)) = (world.now(), world.datagrams_sent());
        world.run_for(span);
        let (ended, (after, _)) = (world.now(), world.datagrams_sent());
        world.run_until_acked(ms(10_000));
        (after - before) as f64 / world.waits_at_vehicles(began..ended).count() as f64
    };
    let calm = packets_a_report(&mut world, ms(30_000));
    for server in world.servers() {
        world.inflict(Fault::SlowDisk(server, ms(200)));
    }
    let [first, later] = [8000, 20_000].map(|it| packets_a_report(&mut world, ms(it)));

    println!("{calm:.3} in calm, {first:.2} for 8 s, and then {later:.2}");
    assert!(calm <= 1.04 && first <= 2.0 && later <= 1.1);
}
