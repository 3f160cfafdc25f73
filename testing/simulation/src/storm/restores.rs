//! A storm in which the group is twice founded anew from copies of its disks, and at last from its archive alone.
//! In half of the storms, an unsafe recovery follows.
//!
//! Each group has splits, revocations, new keys, erasures and purges of its own, among restarts, partitions and the store's faults. Its disks are
//! copied twice, cold or in the midst of all that. A restore is given either copy or both, and any of the last disks. The
//! store may have lost what it took after the first copy, and the servers may have been booted on the second.
//! Snapshots must then be noticed before anybody declares them, and no mere blackout may be taken for them.
//!
//! In some storms a restore also gets slow copies, which have the log of one moment and the rest of another.
//!
//! An [`Upheaval`] may come between a group's two copies, so that they are of different servers.

use std::time::Duration;

use directory::{Archive, ServerId};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use wire::ShardId;

use super::{ACKED_WITHIN, Kind, PURGED_WITHIN, Spell, Upheaval, WHOLE_WITHIN, erase_at_random};
use crate::{ColdCopy, Fault, OnDisk, Shape, Trace, World};

const SPELL: Duration = Duration::from_secs(20);
/// For every erasure to reach a backup.
const REST: Duration = Duration::from_secs(20);

const KINDS: &[Kind] = &[
    |spell| spell.restart(1..4, OnDisk::Kept),
    |spell| spell.restart(99..100, OnDisk::Kept),
    |spell| spell.pause(),
    |spell| spell.partition(),
    |spell| spell.compact(),
    |spell| spell.split(),
    |spell| spell.split(),
    |spell| spell.world.inflict(Fault::Rekey),
];

/// Returns how many purges were said to be done, and were held to it.
///
/// # Panics
/// If a promise is broken, or the group does not heal.
pub fn storm_of_restores(seed: u64, upheavals: [Option<Upheaval>; 2], trace: Trace) -> u64 {
    storm(seed, upheavals, false, trace)
}

/// Likewise, but before every restore the servers are booted on the second copy.
pub fn storm_of_booted_restores(seed: u64) -> u64 {
    storm(seed, [None; 2], true, Trace::default())
}

fn storm(seed: u64, upheavals: [Option<Upheaval>; 2], must_boot: bool, trace: Trace) -> u64 {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let shape = Shape {
        flush_bytes: 8 << 10,
        periods_ms: &[300, 1000],
        // The simulated store is slow with so many objects, so few seeds have tails.
        tail_after: Duration::from_secs(if seed % 16 >= 12 { 3 } else { 240 }),
        trace,
        ..Shape::calm(3, 2, 8)
    };
    let mut world = World::new(seed, shape);
    world.set_archive(Archive::new("lake".into(), [1, 4, 15][(seed % 3) as usize]));
    world.run_until_whole(WHOLE_WITHIN);
    super::light::ask_if_due(&mut world);
    world.begin_endings(seed);
    let mut kept = Vec::new();
    for upheaval in upheavals {
        let has_slow_copies = seed % 8 >= 5;
        kept = lose_and_restore(
            &mut world,
            &mut rng,
            upheaval,
            has_slow_copies,
            must_boot,
            &kept,
        );
    }
    spell_without_a_copy(&mut world, &mut rng);

    // All that it has is archived by then, so nothing may be lost.
    world.run_for(Duration::from_secs(120));
    let acked = |world: &World| Vec::from_iter((0..world.fleet.len()).map(|it| world.acked(it)));
    let before = (acked(&world), readable(&mut world));
    assert_still_has(&world, &before.1, &kept);
    world.end_some_for_good();
    let new = world.restore_from(world.backups());
    let old = format!("group-{:016x}", world.directory().group);
    world.start_new_group(new);
    start_without(&mut world, &old);
    assert_eq!((acked(&world), readable(&mut world)), before);
    if seed % 2 == 1 {
        recover_unsafely(&mut world, &mut rng);
    }
    assert!(world.check_endings() > 0, "nothing was ended");
    world.erased.purges
}

/// A request that was on its way as the old servers stopped may yet put something in their folder. Purges then wait, and
/// `status` says to delete it.
pub(super) fn start_without(world: &mut World, old_folder: &str) {
    world.delete_folder(old_folder);
    world.run_until_whole(WHOLE_WITHIN);
    for late in world.store_at("lake").list(old_folder).unwrap() {
        world.trace(format_args!("{old_folder}/{} came late", late.name));
    }
    world.delete_folder(old_folder);
}

/// Each site loses a server for good, so some logs lose three. All is archived by then, so nothing may be lost.
fn recover_unsafely(world: &mut World, rng: &mut ChaCha8Rng) {
    world.is_reporting = true;
    let rest = trouble(world, rng);
    world.run_for(rest);
    world.is_reporting = false;
    world.run_until_acked(ACKED_WITHIN);
    world.run_until_whole(WHOLE_WITHIN);
    world.run_for(Duration::from_secs(120));
    let before = readable(world);
    let lost = one_of_each_site(world, rng);
    lost.iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.inflict(Fault::UnsafeRecovery(lost.into()));
    (1..=3).for_each(|site| world.inflict(Fault::Add(directory::SiteId(site))));
    world.run_until_whole(WHOLE_WITHIN);
    assert_eq!(readable(world), before);
}

pub(super) fn readable(world: &mut World) -> Vec<Vec<u64>> {
    Vec::from_iter((0..world.fleet.len()).map(|it| world.readable(it)))
}

/// Audits begin after a session's last lost report, so this answers for those that the last restore `kept` before it.
fn assert_still_has(world: &World, readable: &[Vec<u64>], kept: &[Vec<u64>]) {
    for (vehicle, (readable, kept)) in readable.iter().zip(kept).enumerate() {
        let erased = world.promises.erasable(world.session_of(vehicle));
        let gone = (kept.iter()).find(|it| **it >= erased && readable.binary_search(it).is_err());
        assert_eq!(
            gone, None,
            "vehicle {vehicle} has since lost a report that its restore kept"
        );
    }
}

/// Returns each vehicle's reports that are left. It had those that were `kept` by the last restore.
fn lose_and_restore(
    world: &mut World,
    rng: &mut ChaCha8Rng,
    upheaval: Option<Upheaval>,
    has_slow_copies: bool,
    must_boot: bool,
    kept: &[Vec<u64>],
) -> Vec<Vec<u64>> {
    let vehicles = 0..world.fleet.len();
    let (first, archived) = spell(world, rng);
    let aftermath = upheaval.map(|it| it.befall(world, rng)).unwrap_or_default();
    let (second, _) = spell(world, rng);
    spell_without_a_copy(world, rng);
    let had = Vec::from_iter(vehicles.clone().map(|it| world.readable(it)));
    let (mut disks, mut covered) = (world.snapshots(), vec![u64::MAX; vehicles.len()]);
    assert_still_has(world, &had, kept);
    // No copy of a disk has these.
    world.end_some_for_good();
    let pairs = (first.disks.iter().zip(&second.disks)).filter(|_| upheaval.is_none());
    let pairs = pairs.chain(disks.iter().zip(&second.disks));
    let pairs = pairs.filter(|_| has_slow_copies && rng.random());
    let slow_copies = Vec::from_iter(pairs.map(|(rest, log)| rest.with_the_log_of(log)));
    let uses_the_first = rng.random_bool(0.7);
    if rng.random_bool(0.7) {
        disks.retain(|_| rng.random_bool(0.3));
        covered = first.acked;
    }
    if uses_the_first {
        disks.extend(first.disks);
    }
    if !uses_the_first || rng.random() || must_boot {
        covered = covered.max(second.acked.clone());
        if rng.random() || must_boot {
            world.boot_on_the_last_copy(false);
            world.run_until_snapshots_are_noticed();
            disks.extend(world.snapshots());
        } else {
            disks.extend(second.disks);
        }
    } else if !covered.contains(&u64::MAX) {
        let (store, group) = (world.store_at("lake"), world.directory().group);
        for (shard, object, _) in world.archived_at("lake") {
            if !archived.contains(&(shard, object.id.segment.last)) && rng.random() {
                store.delete(&object.path(group, shard)).unwrap();
            }
        }
    }
    disks.extend(aftermath.lost_disks.into_iter().chain(slow_copies));
    let old = format!("group-{:016x}", world.directory().group);
    world.restore_from_disks(&disks);
    start_without(world, &old);
    let mut all_left = Vec::new();
    for vehicle in vehicles {
        let (mut left, had) = (world.readable(vehicle), &had[vehicle]);
        all_left.push(left.clone());
        audit_after_losses(world, vehicle, &left);
        // Earlier disks may bring back what an unsafe recovery gave up, unless that has been erased since.
        let erased = world.promises.erasable(world.session_of(vehicle));
        let is_back = |it: &u64| *it >= erased && aftermath.given_up.contains(&(vehicle, *it));
        left.retain(|it| had.contains(it) || !is_back(it));
        let kept = &had[..had.partition_point(|it| *it < covered[vehicle])];
        assert!(
            left.starts_with(kept) && left.iter().all(|it| had.contains(it)),
            "vehicle {vehicle} had {had:?}, the disks have {kept:?}, and {left:?} are left"
        );
    }
    settle(world);
    all_left
}

/// From now on, audits begin after the last report that is not `left`.
pub(super) fn audit_after_losses(world: &mut World, vehicle: usize, left: &[u64]) {
    let session = world.session_of(vehicle);
    let is_lost = |it: &u64| !left.contains(it) && *it >= world.promises.erasable(session);
    if let Some(last) = (0..world.acked(vehicle)).rfind(is_lost) {
        world.operator.audit_from.insert(session, last + 1);
    }
}

pub(super) fn one_of_each_site(world: &World, rng: &mut ChaCha8Rng) -> [ServerId; 3] {
    let mut servers = world.servers();
    servers.sort_by_key(|id| world.machines[id].site);
    [0, 2, 4].map(|first| servers[first + rng.random_range(0..2)])
}

/// Returns a copy of the disks, and the last flush of each segment that the store had then.
fn spell(world: &mut World, rng: &mut ChaCha8Rng) -> (ColdCopy, Vec<(ShardId, u64)>) {
    let rest = trouble(world, rng);
    let copy = match rng.random() {
        true => world.take_snapshots_while_running(),
        false => {
            world.run_for(rest);
            world.take_cold_copy()
        }
    };
    let archived = world.archived_at("lake").into_iter();
    let archived = archived
        .map(|(shard, it, _)| (shard, it.id.segment.last))
        .collect();
    calm_down(world, rest);
    (copy, archived)
}

fn spell_without_a_copy(world: &mut World, rng: &mut ChaCha8Rng) {
    // Snapshots of a running group are sure to be noticed only once it has had a blackout.
    world.reboot_all();
    let rest = trouble(world, rng);
    calm_down(world, rest);
}

/// Returns how long the faults have left to run.
pub(super) fn trouble(world: &mut World, rng: &mut ChaCha8Rng) -> Duration {
    world.is_reporting = true;
    let ends = world.now() + SPELL;
    let mut spell = Spell::new(world, rng);
    spell.disks_to_lose = 0;
    while spell.world.now() < ends {
        erase_at_random(spell.world, spell.rng);
        spell.world.end_at_random();
        KINDS.choose(spell.rng).expect("some")(&mut spell);
        spell.trouble_the_archive();
        let gap = spell.up_to(6000);
        spell.world.run_for(gap);
    }
    spell.calm_at.saturating_sub(spell.world.now())
}

pub(super) fn calm_down(world: &mut World, rest: Duration) {
    world.run_for(rest);
    world.is_reporting = false;
    world.run_until_acked(ACKED_WITHIN);
    settle(world);
    world.run_for(REST);
}

pub(super) fn settle(world: &mut World) {
    let until = world.now() + WHOLE_WITHIN;
    while !world.has_done_all_commands() || !world.assessment().doubts.is_empty() {
        if world.now() >= until {
            let shards = world
                .status()
                .logs
                .into_iter()
                .filter_map(|(log, seen)| Some((log, seen?)));
            let shards = Vec::from_iter(
                shards.map(|(log, it)| (log, it.history.erasures, it.archive.obstacle)),
            );
            panic!("status still says {:?}: {shards:?}", world.assessment());
        }
        // By then the group has had time to do all that it can by itself.
        if world.now() + WHOLE_WITHIN / 2 >= until {
            world.delete_damaged_objects_as_told();
        }
        world.run_for(Duration::from_secs(1));
    }
    world.run_until_whole(WHOLE_WITHIN);
    world.audit_queries();
    world.check_endings();
    world.run_until_purged_everywhere(PURGED_WITHIN);
}
