//! A leader that is running is not taken for silent, and one that has been replaced is not waited for.

use std::time::Duration;

use directory::{LogId, ServerId};
use server::{Query, Request};
use wrenfield_simulation::{Fault, OnDisk, Shape, SplitStep, World};

const TIMEOUT: Duration = Duration::from_secs(60);
/// After this, a server sends a call again by another way.
const RETRY_AFTER: Duration = Duration::from_millis(350);

fn quiet(seed: u64, shape: Shape) -> (World, LogId) {
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(TIMEOUT);
    world.push_reports(0, 20);
    world.run_until_acked(TIMEOUT);
    let log = LogId::Shard(world.shard_of(0));
    (world, log)
}

/// Kills two of the log's followers, those that a server would ask after its leader first.
fn kill_the_next_in_turn(world: &mut World, log: LogId) {
    let leader = world.leader_of(log).unwrap();
    let target = world.directory().layout.placement(log).unwrap().target;
    for id in target.into_iter().filter(|it| *it != leader).take(2) {
        world.inflict(Fault::Kill(id));
    }
    world.run_for(Duration::from_secs(5));
}

fn needs_a_retry(world: &mut World, server: ServerId) -> bool {
    let (session, by_admin, began) = (world.session_of(0), true, world.now());
    let query = Request::Query(Query::Summary { session, by_admin });
    world.answer_at(server, query).unwrap();
    world.now() >= began + RETRY_AFTER
}

#[test]
#[should_panic(expected = "it was taken for silent")]
fn known_issue_4400_a_leader_that_answers_status_is_not_given_up_on() {
    let (mut world, log) = quiet(1, Shape::calm(9, 1, 1));
    kill_the_next_in_turn(&mut world, log);
    let holders = world.holders(log);
    let mut outsiders = world.servers();
    outsiders.retain(|it| !holders.contains(it));
    for server in outsiders {
        needs_a_retry(&mut world, server);
        world.answer_at(server, Request::Status).unwrap();
        world.run_for(RETRY_AFTER);
        assert!(
            !needs_a_retry(&mut world, server),
            "it was taken for silent"
        );
    }
}

/// Bug 4010.
#[test]
fn no_leader_takes_a_running_holder_for_silent_after_splits() {
    let (mut world, _) = quiet(2, Shape::calm(3, 2, 1));
    let mut logs = Vec::new();
    for _ in 0..3 {
        let parent = world.shard_of(0);
        logs.push(LogId::Shard(parent));
        world.split(parent);
        assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
        world.push_reports(0, 5);
        world.command(Request::Flush);
        world.run_until_acked(TIMEOUT);
        world.run_until_whole(TIMEOUT);
    }
    let down = [3, 4].map(ServerId);
    down.iter().for_each(|id| world.inflict(Fault::Kill(*id)));
    world.run_for(Duration::from_secs(8));

    for _ in 0..120 {
        world.run_for(Duration::from_millis(250));
        for &log in &logs {
            let census = world.status_of(log).evidence.and_then(|it| it.census);
            let silent = census.expect("it has one").silent;
            assert!(silent.iter().all(|it| down.contains(it)), "{silent:?}");
        }
    }
}

/// Bug 4009. The leader loses power at each moment in turn, while two voters that were away fetch its checkpoint.
#[test]
fn voters_that_were_fetching_from_a_silent_leader_fetch_from_the_next() {
    let mut ambushes = 0;
    for after_ms in (0..500).step_by(50) {
        let shape = Shape {
            delay_a_site: Duration::from_millis(12),
            ..Shape::calm(5, 1, 1)
        };
        let (mut world, log) = quiet(3, shape);
        let leader = world.leader_of(log).unwrap();
        let away = Vec::from_iter(world.holders(log).into_iter().filter(|it| *it != leader));
        let away = [away[2], away[3]];
        away.iter().for_each(|id| world.inflict(Fault::Kill(*id)));
        for _ in 0..3 {
            world.push_reports(0, 20);
            world.run_until_acked(TIMEOUT);
            world.command(Request::Flush);
            world.run_for(Duration::from_secs(10));
        }
        world.inflict(Fault::SlowInbound(leader, Duration::from_millis(150)));
        (away.iter()).for_each(|id| world.inflict(Fault::Restart(*id, OnDisk::Kept)));
        let are_fetching = |world: &World| away.iter().all(|it| world.is_fetching(*it, log));
        let until = world.now() + TIMEOUT;
        while !are_fetching(&world) {
            assert!(world.now() < until, "they never fetch together");
            world.run_for(Duration::from_millis(1));
        }
        world.run_for(Duration::from_millis(after_ms));
        ambushes += u32::from(are_fetching(&world));
        world.inflict(Fault::CutPower(leader));

        world.push_reports(0, 1);
        // A stalled copy is given up after 10 s.
        world.run_until_acked(Duration::from_secs(8));
    }
    assert!(ambushes > 0);
}
