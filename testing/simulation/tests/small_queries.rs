//! Queries for a vehicle's last few reports, which someone is waiting for. Every answer is checked as usual.

use std::time::Duration;

use directory::{LogId, ServerId};
use server::{Query, Request, Start};
use wrenfield_simulation::{Fault, Shape, World};

const VEHICLES: usize = 30;
const SECOND: Duration = Duration::from_secs(1);
const MS: Duration = Duration::from_millis(1);

/// With the leader of its first vehicle's shard.
fn whole(shape: Shape) -> (World, ServerId) {
    let mut world = World::new(1, shape);
    world.run_until_whole(60 * SECOND);
    world.is_reading = false;
    let leader = world.leader_of(LogId::Shard(world.shard_of(0))).unwrap();
    (world, leader)
}

fn last_three(world: &World, vehicle: usize) -> Request {
    Request::Query(Query::Reports {
        session: world.session_of(vehicle),
        start: Start::Last(3),
        limit: 3,
    })
}

/// The old leader looks each one up while it still has its lease, and its successor is already saving reports.
#[test]
fn queries_ride_out_a_failover_and_a_deposed_leader_answers_none() {
    let (mut world, leader) = whole(Shape::calm(5, 1, VEHICLES));
    let others = Vec::from_iter(world.servers().into_iter().filter(|id| *id != leader));
    world.inflict(Fault::Partition {
        from: vec![leader],
        to: others.clone(),
        lasts: 2 * SECOND,
        one_way: false,
        stalls: false,
    });
    // So that they elect another at once.
    (others.iter()).for_each(|id| world.inflict(Fault::Reset(leader, *id)));

    world.take_queries();
    let asked = world.queries_under_way() + 20 * VEHICLES as u64;
    for _ in 0..20 {
        for vehicle in 0..VEHICLES {
            world.push_reports(vehicle, 1);
            world.query(world.session_of(vehicle), Start::Last(1));
        }
        world.run_for(50 * MS);
    }
    world.run_for(4 * SECOND);

    let queries = world.take_queries();
    assert_eq!(queries.answered, asked, "{queries:?}");
}

#[test]
fn a_busy_leader_confirms_its_queries_in_the_frames_of_its_entries() {
    let (mut world, leader) = whole(Shape::calm(5, 1, VEHICLES));
    let mut frames_with = |queries_a_ms| {
        let before = world.count(|it| it.frames_sent);
        for ms in 0..2000 {
            world.push_reports(ms % VEHICLES, 1);
            (0..queries_a_ms).for_each(|_| world.command_once_at(leader, last_three(&world, 0)));
            world.run_for(MS);
        }
        world.count(|it| it.frames_sent) - before
    };

    let [_, without, with] = [0, 0, 1].map(&mut frames_with);

    assert!(with < without * 3 / 2, "{without}, {with}");
}

#[test]
fn queries_that_lack_the_same_bytes_of_a_dead_holders_part_fetch_them_once() {
    let bytes_for = |copies| {
        let (mut world, leader) = whole(Shape {
            flush_bytes: 32 << 20,
            ..Shape::calm(5, 1, VEHICLES)
        });
        let ours = (0..VEHICLES).filter(|it| world.shard_of(*it) == world.shard_of(0));
        let ours = Vec::from_iter(ours);
        ours.iter().for_each(|it| world.push_reports(*it, 1000));
        world.run_until_acked(60 * SECOND);
        world.command(Request::Flush);
        world.run_for(10 * SECOND);
        // The first three have the parts, and the others only parity.
        for &id in &world.initial_voters_of(0)[1..3] {
            world.inflict(Fault::Kill(id));
        }
        world.run_for(5 * SECOND);

        let before = world.count(|it| it.frame_bytes_sent);
        for vehicle in ours.repeat(copies) {
            world.command_once_at(leader, last_three(&world, vehicle));
        }
        world.run_for(SECOND / 2);
        assert_eq!(world.calls_unanswered(), 0);
        world.count(|it| it.frame_bytes_sent) - before
    };

    let [none, one, ten] = [0, 1, 10].map(bytes_for);

    assert!(ten - none < 3 * (one - none), "{none}, {one}, {ten}");
}
