//! A blackout ends every key at once, but tickets only by degrees, so that the fleet need not handshake together.
//! The world checks throughout that no key outlives its 10 seconds.

use std::time::Duration;

use directory::ServerId;
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const DAY_S: i64 = 86_400;

fn running(shape: Shape) -> World {
    let vehicles = shape.vehicles;
    let mut world = World::new(1, shape);
    world.run_until_whole(MINUTE);
    report(&mut world, vehicles);
    world
}

/// Returns how many hellos that took.
fn report(world: &mut World, vehicles: usize) -> u64 {
    let before = world.hellos_sent();
    (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(5 * SECOND);
    world.hellos_sent() - before
}

fn set_clocks(world: &mut World, offset_s: i64) {
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::WallClock(id, offset_s)));
}

fn black_out(world: &mut World, lasts: Duration) {
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    world.run_for(lasts);
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_until_whole(MINUTE);
}

/// Of the first vehicle's shard.
fn step(world: &World) -> u16 {
    world
        .epochs_offered_by(world.initial_voters_of(0)[0])
        .iter()
        .map(|epoch| epoch.step)
        .max()
        .unwrap()
}

#[test]
fn reports_go_on_without_a_handshake_and_tickets_are_renewed_a_few_at_a_time() {
    const VEHICLES: usize = 45;
    let mut world = running(Shape::calm(5, 1, VEHICLES));
    let first_step = step(&world);

    black_out(&mut world, SECOND);
    assert_eq!(report(&mut world, VEHICLES), 0);

    let mut hellos_by_minute = Vec::new();
    for _ in 0..17 {
        let before = world.hellos_sent();
        for _ in 0..4 {
            world.run_for(15 * SECOND);
            report(&mut world, VEHICLES);
        }
        hellos_by_minute.push((world.hellos_sent() - before) as usize);
    }
    assert_eq!(
        step(&world) - first_step,
        16,
        "no ticket outlives 16 steps, and then they stop"
    );
    assert!(
        hellos_by_minute.iter().sum::<usize>() >= VEHICLES,
        "{hellos_by_minute:?}"
    );
    assert!(
        hellos_by_minute
            .iter()
            .all(|&hellos| hellos <= VEHICLES / 3),
        "{hellos_by_minute:?}"
    );
}

/// The first seconds count double, since vehicles' retries grow further apart.
#[test]
fn every_server_is_back_in_the_routes_within_a_second_of_its_start() {
    for stop in [Fault::Kill, Fault::CutPower] {
        let mut world = running(Shape::calm(5, 3, 1));
        world.run_for(10 * SECOND);
        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(stop(id)));
        world.run_for(SECOND);
        world
            .servers()
            .into_iter()
            .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
        world.run_for(SECOND);
        assert!(world.servers().into_iter().all(|id| world.is_healthy(id)));
    }
}

/// The period is far from its end, and the wall clocks hide the gap, so only the step can end this key.
#[test]
fn a_key_from_before_a_blackout_gets_no_grace() {
    let mut world = running(Shape::calm(5, 1, 1));
    let acks_of_a_replay = |world: &mut World| {
        let before = world.count(|it| it.acks);
        world.inflict(Fault::Spray(0));
        world.run_for(SECOND);
        world.count(|it| it.acks) - before
    };
    assert!(acks_of_a_replay(&mut world) > 0);

    set_clocks(&mut world, -DAY_S);
    black_out(&mut world, SECOND);
    assert_eq!(acks_of_a_replay(&mut world), 0);
}

/// The vehicle's time is right, and so 20 s ahead of the group's. If it kept that, it would begin each key early.
#[test]
fn a_vehicle_goes_back_with_group_time_and_so_uses_no_key_early() {
    let mut world = running(Shape {
        rekey_period: 30 * SECOND,
        ..Shape::calm(5, 1, 1)
    });
    set_clocks(&mut world, -20);
    black_out(&mut world, 20 * SECOND);
    for _ in 0..40 {
        assert_eq!(report(&mut world, 1), 0);
        world.run_for(2 * SECOND);
        world.inflict(Fault::Spray(0));
    }
}

#[test]
fn tickets_end_at_once_when_wall_clocks_show_that_group_time_missed_over_a_minute() {
    // Clocks that are slow at the start show it only when they are put right.
    for (lasts_s, times, are_ended) in [(30, 1, false), (90, 1, true), (40, 2, true)] {
        let mut world = running(Shape::calm(5, 1, 1));
        for nth in 1..=times {
            set_clocks(&mut world, -DAY_S * nth);
            black_out(&mut world, lasts_s * SECOND);
            assert_eq!(report(&mut world, 1), 0);
            set_clocks(&mut world, 0);
            world.run_for(6 * SECOND);
        }
        assert_eq!(
            report(&mut world, 1) > 0,
            are_ended,
            "{times} of {lasts_s} s"
        );
    }
}

#[test]
fn a_blackout_that_only_three_cut_off_servers_saw_costs_other_shards_no_key() {
    let is_cut_off = |id: &ServerId| [3, 6, 9].contains(&id.0);
    let mut world = World::arranged(1, Shape::calm(5, 3, 1), |layout, roots| {
        let is_apart = |it: &_| !layout.shards[it].placement.holders.iter().any(is_cut_off);
        roots[0] = layout.roots().find(is_apart).unwrap();
    });
    world.run_until_whole(MINUTE);
    report(&mut world, 1);
    let (voters, first_step) = (world.shard_servers(0), step(&world));
    let (three, others): (Vec<_>, _) = world.servers().into_iter().partition(is_cut_off);
    assert!(three.iter().all(|id| !voters.contains(id)));

    let (from, lasts) = (three.clone(), 15 * SECOND);
    world.inflict(Fault::Partition {
        from,
        to: others,
        lasts,
        one_way: false,
        stalls: false,
    });
    three
        .iter()
        .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    world.run_for(14 * SECOND);
    assert!(
        world.time_of(three[0]).is_some(),
        "they began no era, so this shows nothing"
    );
    world.run_until_whole(MINUTE);
    assert_eq!(step(&world), first_step);
}

#[test]
fn blackouts_that_keep_coming_neither_prolong_a_ticket_nor_pile_up_steps() {
    let mut world = running(Shape::calm(5, 1, 1));
    let first_step = step(&world);
    (0..16).for_each(|_| black_out(&mut world, SECOND));
    assert_eq!(step(&world) - first_step, 16);
    assert!(report(&mut world, 1) > 0);

    world.run_for(17 * MINUTE);
    assert_eq!(step(&world) - first_step, 16 + 15);
}
