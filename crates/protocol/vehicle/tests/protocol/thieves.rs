//! A server that was removed still answers at a further address, with all that it knew. The world fails the test if the
//! vehicle erases a report that the real group lacks.

use std::time::Duration;

use wrenfield_vehicle::{Paths, Ports};

use crate::world::{HOUR, Link, World, ms, secs};

/// Each vehicle has reported for a while, over a link to home that is this much longer than to the thief.
fn vehicles() -> impl Iterator<Item = World> {
    let kinds = [(2, Ports::Fixed), (4, Ports::Several)].into_iter();
    let kinds = kinds.flat_map(|it| [0, 150, 600].map(|further| (it, ms(further))));
    let kinds = kinds.flat_map(|it| (0..8).map(move |seed| (it, seed)));
    kinds.map(|(((addresses, ports), further), seed)| {
        let mut world = World::connected(seed, HOUR).with_paths(Paths::new(addresses, ports));
        world.link.extra_to_home = further;
        world.report_every(secs(1), 10);
        world.drain();
        world
    })
}

fn remove_the_thief(world: &mut World, then_wait: Duration) {
    world.drain();
    world.steal_a_server();
    world.group.rekey_fresh(world.now);
    world.run_for(then_wait);
}

/// Bug 4061.
#[test]
fn a_removed_server_has_no_report_erased_however_near_it_is() {
    for (reports, wait) in [(1, ms(0)), (1, secs(12)), (200, ms(0)), (200, HOUR)] {
        for mut world in vehicles() {
            remove_the_thief(&mut world, wait);
            (0..reports).for_each(|_| world.push(100));
            world.report_every(secs(1), 40);
            world.assert_all_saved_once();
        }
    }
}

#[test]
fn nor_ten_seconds_after_the_rekey_though_the_vehicle_was_using_its_address() {
    for (reports, away_for) in [(1, 1), (1, 4), (1, 20), (200, 20)] {
        for mut world in vehicles() {
            world.link.is_dead = Some(|it| it.address != 1);
            world.report_every(secs(1), away_for);
            world.drain();
            world.link.is_dead = None;
            remove_the_thief(&mut world, secs(10));
            (0..reports).for_each(|_| world.push(100));
            world.report_every(secs(1), 40);
            world.assert_all_saved_once();
        }
    }
}

#[test]
fn nor_if_the_first_packet_home_is_lost_or_coverage_returns_at_his_turn() {
    let outages = [ms(1)].into_iter().chain((8..40).map(secs));
    for outage in outages.chain([secs(100), HOUR]) {
        for mut world in vehicles() {
            remove_the_thief(&mut world, secs(10));
            let link = std::mem::replace(&mut world.link, Link::DOWN);
            world.report_every(outage, 1);
            world.link = link;
            world.report_every(secs(1), 5);
            world.run_for(secs(300));
            world.assert_all_saved_once();
        }
    }
}

#[test]
fn nor_by_welcoming_a_hello_that_home_has_missed() {
    for reboots in [false, true] {
        for mut world in vehicles() {
            remove_the_thief(&mut world, secs(10));
            if reboots {
                world.reboot();
            }
            world.push(100);
            // Packets of this length pass, and hellos do not.
            world.link.is_too_long_for_home = Some(190);
            world.run_for(secs(100));
            world.link.is_too_long_for_home = None;
            world.assert_all_saved_once();
        }
    }
}

#[test]
fn a_forged_objection_only_delays_a_vehicle_whose_home_is_dark() {
    for mut world in vehicles() {
        world.link.is_dead = Some(|it| it.address == 0);
        world.push(100);
        world.transmit();
        let echo = wire::Tag(*world.sent.last().unwrap().bytes.last_chunk().unwrap());
        let later = world.group.key_id().next(0).unwrap();
        world.deliver(&wire::Reply::expired(echo, later));

        assert!(world.drain() < secs(50));
    }
}

#[test]
fn the_slowest_links_still_step_round_a_dark_home() {
    for (one_way, loss) in [(0, 0.2), (1, 0.05), (4, 0.05), (6, 0.0), (10, 0.0)] {
        for (seed, addresses) in (0..6).flat_map(|seed| [2, 4, 8].map(|it| (seed, it))) {
            let paths = Paths::new(addresses, Ports::Several);
            let mut world = World::connected(seed, HOUR).with_paths(paths);
            (world.link.extra, world.link.loss) = (secs(one_way), loss);
            world.link.is_dead = Some(|it| it.address == 0);
            for gap in [secs(5), secs(60)] {
                world.report_every(gap, 20);
                world.assert_all_saved_once();
            }
        }
    }
}

/// To the vehicle this is just what two dark sites look like, and it must not wait for those.
#[test]
#[should_panic(expected = "was erased, but is not saved")]
fn known_issue_4300_a_removed_server_has_no_report_erased_while_home_is_dark() {
    let mut world = vehicles().next().unwrap();
    remove_the_thief(&mut world, secs(10));
    world.link.is_dead = Some(|it| it.address == 0);
    world.report_every(secs(1), 10);
}

fn with_home_dark(seed: u64, addresses: u8, round_trip: Duration) -> World {
    let paths = Paths::new(addresses, Ports::Several);
    let mut world = World::new(seed, HOUR).with_paths(paths);
    world.link.extra = round_trip / 2 - ms(50);
    world.report_every(secs(10), 3);
    world.drain();
    world.waits.clear();
    world.link.is_dead = Some(|it| it.address == 0);
    world
}

/// Bug 4460.
#[test]
fn asking_a_dark_home_costs_a_backlog_little() {
    for (seed, round_trip) in (0..4).flat_map(|seed| [ms(100), secs(3)].map(|it| (seed, it))) {
        let [away, at_home] = [true, false].map(|is_dark| {
            let mut world = with_home_dark(seed, 4, round_trip);
            world.link.is_dead = world.link.is_dead.filter(|_| is_dark);
            world.link.radio = Some((300, secs(2)));
            (0..3000).for_each(|_| world.push(400));
            world.drain()
        });
        assert!(
            away <= at_home * 5 / 4 + 8 * round_trip,
            "{away:?}, for {at_home:?}"
        );
    }
}

/// Bug 4462.
#[test]
fn a_narrow_path_is_found_while_home_is_dark() {
    for (seed, addresses) in (0..10).flat_map(|seed| [2, 3, 4].map(|it| (seed, it))) {
        let mut world = with_home_dark(seed, addresses, ms(100));
        world.link.mtu = Some(508);
        world.report_every(secs(5), seed as usize % 3);
        (0..12).for_each(|_| world.push(150));
        let took = world.drain();
        assert!(took <= secs(40), "{took:?} with {addresses} addresses");
    }
}

/// Bug 4463.
#[test]
fn a_dark_home_costs_a_slow_link_a_few_round_trips() {
    for seed in 0..10 {
        let mut world = with_home_dark(seed, 4, secs(3));
        world.report_every(secs(15), 6);
        world.drain();
        assert!(world.longest_wait() <= secs(11), "{:?}", world.waits);
    }
}

/// Bug 4464.
#[test]
fn a_vehicle_whose_acks_all_come_late_can_boot_while_home_is_dark() {
    for (seed, addresses) in (0..10).flat_map(|seed| [2, 4].map(|it| (seed, it))) {
        let mut world = World::new(seed, HOUR).with_paths(Paths::new(addresses, Ports::Several));
        world.link.extra = secs(10);
        world.link.is_dead = Some(|it| it.address == 0);
        world.report_every(secs(20), 12);
        assert!(world.vehicle.pending() <= 6, "{}", world.vehicle.pending());
        world.assert_all_saved_once();
    }
}
