//! Two ways to send each report to fewer sites: light voters, and a relay within a far site.
//!
//! Each must save what it is there to save, and lose nothing when the servers that it relies on fail. Times are simulated.

use std::time::Duration;

use directory::{GroupVersion, LogId, Redundancy};
use server::{Purpose, Refusal, Request};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

const VEHICLES: usize = 30;

/// Each shard flushes every few seconds.
fn shape(sites: usize, servers_a_site: u16) -> Shape {
    Shape {
        periods_ms: &[100],
        delay_a_site: ms(4),
        converge: ms(300),
        flush_bytes: 64 << 10,
        log_file_bytes: 4 << 20,
        ..Shape::calm(sites, servers_a_site, VEHICLES)
    }
}

fn busy(seed: u64, shape: Shape, scheme: Redundancy) -> World {
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(ms(20_000));
    world.command(Request::SetRedundancy(scheme));
    world.route_vehicles_home();
    world.is_reporting = true;
    world.run_for(ms(9000 + seed * 700));
    world
}

/// For each report that is saved in the next while.
fn bytes_between_sites(world: &mut World, purposes: &[Purpose]) -> u64 {
    let so_far = |world: &World| {
        let bytes = world.count(|it| purposes.iter().map(|of| it.bytes_between_sites[*of]).sum());
        (bytes, world.count(|it| it.reports_saved))
    };
    let before = so_far(world);
    world.run_for(ms(10_000));
    let after = so_far(world);
    (after.0 - before.0) / (after.1 - before.1)
}

fn longest_stall(world: &mut World) -> Duration {
    world.longest_stall(LogId::Shard(world.shard_of(0)), ms(2000))
}

fn heal_and_audit(world: &mut World) {
    world.is_reading = true;
    world.check_assessments();
    world.run_until_acked(ms(15_000));
    world.run_until_whole(ms(90_000));
    world.run_until_called_healthy(ms(60_000));
    world.audit();
}

#[test]
fn light_voters_are_sent_no_reports_and_hold_no_piece_of_a_flush() {
    let mut coded = busy(0, shape(5, 1), Redundancy::Coded);
    let mut world = busy(0, shape(5, 1), Redundancy::Light);
    let flushes = world.flushes_of(0);
    let [coded, light] =
        [&mut coded, &mut world].map(|it| bytes_between_sites(it, &[Purpose::Replication]));
    println!("{coded} and {light} bytes a report");

    assert!(light * 100 < coded * 70);
    assert!(world.flushes_of(0) >= flushes + 2);
    assert_eq!(world.count(|it| it.light_voter_wakes), 0);
    let shard = world.shard_of(0);
    let pieces = |world: &World, server| {
        let all = world.pieces_on(server).into_iter();
        all.filter(|(of, id)| *of == shard && id.segment.last <= flushes)
            .count() as u64
    };
    let held = world.initial_voters_of(0).map(|it| pieces(&world, it));
    assert_eq!(held, [3, 3, 3, 0, 0].map(|each| each * (flushes + 1)));
    world.is_reading = true;
    world.check_assessments();
    world.run_until_called_healthy(ms(60_000));
    assert_eq!(world.count(|it| it.light_voter_wakes), 0);
    heal_and_audit(&mut world);
}

#[test]
fn a_light_voter_is_sent_only_its_parity_of_a_compaction() {
    let mut world = busy(0, shape(5, 1), Redundancy::Light);
    world.run_for(ms(30_000));
    world.is_reporting = false;
    world.command(Request::Compact { id: 1 });
    world.run_until(ms(60_000), |it| {
        (!it.has_done_all_commands()).then(|| "it is compacting".into())
    });

    let sent = world.count(|it| it.bytes_between_sites[Purpose::Compaction]);
    let is_parity = |name: &str| name.ends_with(".parity");
    let files = world
        .servers()
        .into_iter()
        .flat_map(|it| world.files_on(it));
    let parity: usize = files.filter(|it| is_parity(&it.0)).map(|it| it.1).sum();
    assert!(
        parity > 0 && (parity..parity * 3 / 2).contains(&(sent as usize)),
        "{sent} for {parity}"
    );
    let shard = world.shard_of(0);
    for server in world.initial_voters_of(0) {
        let pieces = world.pieces_on(server).into_iter();
        assert_eq!(
            pieces.filter(|it| it.0 == shard).count(),
            1,
            "server {server}"
        );
    }
    heal_and_audit(&mut world);
}

#[test]
fn two_disks_can_be_lost_while_light_voters_rest() {
    for (seed, pair) in (0..).zip([[0, 1], [0, 2], [1, 2], [2, 3]]) {
        let mut world = busy(seed, shape(5, 1), Redundancy::Light);
        let voters = world.initial_voters_of(0);
        for place in pair {
            world.inflict(Fault::CutPower(voters[place]));
            world.inflict_after(ms(3000), Fault::Restart(voters[place], OnDisk::Empty));
        }
        world.run_for(ms(4000));
        heal_and_audit(&mut world);
    }
}

#[test]
fn a_blackout_with_two_of_the_three_full_disks_empty_loses_nothing() {
    for kept in 0..3 {
        let mut world = busy(kept as u64, shape(5, 1), Redundancy::Light);
        let voters = world.initial_voters_of(0);
        (voters.iter()).for_each(|it| world.inflict(Fault::CutPower(*it)));
        for (place, server) in voters.into_iter().enumerate() {
            let disk = match place < 3 && place != kept {
                true => OnDisk::Empty,
                false => OnDisk::Kept,
            };
            world.inflict(Fault::Restart(server, disk));
        }
        world.run_for(ms(4000));
        heal_and_audit(&mut world);
    }
}

#[test]
fn light_voters_catch_up_once_their_shard_is_idle() {
    let mut world = busy(0, shape(5, 1), Redundancy::Light);
    world.is_reporting = false;
    world.run_for(ms(5000));
    let raft = world.status_of(LogId::Shard(world.shard_of(0))).replica;
    assert!(raft.followers.iter().all(|it| it.acked + 1 >= raft.commit));
}

#[test]
fn neither_is_used_before_an_upgrade_is_finalised() {
    let shape = Shape {
        founded_on: GroupVersion::V3,
        ..shape(3, 2)
    };
    let mut world = busy(0, shape, Redundancy::Coded);
    let answer = world.answer_to(Request::SetRedundancy(Redundancy::Light));
    assert!(matches!(answer, Err(Refusal::NotFinalised)));
    assert_eq!(world.count(|it| it.appends_relayed), 0);
}

/// Flushes so large that no shard counts as busy.
fn without_a_relay() -> Shape {
    Shape {
        flush_bytes: 32 << 20,
        ..shape(3, 2)
    }
}

#[test]
fn a_far_site_with_two_voters_is_sent_each_append_once() {
    let mut worlds = [without_a_relay(), shape(3, 2)].map(|it| busy(0, it, Redundancy::Coded));
    let [direct, relayed] =
        (worlds.each_mut()).map(|it| bytes_between_sites(it, &[Purpose::Replication]));
    println!("{direct} and {relayed} bytes a report");

    assert_eq!(worlds[0].count(|it| it.appends_relayed), 0);
    assert!(relayed * 100 < direct * 90);
    heal_and_audit(&mut worlds[1]);
}

#[test]
fn a_shard_commits_on_when_its_relay_fails_and_the_second_voter_catches_up() {
    let [direct, relayed] = [without_a_relay(), shape(3, 2)].map(|shape| {
        let mut world = busy(0, shape, Redundancy::Coded);
        let voters = world.initial_voters_of(0);
        let site_of = |id| world.directory().layout.members[&id].site;
        let is_a_relay = |place: &usize| {
            let site = site_of(voters[*place]);
            site != site_of(voters[0]) && voters[place + 1..].iter().any(|it| site_of(*it) == site)
        };
        let relay = voters[(1..5).find(is_a_relay).expect("a far site has two")];
        world.inflict(Fault::CutPower(relay));
        let stall = longest_stall(&mut world);
        let raft = world.status_of(LogId::Shard(world.shard_of(0))).replica;
        assert!((raft.followers.iter()).all(|it| it.server == relay || it.caught_up));
        stall
    });
    println!("{direct:?} and {relayed:?}");
    assert!(relayed <= direct + ms(50));
}

#[test]
fn light_voters_wake_when_a_full_one_hangs() {
    let mut world = busy(0, shape(5, 1), Redundancy::Light);
    let hung = world.initial_voters_of(0)[2];
    world.inflict(Fault::SlowDisk(hung, ms(10_000)));
    assert!(longest_stall(&mut world) < ms(1000));
    assert!(world.count(|it| it.light_voter_wakes) > 0);
}
