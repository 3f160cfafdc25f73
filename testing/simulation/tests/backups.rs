//! Each leader keeps its shard's checkpoint in the archive, and the sweep leaves what that or a hold names.

use std::{collections::BTreeSet, time::Duration};

use directory::{Archive, Autosplit, LogId, Redundancy};
use server::Request;
use storage::backups;
use wrenfield_simulation::{Fault, OnDisk, Shape, StoreFault, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn archiving(seed: u64) -> World {
    archiving_to(seed, Archive::new("lake".into(), 3))
}

fn archiving_to(seed: u64, archive: Archive) -> World {
    let shape = Shape {
        flush_bytes: 16 << 10,
        ..Shape::calm(3, 2, 8)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(seconds(10));
    world.set_archive(archive);
    world.is_reporting = true;
    world
}

#[test]
fn a_backup_never_names_an_object_that_has_been_deleted() {
    let mut world = archiving(1);
    world.retain(seconds(25));
    let (mut ever, mut named) = (BTreeSet::new(), BTreeSet::new());
    for round in 0..900 {
        world.run_for(Duration::from_millis(100));
        if round % 100 == 99 {
            let server = world.servers()[round / 100 % 6];
            world.inflict(Fault::Restart(server, OnDisk::Kept));
        }
        let there = world.archived_at("lake").into_iter();
        let there = BTreeSet::from_iter(there.map(|(shard, object, _)| (shard, object)));
        named.clear();
        for (shard, backup) in world.backups() {
            named.extend(backup.manifest().unwrap().objects().map(|it| (shard, it.0)));
        }
        assert!(named.is_subset(&there), "in round {round}");
        ever.append(&mut named.clone());
    }
    assert!(!named.is_empty() && ever.len() > 2 * named.len());
}

#[test]
fn a_revocation_is_backed_up_long_before_the_next_routine_backup() {
    let mut world = archiving_to(2, Archive::new("lake".into(), 86_400));
    world.run_for(seconds(40));
    let (session, shard) = (world.session_of(2), world.shard_of(2));
    let saved = |world: &World| {
        let backup = world.backups().remove(&shard).unwrap();
        let mut positions = server::positions_at(&backup.checkpoint);
        positions.find(|it| it.0 == session).map(|it| it.1.next)
    };
    assert!(saved(&world) < Some(world.acked(2)));

    world.command(Request::Revoke { session });
    world.run_for(seconds(20));

    assert_eq!(saved(&world), Some(world.acked(2)));
}

#[test]
fn every_setting_that_a_restore_takes_is_backed_up_long_before_the_next_routine_backup() {
    change_every_setting(Archive::new("lake".into(), 86_400));
}

/// Bug 1649.
#[test]
fn settings_and_a_fresh_rekey_are_backed_up_in_a_pause() {
    let mut world = change_every_setting(Archive {
        paused: true,
        ..Archive::new("lake".into(), 86_400)
    });

    let before = world.directory().latest_key().id();
    world.inflict(Fault::FreshRekey);
    world.run_for(seconds(40));
    for backup in world.backups().values() {
        assert!(backup.group.key.rank() > before.rank());
    }
}

/// Bug 1647.
#[test]
fn a_step_of_the_clocks_is_backed_up() {
    let mut world = archiving_to(2, Archive::new("lake".into(), 86_400));
    world.run_for(seconds(40));
    let before = world.directory().clock_steps.clone();

    for server in world.servers() {
        world.inflict(Fault::WallClock(server, 600));
    }
    world.run_for(seconds(30));

    for backup in world.backups().values() {
        assert_ne!(backup.group.clock_steps, before);
    }
}

fn change_every_setting(archive: Archive) -> World {
    let mut world = archiving_to(2, archive);
    world.run_for(seconds(40));
    let autosplit = Autosplit {
        window_s: 77.try_into().unwrap(),
        ..Autosplit::default()
    };

    world.command(Request::SetAutosplit(autosplit));
    world.run_for(seconds(20));
    for backup in world.backups().values() {
        assert_eq!(backup.group.autosplit, autosplit);
    }

    world.command(Request::SetRedundancy(Redundancy::FiveCopies));
    world.run_for(seconds(20));
    for backup in world.backups().values() {
        assert_eq!(backup.group.redundancy.scheme, Redundancy::FiveCopies);
    }

    let server = world.servers()[0];
    world.inflict(Fault::Remove(server));
    world.run_for(seconds(60));
    for backup in world.backups().values() {
        assert!(backup.group.layout.removed.contains(&server));
    }
    world
}

#[test]
fn an_object_that_is_held_outlasts_its_reports_and_goes_when_it_is_let_go() {
    let mut world = archiving(3);
    world.run_for(seconds(30));
    world.is_reporting = false;
    let (store, group) = (world.store_at("lake"), world.directory().group);
    let (shard, object, _) = world.archived_at("lake").remove(0);
    backups::hold(&store, group, shard, &[object].into()).unwrap();

    world.retain(seconds(5));
    world.run_for(seconds(90));
    let left = world.archived_at("lake").into_iter();
    assert_eq!(Vec::from_iter(left.map(|it| it.1)), [object]);

    backups::hold(&store, group, shard, &[].into()).unwrap();
    world.run_until(seconds(60), |world| {
        (!world.archived_at("lake").is_empty()).then(|| "it is still there".into())
    });
}

/// Bug 3026.
#[test]
fn backups_share_a_base_which_is_written_again_if_it_is_lost_and_deleted_once_it_is_replaced() {
    let shape = Shape {
        sessions_backed_up_apart: 1,
        ..Shape::calm(3, 2, 48)
    };
    let mut world = World::new(4, shape);
    world.set_archive(Archive::new("lake".into(), 86_400));
    world.is_reporting = true;
    world.run_for(seconds(40));
    world.is_reporting = false;
    let (session, shard) = (world.session_of(2), world.shard_of(2));
    let folder = backups::folder(world.directory().group, shard);
    let back_up = |world: &mut World| {
        world.command(Request::Revoke { session });
        world.command(Request::SetAutosplit(Autosplit {
            window_s: (world.now().as_secs() as u32).try_into().unwrap(),
            ..Autosplit::default()
        }));
        world.run_for(seconds(40));
        let backup = world.backups().remove(&shard).unwrap();
        assert_eq!(backup.trust(world.directory()), directory::Trust::Current);
        let mut names = world.store_at("lake").names(&folder).unwrap();
        names.retain(|it| it.ends_with(".sessions"));
        assert_eq!(names.len(), 1);
        (backup.rank, names.remove(0))
    };

    let (first, second) = (back_up(&mut world), back_up(&mut world));
    assert!(first.0 < second.0 && first.1 == second.1);

    let store = world.store_at("lake");
    store.delete(&format!("{folder}/{}", second.1)).unwrap();
    let error = backups::read(&store, world.directory().group, shard).err();
    assert!(error.unwrap().to_string().contains("put it back"));
    let third = back_up(&mut world);

    for server in world.servers() {
        world.inflict(Fault::Restart(server, OnDisk::Kept));
    }
    assert!(third.1 != second.1 && back_up(&mut world).1 != third.1);
}

/// Bug 3580. One of these spells ends between each two requests of a backup.
#[test]
fn a_backup_never_lands_without_its_pieces_whenever_a_spell_in_another_store_ends() {
    let shape = Shape {
        sessions_backed_up_apart: 1,
        ..Shape::calm(3, 2, 48)
    };
    let mut world = World::new(4, shape);
    world.set_archive(Archive::new("lake".into(), 86_400));
    world.run_for(seconds(40));
    for requests in 1..=24 {
        let vehicle = requests as usize;
        let (session, shard) = (world.session_of(vehicle), world.shard_of(vehicle));
        let before = world.backups()[&shard].rank;
        world.misroute(world.leader_of(LogId::Shard(shard)).unwrap(), requests);
        world.command(Request::Revoke { session });
        for _ in 0..200 {
            world.run_for(Duration::from_millis(200));
            assert!(world.backups()[&shard].rank >= before);
        }
    }
}

/// Revokes a vehicle while its leader sees another store. Returns the rank of the real store's backup.
fn revoke_during_a_spell_in_another_store(world: &mut World, lasts: Duration) -> server::Rank {
    world.set_archive(Archive::new("lake".into(), 86_400));
    world.run_for(seconds(40));
    let (session, shard) = (world.session_of(0), world.shard_of(0));
    let before = world.backups()[&shard].rank;
    let leader = world.leader_of(LogId::Shard(shard)).unwrap();
    world.inflict(Fault::Store(StoreFault::Unshared(leader), lasts));
    world.command(Request::Revoke { session });
    world.run_for(lasts - seconds(1));
    assert_eq!(world.backups()[&shard].rank, before);
    before
}

/// Bug 3602.
#[test]
fn a_backup_that_went_wholly_to_another_store_is_made_again_soon_after_the_spell() {
    for lasts in [seconds(30), seconds(100)] {
        let mut world = World::new(4, Shape::calm(3, 2, 4));
        let before = revoke_during_a_spell_in_another_store(&mut world, lasts);
        world.run_for(lasts.max(seconds(60)));
        assert!(world.backups()[&world.shard_of(0)].rank > before);
    }
}

#[test]
#[should_panic(expected = "the real store lacks it")]
fn known_issue_3602_a_revocation_is_not_confirmed_by_a_backup_in_another_store() {
    let mut world = World::new(4, Shape::calm(3, 2, 4));
    revoke_during_a_spell_in_another_store(&mut world, seconds(40));
    let answer = world.answer_to(Request::ConfirmBackup(world.session_of(0)));
    let is_confirmed = matches!(answer, Ok(server::Answer::WaitingFor(it)) if it.is_empty());
    assert!(
        !is_confirmed,
        "it is confirmed, and the real store lacks it"
    );
}

/// Bug 4084.
#[test]
fn a_quiet_shards_base_is_written_again_soon_after_it_is_lost() {
    let shape = Shape {
        sessions_backed_up_apart: 1,
        ..Shape::calm(3, 2, 8)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(seconds(10));
    world.is_reporting = true;
    world.run_for(seconds(5));
    world.is_reporting = false;
    world.set_archive(Archive::new("lake".into(), 86_400));
    // Until the tails have been sent, after which the next backup is an hour away.
    world.run_for(seconds(280));
    let (store, shards) = (world.store_at("lake"), world.backups().len());
    let mut bases = world.names_at("lake");
    bases.retain(|it| it.ends_with(".sessions"));
    assert!(!bases.is_empty());
    bases.iter().for_each(|it| store.delete(it).unwrap());

    world.run_for(seconds(150));

    assert_eq!(world.backups().len(), shards);
}

/// Bug 4088.
#[test]
fn an_expiry_that_ends_within_a_segment_is_backed_up_long_before_the_next_routine_backup() {
    let shape = Shape {
        flush_bytes: 2 << 10,
        periods_ms: &[1000],
        ..Shape::calm(3, 2, 3)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(seconds(10));
    for quiet_s in [300, 10] {
        world.is_reporting = true;
        world.run_for(seconds(30));
        world.is_reporting = false;
        world.run_for(seconds(quiet_s));
    }
    world.command(Request::Compact { id: 1 });
    world.run_for(seconds(20));
    for after_s in [1, 86_400] {
        world.set_archive(Archive::new("lake".into(), after_s));
        world.run_for(seconds(30));
    }
    // The first reports are 400 to 430 s old, and the others up to 120. So none expires before the setting is backed up.
    world.retain(seconds(460));
    world.run_for(seconds(150));
    let kept = world.readable(0);
    assert!(kept[0] > 0);
    let manifest = world.backups()[&world.shard_of(0)].manifest().unwrap();
    let first = manifest.segments().first().unwrap().id;
    assert_eq!(first.first, 0, "a whole segment has expired before {first}");

    let new = world.restore_from(world.backups());
    world.start_new_group(new);
    world.run_until_whole(seconds(60));

    assert_eq!(world.readable(0), kept);
}
