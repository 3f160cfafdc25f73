//! A storm in which the group twice goes back to a cold copy, and is at last founded anew from its archive.
//!
//! Each history that is lost has splits, erasures and purges of its own, among restarts, partitions and the store's
//! faults. No disk is lost and no server is added, since a cold copy is of the servers that there were. In one storm
//! of four, a server is then booted on a copy of its lost disk, and after that on its cold copy.
//! Snapshots must be noticed before anybody declares them, and no mere blackout may be taken for them.

use std::time::Duration;

use directory::Archive;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{ACKED_WITHIN, Kind, PURGED_WITHIN, Spell, WHOLE_WITHIN, erase_at_random};
use crate::{Fault, OnDisk, Shape, World};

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
pub fn storm_of_restores(seed: u64) -> u64 {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let shape = Shape {
        flush_bytes: 8 << 10,
        periods_ms: &[300, 1000],
        ..Shape::calm(3, 2, 8)
    };
    let mut world = World::new(seed, shape);
    world.set_archive(Archive::new("lake".into(), [1, 4, 15][(seed % 3) as usize]));
    world.run_until_whole(WHOLE_WITHIN);
    for history in [77, 78] {
        spell(&mut world, &mut rng);
        let copy = world.take_cold_copy();
        world.run_until_whole(WHOLE_WITHIN);
        spell(&mut world, &mut rng);
        let late = world.servers()[seed as usize % 6];
        let lost = seed.is_multiple_of(4).then(|| world.copy_disk_of(late));
        let file_by_file = rng.random();
        world.return_to(&copy, file_by_file);
        if !file_by_file {
            world.run_until_snapshots_are_noticed();
        }
        world.restore_in_place(history);
        if let Some(lost) = lost {
            world.boot_on(late, &lost, &[]);
            world.run_for(Duration::from_secs(10));
            assert_eq!(world.time_of(late), None, "a lost history's disk is in");
            world.inflict(Fault::Restart(late, OnDisk::Backup));
            world.copy_files_of(late);
        }
        settle(&mut world);
    }
    spell(&mut world, &mut rng);

    // All that it has is archived by then, so nothing may be lost.
    world.run_for(Duration::from_secs(120));
    let acked = |world: &World| Vec::from_iter((0..world.fleet.len()).map(|it| world.acked(it)));
    let readable =
        |world: &mut World| Vec::from_iter((0..world.fleet.len()).map(|it| world.readable(it)));
    let before = (acked(&world), readable(&mut world));
    let new = world.restore_from(world.backups());
    world.start_new_group(new);
    world.run_until_whole(WHOLE_WITHIN);
    assert_eq!((acked(&world), readable(&mut world)), before);
    world.erased.purges
}

fn spell(world: &mut World, rng: &mut ChaCha8Rng) {
    world.is_reporting = true;
    let ends = world.now() + SPELL;
    let mut spell = Spell::new(world, rng);
    spell.disks_to_lose = 0;
    while spell.world.now() < ends {
        erase_at_random(spell.world, spell.rng);
        KINDS.choose(spell.rng).expect("some")(&mut spell);
        spell.trouble_the_archive();
        let gap = spell.up_to(6000);
        spell.world.run_for(gap);
    }
    let rest = spell.calm_at.saturating_sub(spell.world.now());
    world.run_for(rest);
    world.is_reporting = false;
    world.run_until_acked(ACKED_WITHIN);
    settle(world);
    world.run_for(REST);
}

fn settle(world: &mut World) {
    let until = world.now() + WHOLE_WITHIN;
    while !world.has_done_all_commands() || !world.verdict().doubts.is_empty() {
        if world.now() >= until {
            let shards = world
                .status()
                .logs
                .into_iter()
                .filter_map(|(log, seen)| Some((log, seen?)));
            let shards = Vec::from_iter(
                shards.map(|(log, it)| (log, it.history.erasures, it.archive.obstacle)),
            );
            panic!("status still says {:?}: {shards:?}", world.verdict());
        }
        // By then the group has had time to do all that it can by itself.
        if world.now() + WHOLE_WITHIN / 2 >= until {
            world.delete_damaged_objects_as_told();
        }
        world.run_for(Duration::from_secs(1));
    }
    world.run_until_whole(WHOLE_WITHIN);
    world.audit_queries();
    world.run_until_purged_everywhere(PURGED_WITHIN);
}
