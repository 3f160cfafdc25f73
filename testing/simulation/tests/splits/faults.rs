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

#[test]
fn a_piece_that_is_set_aside_while_its_server_has_forgotten_the_shard_is_rebuilt() {
    let mut world = reporting(1, shape(5, 2));
    // A replica of the control group would have the directory in its log.
    let control = world.holders(LogId::Control);
    let is_apart = |it: &_| {
        world
            .holders(LogId::Shard(*it))
            .iter()
            .any(|id| !control.contains(id))
    };
    let mut roots = (0..super::VEHICLES).map(|vehicle| world.shard_of(vehicle));
    let parent = roots.find(is_apart).unwrap();
    world.split(parent);
    world.run_for(seconds(30));
    world.is_reporting = false;
    world.run_until_whole(TIMEOUT);
    world.run_for(seconds(15));
    let children = world.directory().layout.shard_ids();
    let children = Vec::from_iter(children.filter(|it| it.serial() > 0));
    let others = world
        .servers()
        .into_iter()
        .filter(|id| !control.contains(id));
    let files = others.flat_map(|id| world.files_on(id).into_iter().map(move |file| (id, file)));
    let is_of_a_child = |path: &str| {
        children
            .iter()
            .any(|it| path.starts_with(&format!("shards/{it}/0")))
    };
    let pieces = files.filter(|(_, (path, _))| is_of_a_child(path));
    let (victim, (piece, bytes)) = pieces.max_by_key(|(_, (_, bytes))| *bytes).unwrap();

    // It starts from the founding directory, and scrubs all that it has before it can hear of a later one.
    world.inflict(Fault::Kill(victim));
    for (path, offset) in [("directory", 100), ("scrubbed", 20), (&piece, bytes / 2)] {
        let damage = wrenfield_simulation::Damage::Flip { offset, bit: 0 };
        world.inflict(Fault::DamageFile(victim, path.into(), damage));
    }
    cut_off(&mut world, &[victim], seconds(10));
    world.inflict(Fault::Restart(victim, OnDisk::Kept));
    let is_there = |world: &World| {
        world
            .files_on(victim)
            .iter()
            .any(|(path, _)| *path == piece)
    };
    world.run_for(seconds(9));
    assert!(!is_there(&world));

    world.run_for(seconds(20));
    assert!(is_there(&world));
}
