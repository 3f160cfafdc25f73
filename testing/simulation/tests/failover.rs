//! How long reports wait while a leader is replaced, and that leaders are not replaced for nothing.
//!
//! Times are simulated. A wait runs from when a report falls due until a server sends its ack.

use std::time::Duration;

use directory::ServerId;
use wrenfield_simulation::{Fault, Shape, World};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

const SEEDS: u64 = 8;

/// Like `workloads/outages.toml`, with the fault to come at a different point of a tick for each seed.
fn running(seed: u64, shape: Shape) -> World {
    let vehicles = shape.vehicles;
    let mut world = World::new(
        seed,
        Shape {
            converge: ms(200),
            ..shape
        },
    );
    world.run_until_whole(ms(20_000));
    // Every vehicle gets its key, and learns how long an ack takes.
    for _ in 0..10 {
        (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
        world.run_until_acked(ms(10_000));
    }
    world.is_reporting = true;
    world.run_for(ms(3000 + seed * 100 / SEEDS));
    world
}

/// The p99 wait of reports due in the second after something befalls the leader of vehicle 0's shard.
fn p99_wait(befall: impl Fn(&mut World, ServerId)) -> Duration {
    let waits = (0..SEEDS).flat_map(|seed| {
        let mut world = running(
            seed,
            Shape {
                delay_a_site: ms(4),
                ..Shape::calm(5, 3, 120)
            },
        );
        let (leader, began) = (world.initial_voters_of(0)[0], world.now());
        befall(&mut world, leader);
        for _ in 0..20 {
            world.push_reports(0, 1);
            world.run_for(ms(50));
        }
        world.run_until_acked(ms(10_000));
        world.waits_of_reports_due(began..began + ms(1000))
    });
    let mut waits = Vec::from_iter(waits);
    waits.sort_unstable();
    let [p99, most] = [99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("p99 {p99:?}, most {most:?}");
    p99
}

#[test]
fn a_planned_stop_is_hardly_felt() {
    assert!(p99_wait(|world, leader| world.inflict(Fault::Terminate(leader))) <= ms(200));
}

#[test]
fn a_crash_is_acted_on_as_soon_as_its_connections_close() {
    assert!(p99_wait(|world, leader| world.inflict(Fault::Kill(leader))) <= ms(500));
}

#[test]
fn a_silent_leader_is_replaced_within_three_quarters_of_a_second() {
    assert!(p99_wait(|world, leader| world.inflict(Fault::Pause(leader))) <= ms(750));
}

fn cut_off_site_of(world: &mut World, server: ServerId, one_way: bool) {
    let site_of = |id: &ServerId| world.directory().layout.members[id].site;
    let (from, to) = world
        .servers()
        .into_iter()
        .partition(|id| site_of(id) == site_of(&server));
    world.inflict(Fault::Partition {
        from,
        to,
        lasts: ms(15_000),
        one_way,
        stalls: true,
    });
}

#[test]
fn routes_soon_leave_a_site_that_is_cut_off() {
    assert!(p99_wait(|world, leader| cut_off_site_of(world, leader, false)) <= ms(1500));
}

#[test]
fn routes_also_leave_a_site_that_hears_its_peers_but_is_not_heard() {
    assert!(p99_wait(|world, leader| cut_off_site_of(world, leader, true)) <= ms(3000));
}

#[test]
fn a_report_that_was_forwarded_to_a_leader_as_it_failed_is_saved_with_no_retry_by_its_vehicle() {
    for fail in [Fault::Terminate, Fault::Kill, Fault::CutPower] {
        let mut world = World::new(1, Shape::calm(5, 3, 40));
        world.run_until_whole(ms(20_000));
        (0..40).for_each(|vehicle| world.push_reports(vehicle, 1));
        world.run_until_acked(ms(5000));
        let leader = world.initial_voters_of(0)[0];
        let others =
            Vec::from_iter((0..40).filter(|&vehicle| world.route_of(vehicle) != Some(leader)));

        world.inflict(fail(leader));
        for &vehicle in &others {
            world.push_reports(vehicle, 1);
            world.inflict(Fault::Offline(vehicle, ms(60_000)));
        }
        world.run_for(ms(1500));

        // A report that reaches a leader twice may be acknowledged as a repeat.
        assert!(
            others.iter().all(|&vehicle| world.acked(vehicle) == 2),
            "after {:?}",
            fail(leader)
        );
    }
}

#[test]
fn distant_sites_hold_no_needless_election_and_stay_in_the_routes() {
    let mut world = running(
        0,
        Shape {
            delay_a_site: ms(100),
            longest_sync_ms: 60,
            ..Shape::calm(5, 2, 20)
        },
    );
    let elections = world.elections();

    for _ in 0..1200 {
        world.run_for(ms(50));
        assert!(world.servers().into_iter().all(|id| world.is_healthy(id)));
    }

    assert_eq!(world.elections(), elections);
}

/// Every second one server stalls for 100 to 500 ms.
#[test]
fn busy_machines_soon_stop_holding_elections() {
    let mut world = running(0, Shape::calm(5, 1, 20));
    let stall_for_a_minute = |world: &mut World| {
        let before = world.elections();
        for nth in 0..60 {
            let (id, lasts) = (ServerId(1 + nth % 5), ms(100 + u64::from(nth) * 67 % 400));
            world.inflict(Fault::Pause(id));
            world.run_for(lasts);
            world.inflict(Fault::Resume(id));
            world.run_for(ms(1000) - lasts);
        }
        world.elections() - before
    };

    let elections = [(); 3].map(|()| stall_for_a_minute(&mut world));

    println!("{elections:?}");
    assert!(elections[1] + elections[2] <= 2, "{elections:?}");
}

#[test]
fn a_connection_that_closes_by_itself_deposes_nobody() {
    let mut world = running(0, Shape::calm(5, 1, 20));
    let (elections, [leader, followers @ ..]) = (world.elections(), world.initial_voters_of(0));

    for follower in followers {
        world.inflict(Fault::Reset(leader, follower));
        world.run_for(ms(500));
    }

    assert_eq!(world.elections(), elections);
}
