//! An urgent report overtakes any backlog, and every report is still saved once.

use std::time::Duration;

use rand::Rng;
use wire::Position;
use wrenfield_vehicle::{MemoryOutbox, Outbox, PushError};

use crate::world::{HOUR, Link, World, ms, secs};

const ROUND_TRIP: Duration = ms(100);

fn world(seed: u64) -> World {
    let mut world = World::new(seed, HOUR);
    world
        .vehicle
        .set_urgent_outbox(MemoryOutbox::new(100))
        .unwrap();
    world
}

/// It has reported for a while, and then had no coverage for this long.
fn away(hours: u32, leave: impl FnOnce(&mut World)) -> World {
    let mut world = world(1);
    world.report_every(secs(5), 3);
    leave(&mut world);
    world.link = Link::DOWN;
    world.report_every(secs(5), 720 * hours as usize);
    world
}

/// From the link's return to the urgent report's ack.
fn wait_on_return(mut world: World) -> Duration {
    world.link = Link::default();
    world.vehicle.link_is_back();
    let returned = world.now;
    while world
        .vehicle
        .urgent_outbox()
        .is_some_and(|it| !it.is_empty())
    {
        world.run_for(ms(10));
    }
    let waited = world.now - returned;
    assert!(world.vehicle.outbox().len() > 500, "it overtook nothing");
    world.assert_all_saved_once();
    assert!(world.acks().all(|it| it.renumbered.is_none()));
    waited
}

#[test]
fn an_urgent_report_is_saved_within_two_round_trips_whatever_the_vehicle_holds() {
    fn in_mid_backlog(world: &mut World) {
        (0..5000).for_each(|_| world.push(100));
        world.run_for(ms(640));
        world.link.loses_all_replies = true;
        world.run_for(ms(100));
    }
    let leavings: [fn(&mut World); 3] = [|_| {}, in_mid_backlog, |it| it.vehicle.declare(5)];
    let befallings: [fn(&mut World); 2] = [|_| {}, World::reboot];
    for (hours, leave) in [8, 30]
        .into_iter()
        .flat_map(|hours| leavings.map(|it| (hours, it)))
    {
        for (is_pushed_first, befall) in [true, false]
            .into_iter()
            .flat_map(|first| befallings.map(|it| (first, it)))
        {
            let mut world = away(hours, leave);
            if is_pushed_first {
                world.push_urgent(b"SOS");
                world.report_every(secs(5), 100);
            }
            befall(&mut world);
            if !is_pushed_first {
                world.push_urgent(&[7; 1024]);
            }
            let waited = wait_on_return(world);
            assert!(waited <= 2 * ROUND_TRIP, "{waited:?}");
        }
    }
}

#[test]
fn so_is_a_new_vehicles_first_and_one_that_is_pushed_amid_a_backlog() {
    for after in [ms(0), ms(150), ms(420), ms(850)] {
        let mut world = world(1);
        (0..20_000).for_each(|_| world.push(100));
        if !after.is_zero() {
            world.run_for(after);
        }
        world.push_urgent(b"SOS");
        let waited = wait_on_return(world);
        assert!(waited <= 2 * ROUND_TRIP, "{waited:?} after {after:?}");
    }
}

#[test]
fn it_does_not_wait_out_a_busy_that_a_backlog_drew_but_obeys_its_own() {
    let mut world = away(1, |_| {});
    (world.link, world.group.busy_ms) = (Link::default(), Some(30_000));
    world.vehicle.link_is_back();
    world.run_for(secs(1));
    world.sent.clear();
    world.push_urgent(b"SOS");
    world.run_for(secs(20));
    assert!((1..=2).contains(&world.sent.len()), "{}", world.sent.len());

    world.group.busy_ms = None;
    world.assert_all_saved_once();
}

#[test]
fn with_no_word_from_the_modem_it_is_tried_every_eight_seconds() {
    let mut world = away(2, |_| {});
    world.push_urgent(b"SOS");
    world.sent.clear();
    world.run_for(2 * HOUR);

    assert!(
        world
            .sent
            .windows(2)
            .all(|two| two[1].at - two[0].at <= secs(8))
    );
    assert!(world.now - world.sent.last().unwrap().at <= secs(8));
}

#[test]
fn it_takes_the_held_reports_with_it_in_their_order() {
    let mut world = world(1);
    world.report_every(secs(5), 1);
    world.vehicle.hold_for(1000 * HOUR);
    world.report_every(secs(5), 5);
    world.sent.clear();
    world.push_urgent(b"SOS");

    assert_eq!((world.drain(), world.sent.len()), (ROUND_TRIP, 1));
    assert_eq!(world.group.session.saved[6], b"SOS");
    world.assert_all_saved_once();
}

#[test]
fn it_is_refused_with_no_outbox_of_its_own_and_taken_though_the_other_is_full() {
    let mut world = World::new(1, HOUR);
    world.reboot_with(MemoryOutbox::new(1));
    world.push(10);
    assert!(matches!(
        world.vehicle.push_urgent(b"SOS", world.now),
        Err(PushError::Full)
    ));

    world
        .vehicle
        .set_urgent_outbox(MemoryOutbox::new(1))
        .unwrap();
    world.push_urgent(b"SOS");
    world.assert_all_saved_once();
}

#[test]
fn packets_that_beat_it_to_the_shard_keep_their_places() {
    let mut world = world(1);
    world.report_every(secs(1), 1);
    world.link = Link::DOWN;
    (0..30).for_each(|_| world.push(100));
    world.run_for(ms(10));
    let delayed = Vec::from_iter(
        world.sent[world.sent.len() - 3..]
            .iter()
            .map(|it| it.bytes.clone()),
    );
    world.reboot();
    world.link = Link::default();
    world.push_urgent(b"SOS");
    // The welcome has been sent, and the packet that opens its ticket has not arrived.
    world.run_for(ms(120));
    delayed
        .iter()
        .for_each(|it| drop(world.group.receive(it, world.now)));
    assert_eq!(world.group.session.saved.len(), 31);

    world.assert_all_saved_once();
    assert_eq!(world.group.session.saved[31], b"SOS");
}

#[test]
fn a_power_cut_between_the_two_outboxes_writes_saves_nothing_twice() {
    for steps in 0..=2 {
        let mut world = world(1);
        world.report_every(secs(1), 1);
        (0..3).for_each(|_| world.push(100));
        world.push_urgent(b"SOS");
        let (mut outbox, mut urgent) = (
            world.vehicle.outbox().clone(),
            world.vehicle.urgent_outbox().unwrap().clone(),
        );
        world.drain();
        let end: Position = world.vehicle.outbox().position().unwrap();
        if steps > 0 {
            urgent.number_from(end).unwrap();
        }
        if steps > 1 {
            outbox.release(3, end).unwrap();
        }
        world.reboot_with(outbox);
        world.vehicle.set_urgent_outbox(urgent).unwrap();
        world.push(100);

        world.assert_all_saved_once();
        assert!(world.acks().all(|it| it.renumbered.is_none()));
    }
}

/// Bug 680.
#[test]
fn one_whose_opening_packet_arrives_after_an_empty_one_is_saved_once() {
    let mut world = world(1);
    world.link.mtu = Some(300);
    world.push(60);
    world.push_urgent(&[7; 800]);
    while world.acks().next().is_none() {
        world.run_for(ms(10));
    }

    let late = world.sent.iter().find(|it| it.bytes.len() > 800).unwrap();
    world.group.receive(&late.bytes, world.now);
    world.link.mtu = None;
    world.assert_all_saved_once();
}

/// Bug 840.
#[test]
fn the_ack_of_an_ordinary_report_with_the_same_bytes_does_not_erase_it() {
    for is_lost in [true, false] {
        let mut world = world(1);
        world.report_every(secs(1), 1);
        for report in ["door open", "at the depot"] {
            world.push_bytes(report.as_bytes());
            world.transmit();
        }
        world.push_urgent(b"door open");
        world.link.loses_every = is_lost.then_some(1);
        world.transmit();
        world.link = Link::default();

        world.assert_all_saved_once();
        assert!(world.acks().all(|it| it.renumbered.is_none()));
    }
}

#[test]
fn it_and_an_ordinary_report_with_the_same_bytes_keep_their_own_times_through_a_reboot() {
    for urgent_is_first in [true, false] {
        let mut world = world(1);
        world.report_every(secs(1), 1);
        world.link.loses_all_replies = true;
        if !urgent_is_first {
            world.push_dated_bytes(vec![7; 1024]);
        } else {
            world.vehicle.hold_for(1000 * HOUR);
            (0..3).for_each(|_| world.push_dated_bytes(vec![7; 1024]));
        }
        world.run_for(secs(100));
        world.link.loses_every = (!urgent_is_first).then_some(1);
        world.push_urgent(&[7; 1024]);
        world.run_for(secs(1));
        assert_eq!(world.group.session.saved.len(), 2);
        world.reboot();
        world.link = Link::default();

        world.assert_all_saved_once();
        let made = &world.group.session.made;
        let recent = made.iter().filter(|(at, _)| *at > 100.0);
        assert_eq!(recent.count(), 1, "{made:?}");
    }
}

#[test]
fn so_they_do_if_a_packet_from_before_the_reboot_comes_just_after_the_welcome() {
    let mut world = world(1);
    world.report_every(secs(1), 1);
    world.link = Link::DOWN;
    world.push_dated_bytes(b"at the depot".into());
    world.push_urgent(b"door open");
    world.transmit();
    let delayed = world.sent.last().unwrap().bytes.clone();
    world.run_for(secs(5));
    world.push_dated_bytes(b"door open".into());
    world.reboot();
    world.link = Link::default();
    world.run_for(ms(75));
    world.group.receive(&delayed, world.now);
    assert_eq!(world.group.session.saved.len(), 3);

    world.assert_all_saved_once();
    let urgent = world.acks().find(|it| it.was_urgent);
    assert_eq!(urgent.unwrap().released.end, 3);
}

/// Bug 1041.
#[test]
fn one_whose_erasure_failed_is_not_sent_again_after_a_later_boot() {
    let mut world = world(1);
    world.push_urgent(b"SOS");
    let mut urgent = world.vehicle.urgent_outbox().unwrap().clone();
    world.drain();
    let end = world.vehicle.outbox().position().unwrap();
    urgent.number_from(end).unwrap();
    world.report_every(secs(1), 1);

    world.reboot();
    world.vehicle.set_urgent_outbox(urgent).unwrap();
    world.assert_all_saved_once();
}

#[test]
fn every_report_of_either_kind_is_saved_once_and_in_its_order_through_any_mix_of_faults() {
    mix_faults(secs(2), World::push, |nth| {
        format!("urgent {nth} ").repeat([1, 1, 80][nth % 3]).into()
    });
}

#[test]
fn so_it_is_when_nearly_all_have_the_same_bytes() {
    let push = |world: &mut World, _| {
        let letter = world.rng.random_range(0..2);
        world.push_dated_bytes(vec![letter; 300]);
    };
    mix_faults(secs(2), push, |nth| vec![nth as u8 % 2; 300]);
}

#[test]
fn so_it_is_when_many_acks_come_too_late() {
    mix_faults(secs(14), World::push, |nth| vec![nth as u8; 60]);
}

fn mix_faults(jitter: Duration, push: fn(&mut World, usize), urgent_report: fn(usize) -> Vec<u8>) {
    for seed in 0..400 {
        let mut world = world(seed);
        for nth in 0..150 {
            match world.rng.random_range(0..100) {
                0..6 => world.reboot(),
                6..8 => world.group.rekey(world.now),
                8 => world.group.rekey_fresh(world.now),
                9 => world.link.mtu = Some(world.rng.random_range(256..1200)),
                10..13 => world.link = Link::DOWN,
                13..20 => world.link = Link::AWFUL,
                20..24 => {
                    world.link = Link {
                        jitter,
                        ..Link::AWFUL
                    }
                }
                24..27 => world.link.loses_all_replies ^= true,
                27..33 => world.group.busy_ms = world.rng.random_bool(0.2).then_some(300),
                33..40 => (0..100).for_each(|_| push(&mut world, 60)),
                // Any old packet may yet arrive, and at the worst moment.
                40..60 if !world.sent.is_empty() => {
                    let from = world
                        .sent
                        .len()
                        .saturating_sub(world.rng.random_range(1..40));
                    for old in world.sent[from..].iter().take(5) {
                        world.group.receive(&old.bytes, world.now);
                    }
                }
                60..75 => world.push_urgent(&urgent_report(nth)),
                75..77 => world.vehicle.hold_for(secs(nth as u64 % 3)),
                _ => push(&mut world, [1, 80, 1024][nth % 3]),
            }
            let pause = [ms(0), ms(30), ms(120), secs(3)][world.rng.random_range(..4_usize)];
            world.run_for(pause);
        }
        (world.link, world.group.busy_ms) = (Link::default(), None);

        world.assert_all_saved_once();
        assert!(
            world.acks().all(|it| it.renumbered.is_none()),
            "seed {seed}"
        );
    }
}
