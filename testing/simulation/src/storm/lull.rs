//! One quiet fault, left alone for long enough that `status` has no excuse for missing it.
//!
//! In a spell, faults come so fast that an assessment is seldom older than the last, and some loud one hides the rest.

use std::time::Duration;

use directory::DiskSpace;
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::{Calls, Damage, DiskFault, Effect, Fault, OnDisk, StoreFault, World};

/// The oldest evidence in a storm, and the time that a group has to be as good as its word.
const LASTS: Duration = Duration::from_secs(25);

/// The group must be whole. The fault is over when this returns.
pub(super) fn run(world: &mut World, rng: &mut ChaCha8Rng) {
    let servers = world.servers();
    let two = Vec::from_iter(servers.choose_multiple(rng, 2).copied());
    let mut cures = Vec::new();
    match rng.random_range(0..5) {
        _ if !world.archive_urls.is_empty() && rng.random_bool(0.7) => {
            let faults = [
                StoreFault::Down,
                StoreFault::Denies(two[0]),
                StoreFault::Unshared(two[0]),
            ];
            // Or they would answer from their caches.
            servers
                .into_iter()
                .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
            world.inflict(Fault::Store(*faults.choose(rng).expect("some"), LASTS));
        }
        0 => {
            for id in servers {
                let space = DiskSpace {
                    total_bytes: 1 << 30,
                    free_bytes: 150 << 20,
                };
                world.inflict(Fault::ResizeDisk(id, Some(space)));
                cures.push(Fault::ResizeDisk(id, None));
            }
        }
        1 => {
            let (from, to, one_way, stalls) =
                (vec![two[0]], vec![two[1]], rng.random(), rng.random());
            world.inflict(Fault::Partition {
                from,
                to,
                lasts: LASTS,
                one_way,
                stalls,
            });
        }
        2 => {
            for id in servers.iter().choose_multiple(rng, 5) {
                world.inflict(Fault::FailDisk(
                    *id,
                    DiskFault::of(Calls::Syncs, "shards/", Effect::Hang),
                ));
                cures.push(Fault::MendDisk(*id));
            }
        }
        kind => {
            let is_deleted = kind == 3;
            for id in two {
                for (path, len) in world
                    .files_on(id)
                    .into_iter()
                    .filter(|(path, _)| path.contains(".par"))
                {
                    // Not in the header, which a start would read.
                    let damage = if is_deleted {
                        Damage::Delete
                    } else {
                        Damage::Flip {
                            offset: len / 2,
                            bit: 0,
                        }
                    };
                    world.inflict(Fault::DamageFile(id, path, damage));
                }
                if !is_deleted {
                    world.inflict(Fault::Restart(id, OnDisk::Kept));
                }
            }
        }
    }
    world.run_for(LASTS);
    cures.into_iter().for_each(|cure| world.inflict(cure));
}
