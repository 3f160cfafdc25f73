//! Bulk on finite links and disks: fresh reports keep flowing, and every queue ends.

use std::time::Duration;

use directory::{ServerId, SiteId};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const SITES: u16 = 5;
/// Each reports once a second.
const VEHICLES: usize = 1000;
const FRESH_WAIT: Duration = Duration::from_millis(500);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn reporting(seed: u64, servers_a_site: u16, flush_bytes: usize) -> World {
    let shape = Shape {
        periods_ms: &[1000],
        delay_a_site: Duration::from_millis(8),
        flush_bytes,
        log_file_bytes: 4 << 20,
        ..Shape::calm(SITES.into(), servers_a_site, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(seconds(20));
    world.route_vehicles_home();
    (0..VEHICLES).for_each(|index| world.push_reports(index, 1));
    world.run_until_acked(seconds(10));
    world.is_reporting = true;
    world.run_for(seconds(3));
    world
}

fn narrow_every_site(world: &mut World, bytes_per_s: u32) {
    (1..=SITES).for_each(|site| world.inflict(Fault::NarrowSite(SiteId(site), Some(bytes_per_s))));
}

fn bytes_sent(world: &mut World) -> u64 {
    world.take_traffic().values().map(|it| it.bytes_sent).sum()
}

fn worst(waits: &[Duration]) -> Duration {
    *waits.iter().max().expect("some were acknowledged")
}

fn has_backlog(index: usize) -> bool {
    index.is_multiple_of(10)
}

/// `bring` gives a vehicle its backlog. Returns the others' worst second.
fn backlog(seed: u64, bytes_per_s: u32, bring: impl Fn(&mut World, usize, u64)) -> Duration {
    const REPORTS: u64 = 1500;
    let mut world = reporting(seed, 2, 32 << 20);
    narrow_every_site(&mut world, bytes_per_s);
    bytes_sent(&mut world);
    let began = world.now();
    for index in (0..VEHICLES).filter(|it| has_backlog(*it)) {
        bring(&mut world, index, REPORTS);
    }

    let cleared = world.run_until_acked(seconds(120));

    let sent_per_s = bytes_sent(&mut world) as f64 / cleared.as_secs_f64() / f64::from(SITES);
    world.run_until_acked(seconds(5));
    let waits = world.p99_by_second_of(|index| !has_backlog(index), began);
    println!(
        "cleared in {cleared:.1?}, at {sent_per_s:.0} of {bytes_per_s} bytes a second: {waits:.0?}"
    );
    assert!(sent_per_s > f64::from(bytes_per_s) / 2.0, "the links idled");
    worst(&waits)
}

#[test]
fn backlogs_fill_links_of_any_size_and_fresh_reports_do_not_wait() {
    for (seed, bytes_per_s) in [(3, 2_000_000), (2, 400_000), (1, 200_000)] {
        let honestly =
            |world: &mut World, index, reports| world.inflict(Fault::Backlog(index, reports));
        assert!(backlog(seed, bytes_per_s, honestly) <= FRESH_WAIT);
    }
}

#[test]
fn nor_do_they_wait_for_backlogs_on_protocol_4() {
    let with_no_age = |world: &mut World, index, reports| {
        world.speak_protocol_4(index);
        world.push_reports(index, reports);
    };
    assert!(backlog(4, 400_000, with_no_age) <= FRESH_WAIT);
}

#[test]
fn backlogs_that_claim_to_be_fresh_gain_little() {
    assert!(backlog(5, 400_000, World::push_reports) <= 2 * FRESH_WAIT);
}

#[test]
fn fresh_reports_do_not_wait_for_a_disk_to_be_rebuilt_or_a_log_to_catch_up() {
    for flush_bytes in [512 << 10, 32 << 20] {
        let mut world = reporting(6, 1, flush_bytes);
        narrow_every_site(&mut world, 1_000_000);
        (0..VEHICLES).for_each(|index| world.inflict(Fault::Backlog(index, 300)));
        world.run_until_acked(seconds(60));
        world.run_until_whole(seconds(60));
        world.inflict(Fault::Restart(ServerId(2), OnDisk::Empty));
        // For the failover, and for routes to move.
        world.run_for(seconds(2));
        let began = world.now();

        let took = world.run_until_whole(seconds(60));
        world.run_for(seconds(2));
        world.run_until_acked(seconds(1));

        let waits = world.p99_by_second(began);
        println!("whole after {took:.1?}: {waits:.0?}");
        assert!(worst(&waits) <= FRESH_WAIT);
    }
}

#[test]
fn acks_never_stop_when_every_disk_is_slow_and_retries_cross_no_link() {
    let mut world = reporting(7, 1, 32 << 20);
    bytes_sent(&mut world);
    world.run_for(seconds(20));
    let (usual, began) = (bytes_sent(&mut world), world.now());
    for id in world.servers() {
        world.inflict(Fault::SlowDisk(id, Duration::from_millis(1200)));
    }

    world.run_for(seconds(20));

    let sent = bytes_sent(&mut world);
    world.run_until_acked(seconds(20));
    let waits = world.p99_by_second(began);
    println!("{sent} bytes against {usual}: {waits:.1?}");
    assert!(worst(&waits) <= seconds(7));
    // Pings add a little. Retries would double it.
    assert!(sent <= usual * 11 / 10);
}
