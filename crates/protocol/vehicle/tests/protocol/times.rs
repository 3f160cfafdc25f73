//! Reports say when they were made, never too early, and a map can find the newest.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wire::{Features, Position};
use wrenfield_vehicle::{MemoryOutbox, Outbox, Paths, Ports};

use crate::world::{HOUR, Link, World, ms, secs};

fn push_every_5_s(world: &mut World, reports: usize) {
    for _ in 0..reports {
        world.push_dated(100);
        world.run_for(secs(5));
    }
}

/// For each saved report, how much later than the truth it is dated, in seconds.
fn errors(world: &World) -> Vec<f64> {
    let saved = world
        .group
        .session
        .saved
        .iter()
        .zip(&world.group.session.made);
    let error = |(report, (made, _)): (_, &(f64, u32))| made - world.made_at[report].as_secs_f64();
    saved.map(error).collect()
}

fn last_making(world: &World) -> wire::Making {
    wire::Making {
        age_s: 0,
        overtaken_by: world.group.session.made.last().unwrap().1,
    }
}

/// As a map finds it.
fn newest(world: &World) -> Vec<u8> {
    let session = &world.group.session;
    session.saved[session.saved.len() - 1 - last_making(world).places_back() as usize].clone()
}

fn out_of_coverage() -> World {
    let mut world = World::connected(1, HOUR);
    let urgent = MemoryOutbox::new(9);
    world.vehicle.set_urgent_outbox(urgent).unwrap();
    world.link = Link::DOWN;
    world
}

fn return_to_coverage(world: &mut World) {
    world.link = Link::default();
    world.vehicle.link_is_back();
    world.assert_all_saved_once();
}

#[test]
fn a_report_is_dated_within_two_seconds_of_its_making_and_never_before() {
    let mut world = World::connected(1, HOUR);
    world.run_for(ms(700));
    push_every_5_s(&mut world, 10);
    world.vehicle.hold_for(secs(30));
    push_every_5_s(&mut world, 20);
    world.link = Link::DOWN;
    push_every_5_s(&mut world, 300);
    world.run_for(70 * HOUR);
    push_every_5_s(&mut world, 300);
    return_to_coverage(&mut world);

    assert!(errors(&world).iter().all(|it| (0.0..2.1).contains(it)));
}

#[test]
fn a_fresh_reports_time_costs_nothing_and_a_backlogs_about_a_byte_each() {
    let bytes = |features, is_away| {
        let mut world = World::new(1, 100 * HOUR);
        world.group.features = features;
        world.report_every(secs(1), 1);
        world.link = if is_away { Link::DOWN } else { Link::default() };
        world.sent.clear();
        push_every_5_s(&mut world, 1000);
        if is_away {
            world.sent.clear();
        }
        return_to_coverage(&mut world);
        world.sent.iter().map(|it| it.bytes.len()).sum::<usize>()
    };
    assert_eq!(
        bytes(Features::ALL, false),
        bytes(Features::default(), false)
    );
    let more = bytes(Features::ALL, true) - bytes(Features::default(), true);
    assert!((1000..1300).contains(&more), "{more}");
}

#[test]
fn time_while_off_counts_if_a_clock_runs_through_it_and_otherwise_reports_are_dated_late() {
    for has_clock in [true, false] {
        let mut world = World::connected(1, HOUR);
        world.link = Link::DOWN;
        world.vehicle.set_steady_date(secs(7_000_000), secs(0));
        push_every_5_s(&mut world, 50);
        world.run_for(10 * HOUR);
        world.reboot();
        if has_clock {
            world.vehicle.set_steady_date(secs(7_000_000), secs(0));
        }
        push_every_5_s(&mut world, 50);
        return_to_coverage(&mut world);

        let (errors, late) = (errors(&world), if has_clock { 0.0 } else { 36_005.0 });
        assert!(
            errors[..50]
                .iter()
                .all(|it| (late..late + 2.1).contains(it)),
            "{errors:?}"
        );
        assert!(
            errors[50..].iter().all(|it| (0.0..2.1).contains(it)),
            "{errors:?}"
        );
    }
}

#[test]
fn the_last_report_saved_always_leads_to_the_newest() {
    for reboots in [false, true] {
        let mut world = World::connected(1, HOUR);
        world
            .vehicle
            .set_urgent_outbox(MemoryOutbox::new(1))
            .unwrap();
        world.link = Link::DOWN;
        push_every_5_s(&mut world, 2000);
        world.push_urgent(b"here");
        world.link = Link::default();
        world.vehicle.link_is_back();
        world.run_for(ms(300));
        if reboots {
            world.reboot();
        }
        while world.vehicle.pending() > 0 {
            assert_eq!(newest(&world), b"here");
            world.run_for(ms(10));
        }
        assert_eq!(newest(&world), b"here");

        push_every_5_s(&mut world, 1);
        assert_eq!(Some(&newest(&world)), world.pushed.last());
    }
}

#[test]
fn a_report_that_only_just_fits_a_narrow_path_goes_without_its_time() {
    let mut world = World::connected(1, HOUR);
    world.link = Link::DOWN;
    (0..3).for_each(|_| world.push_dated(218));
    world.run_for(secs(10));
    world.link = Link {
        mtu: Some(256),
        ..Link::default()
    };
    world.assert_all_saved_once();
}

/// Bug 846.
#[test]
fn the_newest_is_found_after_any_run_of_urgent_and_ordinary_reports() {
    let runs = (0..64).map(|kinds| (kinds, 6, secs(3)));
    for (kinds, count, pause) in runs.chain([(0b011, 3, ms(0)), (0b101, 3, ms(0))]) {
        for reboots in [false, true] {
            let mut world = out_of_coverage();
            for nth in 0..count {
                match kinds >> nth & 1 {
                    1 => world.push_urgent(&[nth]),
                    _ => world.push_dated_bytes(vec![nth]),
                }
                world.run_for(pause);
                if reboots {
                    world.reboot();
                }
            }
            return_to_coverage(&mut world);
            assert_eq!(newest(&world), [count - 1], "{kinds:b} {reboots}");
        }
    }
}

/// Bugs 1002 and 1040.
#[test]
fn a_backlog_keeps_its_times_and_leads_to_the_newest_on_a_path_that_has_room_for_that() {
    for (mtu, length) in [(750, 650), (576, 500), (400, 340), (280, 215), (256, 200)] {
        let mut world = out_of_coverage();
        for nth in 0..60 {
            world.push_dated([100, 100, length][nth % 3]);
        }
        world.run_for(secs(100));
        world.push_urgent(b"here");
        world.link = Link {
            mtu: Some(mtu),
            ..Link::default()
        };
        world.assert_all_saved_once();

        let errors = errors(&world);
        // A packet may wait beyond a gap for 3 s.
        assert!(
            errors.iter().all(|it| (0.0..5.1).contains(it)),
            "{mtu}: {errors:?}"
        );
        assert_eq!(newest(&world), b"here", "{mtu}");
    }
}

/// Bug 1001.
#[test]
fn a_date_that_comes_late_in_a_boot_does_not_age_the_reports_before_it() {
    for date in [10 * HOUR, 500_000 * HOUR] {
        let mut world = out_of_coverage();
        push_every_5_s(&mut world, 10);
        world.vehicle.set_steady_date(date, secs(0));
        push_every_5_s(&mut world, 10);
        return_to_coverage(&mut world);
        assert!(errors(&world).iter().all(|it| (0.0..2.1).contains(it)));
    }
}

/// Bug 1326.
#[test]
fn so_it_does_on_a_path_that_has_room_only_for_the_reports() {
    for (mtu, spare) in [256, 576]
        .into_iter()
        .flat_map(|it| (0..13).map(move |n| (it, n)))
    {
        let mut world = out_of_coverage();
        (0..100).for_each(|_| world.push_dated(mtu - 38 - spare));
        world.run_for(secs(200));
        let urgent = vec![7; mtu - 38 - spare];
        world.push_urgent(&urgent);
        world.run_for(secs(20));
        world.link = Link {
            mtu: Some(mtu),
            loss: 0.1 * (spare % 2) as f64,
            ..Link::default()
        };
        world.assert_all_saved_once();

        let errors = errors(&world);
        assert!(
            errors.iter().all(|it| (0.0..6.1).contains(it)),
            "{mtu} {spare}: {errors:?}"
        );
        assert_eq!(newest(&world), urgent, "{mtu} {spare}");
    }
}

/// Bug 1326.
#[test]
fn a_report_keeps_its_time_whenever_a_spell_of_long_packets_being_lost_ends() {
    for tenths in 0..60 {
        let mut world = out_of_coverage();
        world.push_dated(700);
        world.run_for(secs(30));
        world.push_urgent(b"here");
        world.link = Link {
            mtu: Some(256),
            ..Link::default()
        };
        world.run_for(ms(100 * tenths));
        world.link = Link::default();
        world.assert_all_saved_once();
        assert!(
            errors(&world).iter().all(|it| (0.0..3.1).contains(it)),
            "{tenths}"
        );
        assert_eq!(newest(&world), b"here", "{tenths}");
    }
}

/// Bug 1361.
#[test]
fn the_newest_is_found_among_urgent_and_ordinary_reports_of_the_same_second() {
    for (kinds, pause) in (0..64).flat_map(|kinds| [0, 300].map(|it| (kinds, ms(it)))) {
        let mut world = out_of_coverage();
        for nth in 0..6 {
            match kinds >> nth & 1 {
                1 => world.push_urgent(&[nth]),
                _ => world.push_dated(700),
            }
            world.run_for(pause);
        }
        return_to_coverage(&mut world);
        let last = world.pushed.last().filter(|_| kinds < 32);
        assert_eq!(&newest(&world), last.unwrap_or(&vec![5]), "{kinds:b}");
    }
}

/// Bug 1362.
#[test]
fn a_report_that_is_pushed_late_keeps_its_time_and_is_not_taken_for_the_newest() {
    for earlier in [ms(1), secs(20)] {
        let mut world = out_of_coverage();
        world.run_for(ms(30_500));
        world.push_urgent(b"here");
        world.now -= earlier;
        world.push_dated(100);
        world.now += earlier;
        return_to_coverage(&mut world);
        assert!(errors(&world).iter().all(|it| (0.0..2.1).contains(it)));
        assert_eq!(newest(&world), b"here");
    }
}

/// Bug 1302.
#[test]
fn a_report_that_follows_an_urgent_one_in_its_second_is_dated_within_two_seconds() {
    let mut world = out_of_coverage();
    world.push_urgent(b"here");
    world.push_dated(100);
    world.run_for(ms(30_700));
    return_to_coverage(&mut world);
    assert!(errors(&world).iter().all(|it| *it < 2.1), "dated late");
}

/// Bug 1361.
#[test]
fn the_newest_of_one_second_is_found_after_a_reboot() {
    for (kinds, online) in (0..32).flat_map(|kinds| (0..6).map(move |it| (kinds, ms(70 * it)))) {
        let mut world = out_of_coverage();
        for nth in 0..5 {
            match kinds >> nth & 1 {
                1 => world.push_urgent(&[nth]),
                _ => world.push_dated(700),
            }
        }
        world.reboot();
        world.link = Link::default();
        world.run_for(online);
        world.reboot();
        world.drain();
        let last = world.pushed.last().filter(|_| kinds < 16);
        assert_eq!(
            &newest(&world),
            last.unwrap_or(&vec![4]),
            "{kinds:b} {online:?}"
        );
    }
}

/// Bug 2040.
#[test]
fn a_report_is_dated_as_well_after_a_reboot_at_any_part_of_a_second() {
    for (before, after) in (0..100).map(|it| (ms(it / 10 * 110), ms(it % 10 * 110))) {
        let mut world = out_of_coverage();
        world.vehicle.set_steady_date(HOUR + before, secs(0));
        world.push_dated(100);
        world.run_for(secs(30) + after);
        world.reboot();
        // The clock of the new boot is behind the old one by this much.
        let missed = secs(1) + after - before;
        world
            .vehicle
            .set_steady_date(HOUR + before + missed, secs(0));
        return_to_coverage(&mut world);
        let error = errors(&world)[0] + missed.as_secs_f64();
        assert!((0.0..2.1).contains(&error), "{before:?} {after:?}: {error}");
    }
}

/// Bug 2041.
#[test]
fn a_report_that_is_pushed_late_is_not_taken_for_the_newest_after_a_reboot() {
    for is_saved_first in [false, true] {
        let mut world = out_of_coverage();
        world.run_for(ms(30_500));
        let earlier = world.now - ms(1);
        world.push_urgent(b"here");
        if is_saved_first {
            return_to_coverage(&mut world);
        }
        let now = std::mem::replace(&mut world.now, earlier);
        world.push_dated(100);
        world.now = now;
        world.reboot();
        return_to_coverage(&mut world);
        assert_eq!(newest(&world), b"here", "{is_saved_first}");
    }
}

/// Bug 2042.
#[test]
fn a_clock_that_goes_back_at_a_boot_makes_no_old_urgent_report_the_newest() {
    let mut world = out_of_coverage();
    world.vehicle.set_steady_date(HOUR + secs(10), secs(0));
    world.push_urgent(b"here");
    return_to_coverage(&mut world);
    world.link = Link::DOWN;
    for reports in [1, 0] {
        world.reboot();
        world.vehicle.set_steady_date(HOUR, secs(0));
        push_every_5_s(&mut world, reports);
        world.run_for(secs(12));
    }
    return_to_coverage(&mut world);
    assert_eq!(Some(&newest(&world)), world.pushed.last());
}

/// Bug 2241.
#[test]
fn the_newest_is_found_among_urgent_reports_and_those_that_have_no_time() {
    for (kinds, length) in (0..64).flat_map(|kinds| [10, 700].map(|it| (kinds, it))) {
        for reboots in [false, true] {
            let mut world = out_of_coverage();
            for nth in 0..6 {
                match kinds >> nth & 1 {
                    1 => world.push_urgent(&[nth]),
                    _ => world.push(length),
                }
                world.run_for(secs(3));
                if reboots {
                    world.reboot();
                }
            }
            return_to_coverage(&mut world);
            let last = world.pushed.last().filter(|_| kinds < 32);
            assert_eq!(
                &newest(&world),
                last.unwrap_or(&vec![5]),
                "{kinds:b} {reboots}"
            );
            world.report_every(secs(5), 1);
            assert_eq!(Some(&newest(&world)), world.pushed.last());
        }
    }
}

/// Bug 2351. Release 0.2.0 stored no note with an urgent report.
#[test]
fn beside_an_urgent_report_from_before_an_upgrade_only_a_date_shows_a_report_to_be_older() {
    for undated in [0, 1, 5] {
        let mut world = out_of_coverage();
        world.vehicle.set_date(HOUR, secs(0));
        push_every_5_s(&mut world, 20);
        world.push_urgent(b"here");
        (0..undated).for_each(|_| world.push(700));
        let noted = world.vehicle.take_urgent_outbox().unwrap();
        let mut urgent = MemoryOutbox::new(9);
        noted.with_dated_report(0, |it, made| urgent.push_dated(it, made).unwrap());
        world.vehicle.set_urgent_outbox(urgent).unwrap();
        world.reboot();
        return_to_coverage(&mut world);
        let last = world.pushed.last().filter(|_| undated > 0);
        assert_eq!(&newest(&world), last.unwrap_or(&b"here".to_vec()));
    }
}

/// Bug 2242.
#[test]
fn a_backlog_keeps_its_times_through_a_reboot_though_its_last_reports_have_none() {
    for undated in [1, 2, 3, 4, 40] {
        let mut world = out_of_coverage();
        // The next boot's clock begins so far behind this one's.
        world.vehicle.set_date(HOUR, secs(0));
        push_every_5_s(&mut world, 20);
        for _ in 0..undated {
            world.push(100);
            let report = world.pushed.last().unwrap().clone();
            world.made_at.insert(report, world.now);
        }
        world.reboot();
        world.run_for(secs(100));
        return_to_coverage(&mut world);

        // It cannot know of the 5 s since the last time.
        let errors = &errors(&world)[..20];
        assert!(
            errors.iter().all(|it| (0.0..7.1).contains(it)),
            "{errors:?}"
        );
    }
}

/// A backlog that an urgent report has overtaken. That is saved, and most of the backlog is not.
fn overtaken() -> World {
    let mut world = out_of_coverage();
    world.push_dated(100);
    return_to_coverage(&mut world);
    world.link = Link::DOWN;
    push_every_5_s(&mut world, 500);
    world.push_urgent(b"here");
    world.link = Link::default();
    while world.vehicle.pending() > 500 {
        world.run_for(ms(1));
    }
    world
}

/// Bug 2043.
#[test]
fn it_vouches_for_a_pointer_only_to_a_group_that_knows_of_that() {
    for (features, is_sure) in [(Features::ALL, true), (Features::OF_VERSION_2, false)] {
        let mut world = overtaken();
        world.group.features = features;
        world.reboot();
        world.drain();
        assert_eq!(newest(&world), b"here");
        assert_eq!(last_making(&world).is_sure(), is_sure);
    }
}

/// Bug 2046.
#[test]
fn a_reboot_brings_back_no_pointer_from_before_a_renumbering() {
    let mut world = overtaken();
    world.link = Link::DOWN;
    world.run_for(secs(5));
    world.group.session.position.hash[0] ^= 1;
    world.link = Link::default();
    while world.acks().all(|it| it.renumbered.is_none()) {
        assert!(world.vehicle.pending() > 0);
        world.run_for(ms(1));
    }
    world.reboot();
    world.drain();
    assert_eq!(last_making(&world).places_back(), 0);
}

/// The group loses all that followed it, and the vehicle is renumbered.
fn go_back_to_the_urgent_report(world: &mut World, is_kept: bool) {
    world.link = Link::DOWN;
    world.run_for(secs(5));
    let session = &mut world.group.session;
    let at = session.saved.iter().position(|it| it == b"here").unwrap();
    session.saved.truncate(at + usize::from(is_kept));
    session.made.truncate(session.saved.len());
    session.position = (session.saved.iter()).fold(Position::default(), |at, it| at.after(it));
    world.link = Link::default();
    while world.acks().all(|it| it.renumbered.is_none()) {
        assert!(world.vehicle.pending() > 0);
        world.run_for(ms(1));
    }
}

/// Bug 2247.
#[test]
fn a_renumbering_keeps_the_pointer_only_if_the_group_has_kept_the_urgent_report() {
    for (is_kept, reboots) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = overtaken();
        while world.vehicle.pending() > 400 {
            world.run_for(ms(1));
        }
        go_back_to_the_urgent_report(&mut world, is_kept);
        if reboots {
            world.reboot();
        }
        world.drain();
        let last = world.pushed.last().unwrap().clone();
        assert_eq!(
            newest(&world),
            if is_kept { b"here".to_vec() } else { last }
        );
    }
}

/// Bug 2381.
#[test]
fn a_renumbering_makes_up_no_count_for_an_urgent_report_that_the_last_release_saved() {
    let mut world = overtaken();
    world.link = Link::DOWN;
    world.push(100);
    let mut urgent = world.vehicle.take_urgent_outbox().unwrap();
    let mut note = urgent.position().unwrap();
    note.hash[4..].fill(0);
    urgent.number_from(note).unwrap();
    world.vehicle.set_urgent_outbox(urgent).unwrap();
    let reboot = |world: &mut World| {
        world.reboot();
        world.vehicle.set_steady_date(HOUR, secs(0));
    };
    reboot(&mut world);
    world.link = Link::default();
    while world.vehicle.pending() > 400 {
        world.run_for(ms(1));
    }
    go_back_to_the_urgent_report(&mut world, true);
    reboot(&mut world);
    world.drain();
    assert_eq!(Some(&newest(&world)), world.pushed.last());
}

/// Bug 2249.
#[test]
fn no_report_goes_ahead_of_an_urgent_one_that_it_followed_though_another_is_waiting() {
    for is_dated in [true, false] {
        let mut world = out_of_coverage();
        world.push_urgent(b"first");
        match is_dated {
            true => world.push_dated(100),
            false => world.push(100),
        }
        world.push_urgent(b"second");
        return_to_coverage(&mut world);
        assert_eq!(world.group.session.saved[0], b"first");
        assert_eq!(newest(&world), b"second");
    }
}

/// Bug 2245. Each morning it pushes before it has a date, and it is never in coverage.
#[test]
fn a_report_from_before_its_boots_first_date_is_not_aged_by_the_next_boots() {
    for (mornings, gets_a_date) in (1..6).flat_map(|it| [(it, true), (it, false)]) {
        let mut world = out_of_coverage();
        let date = secs(1_800_000_000);
        world.vehicle.set_steady_date(date, secs(0));
        push_every_5_s(&mut world, 2);
        for _ in 0..mornings {
            world.run_for(8 * HOUR);
            world.reboot();
            world.run_for(secs(2));
            push_every_5_s(&mut world, 2);
            if gets_a_date {
                world.vehicle.set_steady_date(date, secs(0));
                push_every_5_s(&mut world, 2);
            }
        }
        world.reboot();
        world.vehicle.set_steady_date(date, secs(0));
        return_to_coverage(&mut world);

        let errors = errors(&world);
        assert!(errors.iter().all(|it| *it >= 0.0), "too early: {errors:?}");
        let close = if gets_a_date && mornings <= 3 {
            &errors
        } else {
            &errors[..1]
        };
        assert!(close.iter().all(|it| *it < 2.1), "{mornings}: {errors:?}");
    }
}

/// Bug 1001.
#[test]
fn a_step_of_the_clock_between_two_dates_ages_no_report() {
    for reboots in [false, true] {
        let mut world = out_of_coverage();
        world.vehicle.set_date(HOUR, secs(0));
        push_every_5_s(&mut world, 1);
        world.vehicle.set_date(2 * HOUR, secs(0));
        push_every_5_s(&mut world, 1);
        if reboots {
            world.run_for(HOUR);
            world.reboot();
            world.vehicle.set_steady_date(2 * HOUR, secs(0));
        }
        return_to_coverage(&mut world);
        assert!(errors(&world).iter().all(|it| (0.0..2.1).contains(it)));
    }
}

/// Bug 3150. Its clock has no battery, and starts each boot at the same date.
#[test]
fn nor_does_one_that_follows_a_date_behind_the_last_report() {
    for reboots in [false, true] {
        let mut world = out_of_coverage();
        world.vehicle.set_steady_date(HOUR, world.now);
        push_every_5_s(&mut world, 3);
        world.reboot();
        world.vehicle.set_steady_date(HOUR, world.now);
        push_every_5_s(&mut world, 1);
        world.vehicle.set_date(720 * HOUR, secs(0));
        push_every_5_s(&mut world, 1);
        if reboots {
            world.reboot();
            world.vehicle.set_steady_date(720 * HOUR, secs(0));
        }
        return_to_coverage(&mut world);
        let errors = errors(&world);
        assert!(errors.iter().all(|it| *it >= 0.0), "too early: {errors:?}");
    }
}

/// Bug 1001.
#[test]
fn nor_does_one_while_the_vehicle_is_off() {
    for reboots_again in [false, true] {
        let mut world = out_of_coverage();
        world.vehicle.set_date(HOUR, secs(0));
        push_every_5_s(&mut world, 1);
        world.reboot();
        world.vehicle.set_date(2 * HOUR, secs(0));
        push_every_5_s(&mut world, 1);
        if reboots_again {
            world.run_for(HOUR);
            world.reboot();
            world.vehicle.set_steady_date(2 * HOUR, secs(0));
        }
        return_to_coverage(&mut world);
        let errors = errors(&world);
        assert!(
            errors.iter().all(|it| (0.0..7.1).contains(it)),
            "{errors:?}"
        );
    }
}

#[test]
fn a_step_of_a_steady_clock_is_a_sleep_and_counts() {
    let mut world = out_of_coverage();
    world.vehicle.set_steady_date(HOUR, secs(0));
    push_every_5_s(&mut world, 1);
    world.vehicle.set_steady_date(2 * HOUR, secs(0));
    return_to_coverage(&mut world);
    assert!((0.0..2.1).contains(&(errors(&world)[0] + 3600.0)));
}

/// The date is set at any time, even while the vehicle is off. Some boots get it late, or never, or from a flat battery.
#[test]
fn no_life_of_boots_and_settings_dates_a_report_before_it_was_made() {
    for seed in 0..200 {
        let (mut world, mut rng) = (out_of_coverage(), ChaCha8Rng::seed_from_u64(seed));
        let (mut date, mut has_date) = (secs(1_800_000_000), false);
        for _ in 0..40 {
            match rng.random_range(0..7) {
                0 => {
                    world.run_for(ms(rng.random_range(0..3_000_000)));
                    world.reboot();
                    has_date = false;
                }
                1 => {
                    if has_date || rng.random() {
                        date += secs(rng.random_range(0..1000));
                        world.vehicle.set_date(date + world.now, world.now);
                    } else {
                        world.vehicle.set_steady_date(date + world.now, world.now);
                    }
                    has_date = true;
                }
                2 if !has_date && world.vehicle.pending() > 0 => {
                    world.vehicle.set_date(secs(0), world.now)
                }
                _ => push_every_5_s(&mut world, 1),
            }
        }
        return_to_coverage(&mut world);
        assert!(
            errors(&world).iter().all(|it| *it >= 0.0),
            "seed {seed}: {:?}",
            errors(&world)
        );
    }
}

/// Bug 1326.
#[test]
fn a_report_that_only_just_fits_has_no_time_if_the_route_changes_after_its_preface() {
    let mut world = out_of_coverage();
    world.push_dated(218);
    world.run_for(secs(200));
    world.link = Link {
        mtu: Some(256),
        ..Link::default()
    };
    while world.group.session.prefaces.is_empty() {
        assert!(world.vehicle.pending() > 0);
        world.run_for(ms(1));
    }
    // Another server has none.
    world.group.session.prefaces.clear();
    world.assert_all_saved_once();
    assert!(errors(&world)[0] >= 200.0, "it has only its arrival");
}

/// Bug 4051.
#[test]
fn a_report_keeps_its_time_though_its_retries_go_to_other_servers() {
    for (addresses, halves) in [2, 3, 4]
        .into_iter()
        .flat_map(|it| (0..80).map(move |n| (it, n)))
    {
        let mut world = out_of_coverage().with_paths(Paths::new(addresses, Ports::Several));
        world.push_dated(700);
        world.run_for(secs(30));
        world.push_urgent(b"here");
        world.link = Link {
            mtu: Some(256),
            ..Link::default()
        };
        world.run_for(ms(500 * halves));
        world.link = Link::default();
        world.assert_all_saved_once();
        let errors = errors(&world);
        assert!(
            errors.iter().all(|it| (0.0..3.1).contains(it)),
            "{errors:?}"
        );
        assert_eq!(newest(&world), b"here");
    }
}

/// Bug 4049.
#[test]
fn a_setting_of_the_clock_ages_no_report_though_the_power_fails_straight_after() {
    for is_urgent in [false, true] {
        let mut world = out_of_coverage();
        world.vehicle.set_steady_date(HOUR, secs(0));
        match is_urgent {
            true => world.push_urgent(b"door open"),
            false => world.push_dated(100),
        }
        world.reboot();
        // The date comes before the urgent outbox does.
        let urgent = world.vehicle.take_urgent_outbox().unwrap();
        world.vehicle.set_date(2 * HOUR, secs(0));
        world.vehicle.set_urgent_outbox(urgent).unwrap();
        world.reboot();
        world.vehicle.set_steady_date(2 * HOUR, secs(0));
        return_to_coverage(&mut world);
        assert!(
            (0.0..2.1).contains(&errors(&world)[0]),
            "{:?}",
            errors(&world)
        );
    }
}

/// Bug 4049.
#[test]
fn a_now_that_begins_higher_in_a_later_boot_ages_no_report() {
    let mut world = out_of_coverage();
    world.push_dated(100);
    world.reboot();
    world.now += HOUR;
    world.push_dated(100);
    world.run_for(secs(20));
    return_to_coverage(&mut world);

    let errors = errors(&world);
    assert!((3600.0..3602.1).contains(&errors[0]), "{errors:?}");
    assert!((0.0..2.1).contains(&errors[1]), "{errors:?}");
}
