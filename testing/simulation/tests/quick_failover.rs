//! A leader under load promises its followers frequent frames. That has it replaced soon, and must not have it replaced for nothing.
//!
//! Times are simulated. A wait runs from when a report falls due until a server sends its ack, so it has half of the radio's delay.

use std::time::Duration;

use directory::{GroupVersion, LogId, ServerId};
use server::Start;
use wrenfield_simulation::{Fault, Shape, SlowNet, World};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

const SEEDS: u64 = 6;
const VEHICLES: usize = 300;

/// Five sites in a row, 8 ms apart by round trip, of one server each. Each server takes 120 reports a second.
fn shape() -> Shape {
    Shape {
        periods_ms: &[500],
        delay_a_site: ms(4),
        converge: ms(300),
        log_file_bytes: 4 << 20,
        ..Shape::calm(5, 1, VEHICLES)
    }
}

/// It has been calm for long enough to trust its links, and is at a different point of a tick for each seed.
fn busy(seed: u64, shape: Shape) -> World {
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(ms(20_000));
    (0..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(ms(10_000));
    world.is_reporting = true;
    world.run_for(ms(15_000 + seed * 100 / SEEDS));
    world
}

/// The voters of vehicle 0's shard, nearest its home first.
fn voters(world: &World) -> [ServerId; 5] {
    world.initial_voters_of(0)
}

fn shard(world: &World) -> LogId {
    let mut placements = world.directory().layout.placements();
    let leads = placements.find(|(log, it)| *log != LogId::Control && it.target == voters(world));
    leads.expect("it has not moved").0
}

/// How long vehicle 0's shard takes to have a leader at work in place of its first, on each seed, shortest first.
fn failovers(shape: Shape, befall: impl Fn(&mut World, [ServerId; 5])) -> Vec<Duration> {
    let mut times = Vec::from_iter((0..SEEDS).map(|seed| {
        let mut world = busy(seed, shape.clone());
        let (voters, log) = (voters(&world), shard(&world));
        befall(&mut world, voters);
        let began = world.now();
        while !voters[1..].iter().any(|&id| world.leads(id, log)) {
            world.run_for(ms(1));
            assert!(world.now() < began + ms(5000), "seed {seed}");
        }
        world.now() - began
    }));
    times.sort_unstable();
    println!("{times:.0?}");
    times
}

fn longest_failover(befall: impl Fn(&mut World, [ServerId; 5])) -> Duration {
    *failovers(shape(), befall).last().unwrap()
}

#[test]
fn a_silent_leader_is_replaced_within_a_fifth_of_a_second() {
    for fail in [Fault::Pause, Fault::CutPower] {
        assert!(longest_failover(|world, voters| world.inflict(fail(voters[0]))) <= ms(200));
    }
}

#[test]
fn a_successor_whose_disk_has_stalled_gives_way() {
    for fail in [Fault::CutPower, Fault::Kill] {
        let took = longest_failover(|world, [leader, successor, ..]| {
            world.inflict(Fault::SlowDisk(successor, ms(1000)));
            world.run_for(ms(300));
            world.inflict(fail(leader));
        });
        assert!(took <= ms(280));
    }
}

/// Every other voter is needed then, so the election waits for the last of them to miss the leader.
#[test]
fn a_voters_own_stalls_do_not_slow_a_later_election_beside_a_stalled_disk() {
    let took = longest_failover(|world, [leader, stalled, starved, ..]| {
        for _ in 0..5 {
            pause(world, &[starved], ms(280));
            world.run_for(ms(20));
        }
        world.run_for(ms(8000));
        world.inflict(Fault::SlowDisk(stalled, ms(1000)));
        world.run_for(ms(1000));
        world.inflict(Fault::CutPower(leader));
    });
    assert!(took <= ms(280));
}

#[test]
fn a_leader_and_its_successor_can_be_lost_together() {
    let took = longest_failover(|world, voters| {
        (voters[..2].iter()).for_each(|&id| world.inflict(Fault::CutPower(id)))
    });
    assert!(took <= ms(280));
}

#[test]
fn a_starved_leader_is_replaced_though_it_still_speaks() {
    let took = longest_failover(|world, voters| world.inflict(Fault::SlowCpu(voters[0], ms(200))));
    assert!(took <= ms(450));
}

#[test]
fn a_leader_that_speaks_but_cannot_hear_is_replaced() {
    let took = longest_failover(|world, [leader, followers @ ..]| {
        world.inflict(Fault::Partition {
            from: followers.into(),
            to: vec![leader],
            lasts: ms(10_000),
            one_way: true,
            stalls: true,
        })
    });
    // Six ticks and an election. Without the check on commits it takes over a second.
    assert!(took <= ms(800));
}

#[test]
fn a_group_that_is_not_finalised_fails_over_by_heartbeats() {
    let founded_on = GroupVersion::V3;
    let shape = Shape {
        founded_on,
        ..shape()
    };
    let times = failovers(shape, |world, voters| {
        world.inflict(Fault::CutPower(voters[0]))
    });
    assert!(times[0] >= ms(250) && times[times.len() - 1] <= ms(650));
}

#[test]
fn the_nearest_voter_succeeds_and_vehicles_that_lost_only_their_leader_hardly_wait() {
    let (mut longest, mut by_others) = (Vec::new(), 0);
    for seed in 0..SEEDS {
        let mut world = busy(seed, shape());
        // The last site's neighbour has a higher id than any other voter.
        let vehicle = (0..VEHICLES).max_by_key(|&it| world.initial_voters_of(it)[0]);
        let [leader, nearest, next, ..] = world.initial_voters_of(vehicle.unwrap());
        for vehicle in 0..VEHICLES {
            if world.route_of(vehicle) == Some(leader) {
                world.route_to(vehicle, ServerId(3));
            }
        }
        world.run_for(ms(3000));
        let (began, log) = (world.now(), LogId::Shard(world.shard_of(vehicle.unwrap())));
        world.inflict(Fault::CutPower(leader));
        world.run_for(ms(2000));

        if !world.leads(nearest, log) {
            assert!(world.leads(next, log), "seed {seed}");
            by_others += 1;
        }
        let waits = world.waits_of_reports_due(began - ms(200)..began + ms(1000));
        longest.extend(waits.into_iter().max());
    }
    println!("{longest:.0?}");
    // A voter that has seen more lateness than the next misses its leader later, about once in sixty times.
    assert!(by_others <= 1, "{by_others}");
    assert!(longest.into_iter().all(|it| it <= ms(350)));
}

/// Storms are too light for leaders to promise much. The world checks each answer against what had been acknowledged when it
/// was asked for, and each ack against the disks and the keys.
#[test]
fn a_leader_that_is_replaced_within_its_lease_gives_no_stale_answer() {
    // So that the successor's index has lived through flushes.
    let shape = Shape {
        flush_bytes: 64 << 10,
        ..shape()
    };
    for (seed, is_paused) in [(0, false), (1, true)] {
        let mut world = busy(seed, shape.clone());
        let ([leader, followers @ ..], log) = (voters(&world), shard(&world));
        let mut vehicles = Vec::from_iter(0..VEHICLES);
        vehicles.retain(|&it| LogId::Shard(world.shard_of(it)) == log);
        let (revoked, vehicles) = vehicles.split_last().unwrap();
        // A third go on asking the old leader.
        for (nth, &vehicle) in vehicles.iter().enumerate() {
            world.route_to(vehicle, [leader, followers[0], followers[3]][nth % 3]);
        }
        world.inflict(Fault::Partition {
            from: followers.into(),
            to: vec![leader],
            lasts: ms(3000),
            one_way: false,
            stalls: true,
        });
        let (began, acked) = (world.now(), world.acked(vehicles[1]));
        if is_paused {
            world.inflict(Fault::Pause(leader));
        }
        world.push_reports(vehicles[1], 1);
        while world.acked(vehicles[1]) == acked {
            world.run_for(ms(1));
            assert!(world.now() < began + ms(800), "its lease is all but over");
        }
        world.inflict(Fault::Resume(leader));
        world.inflict(Fault::Revoke(*revoked));
        world.inflict(Fault::Rekey);

        // Each goes to any server, so a fifth go to the old leader.
        for &vehicle in vehicles.iter().cycle().take(150) {
            for it in [vehicles[1], vehicle] {
                world.query(world.session_of(it), Start::Last(3));
            }
            world.run_for(ms(10));
        }

        world.run_until_commands_are_done();
        world.run_until_acked(ms(30_000));
        world.audit();
    }
}

/// The elections in a busy group, over all seeds, while `befall` runs it.
fn elections(befall: impl Fn(&mut World)) -> u64 {
    let counts = Vec::from_iter((0..SEEDS).map(|seed| {
        let mut world = busy(seed, shape());
        let before = world.elections();
        befall(&mut world);
        world.elections() - before
    }));
    println!("{counts:?}");
    counts.into_iter().sum()
}

#[test]
fn load_that_starts_and_stops_deposes_nobody() {
    let held = elections(|world| {
        for nth in 0..40 {
            world.is_reporting = nth % 2 == 1;
            world.inflict(Fault::Pace(1 + nth % 7));
            world.run_for(ms(50 + u64::from(nth) * 337 % 1200));
        }
    });
    assert_eq!(held, 0);
}

/// Bug 3200. As the loss begins, three of a leader's links may stall together before any follower has seen a stall. Nothing tells
/// that from a death, so the count begins once the leads that it moved have gone back.
#[test]
fn links_that_lose_one_frame_in_a_hundred_depose_nobody() {
    let mut at_first = 0;
    for seed in 0..SEEDS {
        let mut world = busy(seed, shape());
        let lossy = SlowNet {
            loss: 0.01,
            ..SlowNet::default()
        };
        let won = |world: &World| world.count(|it| it.elections);
        let calm = won(&world);
        (world.servers().into_iter()).for_each(|id| world.inflict(Fault::SlowNet(id, lossy)));
        world.run_for(ms(15_000));
        at_first += won(&world) - calm;

        let before = world.elections();
        for _ in 0..15 {
            world.run_for(ms(1000));
            assert!(world.servers().into_iter().all(|id| !world.is_slow(id)));
        }
        assert_eq!(world.elections(), before, "seed {seed}");
    }
    assert!(at_first <= SEEDS, "{at_first}");
}

/// Each lost packet holds its connection up until it is sent again.
#[test]
fn stalls_on_the_way_to_any_two_followers_depose_nobody() {
    let held = elections(|world| {
        let [leader, followers @ ..] = voters(world);
        for nth in 0..4 {
            world.inflict(Fault::Partition {
                from: vec![leader],
                to: vec![followers[nth], followers[(nth + 1) % 4]],
                lasts: ms(220),
                one_way: true,
                stalls: true,
            });
            world.run_for(ms(220));
            world.inflict(Fault::Heal);
            world.run_for(ms(3000));
        }
    });
    assert_eq!(held, 0);
}

#[test]
fn hosts_that_steal_cores_depose_nobody() {
    for longest in [10, 40, 80] {
        let held = elections(|world| {
            (world.servers().into_iter())
                .for_each(|id| world.inflict(Fault::Steal(id, ms(longest))));
            world.run_for(ms(15_000));
        });
        assert_eq!(held, 0, "{longest} ms");
    }
}

fn pause(world: &mut World, servers: &[ServerId], lasts: Duration) {
    (servers.iter()).for_each(|&id| world.inflict(Fault::Pause(id)));
    world.run_for(lasts);
    for &id in servers.iter().rev() {
        world.inflict(Fault::Resume(id));
        world.run_for(ms(5));
    }
}

/// As when they all share one machine. Each resumes before some of its leaders do.
#[test]
fn followers_that_were_paused_themselves_do_not_blame_their_leaders() {
    let held = elections(|world| {
        for lasts in [150, 2000] {
            pause(world, &world.servers(), ms(lasts));
            world.run_for(ms(10_000));
        }
    });
    assert_eq!(held, 0);
}

#[test]
fn a_leader_that_stalls_now_and_then_is_replaced_for_it_only_once() {
    let mut world = busy(0, shape());
    let leader = voters(&world)[0];
    let mut stall = || {
        let before = world.elections();
        pause(&mut world, &[leader], ms(220));
        world.run_for(ms(30_000));
        world.elections() - before
    };

    let held = [(); 4].map(|()| stall());

    assert!(held[0] > 0 && held[1..] == [0; 3], "{held:?}");
    let counted = [
        world.count(|it| it.elections),
        world.count(|it| it.needless_elections),
    ];
    assert!(counted[0] > 0 && counted[0] == counted[1], "{counted:?}");
}
