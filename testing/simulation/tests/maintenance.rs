//! One server is down for maintenance, and stays down, while others lose power.

use std::time::Duration;

use directory::ServerId;
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const MINUTE: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);
const VEHICLES: usize = 8;

fn running(seed: u64, servers_in_sites: &[u16]) -> World {
    let shape = Shape {
        servers_in_sites: servers_in_sites.to_vec(),
        replace_after: 5 * MINUTE,
        ..Shape::calm(0, 0, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.is_reporting = true;
    world.run_until_whole(MINUTE);
    world
}

/// Returns as they start again, 5 s later.
fn cut_power(world: &mut World, ids: &[u16], on: OnDisk) {
    (ids.iter()).for_each(|&id| world.inflict(Fault::CutPower(ServerId(id))));
    world.run_for(5 * SECOND);
    (ids.iter()).for_each(|&id| world.inflict(Fault::Restart(ServerId(id), on)));
}

fn expect_acks(world: &mut World, within: Duration) {
    (0..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(within);
}

fn end_maintenance(world: &mut World, id: u16) {
    world.inflict(Fault::Restart(ServerId(id), OnDisk::Kept));
    world.run_until_whole(MINUTE);
    world.audit();
}

#[test]
fn acks_resume_after_a_power_cut_however_the_absent_server_stopped() {
    let groups: [(&[u16], u16, &[u16]); 4] = [
        (&[3, 3, 3], 4, &[1, 2, 3]),
        (&[2, 2, 1], 3, &[1, 2]),
        (&[2, 2, 1], 5, &[3, 4]),
        (&[1; 5], 1, &[2, 3, 4]),
    ];
    for (sites, absent, dark) in groups {
        for (seed, stop) in (0..).zip([Fault::Terminate, Fault::Kill, Fault::CutPower]) {
            let mut world = running(seed, sites);
            world.inflict(stop(ServerId(absent)));
            world.run_for(5 * SECOND);
            cut_power(&mut world, dark, OnDisk::Kept);
            expect_acks(&mut world, 5 * SECOND);
            end_maintenance(&mut world, absent);
        }
    }
}

#[test]
fn they_do_so_after_each_of_several_blackouts_with_two_old_disks() {
    let mut world = running(0, &[2, 2, 1]);
    world.inflict(Fault::Terminate(ServerId(5)));
    for (old, kept) in [([1, 2], [3, 4]), ([3, 4], [1, 2]), ([2, 3], [1, 4])] {
        (old.iter()).for_each(|&id| world.inflict(Fault::BackUp(ServerId(id))));
        world.run_for(10 * SECOND);
        (kept.iter()).for_each(|&id| world.inflict(Fault::CutPower(ServerId(id))));
        cut_power(&mut world, &old, OnDisk::Backup);
        (kept.iter()).for_each(|&id| world.inflict(Fault::Restart(ServerId(id), OnDisk::Kept)));
        expect_acks(&mut world, 10 * SECOND);
    }
    end_maintenance(&mut world, 5);
}

#[test]
fn a_rolling_reboot_moves_no_replica_and_outlasts_a_power_cut_at_every_step() {
    let mut world = running(0, &[2, 2, 2]);
    let holders = |world: &World| Vec::from_iter((0..VEHICLES).map(|it| world.shard_servers(it)));
    let before = holders(&world);
    for id in 1..=6 {
        world.inflict(Fault::Terminate(ServerId(id)));
        world.run_for(10 * SECOND);
        world.inflict(Fault::CutPower(ServerId(id)));
        cut_power(
            &mut world,
            if id <= 2 { &[3, 4] } else { &[1, 2] },
            OnDisk::Kept,
        );
        expect_acks(&mut world, 5 * SECOND);
        end_maintenance(&mut world, id);
        assert_eq!(holders(&world), before);
    }
}

#[test]
fn one_that_returns_after_two_others_have_died_waits_for_them_until_they_are_removed() {
    let mut world = running(0, &[1; 5]);
    let dead = [1, 2].map(ServerId);
    world.inflict(Fault::Kill(ServerId(5)));
    world.run_for(10 * SECOND);
    (dead.iter()).for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.inflict(Fault::Restart(ServerId(5), OnDisk::Kept));
    world.run_for(20 * SECOND);
    for (_, seen) in world.status().logs {
        assert_eq!(seen.unwrap().replica.waiting_for, dead);
    }

    (dead.iter()).for_each(|&id| world.inflict(Fault::Remove(id)));
    expect_acks(&mut world, 15 * SECOND);
}
