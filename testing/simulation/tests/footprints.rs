//! A shard that has served after a blackout has left a footprint in its store, by which older disks are noticed.

use std::time::Duration;

use directory::{Archive, LogId};
use server::{Request, Rollback};
use wire::SessionId;
use wrenfield_simulation::{Fault, OnDisk, Shape, StoreFault, World};

const TIMEOUT: Duration = Duration::from_secs(60);
const A_DAY_S: u64 = 86_400;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn archiving(seed: u64) -> World {
    let mut world = World::new(seed, Shape::calm(3, 2, 12));
    world.run_until_whole(TIMEOUT);
    world.set_archive(Archive::new("lake".into(), A_DAY_S));
    report(&mut world);
    world.run_for(seconds(20));
    world
}

fn pause(world: &mut World) {
    world.set_archive(Archive {
        paused: true,
        ..Archive::new("lake".into(), A_DAY_S)
    });
}

fn report(world: &mut World) {
    (0..12).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(TIMEOUT);
}

/// The paths of the first vehicle's shard's.
fn objects_in(world: &World, folder: &str) -> Vec<String> {
    let (group, shard) = (world.directory().group, world.shard_of(0));
    let folder = format!("group-{group:016x}/{folder}/{shard}");
    let names = world.store_at("lake").names(&folder).unwrap();
    Vec::from_iter(names.iter().map(|it| format!("{folder}/{it}")))
}

fn footprints(world: &World) -> Vec<String> {
    objects_in(world, "footprints")
}

fn assert_is_held_up(world: &mut World) {
    let before = world.acked(0);
    world.push_reports(0, 1);
    world.run_for(seconds(30));
    let sign = world.status_of(LogId::Shard(world.shard_of(0))).rolled_back;
    assert_eq!(
        (world.acked(0), sign),
        (before, Some(Rollback::BehindBackup))
    );
}

/// A vehicle that has been kept waiting cannot go through a restore here, so the group is made twice.
fn assert_is_held_up_until_restored(on_snapshots: impl Fn() -> World) {
    assert_is_held_up(&mut on_snapshots());
    let world = &mut on_snapshots();
    world.run_for(seconds(30));
    let copied = world.acked(0);
    world.restore_from_disks(&world.snapshots());
    let counted = world.acked(0);
    report(world);
    world.reboot_all();
    report(world);
    let new = counted..world.acked(0);
    assert_eq!(world.readable(0), Vec::from_iter((0..copied).chain(new)));
}

#[test]
fn snapshots_are_noticed_though_the_group_ran_on_only_until_its_first_acks() {
    for seed in 0..4 {
        assert_is_held_up_until_restored(|| {
            let mut world = archiving(seed);
            let copy = world.take_cold_copy();
            report(&mut world);
            // A shard that has served nobody has lost nothing, and rightly goes on granting nonces. So each serves something.
            for root in Vec::from_iter(world.directory().layout.roots()) {
                if !(0..12).any(|it| world.shard_of(it) == root) {
                    let start = server::Cursor::new(root, Default::default());
                    world.feed_from(start).unwrap();
                }
            }

            world.return_to(&copy, false);
            world
        });
    }
}

#[test]
fn snapshots_are_noticed_after_a_fresh_rekey_in_a_pause() {
    assert_is_held_up_until_restored(|| {
        let mut world = archiving(4);
        let copy = world.take_cold_copy();
        // So no backup comes before the pause.
        world.inflict(Fault::Store(StoreFault::Down, seconds(15)));
        pause(&mut world);
        report(&mut world);
        world.inflict(Fault::FreshRekey);
        world.run_for(seconds(15));
        world.reboot_all();
        report(&mut world);
        world.run_for(seconds(15));

        world.return_to(&copy, false);
        world
    });
}

/// Each shard speaks for itself, so each is given a revocation.
#[test]
fn snapshots_of_a_running_group_are_noticed_after_a_minute_or_at_once_after_a_revocation() {
    for (seed, revokes) in [(5, false), (6, true)] {
        let mut world = archiving(seed);
        pause(&mut world);
        world.run_for(seconds(20));
        let copy = world.take_snapshots_while_running();
        if revokes {
            for shard in Vec::from_iter(world.directory().layout.roots()) {
                let session = SessionId::new(shard.prefix(), 99);
                world.command(Request::Revoke { session });
            }
        } else {
            report(&mut world);
        }
        world.run_for(seconds(if revokes { 15 } else { 75 }));

        world.return_to(&copy, false);

        assert_is_held_up(&mut world);
        world.run_until_snapshots_are_noticed();
    }
}

#[test]
fn a_leader_that_takes_over_before_the_footprint_is_stored_waits_for_the_store_too() {
    let mut world = archiving(8);
    let log = LogId::Shard(world.shard_of(0));
    let (epoch, before) = (world.status_of(log).epoch.unwrap(), footprints(&world));
    world.reboot_all();
    // The entry that begins an era takes a step in the keys.
    while (world.status_if_led(log).and_then(|it| it.epoch)).is_none_or(|it| it.step == epoch.step)
    {
        world.run_for(Duration::from_millis(1));
    }
    world.inflict(Fault::Store(StoreFault::Down, seconds(40)));
    world.run_for(seconds(5));
    assert_eq!(footprints(&world), before);
    world.inflict(Fault::Kill(world.leader_of(log).unwrap()));

    let acked = world.acked(0);
    world.push_reports(0, 1);
    world.run_for(seconds(30));

    let sign = world.status_of(log).rolled_back;
    assert_eq!((world.acked(0), sign), (acked, Some(Rollback::Unchecked)));
    world.run_until_acked(TIMEOUT);
}

#[test]
fn a_failover_does_not_wait_for_the_store() {
    let mut world = archiving(9);
    world.reboot_all();
    report(&mut world);
    world.inflict(Fault::Store(StoreFault::Down, seconds(3600)));
    for _ in 0..2 {
        let leader = world.leader_of(LogId::Shard(world.shard_of(0)));
        world.inflict(Fault::Kill(leader.unwrap()));
        report(&mut world);
    }
}

#[test]
fn footprints_do_not_pile_up_and_one_that_no_server_wrote_stops_nothing() {
    let mut world = archiving(10);
    let mut forged = footprints(&world).remove(0);
    forged.replace_range(forged.len() - 16.., "0123456789abcdef");
    world.store_at("lake").put(&forged, b"later").unwrap();
    for _ in 0..3 {
        world.reboot_all();
        report(&mut world);
        world.run_for(seconds(75));
        assert_eq!(footprints(&world).len(), 1);
    }

    // A program that is copying the store must find every name that it has listed.
    pause(&mut world);
    let names = footprints(&world);
    for _ in 0..3 {
        let before = world.store_at("lake").read_whole(&names[0]).unwrap();
        report(&mut world);
        world.run_for(seconds(75));
        assert_eq!(footprints(&world), names);
        assert_ne!(
            world.store_at("lake").read_whole(&names[0]).unwrap(),
            before
        );
    }
}

#[test]
fn a_store_with_no_footprint_is_judged_by_its_backup_and_its_rank_apart() {
    for (seed, is_paused) in [(11, false), (12, true)] {
        let mut world = archiving(seed);
        let copy = world.take_cold_copy();
        report(&mut world);
        world.run_for(seconds(20));
        let (store, shard) = (world.store_at("lake"), world.shard_of(0));
        let now = world.true_date().0;
        world.return_to(&copy, false);

        // Either is of a later series than the backup. The second is of a history that was lost long ago.
        let rank = format!("1-1-0-1-1-{}", if is_paused { now } else { 1 });
        let path = format!("group-{:016x}/ranks/{shard}", world.directory().group);
        store.put(&path, rank.as_bytes()).unwrap();
        let backups = objects_in(&world, "backups").into_iter();
        for path in (backups.filter(|_| is_paused)).chain(footprints(&world)) {
            store.delete(&path).unwrap();
        }

        assert_is_held_up(&mut world);
    }
}

#[test]
fn a_pause_stops_routine_backups_and_deletions_but_a_revocation_in_it_survives_a_restore() {
    let mut world = archiving(13);
    let copy = world.take_cold_copy();
    world.set_archive(Archive {
        paused: true,
        ..Archive::new("lake".into(), 1)
    });
    report(&mut world);
    world.run_for(seconds(60));
    let before = objects_in(&world, "backups");
    report(&mut world);
    world.run_for(seconds(20));
    assert_eq!(objects_in(&world, "backups"), before);

    world.inflict(Fault::Revoke(0));
    world.run_for(seconds(20));
    let after = objects_in(&world, "backups");
    assert!(before.iter().all(|it| after.contains(it)));
    world.return_to(&copy, false);
    world.run_until_snapshots_are_noticed();
    world.restore_from_disks(&world.snapshots());

    let acked = [0, 1].map(|it| world.acked(it));
    (0..2).for_each(|it| world.push_reports(it, 1));
    world.run_for(seconds(30));
    assert_eq!([0, 1].map(|it| world.acked(it)), [acked[0], acked[1] + 1]);
}

/// To hand over to a stand-in would take over 8 s.
#[test]
fn no_one_request_that_stalls_holds_up_a_shard_after_a_blackout() {
    const STEP: Duration = Duration::from_millis(200);
    let mut world = archiving(1);
    for steps in 0..10 {
        for fault in [Fault::CutPower, |id| Fault::Restart(id, OnDisk::Kept)] {
            let servers = world.servers().into_iter();
            servers.for_each(|id| world.inflict(fault(id)));
        }
        world.run_for(STEP * steps);

        world.inflict(Fault::Store(StoreFault::Stalls, STEP));

        world.run_for(seconds(6));
        (0..12).for_each(|vehicle| world.push_reports(vehicle, 1));
        world.run_until_acked(seconds(2));
    }
}
