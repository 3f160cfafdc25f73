//! Real replicas on a simulated network, disks and clock.
//!
//! `REPLICATION_SEEDS=10000` runs more seeds, and `REPLICATION_SEED=n` replays one with a trace.

mod checker;
mod disk;
mod faults;
mod network;
mod scenarios;
mod server;
mod unsafe_recovery;
mod world;

use std::panic::catch_unwind;
use std::thread;

use world::{World, secs};

const DEFAULT_SEEDS: u64 = 400;

#[test]
fn random_overlapping_faults_never_break_a_promise() {
    let seen = run_seeds(run);
    for what in [
        "commit",
        "read",
        "election",
        "install",
        "old disk",
        "empty disk",
        "stale proof",
        "removal",
        "retirement",
    ] {
        assert!(
            seen.contains_key(what) || is_replay(),
            "no run saw any {what}, so they prove nothing about it"
        );
    }
    assert!(
        seen.get("lost bootstrap")
            .is_none_or(|lost| lost * 100 < seen["election"]),
        "{seen:?}"
    );
}

#[test]
fn nor_do_they_when_replaced_processes_wake() {
    let seen = run_seeds(|seed, trace| {
        let mut world = World::new(seed);
        (world.trace, world.machines_freeze) = (trace, true);
        run_in(world)
    });
    assert!(seen.contains_key("replaced process") || is_replay());
}

#[test]
fn nor_do_they_when_voters_return_from_being_away() {
    let seen = run_seeds(|seed, trace| {
        let mut world = World::new(seed);
        (world.trace, world.ambushes_returns) = (trace, true);
        run_in(world)
    });
    assert!(seen.contains_key("commit after an ambush") || is_replay());
}

#[test]
fn nor_do_they_when_voters_with_full_disks_are_witnesses() {
    let seen = run_seeds(|seed, trace| {
        let mut world = World::new(seed);
        (world.trace, world.disks_fill_until) = (trace, secs(40));
        (world.machines_freeze, world.ambushes_returns) = (seed % 4 == 1, seed % 4 == 2);
        run_in(world)
    });
    assert!(seen.contains_key("witness") || is_replay());
}

#[test]
fn nor_do_they_when_witnesses_make_pledges() {
    let seen = run_seeds(|seed, trace| {
        let mut world = World::new(seed);
        (
            world.trace,
            world.disks_fill_until,
            world.full_disks_take_nothing,
        ) = (trace, secs(40), true);
        (world.machines_freeze, world.ambushes_returns) = (seed % 4 == 1, seed % 4 == 2);
        run_in(world)
    });
    assert!(seen.contains_key("no room for entries") || is_replay());
}

#[test]
fn a_seed_replays_its_run() {
    assert_eq!(run(1, false), run(1, false));
}

/// Returns the sum of what the runs saw, unless one fails.
fn run_seeds(run: fn(u64, bool) -> checker::Seen) -> checker::Seen {
    if let Some(seed) = setting("REPLICATION_SEED") {
        return run(seed, true);
    }
    let seeds = setting("REPLICATION_SEEDS").unwrap_or(DEFAULT_SEEDS);
    let threads = thread::available_parallelism()
        .map_or(1, usize::from)
        .min(8);
    let share = |first| {
        (first..seeds)
            .step_by(threads)
            .map(move |seed| (seed, catch_unwind(|| run(seed, false))))
    };
    let outcomes: Vec<_> = thread::scope(|scope| {
        let workers: Vec<_> = (0..threads as u64)
            .map(|n| scope.spawn(move || Vec::from_iter(share(n))))
            .collect();
        workers
            .into_iter()
            .flat_map(|worker| worker.join().unwrap())
            .collect()
    });

    let mut failed = Vec::new();
    let mut seen = checker::Seen::new();
    for (seed, outcome) in outcomes {
        match outcome {
            Ok(run) => run
                .into_iter()
                .for_each(|(what, count)| *seen.entry(what).or_default() += count),
            Err(_) => failed.push(seed),
        }
    }
    println!("{seeds} seeds saw {seen:#?}");
    failed.sort_unstable();
    assert!(
        failed.is_empty(),
        "{} of {seeds} seeds failed; replay with REPLICATION_SEED: {failed:?}",
        failed.len()
    );
    seen
}

fn run(seed: u64, trace: bool) -> checker::Seen {
    let mut world = World::new(seed);
    world.trace = trace;
    run_in(world)
}

fn run_in(mut world: World) -> checker::Seen {
    world.run_with_faults(secs(40));
    world.end_faults();
    if world.has_lost_its_bootstrap() {
        world.checker.saw("lost bootstrap");
    } else {
        world.expect_recovery(secs(20));
    }
    world.checker.seen
}

/// One run need not see everything.
fn is_replay() -> bool {
    setting("REPLICATION_SEED").is_some()
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| {
        value
            .parse()
            .unwrap_or_else(|_| panic!("{name} must be a number"))
    })
}
