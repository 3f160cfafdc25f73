//! One server is away, and two others stop and start again on their own disks.

use std::time::Duration;

use directory::ServerId;
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const MINUTE: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);

/// Returns once they have started again, with a report due from each vehicle.
fn restart_two(seed: u64, away_for: Duration, stop: fn(ServerId) -> Fault) -> (World, ServerId) {
    let mut world = World::new(seed, Shape::calm(5, 1, 8));
    world.is_reporting = true;
    world.run_until_whole(MINUTE);
    let [away, others @ ..] = [0, 1, 2].map(|nth| ServerId(1 + (seed as u16 + nth) % 5));
    world.inflict(Fault::CutPower(away));
    world.run_for(away_for);
    others.into_iter().for_each(|id| world.inflict(stop(id)));
    world.run_for(SECOND);
    others
        .into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
    (0..8).for_each(|vehicle| world.push_reports(vehicle, 1));
    (world, away)
}

#[test]
fn after_a_crash_or_a_planned_stop_acks_resume_without_the_one_that_is_away() {
    for (seed, stop) in (0..10).zip([Fault::Kill, Fault::Terminate].into_iter().cycle()) {
        restart_two(seed, 10 * SECOND, stop)
            .0
            .run_until_acked(5 * SECOND);
    }
}

#[test]
fn after_a_power_cut_they_do_so_too_if_it_has_been_marked_away() {
    let (mut world, _) = restart_two(0, 10 * SECOND, Fault::CutPower);
    world.run_until_acked(5 * SECOND);
}

#[test]
fn after_a_power_cut_that_comes_before_that_mark_they_wait_for_it() {
    let (mut world, away) = restart_two(0, SECOND, Fault::CutPower);
    let acked = |world: &World| {
        (0..8)
            .map(|vehicle| world.acceptances(vehicle))
            .sum::<usize>()
    };
    let before = acked(&world);
    world.run_for(20 * SECOND);
    assert_eq!(acked(&world), before);

    world.inflict(Fault::Restart(away, OnDisk::Kept));
    world.run_until_acked(MINUTE);
}

#[test]
fn a_known_copy_is_not_the_third_disk_of_a_quorum_even_after_a_restart() {
    let mut world = World::new(1, Shape::calm(5, 1, 1));
    world.run_until_whole(MINUTE);
    let [a, b, copied, d, e] = [1, 2, 3, 4, 5].map(ServerId);
    world.run_for(5 * SECOND);
    world.inflict(Fault::BackUp(copied));
    [d, e]
        .into_iter()
        .for_each(|id| world.inflict(Fault::Pause(id)));
    world.inflict(Fault::Partition {
        from: vec![a, b, copied],
        to: vec![d, e],
        lasts: 30 * SECOND,
        one_way: false,
        stalls: false,
    });
    world.push_reports(0, 1);
    world.run_until_acked(MINUTE);

    [a, b, copied]
        .into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    world.inflict(Fault::Restart(copied, OnDisk::Backup));
    world.copy_files_of(copied);
    for (emptied, cut_off) in [(a, d), (b, e)] {
        world.inflict(Fault::Restart(emptied, OnDisk::Empty));
        world.inflict(Fault::Resume(cut_off));
    }
    for _ in 0..2 {
        world.run_for(MINUTE);
        assert!(world.time_of(copied).is_some());
        assert!(
            world
                .servers()
                .into_iter()
                .all(|id| world.logs_led_by(id) == 0)
        );
        world.inflict(Fault::Restart(copied, OnDisk::Kept));
    }
}

#[test]
fn a_replaced_machine_that_reboots_beside_two_empty_disks_stops_its_logs_until_an_unsafe_recovery()
{
    let mut world = World::new(1, Shape::calm(5, 1, 1));
    world.run_until_whole(MINUTE);
    let [a, b, replaced, d, e] = [1, 2, 3, 4, 5].map(ServerId);
    world.inflict(Fault::Replace(replaced));
    world.run_until_whole(MINUTE);

    world.inflict(Fault::Wake(replaced));
    world.inflict(Fault::Scrap(replaced));
    for id in world.servers() {
        world.inflict(Fault::CutPower(id));
    }
    for id in world.servers() {
        let on = if [a, b].contains(&id) {
            OnDisk::Empty
        } else {
            OnDisk::Kept
        };
        world.inflict(Fault::Restart(id, on));
    }
    world.run_for(MINUTE);
    assert!(
        world
            .servers()
            .into_iter()
            .all(|id| world.logs_led_by(id) == 0)
    );

    for id in [a, b, replaced] {
        world.inflict(Fault::CutPower(id));
    }
    world.inflict(Fault::UnsafeRecovery(vec![a, b, replaced]));
    world.run_until(MINUTE, |world| {
        (world.logs_led_by(d) + world.logs_led_by(e) == 0).then(|| "no log has a leader".into())
    });
}
