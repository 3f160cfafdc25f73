//! Turns, frames and syncs are most of what a report costs, and unlike time they can be counted exactly.
//!
//! Each budget is what was last counted. A change that spends a tenth more fails here, and so does one that saves a
//! fifth and leaves the budget as it was. The simulation wakes a server for all input, so a real one takes fewer turns.

use std::time::Duration;

use directory::GroupVersion;
use wrenfield_simulation::{Fault, Shape, World};

const SPAN: Duration = Duration::from_secs(6);

/// Turns, frames and syncs in [`SPAN`], on all servers together, and the reports saved meanwhile.
fn count(shape: Shape, is_reporting: bool, is_short_of_cpu: bool) -> ([u64; 3], u64) {
    let vehicles = shape.vehicles;
    // Large enough that few syncs are for new files.
    let log_file_bytes = 1 << 20;
    let mut world = World::new(
        1,
        Shape {
            log_file_bytes,
            ..shape
        },
    );
    world.is_reading = false;
    world.run_until_whole(Duration::from_secs(20));
    (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(Duration::from_secs(20));
    world.is_reporting = is_reporting;
    for id in world.servers() {
        world.inflict(Fault::Busy(id, is_short_of_cpu));
    }
    world.run_for(SPAN);

    let so_far = |world: &World| -> [u64; 4] {
        let sum =
            |of: fn(&World, _) -> u64| world.servers().into_iter().map(|id| of(world, id)).sum();
        let (frames, reports) = (
            world.count(|it| it.frames_sent),
            world.count(|it| it.reports_saved),
        );
        [sum(World::turns_of), frames, sum(World::syncs_of), reports]
    };
    let before = so_far(&world);
    world.run_for(SPAN);
    let after = so_far(&world);
    let [events @ .., reports] = [0, 1, 2, 3].map(|nth| after[nth] - before[nth]);
    (events, reports)
}

fn check(events: [u64; 3], shared_by: u64, budgets: [f64; 3]) {
    let spent = events.map(|it| it as f64 / shared_by as f64);
    let is_near = |(spent, budget): (&f64, f64)| (0.8..1.1).contains(&(spent / budget));
    assert!(
        spent.iter().zip(budgets).all(is_near),
        "turns, frames and syncs are {spent:.3?}, and the budgets are {budgets:?}"
    );
}

fn check_idle_second(founded_on: GroupVersion, budgets: [f64; 3]) {
    let (events, _) = count(
        Shape {
            founded_on,
            ..Shape::calm(5, 3, 1)
        },
        false,
        false,
    );
    check(events, 5 * 3 * SPAN.as_secs(), budgets);
}

/// The budgets are for servers that are short of CPU, and for those that have it to spend.
fn check_report(shape: impl Fn() -> Shape, budgets: [[f64; 3]; 2]) {
    for (is_short_of_cpu, budgets) in [true, false].into_iter().zip(budgets) {
        let shape = Shape {
            periods_ms: &[5_000],
            ..shape()
        };
        let (events, reports) = count(shape, true, is_short_of_cpu);
        check(events, reports, budgets);
    }
}

#[test]
fn an_idle_servers_second_keeps_to_its_budgets() {
    check_idle_second(GroupVersion::CURRENT, [59.4, 55.3, 1.3]);
}

#[test]
fn so_does_one_before_an_upgrade_is_finalised() {
    check_idle_second(GroupVersion::V3, [59.4, 55.3, 1.3]);
}

#[test]
fn a_report_keeps_to_its_budgets_at_50_a_second_for_each_server() {
    check_report(|| Shape::calm(5, 2, 2_500), [[4.53, 3.32, 0.40]; 2]);
}

#[test]
fn a_report_keeps_to_its_budgets_at_200_a_second_for_each_server() {
    check_report(
        || Shape::calm(3, 2, 6_000),
        [[2.23, 2.15, 0.48], [2.50, 4.17, 1.14]],
    );
}

/// The radio takes up to 60 ms, and the third voter is up to 12 ms there and back.
#[test]
fn free_cpu_is_spent_on_the_wait_and_again_after_a_shortage() {
    for vehicles in [4_000, 8_000] {
        let shape = Shape {
            periods_ms: &[5_000],
            ..Shape::calm(5, 1, vehicles)
        };
        let mut world = World::new(1, shape);
        world.is_reading = false;
        world.run_until_whole(Duration::from_secs(20));
        (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
        world.run_until_acked(Duration::from_secs(20));
        world.route_vehicles_home();
        world.is_reporting = true;

        let [before, amid, after] = [false, true, false].map(|is_short| {
            for id in world.servers() {
                world.inflict(Fault::Busy(id, is_short));
            }
            world.run_for(Duration::from_secs(3));
            let began = world.now();
            world.run_for(SPAN);
            let mut waits = world.waits_of_reports_due(began..began + SPAN / 2);
            waits.sort();
            waits[waits.len() * 99 / 100].as_millis()
        });

        assert!(
            before.max(after) <= 90 && (105..=250).contains(&amid),
            "the p99 of {vehicles} vehicles was {before}, {amid} and {after} ms"
        );
    }
}
