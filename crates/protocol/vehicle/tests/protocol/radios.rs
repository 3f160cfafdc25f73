//! A backlog crosses a poor radio link without flooding it.

use std::time::Duration;

use crate::world::{HEADERS_BYTES, HOUR, Link, World, ms, secs};

/// The bytes and the time that a backlog takes, over those that its reports alone would.
fn cost_of_a_backlog(
    seed: u64,
    kbit_s: u64,
    round_trip: Duration,
    queue: Duration,
    loss: f64,
) -> [f64; 2] {
    let mut world = World::new(seed, HOUR);
    world.link = Link {
        extra: round_trip / 2 - ms(50),
        radio: Some((kbit_s, queue)),
        loss,
        ..Link::default()
    };
    // About 40 seconds' worth.
    let reports = 50 * kbit_s as usize;
    (0..reports).for_each(|_| world.push(96));
    let took = world.drain();
    world.assert_all_saved_once();
    let sent = world.sent.iter().map(|it| it.bytes.len() + HEADERS_BYTES);
    let needed = (96 * reports) as f64;
    [
        sent.sum::<usize>() as f64 / needed,
        took.as_secs_f64() / (8.0 * needed / 1000.0 / kbit_s as f64),
    ]
}

#[test]
fn a_backlog_on_a_slow_radio_takes_little_more_than_its_own_bytes_and_time() {
    let mut worst = 0.0_f64;
    for (kbit_s, round_trip) in [(32, 600), (64, 300), (128, 100), (300, 200), (1000, 100)] {
        let least_ms = (3 * 8 * 1228 / kbit_s).max(500);
        for queue in [least_ms, 2000, 8000] {
            let cost = cost_of_a_backlog(1, kbit_s, ms(round_trip), ms(queue), 0.0);
            println!("{kbit_s} kbit/s, {round_trip} ms, a queue of {queue} ms: {cost:.2?}");
            worst = worst.max(cost[0]).max(cost[1]);
        }
    }
    assert!(worst <= 1.25, "{worst}");
}

#[test]
fn a_queue_with_room_for_few_packets_is_seldom_overrun() {
    for (kbit_s, round_trip, queue) in [
        (32, 600, 308),
        (64, 300, 154),
        (128, 100, 154),
        (300, 200, 50),
    ] {
        let cost = cost_of_a_backlog(1, kbit_s, ms(round_trip), ms(queue), 0.0);
        assert!(cost[0].max(cost[1]) <= 1.25, "{kbit_s} kbit/s: {cost:?}");
    }
}

#[test]
fn a_slow_radio_that_loses_packets_is_not_sent_each_one_twice() {
    for (kbit_s, round_trip) in [(32, 600), (64, 300), (300, 200)] {
        let costs =
            (0..8).map(|seed| cost_of_a_backlog(seed, kbit_s, ms(round_trip), secs(2), 0.02));
        let mean = costs.fold([0.0; 2], |[a, b], [c, d]| [a + c / 8.0, b + d / 8.0]);
        println!("{kbit_s} kbit/s, {round_trip} ms: {mean:.2?}");
        assert!(mean[0] <= 1.25 && mean[1] <= 1.25);
    }
}

#[test]
fn a_backlog_gets_through_though_the_shard_forgets_what_was_beyond_each_gap() {
    for seed in 0..8 {
        let mut world = World::connected(seed, HOUR);
        (world.link.loss, world.link.radio) = (0.02, Some((300, secs(2))));
        (0..3000).for_each(|_| world.push(96));
        // The link needs 8 s.
        for _ in 0..2000 {
            world.run_for(ms(10));
            world.group.kept.clear();
        }

        assert_eq!(world.vehicle.pending(), 0, "seed {seed}");
        world.assert_all_saved_once();
    }
}

#[test]
fn a_group_that_becomes_slow_is_not_taken_for_a_slow_radio() {
    let mut world = World::connected(1, HOUR);
    (0..20_000).for_each(|_| world.push(100));
    world.run_for(ms(700));
    world.link.extra = ms(400);

    // 2,000 packets, which would take ten minutes at three a round trip.
    let took = world.drain();
    assert!(took < secs(45), "{took:?}");
}

#[test]
fn a_slow_spell_is_forgotten_however_seldom_the_vehicle_reports() {
    for (gap, reports) in [(secs(5), 10), (secs(300), 1)] {
        let mut world = World::connected(1, HOUR);
        world.link.extra = ms(1500);
        world.report_every(secs(5), 20);
        world.link = Link::default();
        world.run_for(gap);
        world.report_every(gap, reports);

        world.link = Link::DOWN;
        world.sent.clear();
        world.report_every(secs(3), 1);
        let waited = world.sent[1].at - world.sent[0].at;
        assert!(waited < ms(600), "{waited:?}");
    }
}

/// Bug 388.
#[test]
fn a_backlog_crosses_a_link_that_loses_packets_in_a_pattern() {
    for period in 2..12 {
        let mut world = World::connected(1, HOUR);
        world.link.loses_every = Some(period);
        (0..100).for_each(|_| world.push(100));

        world.assert_all_saved_once();
        let packets = world.sent.len();
        assert!(packets < 60, "{packets} packets, losing one in {period}");
    }
}

#[test]
fn a_report_that_follows_a_failover_does_not_wait_for_the_back_off() {
    let mut world = World::connected(1, HOUR);
    world.report_every(secs(1), 20);
    world.link = Link::DOWN;
    world.report_every(ms(1800), 1);
    world.link = Link::default();
    world.push(100);

    assert_eq!(world.drain(), ms(100));
}
