//! Keys change under a vehicle without its reports noticing.

use std::collections::BTreeSet;

use wire::{ACK_BYTES, Epoch};
use wrenfield_vehicle::{Event, Outbox};

use crate::world::{HOUR, Link, World, ms, secs};

fn epochs_used(world: &World) -> BTreeSet<Epoch> {
    world.acks().map(|acked| acked.answers.epoch).collect()
}

#[test]
fn scheduled_rekeys_cost_an_active_vehicle_no_handshake_and_no_extra_packet() {
    for (period, gap, reports) in [(secs(5), secs(5), 100), (secs(10), ms(70), 1000), (HOUR, secs(30), 600)] {
        let mut world = World::connected(1, period);
        world.report_every(gap, reports);

        assert_eq!((world.sent.len(), world.longest_wait()), (reports, ms(100)), "period {period:?}");
        assert!(epochs_used(&world).len() as f64 >= world.now.div_duration_f64(period).floor());
    }
}

#[test]
fn a_grant_is_collected_once_a_period_at_a_moment_that_differs_between_vehicles() {
    let minutes: BTreeSet<_> = (0..20)
        .map(|seed| {
            let mut world = World::connected(seed, HOUR);
            world.received.clear();
            world.report_every(secs(60), 59);
            let grants: Vec<_> = (0..59).filter(|&minute| world.received[minute].len() > ACK_BYTES).collect();
            assert_eq!(grants.len(), 1, "seed {seed}");
            grants[0]
        })
        .collect();

    assert!(minutes.last().unwrap() - minutes.first().unwrap() > 30, "{minutes:?}");
}

#[test]
fn a_forced_rekey_is_collected_within_the_grace_and_spares_the_next_periods_grant() {
    for seed in 0..20 {
        let mut world = World::connected(seed, secs(60));
        world.report_every(secs(5), 2);
        world.group.rekey(world.now);
        world.run_for(secs(4));
        world.report_every(secs(5), 1);
        world.run_for(secs(10));
        world.report_every(secs(45), 2);

        assert_eq!((world.hellos(), world.longest_wait()), (0, ms(100)), "seed {seed}");
        let used: Vec<_> = epochs_used(&world).iter().map(|epoch| (epoch.period, epoch.step)).collect();
        assert_eq!(used, [(0, 0), (0, 1), (1, 0)]);
    }
}

#[test]
fn a_report_that_crosses_the_end_of_a_period_draws_no_needless_request() {
    let mut world = World::connected(1, secs(10));
    world.run_for(ms(8_970));
    world.report_every(secs(3), 1);

    assert_eq!(world.sent.len(), 1);
}

#[test]
fn a_forced_rekey_in_a_periods_last_second_replaces_the_grant_held_for_the_next() {
    let mut world = World::connected(1, secs(60));
    world.run_for(ms(58_010));
    world.group.rekey(world.now);
    world.report_every(secs(20), 2);

    assert_eq!((world.hellos(), world.longest_wait()), (0, ms(100)));
}

#[test]
fn a_vehicle_that_missed_a_forced_rekey_or_slept_through_many_periods_handshakes_once() {
    for sleep in [secs(20), 5 * HOUR, 24 * 400 * HOUR] {
        let mut world = World::connected(1, HOUR);
        world.group.rekey(world.now);
        world.run_for(sleep);
        world.push(100);

        assert!(world.drain() < secs(1));
        assert_eq!(world.hellos(), 1);
    }
}

#[test]
fn a_packet_overtaken_by_the_next_epoch_is_sent_again_at_once() {
    let mut world = World::connected(1, secs(10));
    world.run_for(ms(9_045));
    world.link.extra = ms(20);
    world.report_every(ms(10), 1);
    world.link.extra = ms(0);
    world.report_every(ms(111), 1);
    assert_eq!((&world.events[..], world.sent.len()), (&[Event::Hinted][..], 3));

    world.assert_all_saved_once();
    assert_eq!(world.hellos(), 0);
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
    assert_eq!(world.events.iter().filter(|event| matches!(event, Event::NewHandshakeKey { .. })).count(), 1);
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
    world.link = Link { extra: ms(700), ..Link::default() };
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
