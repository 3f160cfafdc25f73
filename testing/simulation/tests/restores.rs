//! Every disk is lost, and the group goes on from its archive or from a cold copy.

use std::{collections::BTreeSet, time::Duration};

use directory::{Archive, LogId, Region, ServerId};
use keys::GroupTime;
use server::{Cursor, Query, Refusal, Rollback};
use wire::ShardId;
use wrenfield_simulation::{
    Fault, OnDisk, Shape, SplitStep, StoreFault, Upheaval, World, storm_of_restores,
};

const VEHICLES: usize = 12;
const REVOKED: usize = 5;
const TIMEOUT: Duration = Duration::from_secs(60);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn shape() -> Shape {
    Shape {
        flush_bytes: 8 << 10,
        periods_ms: &[300, 1000],
        ..Shape::calm(3, 2, VEHICLES)
    }
}

fn group(seed: u64, shape: Shape, archive: Option<Archive>) -> World {
    let mut world = World::new(seed, shape);
    world.run_until_whole(TIMEOUT);
    archive.into_iter().for_each(|it| world.set_archive(it));
    world
}

fn archiving(seed: u64) -> World {
    group(seed, shape(), Some(Archive::new("lake".into(), 3)))
}

fn report_for(world: &mut World, span: Duration) {
    world.is_reporting = true;
    world.run_for(span);
    world.is_reporting = false;
    world.run_until_acked(TIMEOUT);
}

/// Its outbox stays empty, as a disaster needs.
fn revoke(world: &mut World) {
    world.inflict(Fault::Revoke(REVOKED));
    world.run_for(seconds(15));
}

fn acked(world: &World) -> Vec<u64> {
    (0..VEHICLES).map(|it| world.acked(it)).collect()
}

fn first_cursor(world: &World, vehicle: usize) -> Cursor {
    Cursor::new(world.session_of(vehicle).prefix().root(), GroupTime(0))
}

/// Vehicles report again, and queries and the feed agree on what there is. Returns how many reports are lost.
fn assert_goes_on(world: &mut World, revoked: &[usize]) -> u64 {
    world.run_until_whole(TIMEOUT);
    let restored = acked(world);
    report_for(world, seconds(10));
    let (mut lost, mut read) = (0, BTreeSet::new());
    for (vehicle, &count) in restored.iter().enumerate() {
        let (acked, seqs) = (world.acked(vehicle), world.readable(vehicle));
        assert_eq!(acked == count, revoked.contains(&vehicle), "{vehicle}");
        assert!(acked == count || !world.has_yet_to_hear_of_a_loss(vehicle));
        assert!(seqs.ends_with(&Vec::from_iter(count..acked)), "{vehicle}");
        lost += acked - seqs.len() as u64;
        read.extend(seqs.into_iter().map(|seq| (world.session_of(vehicle), seq)));
    }
    let mut fed = Vec::new();
    for root in Vec::from_iter(world.directory().layout.roots()) {
        fed.extend(world.feed_from(Cursor::new(root, GroupTime(0))).unwrap().0);
    }
    fed.sort();
    assert_eq!(fed, Vec::from_iter(read));
    lost
}

#[test]
fn a_group_whose_reports_were_all_archived_is_restored_whole_and_keeps_a_revoked_vehicle_out() {
    let mut world = archiving(1);
    report_for(&mut world, seconds(20));
    revoke(&mut world);
    world.run_for(seconds(60));
    let (before, (_, cursors)) = (
        acked(&world),
        world.feed_from(first_cursor(&world, 0)).unwrap(),
    );

    let new = world.restore_from(world.backups());
    assert!(new.shards.values().all(|it| it.lost_from.is_none()));
    world.start_new_group(new);

    assert_eq!(acked(&world), before);
    assert_eq!(assert_goes_on(&mut world, &[REVOKED]), 0);
    assert_eq!(world.feed_from(cursors[0]), Err(Refusal::OtherHistory));
}

#[test]
fn a_restore_fails_while_the_store_garbles_its_copies_and_loses_nothing_when_it_is_run_again() {
    let mut world = archiving(1);
    report_for(&mut world, seconds(10));
    world.run_for(seconds(60));
    let originals = world.archived_at("lake");

    world.inflict(Fault::Store(StoreFault::Garbles, seconds(10)));
    let (store, to) = (world.store_at("lake"), !world.directory().group);
    let backup = world.backups().remove(&world.shard_of(0)).unwrap();
    let outcome = storage::restore::salvage(&store, backup, to, drop);
    let error = outcome
        .err()
        .expect("a garbled copy was taken for a good one");
    assert!(error.to_string().contains("garbles"), "{error}");
    let is_intact = |bytes| originals.iter().any(|it| it.2 == bytes);
    assert!(
        world
            .archived_at("lake")
            .into_iter()
            .all(|it| is_intact(it.2))
    );

    world.run_for(seconds(60));
    let new = world.restore_from(world.backups());
    world.start_new_group(new);
    assert_eq!(assert_goes_on(&mut world, &[]), 0);
}

#[test]
fn a_restore_that_is_run_again_trusts_no_earlier_copy_and_no_late_one_replaces_what_it_lists() {
    let mut world = archiving(1);
    report_for(&mut world, seconds(10));
    world.run_for(seconds(120));
    // Even an idle shard flushes now and then, and its backup follows the upload. That may take a slow backup of
    // 2 s, the 10 s of rest that follow it, and another.
    world.run_until(seconds(14), |world| {
        let (backups, objects) = (world.backups(), world.archived_at("lake"));
        let mut unlisted = objects.iter().filter(|(shard, object, _)| {
            let manifest = backups[shard].manifest().unwrap();
            manifest.checksum_of(*object).is_none()
        });
        let (shard, object, _) = unlisted.next()?;
        Some(format!("no backup of shard {shard} lists {object}"))
    });
    let (store, from) = (world.store_at("lake"), world.directory().group);
    let originals = world.archived_at("lake");
    // Every other copy, so that the second run also finds some that are good.
    let spoil = || {
        for (shard, object, bytes) in originals.iter().step_by(2) {
            store
                .put(&object.path(!from, *shard), &vec![0; bytes.len()])
                .unwrap();
        }
    };

    world.restore_from(world.backups());
    spoil();
    let new = world.restore_from(world.backups());
    assert_eq!(world.archived_at("lake").len(), originals.len() * 2);
    spoil();

    for (shard, object, _) in &originals {
        store.delete(&object.path(from, *shard)).unwrap();
    }
    world.start_new_group(new);
    assert_eq!(assert_goes_on(&mut world, &[]), 0);
}

#[test]
fn a_restored_groups_purge_waits_for_the_former_groups_folder_and_names_it() {
    let mut world = archiving(1);
    report_for(&mut world, seconds(10));
    world.run_for(seconds(60));
    let former = format!("group-{:016x}", world.directory().group);
    let new = world.restore_from(world.backups());
    world.start_new_group(new);
    world.run_until_whole(TIMEOUT);
    let log = LogId::Shard(world.shard_of(0));

    world.erase_now(0);
    world.run_for(TIMEOUT * 2);
    assert!(!world.has_done_all_commands());
    world.run_until(TIMEOUT, |world| {
        let obstacle = world.status_of(log).archive.obstacle.unwrap_or_default();
        (!obstacle.contains(&format!("{former}/, which this group was restored from")))
            .then_some(obstacle)
    });

    let store = world.store_at("lake");
    for listed in store.list(&former).unwrap() {
        store.delete(&format!("{former}/{}", listed.name)).unwrap();
    }
    world.run_until(TIMEOUT * 2, |world| {
        (!world.has_done_all_commands()).then(|| "the purge is unfinished".into())
    });
    assert_eq!(world.trace_of(0, world.acked(0)), None);
}

#[test]
fn a_purge_waits_for_the_folders_that_the_former_groups_purges_would_have() {
    let mut world = archiving(1);
    report_for(&mut world, seconds(10));
    let mut formers = Vec::new();
    for _ in 0..2 {
        world.run_for(seconds(60));
        formers.push(format!("group-{:016x}", world.directory().group));
        let new = world.restore_from(world.backups());
        world.start_new_group(new);
        world.run_until_whole(TIMEOUT);
    }
    let (store, log) = (world.store_at("lake"), LogId::Shard(world.shard_of(0)));
    let delete = |folder: &str| {
        for listed in store.list(folder).unwrap() {
            store.delete(&format!("{folder}/{}", listed.name)).unwrap();
        }
    };
    delete(&formers[1]);

    world.erase_now(0);
    world.run_until(TIMEOUT * 3, |world| {
        let obstacle = world.status_of(log).archive.obstacle.unwrap_or_default();
        (!obstacle.contains(&formers[0])).then_some(obstacle)
    });
    assert!(!world.has_done_all_commands());

    delete(&formers[0]);
    world.run_until(TIMEOUT * 2, |world| {
        (!world.has_done_all_commands()).then(|| "the purge is unfinished".into())
    });
}

#[test]
fn reports_that_were_not_archived_are_refused_as_lost_and_the_new_group_archives_and_repairs_past_them()
 {
    for seed in 2..5 {
        let mut world = archiving(seed);
        report_for(&mut world, seconds(30));
        // Whatever a backup lists may be archived in the next few seconds, and a restore would then find it.
        let backups = std::iter::repeat_with(|| {
            let backups = world.backups();
            report_for(&mut world, seconds(3));
            world.lists_unarchived_flushes(&backups).then_some(backups)
        });
        let backups = backups.take(200).flatten().next();

        let new = world.restore_from(backups.expect("the archive is a flush behind at times"));
        assert!(new.shards.values().any(|it| it.lost_from.is_some()));
        world.start_new_group(new);
        let restored = acked(&world).iter().sum::<u64>();
        let lost = assert_goes_on(&mut world, &[]);
        assert!(0 < lost && lost < restored, "{lost} of {restored}");

        for server in [1, 4].map(ServerId) {
            world.inflict(Fault::Restart(server, OnDisk::Empty));
        }
        world.run_until(seconds(200), |world| {
            let mut servers = world.servers().into_iter();
            servers
                .find(|it| !world.pieces_on(*it).is_empty())
                .map(|it| format!("{it} has history"))
        });
        assert_eq!(assert_goes_on(&mut world, &[]), lost);
    }
}

#[test]
fn a_restore_by_a_slow_clock_has_reads_by_date_refused_until_the_new_servers_began() {
    let mut world = archiving(2);
    report_for(&mut world, seconds(10));
    let backups = world.backups();
    world.run_for(seconds(20));
    let lost = world.true_date();
    report_for(&mut world, seconds(3));
    let new = world.restore_by_a_slow_clock(backups, seconds(15));
    world.start_new_group(new);
    world.run_until_whole(TIMEOUT);
    let (restored, began) = (world.acked(0), world.true_date());
    report_for(&mut world, seconds(10));

    let session = world.session_of(0);
    let since = |since| Query::Between {
        session,
        since,
        until: keys::WallTime(u64::MAX),
        after: GroupTime(0),
    };
    let cursor = |date| Cursor::since(session.prefix().root(), date);
    let feed = |date| Query::feed(cursor(date), 1);
    for query in [since(lost), feed(lost)] {
        let answer = world.read(query);
        assert!(matches!(answer, Err(Refusal::Lost { .. })), "{answer:?}");
    }
    for query in [since(began), feed(began)] {
        world.read(query).unwrap();
    }
    let (mut fed, _) = world.feed_from(cursor(lost)).unwrap();
    fed.retain(|it| it.0 == session);
    let new = (restored..world.acked(0)).map(|seq| (session, seq));
    assert_eq!(fed, Vec::from_iter(new));
}

#[test]
fn an_erasure_that_only_a_childs_backup_has_holds_in_its_parent_too() {
    let mut world = archiving(11);
    report_for(&mut world, seconds(15));
    let (parent, erased) = (world.shard_of(0), world.acked(0));
    world.split(parent);
    world.run_for(seconds(40));
    let stale = world.backups().remove(&parent).unwrap();
    world.erase(0);
    let session = world.session_of(0);
    world.run_until(seconds(10), |world| {
        let backup = world.backups().remove(&world.shard_of(0)).unwrap();
        let is_backed_up = backup.manifest().unwrap().erasures.below(session) == erased;
        (!is_backed_up).then(|| "the child's backup lacks the erasure".into())
    });
    let mut backups = world.backups();
    backups.insert(parent, stale);

    let new = world.restore_from(backups);
    world.start_new_group(new);

    assert_eq!(assert_goes_on(&mut world, &[]), erased);
}

#[test]
fn a_restore_goes_on_from_a_later_backup_if_the_old_group_has_swept_what_it_was_to_copy() {
    let mut world = archiving(5);
    world.retain(seconds(40));
    report_for(&mut world, seconds(35));
    let stale = world.backups();
    report_for(&mut world, seconds(50));

    let new = world.restore_from(stale);
    // The old group goes on, and deletes all that it has.
    world.run_for(seconds(90));
    world.start_new_group(new);

    assert_goes_on(&mut world, &[]);
    let status = world.status();
    let mut shards = status.logs.iter().filter_map(|(_, seen)| seen.as_ref());
    assert!(shards.all(|it| it.archive.damaged.is_empty()));
    assert!((0..VEHICLES).any(|it| world.readable(it).len() > 60));
}

/// Each backup is taken from before the splits, from after them or from nowhere.
#[test]
fn split_shards_are_restored_from_backups_of_different_moments() {
    for (seed, parent_is_stale, missing) in [
        (6, false, &[][..]),
        (7, true, &[]),
        (8, false, &[0, 1, 2, 3]),
        (9, true, &[0, 1, 3]),
    ] {
        let mut world = archiving(seed);
        report_for(&mut world, seconds(15));
        let (root, before) = (world.shard_of(0), world.backups());
        let mut descendants = Vec::<ShardId>::new();
        for _ in 0..2 {
            let parent = world.shard_of(0);
            world.is_reporting = true;
            world.split(parent);
            assert!(world.run_until_step(parent, *SplitStep::ALL.last().unwrap(), TIMEOUT));
            report_for(&mut world, seconds(12));
            descendants.extend(world.children_of(parent).unwrap());
        }
        let mut backups = world.backups();
        if parent_is_stale {
            backups.insert(root, before[&root].clone());
        }
        for &nth in missing {
            backups.remove(&descendants[nth]).unwrap();
        }

        let new = world.restore_from(backups);
        world.start_new_group(new);

        assert_eq!(
            world.children_of(root),
            Some([descendants[0], descendants[1]])
        );
        assert_goes_on(&mut world, &[]);
        let leaf = world.shard_of(0);
        world.split(leaf);
        assert!(world.run_until_step(leaf, *SplitStep::ALL.last().unwrap(), TIMEOUT));
        assert_goes_on(&mut world, &[]);
    }
}

#[test]
fn each_restored_shard_stays_in_its_region() {
    let shape = Shape {
        servers_in_sites: vec![2, 2, 1, 1, 2, 2],
        regions: &["eu", "eu", "eu", "us", "us", "us"],
        ..shape()
    };
    let store = |archive: Option<Archive>, name: &str| {
        let archive =
            Archive::with_store(archive.as_ref(), &Region(Some(name.into())), name.into());
        Some(Archive {
            after_s: 3,
            ..archive
        })
    };
    let mut world = group(10, shape, store(store(None, "eu"), "us"));
    report_for(&mut world, seconds(25));
    let regions = |world: &World| {
        let layout = &world.directory().layout;
        let of = |shard| world.holders(LogId::Shard(shard)).into_iter();
        let of =
            |shard| BTreeSet::from_iter(of(shard).map(|it| layout.region_of_server(it).cloned()));
        Vec::from_iter(layout.roots().map(of))
    };
    let before = regions(&world);

    let new = world.restore_from(world.backups());
    world.start_new_group(new);

    assert_goes_on(&mut world, &[]);
    assert_eq!(regions(&world), before);
}

/// Returns how `status` explains it.
fn assert_serves_nobody(world: &mut World) -> BTreeSet<Option<Rollback>> {
    let before = acked(world);
    world.is_reporting = true;
    world.run_for(seconds(40));
    world.is_reporting = false;
    assert_eq!(acked(world), before);
    let shards = world
        .status()
        .logs
        .into_iter()
        .filter(|(log, _)| *log != LogId::Control);
    shards.map(|(_, seen)| seen.unwrap().rolled_back).collect()
}

#[test]
fn a_group_on_copies_of_its_disks_serves_nobody_until_it_is_restored_and_then_has_no_old_key() {
    for (seed, file_by_file, has_archive) in
        [(11, true, false), (12, true, true), (13, false, true)]
    {
        let on_copies = || {
            let archive = has_archive.then(|| Archive::new("lake".into(), 3));
            let mut world = group(seed, shape(), archive);
            report_for(&mut world, seconds(10));
            world.take_cold_copy();
            report_for(&mut world, seconds(20));
            revoke(&mut world);
            // So an archive has all that its backups count.
            world.run_for(seconds(60));
            let (_, cursors) = world.feed_from(first_cursor(&world, 0)).unwrap();
            world.boot_on_the_last_copy(file_by_file);
            (world, cursors)
        };

        let (mut world, _) = on_copies();
        let sign = [Rollback::BehindBackup, Rollback::CopiedDisk][usize::from(file_by_file)];
        assert_eq!(assert_serves_nobody(&mut world), [Some(sign)].into());
        // A restart does not make it forget.
        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
        assert_eq!(assert_serves_nobody(&mut world), [Some(sign)].into());

        // Vehicles that have been kept waiting cannot go through a restore here.
        let (mut world, cursors) = on_copies();
        let lost_history = world.archived_at("lake");
        world.run_for(seconds(40));
        world.restore_from_disks(&world.snapshots());
        if !has_archive {
            revoke(&mut world);
        }

        assert_eq!(assert_goes_on(&mut world, &[REVOKED]), 0);
        assert_eq!(world.feed_from(cursors[0]), Err(Refusal::OtherHistory));
        world.run_for(seconds(30));
        let there = world.archived_at("lake");
        assert!(lost_history.iter().all(|it| there.contains(it)));

        // It is an original again, and a blackout is only that.
        world.take_cold_copy();
        assert_goes_on(&mut world, &[REVOKED]);
    }
}

#[test]
fn a_blackout_ends_by_itself_though_two_disks_are_copies_and_as_soon_as_the_store_is_back() {
    let mut world = archiving(14);
    // Each pair becomes original as it rejoins, or the next would make four.
    for pair in [[1, 2], [3, 4], [5, 6]] {
        report_for(&mut world, seconds(8));
        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::CutPower(id)));
        if pair == [3, 4] {
            world.inflict(Fault::Store(StoreFault::Down, seconds(20)));
        }
        for id in world.servers() {
            match pair.contains(&id.0) {
                true => world.copy_files_of(id),
                false => world.inflict(Fault::Restart(id, OnDisk::Kept)),
            }
        }
        world.push_reports(0, 1);
        if pair == [3, 4] {
            let before = acked(&world);
            world.run_for(seconds(20));
            assert_eq!(acked(&world), before);
        }
        world.run_until_acked(seconds(15));
        world.run_until_whole(TIMEOUT);
    }
    world.audit();
}

#[test]
fn after_a_blackout_a_leader_that_alone_cannot_reach_the_store_hands_over() {
    let mut world = archiving(14);
    report_for(&mut world, seconds(8));
    for id in world.servers() {
        world.inflict(Fault::CutPower(id));
    }
    // For long enough that every leader is where it will stay.
    world.inflict(Fault::Store(StoreFault::Down, seconds(125)));
    for id in world.servers() {
        world.inflict(Fault::Restart(id, OnDisk::Kept));
    }
    world.run_for(seconds(120));
    let leader = world.leader_of(LogId::Shard(world.shard_of(0))).unwrap();
    world.inflict(Fault::Store(StoreFault::Denies(leader), seconds(200)));

    let before = world.acked(0);
    world.push_reports(0, 1);
    world.run_for(seconds(90));
    assert!(world.acked(0) > before, "the shard waits for its leader");
}

#[test]
fn snapshots_whose_store_is_down_serve_nobody_and_keep_the_later_backups() {
    let on_snapshots = || {
        let mut world = archiving(15);
        report_for(&mut world, seconds(10));
        world.take_cold_copy();
        report_for(&mut world, seconds(10));
        revoke(&mut world);
        world.inflict(Fault::Store(StoreFault::Down, seconds(50)));
        world.boot_on_the_last_copy(false);
        world
    };
    let mut world = on_snapshots();
    for sign in [Rollback::Unchecked, Rollback::BehindBackup] {
        assert_eq!(assert_serves_nobody(&mut world), [Some(sign)].into());
    }
    let backup = world.backups().remove(&world.shard_of(REVOKED)).unwrap();
    let mut records = server::key_records_at(&backup.checkpoint);
    assert!(records.any(|it| it.session == world.session_of(REVOKED) && it.revoked));

    // Vehicles that have been kept waiting cannot go through a restore here.
    let mut world = on_snapshots();
    world.run_until_snapshots_are_noticed();
    world.restore_from_disks(&world.snapshots());
    assert_goes_on(&mut world, &[REVOKED]);
}

#[test]
fn a_split_since_the_copies_is_kept_by_their_restore_and_by_a_later_one_from_the_archive() {
    let mut world = archiving(17);
    report_for(&mut world, seconds(10));
    let (copy, parent) = (world.take_cold_copy(), world.shard_of(REVOKED));
    world.run_until_whole(TIMEOUT);
    world.split(parent);
    report_for(&mut world, seconds(30));
    world.run_for(seconds(60));
    let children = Some(world.children_of(parent).unwrap());
    world.restore_from_disks(&copy.disks);
    report_for(&mut world, seconds(10));
    revoke(&mut world);
    world.run_for(seconds(60));
    let before = acked(&world);

    let new = world.restore_from(world.backups());
    world.start_new_group(new);

    assert_eq!(
        (acked(&world), world.children_of(parent)),
        (before, children)
    );
    assert_eq!(assert_goes_on(&mut world, &[REVOKED]), 0);
}

#[test]
fn every_promise_holds_in_each_history_whatever_the_lost_ones_did() {
    let storm = |seed| storm_of_restores(seed, [None; 2], Default::default());
    assert!((3..5).map(storm).sum::<u64>() > 0);
}

#[test]
fn so_it_does_if_the_old_servers_were_first_booted_on_a_copy() {
    std::thread::scope(|scope| {
        for seed in 0..3 {
            scope.spawn(move || wrenfield_simulation::storm_of_booted_restores(seed));
        }
    });
}

/// `wrenfield-simulation --restores` runs other seeds, with every pair of upheavals.
#[test]
fn every_promise_holds_when_two_copies_lie_either_side_of_a_recovery() {
    let upheavals = [Upheaval::LostReports, Upheaval::StaleFolder].map(Some);
    storm_of_restores(2, upheavals, Default::default());
}

/// The only backup is from before a purge, so the new group makes the objects again, and does not know of the erasure.
#[test]
fn a_report_that_only_a_lost_purge_had_erased_is_refused_as_lost_and_no_other_is() {
    let mut world = archiving(19);
    report_for(&mut world, seconds(15));
    world.run_for(seconds(60));
    let (stale, erased, root) = (world.backups(), world.acked(0), world.shard_of(0));
    world.erase_now(0);
    world.run_until_whole(seconds(120));
    let store = world.store_at("lake");
    let folder = format!("group-{:016x}/backups", world.directory().group);
    for backup in store.list(&folder).unwrap() {
        store.delete(&format!("{folder}/{}", backup.name)).unwrap();
    }

    let new = world.restore_from(stale);
    world.start_new_group(new);
    world.run_for(seconds(60));

    // That also holds the feed against the queries.
    assert_eq!(assert_goes_on(&mut world, &[]), erased);
    let (status, session) = (world.status(), world.session_of(0));
    let (_, seen) = (status.logs.iter().find(|it| it.0 == LogId::Shard(root))).unwrap();
    let mut lost = seen.iter().flat_map(|it| &it.history.lost);
    assert!(lost.any(|it| (it.first_session, it.last_session) == (session, session)));
}
