//! Wrong wall clocks. The world checks keys, cursors and early expiry throughout; these stories add dates.

use std::time::Duration;

use directory::{LogId, Redundancy};
use server::{Answer, Request};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const DAY_S: i64 = 86_400;
const AGE: Duration = Duration::from_secs(120);
/// A check-in, a poll of the wall clocks and a check-in, with a second to spare.
const CORRECTED_WITHIN: Duration = Duration::from_secs(4);

fn running() -> World {
    let shape = Shape {
        retention: Some(AGE),
        rekey_period: Duration::from_secs(30),
        ..Shape::calm(3, 2, 4)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(Duration::from_secs(10));
    world
}

fn set_clocks(world: &mut World, count: usize, offset_s: i64) {
    world
        .servers()
        .into_iter()
        .take(count)
        .for_each(|id| world.inflict(Fault::WallClock(id, offset_s)));
}

fn cold_start(world: &mut World) {
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_until_whole(Duration::from_secs(15));
}

/// Saves a report, reads everything, and returns how far ahead of true time the report is dated.
fn error_of_a_new_date_s(world: &mut World) -> i64 {
    world.push_reports(0, 1);
    world.run_until_acked(Duration::from_secs(10));
    world.audit();
    world.last_date_error_ms(0) / 1000
}

fn dates_follow_most_clocks_after_a_cold_start_with(offset_s: i64) {
    let mut world = running();
    assert_eq!(error_of_a_new_date_s(&mut world), 0);
    set_clocks(&mut world, 6, offset_s);
    cold_start(&mut world);
    world.run_for(CORRECTED_WITHIN);
    assert!(error_of_a_new_date_s(&mut world).abs_diff(offset_s) <= 2);

    set_clocks(&mut world, 3, 0);
    world.run_for(CORRECTED_WITHIN);
    assert!(
        error_of_a_new_date_s(&mut world).abs_diff(offset_s) <= 2,
        "half the clocks are not most"
    );
    set_clocks(&mut world, 4, 0);
    world.run_for(CORRECTED_WITHIN);
    assert_eq!(error_of_a_new_date_s(&mut world), 0);
    cold_start(&mut world);
    assert!(error_of_a_new_date_s(&mut world).abs() <= 2);
    assert_eq!(world.expired(0), 0);

    world.run_for(AGE + Duration::from_secs(30));
    error_of_a_new_date_s(&mut world);
    assert_eq!(
        world.expired(0),
        5,
        "every report is now old, whatever its date"
    );
}

#[test]
fn dates_come_right_and_reports_last_their_age_after_a_cold_start_with_fast_clocks() {
    dates_follow_most_clocks_after_a_cold_start_with(30 * DAY_S);
}

#[test]
fn dates_come_right_and_reports_last_their_age_after_a_cold_start_with_slow_clocks() {
    dates_follow_most_clocks_after_a_cold_start_with(-30 * DAY_S);
}

#[test]
fn a_leap_of_one_monotonic_clock_leaves_dates_right() {
    let mut world = running();

    world.inflict(Fault::ClockLeap(
        world.initial_voters_of(0)[0],
        Duration::from_secs(3600),
    ));
    world.run_for(3 * CORRECTED_WITHIN);

    assert!(error_of_a_new_date_s(&mut world).abs() <= 2);
}

/// Readings of the wall clocks that are on their way seem to be older by the leap.
#[test]
fn a_small_leap_of_group_time_moves_no_date() {
    let mut world = running();
    let logs = [LogId::Control, LogId::Shard(world.shard_of(0))];
    let leaders = logs.map(|log| world.leader_of(log));
    let mut servers = world.servers().into_iter();
    let other = servers.find(|id| !leaders.contains(&Some(*id))).unwrap();

    for _ in 0..5 {
        world.run_for(CORRECTED_WITHIN + Duration::from_millis(170));
        world.inflict(Fault::ClockLeap(other, Duration::from_millis(1300)));
        for _ in 0..10 {
            world.run_for(Duration::from_millis(200));
            assert_eq!(error_of_a_new_date_s(&mut world), 0);
        }
    }
}

/// The check-ins that `status` shows are from before the leap.
#[test]
fn a_leap_of_group_time_makes_no_wall_clock_look_wrong() {
    let mut world = running();
    // The leaper's own date is wrong for a moment, so another is asked.
    let (leaper, asked) = (world.servers()[0], world.servers()[1]);
    world.inflict(Fault::ClockLeap(leaper, Duration::from_secs(7)));
    for _ in 0..10 {
        world.run_for(Duration::from_millis(150));
        let Ok(Answer::Status(status)) = world.answer_at(asked, Request::Status) else {
            panic!("there is no status")
        };
        for id in world.servers() {
            let skew = status.clock_skew_ms(id);
            assert!(skew.is_none_or(|it| it.abs() < 5000), "{id}: {skew:?}");
        }
    }
}

/// Its clock slows down as the pause begins, so it has had no warning. Everyone else learns the date from it.
#[test]
fn a_sole_survivor_whose_slow_clock_sat_out_a_pause_spreads_no_wrong_date() {
    let mut world = running();
    let servers = world.servers();
    let (survivor, others) = (servers[0], &servers[1..]);
    world.inflict(Fault::SlowClock(survivor, 40));
    world.inflict(Fault::Pause(survivor));
    others.iter().for_each(|&id| world.inflict(Fault::Kill(id)));
    world.run_for(Duration::from_secs(15));

    // Too few to begin an era, or for their wall clocks to be most.
    let holders = world.shard_servers(0);
    let first = *holders.iter().find(|id| **id != survivor).unwrap();
    world.inflict(Fault::Restart(first, OnDisk::Kept));
    world.run_for(Duration::from_secs(2));
    world.inflict(Fault::Resume(survivor));
    world.run_for(Duration::from_secs(2));
    for &id in others.iter().filter(|id| **id != first) {
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }
    // Now no majority of the wall clocks can hide the error.
    for (&id, step) in others.iter().zip(1..) {
        world.inflict(Fault::WallClock(id, step * 100));
    }

    assert_eq!(error_of_a_new_date_s(&mut world), 0);
}

/// The frames carry the time at which they were sent, so the blackout that followed them would go uncounted.
#[test]
fn frames_that_were_held_up_do_not_carry_an_era_across_a_blackout() {
    let mut world = World::new(
        1,
        Shape {
            rekey_period: Duration::from_secs(30),
            ..Shape::calm(3, 2, 1)
        },
    );
    world.run_until_whole(Duration::from_secs(10));
    let holders = world.shard_servers(0);
    let outsider = world
        .servers()
        .into_iter()
        .find(|id| !holders.contains(id))
        .unwrap();
    let (lasts, heals_at) = (
        Duration::from_secs(90),
        world.now() + Duration::from_secs(90),
    );

    // The outsider keeps the first era, while the others begin one that is well ahead of it.
    world.inflict(Fault::Partition {
        from: holders.clone(),
        to: vec![outsider],
        lasts,
        one_way: false,
        stalls: true,
    });
    set_clocks(&mut world, 6, 1020);
    holders
        .iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_for(Duration::from_secs(8));
    world.push_reports(0, 1);
    world.run_until_acked(Duration::from_secs(10));
    holders
        .iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.run_for(heals_at - world.now() + Duration::from_secs(1));
    holders
        .iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_until_whole(Duration::from_secs(10));

    // The world objects if the last packet is acknowledged, since its key is long dead.
    world.inflict(Fault::Spray(0));
    world.run_for(Duration::from_secs(1));
    world.push_reports(0, 1);
    world.run_until_acked(Duration::from_secs(10));
}

/// When they meet, group time jumps to the outsider's, and the dates step forward by just as much.
#[test]
fn time_that_a_blackout_lost_ages_no_later_report_when_a_survivor_brings_it_back() {
    let mut world = running();
    let holders = world.shard_servers(0);
    let outsider = world
        .servers()
        .into_iter()
        .find(|id| !holders.contains(id))
        .unwrap();
    let (from, to, lasts) = (holders.clone(), vec![outsider], Duration::from_secs(120));
    world.inflict(Fault::Partition {
        from,
        to,
        lasts,
        one_way: false,
        stalls: false,
    });
    holders
        .iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.run_for(Duration::from_secs(100));
    set_clocks(&mut world, 6, -100);
    holders
        .iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.push_reports(0, 1);
    world.run_until_acked(Duration::from_secs(15));

    set_clocks(&mut world, 6, 0);
    world.run_for(AGE / 2);

    world.audit();
    assert_eq!(world.expired(0), 0);
}

/// Found by a storm. A shard's first entry after the blackout was about its manifest, and did not name the new era.
#[test]
fn a_blackout_ages_no_report_whatever_a_shard_logs_first_after_it() {
    for seed in 0..8 {
        let shape = Shape {
            retention: Some(AGE),
            turn: Duration::from_millis(2),
            ..Shape::calm(5, 1, 5)
        };
        let mut world = World::new(seed, shape);
        world.run_until_whole(Duration::from_secs(10));
        (0..5).for_each(|vehicle| world.push_reports(vehicle, 1));
        world.run_until_acked(Duration::from_secs(10));

        // The control group decides this just before the blackout, and the shards act on it just after.
        world.command(Request::SetRedundancy(Redundancy::FiveCopies));
        while world.directory().redundancy.scheme != Redundancy::FiveCopies {
            world.run_for(Duration::from_millis(1));
        }
        set_clocks(&mut world, 5, 3600);
        cold_start(&mut world);
        world.run_for(AGE / 4);

        world.audit();
        assert_eq!(
            (0..5).map(|vehicle| world.expired(vehicle)).sum::<u64>(),
            0,
            "seed {seed}"
        );
    }
}

/// A survivor brings back the time that a blackout lost, while leaders are filling entries.
#[test]
fn a_jump_of_group_time_in_the_middle_of_an_entry_ages_no_report() {
    for seed in 0..8 {
        let shape = Shape {
            retention: Some(AGE),
            flush_bytes: 4 << 10,
            ..Shape::calm(3, 2, 12)
        };
        let mut world = World::new(seed, shape);
        world.run_until_whole(Duration::from_secs(10));
        let holders = world.shard_servers(0);
        let outsider = world
            .servers()
            .into_iter()
            .find(|id| !holders.contains(id))
            .unwrap();
        let (from, to, lasts) = (holders.clone(), vec![outsider], Duration::from_secs(130));
        world.inflict(Fault::Partition {
            from,
            to,
            lasts,
            one_way: false,
            stalls: false,
        });
        holders
            .iter()
            .for_each(|&id| world.inflict(Fault::CutPower(id)));
        world.run_for(Duration::from_secs(115));
        set_clocks(&mut world, 6, -115);
        holders
            .iter()
            .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
        world.is_reporting = true;
        world.run_for(Duration::from_secs(14));
        set_clocks(&mut world, 6, 0);
        for _ in 0..400 {
            (0..12).for_each(|vehicle| world.push_reports(vehicle, 1));
            world.run_for(Duration::from_millis(10));
        }

        world.is_reporting = false;
        world.run_for(AGE / 4);
        world.audit();
    }
}

/// Found by two storms. A pause that is shorter than the lease left the leader with an entry half filled.
#[test]
fn a_report_that_joins_an_entry_after_a_pause_is_not_dated_before_it_was_made() {
    let mut world = World::new(1, Shape::calm(5, 1, 20));
    world.run_until_whole(Duration::from_secs(10));
    for pause_after_ms in (0..100).step_by(10) {
        for _ in 0..5 {
            (0..10).for_each(|vehicle| world.push_reports(vehicle, 1));
            world.run_for(Duration::from_millis(700));
        }
        (0..10).for_each(|vehicle| world.push_reports(vehicle, 1));
        world.run_for(Duration::from_millis(pause_after_ms));

        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::Pause(id)));
        world.run_for(Duration::from_millis(770));
        (10..20).for_each(|vehicle| world.push_reports(vehicle, 1));
        world.run_for(Duration::from_millis(40));
        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::Resume(id)));
        world.run_until_acked(Duration::from_secs(10));
    }
    // The world objects to any report that is dated well before it fell due.
    world.audit();
}

/// The world must judge a packet that did not open by the time that its server had then, and not by the
/// time that it has learnt before it replies.
#[test]
fn a_server_that_is_behind_when_it_tries_a_packet_has_not_split_the_keys() {
    let mut world = running();
    let holders = world.shard_servers(0);
    let outsider = world
        .servers()
        .into_iter()
        .find(|id| !holders.contains(id))
        .unwrap();
    let (from, to, lasts) = (holders.clone(), vec![outsider], Duration::from_secs(15));
    world.inflict(Fault::Partition {
        from,
        to,
        lasts,
        one_way: false,
        stalls: true,
    });
    world.inflict(Fault::ClockLeap(holders[0], Duration::from_secs(300)));
    world.run_for(Duration::from_secs(5));
    world.push_reports(0, 1);
    world.run_until_acked(Duration::from_secs(5));

    world.inflict(Fault::Pause(outsider));
    world.inflict(Fault::Spray(0));
    world.run_for(lasts);
    let (unopened, behind) = (
        world.count(|it| it.dropped.values().sum()),
        world.time_of(outsider).unwrap(),
    );
    world.inflict(Fault::Resume(outsider));
    world.run_for(Duration::from_millis(1));

    assert!(world.count(|it| it.dropped.values().sum()) > unopened);
    assert!(world.time_of(outsider).unwrap().since(behind) > Duration::from_secs(300));
}

/// The world objects to any ack of a packet that arrives over 10 s after its key was replaced.
#[test]
fn a_leader_whose_clock_runs_slow_still_ends_an_old_key_in_time() {
    let mut world = World::new(1, Shape::calm(3, 2, 1));
    world.run_until_whole(Duration::from_secs(10));
    world.push_reports(0, 1);
    world.run_until_acked(Duration::from_secs(5));
    let log = directory::LogId::Shard(world.shard_of(0));
    let leader = world.leader_of(log).unwrap();

    world.inflict(Fault::SlowClock(leader, 45));
    world.inflict(Fault::Rekey);
    world.run_for(Duration::from_secs(11));
    let refused = |world: &World| world.count(|it| it.dropped.values().sum());
    let before = refused(&world);
    world.inflict(Fault::Spray(0));
    world.run_for(Duration::from_secs(1));

    assert!(refused(&world) > before);
    assert_eq!(world.leader_of(log), Some(leader));
}
