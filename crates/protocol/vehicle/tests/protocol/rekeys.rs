//! Keys change under a vehicle without its reports noticing.

use std::collections::BTreeSet;

use wire::Epoch;
use wrenfield_vehicle::{Event, Outbox};

use crate::world::{HOUR, Link, World, ms, secs};

fn epochs_used(world: &World) -> BTreeSet<Epoch> {
    world.acks().map(|acked| acked.answers.epoch).collect()
}

#[test]
fn scheduled_rekeys_cost_an_active_vehicle_no_handshake_and_no_extra_packet() {
    for (period, gap, reports) in [
        (secs(5), secs(5), 100),
        (secs(10), ms(70), 1000),
        (HOUR, secs(30), 600),
    ] {
        let mut world = World::connected(1, period);
        world.report_every(gap, reports);

        assert_eq!(
            (world.sent.len(), world.longest_wait()),
            (reports, ms(100)),
            "period {period:?}"
        );
        assert!(epochs_used(&world).len() as f64 >= world.now.div_duration_f64(period).floor());
    }
}

#[test]
fn a_vehicle_that_slept_through_many_periods_needs_one_round_trip() {
    for (period, sleep) in [(secs(15), secs(45)), (secs(15), HOUR), (HOUR, 20 * HOUR)] {
        let mut world = World::connected(1, period);
        world.report_every(sleep, 2);

        assert_eq!(
            (world.sent.len(), world.longest_wait()),
            (2, ms(100)),
            "{sleep:?}"
        );
    }
}

#[test]
fn a_forced_rekey_costs_nothing_within_the_grace_and_one_round_trip_after_it() {
    for (sleep, rekeys, wait) in [
        (secs(6), 1, ms(100)),
        (secs(8), 1, ms(200)),
        (5 * HOUR, 6, ms(200)),
    ] {
        let mut world = World::connected(1, HOUR);
        (0..rekeys).for_each(|_| world.group.rekey(world.now));
        world.run_for(sleep);
        world.report_every(secs(30), 2);

        assert_eq!(
            (world.hellos(), &world.waits[..]),
            (0, &[wait, ms(100)][..])
        );
        assert_eq!(epochs_used(&world).last().unwrap().step, rekeys);
    }
}

#[test]
fn many_forced_rekeys_renew_the_ticket_before_it_is_outrun_and_not_all_at_once() {
    let first_renewals = BTreeSet::from_iter((0..20).map(|seed| {
        let (mut world, mut first) = (World::connected(seed, HOUR), None);
        for rekeys in 0..40 {
            world.group.rekey(world.now);
            world.report_every(secs(5), 2);
            first = first.or((world.hellos() > 0).then_some(rekeys));
        }
        assert!(
            world.longest_wait() <= ms(200) && world.hellos() <= 6,
            "seed {seed}"
        );
        first
    }));

    assert!(first_renewals.len() > 4, "{first_renewals:?}");
}

#[test]
fn a_vehicle_that_outslept_its_ticket_or_met_a_blackout_handshakes_once() {
    for (sleep, has_blackout) in [
        (29 * HOUR, false),
        (24 * 400 * HOUR, false),
        (secs(1), true),
    ] {
        let mut world = World::connected(1, HOUR);
        has_blackout.then(|| world.group.black_out());
        world.run_for(sleep);
        world.push(100);

        assert!(world.drain() <= if has_blackout { ms(550) } else { ms(200) });
        assert_eq!(world.hellos(), 1);
    }
}

#[test]
fn a_vehicle_whose_clock_stopped_or_raced_is_put_right() {
    for (periods_behind, hellos) in [
        (1, 0),
        (11, 0),
        (12, 1),
        (16, 1),
        (40, 1),
        (-1, 1),
        (-4, 1),
        (-5, 1),
        (-16, 1),
    ] {
        // One that has raced needs a handshake, since no ack may put its time back.
        let mut world = World::new(1, secs(60));
        // It is the group's time that moves here, so all of this stays within one hour's seed.
        world.group.time_offset_ms = 60_000 * 17 + 1_000;
        world.report_every(secs(5), 1);
        world.group.time_offset_ms += 60_000 * periods_behind;
        world.report_every(secs(5), 2);

        world.assert_all_saved_once();
        assert_eq!(
            (world.hellos() - 1, world.waits[2]),
            (hellos, ms(100)),
            "{periods_behind}"
        );
    }
}

#[test]
fn after_a_fresh_rekey_the_vehicle_learns_the_new_handshake_key_and_keeps_it_through_a_reboot() {
    let mut world = World::connected(1, HOUR);
    world.group.rekey_fresh(world.now);
    world.report_every(secs(5), 1);
    assert_eq!(world.vehicle.outbox().handshake_key().unwrap().series, 1);
    world.reboot();
    world.report_every(secs(5), 1);

    world.assert_all_saved_once();
    assert_eq!(
        world
            .events
            .iter()
            .filter(|event| matches!(event, Event::NewHandshakeKey { .. }))
            .count(),
        1
    );
    assert_eq!(world.hellos(), 3);
}

#[test]
fn a_vehicle_handshakes_about_once_a_day() {
    let mut world = World::connected(1, HOUR);
    world.report_every(secs(60), 60 * 24 * 5);

    assert!((4..=6).contains(&world.hellos()), "{}", world.hellos());
    assert_eq!(world.longest_wait(), ms(100));
}

#[test]
fn a_welcome_that_arrives_after_the_hello_was_retried_is_taken() {
    let mut world = World::new(1, HOUR);
    world.link = Link {
        extra: ms(700),
        ..Link::default()
    };
    world.vehicle.connect();
    world.run_for(ms(1501));

    assert!(world.hellos() > 1);
    assert!(matches!(world.events[..], [Event::Welcomed { .. }]));
    world.report_every(secs(5), 3);
    world.assert_all_saved_once();
}

#[test]
fn a_cookie_costs_one_more_round_trip() {
    let mut world = World::new(1, HOUR);
    world.group.wants_cookies = true;
    world.push(100);

    assert_eq!((world.drain(), world.hellos()), (ms(400), 2));
}

#[test]
fn a_later_step_puts_a_vehicles_time_back_without_a_handshake() {
    let mut world = World::new(1, secs(60));
    world.group.time_offset_ms = 60_000 * 3;
    world.report_every(secs(1), 1);
    world.group.time_offset_ms = 60_000;
    world.group.rekey(world.now);
    world.report_every(secs(1), 2);

    world.assert_all_saved_once();
    assert_eq!(world.hellos(), 1);
}
