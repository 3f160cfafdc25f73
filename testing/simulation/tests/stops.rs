//! A server that is told to stop serves until its vehicles have gone. This was bug 3020.

use std::time::Duration;

use directory::ServerId;
use wrenfield_simulation::{Fault, Shape, World};

const VEHICLES: usize = 150;
/// It leads a shard.
const STOPPED: ServerId = ServerId(1);

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn reporting(converge: Duration) -> World {
    let shape = Shape {
        converge,
        delay_a_site: ms(4),
        periods_ms: &[250],
        ..Shape::calm(5, 3, VEHICLES)
    };
    let mut world = World::new(1, shape);
    world.is_reading = false;
    world.run_until_whole(ms(20_000));
    world.route_vehicles_home();
    (0..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(ms(10_000));
    world.is_reporting = true;
    world.run_for(ms(5000));
    world
}

fn time_to_stop(world: &mut World, servers: &[ServerId]) -> Duration {
    (servers.iter()).for_each(|&id| world.inflict(Fault::Terminate(id)));
    world.run_until(ms(60_000), |world| {
        let running = servers.iter().find(|&&id| world.health_of(id).is_some());
        running.map(|id| format!("{id} still runs"))
    })
}

#[test]
fn a_stop_is_hardly_felt_though_routes_take_ten_seconds() {
    let mut world = reporting(ms(10_000));
    let (began, elections, led) = (world.now(), world.elections(), world.logs_led_by(STOPPED));

    let took = time_to_stop(&mut world, &[STOPPED]);
    world.run_for(ms(10_000));

    let worst = world.p99_by_second(began).into_iter().max().unwrap();
    println!("it took {took:?}, and the worst second was {worst:?}");
    assert!(worst <= ms(250), "{worst:?}");
    assert!((ms(10_000)..ms(13_000)).contains(&took), "{took:?}");
    assert_eq!(world.elections() - elections, led as u64, "it led again");
}

#[test]
fn a_stop_ends_at_its_limit_if_routes_never_leave() {
    let took = time_to_stop(&mut reporting(ms(600_000)), &[STOPPED]);
    assert!((ms(29_000)..ms(31_000)).contains(&took), "{took:?}");
}

#[test]
fn a_server_with_no_vehicles_stops_promptly_even_in_a_flood_of_junk() {
    let mut world = reporting(ms(10_000));
    world.is_reporting = false;
    world.run_until_acked(ms(10_000));

    world.inflict(Fault::Terminate(STOPPED));
    for _ in 0..18 {
        world.flood(STOPPED, 20);
        world.run_for(ms(100));
    }

    assert_eq!(world.health_of(STOPPED), None);
}

#[test]
fn a_whole_group_with_no_vehicles_stops_promptly_though_nobody_can_take_its_leads() {
    let mut world = reporting(ms(10_000));
    world.is_reporting = false;
    world.run_until_acked(ms(10_000));
    let all = world.servers();
    let took = time_to_stop(&mut world, &all);
    assert!(took <= ms(3500), "{took:?}");
}
