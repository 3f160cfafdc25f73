//! Held and packed reports cost fewer bytes on the radio, and are saved as they were pushed.

use std::time::Duration;

use rand::Rng;
use wire::Features;
use wrenfield_vehicle::{MemoryOutbox, Outbox};

use crate::world::{HEADERS_BYTES, HOUR, Link, World, ms, secs};

fn push_a_fix(world: &mut World) {
    let (n, rng) = (world.pushed.len(), &mut world.rng);
    let lat = 51_500_000 + 150 * n + rng.random_range(0..200);
    let lon = 7_200_000 + 220 * n + rng.random_range(0..200);
    let (kmh, deg) = (rng.random_range(0..90), rng.random_range(0..360));
    let report = format!(
        r#"{{"vehicle":"van-17","t":{},"lat":{lat},"lon":{lon},"kmh":{kmh},"deg":{deg},"ignition":true}}"#,
        1_800_000_000 + 5 * n
    );
    world.push_bytes(report.as_bytes());
}

/// Both ways, with IP and UDP.
fn bytes_a_report(features: Features, hold: Duration, gap: Duration, push: fn(&mut World)) -> f64 {
    let mut world = World::new(1, 100 * HOUR);
    world.group.features = features;
    world.vehicle.connect();
    world.run_for(secs(1));
    world.sent.clear();
    world.received.clear();
    world.vehicle.hold_for(hold);
    for _ in 0..1000 {
        push(&mut world);
        if !gap.is_zero() {
            world.run_for(gap);
        }
    }
    world.assert_all_saved_once();
    let datagrams = world.sent.iter().map(|it| &it.bytes).chain(&world.received);
    datagrams.map(|it| it.len() + HEADERS_BYTES).sum::<usize>() as f64 / 1000.0
}

#[test]
fn holding_for_30_s_costs_a_third_and_a_backlog_half() {
    let cost =
        |features, hold_s, gap_s| bytes_a_report(features, secs(hold_s), secs(gap_s), push_a_fix);
    let (new, old) = (Features::PACKING, Features::default());

    assert!(cost(new, 30, 5) <= cost(old, 0, 5) / 3.0);
    assert!(cost(new, 0, 0) <= cost(old, 0, 0) / 2.0);
}

#[test]
fn lone_reports_and_random_ones_cost_no_more_than_before() {
    let random = |world: &mut World| world.push(118);
    for (gap, push) in [
        (secs(5), push_a_fix as fn(&mut World)),
        (secs(5), random),
        (secs(0), random),
    ] {
        let [new, old] = [Features::PACKING, Features::default()]
            .map(|it| bytes_a_report(it, secs(0), gap, push));
        assert_eq!(new, old);
    }
}

#[test]
fn a_group_that_has_not_allowed_packing_is_sent_none() {
    let mut world = World::new(1, HOUR);
    world.group.features = Features::default();
    (0..100).for_each(|_| world.push_bytes(&[7; 100]));

    world.assert_all_saved_once();
    assert!(world.sent.iter().map(|it| it.bytes.len()).sum::<usize>() > 100 * 100);
}

#[test]
fn a_report_is_held_for_as_long_as_was_asked_and_is_no_backlog() {
    let mut world = World::connected(1, HOUR);
    world.vehicle.hold_for(secs(60));
    world.report_every(ms(4900), 130);

    world.assert_all_saved_once();
    assert_eq!(world.longest_wait(), secs(60) + ms(100));
    assert!(world.sent.len() <= 22, "13 at a time take two packets");
    assert_eq!(
        (
            world.group.oldest_age,
            world.group.sent_while_falling_behind
        ),
        (0, 0)
    );
}

#[test]
fn held_reports_go_at_once_on_request_after_a_reboot_or_when_the_outbox_is_full() {
    let endings: [fn(&mut World); 3] = [
        |world| world.vehicle.send_now(),
        World::reboot,
        |world| assert!(world.vehicle.push(b"one too many").is_err()),
    ];
    for end in endings {
        let mut world = World::new(1, HOUR);
        world.reboot_with(MemoryOutbox::new(3));
        world.vehicle.hold_for(HOUR);
        world.report_every(secs(5), 3);
        assert_eq!(world.vehicle.outbox().len(), 3);

        end(&mut world);
        assert!(world.drain() < secs(1));
        world.assert_all_saved_once();
    }
}

#[test]
fn packed_reports_are_saved_once_over_lossy_and_narrow_links() {
    for seed in 0..40 {
        let mut world = World::connected(seed, HOUR);
        world.vehicle.hold_for(secs(seed % 3));
        world.link = Link {
            mtu: (seed % 2 == 0).then_some(300),
            ..Link::AWFUL
        };
        for _ in 0..300 {
            match world.rng.random_range(0..10) {
                0 => world.push(150),
                1 => (0..20).for_each(|_| world.push_bytes(b"x")),
                2 => world.run_for(secs(1)),
                _ => push_a_fix(&mut world),
            }
        }
        world.assert_all_saved_once();
    }
}
