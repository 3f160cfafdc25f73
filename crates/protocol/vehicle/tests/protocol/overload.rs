//! A vehicle does not make overload worse: it keeps its packets full, and waits when it is told to.

use wire::{MAX_DATAGRAM_BYTES, MIN_PATH_BYTES};
use wrenfield_vehicle::{MemoryOutbox, Outbox};

use crate::world::{HOUR, Link, World, ms, secs};

/// Pushes a backlog over a sound link, and gives the length of its first packet.
fn next_backlogs_packet(world: &mut World) -> usize {
    world.sent.clear();
    (0..30).for_each(|_| world.push(60));
    world.drain();
    world.sent[0].bytes.len()
}

/// It has lately found its path to be narrow, though it no longer is.
fn narrowed() -> World {
    let mut world = World::connected(1, HOUR);
    world.link.mtu = Some(300);
    (0..100).for_each(|_| world.push(60));
    world.drain();
    world.link.mtu = None;
    world
}

#[test]
fn a_saturated_servers_silence_is_not_taken_for_a_narrow_path() {
    // Each way, so that 51% and 75% of packets have no answer.
    for loss in [0.3, 0.5] {
        let (mut datagrams, mut reports, mut narrow, mut gave_up) = (0, 0, 0, 0);
        for seed in 0..200 {
            let mut world = World::connected(seed, HOUR);
            world.link.loss = loss;
            for _ in 0..120 {
                world.report_every(ms(500), 1);
                gave_up += usize::from(world.vehicle.too_long_for_path().is_some());
            }
            world.link = Link::default();
            world.assert_all_saved_once();
            (datagrams, reports) = (datagrams + world.sent.len(), reports + world.pushed.len());
            world.run_for(secs(10));
            narrow += usize::from(next_backlogs_packet(&mut world) < 1000);
        }
        let each = datagrams as f64 / reports as f64;
        println!(
            "at a loss of {loss}: {each:.2} datagrams a report, and {narrow} of 200 still narrow"
        );
        assert_eq!((narrow, gave_up), (0, 0));
    }
}

#[test]
fn a_wrong_guess_is_undone_within_seconds() {
    let mut world = narrowed();
    world.run_for(secs(4));

    assert!(next_backlogs_packet(&mut world) > 1000);
    assert!(next_backlogs_packet(&mut world) > 1000);
}

#[test]
fn a_busy_brings_back_the_full_size_and_its_answer_to_a_long_packet_ends_the_guess() {
    let mut world = narrowed();
    world.link.mtu = Some(300);
    for _ in 0..30 {
        next_backlogs_packet(&mut world);
        world.run_for(secs(3));
    }
    (world.link.mtu, world.group.busy_ms) = (None, Some(500));
    world.sent.clear();
    (0..30).for_each(|_| world.push(60));
    world.run_for(secs(2));
    assert!(world.sent[0].bytes.len() <= 300 && world.sent.last().unwrap().bytes.len() > 1000);

    // Were it still guessing, one loss would send it back to short packets.
    (world.link, world.group.busy_ms) = (Link::DOWN, None);
    world.sent.clear();
    world.run_for(secs(2));
    assert!(world.sent.len() > 1 && world.sent.iter().all(|sent| sent.bytes.len() > 1000));
}

#[test]
fn a_narrow_path_is_still_found_when_it_is_lossy_slow_or_busy_and_is_then_seldom_probed() {
    let narrow = Link {
        mtu: Some(300),
        ..Link::default()
    };
    let links = [
        (
            Link {
                loss: 0.1,
                ..narrow
            },
            0,
        ),
        (
            Link {
                extra: ms(1200),
                ..narrow
            },
            0,
        ),
        (narrow, 4),
    ];
    for (seed, (link, busy_one_in)) in (0..60).zip(links.into_iter().cycle()) {
        let mut world = World::connected(seed, HOUR);
        world.link = link;
        for second in 0..600 {
            world.group.busy_ms =
                (second < 60 && busy_one_in > 0 && second % busy_one_in == 0).then_some(500);
            (0..8).for_each(|_| world.push(60));
            world.run_for(secs(1));
        }
        assert!(
            world.vehicle.outbox().len() < 100,
            "seed {seed}: {}",
            world.vehicle.outbox().len()
        );
        let late = world.sent.iter().filter(|sent| sent.at > secs(300));
        let probes = late.filter(|sent| sent.bytes.len() > 300).count();
        assert!(
            probes < if busy_one_in > 0 { 20 } else { 60 },
            "seed {seed}: {probes}"
        );
        world.assert_all_saved_once();
    }
}

#[test]
fn a_busy_that_comes_late_is_obeyed_but_its_copies_are_not() {
    let mut world = World::connected(1, HOUR);
    (world.link, world.group.busy_ms) = (Link::DOWN, Some(5000));
    world.push(MIN_PATH_BYTES / 2);
    world.run_for(secs(1));
    let late = world
        .group
        .receive(&world.sent[0].bytes, world.now)
        .pop()
        .unwrap();
    assert!(world.sent.len() > 1);
    world.deliver(&late);
    (world.link, world.group.busy_ms) = (Link::default(), None);

    world.sent.clear();
    for tenth in 0..80 {
        assert!(tenth >= 50 || world.sent.is_empty());
        world.push(MAX_DATAGRAM_BYTES / 12);
        world.vehicle.link_is_back();
        world.deliver(&late);
        world.run_for(ms(100));
    }
    assert!(!world.waits.is_empty());
    world.assert_all_saved_once();
}

/// A shard splits for such packets. Two of these reports would fill one to its last byte.
#[test]
fn a_vehicle_says_that_it_is_falling_behind_only_while_its_backlog_grows() {
    let mut world = World::connected(1, HOUR);
    let slow = || Link {
        extra: ms(200),
        ..Link::default()
    };
    for (link, reports_a_second, seconds) in [
        (slow(), 2000, 1),
        (slow(), 2, 60),
        (Link::DOWN, 20, 60),
        (slow(), 2, 120),
    ] {
        world.link = link;
        for _ in 0..seconds {
            (0..reports_a_second).for_each(|_| world.push(579));
            world.run_for(secs(1));
        }
    }
    assert!(world.vehicle.outbox().len() <= 2);
    assert_eq!(world.group.sent_while_falling_behind, 0);

    for _ in 0..200 {
        (0..60).for_each(|_| world.push(579));
        world.run_for(ms(100));
    }
    let saved = 12_000 - world.vehicle.outbox().len();
    let said = world.group.sent_while_falling_behind;
    assert!(2 * said > saved, "{said} of {saved}");
    world.assert_all_saved_once();
}

/// Its backlog cannot grow, but it is as far behind as a vehicle can be.
#[test]
fn a_vehicle_says_that_it_is_falling_behind_while_its_outbox_keeps_refusing_reports() {
    // The smaller is all in flight at once.
    for capacity in [10, 500] {
        let mut world = World::new(1, HOUR);
        world.reboot_with(MemoryOutbox::new(capacity));
        let offer = |world: &mut World, reports: usize, times| {
            for _ in 0..times {
                for _ in 0..reports {
                    match world.vehicle.outbox().len() < capacity {
                        true => world.push(579),
                        false => assert!(world.vehicle.push(&[0; 579]).is_err()),
                    }
                }
                world.run_for(ms(100));
            }
        };
        // One that filled out of coverage is only a backlog.
        offer(&mut world, 1, 20);
        world.link = Link::DOWN;
        offer(&mut world, 1, 600);
        world.link = Link {
            extra: ms(200),
            ..Link::default()
        };
        world.vehicle.link_is_back();
        for _ in 0..60 {
            offer(&mut world, 1, 1);
            world.run_for(secs(1));
        }
        assert!(world.vehicle.outbox().is_empty());
        assert_eq!(world.group.sent_while_falling_behind, 0);

        offer(&mut world, 100, 50);
        let (pushed, said) = (world.pushed.len(), world.group.sent_while_falling_behind);
        offer(&mut world, 100, 200);
        let saved = world.pushed.len() - pushed;
        let said = world.group.sent_while_falling_behind - said;
        assert!(
            2 * said > saved,
            "{said} of {saved}, with room for {capacity}"
        );

        offer(&mut world, 0, 200);
        offer(&mut world, 1, 30);
        let said = world.group.sent_while_falling_behind;
        offer(&mut world, 1, 30);
        assert_eq!(world.group.sent_while_falling_behind, said);
        offer(&mut world, 0, 20);
        world.assert_all_saved_once();
    }
}
