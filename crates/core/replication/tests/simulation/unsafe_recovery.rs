//! Three servers are lost for good in the thick of other faults, and the operator accepts the loss.
//!
//! Entries may go, but none that a replica which is left has applied. The group may wait for more from
//! the operator, as when a learner has more than any voter, but should seldom have to.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::SliceRandom;

use crate::checker::Seen;
use crate::world::{SERVERS, World, ms, secs};

const LOST: usize = 3;

#[test]
fn the_replicas_left_after_an_unsafe_recovery_never_differ() {
    judge(crate::run_seeds(|seed, trace| {
        let mut world = World::new(seed);
        world.trace = trace;
        world.expect_recovery(secs(2));
        run(world)
    }));
}

#[test]
fn nor_do_they_if_the_faults_begin_before_the_group_has() {
    judge(crate::run_seeds(|seed, trace| {
        let mut world = World::new(seed);
        world.trace = trace;
        run(world)
    }));
}

fn judge(seen: Seen) {
    let count = |what| seen.get(what).copied().unwrap_or(0);
    if crate::is_replay() {
        return;
    }
    assert!(
        count("loss") > 0,
        "no run lost anything, so they prove nothing"
    );
    assert!(count("recovery") > 10 * count("wait"), "{seen:?}");
}

fn run(mut world: World) -> Seen {
    let span = ms(world.rng.random_range(2_000..30_000));
    world.run_with_faults(span);

    // Any that are lost already count among the three.
    let mut voters = world.target();
    voters.shuffle(&mut world.rng);
    let is_lost = |id: &_| world.servers[id].is_condemned || world.servers[id].has_forgotten;
    let mut lost: BTreeSet<_> = SERVERS.into_iter().filter(is_lost).collect();
    for voter in voters {
        lost.extend((lost.len() < LOST).then_some(voter));
    }
    let left = Vec::from_iter(SERVERS.into_iter().filter(|id| !lost.contains(id)));
    let Ok(target) = left.try_into() else {
        return Seen::new();
    };
    lost.iter().for_each(|&id| world.kill_for_good(id));
    world.end_faults();
    world.set_target(target);
    // Until the last of what the lost servers sent has arrived.
    world.run_for(secs(8));

    let had_begun = world.checker.applied > 0;
    let applied = target
        .iter()
        .map(|&id| world.process(id).replica.applied())
        .max()
        .unwrap();
    if applied < world.checker.applied {
        world.checker.saw("loss");
    }
    // A read that is under way must still see all that is not lost.
    for id in target {
        world
            .process(id)
            .reads
            .iter_mut()
            .for_each(|(_, must_see)| *must_see = applied.min(*must_see));
    }
    let proposals_made = world.proposals_made;
    world
        .checker
        .on_unsafe_recovery(applied, &lost, proposals_made);
    (world.removed, world.abandoned) = (lost.clone(), lost);
    world.log(format_args!(
        "ABANDON {:?}, with {applied} applied",
        world.abandoned
    ));
    world.run_for(secs(30));
    world
        .checker
        .saw(match world.has_recovered_since(proposals_made) {
            true => "recovery",
            false if had_begun => "wait",
            // Founding takes all five, and a group that has committed nothing has nothing to go on from.
            false => "never begun",
        });
    world.checker.seen
}
