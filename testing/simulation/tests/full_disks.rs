//! Disks that fill up, and the ways in which an operator makes room.

use std::time::Duration;

use directory::{Archive, Directory, DiskLevel, DiskSpace, LogId, Redundancy, ServerId, SiteId};
use server::{Dropped, Request};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const VEHICLES: usize = 8;
/// A twentieth of the disk. As on a real one, it is several flushes, and more than the log has under way.
const RESERVE_BYTES: u64 = 30_000;
const SMALL: DiskSpace = DiskSpace {
    total_bytes: 20 * RESERVE_BYTES,
    free_bytes: 9 * RESERVE_BYTES,
};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn with_small_disks(seed: u64, sites: usize, small: impl IntoIterator<Item = u16>) -> World {
    flushing_at(8 << 10, seed, sites, small)
}

fn flushing_at(
    flush_bytes: usize,
    seed: u64,
    sites: usize,
    small: impl IntoIterator<Item = u16>,
) -> World {
    let shape = Shape {
        flush_bytes,
        log_file_bytes: 1 << 10,
        ..Shape::calm(sites, 1, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    small
        .into_iter()
        .for_each(|id| world.inflict(Fault::ResizeDisk(ServerId(id), Some(SMALL))));
    world.run_until_whole(seconds(10));
    world.is_reporting = true;
    world
}

fn leave_free(world: &mut World, server: ServerId, bytes: u64) {
    let free_bytes = world.used_bytes(server) + bytes;
    world.inflict(Fault::ResizeDisk(
        server,
        Some(DiskSpace {
            free_bytes,
            ..SMALL
        }),
    ));
}

fn refusals(world: &World) -> u64 {
    world.count(|counters| {
        counters
            .dropped
            .get(&Dropped::DiskFull)
            .copied()
            .unwrap_or(0)
    })
}

/// Runs until `ailment` finds none. No server may meanwhile fill so far that it would have to stop.
fn run_until(world: &mut World, mut ailment: impl FnMut(&World) -> Option<&'static str>) {
    world.run_until(seconds(1800), |world| {
        for id in world.servers() {
            assert!(
                !world.disk_usage(id).space.is_exhausted(),
                "server {id} ran out of space"
            );
            // A write that finds no room leaves no file behind, so the disk need never look exhausted.
            assert_eq!(world.disk_failures(id), 0, "a write failed on server {id}");
        }
        ailment(world).map(String::from)
    });
}

fn run_for(world: &mut World, span: Duration) {
    let until = world.now() + span;
    run_until(world, |world| {
        (world.now() < until).then_some("time has not passed")
    });
}

fn fill(world: &mut World) {
    run_until(world, |world| {
        (refusals(world) == 0).then_some("nothing has been refused")
    });
    run_for(world, seconds(60));
}

fn finish(mut world: World) {
    world.is_reporting = false;
    world.run_until_acked(seconds(120));
    world.run_until_whole(seconds(60));
    world.audit();
}

#[test]
fn a_group_that_fills_up_refuses_reports_answers_reads_and_resumes_once_reports_expire() {
    let mut world = with_small_disks(1, 5, 1..=5);
    fill(&mut world);
    world.audit();

    world.retain(seconds(20));
    finish(world);
}

#[test]
fn a_group_that_fills_up_resumes_once_servers_are_added() {
    for seed in 1..=6 {
        let mut world = with_small_disks(seed, 5, 1..=5);
        fill(&mut world);

        // Three servers with room are a quorum, but five copies need five.
        (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
        world.run_until_acked(seconds(120));
        (4..=5).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
        finish(world);
    }
}

#[test]
fn a_shard_whose_reports_are_all_in_its_log_is_not_moved_to_a_disk_that_they_would_fill() {
    let shape = Shape {
        periods_ms: &[100],
        ..Shape::calm(6, 1, 1)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(seconds(10));
    world.is_reporting = true;
    world.run_for(seconds(60));
    world.is_reporting = false;
    world.run_until_acked(seconds(5));
    assert_eq!(world.flushes_of(0), 0);

    let (holders, servers) = (world.shard_servers(0), world.servers());
    let spare = *servers.iter().find(|it| !holders.contains(it)).unwrap();
    let log = LogId::Shard(world.session_of(0).prefix().root());
    // It has room for the shard's history, of which there is none, and for a few reports.
    leave_free(&mut world, spare, 7 * RESERVE_BYTES + 5_000);
    run_for(&mut world, seconds(10));
    world.command(Request::Drain { id: holders[4] });
    run_for(&mut world, seconds(20));
    assert!(!world.holders(log).contains(&spare));

    world.inflict(Fault::ResizeDisk(spare, None));
    finish(world);
}

#[test]
fn a_group_that_fills_up_resumes_once_it_has_an_archive() {
    for seed in 1..=3 {
        let mut world = with_small_disks(seed, 5, 1..=5);
        fill(&mut world);

        world.set_archive(Archive::new("lake".into(), 5));
        finish(world);
    }
}

/// The repair has no room until something is deleted, and nothing can be deleted until it has been uploaded.
#[test]
fn a_group_that_fills_up_and_then_finds_its_oldest_parts_damaged_resumes_once_it_has_an_archive() {
    for seed in 1..=3 {
        let mut world = with_small_disks(seed, 5, 1..=5);
        fill(&mut world);
        let victim = ServerId(seed as u16);
        let mut oldest = world.pieces_on(victim);
        oldest.dedup_by_key(|(shard, _)| *shard);
        oldest
            .into_iter()
            .for_each(|(shard, piece)| world.inflict(Fault::Damage(victim, shard, piece)));
        // Something else takes the room that those had.
        leave_free(&mut world, victim, 10 * RESERVE_BYTES / 3);
        run_for(&mut world, seconds(10));

        world.set_archive(Archive::new("lake".into(), 5));
        world.is_reporting = false;
        world.run_until_acked(seconds(120));
        // No compaction has room, so a hundred small segments go one by one.
        world.run_until(seconds(600), |world| {
            let is_empty = world
                .servers()
                .into_iter()
                .all(|id| world.pieces_on(id).is_empty());
            (!is_empty).then(|| "history is still on the disks".into())
        });
        assert!(
            world
                .servers()
                .into_iter()
                .all(|id| world.disk_failures(id) == 0)
        );
        finish(world);
    }
}

#[test]
fn two_full_disks_refuse_no_report_and_catch_up_once_reports_expire() {
    let mut world = with_small_disks(3, 5, [1, 2]);
    let is_full =
        |world: &World, id| world.disk_usage(ServerId(id)).space.level() > DiskLevel::Ample;
    run_until(&mut world, |world| {
        (!is_full(world, 1) || !is_full(world, 2)).then_some("there is room")
    });
    run_for(&mut world, seconds(120));
    world.run_until_acked(seconds(2));
    assert_eq!(refusals(&world), 0);

    world.retain(seconds(20));
    finish(world);
}

/// With two voters away, each of the others would write a whole copy of the flush.
#[test]
fn a_flush_that_does_not_fit_waits_in_the_log_and_stops_no_server() {
    let mut world = World::new(
        1,
        Shape {
            flush_bytes: 4 << 20,
            log_file_bytes: 4 << 10,
            ..Shape::calm(5, 1, 1)
        },
    );
    world.run_until_whole(seconds(10));
    let [.., short, away] = world.initial_voters_of(0);
    world.push_reports(0, 15_000);
    world.run_until_acked(seconds(150));
    leave_free(&mut world, short, 3 * RESERVE_BYTES);
    run_for(&mut world, seconds(1));
    world.inflict(Fault::Kill(away));
    world.command(Request::Flush);
    world.inflict(Fault::Kill(world.initial_voters_of(0)[2]));
    run_for(&mut world, seconds(30));
    assert_eq!(world.flushes_of(0), 1);
    let flush_bytes: u64 = world
        .disk_usage(world.initial_voters_of(0)[0])
        .replica_bytes
        .values()
        .sum();
    assert!(
        flush_bytes > 3 * RESERVE_BYTES,
        "a flush of {flush_bytes} bytes would have fitted"
    );

    world.inflict(Fault::ResizeDisk(short, None));
    [away, world.initial_voters_of(0)[2]]
        .into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    finish(world);
}

#[test]
fn a_full_disk_does_not_keep_the_group_from_recovering_after_a_blackout() {
    let mut world = with_small_disks(5, 5, []);
    world.inflict(Fault::ResizeDisk(
        ServerId(2),
        Some(DiskSpace {
            total_bytes: 1 << 30,
            free_bytes: 80 << 20,
        }),
    ));
    run_for(&mut world, seconds(5));

    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    run_for(&mut world, seconds(1));
    world.run_until_acked(seconds(20));
    world.audit();
}

#[test]
fn a_repair_waits_for_a_server_with_room_instead_of_filling_one() {
    let mut world = with_small_disks(4, 6, []);
    // So that every holder of the largest shard has as much of it as a replacement would need.
    world.command(Request::SetRedundancy(Redundancy::FiveCopies));
    run_for(&mut world, seconds(120));
    world.is_reporting = false;
    world.run_until_acked(seconds(5));
    // Each has room for what it holds and for its reserves, and for a small shard but not the largest.
    let shards = world
        .servers()
        .into_iter()
        .flat_map(|id| world.disk_usage(id).replica_bytes.into_values());
    let largest_bytes = shards.max().unwrap();
    // Twice, since a log may give some room back.
    for _ in 0..2 {
        for id in world.servers() {
            leave_free(&mut world, id, 7 * RESERVE_BYTES + largest_bytes / 2);
        }
        run_for(&mut world, seconds(5));
    }

    // Of six in a row, the second holds every shard, and so the largest.
    world.inflict(Fault::Kill(ServerId(2)));
    world.inflict(Fault::Remove(ServerId(2)));
    run_for(&mut world, seconds(30));
    assert!(
        !world.has_done_all_commands(),
        "the largest shard had nowhere to go"
    );
    assert!(
        world
            .servers()
            .into_iter()
            .all(|id| world.disk_usage(id).space.can_spare(0))
    );

    world.inflict(Fault::Add(SiteId(2)));
    finish(world);
}

fn level_of(world: &World, id: ServerId) -> DiskLevel {
    world.disk_usage(id).space.level()
}

/// Something else takes the last of its room, so that its shards go on without it.
fn make_full(world: &mut World, id: ServerId) {
    // Its log may give some room back.
    for _ in 0..3 {
        leave_free(world, id, 19 * RESERVE_BYTES / 10);
        run_for(world, seconds(5));
        if level_of(world, id) == DiskLevel::Full {
            break;
        }
    }
    assert_eq!(level_of(world, id), DiskLevel::Full);
}

fn run_until_ample(world: &mut World, servers: &[ServerId]) {
    let until = world.now() + seconds(180);
    run_until(world, |world| {
        let is_short = |&id: &ServerId| level_of(world, id) > DiskLevel::Ample;
        assert!(world.now() < until, "a disk is still short of room");
        servers.iter().any(is_short).then_some("a disk is short")
    });
}

/// Nothing expires or is archived.
#[test]
fn a_server_that_whole_copies_have_filled_deletes_them_once_the_absent_holder_is_back() {
    for (seed, is_reporting) in [(1, true), (2, false), (3, false)] {
        let (full, away) = (ServerId(5), ServerId(4));
        let mut world = with_small_disks(seed, 5, []);
        world.inflict(Fault::Kill(away));
        run_until(&mut world, |world| {
            (world.used_bytes(full) < 12 * RESERVE_BYTES).then_some("it has few copies")
        });
        world.is_reporting = is_reporting;
        run_for(&mut world, seconds(15));
        make_full(&mut world, full);

        world.inflict(Fault::Restart(away, OnDisk::Kept));
        run_until_ample(&mut world, &[full]);
        world.inflict(Fault::ResizeDisk(full, None));
        finish(world);
    }
}

/// Its flushes are of the usual size, so the entries that mark segments as durable do not add up to one.
#[test]
fn so_does_one_whose_shards_would_not_flush_by_themselves() {
    let (full, away) = (ServerId(5), ServerId(4));
    let mut world = flushing_at(Directory::USUAL_FLUSH_BYTES, 1, 5, []);
    world.inflict(Fault::Kill(away));
    while world.is_reporting {
        world.is_reporting = world.used_bytes(full) < 12 * RESERVE_BYTES;
        run_for(&mut world, seconds(10));
        world.command(Request::Flush);
    }
    run_for(&mut world, seconds(15));
    make_full(&mut world, full);

    world.inflict(Fault::Restart(away, OnDisk::Kept));
    run_until_ample(&mut world, &[full]);
    world.inflict(Fault::ResizeDisk(full, None));
    finish(world);
}

#[test]
fn disks_that_five_copies_have_filled_go_back_to_coded() {
    for (seed, full) in [(1, None), (2, Some(ServerId(4)))] {
        let mut world = with_small_disks(seed, 5, []);
        world.command(Request::SetRedundancy(Redundancy::FiveCopies));
        run_until(&mut world, |world| {
            (world.used_bytes(ServerId(1)) < 12 * RESERVE_BYTES).then_some("it has few copies")
        });
        world.is_reporting = false;
        run_for(&mut world, seconds(15));
        let servers = world.servers();
        for &id in &servers {
            leave_free(&mut world, id, 35 * RESERVE_BYTES / 10);
        }
        full.into_iter().for_each(|id| make_full(&mut world, id));

        world.command(Request::SetRedundancy(Redundancy::Coded));
        run_until_ample(&mut world, &servers);
        finish(world);
    }
}

#[test]
fn a_full_disk_that_has_missed_more_than_fits_stops_no_shard_after_a_blackout() {
    (1..=3).for_each(|seed| black_out_beside_full_disks(seed, &[ServerId(5)], 5));
}

#[test]
fn two_full_disks_stop_no_shard_after_a_blackout() {
    black_out_beside_full_disks(1, &[ServerId(4), ServerId(5)], 5);
}

#[test]
fn two_reboots_beside_a_full_disk_stop_no_shard() {
    (1..=3).for_each(|seed| black_out_beside_full_disks(seed, &[ServerId(5)], 2));
}

#[test]
fn nor_do_any_reboots_beside_two_full_disks() {
    (1..=4).for_each(|count| black_out_beside_full_disks(1, &[ServerId(4), ServerId(5)], count));
}

/// Bug 3100. About one seed in forty showed it, so this begins with one that did.
#[test]
fn nor_does_a_full_server_spend_its_last_room_on_rewriting_its_log() {
    for seed in 33_001..33_009 {
        black_out_beside_full_disks(seed, &[ServerId(4), ServerId(5)], 1);
    }
}

fn black_out_beside_full_disks(seed: u64, full: &[ServerId], rebooted: u16) {
    let mut world = flushing_at(1 << 20, seed, 5, []);
    full.iter().for_each(|&id| make_full(&mut world, id));
    let used = world.used_bytes(ServerId(1));
    run_until(&mut world, |world| {
        (world.used_bytes(ServerId(1)) < used + 8 * RESERVE_BYTES).then_some("it has missed little")
    });

    for id in (1..=rebooted).map(ServerId) {
        world.inflict(Fault::CutPower(id));
        world.inflict_after(seconds(1), Fault::Restart(id, OnDisk::Kept));
    }
    world.run_for(seconds(10));
    world.run_until_acked(seconds(20));

    full.iter()
        .for_each(|&id| world.inflict(Fault::ResizeDisk(id, None)));
    finish(world);
}

#[test]
fn it_is_not_safe_to_stop_a_server_beside_two_disks_that_shards_still_hold_to_be_low() {
    let mut world = with_small_disks(1, 5, []);
    world.is_reporting = false;
    for free_bytes in [3 * RESERVE_BYTES, 43 * RESERVE_BYTES / 10] {
        for id in [4, 5] {
            leave_free(&mut world, ServerId(id), free_bytes);
        }
        run_for(&mut world, seconds(5));
    }

    let Ok(server::Answer::Status(status)) = world.answer_to(Request::Status) else {
        panic!("there is no status")
    };
    let going = [ServerId(3)].into();
    assert_ne!(
        health::objections(&status, &going, health::Removal::Stop, 0),
        []
    );
}

/// Bug 1622.
#[test]
fn it_is_not_safe_to_stop_a_server_beside_two_that_have_yet_to_check_in_with_a_new_leader() {
    let mut world = with_small_disks(1, 5, []);
    world.is_reporting = false;
    for id in [4, 5] {
        leave_free(&mut world, ServerId(id), 3 * RESERVE_BYTES);
    }
    run_for(&mut world, seconds(5));
    let mut status = world.status();

    status.servers.retain(|id, _| id.0 < 4);
    status.seen_by = ServerId(1);

    let going = [ServerId(3)].into();
    assert_ne!(
        health::objections(&status, &going, health::Removal::Stop, 0),
        []
    );
}
