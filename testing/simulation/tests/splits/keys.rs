//! What a parent knew of keys holds in its children. The world objects to an ack under a key that has ended.

use std::collections::BTreeSet;

use super::*;

/// Every datagram of the last while reaches every server again.
fn replay(world: &mut World) {
    for back in (0..2000).step_by(20) {
        world.inflict(Fault::Spray(back));
    }
    world.run_for(seconds(1));
}

#[test]
fn a_rekey_at_any_step_ends_the_old_keys_in_both_children() {
    for (seed, step) in (0..).zip(SplitStep::ALL) {
        for rekey in [Fault::Rekey, Fault::FreshRekey] {
            let mut world = reporting(seed, shape(5, 1));
            let parent = busiest(&world);
            split_until(&mut world, parent, step);
            world.inflict(rekey);
            world.run_until_whole(TIMEOUT);
            world.is_reporting = false;
            world.run_for(seconds(11));
            replay(&mut world);
            world.is_reporting = true;
            assert_heals(&mut world);
        }
    }
}

#[test]
fn a_vehicle_that_is_revoked_at_any_step_saves_nothing_more() {
    for (seed, step) in (0..).zip(SplitStep::ALL) {
        let mut world = reporting(seed, shape(5, 1));
        let parent = world.shard_of(0);
        split_until(&mut world, parent, step);
        world.inflict(Fault::Revoke(0));
        world.run_until_whole(TIMEOUT);
        let acked = world.acked(0);
        world.inflict(Fault::Reboot(0));
        world.run_for(seconds(12));
        assert_eq!(world.acked(0), acked);
    }
}

#[test]
fn a_blackout_between_close_and_open_ends_the_keys_from_before_it() {
    let mut world = reporting(1, shape(5, 1));
    let parent = busiest(&world);
    for _ in 0..3 {
        world.inflict(Fault::Rekey);
        world.run_until_whole(TIMEOUT);
    }
    let step = |world: &World| {
        let epochs = world
            .servers()
            .into_iter()
            .flat_map(|id| world.epochs_offered_by(id));
        BTreeSet::from_iter(epochs.map(|epoch| epoch.step))
    };
    let before = *step(&world).last().unwrap();
    split_until(&mut world, parent, SplitStep::Closed);
    black_out(&mut world, seconds(20));
    world.run_for(seconds(20));
    assert_heals(&mut world);
    assert_eq!(step(&world), [before + 1].into());
}

/// Each restart takes a new range.
#[test]
fn roots_that_have_all_closed_go_on_granting_nonces() {
    let mut world = reporting(1, shape(5, 1));
    for root in Vec::from_iter(world.directory().layout.roots()) {
        world.split(root);
    }
    assert_heals(&mut world);
    black_out(&mut world, seconds(1));
    world.run_for(seconds(2));
    assert_heals(&mut world);
}
