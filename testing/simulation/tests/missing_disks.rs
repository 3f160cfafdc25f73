//! Servers start without their disks by mistake, and the disks come back.

use std::time::Duration;

use directory::{LogId, ServerId};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const MINUTE: Duration = Duration::from_secs(60);

fn running(seed: u64) -> (World, LogId, [ServerId; 5]) {
    let mut world = World::new(seed, Shape::calm(3, 3, 1));
    world.run_until_whole(MINUTE);
    report(&mut world);
    let log = LogId::Shard(world.session_of(0).prefix().root());
    let voters = world.initial_voters_of(0);
    (world, log, voters)
}

fn report(world: &mut World) {
    world.push_reports(0, 3);
    world.run_until_acked(MINUTE);
}

/// Their own disks are kept, for [`OnDisk::Backup`].
fn start_without_disks(world: &mut World, servers: &[ServerId]) {
    for &id in servers {
        world.inflict(Fault::CutPower(id));
        world.inflict(Fault::BackUp(id));
    }
    for &id in servers {
        world.inflict(Fault::Restart(id, OnDisk::Empty));
    }
}

/// What they wrote meanwhile is kept, for [`OnDisk::FormerMachine`].
fn mount_disks(world: &mut World, servers: &[ServerId]) {
    for &id in servers {
        world.inflict(Fault::Migrate(id));
        world.inflict(Fault::CutPower(id));
    }
    for &id in servers {
        world.inflict(Fault::Restart(id, OnDisk::Backup));
    }
}

#[test]
fn three_voters_without_their_disks_lose_nothing_even_during_a_drain() {
    for seed in 0..3 {
        let (mut world, log, voters) = running(seed);
        let id = voters[4];
        let missing = [voters[1], voters[2], voters[3]];
        start_without_disks(&mut world, &missing);
        world.command(server::Request::Drain { id });
        world.run_for(MINUTE / 4);
        assert!(world.holders(log).contains(&id), "seed {seed}");
        mount_disks(&mut world, &missing);
        report(&mut world);
        assert_eq!(world.readable(0).len(), 6, "seed {seed}");
    }
}

/// Two voters join on what stands in for their disks, and a drain brings in a third. No rule could go on without them.
#[test]
fn a_shard_that_has_moved_to_three_stand_in_disks_waits_until_one_of_them_is_back() {
    let (mut world, log, voters) = running(1);
    let (kept, drained) = ([voters[0], voters[1]], voters[2]);
    world.inflict(Fault::Drain(drained));
    world.run_until_whole(MINUTE);
    let newcomer = (world.holders(log).into_iter()).find(|id| !voters.contains(id));
    let missing = [voters[3], voters[4], newcomer.expect("it has moved")];

    // The same again, now that we know where the drain will lead.
    let (mut world, ..) = running(1);
    start_without_disks(&mut world, &missing);
    world.inflict(Fault::Drain(drained));
    world.run_for(MINUTE / 2);
    assert!(!world.holders(log).contains(&drained));
    assert!(missing.iter().all(|id| world.holders(log).contains(id)));
    kept.iter().for_each(|&id| world.inflict(Fault::Kill(id)));
    report(&mut world);

    mount_disks(&mut world, &missing);
    (kept.iter()).for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.push_reports(0, 1);
    world.run_for(MINUTE);
    assert_eq!(world.acked(0), 6, "no disk in use has the last three");

    world.inflict(Fault::Restart(missing[0], OnDisk::FormerMachine));
    world.run_until_acked(MINUTE);
    assert_eq!(world.readable(0).len(), 7);
    world.run_until_whole(MINUTE);
    world.inflict(Fault::Restart(missing[0], OnDisk::Backup));
    world.run_until_whole(MINUTE);
    assert_eq!(world.readable(0).len(), 7);
}
