//! Disks that tear, fail and are damaged. At every start the world checks what storage has recovered against what
//! it was told to keep: all of it on a sound disk, and on a damaged one either the last move or an admission.

use std::time::Duration;

use directory::ServerId;
use wrenfield_simulation::{Calls, Damage, DiskFault, Effect, Fault, OnDisk, Shape, World};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

/// A few reports fill a file of the log, and a few dozen make a flush.
fn small_files(seed: u64) -> World {
    let mut world = World::new(
        seed,
        Shape {
            flush_bytes: 4 << 10,
            log_file_bytes: 512,
            ..Shape::calm(5, 1, 1)
        },
    );
    world.is_reading = false;
    world
}

fn report(world: &mut World, batches: usize) {
    for _ in 0..batches {
        world.push_reports(0, 8);
        world.run_for(SECOND / 20);
    }
}

fn with_history(seed: u64) -> (World, ServerId) {
    let mut world = small_files(seed);
    world.run_until_whole(MINUTE);
    report(&mut world, 30);
    world.run_for(2 * SECOND);
    let victim = world.initial_voters_of(0)[1];
    (world, victim)
}

fn assert_heals(world: &mut World) {
    report(world, 1);
    world.run_until_acked(15 * SECOND);
    world.run_until_whole(MINUTE);
    world.audit();
}

/// Replays one life of a server once for each of its `calls`, and cuts its power just before that one. The life has
/// a first start, a log that rotates and is purged and rewritten, flushes, a recovery and a planned stop.
fn cut_power_before_each(calls: Calls) {
    for after in 0.. {
        let mut world = small_files(1);
        let victim = world.initial_voters_of(0)[1];
        world.inflict(Fault::FailDisk(
            victim,
            DiskFault {
                calls,
                paths: "",
                after,
                effect: Effect::CutPower,
            },
        ));
        world.run_until_whole(MINUTE);
        for stop in [Fault::CutPower, Fault::Terminate] {
            // The engine rewrites nothing until the log has more than 16 files.
            report(&mut world, 14);
            world.inflict(stop(victim));
            world.run_for(SECOND / 4);
            world.inflict(Fault::Restart(victim, OnDisk::Kept));
            if !world.has_disk_faults(victim) {
                break;
            }
        }
        assert_eq!(world.disk_failures(victim), 0, "after call {after}");
        if world.has_disk_faults(victim) {
            let files = world.files_on(victim);
            let has = |kind| {
                files
                    .iter()
                    .any(|(path, bytes)| path.ends_with(kind) && *bytes > 100)
            };
            assert!(
                has(".rewrite") && has(".parquet") && has("checkpoint"),
                "the life was too short: {files:?}"
            );
            return println!("{after} calls");
        }
    }
}

#[test]
fn a_power_cut_before_any_write_makes_no_replica_blank() {
    cut_power_before_each(Calls::Writes);
}

#[test]
fn a_power_cut_before_any_sync_makes_no_replica_blank() {
    cut_power_before_each(Calls::Syncs);
}

#[test]
fn a_power_cut_before_any_change_of_names_makes_no_replica_blank() {
    cut_power_before_each(Calls::Names);
}

#[test]
fn blackouts_that_tear_every_log_need_no_operator() {
    let (mut world, _) = with_history(2);
    for _ in 0..20 {
        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::SlowDisk(id, SECOND / 20)));
        report(&mut world, 4);
        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::CutPower(id)));
        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
        world.run_until_acked(15 * SECOND);
    }
    assert_heals(&mut world);
}

/// XFS and ext4 report a block that fails their own checks with the last two errors.
#[test]
fn a_bad_sector_in_any_file_keeps_no_server_out() {
    for errno in [libc::EIO, libc::EBADMSG, libc::EUCLEAN] {
        for kind in [
            "directory",
            "checkpoint",
            "scrubbed",
            ".parquet",
            ".raftlog",
            ".rewrite",
            "synced.0",
        ] {
            let (mut world, victim) = with_history(3);
            // So that the newest file of the log has a readable header, and more after its first page.
            world.push_reports(0, 300);
            world.run_until_acked(MINUTE);
            world.inflict(Fault::Kill(victim));
            let mut files = world.files_on(victim);
            files.retain(|(path, _)| path.ends_with(kind));
            assert!(!files.is_empty(), "there is no {kind}");
            for (path, bytes) in files {
                let damage = Damage::BadSector {
                    offset: bytes - 1,
                    errno,
                };
                world.inflict(Fault::DamageFile(victim, path, damage));
            }
            world.inflict(Fault::Restart(victim, OnDisk::Kept));
            assert_heals(&mut world);
        }
    }
}

#[test]
fn a_bad_sector_in_the_tail_of_the_log_keeps_no_server_out() {
    let mut world = World::new(4, Shape::calm(5, 1, 1));
    world.run_until_whole(MINUTE);
    report(&mut world, 30);
    let victim = world.initial_voters_of(0)[1];
    world.inflict(Fault::Kill(victim));
    let (path, bytes) = world
        .files_on(victim)
        .into_iter()
        .rfind(|it| it.0.ends_with(".raftlog"))
        .unwrap();

    world.inflict(Fault::DamageFile(
        victim,
        path,
        Damage::BadSector {
            offset: bytes - 1,
            errno: libc::EIO,
        },
    ));
    world.inflict(Fault::Restart(victim, OnDisk::Kept));

    assert_heals(&mut world);
}

#[test]
fn files_of_the_log_that_were_set_aside_do_not_come_back_after_a_power_cut() {
    for seed in 0..8 {
        let mut world = World::new(
            seed,
            Shape {
                log_file_bytes: 8 << 10,
                ..Shape::calm(5, 1, 1)
            },
        );
        world.run_until_whole(MINUTE);
        report(&mut world, 40);
        let victim = world.initial_voters_of(0)[1];
        world.inflict(Fault::Kill(victim));
        let mut files = world.files_on(victim);
        files.retain(|(path, _)| path.ends_with(".raftlog"));
        // Recovery's own writes may fill it again, so that it no longer looks short.
        let (path, _) = files.swap_remove(files.len() - 2);
        world.inflict(Fault::DamageFile(
            victim,
            path,
            Damage::Truncate { len: (8 << 10) - 1 },
        ));

        for _ in 0..2 {
            world.inflict(Fault::CutPower(victim));
            world.inflict(Fault::Restart(victim, OnDisk::Kept));
        }

        assert_heals(&mut world);
    }
}

/// The storms take a scrub's silence to mean that the damage was purged, so they would not miss a scrub that was blind.
#[test]
fn a_running_server_finds_a_flipped_bit_in_its_log() {
    let mut world = World::new(4, Shape::calm(5, 1, 1));
    world.run_until_whole(MINUTE);
    report(&mut world, 30);
    let victim = world.initial_voters_of(0)[1];
    let (path, bytes) = world
        .files_on(victim)
        .into_iter()
        .rfind(|it| it.0.ends_with(".raftlog"))
        .unwrap();

    world.inflict(Fault::DamageFile(
        victim,
        path,
        Damage::Flip {
            offset: bytes / 2,
            bit: 0,
        },
    ));
    world.run_for(15 * SECOND);

    assert_eq!(world.disk_failures(victim), 1);
    assert_heals(&mut world);
}

/// After a blackout, its shards can elect nobody without it.
#[test]
fn a_server_that_finds_damage_in_its_log_mends_it_at_once() {
    // Bug 1293. The seed decides whether the scrubber or a write finds it.
    (1..=8).for_each(lose_the_newest_log_file);
}

fn lose_the_newest_log_file(seed: u64) {
    let (mut world, victim) = with_history(seed);
    let mut paths = world.files_on(victim).into_iter().map(|(path, _)| path);
    let newest = paths.rfind(|it| it.ends_with(".raftlog")).unwrap();
    world.inflict(Fault::DamageFile(victim, newest, Damage::Delete));
    world.run_until(MINUTE, |world| {
        (world.disk_failures(victim) == 0).then(|| "the damage is unnoticed".into())
    });

    world.run_for(SECOND);

    assert!(world.health_of(victim).is_some(), "it is still out");
    assert_heals(&mut world);
}

/// Three servers that gave up their logs for it would stop their shards for good.
#[test]
fn a_disk_that_refuses_writes_for_a_while_costs_no_log() {
    let in_each_file = |calls| [".raftlog", ".rewrite", "synced"].map(|paths| (calls, paths));
    for (calls, paths) in [Calls::Writes, Calls::Syncs, Calls::Names]
        .into_iter()
        .flat_map(in_each_file)
    {
        let (mut world, victim) = with_history(6);
        world.inflict(Fault::Kill(victim));
        world.inflict(Fault::FailDisk(
            victim,
            DiskFault::of(calls, paths, Effect::Fail(libc::EIO)),
        ));
        world.inflict(Fault::Restart(victim, OnDisk::Kept));

        world.inflict(Fault::MendDisk(victim));

        assert_heals(&mut world);
    }
}

#[test]
fn a_log_that_is_cut_short_under_a_purge_causes_no_panic() {
    let mut world = World::new(
        7,
        Shape {
            log_file_bytes: 2 << 10,
            ..Shape::calm(5, 1, 1)
        },
    );
    world.run_until_whole(MINUTE);
    let victim = world.initial_voters_of(0)[1];
    // The scrub would find it first.
    world.inflict(Fault::FailDisk(
        victim,
        DiskFault::of(Calls::Reads, "log/synced", Effect::Hang),
    ));
    let (oldest, _) = world
        .files_on(victim)
        .into_iter()
        .find(|it| it.0.ends_with(".raftlog"))
        .unwrap();
    world.inflict(Fault::DamageFile(
        victim,
        oldest,
        Damage::Truncate { len: 0 },
    ));
    report(&mut world, 200);
    assert!(world.disk_failures(victim) > 0, "no purge has read it");

    world.inflict(Fault::MendDisk(victim));
    assert_heals(&mut world);
}

/// Otherwise it would come to light at the next start, perhaps on many servers at once.
#[test]
fn the_file_that_names_a_disks_owner_is_made_again_if_it_is_deleted() {
    let (mut world, victim) = with_history(8);
    let mark = world
        .files_on(victim)
        .into_iter()
        .find(|(path, _)| path.starts_with("wrenfield-v"))
        .unwrap();

    world.inflict(Fault::DamageFile(victim, mark.0.clone(), Damage::Delete));
    world.run_for(5 * SECOND);

    assert!(world.files_on(victim).contains(&mark));
}

/// The server refuses such a directory, and the world does what its error says.
#[test]
fn a_disk_that_loses_its_owners_file_while_stopped_keeps_its_history() {
    let (mut world, victim) = with_history(8);
    world.inflict(Fault::Kill(victim));
    let files = world.files_on(victim);
    let mark = files.iter().find(|it| it.0.starts_with("wrenfield-v"));
    let mark = mark.unwrap().0.clone();
    world.inflict(Fault::DamageFile(victim, mark, Damage::Delete));

    // It can copy nothing back, so whatever history it has is what it kept.
    for id in world.servers() {
        world.inflict(Fault::Kill(id));
    }
    let has_history = |world: &World| {
        let files = world.files_on(victim);
        files.iter().any(|it| it.0.starts_with("shards/"))
    };
    assert!(has_history(&world));
    world.inflict(Fault::Restart(victim, OnDisk::Kept));
    world.run_for(5 * SECOND);

    assert!(has_history(&world), "its disk was replaced in silence");
    for id in world.servers() {
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }
    assert_heals(&mut world);
}

/// A new log has such a file, and a start that misses it gives up all the others.
#[test]
fn the_loss_of_a_log_file_is_noticed_even_if_nothing_in_it_was_synced() {
    let mut world = World::new(9, Shape::calm(5, 1, 1));
    world.run_until_whole(MINUTE);
    let victim = world.initial_voters_of(0)[1];
    let (path, _) = world
        .files_on(victim)
        .into_iter()
        .find(|(path, _)| path.ends_with(".rewrite"))
        .unwrap();

    world.inflict(Fault::DamageFile(victim, path, Damage::Delete));
    world.run_for(5 * SECOND);

    assert_eq!(world.disk_failures(victim), 1);
    assert_heals(&mut world);
}

/// A start forgives such a file a torn header, but not one that cannot be read.
#[test]
fn a_bad_sector_in_a_log_file_is_noticed_even_if_nothing_in_it_was_synced() {
    let mut world = World::new(9, Shape::calm(5, 1, 1));
    world.run_until_whole(MINUTE);
    let victim = world.initial_voters_of(0)[1];
    let (path, _) = world
        .files_on(victim)
        .into_iter()
        .find(|(path, _)| path.ends_with(".rewrite"))
        .unwrap();

    world.inflict(Fault::DamageFile(
        victim,
        path,
        Damage::BadSector {
            offset: 24,
            errno: libc::EIO,
        },
    ));
    world.run_for(MINUTE);

    // The scrub's, and two starts that find the sector still bad before it is given up.
    assert_eq!(world.disk_failures(victim), 3);
    assert_heals(&mut world);
}

/// A clean stop syncs that header, and the next start would then set the whole log aside.
#[test]
fn a_flipped_bit_in_the_header_of_an_empty_log_file_is_noticed_while_the_server_runs() {
    let mut world = World::new(9, Shape::calm(5, 1, 1));
    world.run_until_whole(MINUTE);
    let victim = world.initial_voters_of(0)[1];
    let (path, _) = world
        .files_on(victim)
        .into_iter()
        .find(|(path, _)| path.ends_with(".rewrite"))
        .unwrap();

    world.inflict(Fault::DamageFile(
        victim,
        path,
        Damage::Flip { offset: 27, bit: 3 },
    ));
    world.run_for(MINUTE);

    assert_eq!(world.disk_failures(victim), 1);
    assert_heals(&mut world);
}

#[test]
fn history_is_durable_in_a_folder_that_a_killed_process_had_just_made() {
    let mut world = small_files(5);
    world.run_until_whole(MINUTE);
    let victim = world.initial_voters_of(0)[1];
    world.inflict(Fault::FailDisk(
        victim,
        DiskFault::of(Calls::Syncs, "shards", Effect::Hang),
    ));
    report(&mut world, 30);

    world.inflict(Fault::Kill(victim));
    world.inflict(Fault::MendDisk(victim));
    world.inflict(Fault::Restart(victim, OnDisk::Kept));

    assert_heals(&mut world);
}

/// After a failed sync, Linux shows the lost pages to readers and tells the next sync nothing.
#[test]
fn a_copy_whose_sync_has_failed_is_not_resumed() {
    for seed in 0..4 {
        let (mut world, victim) = with_history(seed);
        world.inflict(Fault::FailDisk(
            victim,
            DiskFault::of(Calls::Syncs, ".partial", Effect::Fail(libc::EIO)),
        ));
        world.inflict(Fault::Restart(victim, OnDisk::Empty));
        world.run_until(MINUTE, |world| {
            (world.disk_failures(victim) == 0).then(|| "no sync has failed".into())
        });

        world.inflict(Fault::MendDisk(victim));

        assert_heals(&mut world);
    }
}

/// While it is out, a server asks its peers what has expired, and each dead one costs a timeout for each shard.
#[test]
fn a_server_whose_disk_is_mended_does_not_first_wait_for_a_dead_peer_in_every_shard() {
    const VEHICLES: usize = 20;
    let mut world = World::new(
        1,
        Shape {
            flush_bytes: 4 << 10,
            ..Shape::calm(5, 1, VEHICLES)
        },
    );
    world.run_until_whole(MINUTE);
    for _ in 0..30 {
        (0..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, 8));
        world.run_for(SECOND / 20);
    }
    world.run_until_acked(MINUTE);
    let [_, victim, dead, ..] = world.initial_voters_of(0);
    world.inflict(Fault::CutPower(dead));
    world.inflict(Fault::FailDisk(
        victim,
        DiskFault::of(Calls::Syncs, ".tmp", Effect::Fail(libc::EIO)),
    ));
    world.is_reporting = true;
    world.run_until(MINUTE, |world| {
        (world.disk_failures(victim) == 0).then(|| "no sync has failed".into())
    });
    world.run_for(4 * SECOND);

    world.inflict(Fault::MendDisk(victim));

    world.run_until(5 * SECOND, |world| {
        world
            .health_of(victim)
            .is_none()
            .then(|| "it is still out".into())
    });
}

fn set_aside_on(world: &World, server: ServerId) -> Vec<String> {
    let names = world.files_on(server).into_iter().map(|(path, _)| path);
    names
        .filter(|path| path.ends_with(".damaged") && !path.ends_with("tail.damaged"))
        .collect()
}

/// Each start checks that an undamaged disk gives back all that it was told to keep.
#[test]
fn read_errors_that_pass_cost_nothing_on_three_servers_or_five_however_long_they_last() {
    fail_reads_for_a_minute(Fault::FailReads);
}

/// Where names fail too, a server could not set a file aside if it tried.
#[test]
fn nor_do_those_that_strike_only_the_bytes_of_files() {
    fail_reads_for_a_minute(Fault::FailContents);
}

fn fail_reads_for_a_minute(fail: fn(ServerId, &'static str) -> Fault) {
    for paths in [
        "",
        "log/",
        ".raftlog",
        ".rewrite",
        "synced",
        "checkpoint",
        "shards/",
    ] {
        for count in [3, 5] {
            let (mut world, _) = with_history(10);
            let struck = &world.initial_voters_of(0)[..count];
            for &id in struck {
                world.inflict(Fault::Terminate(id));
            }
            world.run_for(5 * SECOND);
            for &id in struck {
                world.inflict(fail(id, paths));
                world.inflict(Fault::Restart(id, OnDisk::Kept));
            }

            world.run_for(MINUTE);
            struck
                .iter()
                .for_each(|&id| world.inflict(Fault::MendDisk(id)));

            assert_heals(&mut world);
            for &id in struck {
                assert_eq!(set_aside_on(&world, id), [""; 0], "{paths} on {count}");
            }
        }
    }
}

#[test]
fn the_last_files_that_have_the_groups_secrets_are_not_given_up() {
    let (mut world, _) = with_history(10);
    let servers = world.servers();
    for &id in &servers {
        world.inflict(Fault::CutPower(id));
    }
    for &id in &servers {
        world.inflict(Fault::FailReads(id, "directory"));
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }

    world.run_for(MINUTE);
    for &id in &servers {
        assert_eq!(set_aside_on(&world, id), [""; 0]);
        world.inflict(Fault::MendDisk(id));
    }
    assert_heals(&mut world);
}

#[test]
fn a_file_that_stays_unreadable_is_kept_for_as_long_as_its_logs_lack_three_other_voters() {
    let (mut world, _) = with_history(11);
    let [_, victim, emptied, away, _] = world.initial_voters_of(0);
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    let damage = Damage::BadSector {
        offset: 0,
        errno: libc::EIO,
    };
    world.inflict(Fault::DamageFile(
        victim,
        "control/checkpoint".into(),
        damage,
    ));
    for id in world.servers().into_iter().filter(|id| *id != away) {
        let on = if id == emptied {
            OnDisk::Empty
        } else {
            OnDisk::Kept
        };
        world.inflict(Fault::Restart(id, on));
    }
    world.run_for(MINUTE);
    assert!(world.health_of(victim).is_none() && set_aside_on(&world, victim).is_empty());

    world.inflict(Fault::Restart(away, OnDisk::Kept));

    assert_heals(&mut world);
    assert!(set_aside_on(&world, victim).contains(&"control/checkpoint.damaged".into()));
}

/// Bug 940. After a blackout every log waits for this server. It asks its peers in turn, and each that it cannot reach
/// costs a timeout, so its verdict may be stale by the time that it has one.
#[test]
fn a_server_that_could_not_ask_for_leave_to_give_up_a_file_soon_asks_again() {
    for cut_for in (20..30).map(|it| it * SECOND) {
        let (mut world, victim) = with_history(11);
        let servers = world.servers();
        (servers.iter()).for_each(|&id| world.inflict(Fault::CutPower(id)));
        let damage = Damage::BadSector {
            offset: 0,
            errno: libc::EIO,
        };
        world.inflict(Fault::DamageFile(
            victim,
            "control/checkpoint".into(),
            damage,
        ));
        world.inflict(Fault::Partition {
            from: vec![victim],
            to: servers.clone(),
            lasts: cut_for,
            one_way: false,
            stalls: false,
        });
        (servers.iter()).for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
        world.run_for(cut_for);
        assert!(world.health_of(victim).is_none());

        world.run_until(SECOND, |world| {
            (world.health_of(victim).is_none())
                .then(|| format!("it is out, after a cut of {cut_for:?}"))
        });
        assert_heals(&mut world);
    }
}

#[test]
fn a_scrub_finds_decay_that_the_page_cache_hides() {
    let (mut world, victim) = with_history(12);
    world.run_until_whole(MINUTE);
    let mut files = world.files_on(victim);
    files.retain(|(path, _)| path.contains(".par") || path.ends_with("checkpoint"));
    for (path, bytes) in files {
        world.inflict(Fault::DamageFile(
            victim,
            path,
            Damage::Decay { offset: bytes / 2 },
        ));
    }
    // This waits until the server has noticed every damaged piece.
    world.run_until_whole(MINUTE);

    world.inflict(Fault::CutPower(victim));
    world.inflict(Fault::Restart(victim, OnDisk::Kept));

    assert!(
        !set_aside_on(&world, victim)
            .iter()
            .any(|it| it.contains("checkpoint"))
    );
    assert_heals(&mut world);
}

/// It would then replace the file that shows it, and count as the original for good.
#[test]
fn a_server_that_cannot_read_whether_its_disk_is_a_copy_does_not_start() {
    let (mut world, victim) = with_history(13);
    world.inflict(Fault::Kill(victim));
    world.inflict(Fault::FailReads(victim, "origin"));
    world.inflict(Fault::Restart(victim, OnDisk::Kept));
    assert!(world.health_of(victim).is_none());

    world.inflict(Fault::MendDisk(victim));

    assert_heals(&mut world);
}

/// As the error tells an operator who cannot wait.
#[test]
fn a_server_whose_directory_was_moved_away_is_no_leave_for_the_rest_to_give_up_theirs() {
    let (mut world, moved) = with_history(14);
    let servers = world.servers();
    for &id in &servers {
        world.inflict(Fault::CutPower(id));
    }
    world.inflict(Fault::DamageFile(moved, "directory".into(), Damage::Delete));
    for &id in &servers {
        if id != moved {
            world.inflict(Fault::FailReads(id, "directory"));
        }
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }

    world.run_for(MINUTE);
    for &id in &servers {
        assert_eq!(set_aside_on(&world, id), [""; 0]);
        world.inflict(Fault::MendDisk(id));
    }
    assert_heals(&mut world);
}

#[test]
fn a_peer_that_has_not_heard_of_a_servers_replicas_is_no_leave_to_give_them_up() {
    let (mut world, stale) = with_history(15);
    world.inflict(Fault::CutPower(stale));
    world.inflict(Fault::Add(directory::SiteId(stale.0)));
    world.inflict(Fault::Drain(stale));
    world.run_until_whole(2 * MINUTE);
    let added = ServerId(6);

    for id in world.servers() {
        world.inflict(Fault::CutPower(id));
    }
    world.inflict(Fault::DamageFile(added, "directory".into(), Damage::Delete));
    world.inflict(Fault::FailContents(added, ".raftlog"));
    for id in [stale, added] {
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }

    world.run_for(MINUTE);
    assert!(world.health_of(added).is_none() && set_aside_on(&world, added).is_empty());
    world.inflict(Fault::MendDisk(added));
    for id in world.servers() {
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }
    assert_heals(&mut world);
}

/// Some give up files and come back blank while others are still asking.
#[test]
fn read_errors_that_come_and_go_on_all_five_never_cost_a_third_log() {
    use rand::{Rng, SeedableRng, seq::IndexedRandom};
    for seed in 0..4 {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (mut world, _) = with_history(seed);
        let servers = world.servers();
        for _ in 0..30 {
            let id = *servers.choose(&mut rng).unwrap();
            world.inflict(Fault::MendDisk(id));
            if rng.random_bool(0.6) {
                let paths = [".raftlog", "checkpoint", "synced", "directory", "origin"];
                world.inflict(Fault::FailContents(id, paths.choose(&mut rng).unwrap()));
                world.inflict(Fault::Restart(id, OnDisk::Kept));
            }
            report(&mut world, 1);
            world.run_for(SECOND * rng.random_range(0..6));
        }
        for id in servers {
            world.inflict(Fault::MendDisk(id));
        }
        world.run_for(10 * SECOND);
        assert_heals(&mut world);
    }
}
