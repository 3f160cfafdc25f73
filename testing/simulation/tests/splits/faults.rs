//! Each party to a split fails, in each way, at each step.

use super::*;

/// After `Closed`, the import and the redirect take a few round trips.
const MOMENTS: [(SplitStep, u64); 7] = [
    (SplitStep::Listed, 0),
    (SplitStep::Bootstrapped, 0),
    (SplitStep::Bootstrapped, 300),
    (SplitStep::Ready, 0),
    (SplitStep::Closed, 0),
    (SplitStep::Closed, 15),
    (SplitStep::Closed, 40),
];

/// Runs a split for each moment, in which `fault` befalls the leader of one of the first `parties`.
fn at_each_moment(parties: usize, fault: impl Fn(&mut World, ServerId)) {
    for (seed, (step, later_ms)) in (0..).zip(MOMENTS) {
        for party in 0..parties {
            println!("{later_ms} ms after {step:?}, party {party}");
            let mut world = reporting(seed, shape(6, 1));
            let parent = busiest(&world);
            split_until(&mut world, parent, step);
            world.run_for(Duration::from_millis(later_ms));
            let child = world.children_of(parent).unwrap()[seed as usize % 2];
            let log = [LogId::Shard(parent), LogId::Shard(child), LogId::Control][party];
            let leader = world.leader_of(log).unwrap();
            fault(&mut world, leader);
            world.run_for(seconds(5));
            assert_heals(&mut world);
            assert_eq!(world.step_of(parent), Some(SplitStep::Done));
        }
    }
}

#[test]
fn any_leader_may_crash_at_any_step() {
    at_each_moment(3, |world, id| {
        world.inflict(Fault::Kill(id));
        world.inflict_after(seconds(2), Fault::Restart(id, OnDisk::Kept));
    });
}

#[test]
fn any_leader_may_lose_its_disk_at_any_step() {
    at_each_moment(3, |world, id| {
        world.inflict(Fault::CutPower(id));
        world.inflict_after(seconds(1), Fault::Restart(id, OnDisk::Empty));
    });
}

#[test]
fn any_leader_may_be_paused_at_any_step() {
    at_each_moment(3, |world, id| {
        world.inflict(Fault::Pause(id));
        world.inflict_after(seconds(3), Fault::Resume(id));
    });
}

#[test]
fn any_leader_may_be_cut_off_at_any_step() {
    at_each_moment(3, |world, id| cut_off(world, &[id], seconds(4)));
}

#[test]
fn any_leader_may_be_lost_for_good_at_any_step() {
    at_each_moment(3, |world, id| {
        world.inflict(Fault::CutPower(id));
        world.inflict(Fault::Remove(id));
    });
}

#[test]
fn every_server_may_lose_power_at_any_step() {
    at_each_moment(1, |world, _| black_out(world, seconds(3)));
}
