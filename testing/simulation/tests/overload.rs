//! More work than the group can take: what the excess costs, and how soon the queue clears.

use std::{sync::LazyLock, thread, time::Duration};

use directory::ServerId;
use health::{Condition, Reason};
use server::{Dropped, Health};
use wrenfield_simulation::{Capacity, Fault, Shape, World};

/// They send about 650 reports a second.
const VEHICLES: usize = 320;
/// Of the group, in packets of one report a second.
const CAPACITY: u64 = 1250;
const NORMAL_WAIT: Duration = Duration::from_millis(300);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Five servers that are half busy.
fn half_busy(seed: u64) -> World {
    half_busy_on("", seed)
}

fn half_busy_on(routes: &str, seed: u64) -> World {
    limited(seed, Shape::calm(5, 1, VEHICLES), CAPACITY, routes)
}

/// `routes` has a digit for each vehicle's server. Those that it lacks are drawn at random.
fn limited(seed: u64, shape: Shape, packets_per_s: u64, routes: &str) -> World {
    let vehicles = shape.vehicles;
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(seconds(20));
    (0..vehicles).for_each(|index| world.push_reports(index, 1));
    world.run_until_acked(seconds(5));
    let capacity = Capacity {
        packets_per_s: packets_per_s as u32 / 5,
        disk_bytes_per_s: 4 << 20,
    };
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::Limit(id, Some(capacity))));
    world.inflict(Fault::Flap);
    for (index, digit) in routes.bytes().enumerate() {
        world.route_to(index, ServerId((digit - b'0').into()));
    }
    world.is_reporting = true;
    world.run_for(seconds(3));
    world
}

fn saved_in(world: &mut World, span_s: u64) -> u64 {
    let before = world.count(|it| it.reports_saved);
    world.run_for(seconds(span_s));
    (world.count(|it| it.reports_saved) - before) / span_s
}

fn offer(pace: u32) {
    offer_to(half_busy(1), pace);

    let mut even = half_busy(1);
    let servers = even.servers();
    // Each run of eight has one vehicle of each kind.
    (0..VEHICLES).for_each(|index| even.route_to(index, servers[index / 8 % servers.len()]));
    offer_to(even, pace);
}

fn offer_to(mut world: World, pace: u32) {
    let (began, usual) = (world.now(), saved_in(&mut world, 5));
    world.inflict(Fault::Pace(pace));
    let mut rates = Vec::new();
    for _ in 0..3 {
        rates.push(saved_in(&mut world, 5));
        assert!(
            world
                .servers()
                .into_iter()
                .all(|id| world.health_of(id) == Some(Health::Healthy))
        );
    }
    let assessment = world.assessment();
    let (mean, ended) = (rates.iter().sum::<u64>() / 3, world.now());
    println!(
        "offered {} a second, and saved {rates:?}",
        usual * u64::from(pace)
    );

    world.inflict(Fault::Pace(1));
    let clearable_after =
        seconds(15 * (usual * u64::from(pace)).saturating_sub(mean) / (mean - usual));
    let normal_from = ended + clearable_after + seconds(15);
    world.run_for(normal_from + seconds(5) - ended);
    world.run_until_acked(seconds(1));
    let waits = world.p99_by_second(began);
    println!(
        "the last long wait began at {:?} s",
        waits.iter().rposition(|p99| *p99 > NORMAL_WAIT)
    );

    assert!(
        rates
            .iter()
            .all(|rate| *rate >= CAPACITY && *rate >= mean * 4 / 5),
        "{rates:?}"
    );
    // Reports that have had to wait come several to a packet, and those must be the ones that get through.
    assert!(mean >= CAPACITY * 3 / 2, "{rates:?}");
    assert!(
        world
            .p99_by_second(normal_from)
            .iter()
            .all(|p99| *p99 <= NORMAL_WAIT),
        "{waits:?}"
    );
    assert!(
        assessment
            .doubts
            .iter()
            .any(|it| it.reason == Reason::Shedding),
        "{assessment:?}"
    );
    assert_eq!(
        assessment.condition(),
        Condition::Degraded,
        "{assessment:?}"
    );
    assert_eq!(world.assessment().condition(), Condition::Healthy);
}

#[test]
fn twice_the_capacity_costs_only_the_excess_and_status_says_so() {
    offer(4);
}

#[test]
fn so_does_four_times_the_capacity() {
    offer(8);
}

#[derive(Debug)]
struct Surge {
    cleared_in: Duration,
    /// The p99 in each second of the vehicles that have no backlog. Some of them report ten times a second.
    waits: Vec<Duration>,
}

impl Surge {
    fn of(mut world: World, bring_a_backlog: fn(&mut World, usize)) -> Self {
        let (began, has_backlog) = (world.now(), |index: usize| index.is_multiple_of(8));
        for index in (0..VEHICLES).filter(|index| has_backlog(*index)) {
            bring_a_backlog(&mut world, index);
            world.run_for(Duration::from_millis(50));
        }
        Self {
            // So that bug 1282 grows no worse.
            cleared_in: world.run_until_acked(seconds(45)),
            waits: world.p99_by_second_of(|index| !has_backlog(index), began),
        }
    }

    fn keeps_to_its_bounds(&self) -> bool {
        // The first windows of backlog are admitted before any queue has formed.
        let bound = |second| Duration::from_millis(if second < 2 { 1500 } else { 1000 });
        let hardly_wait = (0..).zip(&self.waits).all(|(nth, p99)| *p99 <= bound(nth));
        hardly_wait && self.cleared_in <= seconds(30)
    }
}

fn with_its_age(world: &mut World, index: usize) {
    world.inflict(Fault::Backlog(index, 400));
}

/// Vehicles of release 0.1.0 never say that a backlog is old.
fn with_no_age(world: &mut World, index: usize) {
    world.speak_protocol_4(index);
    world.push_reports(index, 400);
}

#[test]
fn other_vehicles_hardly_wait_for_a_surge_of_backlogs() {
    let surge = Surge::of(half_busy(1), with_its_age);
    assert!(surge.keeps_to_its_bounds(), "{surge:?}");
}

/// What seeds 1 to 64 drew when 33 and 39 showed bug 1282. Any change to the servers would draw others.
fn surge_routes() -> impl Iterator<Item = (u64, &'static str)> {
    (1..).zip(include_str!("surge_routes.txt").lines())
}

/// On these routes, one server needs nearly all of the 30 s even if its loop is never idle.
const FULLEST: [u64; 2] = [33, 39];

/// On every one of those routes, with and without ages.
static SURGES: LazyLock<Vec<(u64, Surge)>> = LazyLock::new(|| {
    let both = |(seed, routes)| surges_on(routes, seed).map(|it| (seed, it));
    thread::scope(|scope| {
        let quarter = |nth| surge_routes().skip(nth).step_by(4).flat_map(both);
        let threads = [0, 1, 2, 3]
            .map(quarter)
            .map(|it| scope.spawn(|| Vec::from_iter(it)));
        (threads.into_iter().flat_map(|it| it.join().unwrap())).collect()
    })
});

fn surges_on(routes: &str, seed: u64) -> [Surge; 2] {
    [with_its_age, with_no_age].map(|backlog| Surge::of(half_busy_on(routes, seed), backlog))
}

/// About a third of the surges on the fullest routes miss a bound, so those are run again until one has.
#[test]
#[should_panic(expected = "is out of bounds")]
fn known_issue_1282_every_surge_keeps_to_its_bounds() {
    let check = |seed, surge: &Surge| {
        assert!(
            surge.keeps_to_its_bounds(),
            "seed {seed} is out of bounds: {surge:?}"
        );
    };
    SURGES.iter().for_each(|(seed, it)| check(*seed, it));
    let (_, routes) = surge_routes().find(|it| it.0 == 33).unwrap();
    for seed in 65..=128 {
        surges_on(routes, seed)
            .iter()
            .for_each(|it| check(seed, it));
    }
}

/// So that bug 1282 grows no worse. A few in a hundred come near a bound.
#[test]
fn surges_that_the_loops_have_room_for_keep_to_their_bounds() {
    let is_missed =
        |(seed, it): &&(u64, Surge)| !FULLEST.contains(seed) && !it.keeps_to_its_bounds();
    let missed = Vec::from_iter(SURGES.iter().filter(is_missed));
    assert!(missed.is_empty(), "{missed:?}");
    for (seed, Surge { waits, .. }) in &*SURGES {
        assert!(
            waits.iter().all(|it| *it <= seconds(2)),
            "{seed}: {waits:?}"
        );
    }
}

/// Bug 1282. While only credit held backlogs back, this was 800 ms.
#[test]
fn backlogs_give_way_as_soon_as_a_loop_is_behind() {
    let at_first = SURGES.iter().map(|(_, it)| it.waits[0].max(it.waits[1]));
    let mean = at_first.sum::<Duration>() / SURGES.len() as u32;
    assert!(mean <= Duration::from_millis(700), "{mean:?}");
}

/// Bug 1562. Only a longer queue of vehicles is told to wait for longer.
#[test]
fn every_refusal_in_an_overload_asks_for_a_wait_of_at_most_3_s() {
    for seed in 1..=8 {
        let mut world = half_busy(seed);
        (0..VEHICLES).for_each(|index| with_its_age(&mut world, index));
        world.run_for(seconds(20));
        let asked = &world.retry_times_ms;
        let (least, most) = (asked.first().unwrap(), asked.last().unwrap());
        assert!(
            *least > 0 && *most <= 3000,
            "vehicles were told to wait from {least} to {most} ms"
        );
    }
}

/// Its packets are full for a moment, and if that made it a backlog it would wait until the surge had cleared.
#[test]
fn a_busy_vehicle_that_the_start_of_a_surge_has_delayed_catches_up() {
    for seed in 2..5 {
        let Surge { cleared_in, waits } = Surge::of(half_busy(seed), with_its_age);
        assert!(cleared_in <= seconds(30), "{cleared_in:?}");
        assert!(waits[4..].iter().all(|p99| *p99 <= seconds(1)), "{waits:?}");
    }
}

/// So that bug 1281 grows no worse.
#[test]
fn waits_are_normal_within_5_s_of_their_limit_after_a_stall_of_every_server() {
    let mut world = after_a_stall(1, &[]);
    let began = world.now();
    world.run_for(seconds(5));
    world.run_until_acked(seconds(1));
    let waits = world.p99_by_second(began);
    assert!(*waits.last().unwrap() <= NORMAL_WAIT, "{waits:?}");
}

/// Likewise. The form that excuses no seed is the expected failure below.
#[test]
fn waits_are_normal_soon_after_most_stalls_of_every_server() {
    let late = Vec::from_iter((1..=10).filter_map(long_waits_after_a_stall));
    assert!(late.len() <= 3, "{late:?}");
}

/// Bug 1281. The first server is then four fifths busy, and each refusal cost it a fifth more.
#[test]
fn refusals_end_after_a_stall_although_it_leaves_one_server_a_third_of_the_fleet() {
    for seed in 1..=4 {
        let mut world = after_a_stall(seed, &[310, 180, 170, 170, 170]);
        let refused =
            |world: &World| world.count(|it| it.dropped.get(&Dropped::Busy).copied().unwrap_or(0));
        let before = refused(&world);
        world.run_for(seconds(10));
        // Chance alone fills such a loop now and then. One that stays behind refuses 600.
        let since = refused(&world) - before;
        assert!(since < 200, "seed {seed}: {since} were refused");
    }
}

/// The whole fleet is then retrying, more often than it would report, and refusals must not use up the spare half.
/// But routes stay with whichever server was back first, and on a few seeds in a hundred that is too busy for normal waits.
#[test]
#[should_panic(expected = "waits are still long")]
fn known_issue_1281_a_fleet_that_seldom_reports_recovers_from_a_stall_of_every_server() {
    let late = (1..=400).find_map(long_waits_after_a_stall);
    assert_eq!(late, None, "waits are still long");
}

/// Runs until waits should be normal. Once all servers are back, each has so many `vehicles`, if that says.
fn after_a_stall(seed: u64, vehicles: &[usize]) -> World {
    const STALL: Duration = seconds(6);
    let shape = Shape {
        periods_ms: &[5000],
        ..Shape::calm(5, 1, 1000)
    };
    let mut world = limited(seed, shape, 400, "");
    let (began, servers) = (world.now(), world.servers());
    servers
        .iter()
        .for_each(|&id| world.inflict(Fault::Pause(id)));
    world.run_for(STALL);
    servers
        .iter()
        .for_each(|&id| world.inflict(Fault::Resume(id)));
    // At half of capacity, the queue can be cleared in as long as it took to build.
    let normal_from = world.now() + STALL + seconds(15);

    world.run_for(seconds(1));
    let routes = (servers.iter().zip(vehicles)).flat_map(|(&id, &count)| vec![id; count]);
    (routes.enumerate()).for_each(|(index, id)| world.route_to(index, id));

    world.run_for(normal_from - world.now());
    let waits = world.p99_by_second(began);
    println!("seed {seed}: {waits:?}");
    assert!(waits[0] >= STALL, "{waits:?}");
    world
}

fn long_waits_after_a_stall(seed: u64) -> Option<Vec<Duration>> {
    let mut world = after_a_stall(seed, &[]);
    let began = world.now();
    world.run_for(seconds(5));
    let took = world.run_until_acked(seconds(30));
    let waits = world.p99_by_second(began);
    (took > seconds(1) || waits.iter().any(|p99| *p99 > NORMAL_WAIT)).then_some(waits)
}

/// These disks can flush a shard's usual traffic with room to spare, but not if each flush is written whole.
#[test]
fn disks_that_have_fallen_behind_catch_up() {
    for seed in 0..6 {
        let (delay_a_site, retention) = (Duration::from_millis(12), Some(seconds(3)));
        let shape = Shape {
            flush_bytes: 4 << 10,
            longest_sync_ms: 60,
            delay_a_site,
            retention,
            ..Shape::calm(5, 1, 11)
        };
        let mut world = World::new(seed, shape);
        world.is_reporting = true;
        world.run_until_whole(seconds(30));
        world.inflict(Fault::Pace(2));
        (0..11).for_each(|index| world.inflict(Fault::Offline(index, seconds(25))));
        world.run_for(seconds(25));

        world.run_until_acked(seconds(20));
    }
}

/// A storm's limits end before it calls the weather calm, so they must not live on in a sync that began under them.
#[test]
fn a_sync_speeds_up_when_the_limit_on_its_disk_is_lifted() {
    let mut world = World::new(1, Shape::calm(5, 1, 1));
    world.run_until_whole(Duration::from_secs(60));
    let crawl = Capacity {
        packets_per_s: 1000,
        disk_bytes_per_s: 1,
    };
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::Limit(id, Some(crawl))));
    world.push_reports(0, 10);
    world.run_for(Duration::from_secs(2));
    assert!(
        world
            .p99_by_second(world.now() - Duration::from_secs(2))
            .is_empty(),
        "the limit must bite"
    );

    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::Limit(id, None)));

    world.run_until_acked(Duration::from_secs(10));
}
