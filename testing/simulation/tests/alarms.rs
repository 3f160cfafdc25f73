//! Every disk goes back to a snapshot that the servers cannot tell from a blackout, and vehicles say so.

use std::time::Duration;

use directory::{Archive, LogId};
use server::{Answer, Query, Request, Start, Summary};
use wrenfield_simulation::{Fault, OnDisk, Shape, SplitStep, World};

const VEHICLES: usize = 12;
const TIMEOUT: Duration = Duration::from_secs(60);

fn report(world: &mut World, vehicles: impl IntoIterator<Item = usize>, count: u64) {
    (vehicles.into_iter()).for_each(|it| world.push_reports(it, count));
    world.run_until_acked(TIMEOUT);
}

fn running(seed: u64) -> World {
    let mut world = World::new(seed, Shape::calm(3, 2, VEHICLES));
    world.run_until_whole(TIMEOUT);
    report(&mut world, 0..VEHICLES, 1);
    world
}

/// These vehicles each lose two reports, and have yet to find out.
fn lose_reports_of(world: &mut World, vehicles: &[usize]) {
    let snapshots = world.take_cold_copy();
    world.run_until_whole(TIMEOUT);
    report(world, vehicles.iter().copied(), 2);
    world.return_unnoticed_to(&snapshots);
    world.run_until_whole(TIMEOUT);
}

fn alarmed(seed: u64, vehicles: &[usize]) -> World {
    let mut world = running(seed);
    lose_reports_of(&mut world, vehicles);
    report(&mut world, 0..VEHICLES, 1);
    world
}

fn carry_out(world: &mut World, request: Request) {
    world.command(request);
    world.run_until(TIMEOUT, |world| {
        (!world.has_done_all_commands()).then(|| "a command is unfinished".into())
    });
}

fn summary(world: &mut World, vehicle: usize) -> Summary {
    let (session, by_admin) = (world.session_of(vehicle), false);
    match world.read(Query::Summary { session, by_admin }) {
        Ok(Answer::Summary(Some(summary))) => summary,
        other => panic!("{other:?}"),
    }
}

/// The vehicles that are flagged. Their summaries, pages and listings must all agree.
fn flagged(world: &mut World) -> Vec<usize> {
    Vec::from_iter((0..VEHICLES).filter(|&vehicle| {
        let (session, is_flagged) = (
            world.session_of(vehicle),
            summary(world, vehicle).perhaps_incomplete,
        );
        for (start, limit) in [
            (Start::From(0), 1),
            (Start::Last(9), 9),
            (Start::From(99), 1),
        ] {
            match world.read(Query::Reports {
                session,
                start,
                limit,
            }) {
                Ok(Answer::Reports(page)) => assert_eq!(page.perhaps_incomplete, is_flagged),
                other => panic!("{other:?}"),
            }
        }
        let (mut cursors, mut listed) = (vec![world.shard_of(vehicle).into()], Vec::new());
        while let Some(cursor) = cursors.pop() {
            let Ok(Answer::Vehicles(page)) = world.read(Query::Vehicles {
                cursor,
                latest: true,
            }) else {
                panic!("no list")
            };
            cursors.extend(page.next);
            listed.extend(page.vehicles.into_iter().filter(|it| it.session == session));
        }
        assert_eq!(listed[0].summary.perhaps_incomplete, is_flagged);
        is_flagged
    }))
}

/// How many alarms `status` counts, and how many of them are unexplained.
fn counted(world: &mut World) -> (u64, u64) {
    let logs = world.status().logs.into_iter();
    let alarms = logs.map(|(_, it)| it.unwrap().alarms);
    alarms.fold((0, 0), |sum, it| {
        (sum.0 + it.vehicles, sum.1 + it.unexplained)
    })
}

fn split_shard_of(world: &mut World, vehicle: usize) {
    let parent = world.shard_of(vehicle);
    world.split(parent);
    assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
    world.run_until_whole(TIMEOUT);
}

#[test]
fn only_the_sessions_that_lost_reports_are_flagged_and_they_go_on() {
    let mut world = alarmed(1, &[2, 7]);

    assert_eq!(flagged(&mut world), [2, 7]);
    assert_eq!(counted(&mut world), (2, 2));
    let alarm = summary(&mut world, 2).alarm.unwrap();
    assert_eq!((alarm.found, alarm.acknowledged), (1, 3));
    assert_eq!(world.readable(2), [0, 1]);
    assert!(world.servers().iter().all(|it| world.is_healthy(*it)));
}

#[test]
fn a_flag_and_its_clearing_outlast_a_failover_a_checkpoint_a_blackout_and_two_splits() {
    let mut world = alarmed(2, &[2, 3, 8]);
    let session = world.session_of(8);
    carry_out(&mut world, Request::ClearAlarms(Some(session)));

    let leader = world.leader_of(LogId::Shard(world.shard_of(2))).unwrap();
    world.inflict(Fault::CutPower(leader));
    assert_eq!(flagged(&mut world), [2, 3]);

    carry_out(&mut world, Request::Flush);
    world.inflict(Fault::Restart(leader, OnDisk::Empty));
    world.run_until_whole(TIMEOUT);
    world.take_cold_copy();
    world.run_until_whole(TIMEOUT);
    assert_eq!(flagged(&mut world), [2, 3]);

    for _ in 0..2 {
        split_shard_of(&mut world, 2);
        assert_eq!(flagged(&mut world), [2, 3]);
        assert_eq!(counted(&mut world), (2, 2));
    }
    carry_out(&mut world, Request::ClearAlarms(None));
    assert!(flagged(&mut world).is_empty());
    assert_eq!(counted(&mut world), (0, 0));
}

#[test]
fn a_flag_outlasts_a_restore_from_the_archive() {
    let mut world = alarmed(3, &[4]);
    world.set_archive(Archive::new("lake".into(), 3));
    world.run_for(2 * TIMEOUT);

    let new = world.restore_from(world.backups());
    world.start_new_group(new);
    world.run_until_whole(TIMEOUT);

    assert_eq!(flagged(&mut world), [4]);
    assert_eq!(counted(&mut world), (1, 0));
    carry_out(&mut world, Request::ClearAlarms(None));
    assert!(flagged(&mut world).is_empty());
}

#[test]
fn no_replay_raises_an_alarm_that_was_cleared_but_another_loss_does() {
    let mut world = alarmed(4, &[5]);
    assert_eq!(flagged(&mut world), [5]);
    carry_out(&mut world, Request::ClearAlarms(None));

    // By then no server remembers the packets, so each reaches its shard.
    world.run_for(Duration::from_secs(12));
    for back in 0..200 {
        world.inflict(Fault::Spray(back));
        world.run_for(Duration::from_millis(20));
    }
    assert!(flagged(&mut world).is_empty());

    lose_reports_of(&mut world, &[5]);
    report(&mut world, [5], 1);
    assert_eq!(flagged(&mut world), [5]);
}

#[test]
fn an_alarm_is_never_lost_with_a_leader_that_fails_as_it_is_raised() {
    for after_ms in (0..900).step_by(60) {
        let mut world = running(5);
        lose_reports_of(&mut world, &[0]);
        let leader = world.leader_of(LogId::Shard(world.shard_of(0))).unwrap();

        world.inflict_after(Duration::from_millis(after_ms), Fault::CutPower(leader));
        report(&mut world, [0], 1);
        world.run_for(Duration::from_secs(2));

        assert!(summary(&mut world, 0).perhaps_incomplete, "{after_ms} ms");
    }
}

#[test]
fn a_restore_explains_the_alarms_of_its_own_loss_and_not_those_of_a_later_one() {
    let mut world = running(6);
    lose_reports_of(&mut world, &[0, 6]);
    report(&mut world, [0], 1);
    assert_eq!(counted(&mut world), (1, 1));

    world.restore_from_disks(&world.snapshots());
    world.run_until_whole(TIMEOUT);
    assert_eq!(counted(&mut world), (1, 0));
    report(&mut world, [0], 1);
    world.run_for(Duration::from_secs(2));
    split_shard_of(&mut world, 0);
    split_shard_of(&mut world, 6);
    report(&mut world, [6], 1);
    assert_eq!(counted(&mut world), (2, 0));

    lose_reports_of(&mut world, &[0]);
    report(&mut world, [0], 1);
    assert_eq!(counted(&mut world), (2, 1));
}

fn is_unconfirmed(world: &mut World, vehicle: usize) -> bool {
    let query = Query::Reports {
        session: world.session_of(vehicle),
        start: Start::From(0),
        limit: 10,
    };
    match world.read(query) {
        Ok(Answer::Reports(page)) => page.unconfirmed_after.is_some(),
        other => panic!("{other:?}"),
    }
}

/// Bug 367.
#[test]
fn after_a_blackout_a_vehicles_reports_are_unconfirmed_until_it_reports_even_across_a_split() {
    let mut world = running(21);
    assert!(!is_unconfirmed(&mut world, 2));

    lose_reports_of(&mut world, &[2]);
    report(&mut world, [3], 1);
    assert!(is_unconfirmed(&mut world, 2) && !is_unconfirmed(&mut world, 3));

    let parent = world.shard_of(2);
    world.split(parent);
    assert!(world.run_until_step(parent, *SplitStep::ALL.last().unwrap(), TIMEOUT));
    assert!(is_unconfirmed(&mut world, 2));

    report(&mut world, [2], 1);
    assert!(!is_unconfirmed(&mut world, 2));
    assert_eq!(flagged(&mut world), [2]);
}
