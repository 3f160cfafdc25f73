//! The servers that outlive an unsafe recovery are far behind. What they have only parity of, the others had archived.

use std::{collections::BTreeSet, time::Duration};

use directory::{Archive, LogId, ServerId, SiteId};
use keys::GroupTime;
use server::{Cursor, Request};
use wire::ShardId;
use wrenfield_simulation::{ColdCopy, Fault, Shape, StoreFault, World};

const VEHICLES: usize = 12;
const ERASED: usize = 2;
const LOST: [ServerId; 3] = [ServerId(1), ServerId(2), ServerId(3)];
const TIMEOUT: Duration = Duration::from_secs(180);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn report_for(world: &mut World, span: Duration) {
    world.is_reporting = true;
    world.run_for(span);
    world.is_reporting = false;
    world.run_until_acked(TIMEOUT);
}

fn finish_commands(world: &mut World) {
    world.run_until(TIMEOUT, |world| {
        (!world.has_done_all_commands()).then(|| "a command is unfinished".into())
    });
}

fn compact(world: &mut World) {
    let id = world.now().as_millis() as u64;
    world.command(Request::Compact { id });
    finish_commands(world);
}

/// A group whose history is all on its disks, and what the two that will be left know of it.
fn with_local_history(seed: u64, is_compacted: bool) -> (World, ColdCopy) {
    with_local_history_as(seed, is_compacted, |_| ())
}

fn with_local_history_as(
    seed: u64,
    is_compacted: bool,
    arrange: fn(&mut [ShardId]),
) -> (World, ColdCopy) {
    let shape = Shape {
        flush_bytes: 4 << 10,
        periods_ms: &[300, 1000],
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = World::arranged(seed, shape, |_, roots| arrange(roots));
    world.run_until_whole(TIMEOUT);
    world.set_archive(Archive::new("lake".into(), 86_400));
    report_for(&mut world, seconds(15));
    if is_compacted {
        compact(&mut world);
    }
    world.run_for(seconds(10));
    let copy = world.take_cold_copy();
    world.run_until_whole(TIMEOUT);
    (world, copy)
}

fn archive_all(world: &mut World) {
    compact(world);
    archive_as_it_is(world);
}

fn archive_as_it_is(world: &mut World) {
    world.set_archive(Archive::new("lake".into(), 1));
    world.run_until(TIMEOUT, |world| {
        let has_pieces = |it: &_| !world.pieces_on(*it).is_empty();
        (world.servers().iter().any(has_pieces)).then(|| "some history is local".into())
    });
    world.run_for(seconds(30));
}

fn delete_backups(world: &mut World) {
    let store = world.store_at("lake");
    let folder = format!("group-{:016x}/backups", world.directory().group);
    for backup in store.list(&folder).unwrap() {
        store.delete(&format!("{folder}/{}", backup.name)).unwrap();
    }
}

fn recover_from(world: &mut World, copy: &ColdCopy) {
    world.return_to(copy, false);
    for id in LOST {
        world.inflict(Fault::CutPower(id));
    }
    world.run_for(seconds(5));
    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
}

fn gaps(world: &World) -> usize {
    let roots = world.directory().layout.roots();
    let lost = roots.map(|it| world.status_of(LogId::Shard(it)).history.lost.len());
    lost.sum()
}

/// Queries and the feed give each report from before the cut, and each later one, once. None is from beyond the cut.
fn assert_nothing_is_lost(world: &mut World, erased: u64) {
    world.run_until_whole(TIMEOUT);
    world.run_for(seconds(10));
    world.run_until(TIMEOUT, |world| {
        (gaps(world) > 0).then(|| "history that the store has is given up".into())
    });
    for _ in 0..2 {
        let mut wanted = Vec::new();
        for vehicle in 0..VEHICLES {
            let first = if vehicle == ERASED { erased } else { 0 };
            let seqs = Vec::from_iter(first..world.acked(vehicle));
            assert_eq!(world.readable(vehicle), seqs, "vehicle {vehicle}");
            wanted.extend(seqs.into_iter().map(|it| (world.session_of(vehicle), it)));
        }
        let mut fed = Vec::new();
        for root in Vec::from_iter(world.directory().layout.roots()) {
            fed.extend(world.feed_from(Cursor::new(root, GroupTime(0))).unwrap().0);
        }
        fed.sort();
        wanted.sort();
        assert_eq!(fed, wanted);
        report_for(world, seconds(5));
    }
}

#[test]
fn flushes_that_were_archived_with_some_from_beyond_the_cut_are_salvaged_without_those() {
    let (mut world, copy) = with_local_history(1, false);
    report_for(&mut world, seconds(15));
    archive_all(&mut world);
    let in_store = |world: &World| Vec::from_iter((0..VEHICLES).map(|it| world.archived_of(it)));
    let before = in_store(&world);

    recover_from(&mut world, &copy);

    assert_nothing_is_lost(&mut world, 0);
    // The lost history's own reports are still the last copies.
    world.erase_now(ERASED);
    finish_commands(&mut world);
    let (mut wanted, erased) = (before, world.acked(ERASED));
    wanted[ERASED] = 0;
    assert_eq!(in_store(&world), wanted);
    assert_nothing_is_lost(&mut world, erased);
    world.retain(seconds(5));
    world.set_archive(Archive::new("lake".into(), 3));
    world.run_until(TIMEOUT, |world| {
        (!world.archived_at("lake").is_empty()).then(|| "they have yet to expire".into())
    });
}

#[test]
fn a_segment_whose_upload_is_in_no_backup_is_salvaged_even_if_the_store_garbles_the_first_tries() {
    let (mut world, copy) = with_local_history(2, true);
    archive_all(&mut world);
    delete_backups(&mut world);

    world.inflict(Fault::Store(StoreFault::Garbles, seconds(40)));
    recover_from(&mut world, &copy);

    assert_nothing_is_lost(&mut world, 0);
}

#[test]
fn a_salvage_brings_back_no_report_that_the_lost_history_had_erased() {
    for is_purged in [false, true] {
        let (mut world, copy) = with_local_history(3, false);
        report_for(&mut world, seconds(15));
        archive_all(&mut world);
        match is_purged {
            true => world.erase_now(ERASED),
            false => world.erase(ERASED),
        }
        finish_commands(&mut world);
        world.run_for(seconds(20));

        recover_from(&mut world, &copy);

        let erased = world.acked(ERASED);
        assert_nothing_is_lost(&mut world, erased);
        world.run_until(TIMEOUT, |world| world.trace_of(ERASED, erased));
    }
}

#[test]
fn nothing_is_salvaged_from_an_object_until_it_has_a_voucher() {
    let (mut world, copy) = with_local_history(2, true);
    archive_all(&mut world);
    delete_backups(&mut world);
    let store = world.store_at("lake");
    let folder = format!("group-{:016x}/vouchers", world.directory().group);
    let mut vouchers = Vec::new();
    for listed in store.list(&folder).unwrap() {
        let path = format!("{folder}/{}", listed.name);
        vouchers.push((store.read_whole(&path).unwrap(), path.clone()));
        store.delete(&path).unwrap();
    }

    recover_from(&mut world, &copy);
    // So that sweeps are frequent.
    world.set_archive(Archive::new("lake".into(), 10));
    world.run_for(TIMEOUT);
    assert!(gaps(&world) > 0);

    for (voucher, path) in vouchers {
        store.put(&path, &voucher).unwrap();
    }
    assert_nothing_is_lost(&mut world, 0);
}

/// No backup is left to tell of the erasure.
#[test]
fn what_a_salvaged_object_lacks_is_called_lost_until_it_is_erased_again() {
    // All three of that root's parts are on the servers that will be lost, so the vehicle's has to be salvaged.
    let (mut world, copy) = with_local_history_as(3, true, |roots| roots[ERASED] = ShardId(1));
    archive_all(&mut world);
    world.erase_now(ERASED);
    finish_commands(&mut world);
    delete_backups(&mut world);

    recover_from(&mut world, &copy);
    world.run_for(TIMEOUT);
    let lost = (world
        .status_of(LogId::Shard(world.shard_of(ERASED)))
        .history)
        .lost;
    let named = Vec::from_iter(lost.iter().map(|it| (it.first_session, it.last_session)));
    let session = world.session_of(ERASED);
    assert_eq!(named, [(session, session)]);

    world.erase(ERASED);
    finish_commands(&mut world);
    let erased = world.acked(ERASED);
    assert_nothing_is_lost(&mut world, erased);
}

/// Nothing need be written again, so a segment is never given up.
#[test]
fn a_purged_segment_from_before_the_cut_is_adopted_as_it_is() {
    let (mut world, copy) = with_local_history(4, true);
    // Another compaction might add a flush from beyond the cut.
    archive_as_it_is(&mut world);
    world.erase_now(ERASED);
    finish_commands(&mut world);
    world.run_for(seconds(20));
    let shard = world.shard_of(ERASED);
    let objects = |world: &World| {
        let manifest = world.backups()[&shard].manifest().unwrap();
        (manifest.cuts.len(), Vec::from_iter(manifest.objects()))
    };
    // The later segments are from beyond the cut.
    let (_, mut before) = objects(&world);
    before.retain(|(it, _)| it.id.segment.first == 0);
    assert!(!before.is_empty() && before.iter().all(|(it, _)| it.id.segment.purged == 1));

    recover_from(&mut world, &copy);

    let erased = world.acked(ERASED);
    assert_nothing_is_lost(&mut world, erased);
    assert_eq!(objects(&world), (1, before));
}

#[test]
fn after_an_unsafe_recovery_a_leader_that_alone_cannot_reach_the_store_hands_over() {
    let (mut world, copy) = with_local_history(5, true);
    // For long enough that every leader is where it will stay.
    world.inflict(Fault::Store(StoreFault::Down, seconds(205)));
    recover_from(&mut world, &copy);
    world.run_for(seconds(200));
    let leader = world.leader_of(LogId::Shard(world.shard_of(0))).unwrap();
    world.inflict(Fault::Store(StoreFault::Denies(leader), seconds(200)));

    let before = world.acked(0);
    world.push_reports(0, 1);
    world.run_for(seconds(90));
    assert!(world.acked(0) > before, "the shard waits for its leader");
}

/// A group whose history is on its disks and in tails.
fn with_tails(seed: u64, is_compacted: bool) -> World {
    let shape = Shape {
        flush_bytes: 4 << 10,
        periods_ms: &[300, 1000],
        tail_after: seconds(3),
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(TIMEOUT);
    world.set_archive(Archive::new("lake".into(), 86_400));
    report_for(&mut world, seconds(15));
    if is_compacted {
        compact(&mut world);
    }
    world.run_for(seconds(20));
    world
}

fn lose_three(world: &mut World) {
    for id in LOST {
        world.inflict(Fault::CutPower(id));
    }
    world.run_for(seconds(5));
    world.inflict(Fault::UnsafeRecovery(LOST.into()));
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
}

/// Once a group is whole, the checks demand copies of every report again, and they do not count tails as such.
const SALVAGED_WITHIN: Duration = seconds(120);

/// Bug 3523.
#[test]
fn history_that_only_tails_have_is_salvaged() {
    for (seed, is_compacted) in [(6, false), (7, true)] {
        let mut world = with_tails(seed, is_compacted);
        lose_three(&mut world);
        world.run_for(SALVAGED_WITHIN);
        assert_nothing_is_lost(&mut world, 0);
    }
}

#[test]
fn a_purge_waits_for_a_salvage_from_tails_and_then_leaves_no_trace() {
    for is_begun_before in [false, true] {
        let mut world = with_tails(8, true);
        world.inflict(Fault::Store(StoreFault::Down, seconds(60)));
        if is_begun_before {
            world.erase_now(ERASED);
            world.run_for(seconds(10));
        }
        lose_three(&mut world);
        world.run_for(seconds(30));
        world.erase_now(ERASED);

        let erased = world.acked(ERASED);
        world.run_for(SALVAGED_WITHIN);
        assert_nothing_is_lost(&mut world, erased);
        finish_commands(&mut world);
        world.run_until(TIMEOUT, |world| world.trace_of(ERASED, erased));
    }
}

#[test]
fn tails_that_go_beyond_the_cut_are_salvaged_without_their_later_reports() {
    let mut world = with_tails(9, false);
    // So the next tail has the last flushes before the cut, and reports from beyond it.
    world.inflict(Fault::Store(StoreFault::Down, seconds(40)));
    report_for(&mut world, seconds(15));
    world.run_for(seconds(5));
    let copy = world.take_snapshots_while_running();
    report_for(&mut world, seconds(30));
    world.run_for(seconds(30));

    recover_from(&mut world, &copy);

    world.run_for(SALVAGED_WITHIN);
    assert_nothing_is_lost(&mut world, 0);
}

/// The lost history's purge has replaced every tail, and nothing is left to tell of its erasure.
#[test]
fn a_tail_that_is_without_reports_which_this_log_has_not_erased_is_not_salvaged() {
    let mut world = with_tails(11, true);
    let copy = world.take_snapshots_while_running();
    world.erase_now(ERASED);
    finish_commands(&mut world);
    world.run_until(TIMEOUT, |world| {
        world.is_purging().then(|| "it is purging".into())
    });
    let shard = LogId::Shard(world.shard_of(ERASED));
    world.inflict(Fault::Store(StoreFault::Down, seconds(1)));
    delete_backups(&mut world);

    recover_from(&mut world, &copy);

    world.run_for(SALVAGED_WITHIN);
    assert!(!world.status_of(shard).history.lost.is_empty());
}

/// Bug 3600. The segment's last reports were never sent.
#[test]
fn a_segment_that_ends_after_the_last_tail_is_salvaged_as_far_as_they_go() {
    let mut world = with_tails(12, false);
    let in_tails = Vec::from_iter((0..VEHICLES).map(|it| world.acked(it)));
    world.inflict(Fault::Store(StoreFault::Down, seconds(40)));
    report_for(&mut world, seconds(2));
    compact(&mut world);
    world.run_for(seconds(10));
    lose_three(&mut world);

    world.run_for(SALVAGED_WITHIN);
    let has_its_first = |it| world.archived_of(it) > 0;
    assert!(
        (0..VEHICLES).all(has_its_first),
        "reports that tails have are given up"
    );
    // Queries and the feed give the same, and refuse the rest as lost, whatever comes later.
    let mut erased = 0;
    for _ in 0..2 {
        report_for(&mut world, seconds(5));
        let (mut queried, mut fed, mut lost) = (Vec::new(), Vec::new(), 0);
        for (vehicle, &count) in in_tails.iter().enumerate() {
            let first = if vehicle == ERASED { erased } else { 0 };
            let seqs = world.readable(vehicle);
            assert!(seqs.starts_with(&Vec::from_iter(first..count)), "{seqs:?}");
            lost += world.acked(vehicle) - first - seqs.len() as u64;
            queried.extend(seqs.into_iter().map(|it| (world.session_of(vehicle), it)));
        }
        for root in Vec::from_iter(world.directory().layout.roots()) {
            fed.extend(world.feed_from(Cursor::new(root, GroupTime(0))).unwrap().0);
        }
        queried.sort();
        fed.sort();
        assert_eq!(fed, queried);
        assert!(lost > 0 && gaps(&world) > 0);

        erased = world.acked(ERASED);
        world.erase_now(ERASED);
        finish_commands(&mut world);
        world.run_until(TIMEOUT, |world| world.trace_of(ERASED, erased));
    }
}

/// Bug 3600. The survivors are behind, so the last reports are in no log, and one tail of the earlier ones is missing.
#[test]
fn purges_take_only_the_erased_reports_from_tails_that_are_the_last_copies() {
    let mut world = with_tails(13, true);
    let copy = world.take_snapshots_while_running();
    report_for(&mut world, seconds(10));
    world.run_for(seconds(20));
    let store = world.store_at("lake");
    for root in world.directory().layout.roots() {
        let mut paths = world.tails().into_iter().map(|it| it.0);
        let folder = format!("/tails/{root}/");
        (paths.find(|it| it.contains(&folder))).inspect(|it| store.delete(it).unwrap());
    }
    let in_tails =
        |world: &World| BTreeSet::from_iter(world.tails().into_iter().flat_map(|it| it.1));
    let mut wanted = in_tails(&world);
    recover_from(&mut world, &copy);
    world.run_for(SALVAGED_WITHIN);
    assert!(gaps(&world) > 0);

    for vehicle in [ERASED, ERASED + 5] {
        let session = world.session_of(vehicle);
        world.erase_now(vehicle);
        finish_commands(&mut world);
        world.run_until(TIMEOUT, |world| {
            world.is_purging().then(|| "it is purging".into())
        });
        wanted.retain(|it| it.0 != session);
        let mut left = in_tails(&world);
        assert!(left.iter().all(|it| it.0 != session));
        for other in 0..VEHICLES {
            let seqs = world.readable(other).into_iter();
            left.extend(seqs.map(|it| (world.session_of(other), it)));
        }
        assert_eq!(Vec::from_iter(wanted.difference(&left)), Vec::<&_>::new());
    }

    world.retain(seconds(5));
    world.run_until(TIMEOUT, |world| world.tails().pop().map(|it| it.0));
}

#[test]
fn a_damaged_tail_is_not_salvaged_and_holds_up_no_purge() {
    let mut world = with_tails(10, true);
    let store = world.store_at("lake");
    let paths = Vec::from_iter(world.tails().into_iter().map(|it| it.0));
    for id in LOST {
        world.inflict(Fault::CutPower(id));
    }
    // Each voucher is written again too, so that no date gives it away.
    for path in paths {
        let (bytes, voucher) = (store.read_whole(&path), path.replace(".tail", ".voucher"));
        store.put(&path, &vec![0; bytes.unwrap().len()]).unwrap();
        (store.put(&voucher, &store.read_whole(&voucher).unwrap())).unwrap();
    }
    lose_three(&mut world);
    world.run_for(SALVAGED_WITHIN);

    world.erase_now(ERASED);
    finish_commands(&mut world);
    world.run_until(TIMEOUT, |world| {
        world.is_purging().then(|| "it is purging".into())
    });
    assert!(gaps(&world) > 0);
}
