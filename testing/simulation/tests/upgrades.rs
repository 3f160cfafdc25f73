//! A group that the previous release founded. The storms roll one forward and back amid faults.

use std::time::Duration;

use directory::{Archive, GroupVersion, ServerId};
use server::{Answer, Query, Refusal, Request};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const MINUTE: Duration = Duration::from_secs(60);

fn on_the_previous_release() -> World {
    let shape = Shape {
        founded_on: GroupVersion::V3,
        ..Shape::calm(5, 1, 4)
    };
    let mut world = World::new(1, shape);
    world.is_reporting = true;
    world.run_until_whole(MINUTE);
    world
}

fn restart(world: &mut World, id: u16, release: GroupVersion, on: OnDisk) {
    world.inflict(Fault::Install(ServerId(id), release));
    world.inflict(Fault::Restart(ServerId(id), on));
}

fn rolled_forward() -> World {
    let mut world = on_the_previous_release();
    for id in 1..=5 {
        assert!(!world.finalise());
        restart(&mut world, id, GroupVersion::CURRENT, OnDisk::Kept);
        world.run_until_whole(MINUTE);
    }
    world
}

fn run_until_marked(world: &mut World, ids: &[u16]) {
    world.run_until(MINUTE, |world| {
        let unmarked = (ids.iter()).find(|&&id| !world.is_marked_as_upgraded(ServerId(id)));
        unmarked.map(|id| format!("server {id} is not marked"))
    });
}

#[test]
fn a_finalisation_spreads_without_a_quorum_and_outlasts_a_blackout() {
    let mut world = rolled_forward();
    assert!(world.finalise());
    (3..=5).for_each(|id| world.inflict(Fault::CutPower(ServerId(id))));
    run_until_marked(&mut world, &[1, 2]);
    assert!(!world.has_done_all_commands());

    (1..=2).for_each(|id| world.inflict(Fault::CutPower(ServerId(id))));
    (1..=5).for_each(|id| restart(&mut world, id, GroupVersion::CURRENT, OnDisk::Kept));
    run_until_marked(&mut world, &[1, 2, 3, 4, 5]);
    world.run_until_whole(MINUTE);
    world.audit();
}

#[test]
fn disks_from_before_the_upgrade_catch_up_with_it_even_after_running_the_previous_release() {
    let mut world = rolled_forward();
    world.inflict(Fault::BackUp(ServerId(1)));
    assert!(world.finalise());
    world.run_until_whole(MINUTE);

    restart(&mut world, 1, GroupVersion::V3, OnDisk::Backup);
    restart(&mut world, 2, GroupVersion::V3, OnDisk::Empty);
    world.run_for(MINUTE / 4);
    world.run_until_acked(MINUTE / 4);
    assert!(!world.is_healthy(ServerId(1)) && !world.is_healthy(ServerId(2)));

    (1..=2).for_each(|id| restart(&mut world, id, GroupVersion::CURRENT, OnDisk::Kept));
    run_until_marked(&mut world, &[1, 2]);
    world.run_until_whole(MINUTE);
    world.audit();
}

#[test]
#[should_panic(expected = "before the upgrade was finalised")]
fn a_value_that_is_encoded_too_early_is_noticed() {
    #[derive(serde::Serialize)]
    struct Added(#[serde(with = "directory::since_v4")] u8);

    let _world = on_the_previous_release();
    GroupVersion::encode(&Added(1));
}

#[test]
fn a_revocation_is_confirmed_before_and_after_the_upgrade_is_finalised() {
    let mut world = rolled_forward();
    world.set_archive(Archive::new("lake".into(), 86_400));
    world.inflict(Fault::Revoke(0));
    world.command(Request::ClearAlarms(None));
    world.run_for(Duration::from_secs(10));
    assert!(world.has_done_all_commands());
    let confirm = |world: &mut World| world.answer_to(Request::ConfirmBackup(world.session_of(0)));
    let await_confirmation = |world: &mut World| {
        world.run_until(MINUTE, |world| match confirm(world) {
            Ok(Answer::WaitingFor(logs)) if logs.is_empty() => None,
            answer => Some(format!("{answer:?}")),
        })
    };
    await_confirmation(&mut world);

    assert!(world.finalise());
    run_until_marked(&mut world, &[1, 2, 3, 4, 5]);
    await_confirmation(&mut world);
}

#[test]
fn a_vehicle_gives_ages_before_and_after_the_upgrade_is_finalised() {
    let mut world = rolled_forward();
    world.is_reporting = false;
    let gives_ages = |world: &mut World| {
        world.inflict(Fault::Reboot(0));
        world.push_old_reports(0, 30);
        world.run_until_acked(MINUTE);
        let reports = crate::vehicles::between::all_of(world, 0);
        reports.last().unwrap().making.age_s > 0
    };
    assert!(gives_ages(&mut world));

    assert!(world.finalise());
    run_until_marked(&mut world, &[1, 2, 3, 4, 5]);
    world.run_until_whole(MINUTE);
    assert!(gives_ages(&mut world));
}

/// No server can know which binary its machine will start next. The storms put that one right, and nobody does here.
#[test]
fn a_group_heals_unaided_if_finalising_overtakes_a_rollback() {
    for (seed, stops_after_ms) in (1..).zip([0, 20, 200, 3000]) {
        let shape = Shape {
            founded_on: GroupVersion::V3,
            replace_after: MINUTE / 4,
            ..Shape::calm(6, 1, 4)
        };
        let (mut world, late) = (World::new(seed, shape), ServerId(seed as u16));
        world.is_reporting = true;
        for id in 1..=6 {
            world.run_until_whole(MINUTE);
            restart(&mut world, id, GroupVersion::CURRENT, OnDisk::Kept);
        }
        world.run_until_whole(MINUTE);

        world.inflict(Fault::Install(late, GroupVersion::V3));
        assert!(world.finalise());
        world.run_for(Duration::from_millis(stops_after_ms));
        world.inflict(Fault::Restart(late, OnDisk::Kept));

        world.run_until_acked(MINUTE / 4);
        world.run_until(2 * MINUTE, |world| {
            let mut placements = world.directory().layout.placements();
            let (log, _) = placements.find(|(_, it)| it.holders.contains(&late))?;
            Some(format!("{log} has not been repaired, on seed {seed}"))
        });
        assert!(world.has_done_all_commands());
        let doubts = world.assessment().doubts;
        assert!(
            doubts
                .iter()
                .any(|it| it.subject == health::Subject::Server(late))
        );
        restart(&mut world, late.0, GroupVersion::CURRENT, OnDisk::Kept);
        world.run_until_whole(MINUTE);
        world.audit();
    }
}

fn awaiting_migration(founded_on: GroupVersion) -> World {
    let shape = Shape {
        founded_on,
        ..Shape::calm(5, 1, 4)
    };
    let mut world = World::new(1, shape);
    world.is_reporting = true;
    world.run_for(MINUTE / 2);
    world
}

#[test]
fn a_group_on_version_1_or_2_is_idle_and_says_why_until_it_is_finalised() {
    for founded_on in [GroupVersion::V1, GroupVersion::V2] {
        let mut world = awaiting_migration(founded_on);
        world.assert_that_it_awaits_migration();
        let session = world.session_of(0);
        let by_admin = true;
        let query = Request::Query(Query::Summary { session, by_admin });
        for request in [
            query,
            Request::Revoke { session },
            Request::Remove {
                id: ServerId(1),
                by_root: None,
            },
        ] {
            assert!(matches!(
                world.answer_to(request),
                Err(Refusal::NotMigrated)
            ));
        }
        assert!(
            matches!(world.answer_to(Request::Status), Ok(Answer::Status(it)) if it.group_version == founded_on)
        );
        assert!((1..=5).all(|id| !world.is_marked_as_upgraded(ServerId(id))));

        assert!(world.finalise());
        run_until_marked(&mut world, &[1, 2, 3, 4, 5]);
        world.run_until_whole(MINUTE);
        world.audit();
    }
}

#[test]
fn a_disk_from_before_a_migration_or_an_empty_one_joins_by_itself() {
    let mut world = awaiting_migration(GroupVersion::V1);
    world.inflict(Fault::BackUp(ServerId(1)));
    assert!(world.finalise());
    world.run_until_whole(MINUTE);

    restart(&mut world, 1, GroupVersion::CURRENT, OnDisk::Backup);
    restart(&mut world, 2, GroupVersion::CURRENT, OnDisk::Empty);
    run_until_marked(&mut world, &[1, 2]);
    world.run_until_whole(MINUTE);
    world.audit();
}
