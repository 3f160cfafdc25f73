//! A shard splits while its vehicles report. The world holds every ack and every answer to the promises meanwhile.

mod faults;
mod keys;
mod reads;
mod recoveries;
mod status;

use std::time::Duration;

use directory::{LogId, Phase, ServerId};
use server::Request;
use wire::ShardId;
use wrenfield_simulation::{Fault, OnDisk, Shape, SplitStep, World};

const TIMEOUT: Duration = Duration::from_secs(90);
const VEHICLES: usize = 24;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Small flushes also make small pages, so that an import takes several.
fn shape(sites: usize, servers_a_site: u16) -> Shape {
    Shape {
        periods_ms: &[200, 500],
        flush_bytes: 8 << 10,
        ..Shape::calm(sites, servers_a_site, VEHICLES)
    }
}

fn reporting(seed: u64, shape: Shape) -> World {
    start_reporting(World::new(seed, shape))
}

fn start_reporting(mut world: World) -> World {
    world.run_until_whole(TIMEOUT);
    world.is_reporting = true;
    world.run_for(seconds(2));
    world
}

/// The root that has most vehicles.
fn busiest(world: &World) -> ShardId {
    let shards = Vec::from_iter((0..VEHICLES).map(|vehicle| world.shard_of(vehicle)));
    let count = |shard: &&ShardId| shards.iter().filter(|it| it == shard).count();
    *shards.iter().max_by_key(count).unwrap()
}

/// Begins to split `parent`, and stops at `step`.
fn split_until(world: &mut World, parent: ShardId, step: SplitStep) {
    world.split(parent);
    assert!(world.run_until_step(parent, step, TIMEOUT), "{step:?}");
}

fn cut_off(world: &mut World, from: &[ServerId], lasts: Duration) {
    let to = world.servers().into_iter().filter(|id| !from.contains(id));
    world.inflict(Fault::Partition {
        from: from.into(),
        to: to.collect(),
        lasts,
        one_way: false,
        stalls: false,
    });
    world.inflict_after(lasts, Fault::Heal);
}

/// The planner places children by the load, so `set_up` is tried on other seeds until it has the layout that it needs.
fn first_fit<T>(seed: u64, set_up: impl FnMut(u64) -> Option<T>) -> T {
    let mut seeds = (seed..).step_by(100).take(50);
    seeds.find_map(set_up).expect("no seed gives that layout")
}

fn children_with_vehicles(world: &World, parent: ShardId) -> impl Iterator<Item = ShardId> {
    let has_a_vehicle = |child: &ShardId| {
        let bucket = world.directory().layout.shards[child].bucket;
        (0..VEHICLES).any(|it| bucket.contains(world.session_of(it)))
    };
    let children = world.children_of(parent).unwrap();
    children.into_iter().filter(has_a_vehicle)
}

/// A child of `parent` that has a vehicle, and [`three_of`] its holders.
fn child_apart(
    world: &World,
    parent: ShardId,
    spared: &[LogId],
) -> Option<(ShardId, Vec<ServerId>)> {
    children_with_vehicles(world, parent).find_map(|it| Some((it, three_of(world, it, spared)?)))
}

/// The leader of `log` and two more of its holders, of which none of `spared` has more than two.
fn three_of(world: &World, log: ShardId, spared: &[LogId]) -> Option<Vec<ServerId>> {
    let (holders, leader) = (
        world.holders(LogId::Shard(log)),
        world.leader_of(LogId::Shard(log))?,
    );
    let is_spared =
        |log: &LogId, three: &[ServerId]| !three.iter().all(|id| world.holders(*log).contains(id));
    let chosen = |mask: u32| {
        Vec::from_iter(
            (0..5)
                .filter(|nth| mask >> nth & 1 == 1)
                .map(|nth| holders[nth]),
        )
    };
    let mut threes = (0..32)
        .map(chosen)
        .filter(|it| it.len() == 3 && it.contains(&leader));
    threes.find(|three| spared.iter().all(|log| is_spared(log, three)))
}

fn black_out(world: &mut World, lasts: Duration) {
    for id in world.servers() {
        world.inflict(Fault::CutPower(id));
        world.inflict_after(lasts, Fault::Restart(id, OnDisk::Kept));
    }
}

/// Every command is done, every vehicle is served, and every acknowledged report can be read and is protected.
fn assert_heals(world: &mut World) {
    world.run_until_whole(TIMEOUT);
    world.run_for(seconds(1));
    world.run_until_acked(seconds(15));
    world.assume_repaired();
    world.audit();
}

#[test]
fn a_shard_splits_three_times_over_with_a_short_pause_and_no_handshake() {
    split_three_times_with_a_short_pause(shape(5, 1));
}

/// The pause is seen only by reports that fall due in it, so these come often enough to meet its start.
#[test]
fn the_pause_is_as_short_for_vehicles_that_report_ten_times_a_second() {
    split_three_times_with_a_short_pause(Shape {
        periods_ms: &[100],
        flush_bytes: 16 << 10,
        ..Shape::calm(5, 1, 30)
    });
}

fn split_three_times_with_a_short_pause(shape: Shape) {
    let mut world = reporting(1, shape);
    let (hellos, began) = (world.hellos_sent(), world.now());
    for depth in 1..=3 {
        let parent = world.shard_of(0);
        split_until(&mut world, parent, SplitStep::Done);
        let layout = &world.directory().layout;
        assert_eq!(layout.phase(parent), Some(Phase::Closed));
        assert_eq!(layout.shards[&world.shard_of(0)].bucket.depth, depth);
    }
    world.run_until_acked(TIMEOUT);
    let waits = world.waits_of_reports_due(began..world.now());
    let longest = waits.into_iter().max().unwrap();
    assert!(longest < Duration::from_millis(250), "{longest:?}");
    assert_eq!(world.hellos_sent(), hellos);
    assert_heals(&mut world);
}

#[test]
fn a_split_copies_no_history_and_moves_none() {
    let mut world = reporting(7, shape(5, 3));
    world.run_for(seconds(10));
    world.is_reporting = false;
    world.run_until_acked(TIMEOUT);
    world.command(Request::Compact { id: 1 });
    world.run_until_whole(TIMEOUT);
    world.run_for(seconds(10));
    let pieces =
        |world: &World| Vec::from_iter(world.servers().iter().map(|&id| world.pieces_on(id)));
    let (parent, reports, before) = (busiest(&world), world.reports_on_disks(), pieces(&world));
    assert!(before.concat().iter().any(|(shard, _)| *shard == parent));

    split_until(&mut world, parent, SplitStep::Done);
    assert_heals(&mut world);
    assert_eq!(world.reports_on_disks(), reports);
    for (now, before) in pieces(&world).iter().zip(before) {
        assert!(before.iter().all(|piece| now.contains(piece)));
    }
}

/// Bug 4012.
#[test]
fn a_shard_that_has_split_compacts_its_last_flushes_and_keeps_no_inputs() {
    let mut world = reporting(7, shape(5, 1));
    let parent = busiest(&world);
    let inputs = |world: &World| {
        let files = world
            .servers()
            .into_iter()
            .flat_map(|id| world.files_on(id));
        let folder = format!("shards/{parent}/");
        files
            .filter(|(path, _)| path.contains(&folder) && path.ends_with(".input"))
            .count()
    };
    world.run_until(TIMEOUT, |world| {
        (inputs(world) < 12).then(|| "few inputs are kept".into())
    });

    split_until(&mut world, parent, SplitStep::Done);

    world.run_until(TIMEOUT, |world| {
        (inputs(world) > 0).then(|| "inputs are still kept".into())
    });
    assert_heals(&mut world);
}

#[test]
fn no_ack_waits_for_the_control_group_once_the_children_are_ready() {
    // Where the children land is up to the planner, and each needs three voters outside the control group.
    let with_children_apart = |seed| {
        let mut world = reporting(seed, shape(5, 2));
        let control = world.holders(LogId::Control);
        let is_apart = |vehicle: &usize| {
            world
                .shard_servers(*vehicle)
                .iter()
                .all(|id| !control.contains(id))
        };
        let vehicle = (0..VEHICLES).find(is_apart)?;
        let parent = world.shard_of(vehicle);
        split_until(&mut world, parent, SplitStep::Closed);
        let has_a_quorum = |child: &ShardId| {
            let holders = world.holders(LogId::Shard(*child));
            holders.iter().filter(|id| !control.contains(id)).count() >= 3
        };
        let are_apart = world.children_of(parent)?.iter().all(has_a_quorum);
        are_apart.then_some((world, control, vehicle, parent))
    };
    let (mut world, control, vehicle, parent) = (2..30).find_map(with_children_apart).unwrap();
    control
        .iter()
        .for_each(|&id| world.inflict(Fault::Kill(id)));

    world.run_for(seconds(5));
    let acked = world.acked(vehicle);
    world.run_for(seconds(2));
    assert!(world.acked(vehicle) > acked);
    assert_eq!(world.directory().layout.phase(parent), Some(Phase::Open));

    control
        .iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    assert_heals(&mut world);
}

#[test]
fn a_split_that_cannot_start_is_dropped_and_leaves_nothing_behind_and_its_ids_never_return() {
    let mut world = reporting(3, shape(5, 1));
    let parent = busiest(&world);
    split_until(&mut world, parent, SplitStep::Bootstrapped);
    let (dropped, absent) = (
        world.children_of(parent).unwrap(),
        world.holders(LogId::Shard(parent))[4],
    );
    world.forget_commands();
    world.inflict(Fault::Kill(absent));
    world.run_for(seconds(15));
    assert!(
        dropped
            .iter()
            .all(|it| world.shards_on_disks().contains(it))
    );
    world.run_until_acked(seconds(1));

    world.run_for(seconds(15));
    assert_eq!(world.children_of(parent), None);
    world.inflict(Fault::Restart(absent, OnDisk::Kept));
    world.run_for(seconds(15));
    assert!(
        dropped
            .iter()
            .all(|it| !world.shards_on_disks().contains(it))
    );

    split_until(&mut world, parent, SplitStep::Done);
    assert!(world.children_of(parent).unwrap()[0] > dropped[1]);
    assert_heals(&mut world);
}

#[test]
fn a_parent_goes_on_taking_reports_while_a_ready_child_has_no_quorum() {
    let (mut world, parent, three) = first_fit(6, |seed| {
        let mut world = reporting(seed, shape(5, 3));
        let parent = world.shard_of(0);
        split_until(&mut world, parent, SplitStep::Ready);
        let (_, three) = child_apart(&world, parent, &[LogId::Shard(parent)])?;
        Some((world, parent, three))
    });
    three.iter().for_each(|&id| world.inflict(Fault::Pause(id)));
    world.run_for(seconds(5));
    let acked = world.acked(0);
    world.run_for(seconds(5));
    assert!(world.acked(0) > acked);
    assert_eq!(world.step_of(parent), Some(SplitStep::Ready));

    three
        .iter()
        .for_each(|&id| world.inflict(Fault::Resume(id)));
    assert_heals(&mut world);
}

#[test]
fn children_outlive_a_blackout_in_which_no_server_had_saved_the_directory_that_lists_them() {
    let mut world = reporting(4, shape(5, 2));
    let control = world.holders(LogId::Control);
    let is_apart = |vehicle: &usize| {
        world
            .shard_servers(*vehicle)
            .iter()
            .all(|id| !control.contains(id))
    };
    let parent = world.shard_of((0..VEHICLES).find(is_apart).unwrap());
    world.delay_saving_directories(seconds(20));
    split_until(&mut world, parent, SplitStep::Done);
    world.run_for(seconds(1));
    black_out(&mut world, seconds(1));
    world.delay_saving_directories(Duration::ZERO);
    assert_heals(&mut world);
}

#[test]
fn a_closed_shard_and_its_children_move_off_a_server_that_is_retired() {
    let mut world = reporting(5, shape(6, 1));
    let parent = busiest(&world);
    split_until(&mut world, parent, SplitStep::Done);
    let leaving = world.holders(LogId::Shard(parent))[0];
    world.inflict(Fault::Retire(leaving));
    assert_heals(&mut world);
    assert_eq!(world.directory().layout.logs_held_by(leaving).next(), None);
}
