//! Once a fault is over the group must mend under the load that it carried before, and not only when that stops.

use std::time::Duration;

use directory::LogId;
use server::{Check, Start};
use wrenfield_simulation::{Calls, DiskFault, Effect, Fault, OnDisk, Shape, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Vehicle 2 reports ten times a second.
const BUSY: usize = 2;

/// With three flushes a second, whose syncs take most of the disks' time.
fn near_capacity(seed: u64) -> World {
    let delay_a_site = Duration::from_millis(12);
    let mut world = World::new(
        seed,
        Shape {
            flush_bytes: 1300,
            longest_sync_ms: 80,
            delay_a_site,
            ..Shape::calm(5, 1, 3)
        },
    );
    world.is_reading = false;
    world.run_until_whole(seconds(20));
    world.is_reporting = true;
    world.run_for(seconds(10));
    world
}

/// While a voter is behind, every flush is written whole, and by that voter too.
#[test]
fn a_voter_catches_up_although_each_flush_costs_more_until_it_has() {
    for seed in 0..3 {
        let mut world = near_capacity(seed);
        let voter = world.initial_voters_of(BUSY)[4];
        world.inflict(Fault::Pause(voter));
        world.run_for(seconds(10));
        world.inflict(Fault::Resume(voter));
        world.run_for(seconds(3));

        world.run_until_whole(seconds(60));
    }
}

/// Otherwise its parity would never fit the others' parts, and would be repaired after every flush.
#[test]
fn a_server_that_is_paused_when_an_upgrade_is_undone_goes_back_to_the_old_build() {
    let mut world = World::new(
        1,
        Shape {
            flush_bytes: 4 << 10,
            ..Shape::calm(5, 1, 3)
        },
    );
    world.run_until_whole(seconds(10));
    let server = world.initial_voters_of(BUSY)[4];
    for fault in [
        Fault::Upgrade(server, 1),
        Fault::Pause(server),
        Fault::Upgrade(server, 0),
        Fault::Resume(server),
    ] {
        world.inflict(fault);
    }
    world.run_until_whole(seconds(20));

    assert_flushes_need_no_repair(&mut world);
}

/// A holder of parity may finish before the holders of the parts.
#[test]
fn no_flush_of_a_sound_shard_is_said_to_need_repair() {
    let mut world = World::new(
        1,
        Shape {
            flush_bytes: 4 << 10,
            ..Shape::calm(5, 1, 3)
        },
    );
    world.run_until_whole(seconds(10));
    assert_flushes_need_no_repair(&mut world);
}

fn assert_flushes_need_no_repair(world: &mut World) {
    world.is_reporting = true;
    let log = LogId::Shard(world.session_of(BUSY).prefix().root());
    for _ in 0..2000 {
        world.run_for(Duration::from_millis(5));
        assert_eq!(world.status_of(log).history.segments_to_repair, 0);
    }
    assert!(world.flushes_of(BUSY) > 3);
}

/// Until it has their inventories, a leader tells its lookups that the other holders are silent.
#[test]
fn queries_that_meet_a_new_leader_do_not_keep_out_later_ones() {
    for seed in 0..2 {
        let delay_a_site = Duration::from_millis(12);
        let mut world = World::new(
            seed,
            Shape {
                flush_bytes: 4 << 10,
                delay_a_site,
                ..Shape::calm(5, 1, 3)
            },
        );
        world.run_until_whole(seconds(20));
        world.is_reporting = true;
        world.run_for(seconds(40));
        world.is_reporting = false;

        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
        for _ in 0..600 {
            world.query(world.session_of(BUSY), Start::From(0));
            world.run_for(Duration::from_millis(5));
        }
        world.run_for(seconds(10));

        let evidence = world
            .status_of(LogId::Shard(world.session_of(BUSY).prefix().root()))
            .evidence;
        assert_eq!(
            evidence.expect("it has a leader").local_read,
            Check::Passed,
            "seed {seed}"
        );
    }
}

/// A folder that was taken for absent would be opened later, with pieces that the leader is never told of.
#[test]
fn history_counts_again_after_a_start_at_which_its_folder_could_not_be_looked_at() {
    let mut world = World::new(
        1,
        Shape {
            flush_bytes: 4 << 10,
            ..Shape::calm(5, 1, 3)
        },
    );
    world.run_until_whole(seconds(10));
    world.is_reporting = true;
    world.run_for(seconds(5));
    let server = world.initial_voters_of(BUSY)[4];

    world.inflict(Fault::Kill(server));
    world.inflict(Fault::FailDisk(
        server,
        DiskFault::of(Calls::Reads, "shards/", Effect::Fail(13)),
    ));
    world.inflict(Fault::Restart(server, OnDisk::Kept));
    world.inflict(Fault::MendDisk(server));
    world.is_reporting = false;

    world.run_until_whole(seconds(30));
}
