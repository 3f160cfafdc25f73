//! A vehicle steps round a dead path, and pays little for that while there is none.

use std::time::Duration;

use wrenfield_vehicle::{MemoryOutbox, Path, Paths, Ports, Sent};

use crate::world::{HEADERS_BYTES, HOUR, Link, World, ms, secs};

const FOUR_ADDRESSES: Paths = Paths::new(4, Ports::Several);

/// It has learnt that a round trip takes 100 ms.
fn settled(seed: u64, paths: Paths) -> World {
    let mut world = World::connected(seed, HOUR).with_paths(paths);
    world.report_every(secs(3), 10);
    world.sent.clear();
    world.waits.clear();
    world
}

fn paths_taken(world: &World) -> Vec<Path> {
    world.sent.iter().map(|it| it.path).collect()
}

#[test]
fn the_first_copies_get_round_any_dark_site_or_any_two() {
    type IsDead = fn(Path) -> bool;
    let dark: [(IsDead, u64); 6] = [
        (|it| [0, 1].contains(&it.address), 300),
        (|it| [0, 2].contains(&it.address), 300),
        (|it| [0, 3].contains(&it.address), 300),
        (|it| it.address != 1, 300),
        (|it| it.address != 2, 300),
        (|it| it.address != 3, 300),
    ];
    for (seed, (is_dead, most_ms)) in (0..10).flat_map(|seed| dark.map(|it| (seed, it))) {
        for ports in [Ports::Fixed, Ports::OneAtATime, Ports::Several] {
            let mut world = settled(seed, Paths::new(4, ports));
            world.link.is_dead = Some(is_dead);
            world.report_every(secs(3), 40);

            world.assert_all_saved_once();
            assert!(world.longest_wait() <= ms(most_ms), "{:?}", world.waits);
            let wasted = world.sent.len() - 40;
            assert!(wasted <= 3 + 20, "{wasted}: one for each try of home");
        }
    }
}

#[test]
fn two_earlier_failovers_leave_enough_copies_for_two_dark_sites() {
    type IsDead = fn(Path) -> bool;
    let dark: [IsDead; 3] = [
        |it| it.address != 1,
        |it| it.address != 2,
        |it| it.address != 3,
    ];
    for is_dead in dark {
        let mut world = settled(1, FOUR_ADDRESSES);
        for _ in 0..2 {
            // Every copy is answered, so only one of them is free.
            world.link.is_dead = Some(|it| it.address == 0);
            world.link.extra = ms(40);
            world.report_every(secs(3), 1);
            (world.link.is_dead, world.link.extra) = (None, ms(0));
            world.report_every(secs(3), 4);
        }
        world.waits.clear();
        world.link.is_dead = Some(is_dead);
        world.report_every(secs(3), 1);

        world.assert_all_saved_once();
        assert!(world.longest_wait() <= ms(600), "{:?}", world.waits);
    }
}

#[test]
fn a_report_that_falls_due_among_copies_goes_by_the_path_that_answers() {
    for (seed, after_ms) in (0..6).flat_map(|seed| [150, 200, 250].map(|it| (seed, it))) {
        let mut world = settled(seed, FOUR_ADDRESSES);
        world.link.is_dead = Some(|it| it.address != 2);
        world.push(100);
        world.run_for(ms(after_ms));
        world.push(100);
        world.run_for(secs(3));

        world.assert_all_saved_once();
        assert!(world.longest_wait() <= ms(300), "{:?}", world.waits);
    }
}

#[test]
fn it_is_home_again_within_4_s_of_homes_return_and_within_2_after_a_mere_loss() {
    for (reports_while_dead, most) in [(1, secs(2)), (20, secs(4))] {
        let mut world = settled(1, FOUR_ADDRESSES);
        world.link.is_dead = Some(|it| it.address == 0);
        world.report_every(secs(1), reports_while_dead);
        world.link.is_dead = None;
        let back = world.now;
        world.report_every(secs(1), 60);

        let last_away = world.sent.iter().rfind(|it| it.path.address != 0).unwrap();
        assert!((back..back + most).contains(&last_away.at));
    }
}

#[test]
fn with_one_address_a_new_port_leaves_a_dead_server_and_is_kept() {
    let mut world = settled(1, Paths::new(1, Ports::Several));
    world.link.is_dead = Some(|it| it.port == 0);
    world.report_every(secs(3), 20);

    assert!(world.longest_wait() <= ms(250));
    assert_eq!(world.sent.len(), 20 + 2);
}

/// Bug 4008. A server of release 0.4.0 that is cut off says Busy, as does any that cannot reach one shard.
#[test]
fn paths_that_only_refuse_are_left_as_dead_ones_are() {
    type IsRefusing = fn(Path) -> bool;
    let cases: [(u8, IsRefusing); 5] = [
        (4, |it| it.address == 0),
        (4, |it| it.address != 1),
        (3, |it| it.address != 2),
        (2, |it| it.address == 0),
        (1, |it| it.port == 0),
    ];
    for (seed, (addresses, is_refusing)) in (0..10).flat_map(|seed| cases.map(|it| (seed, it))) {
        let paths = Paths::new(addresses, Ports::Several);
        for mut world in [
            settled(seed, paths),
            World::new(seed, HOUR).with_paths(paths),
        ] {
            world.link.is_refusing = Some(is_refusing);
            world.report_every(secs(3), 20);

            world.assert_all_saved_once();
            assert!(world.longest_wait() <= secs(10), "{:?}", world.waits);
        }
    }
}

/// Bug 3022.
#[test]
fn a_bad_nat_entry_for_every_port_that_it_has_is_left_behind() {
    for (ports, most) in [(Ports::Several, secs(14)), (Ports::OneAtATime, secs(30))] {
        for is_connected in [false, true] {
            let mut world = match is_connected {
                true => settled(1, Paths::new(1, ports)),
                false => World::new(1, HOUR).with_paths(Paths::new(1, ports)),
            };
            world.link.is_dead = Some(|it| usize::from(it.port) < Ports::SOCKETS);
            world.push(100);
            assert!(world.drain() <= most);
        }
    }
}

#[test]
fn it_goes_on_trying_every_path_however_long_it_hears_nothing() {
    let mut world = settled(1, FOUR_ADDRESSES);
    world.link = Link::DOWN;
    world.push(100);
    world.run_for(19 * HOUR);
    let last = &paths_taken(&world)[world.sent.len() - 4..];

    assert!(world.sent.len() > 300);
    assert!((0..4).all(|address| last.iter().any(|it| it.address == address)));
}

#[test]
fn a_handshake_steps_round_too_and_its_packet_follows_once_home_has_had_two_chances() {
    for seed in 0..10 {
        let mut world = World::new(seed, HOUR).with_paths(FOUR_ADDRESSES);
        world.link.is_dead = Some(|it| it.address != 2);
        world.group.wants_cookies = true;
        world.push(100);

        assert!(world.drain() < ms(3000 + 2 * 800));
        let packets = world.sent.iter().filter(|it| it.what != Sent::Hello);
        let addresses = Vec::from_iter(packets.map(|it| it.path.address));
        assert_eq!(addresses, [0, 0, 2, 2]);
    }
}

#[test]
fn a_cookie_is_answered_from_the_port_that_it_came_to_though_later_hellos_have_gone() {
    let mut world = World::new(1, HOUR).with_paths(Paths::new(1, Ports::Several));
    (world.link.extra, world.group.wants_cookies) = (ms(600), true);
    world.vehicle.connect();
    world.run_for(ms(1300));

    let (answer, before) = world.sent.split_last().unwrap();
    assert_ne!(answer.bytes, before[0].bytes);
    assert_ne!(before.last().unwrap().path, Path::HOME);
    assert_eq!(answer.path, Path::HOME);
}

#[test]
fn no_copy_goes_while_a_refusal_is_to_be_obeyed() {
    for is_urgent in [false, true] {
        let mut world = settled(1, FOUR_ADDRESSES);
        (world.vehicle.set_urgent_outbox(MemoryOutbox::new(1))).unwrap();
        // The refusal comes after the first copies have gone, and before the next is due.
        (world.link.extra, world.group.busy_ms) = (ms(40), Some(5000));
        match is_urgent {
            true => world.push_urgent(b"SOS"),
            false => world.push(100),
        }
        world.run_for(ms(180));
        let sent = world.sent.len();
        world.run_for(ms(5000));

        assert!(sent > 1);
        assert_eq!(world.sent.len(), sent);
    }
}

#[test]
fn copies_that_are_never_needed_stop_though_an_urgent_report_still_gets_them() {
    let mut world = settled(1, FOUR_ADDRESSES);
    (world.vehicle.set_urgent_outbox(MemoryOutbox::new(1))).unwrap();
    // Too seldom to be learnt, and too short for a timeout.
    for _ in 0..200 {
        world.link.extra = ms(70);
        world.report_every(secs(1), 1);
        world.link.extra = ms(0);
        world.report_every(secs(1), 7);
    }
    let copies = world.sent.len() - 1600;
    assert!((1..=8 + 1600 / 80).contains(&copies), "{copies}");

    world.link.is_dead = Some(|it| it.address != 3);
    world.push_urgent(b"SOS");
    assert!(world.drain() < ms(250));
}

#[test]
fn a_group_that_turns_slow_costs_one_reports_copies_and_moves_no_vehicle_from_home() {
    for seed in 0..20 {
        let mut world = settled(seed, FOUR_ADDRESSES);
        (world.link.extra, world.link.jitter) = (ms(60), ms(5));
        world.report_every(secs(1), 20);

        assert!(world.sent.len() <= 20 + 3);
        assert!(paths_taken(&world)[4..].iter().all(|it| it.address == 0));
    }
}

#[test]
fn every_report_is_saved_once_though_copies_race_on_an_awful_link() {
    for seed in 0..30 {
        let mut world = settled(seed, FOUR_ADDRESSES);
        (world.vehicle.set_urgent_outbox(MemoryOutbox::new(99))).unwrap();
        world.link = Link::AWFUL;
        for nth in 0..60_u8 {
            match nth % 10 {
                3 => world.push_urgent(&[nth]),
                5 => (0..30).for_each(|_| world.push(200)),
                7 => world.group.rekey(world.now),
                _ => world.push(100),
            }
            world.run_for(ms(700));
        }
        world.assert_all_saved_once();
    }
}

/// The bytes both ways, and the seconds that reports wait in all.
fn bill(paths: Paths, link: Link) -> (f64, f64) {
    let (mut bytes, mut waits) = (0, Duration::ZERO);
    for seed in 0..6 {
        let mut world = World::connected(seed, 100 * HOUR).with_paths(paths);
        world.received.clear();
        world.link = link;
        world.report_every(secs(3), 2000);
        world.assert_all_saved_once();
        let datagrams = world.sent.iter().map(|it| &it.bytes).chain(&world.received);
        bytes += datagrams.map(|it| it.len() + HEADERS_BYTES).sum::<usize>();
        waits += world.waits.iter().sum::<Duration>();
    }
    (bytes as f64, waits.as_secs_f64())
}

fn radio(round_trip_ms: u64, tail_ms: u64, loss: f64) -> Link {
    Link {
        extra: ms(round_trip_ms / 2 - 50),
        jitter: ms(round_trip_ms / 10),
        tail: ms(tail_ms),
        loss,
        ..Link::default()
    }
}

#[test]
fn copies_add_under_two_percent_to_the_bytes_of_any_radio_and_do_not_slow_it() {
    for (round_trip_ms, tail_ms, loss) in [
        (100, 3, 0.001),
        (100, 10, 0.005),
        (100, 20, 0.02),
        (100, 50, 0.05),
        (600, 100, 0.02),
        (2000, 300, 0.02),
        (8000, 500, 0.02),
        (20_000, 1000, 0.02),
    ] {
        let link = radio(round_trip_ms, tail_ms, loss);
        let [(old_bytes, old_wait), (bytes, wait)] =
            [Paths::AS_IN_0_3, FOUR_ADDRESSES].map(|it| bill(it, link));
        let (bytes, wait) = (bytes / old_bytes, wait / old_wait);
        println!(
            "{round_trip_ms} ms, {tail_ms} ms, {loss}: {bytes:.3} of the bytes, {wait:.3} of the wait"
        );
        assert!(bytes <= 1.02 && wait <= 1.05);
    }
}

#[test]
fn answers_that_are_replayed_or_come_late_cost_few_more_packets() {
    let sent = |seed, one_way, replays| {
        let mut world = World::connected(seed, HOUR).with_paths(Paths::new(4, Ports::Several));
        (world.link.loss, world.link.jitter) = (0.05, ms(20));
        for tick in 0..12_000 {
            world.link.extra = ms(one_way) * (tick / 3000 % 2);
            world.group.busy_ms = (tick % 1000 < 10).then_some(100);
            if tick % 100 == 0 {
                world.push(100);
            }
            world.run_for(ms(50));
            let heard = world.received.len();
            for nth in heard.saturating_sub(replays)..heard {
                world.deliver(&world.received[nth].clone());
            }
            world.received.truncate(heard);
        }
        world.assert_all_saved_once();
        world.sent.len()
    };
    for one_way in [0, 400, 6000] {
        let all = |replays| (0..10).map(|it| sent(it, one_way, replays)).sum::<usize>();
        let (calm, harassed) = (all(0), all(4));
        assert!(
            harassed < calm * 3 / 2,
            "{one_way} ms: {harassed}, for {calm}"
        );
    }
}
