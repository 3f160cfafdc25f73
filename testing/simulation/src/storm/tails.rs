//! A storm in which every server is lost under load, twice, and the group goes on from its store alone.
//!
//! Most reports are in tails then. The restore must have every report that `status` said the store had, even in the midst
//! of faults. Once those have passed, the store may lack only a few times the age at which tails are sent.

use std::time::Duration;

use directory::{Archive, LogId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    ACKED_WITHIN, Spell, WHOLE_WITHIN,
    restores::{audit_after_losses, calm_down, readable, settle, start_without, trouble},
};
use crate::{Fault, OnDisk, Shape, Trace, World};

const TAIL_AFTER: Duration = Duration::from_secs(4);
/// A round and its backup make some thirty requests, and one in ten takes the simulated store up to 3 s.
const LACKS_AT_MOST: Duration = Duration::from_secs(30);
/// With an archive age of a day, a leader that has seen the wrong store looks for its objects again only this much later.
const RECHECKED_WITHIN: Duration = Duration::from_secs(300);
const STEP: Duration = Duration::from_millis(250);

/// Returns how many purges were said to be done, and were held to it.
///
/// # Panics
/// If a promise is broken, or the group does not heal.
pub fn storm_of_tails(seed: u64, trace: Trace) -> u64 {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let shape = Shape {
        flush_bytes: [8 << 10, 64 << 10, 32 << 20][(seed % 3) as usize],
        periods_ms: &[300, 1000],
        tail_after: TAIL_AFTER,
        sessions_backed_up_apart: 2,
        trace,
        ..Shape::calm(3, 2, 8)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(WHOLE_WITHIN);
    if seed % 5 == 4 {
        // Its first tails are then made from segments.
        world.is_reporting = true;
        world.run_for(Duration::from_secs(20));
    }
    let after_s = [86_400, 30][(seed / 3 % 2) as usize];
    world.set_archive(Archive::new("lake".into(), after_s));
    world.begin_endings(seed);
    spell(&mut world, &mut rng);
    for is_amid_faults in [seed % 2 == 1, seed.is_multiple_of(2)] {
        lose_every_server(&mut world, &mut rng, is_amid_faults);
        spell(&mut world, &mut rng);
    }
    world.erased.purges
}

fn spell(world: &mut World, rng: &mut ChaCha8Rng) {
    let rest = trouble(world, rng);
    world.run_for(rest);
    world.is_reporting = false;
    let until = world.now() + RECHECKED_WITHIN;
    let misses_objects = |world: &mut World| {
        let mut logs = world.status().logs.into_iter().filter_map(|it| it.1);
        logs.any(|it| !it.archive.damaged.is_empty())
    };
    world.run_until_acked(ACKED_WITHIN);
    while world.now() < until && misses_objects(world) {
        world.run_for(Duration::from_secs(10));
    }
    calm_down(world, Duration::ZERO);
}

fn lose_every_server(world: &mut World, rng: &mut ChaCha8Rng, is_amid_faults: bool) {
    let had = readable(world);
    let acked = |world: &World| Vec::from_iter((0..world.fleet.len()).map(|it| world.acked(it)));
    let mut record = vec![(world.now(), acked(world))];
    let mut run_for = |world: &mut World, span: Duration| {
        for _ in 0..span.div_duration_f64(STEP) as u32 {
            world.run_for(STEP);
            record.push((world.now(), acked(world)));
        }
    };
    world.is_reporting = true;
    let mut spell = Spell::new(world, rng);
    spell.disks_to_lose = 0;
    for _ in 0..6 {
        match spell.rng.random_range(0..4) {
            0 => spell.restart(1..3, OnDisk::Kept),
            1 => spell.partition(),
            2 => spell.split(),
            _ => spell.compact(),
        }
        spell.trouble_the_archive();
        let gap = spell.up_to(6000);
        run_for(spell.world, gap);
    }
    let calm_at = spell.calm_at;
    if !is_amid_faults {
        run_for(
            world,
            calm_at.saturating_sub(world.now()) + 2 * LACKS_AT_MOST,
        );
    }

    let (asked_at, mut lack) = (world.now(), Some(Duration::ZERO));
    world.operator.status = None;
    world.ask_status();
    world.run_for(Duration::from_secs(2));
    match world.operator.status.take() {
        Some(status) => {
            for (_, seen) in status.logs.iter().filter(|it| it.0 != LogId::Control) {
                let its = seen.as_ref().and_then(|it| it.archive.lacks_s);
                // It is given in whole seconds.
                lack = (lack.zip(its)).map(|(most, it)| most.max(Duration::from_secs(it + 1)));
            }
        }
        None => lack = None,
    }
    assert!(
        is_amid_faults || lack.is_some_and(|it| it <= LACKS_AT_MOST) && !world.tails().is_empty(),
        "long after the last fault, the store lacks {lack:?}"
    );
    let safe_at = lack.map(|it| asked_at.saturating_sub(it));
    let safe = record.iter().rfind(|it| Some(it.0) <= safe_at);
    world.trace(format_args!(
        "every server is lost, and the store has {safe:?}"
    ));
    // A restore stops if the store garbles or holds up its own copies, and is run again once that has passed.
    let faults = std::mem::take(&mut world.stores.state().faults);
    let new = world.restore_from(world.backups());
    world.stores.state().faults = faults;

    // The checks need empty outboxes, so the old group runs on until they are. None of that is restored.
    world.is_reporting = false;
    world.run_for(calm_at.saturating_sub(world.now()));
    world.run_until_acked(ACKED_WITHIN);
    world.run_until_whole(WHOLE_WITHIN);
    let old = format!("group-{:016x}", world.directory().group);
    world.start_new_group(new);
    // The old servers' last requests take up to 3 s, and must not refill their folder once it is deleted.
    world.run_for(Duration::from_secs(4));
    start_without(world, &old);
    for (vehicle, had) in had.iter().enumerate() {
        let left = world.readable(vehicle);
        audit_after_losses(world, vehicle, &left);
        let Some((_, safe)) = safe else { continue };
        let mut owed = had
            .iter()
            .copied()
            .chain(record[0].1[vehicle]..safe[vehicle]);
        let lost = owed.find(|it| left.binary_search(it).is_err());
        assert_eq!(
            lost, None,
            "vehicle {vehicle} has lost a report that the store was said to have"
        );
    }
    settle(world);
    world.inflict(Fault::Rekey);
}
