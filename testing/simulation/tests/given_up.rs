//! A shard loses all five replicas, and its heir begins it again.

use std::time::Duration;

use directory::{Archive, LayoutError, LogId, ReplicaState, ServerId, SiteId};
use server::{Answer, Cursor, Query, Refusal, Request, Start};
use wire::ShardId;
use wrenfield_simulation::{Fault, OnDisk, Shape, StoreFault, World};

const TIMEOUT: Duration = Duration::from_secs(120);
const VEHICLES: usize = 20;

fn running(seed: u64, has_archive: bool) -> World {
    let shape = Shape {
        flush_bytes: 16 << 10,
        ..Shape::calm(5, 2, VEHICLES)
    };
    let mut world = World::arranged(seed, shape, |layout, roots| {
        // Tests lose all five servers of the first root, or of vehicle 0's. The control group must outlast that.
        let spares_control =
            |it: &ShardId| layout.shards[it].placement.holders != layout.control.holders;
        if !spares_control(&roots[0]) {
            roots[0] = layout.roots().find(spares_control).unwrap();
        }
        // The one needs a vehicle, and the other two.
        for (nth, root) in [(1, ShardId(0)), (2, roots[0])] {
            if !roots[3..].contains(&root) {
                roots[nth] = root;
            }
        }
    });
    world.run_until_whole(TIMEOUT);
    if has_archive {
        world.set_archive(Archive::new("lake".into(), 3));
    }
    report(&mut world, 0..VEHICLES);
    if has_archive {
        world.run_until(TIMEOUT, |world| {
            (world.reports_in_archive() < VEHICLES).then(|| "some reports are not archived".into())
        });
        world.run_for(Duration::from_secs(10));
        run_until_backups_list_the_archive(&mut world);
    }
    world
}

/// A tenth of the store's requests take seconds.
fn run_until_backups_list_the_archive(world: &mut World) {
    world.run_until(TIMEOUT, |world| {
        let (group, backups) = (world.directory().group, world.backups());
        let mut unlisted = world.names_in_archive();
        unlisted.retain(|it| it.starts_with(&format!("group-{group:016x}/")));
        for (&shard, backup) in &backups {
            let manifest = backup.manifest().unwrap();
            unlisted.retain(|name| {
                manifest
                    .objects()
                    .all(|it| it.0.path(group, shard) != *name)
            });
        }
        (unlisted.first()).map(|it| format!("no backup lists {it}"))
    });
}

fn report(world: &mut World, vehicles: impl IntoIterator<Item = usize>) {
    vehicles
        .into_iter()
        .for_each(|it| world.push_reports(it, 1));
    world.run_until_acked(TIMEOUT);
}

fn finish_commands(world: &mut World) {
    world.run_until(TIMEOUT, |world| {
        (!world.has_done_all_commands()).then(|| "a command waits".into())
    });
}

fn vehicles_of(world: &World, shard: ShardId) -> Vec<usize> {
    Vec::from_iter((0..VEHICLES).filter(|it| world.shard_of(*it) == shard))
}

/// Ends all five, and returns them.
fn lose(world: &mut World, shard: ShardId) -> Vec<ServerId> {
    // The world's own readers take any loss for a broken promise.
    world.is_reading = false;
    let lost = world.directory().layout.shards[&shard].placement.target;
    lost.iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    lost.into()
}

fn give_up(world: &mut World, shard: ShardId) {
    let lost = lose(world, shard);
    world.inflict(Fault::UnsafeRecovery(lost));
    finish_commands(world);
    run_until_healthy(world);
}

fn run_until_healthy(world: &mut World) {
    let until = world.now() + TIMEOUT;
    while let [doubt, ..] = &world.assessment().doubts[..] {
        assert!(world.now() < until, "status still says {doubt:?}");
        world.run_for(Duration::from_secs(1));
    }
}

fn read_from(world: &mut World, vehicle: usize, seq: u64) -> Result<Answer, Refusal> {
    world.answer_to(Request::Query(Query::Reports {
        session: world.session_of(vehicle),
        start: Start::From(seq),
        limit: 10,
    }))
}

fn assert_is_refused(world: &mut World, vehicle: usize) {
    let acked = world.acked(vehicle);
    world.push_reports(vehicle, 1);
    world.run_for(Duration::from_secs(20));
    assert_eq!(world.acked(vehicle), acked);
}

#[test]
fn what_it_had_archived_can_be_read_erased_and_expired_and_the_rest_is_said_to_be_lost() {
    let mut world = running(1, true);
    let shard = world.shard_of(0);
    let [kept, erased, ..] = vehicles_of(&world, shard)[..] else {
        panic!("it has two vehicles")
    };
    // Neither of these reaches a backup.
    world.inflict(Fault::Store(StoreFault::Down, Duration::from_secs(20)));
    report(&mut world, [kept]);
    world.inflict(Fault::Revoke(erased));
    finish_commands(&mut world);

    give_up(&mut world, shard);

    assert_eq!(world.readable(kept), [0]);
    let first = read_from(&mut world, kept, 0);
    assert!(matches!(first, Ok(Answer::Reports(page)) if page.end > 1));
    let feed = Query::feed(Cursor::new(shard, Default::default()), u32::MAX);
    let Ok(Answer::Feed(page)) = world.answer_to(Request::Query(feed)) else {
        panic!("the feed begins with what was archived")
    };
    assert_eq!(world.feed_from(page.next).unwrap().1.len(), 1);
    assert_is_refused(&mut world, erased);

    world.erase_now(erased);
    finish_commands(&mut world);
    world.run_until_purged_everywhere(TIMEOUT);
    assert_eq!([kept, erased].map(|it| world.archived_of(it)), [1, 0]);
    world.command(Request::Retain { age_s: Some(60) });
    world.run_until(30 * TIMEOUT, |world| {
        (world.archived_of(kept) > 0).then(|| "its report has not expired".into())
    });
}

#[test]
fn with_no_backup_it_lets_no_vehicle_in_and_never_says_that_one_had_no_reports() {
    let mut world = running(2, false);
    let shard = world.shard_of(0);
    world.inflict(Fault::Revoke(0));
    finish_commands(&mut world);

    give_up(&mut world, shard);

    assert_is_refused(&mut world, 0);
    let lost = |answer| matches!(answer, Err(Refusal::Lost { .. }));
    assert!(lost(read_from(&mut world, 0, 0)));
    let feed = Query::feed(Cursor::new(shard, Default::default()), u32::MAX);
    assert!(lost(world.answer_to(Request::Query(feed))));
    let name = world.answer_to(Request::Query(Query::find("anybody", true)));
    assert!(matches!(
        name,
        Err(Refusal::Layout(LayoutError::GivenUp(_)))
    ));
}

/// The parent's backup is from before it closed.
#[test]
fn a_child_that_had_opened_goes_on_and_the_feed_leads_to_all_its_reports() {
    // The planner places a child by the load, and this one must have a server that its parent lacks.
    let split = |seed| {
        let mut world = running(seed, true);
        let parent = world.shard_of(0);
        world.inflict(Fault::Store(StoreFault::Down, Duration::from_secs(40)));
        report(&mut world, [0]);
        world.split(parent);
        finish_commands(&mut world);
        report(&mut world, [0]);
        let child = world.shard_of(0);
        let [ours, its] = [parent, child].map(|it| world.holders(LogId::Shard(it)));
        (ours != its).then_some((world, parent, child))
    };
    let (mut world, parent, child) = (3..100).find_map(split).unwrap();

    give_up(&mut world, parent);

    let layout = &world.directory().layout;
    assert!(!layout.has_given_up(LogId::Shard(child)));
    report(&mut world, [0]);
    assert_eq!(world.readable(0), [0, 2, 3]);
    let session = world.session_of(0);
    let (reports, _) = world
        .feed_from(Cursor::new(parent, Default::default()))
        .unwrap();
    let seqs = reports.iter().filter(|it| it.0 == session).map(|it| it.1);
    assert_eq!(Vec::from_iter(seqs), [0, 2, 3]);
}

#[test]
fn a_child_with_only_empty_disks_left_is_given_up_though_they_have_its_parent_again() {
    // The parent must be able to repair the empty disks, so it may share no other server with the child.
    // The child's leader must be lost, or it would refill the first empty disk.
    let split = |seed| {
        let mut world = running(seed, true);
        let parent = world.shard_of(0);
        world.split(parent);
        finish_commands(&mut world);
        let layout = &world.directory().layout;
        let holders = |id: ShardId| &layout.shards[&id].placement.holders;
        let leader = |id: ShardId| layout.shards[&id].placement.target[0];
        let is_apart = |&it: &ShardId| {
            matches!((holders(it) & holders(parent)).len(), 1 | 2)
                && !holders(parent).contains(&leader(it))
        };
        let child = world.children_of(parent)?.into_iter().find(is_apart)?;
        let mut servers = Vec::from_iter(holders(child).iter().copied());
        servers.sort_by_key(|it| (holders(parent).contains(it), *it != leader(child)));
        Some((world, parent, child, servers))
    };
    let (mut world, parent, child, servers) = (1..100).find_map(split).unwrap();
    world.run_until_whole(TIMEOUT);
    world.is_reading = false;
    let (lost, emptied) = servers.split_at(3);
    lost.iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    for &id in emptied {
        world.inflict(Fault::Restart(id, OnDisk::Empty));
        world.run_for(Duration::from_secs(10));
    }
    let has_parent = |it: &ReplicaState| it.log == LogId::Shard(parent) && it.applied.index > 0;
    assert!(world.replica_reports()[&emptied[1]].iter().any(has_parent));

    world.inflict(Fault::UnsafeRecovery(lost.into()));

    finish_commands(&mut world);
    assert!(world.directory().layout.has_given_up(LogId::Shard(child)));
}

#[test]
fn a_child_that_opens_later_lets_no_vehicle_in_either() {
    let mut world = running(4, false);
    let parent = world.shard_of(0);
    world.inflict(Fault::Revoke(0));
    finish_commands(&mut world);
    give_up(&mut world, parent);

    world.split(parent);
    finish_commands(&mut world);

    assert_ne!(world.shard_of(0), parent);
    assert_is_refused(&mut world, 0);
}

#[test]
fn an_heir_may_restart_lose_its_disk_or_be_lost_itself() {
    for (seed, fate) in (5..).zip([Some(OnDisk::Kept), Some(OnDisk::Empty), None]) {
        let mut world = running(seed, true);
        let shard = ShardId(0);
        let vehicle = vehicles_of(&world, shard)[0];
        world.inflict(Fault::Add(SiteId(1)));
        finish_commands(&mut world);
        // Or the shard may be on its way to the new server, and keep a holder that is not in its target.
        world.run_until_moves_are_over(TIMEOUT);
        world.inflict(Fault::Store(StoreFault::Down, Duration::from_secs(40)));
        let lost = lose(&mut world, shard);
        world.inflict(Fault::UnsafeRecovery(lost));
        befall_the_heir(&mut world, shard, fate);
        assert_eq!(world.readable(vehicle), [0]);
    }
}

/// The shard may be on its way to the new server, which is then lost with the rest.
#[test]
fn so_it_may_amid_moves() {
    let mut was_moving = false;
    for (seed, fate) in (5..).zip([Some(OnDisk::Kept), Some(OnDisk::Empty), None]) {
        for after_ms in [0, 1500, 4000] {
            was_moving |= lose_amid_moves(seed, fate, after_ms);
        }
    }
    assert!(was_moving);
}

/// Bug 3103. On these seeds the move had just settled, and the server that it left became a stand-in.
#[test]
fn a_lost_heir_is_replaced_though_a_former_holder_has_kept_its_replica() {
    lose_amid_moves(110_007, None, 1500);
    lose_amid_moves(132_007, None, 4000);
}

/// Returns whether any log was moving.
fn lose_amid_moves(seed: u64, fate: Option<OnDisk>, after_ms: u64) -> bool {
    eprintln!("seed {seed}: {fate:?} after {after_ms} ms");
    let mut world = running(seed, true);
    let shard = ShardId(0);
    let vehicle = vehicles_of(&world, shard)[0];
    world.inflict(Fault::Add(SiteId(1)));
    world.inflict(Fault::Add(SiteId(2)));
    finish_commands(&mut world);
    world.run_for(Duration::from_millis(after_ms));
    world.inflict(Fault::Store(StoreFault::Down, Duration::from_secs(40)));
    let layout = world.directory().layout.clone();
    let was_moving = layout.placements().any(|(_, it)| it.holders.len() > 5);
    let lost = Vec::from_iter(layout.shards[&shard].placement.holders.clone());
    world.is_reading = false;
    (lost.iter()).for_each(|&id| world.inflict(Fault::CutPower(id)));
    recover_as_advised(&mut world, lost);
    befall_the_heir(&mut world, shard, fate);
    assert_eq!(world.readable(vehicle), [0]);
    was_moving
}

/// `unsafe-recover` may say to stop a server that was joining another shard, and to name that too.
fn recover_as_advised(world: &mut World, mut lost: Vec<ServerId>) {
    loop {
        let layout = world.directory().layout.clone();
        let named = lost.iter().copied().collect();
        match directory::Abandonment::plan(layout, named, &world.replica_reports()) {
            Err(LayoutError::AheadOfTheVoters(_, server)) => {
                world.inflict(Fault::CutPower(server));
                lost.push(server);
            }
            _ => return world.inflict(Fault::UnsafeRecovery(lost)),
        }
    }
}

fn befall_the_heir(world: &mut World, shard: ShardId, fate: Option<OnDisk>) {
    world.run_for(Duration::from_secs(20));
    let heir = world.directory().layout.heir_of(shard).unwrap();
    match fate {
        Some(disk) => world.inflict(Fault::Restart(heir, disk)),
        None => {
            world.inflict(Fault::CutPower(heir));
            recover_as_advised(world, vec![heir]);
        }
    }
    finish_commands(world);
    run_until_healthy(world);
}

#[test]
fn an_heir_takes_a_backup_from_before_a_fresh_rekey_only_on_the_operators_word() {
    let mut world = running(1, true);
    world.trusts_earlier_backups = false;
    let shard = world.shard_of(0);
    let lost = lose(&mut world, shard);
    world.inflict(Fault::FreshRekey);
    world.run_for(Duration::from_secs(10));

    world.inflict(Fault::UnsafeRecovery(lost.clone()));
    world.run_for(TIMEOUT);
    assert!(world.directory().layout.new_log_of(shard).is_some());

    world.trusts_earlier_backups = true;
    world.inflict(Fault::UnsafeRecovery(lost));
    run_until_healthy(&mut world);
    assert_eq!(world.readable(0), [0]);
}

#[test]
fn an_heir_takes_a_backup_from_since_a_fresh_rekey_unasked() {
    let mut world = running(1, true);
    world.trusts_earlier_backups = false;
    world.inflict(Fault::FreshRekey);
    world.run_for(Duration::from_secs(20));

    let shard = world.shard_of(0);
    give_up(&mut world, shard);

    assert_eq!(world.readable(0), [0]);
}

/// The heir reads the store twice: to begin the log, and then for the erasures that it must repeat.
#[test]
fn a_backup_that_a_thief_has_forged_erases_nothing_whenever_an_heir_reads_it() {
    // The same seed gives the same keys, so this is what a thief could make.
    let mut thiefs = running(1, true);
    (0..VEHICLES).for_each(|it| thiefs.erase(it));
    thiefs.run_for(Duration::from_secs(20));

    for has_begun in [false, true] {
        let mut world = running(1, true);
        world.trusts_earlier_backups = false;
        let (shard, group) = (world.shard_of(0), world.directory().group);
        let folder = format!("group-{group:016x}/backups");
        let backups_in = |world: &mut World| {
            let store = world.store_at("lake");
            let paths = store.list(&folder).unwrap().into_iter();
            let paths = paths.map(|it| format!("{folder}/{}", it.name));
            Vec::from_iter(paths.map(|path| (store.read_whole(&path).unwrap(), path)))
        };
        let replace_backups = |world: &mut World, others: Vec<(Vec<u8>, String)>| {
            let (store, theirs) = (world.store_at("lake"), backups_in(world));
            theirs.iter().for_each(|it| store.delete(&it.1).unwrap());
            for (bytes, path) in others {
                let mut upload = store.upload(&path);
                upload.write(&bytes).unwrap();
                upload.finish().unwrap();
            }
            world.run_for(TIMEOUT / 2);
            theirs
        };
        // They are lost soon after the cure, so that some shard's only backup since then cannot say that there is one.
        world.inflict(Fault::FreshRekey);
        let is_since = |world: &mut World| {
            let latest = storage::backups::latest_of(&world.store_at("lake"), group, shard);
            latest.unwrap().is_some_and(|it| it.series > (0, 0))
        };
        while !is_since(&mut world) {
            assert!(world.now() < 3 * TIMEOUT, "no backup is made");
            world.run_for(Duration::from_millis(5));
        }
        let lost = lose(&mut world, shard);
        world.inflict(Fault::UnsafeRecovery(lost));
        let has_a_replica = |world: &World| {
            let mut states = world.replica_reports().into_values().flatten();
            states.any(|it| it.log == LogId::Shard(shard) && it.applied.index > 0)
        };
        while has_begun && !has_a_replica(&world) {
            assert!(world.now() < 3 * TIMEOUT, "the heir does not begin");
            world.run_for(Duration::from_millis(1));
        }

        let genuine = replace_backups(&mut world, backups_in(&mut thiefs));
        if !has_begun {
            replace_backups(&mut world, genuine);
        }

        // Another shard of those five servers may have no backup since the cure, and so go on waiting.
        world.run_until(TIMEOUT, |world| {
            let new_log = world.directory().layout.new_log_of(shard);
            new_log.map(|_| "it has yet to begin again".into())
        });
        for vehicle in 0..VEHICLES {
            let shard = world.shard_of(vehicle);
            if world.directory().layout.new_log_of(shard).is_none() {
                assert_eq!(world.readable(vehicle), [0], "has begun: {has_begun}");
            }
        }
    }
}

/// Moves a log off one voter while `down` others are down, and then ends all but those, which start again. No more than two
/// of the control group are lost, unless that is the log. Returns the lost.
fn lose_all_that_saw_a_move(world: &mut World, log: LogId, down: usize) -> Vec<ServerId> {
    world.is_reading = false;
    let placement = |world: &World, log| world.directory().layout.placement(log).unwrap().clone();
    let (mut voters, control) = (
        placement(world, log).target,
        placement(world, LogId::Control),
    );
    voters.sort_by_key(|it| !control.holders.contains(it));
    let away = &voters[..down];
    away.iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.inflict(Fault::Drain(voters[down]));
    world.run_until(TIMEOUT, |world| {
        let holders = placement(world, log).holders;
        (holders.contains(&voters[down])).then(|| "the move has not settled".into())
    });
    world.run_for(Duration::from_secs(5));
    let mut lost = Vec::from_iter(placement(world, log).holders);
    lost.retain(|it| !away.contains(it));
    assert_eq!(lost.len(), 5 - down);
    lost.iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.run_for(Duration::from_secs(5));
    away.iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_for(Duration::from_secs(10));
    lost
}

fn remove_the_drained(world: &mut World) {
    let layout = world.directory().layout.clone();
    let drained = layout.servers().filter(|(_, it)| it.draining);
    drained.for_each(|(id, _)| world.inflict(Fault::Remove(id)));
    finish_commands(world);
}

#[test]
fn a_shard_whose_last_replicas_missed_a_move_is_given_up_and_holds_nothing_up() {
    for (seed, down, has_archive) in [(1, 2, true), (2, 1, true), (3, 2, false)] {
        let mut world = running(seed, has_archive);
        let layout = world.directory().layout.clone();
        let shared =
            |id: &ShardId| (&layout.shards[id].placement.holders & &layout.control.holders).len();
        let shard = (0..VEHICLES)
            .map(|it| world.shard_of(it))
            .min_by_key(shared)
            .unwrap();
        let vehicle = vehicles_of(&world, shard)[0];
        let lost = lose_all_that_saw_a_move(&mut world, LogId::Shard(shard), down);

        world.inflict(Fault::UnsafeRecovery(lost));
        finish_commands(&mut world);
        remove_the_drained(&mut world);
        run_until_healthy(&mut world);

        assert!(world.directory().layout.has_given_up(LogId::Shard(shard)));
        if has_archive {
            assert_eq!(world.readable(vehicle), [0]);
        }
        assert_is_refused(&mut world, vehicle);
        world.inflict(Fault::Rekey);
        finish_commands(&mut world);
    }
}

/// The control group must be whole again, with its settings, and able to make directories.
fn assert_control_goes_on(world: &mut World) {
    finish_commands(world);
    remove_the_drained(world);
    run_until_healthy(world);
    let layout = world.directory().layout.clone();
    assert!(layout.new_control_log().is_none() && layout.unsafe_recoveries.control.is_some());
    world.inflict(Fault::FreshRekey);
    finish_commands(world);
    let is_kept = |it: &usize| !layout.has_given_up(LogId::Shard(world.shard_of(*it)));
    let kept = Vec::from_iter((0..VEHICLES).filter(is_kept));
    report(world, kept.clone());
    assert_eq!(world.readable(kept[0]), [0, 1]);
}

#[test]
fn a_control_group_whose_last_replicas_missed_a_move_goes_on() {
    for (seed, down) in [(1, 2), (2, 1), (3, 2)] {
        let mut world = running(seed, false);
        let lost = lose_all_that_saw_a_move(&mut world, LogId::Control, down);
        let known = world.directory().layout.clone();
        world.inflict(Fault::UnsafeRecovery(lost));
        finish_commands(&mut world);
        // Only gossip knew of the drain.
        assert_eq!(world.directory().layout.members, known.members);
        assert_control_goes_on(&mut world);
    }
}

#[test]
fn the_control_groups_heir_may_restart_lose_its_disk_or_be_lost_itself() {
    try_the_control_groups_heir(1, Some(OnDisk::Kept));
    try_the_control_groups_heir(1, None);
    // Every seed must pass, as far as one in which the wiped heir stays in the group.
    assert!((1..20).any(|seed| try_the_control_groups_heir(seed, Some(OnDisk::Empty))));
}

/// Bug 391.
#[test]
fn a_third_loss_amid_moves_does_not_hold_up_an_unsafe_recovery() {
    try_the_heir_after(|_| (), 1, Some(OnDisk::Empty));
}

#[test]
fn the_control_groups_heir_may_meet_any_fate_amid_moves() {
    try_the_heir_after(|_| (), 1, Some(OnDisk::Kept));
    try_the_heir_after(|_| (), 1, None);
    assert!((2..20).any(|seed| try_the_heir_after(|_| (), seed, Some(OnDisk::Empty))));
}

fn try_the_control_groups_heir(seed: u64, fate: Option<OnDisk>) -> bool {
    try_the_heir_after(|world| _ = world.run_until_whole(TIMEOUT), seed, fate)
}

/// `settle` follows the adding of two servers. Returns whether the heir stayed in the group each time.
fn try_the_heir_after(settle: fn(&mut World), seed: u64, fate: Option<OnDisk>) -> bool {
    let (mut had_another_heir, mut has_stayed) = (false, true);
    for after_ms in [0, 100, 300, 600, 1000, 2000, 4000] {
        eprintln!("seed {seed}: {fate:?} after {after_ms} ms");
        let mut world = running(seed, false);
        (1..=2).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
        finish_commands(&mut world);
        settle(&mut world);
        let mut lost = lose_all_that_saw_a_move(&mut world, LogId::Control, 2);
        let mut layout = world.directory().layout.clone();
        layout.removed.extend(&lost);
        layout
            .give_up_the_emptied(&world.replica_reports())
            .unwrap();
        let heir = layout.new_control_log().unwrap().voters[0];
        world.inflict(Fault::UnsafeRecovery(lost.clone()));
        world.run_for(Duration::from_millis(after_ms));

        match fate {
            Some(disk) => world.inflict(Fault::Restart(heir, disk)),
            None => {
                world.inflict(Fault::CutPower(heir));
                lost.push(heir);
            }
        }
        world.run_for(Duration::from_secs(20));
        // The empty disk may be a shard's third loss. `unsafe-recover` then says to name that server as lost too.
        if matches!(fate, Some(OnDisk::Empty)) && is_a_log_stopped_by(&mut world, heir) {
            world.inflict(Fault::CutPower(heir));
            lost.push(heir);
        }
        has_stayed &= !lost.contains(&heir);
        if !matches!(fate, Some(OnDisk::Kept)) {
            world.inflict(Fault::UnsafeRecovery(lost));
        }

        assert_control_goes_on(&mut world);
        let last = &world.directory().layout.unsafe_recoveries.control;
        had_another_heir |= last.as_ref().is_some_and(|it| it.voters[0] != heir);
    }
    // A wiped heir cannot know whether it has begun the log already, so it must never do so.
    assert_eq!(had_another_heir, !matches!(fate, Some(OnDisk::Kept)));
    has_stayed
}

/// As `unsafe-recover` judges it. That must not depend on which server it asks.
fn is_a_log_stopped_by(world: &mut World, empty: ServerId) -> bool {
    let (layout, replicas) = (world.directory().layout.clone(), world.replica_reports());
    let (yes, no): (Vec<ServerId>, _) = replicas.keys().partition(|server| {
        let Ok(Answer::Status(status)) = world.answer_at(**server, Request::Status) else {
            panic!("server {server} gives no status")
        };
        status.logs.iter().any(|(log, seen)| {
            let blank = seen.as_ref().map_or(&[][..], |it| &it.replica.blank);
            let outgoing = seen.as_ref().map_or(&[][..], |it| &it.replica.outgoing);
            let voters = layout.empty_voters_that_stop(*log, &replicas, blank, outgoing);
            voters.is_some_and(|it| it.contains(&empty))
                && !seen.as_ref().is_some_and(|it| it.is_leading())
        })
    });
    assert!(
        yes.is_empty() || no.is_empty(),
        "{no:?} miss the empty disk"
    );
    no.is_empty()
}

/// Each is given the restore's checkpoint again, which has nothing that the shard has archived since.
#[test]
fn empty_disks_count_as_lost_in_a_group_that_was_restored_too() {
    let mut world = running(1, true);
    let new = world.restore_from(world.backups());
    world.start_new_group(new);
    world.run_until_whole(TIMEOUT);
    let layout = world.directory().layout.clone();
    let is_spared = |id: &ServerId| !layout.control.holders.contains(id);
    let spared = |vehicle: &usize| {
        let placement = &layout.shards[&world.shard_of(*vehicle)].placement;
        placement.target.into_iter().filter(is_spared).count()
    };
    let vehicle = (0..VEHICLES).max_by_key(spared).unwrap();
    report(&mut world, [vehicle]);
    world.run_until(TIMEOUT, |world| {
        (world.archived_of(vehicle) < 2).then(|| "its new report is not archived".into())
    });
    world.run_for(Duration::from_secs(10));
    run_until_backups_list_the_archive(&mut world);

    let shard = world.shard_of(vehicle);
    let mut lost = lose(&mut world, shard);
    lost.sort_by_key(is_spared);
    for id in lost.split_off(3) {
        world.inflict(Fault::Restart(id, OnDisk::Empty));
    }
    world.run_for(Duration::from_secs(10));
    // The heir has to wait, and meanwhile those two must elect nobody.
    world.inflict(Fault::Store(StoreFault::Down, Duration::from_secs(20)));
    world.inflict(Fault::UnsafeRecovery(lost));
    finish_commands(&mut world);
    run_until_healthy(&mut world);

    let new = read_from(&mut world, vehicle, 1);
    assert!(matches!(new, Ok(Answer::Reports(page)) if page.reports.len() == 1));
    assert_eq!(world.readable(vehicle), [0, 1]);
    assert_is_refused(&mut world, vehicle);
}
