//! Three of five servers are lost for good, with entries that the other two never had.

use std::time::Duration;

use directory::{ServerId, SiteId};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const LOST: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];
const KEPT: [ServerId; 2] = [ServerId(4), ServerId(5)];
const PATIENCE: Duration = Duration::from_secs(60);

fn running(seed: u64) -> World {
    let mut world = World::new(seed, Shape::calm(5, 1, 4));
    world.run_until_whole(PATIENCE);
    report(&mut world);
    world
}

fn report(world: &mut World) {
    (0..4).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(PATIENCE);
}

fn cut_off(world: &mut World, from: &[ServerId], lasts: Duration) {
    let to = world.servers().into_iter().filter(|id| !from.contains(id)).collect();
    world.inflict(Fault::Partition { from: from.into(), to, lasts, one_way: false, stalls: false });
}

fn add_three(world: &mut World) {
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
}

#[test]
fn a_third_removal_from_across_a_partition_stops_the_shards_until_the_loss_is_accepted() {
    let mut world = running(1);
    LOST.into_iter().for_each(|id| world.inflict(Fault::CutPower(id)));
    cut_off(&mut world, &KEPT[..1], Duration::from_secs(20));
    // The operator asks either server, and each allows two.
    LOST.into_iter().for_each(|id| world.inflict(Fault::Remove(id)));
    add_three(&mut world);
    world.push_reports(0, 1);
    world.run_for(Duration::from_secs(300));
    assert_eq!(world.directory().layout.removed, LOST.into());
    assert_eq!(world.acceptances(0), 1);

    world.inflict(Fault::WriteOff(LOST.into()));
    world.run_until_whole(PATIENCE);
    world.run_until_acked(PATIENCE);
    world.audit();
}

#[test]
fn two_replicas_acknowledge_nothing_even_after_a_write_off() {
    let mut world = running(1);
    LOST.into_iter().for_each(|id| world.inflict(Fault::CutPower(id)));
    world.inflict(Fault::WriteOff(LOST.into()));
    world.push_reports(0, 1);
    world.run_for(PATIENCE);
    assert_eq!(world.acceptances(0), 1);

    world.inflict(Fault::Add(SiteId(1)));
    world.run_until_acked(PATIENCE);
    world.audit();
}

/// The world objects to any nonce that it has seen before.
#[test]
fn nonces_that_only_the_lost_servers_knew_to_be_granted_are_not_granted_again() {
    for seed in 0..5 {
        let mut world = running(seed);
        let outage = Duration::from_secs(30);
        cut_off(&mut world, &KEPT, outage);
        world.run_for(Duration::from_secs(3));
        add_three(&mut world);
        world.run_for(Duration::from_secs(2));
        // Each new server seals an "already saved" from its range.
        world.inflict(Fault::Spray(0));
        world.run_for(Duration::from_millis(500));
        LOST.into_iter().for_each(|id| world.inflict(Fault::CutPower(id)));
        world.run_for(outage);

        world.inflict(Fault::WriteOff(LOST.into()));
        world.run_until_whole(PATIENCE);
        for id in world.servers() {
            world.inflict(Fault::Restart(id, OnDisk::Kept));
            world.run_until_whole(PATIENCE);
            report(&mut world);
            world.inflict(Fault::Spray(0));
        }
        world.audit();
    }
}

/// The world objects to an ack under a key that a rekey ended over ten seconds before.
#[test]
fn a_key_that_only_the_lost_servers_knew_to_be_dead_stays_dead() {
    let mut world = running(1);
    cut_off(&mut world, &KEPT, PATIENCE);
    world.inflict(Fault::Rekey);
    world.run_for(PATIENCE - Duration::from_secs(1));
    assert!(world.has_done_all_commands());
    LOST.into_iter().for_each(|id| world.inflict(Fault::CutPower(id)));
    world.run_for(Duration::from_secs(2));

    world.inflict(Fault::WriteOff(LOST.into()));
    add_three(&mut world);
    world.run_until_whole(PATIENCE);
    world.inflict(Fault::Spray(0));
    report(&mut world);
    world.audit();
}
