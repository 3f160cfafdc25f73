//! `status` and the alerts judge a log by its commits. Heartbeats prove only that servers are up.

use std::time::Duration;

use directory::{LogId, ServerId};
use server::{Answer, LogStatus, Request};
use wrenfield_simulation::{Fault, Shape, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn running() -> World {
    let mut world = World::new(1, Shape::calm(5, 1, 1));
    world.run_until_whole(seconds(10));
    world.push_reports(0, 1);
    world.run_until_acked(seconds(5));
    world
}

/// The status of vehicle 0's shard.
fn shard_status(world: &mut World) -> LogStatus {
    let log = LogId::Shard(world.session_of(0).prefix().root());
    world
        .status()
        .logs
        .into_iter()
        .find_map(|(it, seen)| seen.filter(|_| it == log))
        .unwrap()
}

#[test]
fn a_shard_whose_voters_answer_but_cannot_commit_is_stalled_and_names_them() {
    let mut world = running();
    let mut hung: Vec<ServerId> = world.initial_voters_of(0)[2..].into();
    hung.sort();
    hung.iter()
        .for_each(|&server| world.inflict(Fault::SlowDisk(server, seconds(20))));
    world.push_reports(0, 1);
    world.run_for(seconds(5));

    let status = shard_status(&mut world);
    assert_eq!(
        world.acceptances(0),
        1,
        "the second report was acknowledged"
    );
    assert!(!status.is_leading());
    assert_eq!(status.replica.waiting_for, hung);

    hung.iter()
        .for_each(|&server| world.inflict(Fault::SlowDisk(server, Duration::ZERO)));
    world.run_until_acked(seconds(30));
    assert!(shard_status(&mut world).is_leading());
}

#[test]
fn a_shard_that_is_idle_or_has_a_minority_hung_is_not_stalled() {
    let mut world = running();
    world.run_for(seconds(10));
    assert!(shard_status(&mut world).is_leading());

    let [.., fourth, fifth] = world.initial_voters_of(0);
    [fourth, fifth]
        .into_iter()
        .for_each(|server| world.inflict(Fault::SlowDisk(server, seconds(20))));
    world.push_reports(0, 1);
    world.run_for(seconds(5));
    assert!(shard_status(&mut world).is_leading());
}

#[test]
fn a_replica_that_cannot_hear_its_leader_does_not_speak_for_the_log() {
    for one_way in [true, false] {
        let mut world = running();
        let log = LogId::Shard(world.session_of(0).prefix().root());
        let voters = world.initial_voters_of(0);
        let [leader, deaf, ..] = voters;
        world.inflict(Fault::Partition {
            from: vec![leader],
            to: vec![deaf],
            lasts: seconds(600),
            one_way,
            stalls: false,
        });
        world.run_for(seconds(5));

        for asked in voters.into_iter().cycle().take(25) {
            let Ok(Answer::Status(status)) = world.answer_at(asked, Request::Status) else {
                panic!("server {asked} gave no status");
            };
            let (_, seen) = status.logs.iter().find(|(it, _)| *it == log).unwrap();
            assert!(
                seen.as_ref().is_some_and(LogStatus::is_leading),
                "server {asked} took the word of {:?}",
                seen.as_ref().map(|it| it.seen_by)
            );
            world.run_for(Duration::from_millis(400));
        }
    }
}
