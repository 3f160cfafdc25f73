//! Servers that are slow but not dead. Times here are simulated, so they are the same on any machine.

use std::{collections::BTreeSet, time::Duration};

use directory::{ServerId, SiteId};
use server::{Health, Slowness};
use wrenfield_simulation::{Fault, Shape, SlowNet, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

const LATE: SlowNet = SlowNet {
    delay: ms(300),
    bytes_per_s: None,
    loss: 0.0,
};
const LOSSY: SlowNet = SlowNet {
    delay: Duration::ZERO,
    bytes_per_s: None,
    loss: 0.2,
};
/// It leads a shard and not the control group, in a site at one end of the row.
const VICTIM: ServerId = ServerId(1);

/// Five sites of three, with about 300 reports a second.
fn running() -> World {
    running_as(Shape::calm(5, 3, 150))
}

fn running_as(shape: Shape) -> World {
    running_from(1, shape)
}

fn running_from(seed: u64, shape: Shape) -> World {
    let vehicles = shape.vehicles;
    let mut world = World::new(seed, shape);
    world.run_until_whole(seconds(20));
    // A first report waits for a handshake too.
    (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(seconds(5));
    world.is_reporting = true;
    world.run_for(seconds(15));
    world
}

fn out_of_routes(world: &World) -> Vec<ServerId> {
    world
        .servers()
        .into_iter()
        .filter(|&id| world.health_of(id) != Some(Health::Healthy))
        .collect()
}

/// Runs for `span`, and holds the world to `check` ten times a second.
fn throughout(world: &mut World, span: Duration, mut check: impl FnMut(&World)) {
    let until = world.now() + span;
    while world.now() < until {
        world.run_for(ms(100));
        check(world);
    }
}

/// `servers` leave within 3 s, stay out for as long as the fault lasts, cost nothing meanwhile, and return.
fn are_routed_round(
    mut world: World,
    servers: &[ServerId],
    why: Health,
    fault: impl Fn(ServerId, bool) -> Fault,
) {
    servers
        .iter()
        .for_each(|&id| world.inflict(fault(id, true)));
    world.run_for(seconds(3));
    let settled = world.now() + seconds(2);
    throughout(&mut world, seconds(45), |world| {
        assert_eq!(out_of_routes(world), servers, "at {:?}", world.now());
        for &id in servers {
            assert_eq!(world.health_of(id), Some(why));
            assert!(
                world.now() < settled || world.logs_led_by(id) == 0,
                "{id} leads at {:?}",
                world.now()
            );
        }
    });
    let waits = world.p99_by_second(settled);
    assert!(waits.iter().all(|&p99| p99 <= ms(250)), "{waits:?}");

    servers
        .iter()
        .for_each(|&id| world.inflict(fault(id, false)));
    world.run_until(seconds(30), |world| {
        let is_back = |&id: &ServerId| world.is_healthy(id) && world.logs_led_by(id) > 0;
        servers
            .iter()
            .find(|id| !is_back(id))
            .map(|id| format!("server {id} is not back"))
    });
    throughout(&mut world, seconds(10), |world| {
        assert_eq!(out_of_routes(world), [])
    });
    world.run_until_acked(seconds(5));
    world.audit();
}

fn network(slow: SlowNet) -> impl Fn(ServerId, bool) -> Fault {
    move |id, is_on| Fault::SlowNet(id, if is_on { slow } else { SlowNet::default() })
}

#[test]
fn a_server_that_sends_late_is_routed_round() {
    are_routed_round(running(), &[VICTIM], Health::SlowNetwork, network(LATE));
}

/// On about a third of seeds it sends bursts while its round trips are late.
#[test]
fn a_stall_as_its_link_turns_slow_does_not_leave_the_blame_on_its_cpu() {
    for seed in [1, 2, 5, 9, 26, 30] {
        let mut world = running_from(seed, Shape::calm(5, 3, 150));
        world.inflict(Fault::SlowNet(VICTIM, LATE));
        world.inflict(Fault::SlowCpu(VICTIM, ms(200)));
        world.run_for(seconds(3));
        assert_eq!(world.health_of(VICTIM), Some(Health::SlowCpu), "{seed}");

        world.inflict(Fault::SlowCpu(VICTIM, Duration::ZERO));
        world.run_for(seconds(4));
        assert_eq!(world.health_of(VICTIM), Some(Health::SlowNetwork), "{seed}");
    }
}

#[test]
fn a_server_that_has_its_cpu_back_does_not_blame_its_link_while_it_waits_to_return() {
    let mut world = running();
    world.inflict(Fault::SlowCpu(VICTIM, ms(200)));
    world.run_for(seconds(10));
    world.inflict(Fault::SlowCpu(VICTIM, Duration::ZERO));
    throughout(&mut world, seconds(20), |world| {
        assert_ne!(world.health_of(VICTIM), Some(Health::SlowNetwork))
    });
}

#[test]
fn a_server_that_loses_packets_is_routed_round() {
    are_routed_round(running(), &[VICTIM], Health::SlowNetwork, network(LOSSY));
}

/// Out of the routes it sends so little that its link looks well.
#[test]
fn a_server_on_a_narrow_link_is_routed_round_and_does_not_come_back_to_it() {
    for is_reading in [false, true] {
        let mut world = running();
        // Readers come in bursts that can double the mean, and between those such a link would be wide enough.
        world.is_reading = false;
        world.take_traffic();
        world.run_for(seconds(10));
        let needs = world.take_traffic()[&VICTIM].bytes_sent / 10;
        let narrow = SlowNet {
            bytes_per_s: Some(needs as u32 * 3 / 4),
            ..SlowNet::default()
        };
        world.is_reading = is_reading;
        are_routed_round(world, &[VICTIM], Health::SlowNetwork, network(narrow));
    }
}

/// It can take in a third of what it is sent, and its neighbours' verdict is behind all of that.
#[test]
fn a_server_whose_way_in_is_choked_leaves_the_routes_before_it_can_be_told() {
    // On the others it had just sent a burst, which is no excuse for lag on the way in.
    for seed in [1, 77_001, 88_001] {
        choke_the_way_in(seed);
    }
}

fn choke_the_way_in(seed: u64) {
    let mut world = running_from(seed, Shape::calm(5, 3, 150));
    for tenths in 1..=50 {
        world.inflict(Fault::SlowInbound(VICTIM, ms(200) * tenths));
        world.run_for(ms(100));
        assert!(
            tenths < 8 || out_of_routes(&world) == [VICTIM],
            "after {tenths} tenths of a second"
        );
    }
}

#[test]
fn a_server_with_a_slow_disk_is_routed_round() {
    let fault = |id, is_on| Fault::SlowDisk(id, ms(800) * u32::from(is_on));
    are_routed_round(running(), &[VICTIM], Health::SlowDisk, fault);
}

#[test]
fn a_server_starved_of_cpu_is_routed_round() {
    let fault = |id, is_on| Fault::SlowCpu(id, ms(200) * u32::from(is_on));
    are_routed_round(running(), &[VICTIM], Health::SlowCpu, fault);
}

#[test]
fn a_whole_slow_site_is_routed_round() {
    are_routed_round(
        running(),
        &[7, 8, 9].map(ServerId),
        Health::SlowNetwork,
        network(LATE),
    );
}

/// Each of its shards has two voters there, and needs all three others.
#[test]
fn a_slow_site_is_routed_round_in_a_group_of_only_three_sites() {
    let world = running_as(Shape::calm(3, 2, 60));
    are_routed_round(
        world,
        &[1, 2].map(ServerId),
        Health::SlowNetwork,
        network(LATE),
    );
}

/// Servers behind one uplink are prompt among themselves, so to them it is all the others that lag.
#[test]
fn a_site_behind_a_slow_uplink_is_named_and_nobody_else_is() {
    let mut wrong = Vec::new();
    for sites in [
        &[3, 2, 1][..],
        &[2, 2, 1],
        &[2, 2, 2],
        &[4, 2, 2],
        &[3, 1, 2, 1],
        &[3; 5],
    ] {
        for (seed, delay) in [(1, ms(60)), (2, ms(150)), (3, ms(150)), (4, ms(400))] {
            let mut world = World::new(
                seed,
                Shape {
                    servers_in_sites: sites.into(),
                    ..Shape::calm(0, 0, 8)
                },
            );
            world.run_until_whole(seconds(20));
            world.is_reporting = seed % 2 == 0;
            world.run_for(seconds(5));
            world.inflict(Fault::SlowSite(SiteId(1), delay));

            let is_behind_it = |id: &ServerId| id.0 <= sites[0];
            let named = |world: &World| {
                Vec::from_iter(world.servers().into_iter().filter(|&id| world.is_slow(id)))
            };
            let mut blamed = BTreeSet::new();
            throughout(&mut world, seconds(20), |world| {
                blamed.extend(named(world).into_iter().filter(|id| !is_behind_it(id)))
            });
            if !blamed.is_empty() || named(&world).len() < sites[0].into() {
                wrong.push(format!(
                    "{sites:?}, seed {seed}: blamed {blamed:?}, and named {:?}",
                    named(&world)
                ));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// Nobody leaves the routes, and every server goes on leading what it led.
fn nothing_moves(mut world: World, fault: impl Fn(ServerId) -> Option<Fault>) {
    let leads =
        |world: &World| Vec::from_iter(world.servers().into_iter().map(|id| world.logs_led_by(id)));
    let before = leads(&world);
    world
        .servers()
        .into_iter()
        .filter_map(fault)
        .for_each(|fault| world.inflict(fault));
    throughout(&mut world, seconds(20), |world| {
        assert_eq!(out_of_routes(world), [], "at {:?}", world.now());
        assert_eq!(leads(world), before, "at {:?}", world.now());
    });
}

#[test]
fn servers_that_are_all_slow_alike_are_left_alone() {
    nothing_moves(running(), |id| {
        Some(Fault::SlowNet(
            id,
            SlowNet {
                delay: ms(120),
                ..LATE
            },
        ))
    });
    nothing_moves(running(), |id| Some(Fault::SlowDisk(id, ms(500))));
    nothing_moves(running(), |id| Some(Fault::SlowCpu(id, ms(100))));
}

#[test]
fn a_server_that_is_late_because_it_is_busy_keeps_its_routes_and_gives_up_only_its_lead() {
    let mut world = running();
    let elections = world.elections();
    world.inflict(Fault::Busy(VICTIM, true));
    world.inflict(Fault::SlowCpu(VICTIM, ms(200)));
    throughout(&mut world, seconds(20), |world| {
        assert_eq!(out_of_routes(world), [], "at {:?}", world.now());
    });
    assert_eq!(world.logs_led_by(VICTIM), 0);
    assert_eq!(world.elections(), elections + 1);

    // It does not take that back as soon as it is on time, which is what giving it up was for.
    world.inflict(Fault::Busy(VICTIM, false));
    world.inflict(Fault::SlowCpu(VICTIM, Duration::ZERO));
    world.run_for(seconds(30));
    assert_eq!(world.logs_led_by(VICTIM), 0);
    world.run_for(seconds(20));
    assert_eq!(world.logs_led_by(VICTIM), 1);
    assert_eq!(world.elections(), elections + 2);
}

#[test]
fn no_lead_moves_among_servers_that_are_all_swamped() {
    let mut world = running();
    (world.servers().into_iter()).for_each(|id| world.inflict(Fault::Busy(id, true)));
    world.run_for(seconds(2));
    nothing_moves(world, |id| Some(Fault::SlowCpu(id, ms(100))));
}

/// It shares its core, so it never gets enough of it to look busy by that measure.
#[test]
fn a_server_that_is_late_under_a_heavy_load_keeps_its_work() {
    let mut world = running();
    let load = |world: &mut World| {
        world.flood(VICTIM, 2_000);
        world.run_for(ms(100));
    };
    (0..20).for_each(|_| load(&mut world));
    world.inflict(Fault::SlowCpu(VICTIM, ms(200)));
    for _ in 0..100 {
        load(&mut world);
        assert_eq!(out_of_routes(&world), [], "at {:?}", world.now());
    }
}

/// However few datagrams that is.
#[test]
fn a_server_that_is_late_under_three_times_its_usual_load_keeps_its_work() {
    let mut world = running();
    for tenth in 0..900 {
        if tenth == 800 {
            world.inflict(Fault::SlowCpu(VICTIM, ms(200)));
        }
        world.flood(VICTIM, if tenth < 790 { 20 } else { 64 });
        world.run_for(ms(100));
        assert_eq!(out_of_routes(&world), [], "at {:?}", world.now());
    }
}

#[test]
fn a_server_may_catch_up_after_one_long_pause_but_not_after_each_of_many() {
    // On the others, its neighbours took its lag for a queue.
    for seed in [1, 11_001, 55_001] {
        pause_twice(seed);
    }
}

fn pause_twice(seed: u64) {
    let mut world = running_from(seed, Shape::calm(5, 3, 150));
    let out_after_pauses = [(); 2].map(|()| {
        world.inflict(Fault::Pause(VICTIM));
        world.run_for(seconds(4));
        world.inflict(Fault::Resume(VICTIM));
        for stall in [ms(200), Duration::ZERO] {
            world.inflict(Fault::SlowCpu(VICTIM, stall));
            world.run_for(seconds(2));
        }
        world.health_of(VICTIM) == Some(Health::SlowCpu)
    });
    assert_eq!(out_after_pauses, [false, true]);
}

#[test]
fn a_far_site_is_not_slow() {
    nothing_moves(
        running_as(Shape {
            far_site_delay: ms(70),
            ..Shape::calm(5, 3, 150)
        }),
        |_| None,
    );
}

#[test]
fn one_short_stall_or_long_outage_is_not_slowness_but_stalls_that_keep_coming_are() {
    let mut world = running();
    let stall = |world: &mut World, lasts| {
        world.inflict(Fault::Pause(VICTIM));
        world.run_for(lasts);
        world.inflict(Fault::Resume(VICTIM));
    };
    let is_slow = |world: &World| world.health_of(VICTIM) == Some(Health::SlowCpu);
    for lasts in [ms(200), seconds(5)] {
        stall(&mut world, lasts);
        throughout(&mut world, seconds(10), |world| {
            assert!(!is_slow(world), "after {lasts:?}")
        });
    }

    for _ in 0..4 {
        stall(&mut world, ms(200));
        world.run_for(ms(500));
    }
    assert!(is_slow(&world));
}

#[test]
fn no_more_than_the_cap_leave_the_routes_but_all_are_named() {
    let mut world = running();
    // Three may leave. No log has more than two of these.
    let slow = [1, 5, 9, 10, 14].map(ServerId);
    for id in slow {
        world.inflict(Fault::SlowNet(id, LATE));
        throughout(&mut world, seconds(4), |world| {
            assert!(out_of_routes(world).len() <= 3)
        });
    }
    world.run_for(seconds(2));

    assert_eq!(out_of_routes(&world), slow[..3]);
    let named = world
        .status()
        .servers
        .into_iter()
        .filter(|(_, it)| it.slow == Some(Slowness::Network));
    assert_eq!(Vec::from_iter(named.map(|(id, _)| id)), slow);
}

#[test]
fn a_server_that_keeps_falling_slow_stays_out_for_longer_each_time() {
    let mut world = running();
    let stays_out = [(); 3].map(|()| {
        world.inflict(Fault::SlowNet(VICTIM, LATE));
        world.run_for(seconds(2));
        world.inflict(Fault::SlowNet(VICTIM, SlowNet::default()));
        world.run_until(seconds(60), |world| {
            (!world.is_healthy(VICTIM)).then(|| "it is out".into())
        })
    });
    assert!(
        stays_out[0] + seconds(3) < stays_out[1] && stays_out[1] + seconds(6) < stays_out[2],
        "{stays_out:?}"
    );
}
