//! A split meets the two events that rewrite what was committed: an unsafe recovery, and the cure for a theft.

use directory::{Directory, Redundancy, SiteId};
use server::Request;

use super::*;

fn lose(world: &mut World, lost: &[ServerId]) {
    lost.iter()
        .for_each(|&id| world.inflict(Fault::CutPower(id)));
    world.run_for(seconds(3));
    world.inflict(Fault::UnsafeRecovery(lost.into()));
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
}

/// Five servers hold every log, so the parent, both children and the control group each lose three. The other two
/// have heard nothing since that step, and the three may have finished the split by themselves.
#[test]
fn three_of_five_servers_may_be_lost_at_any_step_with_all_that_they_did_since() {
    for (seed, step) in (0..).zip(SplitStep::ALL) {
        for first_lost in [1, 3] {
            println!("{step:?}, from server {first_lost}");
            let mut world = reporting(seed, shape(5, 1));
            // Coded history does not survive the loss of three disks.
            world.command(Request::SetRedundancy(Redundancy::FiveCopies));
            // Whatever the three acknowledged alone would be gone, and the audit would say so.
            world.is_reporting = false;
            world.run_until_acked(TIMEOUT);
            world.run_for(seconds(5));
            world.run_until_whole(TIMEOUT);
            let (parent, lost) = (
                busiest(&world),
                [0, 1, 2].map(|nth| ServerId(first_lost + nth)),
            );
            split_until(&mut world, parent, step);
            cut_off(&mut world, &lost, seconds(6));
            world.run_for(seconds(5));
            lose(&mut world, &lost);
            world.is_reporting = true;
            assert_heals(&mut world);
            assert_eq!(world.step_of(parent), Some(SplitStep::Done));
        }
    }
}

const THIEF: ServerId = ServerId(10);

fn steal(world: &mut World, lie: impl FnOnce(&mut Directory)) {
    world.steal(THIEF, |directory| {
        directory.version += 1000;
        lie(directory);
    });
    world.run_for(seconds(15));
    assert!(world.directory().version > 1000, "it did not spread");
    world.inflict(Fault::Kill(THIEF));
}

#[test]
fn recover_finds_every_child_that_a_thief_has_unlisted_even_after_restarts() {
    let mut world = reporting(1, shape(5, 2));
    let unsplit = world.directory().layout.clone();
    for _ in 0..2 {
        let parent = world.shard_of(0);
        split_until(&mut world, parent, SplitStep::Done);
        world.run_for(seconds(2));
    }
    let (leaf, last_serials) = (
        world.shard_of(0),
        world.directory().layout.last_serials.clone(),
    );
    // With the control group silenced, no parent can have its children listed again.
    steal(&mut world, |directory| {
        directory.layout = directory::Layout {
            last_serials,
            ..unsplit
        };
        directory.layout.control.settled_at.generation = u32::MAX;
    });
    assert_ne!(world.shard_of(0), leaf);
    black_out(&mut world, seconds(1));
    world.run_for(seconds(15));

    world.recover();
    assert_heals(&mut world);
    assert_eq!(world.shard_of(0), leaf);
}

#[test]
fn recover_replaces_children_that_a_thief_made_up() {
    let mut world = reporting(2, shape(5, 2));
    // A reader that had been given a false child's cursor would be told to start again.
    world.is_reading = false;
    let parent = world.shard_of(0);
    steal(&mut world, |directory| {
        let layout = &mut directory.layout;
        let voters = layout.shards[&parent].placement.target;
        layout.begin_split(parent, [voters; 2], 0).unwrap();
        let children = layout.shards[&parent].children.unwrap();
        children
            .into_iter()
            .for_each(|child| layout.make_ready(child, 666));
        layout.note_open(children[0]);
    });
    let (false_child, acked) = (world.shard_of(0), world.acked(0));
    world.run_for(seconds(5));
    assert_eq!(world.acked(0), acked, "the parent did not close");

    world.recover();
    assert_heals(&mut world);
    assert!(world.shard_of(0) > false_child);
}

#[test]
fn recover_may_come_at_any_step() {
    for (seed, step) in (0..).zip(SplitStep::ALL) {
        println!("{step:?}");
        let mut world = reporting(seed, shape(5, 2));
        let shard = busiest(&world);
        split_until(&mut world, shard, step);
        world.forget_commands();
        world.recover();
        assert_heals(&mut world);
        world.command(Request::Split { shard });
        assert_heals(&mut world);
    }
}
