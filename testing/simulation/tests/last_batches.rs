//! Bug 603. A snapshot cannot show whether its last batch was committed, so a restore asks its later source.

use std::time::Duration;

use directory::{Archive, GroupVersion, LogId, ServerId};
use wrenfield_simulation::{CopiedDisk, Fault, OnDisk, Shape, World};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Vehicle 0 has two reports. The store gets backups, but no reports.
fn group(seed: u64) -> (World, LogId) {
    group_of(seed, Shape::calm(3, 2, 1))
}

fn group_of(seed: u64, shape: Shape) -> (World, LogId) {
    let mut world = World::new(seed, shape);
    world.set_archive(Archive::new("lake".into(), 86_400));
    world.run_until_whole(TIMEOUT);
    (0..2).for_each(|_| report(&mut world));
    world.run_for(Duration::from_secs(5));
    let log = LogId::Shard(world.shard_of(0));
    (world, log)
}

fn report(world: &mut World) {
    let before = world.acked(0);
    world.push_reports(0, 1);
    run_just_until(world, |world| world.acked(0) > before);
}

fn run_just_until(world: &mut World, is_done: impl Fn(&World) -> bool) {
    let until = world.now() + TIMEOUT;
    while !is_done(world) {
        assert!(world.now() < until);
        world.run_for(Duration::from_millis(1));
    }
}

fn snapshots_of(world: &World, servers: &[ServerId]) -> Vec<CopiedDisk> {
    let all = world.servers().into_iter().zip(world.snapshots());
    Vec::from_iter(all.filter(|it| servers.contains(&it.0)).map(|it| it.1))
}

/// Has another report saved and counted by a backup. Returns those that are left after a restore from that and `disks`.
fn restore(world: &mut World, disks: &[CopiedDisk]) -> Vec<u64> {
    let (kept, written_out) = restore_and_write_out(world, disks);
    assert!(written_out.iter().all(|it| !kept.contains(it)));
    kept
}

/// Also returns those that the disks have besides.
fn restore_and_write_out(world: &mut World, disks: &[CopiedDisk]) -> (Vec<u64>, Vec<u64>) {
    world.run_until_acked(TIMEOUT);
    report(world);
    world.inflict(Fault::Revoke(0));
    world.run_for(Duration::from_secs(15));
    let acked = world.acked(0);
    let written_out = world.restore_and_read_what_is_left_behind(disks);
    world.run_until_whole(TIMEOUT);
    assert_eq!(world.acked(0), acked, "the backup is the base");
    (
        world.readable(0),
        written_out.iter().map(|it| it.1).collect(),
    )
}

#[test]
fn one_snapshot_gives_its_last_batch_though_the_leader_changed_straight_afterwards() {
    let (mut world, log) = group(1);
    let leader = world.leader_of(log).unwrap();
    report(&mut world);
    let disks = snapshots_of(&world, &[leader]);
    world.inflict(Fault::Restart(leader, OnDisk::Kept));

    assert_eq!(restore(&mut world, &disks), [0, 1, 2]);
}

#[test]
fn one_snapshot_from_before_the_upgrade_gives_its_last_batch() {
    let shape = Shape {
        founded_on: GroupVersion::V3,
        ..Shape::calm(3, 2, 1)
    };
    let (mut world, log) = group_of(1, shape);
    let leader = world.leader_of(log).unwrap();
    report(&mut world);
    let disks = snapshots_of(&world, &[leader]);
    world.inflict(Fault::Restart(leader, OnDisk::Kept));
    for id in world.servers() {
        world.run_until_whole(TIMEOUT);
        world.inflict(Fault::Install(id, GroupVersion::CURRENT));
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }
    world.run_until_whole(TIMEOUT);
    assert!(world.finalise());
    world.run_until_commands_are_done();
    world.run_until_whole(TIMEOUT);

    let left = restore(&mut world, &disks);
    assert_eq!(left, [0, 1, 2]);
}

#[test]
fn three_snapshots_of_a_shard_that_was_moving_give_their_last_batch() {
    let (mut world, log) = group(2);
    let (leader, mut staying) = (world.leader_of(log).unwrap(), world.holders(log));
    let mut servers = world.servers().into_iter();
    let newcomer = servers.find(|it| !staying.contains(it)).unwrap();
    staying.sort_by_key(|it| *it != leader);
    world.inflict(Fault::Drain(staying.pop().unwrap()));
    run_just_until(&mut world, |world| world.holders(log).contains(&newcomer));
    world.inflict(Fault::Pause(newcomer));
    // For the others to save the directory that has six holders.
    world.run_for(Duration::from_millis(500));
    report(&mut world);
    assert_eq!(world.holders(log).len(), 6);
    let disks = snapshots_of(&world, &staying[..3]);
    world.inflict(Fault::Restart(leader, OnDisk::Kept));
    world.inflict(Fault::Resume(newcomer));

    assert_eq!(restore(&mut world, &disks), [0, 1, 2]);
}

/// The next leader gave its number out again, and a vehicle that had restarted might have sent other bytes under it.
/// A batch of unknown fate looks the same, so any that the group does not take is written out.
#[test]
fn a_batch_that_was_overruled_is_not_given() {
    let (mut world, log) = group(3);
    let (leader, mut others) = (world.leader_of(log).unwrap(), world.servers());
    others.retain(|it| *it != leader);
    world.route_to(0, leader);
    report(&mut world);
    world.inflict(Fault::Partition {
        from: vec![leader],
        to: others,
        lasts: Duration::from_secs(5),
        one_way: false,
        stalls: true,
    });
    let syncs = world.syncs_of(leader);
    world.push_reports(0, 1);
    world.run_for(Duration::from_millis(200));
    assert!(world.syncs_of(leader) > syncs && world.acked(0) == 3);
    let disks = snapshots_of(&world, &[leader]);

    assert_eq!(
        restore_and_write_out(&mut world, &disks),
        (vec![0, 1, 2], vec![3])
    );
}
