//! What readers ask about vehicles, wherever their history has got to.

pub mod between;
mod erased;
mod latest;
mod made;
mod names;

use std::time::Duration;

use directory::LogId;
use server::{Answer, Query, Refusal, Request};
use wrenfield_simulation::{Fault, OnDisk, Shape, SplitStep, World};

const TIMEOUT: Duration = Duration::from_secs(90);
const VEHICLES: usize = 24;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Small flushes also make small pages, of a split and of the list of vehicles.
fn reporting(seed: u64) -> World {
    let shape = Shape {
        are_named: true,
        periods_ms: &[200, 500],
        flush_bytes: 8 << 10,
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(TIMEOUT);
    world.is_reporting = true;
    world.run_for(seconds(2));
    world
}

fn carry_out(world: &mut World, request: Request) {
    world.command(request);
    world.run_until(TIMEOUT, |world| {
        (!world.has_done_all_commands()).then(|| "the command is not done".into())
    });
}

fn ask(world: &mut World, query: Query) -> Result<Answer, Refusal> {
    insist(world, Request::Query(query))
}

/// Asks again for as long as a client would.
fn insist(world: &mut World, request: Request) -> Result<Answer, Refusal> {
    let give_up_at = world.now() + TIMEOUT;
    loop {
        match world.answer_to(request.clone()) {
            Err(refusal) if refusal.is_transient() && world.now() < give_up_at => {
                world.run_for(Duration::from_millis(250))
            }
            answer => return answer,
        }
    }
}

fn split(world: &mut World, vehicle: usize) {
    let parent = world.shard_of(vehicle);
    world.split(parent);
    assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
}

/// It comes back with an empty disk, so it must fetch a checkpoint.
fn wipe_leader(world: &mut World, vehicle: usize) {
    let leader = world
        .leader_of(LogId::Shard(world.shard_of(vehicle)))
        .unwrap();
    world.inflict(Fault::CutPower(leader));
    world.inflict_after(seconds(2), Fault::Restart(leader, OnDisk::Empty));
}

fn black_out(world: &mut World) {
    for id in world.servers() {
        world.inflict(Fault::CutPower(id));
        world.inflict_after(seconds(1), Fault::Restart(id, OnDisk::Kept));
    }
    world.run_for(seconds(2));
    world.run_until_whole(TIMEOUT);
}
