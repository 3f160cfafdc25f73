//! Real replicas on a simulated network, disks and clock.
//!
//! `REPLICATION_SEEDS=10000` runs more seeds, and `REPLICATION_SEED=n` replays one with a trace.

mod checker;
mod disk;
mod faults;
mod network;
mod scenarios;
mod server;
mod world;

use std::panic::catch_unwind;
use std::thread;

use world::{World, secs};

const DEFAULT_SEEDS: u64 = 400;

#[test]
fn random_overlapping_faults_never_break_a_promise() {
    if let Some(seed) = setting("REPLICATION_SEED") {
        run(seed, true);
        return;
    }
    let seeds = setting("REPLICATION_SEEDS").unwrap_or(DEFAULT_SEEDS);
    let threads = thread::available_parallelism().map_or(1, usize::from).min(8);
    let share = |first| (first..seeds).step_by(threads).map(|seed| (seed, catch_unwind(|| run(seed, false))));
    let outcomes: Vec<_> = thread::scope(|scope| {
        let workers: Vec<_> =
            (0..threads as u64).map(|n| scope.spawn(move || Vec::from_iter(share(n)))).collect();
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });

    let mut failed = Vec::new();
    let mut seen = checker::Seen::new();
    for (seed, outcome) in outcomes {
        match outcome {
            Ok(run) => run.into_iter().for_each(|(what, count)| *seen.entry(what).or_default() += count),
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
    for what in ["commit", "read", "election", "install", "old disk", "empty disk", "removal", "retirement"] {
        assert!(seen.contains_key(what), "no run saw any {what}, so they prove nothing about it");
    }
}

#[test]
fn a_seed_replays_its_run() {
    assert_eq!(run(1, false), run(1, false));
}

fn run(seed: u64, trace: bool) -> checker::Seen {
    let mut world = World::new(seed);
    world.trace = trace;
    world.run_with_faults(secs(40));
    world.end_faults();
    world.expect_recovery(secs(20));
    world.checker.seen
}

fn setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|value| value.parse().unwrap_or_else(|_| panic!("{name} must be a number")))
}
