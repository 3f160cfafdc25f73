//! Overloads that last, at the prices that real servers pay: who gives way, who waits, and what refusing costs.

use std::time::Duration;

use directory::{LogId, ServerId};
use server::{Dropped, Resource};
use vehicle::{Paths, Ports};
use wrenfield_simulation::{Capacity, Fault, Prices, Shape, World};

/// A refusal is sent as an ack is, and a query takes as much as two and a half reports.
const PRICES: Prices = Prices {
    refusal: 1,
    query: 10,
};
const STEP: Duration = Duration::from_millis(10);
const NORMAL_WAIT: Duration = Duration::from_millis(300);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// What happened while it ran for some time. Counts are for a second.
#[derive(Debug)]
struct Span {
    during: std::ops::Range<Duration>,
    saved: u64,
    acks: u64,
    refusals: u64,
    queries_answered: u64,
    queries_failed: u64,
}

impl Span {
    fn of(world: &mut World, span_s: u64, queries_per_s: u64) -> Self {
        let counts = |world: &World| {
            let refusals = world.count(|it| it.dropped.get(&Dropped::Busy).copied().unwrap_or(0));
            [
                world.count(|it| it.reports_saved),
                world.count(|it| it.acks),
                refusals,
            ]
        };
        let (began, before) = (world.now(), counts(world));
        world.take_queries();
        for _ in 0..span_s * 100 {
            (0..queries_per_s / 100).for_each(|_| world.query_old_reports());
            world.run_for(STEP);
        }
        let (after, queries) = (counts(world), world.take_queries());
        let [saved, acks, refusals] = [0, 1, 2].map(|it| (after[it] - before[it]) / span_s);
        Self {
            during: began..world.now(),
            saved,
            acks,
            refusals,
            queries_answered: queries.answered / span_s,
            queries_failed: (queries.refused + queries.timed_out).div_ceil(span_s),
        }
    }

    /// The median wait of its reports, their p99 and the longest. Ask once all are acknowledged.
    fn waits(&self, world: &World) -> [Duration; 3] {
        let mut waits = world.waits_of_reports_due(self.during.clone());
        waits.sort_unstable();
        let waits = [50, 99, 100].map(|it| waits[(waits.len() - 1) * it / 100]);
        println!("{self:.0?}, and waits of {waits:.2?}");
        waits
    }
}

/// For how long after now some second's p99 is still long.
fn time_to_recover(world: &mut World) -> Duration {
    let ended = world.now();
    world.run_for(seconds(20));
    world.is_reporting = false;
    world.run_until_acked(seconds(60));
    let waits = world.p99_by_second(ended);
    let last = waits.iter().rposition(|it| *it > NORMAL_WAIT);
    println!("normal after {last:?} s");
    seconds(last.map_or(0, |it| it as u64 + 1))
}

fn reporting(seed: u64, shape: Shape) -> World {
    let vehicles = shape.vehicles;
    let shape = Shape {
        flush_bytes: 32 << 20,
        log_file_bytes: 4 << 20,
        ..shape
    };
    let mut world = World::new(seed, shape);
    (world.is_reading, world.prices) = (false, PRICES);
    world.run_until_whole(seconds(20));
    world.route_vehicles_home();
    (0..vehicles).for_each(|index| world.push_reports(index, 1 + index as u64 % 37));
    world.run_until_acked(seconds(60));
    world.is_reporting = true;
    world.run_for(seconds(10));
    world
}

fn limit(world: &mut World, packets_per_s: u64) {
    let capacity = Capacity {
        packets_per_s: packets_per_s as u32,
        disk_bytes_per_s: 50 << 20,
    };
    for id in world.servers() {
        world.inflict(Fault::Limit(id, Some(capacity)));
    }
}

/// Five servers, of which each gets 600 reports a second. As in the target, most come from vehicles that send one a second.
fn five_servers() -> World {
    let shape = Shape {
        periods_ms: &[1000, 10_000, 10_000, 10_000],
        ..Shape::calm(5, 1, 9232)
    };
    reporting(1, shape)
}

/// The last 30 s of an overload of 40, and what followed.
struct Overload {
    span: Span,
    /// The median, the p99 and the longest.
    waits: [Duration; 3],
    limited_by: Option<Resource>,
    normal_after: Duration,
}

impl Overload {
    fn at(server: ServerId, mut world: World, end: impl Fn(&mut World)) -> Self {
        let onset = Span::of(&mut world, 10, 0);
        let span = Span::of(&mut world, 30, 0);
        let limited_by = world.status().servers[&server].limited_by;
        end(&mut world);
        let normal_after = time_to_recover(&mut world);
        onset.waits(&world);
        Self {
            waits: span.waits(&world),
            span,
            limited_by,
            normal_after,
        }
    }
}

/// Each loop is offered so many percent of the packets that it can save.
fn overload_the_loops(percent: u64) -> Overload {
    let mut world = five_servers();
    limit(&mut world, 600 * 100 / percent);
    Overload::at(ServerId(1), world, |world| limit(world, 1200))
}

#[test]
fn a_slight_overload_of_the_loops_keeps_nobody_waiting_for_long() {
    let Overload { span, waits, .. } = overload_the_loops(105);
    assert!(span.saved >= 2950, "{span:?}");
    assert!(
        waits[1] <= seconds(6) && waits[2] <= seconds(13),
        "{waits:?}"
    );
}

#[test]
fn half_as_much_again_as_the_loops_can_take_is_shared_and_over_within_10_s() {
    let it = overload_the_loops(150);
    // They can save 2,000 a second one at a time.
    assert!(it.span.saved >= 2900, "{:?}", it.span);
    assert!(it.span.refusals <= it.span.acks * 2 / 3, "{:?}", it.span);
    assert!(
        it.waits[1] <= seconds(13) && it.waits[2] <= seconds(20),
        "{:?}",
        it.waits
    );
    assert_eq!(it.limited_by, Some(Resource::Loop));
    assert!(it.normal_after <= seconds(10), "{:?}", it.normal_after);
}

/// Likewise for the one link over which 6,000 reports a second must reach their leader.
fn overload_a_link(percent: u64) -> Overload {
    let shape = Shape {
        periods_ms: &[1000],
        log_file_bytes: 4 << 20,
        flush_bytes: 32 << 20,
        ..Shape::calm(5, 1, 6000)
    };
    let mut world = World::arranged(1, shape, |_, roots| roots.fill(roots[0]));
    world.is_reading = false;
    world.run_until_whole(seconds(20));
    let leader = world.leader_of(LogId::Shard(world.shard_of(0))).unwrap();
    let receiver = *world.servers().iter().find(|it| **it != leader).unwrap();
    for index in 0..6000 {
        world.route_to(index, receiver);
        world.push_reports(index, 1 + index as u64 % 37);
    }
    world.run_until_acked(seconds(60));
    world.is_reporting = true;
    world.run_for(seconds(2));
    world.take_traffic();
    world.run_for(seconds(3));
    let bytes_per_s = world.take_traffic()[&receiver].bytes_sent / 3;

    let rate = (bytes_per_s * 100 / percent) as u32;
    world.inflict(Fault::NarrowConnection(receiver, leader, Some(rate)));
    Overload::at(receiver, world, |world| {
        world.inflict(Fault::NarrowConnection(receiver, leader, None));
    })
}

#[test]
fn a_slight_overload_of_a_link_takes_few_refusals_and_keeps_nobody_waiting_for_long() {
    let Overload { span, waits, .. } = overload_a_link(105);
    assert!(
        span.saved >= 5700 && span.refusals <= span.acks / 4,
        "{span:?}"
    );
    assert!(waits[2] <= seconds(7), "{waits:?}");
}

/// Reports take as many of its bytes however they are packed, so their waits must grow.
#[test]
fn half_as_much_again_as_a_link_can_take_is_shared() {
    let it = overload_a_link(150);
    assert!(
        it.span.saved >= 4000 && it.span.refusals <= 1200,
        "{:?}",
        it.span
    );
    assert!(it.waits[1] <= seconds(20), "{:?}", it.waits);
    assert_eq!(it.limited_by, Some(Resource::Replication));
    // This misses the aim of 10 s, and is a stated limit. The least window holds seconds of full packets on so narrow a link.
    assert!(it.normal_after <= seconds(13), "{:?}", it.normal_after);
}

/// Reports take three fifths of each server. Queries take a fifth, and for half a minute would take all of it.
#[test]
fn queries_get_what_reports_leave_and_none_fails_while_there_is_room() {
    let mut world = five_servers();
    limit(&mut world, 1000);
    let spans = [(10, 400), (10, 2000), (20, 2000), (5, 400), (10, 400)]
        .map(|(span_s, per_s)| Span::of(&mut world, span_s, per_s));
    time_to_recover(&mut world);

    let waits = spans.each_ref().map(|it| it.waits(&world));
    let [before, _, excess, _, after] = &spans;
    assert_eq!([before.queries_failed, after.queries_failed], [0; 2]);
    assert!(excess.refusals <= excess.acks / 100, "{excess:?}");
    assert!(excess.queries_answered >= 400, "{excess:?}");
    assert!(waits[2][1] <= seconds(1), "{waits:?}");
}

/// Five sites of two servers, of which each gets 300 reports a second. One's host then withholds a `share` of its core.
/// Gives whether that one was in the routes in each second.
fn slow_a_server(packets_per_s: u64, share: f64) -> Vec<bool> {
    const VICTIM: ServerId = ServerId(5);
    let shape = Shape {
        periods_ms: &[1000],
        ..Shape::calm(5, 2, 3000)
    };
    let mut world = reporting(1, shape);
    limit(&mut world, packets_per_s);
    world.run_for(seconds(5));
    world.withhold_core(VICTIM, share);
    let began = world.now();
    let in_routes = Vec::from_iter((0..40).map(|_| {
        let was_out = !world.is_healthy(VICTIM);
        world.run_for(seconds(1));
        if was_out && world.is_healthy(VICTIM) {
            // Simulated routes do not go back by themselves.
            world.inflict(Fault::Flap);
        }
        world.is_healthy(VICTIM)
    }));
    let mut span = Span::of(&mut world, 1, 0);
    span.during.start = began;
    world.is_reporting = false;
    world.run_until_acked(seconds(60));
    span.waits(&world);
    println!(
        "{}",
        String::from_iter(in_routes.iter().map(|it| ['O', '.'][usize::from(*it)]))
    );
    in_routes
}

/// It can still save its own reports, and its sibling could not save both servers'.
#[test]
fn a_slowed_server_stays_in_the_routes_if_its_sibling_cannot_do_without_it() {
    let in_routes = slow_a_server(480, 0.35);
    assert!(in_routes[20..].iter().all(|it| *it), "{in_routes:?}");
}

#[test]
fn one_that_gets_far_less_than_half_of_its_core_leaves_all_the_same() {
    let in_routes = slow_a_server(480, 0.7);
    assert!(
        in_routes[..10].iter().filter(|it| **it).count() <= 3,
        "{in_routes:?}"
    );
}

/// Bug 3680. Every loop shares its cores, so none ever runs for long enough to say that it has no room.
#[test]
fn servers_that_run_out_of_cores_do_not_pile_their_leads_on_the_last_to_do_so() {
    let mut world = five_servers();
    let servers = world.servers();
    let leads = |world: &World| Vec::from_iter(servers.iter().map(|it| world.logs_led_by(*it)));
    let before = leads(&world);
    for (nth, &id) in servers.iter().enumerate() {
        let capacity = Capacity {
            packets_per_s: if nth == 0 { 1200 } else { 800 },
            disk_bytes_per_s: 50 << 20,
        };
        world.withhold_core(id, 0.4);
        world.inflict(Fault::Limit(id, Some(capacity)));
    }

    for second in 1..=10 {
        world.run_for(seconds(1));
        assert_eq!(leads(&world), before, "after {second} s");
    }
    assert!(world.count(|it| it.dropped.get(&Dropped::Busy).copied().unwrap_or(0)) > 0);
}

/// Five servers that reports keep three fifths busy all stall for 150 ms. Gives the worst second's p99.
fn wait_after_a_stall(paths: Paths) -> Duration {
    const VEHICLES: usize = 3000;
    let shape = Shape {
        periods_ms: &[1000],
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = reporting(1, shape);
    limit(&mut world, 1000);
    (0..VEHICLES).for_each(|it| world.set_paths(it, paths));
    world.run_for(seconds(4));

    let (began, servers) = (world.now(), world.servers());
    (servers.iter()).for_each(|it| world.inflict(Fault::Pause(*it)));
    world.run_for(Duration::from_millis(150));
    (servers.iter()).for_each(|it| world.inflict(Fault::Resume(*it)));
    let span = Span::of(&mut world, 8, 0);
    world.is_reporting = false;
    world.run_until_acked(seconds(60));
    let waits = world.p99_by_second(began);
    println!("{span:.0?} {waits:.0?}");
    waits.into_iter().max().unwrap()
}

/// Simulated ports share an address, so a receiver drops these copies as it does real ones (bug 3681).
#[test]
fn a_short_stall_stays_short_if_copies_go_to_one_address_or_none_is_sent() {
    for paths in [Paths::new(1, Ports::Several), Paths::AS_IN_0_3] {
        assert!(wait_after_a_stall(paths) <= Duration::from_millis(500));
    }
}

#[test]
#[should_panic(expected = "copies prolonged the stall")]
fn known_issue_3682_a_short_stall_stays_short_if_copies_go_to_further_addresses() {
    let wait = wait_after_a_stall(Paths::new(4, Ports::Several));
    assert!(wait <= seconds(1), "copies prolonged the stall to {wait:?}");
}

/// One of five busy servers dies just after a fifteenth of the fleet has come back with backlogs. Gives the sum of each
/// second's p99.
fn waits_when_a_site_dies_amid_a_backlog(paths: Paths) -> Duration {
    const VEHICLES: usize = 3000;
    let shape = Shape {
        periods_ms: &[1000],
        converge: Duration::from_millis(300),
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = reporting(1, shape);
    limit(&mut world, 1000);
    (0..VEHICLES).for_each(|it| world.set_paths(it, paths));
    world.run_for(seconds(4));
    (0..VEHICLES)
        .step_by(15)
        .for_each(|it| world.push_reports(it, 65));
    world.run_for(seconds(1));

    let began = world.now();
    world.inflict(Fault::CutPower(world.servers()[3]));
    world.run_for(seconds(10));
    world.is_reporting = false;
    world.run_until_acked(seconds(60));
    world.p99_by_second(began).into_iter().sum()
}

#[test]
#[should_panic(expected = "copies made it worse")]
fn known_issue_4001_copies_do_not_lengthen_the_waits_of_servers_that_are_full() {
    let [with, without] = [Paths::new(4, Ports::Several), Paths::AS_IN_0_3]
        .map(waits_when_a_site_dies_amid_a_backlog);
    assert!(
        with <= without,
        "copies made it worse: {with:?}, against {without:?}"
    );
}
