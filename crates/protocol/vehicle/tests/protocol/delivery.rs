//! Every report is saved once and in order, whatever the link and the vehicle's own storage do.

use std::time::Duration;

use rand::Rng;
use wrenfield_vehicle::{Event, Ignored, MemoryOutbox, Outbox, Outcome, PushError, Sent};

use crate::world::{HOUR, Link, World, ms, secs};

#[test]
fn a_lone_report_costs_one_packet_38_bytes_longer_and_one_ack_of_29() {
    for length in [1, 4, 100, 1024] {
        let mut world = World::connected(1, 100 * HOUR);
        world.push(length);

        assert_eq!(world.drain(), ms(100));
        assert_eq!(world.vehicle.next_deadline(), None);
        assert_eq!(
            world
                .sent
                .iter()
                .map(|sent| sent.bytes.len())
                .collect::<Vec<_>>(),
            [(length + 38).max(42)]
        );
        assert_eq!(world.received.last().unwrap().len(), 29);
    }
}

#[test]
fn an_empty_or_oversized_report_is_refused() {
    let mut world = World::new(1, HOUR);
    assert!(matches!(world.vehicle.push(&[]), Err(PushError::Length(0))));
    assert!(matches!(
        world.vehicle.push(&[0; 1025]),
        Err(PushError::Length(1025))
    ));
    assert_eq!(world.vehicle.next_deadline(), None);
}

#[test]
fn every_report_is_saved_once_through_any_mix_of_faults() {
    for seed in 0..300 {
        let mut world = World::new(seed, [secs(5), secs(10), secs(60), HOUR][seed as usize % 4]);
        for _ in 0..200 {
            match world.rng.random_range(0..100) {
                0..3 => world.reboot(),
                3..5 => world.group.rekey(world.now),
                5 => world.group.rekey_fresh(world.now),
                40 => world.group.black_out(),
                41 => world.link.mtu = Some(world.rng.random_range(256..1200)),
                6..8 => world.link = Link::DOWN,
                8..16 => world.link = Link::AWFUL,
                16..18 => {
                    world.link = Link {
                        extra: ms(900),
                        jitter: secs(2),
                        ..Link::AWFUL
                    }
                }
                18..26 => world.group.busy_ms = world.rng.random_bool(0.2).then_some(300),
                26..28 => world.group.wants_cookies ^= true,
                28..31 => (0..100).for_each(|_| world.push(60)),
                31..40 if !world.received.is_empty() => {
                    let old =
                        world.received[world.rng.random_range(..world.received.len())].clone();
                    world.deliver(&old);
                }
                _ => {
                    let length = [1, 80, 1024][world.rng.random_range(..3_usize)];
                    world.push(length);
                }
            }
            let pause = [ms(0), ms(10), ms(300), secs(5)][world.rng.random_range(..4_usize)];
            world.run_for(pause);
        }
        (world.link, world.group.busy_ms) = (Link::default(), None);

        world.assert_all_saved_once();
        assert!(
            world.acks().all(|acked| acked.renumbered.is_none()),
            "seed {seed}"
        );
    }
}

#[test]
fn a_lost_acks_retry_is_acknowledged_again_and_stored_once() {
    let mut world = World::connected(1, HOUR);
    world.link.loses_all_replies = true;
    world.report_every(ms(200), 1);
    world.link.loses_all_replies = false;

    world.assert_all_saved_once();
    let acked = world.acks().last().unwrap();
    assert!(matches!(acked.outcome, Outcome::Saved { saved_now: 0, .. }));
    assert_eq!(acked.released, 0..1);
}

#[test]
fn a_late_ack_is_no_mismatch() {
    let mut world = World::connected(1, HOUR);
    world.report_every(secs(1), 2);
    let late = world.received.last().unwrap().clone();
    world.report_every(secs(1), 2);

    assert_eq!(world.deliver(&late), Event::Ignored(Ignored::Unreadable));
    assert_eq!(world.vehicle.next_deadline(), None);
}

#[test]
fn a_hundred_reports_a_second_each_wait_one_round_trip() {
    let mut world = World::connected(1, HOUR);
    world.report_every(ms(10), 1000);

    world.assert_all_saved_once();
    assert_eq!(world.longest_wait(), ms(100));
}

#[test]
fn a_backlog_of_5000_starts_with_a_few_packets_and_crosses_a_lossy_link_in_ten_seconds() {
    for seed in 0..20 {
        let mut world = World::connected(seed, HOUR);
        world.link = Link {
            jitter: ms(20),
            loss: 0.08,
            duplicate: 0.01,
            reorder: 0.02,
            ..Link::default()
        };
        (0..5000).for_each(|_| world.push(120));
        world.transmit();
        assert!(world.sent.len() <= 3, "seed {seed}");

        let took = world.drain();
        assert!(took < secs(10), "seed {seed}: {took:?}");
        world.assert_all_saved_once();
    }
}

#[test]
fn a_slow_link_is_learnt_and_then_sees_no_retries() {
    let mut world = World::new(1, HOUR);
    world.link.extra = ms(350);
    world.report_every(secs(5), 3);
    world.sent.clear();
    world.report_every(secs(5), 50);

    assert_eq!(world.sent.len(), 50);
}

#[test]
fn silence_is_probed_every_two_seconds_then_every_eight_and_causes_no_handshake() {
    let mut world = World::connected(1, HOUR);
    world.link = Link::DOWN;
    world.report_every(secs(5), 60);
    world.link = Link::default();
    world.assert_all_saved_once();

    assert_eq!(world.hellos(), 0);
    let gaps: Vec<(Duration, Duration)> = world
        .sent
        .windows(2)
        .map(|two| (two[0].at, two[1].at - two[0].at))
        .collect();
    assert!((ms(250)..ms(400)).contains(&gaps[0].1));
    for (at, gap) in gaps {
        assert!(
            gap <= if at < secs(50) { secs(2) } else { secs(8) },
            "{gap:?} at {at:?}"
        );
        assert!(
            gap > secs(6) || !(secs(80)..secs(290)).contains(&at),
            "{gap:?} at {at:?}"
        );
    }
}

#[test]
fn a_busy_group_is_left_alone_for_as_long_as_it_asks() {
    let mut world = World::connected(1, HOUR);
    world.group.busy_ms = Some(3000);
    world.report_every(ms(200), 14);
    assert_eq!(world.sent.len(), 1);

    world.group.busy_ms = None;
    world.assert_all_saved_once();
}

#[test]
fn after_a_reboot_the_first_packet_carries_the_report() {
    let mut world = World::connected(1, HOUR);
    world.report_every(secs(1), 2);
    world.reboot();
    world.push(50);

    assert_eq!(world.drain(), ms(200));
}

#[test]
fn a_tiny_report_whose_ack_was_lost_is_padded_to_draw_another() {
    let mut world = World::connected(1, HOUR);
    world.link.loses_all_replies = true;
    world.push(1);
    world.run_for(ms(200));
    world.link.loses_all_replies = false;

    world.assert_all_saved_once();
    assert_eq!(
        Vec::from_iter(world.sent.iter().map(|sent| sent.bytes.len())),
        [42, 54]
    );
}

#[test]
fn a_backlog_beyond_one_tickets_numbers_is_saved_once_though_every_packet_is_replayed_a_wrap_later()
{
    let mut world = World::connected(1, HOUR);
    for _ in 0..14 {
        (0..10_000).for_each(|_| world.push(4));
        world.drain();
        for old in world.sent.iter().step_by(7) {
            world.group.receive(&old.bytes, world.now);
        }
    }

    world.assert_all_saved_once();
    assert_eq!(world.hellos(), 4);
}

#[test]
fn a_reboot_after_a_lost_ack_saves_nothing_twice() {
    let mut world = World::connected(1, HOUR);
    world.link.loses_all_replies = true;
    world.report_every(ms(10), 10);
    world.push(50);
    world.reboot();
    world.link.loses_all_replies = false;

    world.assert_all_saved_once();
}

#[test]
fn a_vehicle_whose_storage_was_rolled_back_renumbers_instead_of_losing_reports() {
    // With as many new reports as it forgot, only the hash can tell.
    for new_reports in [1, 3, 5] {
        let mut world = World::connected(1, HOUR);
        world.report_every(secs(1), 2);
        let mut old_disk = world.vehicle.outbox().clone();
        world.report_every(secs(1), 3);
        for number in 0..new_reports {
            old_disk.push(&[number]).unwrap();
            world.pushed.push(vec![number]);
        }
        world.reboot_with(old_disk);

        world.assert_all_saved_once();
        let moves: Vec<_> = world
            .acks()
            .filter_map(|it| it.renumbered)
            .map(|it| (it.from.next, it.to.next))
            .collect();
        assert_eq!(moves, [(2, 5)]);
    }
}

#[test]
fn a_report_that_was_never_sent_is_not_taken_for_an_earlier_one_with_the_same_bytes() {
    let mut world = World::connected(1, HOUR);
    let disk_before_any_report = world.vehicle.outbox().clone();
    world.push_bytes(b"parked");
    world.drain();

    for outbox in [disk_before_any_report, MemoryOutbox::new(1)] {
        world.reboot_with(outbox);
        world.push_bytes(b"parked");
        world.assert_all_saved_once();
    }
}

#[test]
fn a_group_restored_from_an_old_backup_is_found_out_and_reporting_goes_on() {
    let mut world = World::connected(1, HOUR);
    let backup = world.group.session.clone();
    world.report_every(secs(1), 3);
    world.group.session = backup;
    world.pushed.clear();
    world.report_every(secs(1), 3);

    world.assert_all_saved_once();
    assert_eq!(
        world
            .acks()
            .filter(|acked| acked.renumbered.is_some())
            .count(),
        1
    );
}

#[test]
fn a_revoked_vehicle_falls_silent_and_keeps_its_reports() {
    for reboots in [false, true] {
        let mut world = World::connected(1, HOUR);
        world.group.session.revoked = true;
        if reboots {
            world.reboot();
        }
        world.report_every(secs(5), 5);

        assert!(world.vehicle.is_revoked());
        assert_eq!((world.sent.len(), world.vehicle.outbox().len()), (1, 5));
        assert_eq!(world.sent[0].what == Sent::Hello, reboots);

        world.group.session.revoked = false;
        world.run_for(2 * HOUR);
        assert!(
            world.vehicle.outbox().is_empty(),
            "it asks again now and then"
        );
    }
}
