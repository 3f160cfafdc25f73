//! What `status` says, in cases that the storms seldom draw. Each is also held to the storms' check of assessments.

use std::time::Duration;

use health::{Claim, Condition, Reason, Standing};
use server::Dropped;
use wrenfield_simulation::{Calls, Damage, DiskFault, Effect, Fault, OnDisk, Shape, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Five servers, and one vehicle that has some history.
fn healthy() -> World {
    let mut world = World::new(
        1,
        Shape {
            flush_bytes: 16 << 10,
            log_file_bytes: 16 << 20,
            ..Shape::calm(5, 1, 1)
        },
    );
    world.check_assessments();
    world.push_reports(0, 500);
    world.run_until_acked(seconds(20));
    world.run_until_whole(seconds(20));
    world.run_until_called_healthy(seconds(20));
    world
}

/// Every piece of the vehicle's shard, on two of its servers.
fn damage_two_disks(world: &mut World, damage: Damage) -> [directory::ServerId; 2] {
    let ([.., fourth, fifth], shard) = (
        world.initial_voters_of(0),
        world.session_of(0).prefix().root(),
    );
    for server in [fourth, fifth] {
        let is_piece = |(path, _): &(String, _)| {
            path.starts_with(&format!("shards/{shard}/")) && path.contains(".par")
        };
        let pieces = Vec::from_iter(world.files_on(server).into_iter().filter(is_piece));
        assert!(!pieces.is_empty());
        pieces
            .into_iter()
            .for_each(|(path, _)| world.inflict(Fault::DamageFile(server, path, damage)));
    }
    [fourth, fifth]
}

#[test]
fn healthy_waits_for_deleted_files_to_be_rebuilt() {
    let mut world = healthy();
    damage_two_disks(&mut world, Damage::Delete);

    world.run_until_called_healthy(seconds(30));
    world.assume_repaired();
}

#[test]
fn healthy_waits_for_the_disks_of_crashed_servers_to_be_read() {
    let mut world = healthy();
    // So that each disk has been verified, and has saved that. A start reads only headers, which are shorter than this offset.
    world.run_for(seconds(20));
    for server in damage_two_disks(
        &mut world,
        Damage::Flip {
            offset: 1000,
            bit: 0,
        },
    ) {
        world.inflict(Fault::Restart(server, OnDisk::Kept));
    }

    world.run_until_called_healthy(seconds(30));
    world.assume_repaired();
}

#[test]
fn a_disk_that_cannot_be_read_back_after_a_crash_leaves_redundancy_unproven() {
    let mut world = healthy();
    let [.., server] = world.initial_voters_of(0);
    world.inflict(Fault::FailDisk(
        server,
        DiskFault::of(Calls::Names, "scrubbed", Effect::Hang),
    ));
    world.inflict(Fault::Restart(server, OnDisk::Kept));
    world.run_for(seconds(15));

    let assessment = world.assessment();
    assert_eq!(
        assessment.condition(),
        Condition::Unproven,
        "{assessment:?}"
    );
    assert_eq!(assessment.standing(Claim::Redundancy), Standing::Unproven);
    assert!(
        assessment
            .doubts
            .iter()
            .all(|it| it.reason == Reason::Unverified(server) && it.known_within_s.is_some())
    );

    world.inflict(Fault::MendDisk(server));
    world.run_until_called_healthy(seconds(30));
}

#[test]
fn a_surge_that_the_disks_cannot_keep_up_with_is_not_a_stall() {
    let mut world = healthy();
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::SlowDisk(id, Duration::from_millis(350))));
    world.push_reports(0, 40_000);

    let mut has_delayed_backlogs = false;
    for _ in 0..90 {
        world.run_for(seconds(1));
        let assessment = world.assessment();
        assert_ne!(assessment.condition(), Condition::Stalled, "{assessment:?}");
        has_delayed_backlogs |= assessment
            .doubts
            .iter()
            .any(|it| it.reason == Reason::BacklogsDelayed);
    }
    assert!(
        has_delayed_backlogs
            && world.count(|it| it.dropped.get(&Dropped::Busy).map_or(0, |it| *it)) > 0
    );
    assert!(
        (1000..40_000).contains(&world.acceptances(0)),
        "{} were saved",
        world.acceptances(0)
    );
}

#[test]
fn a_shard_whose_flushes_all_hang_is_stalled_although_it_commits() {
    let mut world = healthy();
    let hang = DiskFault::of(Calls::Syncs, "shards/", Effect::Hang);
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::FailDisk(id, hang)));
    world.push_reports(0, 2000);

    world.run_for(seconds(10));
    assert!(world.assessment().condition() >= Condition::Degraded);
    world.run_for(seconds(30));
    let assessment = world.assessment();
    assert_eq!(assessment.condition(), Condition::Stalled, "{assessment:?}");

    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::MendDisk(id)));
    world.run_until_called_healthy(seconds(60));
}

#[test]
fn a_server_that_is_stopping_is_no_spare_for_the_stop_of_another() {
    let (mut world, stopping) = (healthy(), directory::ServerId(5));
    let is_safe = |status: &_| {
        let going = [directory::ServerId(4)].into();
        health::objections(status, &going, health::Removal::Stop, 1).is_empty()
    };
    let mut status = world.status();
    assert!(is_safe(&status));

    // Its leaders count it as sound until it has gone.
    status.seen_by = directory::ServerId(1);
    status.servers.get_mut(&stopping).unwrap().health = server::Health::Stopping;

    assert!(!is_safe(&status));
}
