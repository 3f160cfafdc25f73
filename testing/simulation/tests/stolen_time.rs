//! Servers whose hosts take their cores, a few milliseconds at a time. This was bug 715.

use std::time::Duration;

use directory::ServerId;
use server::Health;
use wrenfield_simulation::{Capacity, Fault, Shape, World};

/// Each reports once a second.
const VEHICLES: usize = 300;
const VICTIM: ServerId = ServerId(5);
/// The longest wait for a core. No round trip is late enough by that alone to be evidence.
const STEAL: Duration = Duration::from_millis(70);
/// This keeps a follower later than bulk may make it.
const HEAVY_STEAL: Duration = Duration::from_millis(250);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Five sites of two, with little to do.
fn reporting(flush_bytes: usize) -> World {
    reporting_on(1, flush_bytes)
}

fn reporting_on(seed: u64, flush_bytes: usize) -> World {
    let shape = Shape {
        periods_ms: &[1000],
        flush_bytes,
        log_file_bytes: 4 << 20,
        ..Shape::calm(5, 2, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(seconds(20));
    world.route_vehicles_home();
    (0..VEHICLES).for_each(|index| world.push_reports(index, 1));
    world.run_until_acked(seconds(10));
    let capacity = Capacity {
        packets_per_s: 2000,
        disk_bytes_per_s: 50 << 20,
    };
    for id in world.servers() {
        world.inflict(Fault::Limit(id, Some(capacity)));
    }
    world.is_reporting = true;
    world.run_for(seconds(10));
    world
}

fn out_of_routes(world: &World) -> Vec<ServerId> {
    Vec::from_iter((world.servers().into_iter()).filter(|&id| !world.is_healthy(id)))
}

/// Returns the worst second's p99.
fn only_these_stay_out(world: &mut World, servers: &[ServerId], span: Duration) -> Duration {
    let began = world.now();
    while world.now() < began + span {
        world.run_for(Duration::from_millis(100));
        assert_eq!(out_of_routes(world), servers, "{:?}", world.now() - began);
        assert!(servers.iter().all(|&id| world.logs_led_by(id) == 0));
    }
    world.p99_by_second(began).into_iter().max().unwrap()
}

fn has_backlog(index: usize) -> bool {
    index.is_multiple_of(3)
}

fn bring_backlogs(world: &mut World) {
    for index in (0..VEHICLES).filter(|it| has_backlog(*it)) {
        world.inflict(Fault::Backlog(index, 2000));
    }
}

/// How long that takes, and the other vehicles' worst second.
fn clear_backlogs(world: &mut World) -> (Duration, Duration) {
    let began = world.now();
    let took = world.run_until_acked(seconds(300));
    let waits = world.p99_by_second_of(|index| !has_backlog(index), began);
    println!("cleared in {took:.1?}: {waits:.0?}");
    (took, waits.into_iter().max().unwrap())
}

/// Its load is over twice what it is used to, which would be an excuse if its neighbours' were not too.
#[test]
fn a_starved_server_leaves_the_routes_and_the_lead_until_it_is_well_even_in_a_rush_hour() {
    // On the second, its vehicles' reports just missed their new leader's proposals. On the third it blamed its disk.
    for seed in [1, 22_001, 253_001] {
        starve_a_server(seed);
    }
}

fn starve_a_server(seed: u64) {
    for (steal, pace) in [(STEAL, 1), (HEAVY_STEAL, 4)] {
        let mut world = reporting_on(seed, 32 << 20);
        let calm = only_these_stay_out(&mut world, &[], seconds(5));
        world.inflict(Fault::Pace(pace));
        world.run_for(seconds(2));
        world.inflict(Fault::Steal(VICTIM, steal));
        let took = world.run_until(seconds(8), |world| {
            (world.health_of(VICTIM) != Some(Health::SlowCpu)).then(|| "it is in the routes".into())
        });
        world.run_for(seconds(3));

        let wait = only_these_stay_out(&mut world, &[VICTIM], seconds(45));
        println!("out after {took:?}, and then {wait:?} against {calm:?}");
        assert!(wait <= calm * 3 / 2, "{wait:?} against {calm:?}");

        world.inflict(Fault::Steal(VICTIM, Duration::ZERO));
        world.run_until(seconds(25), |world| {
            (world.logs_led_by(VICTIM) == 0).then(|| "it leads nothing".into())
        });
        only_these_stay_out(&mut world, &[], seconds(5));
    }
}

#[test]
fn nobody_leaves_a_group_that_is_starved_everywhere() {
    for pace in [1, 20] {
        let mut world = reporting(32 << 20);
        world.inflict(Fault::Pace(pace));
        for id in world.servers() {
            world.inflict(Fault::Steal(id, STEAL * (10 + u32::from(id.0)) / 40));
        }
        only_these_stay_out(&mut world, &[], seconds(12));
    }
}

#[test]
fn backlogs_do_not_wait_for_a_starved_follower_and_it_catches_up_afterwards() {
    for flush_bytes in [32 << 20, 256 << 10] {
        let [calm, starved] = [Duration::ZERO, HEAVY_STEAL].map(|steal| {
            let mut world = reporting(flush_bytes);
            world.inflict(Fault::Steal(VICTIM, steal));
            world.run_for(seconds(10));
            world.take_traffic();
            bring_backlogs(&mut world);
            let (took, wait) = clear_backlogs(&mut world);

            world.inflict(Fault::Steal(VICTIM, Duration::ZERO));
            world.run_until_whole(seconds(60));
            let sent: u64 = world.take_traffic().values().map(|it| it.bytes_sent).sum();
            (took, wait, sent)
        });
        println!("{starved:?} against {calm:?}");
        assert!(starved.0 <= calm.0 * 2, "{starved:?} against {calm:?}");
        assert!(starved.1 <= Duration::from_millis(500), "{starved:?}");
        assert!(starved.2 <= calm.2 * 3 / 2, "{starved:?} against {calm:?}");
    }
}

/// Its shards are then left with just three voters that are in step.
#[test]
fn a_site_can_be_lost_while_backlogs_leave_a_starved_follower_behind() {
    let mut world = reporting(256 << 10);
    world.inflict(Fault::Steal(VICTIM, HEAVY_STEAL));
    world.run_for(seconds(10));
    bring_backlogs(&mut world);
    world.run_for(seconds(3));
    for id in [7, 8] {
        world.inflict(Fault::CutPower(ServerId(id)));
    }
    // For the failover, and for routes to move.
    world.run_for(seconds(3));

    let (_, wait) = clear_backlogs(&mut world);

    assert!(wait <= seconds(1), "{wait:?}");
}

/// Bug 1981. The sibling has all of its site's vehicles.
#[test]
fn backlogs_do_not_swamp_a_dead_servers_sibling() {
    for seed in 9..=12 {
        let mut world = reporting_on(seed, 32 << 20);
        world.inflict(Fault::CutPower(VICTIM));
        world.run_for(seconds(10));
        bring_backlogs(&mut world);

        let (_, wait) = clear_backlogs(&mut world);

        assert!(wait <= Duration::from_millis(500), "seed {seed}: {wait:?}");
    }
}
