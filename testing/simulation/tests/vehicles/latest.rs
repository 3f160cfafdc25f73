//! The list has every vehicle once, with its very latest report or the reason why not.

use std::collections::BTreeMap;

use directory::Archive;
use server::{ListedVehicle, Missing, VehicleCursor};
use wrenfield_simulation::StoreFault;

use super::{
    between::{all_of, between},
    *,
};

/// In the fleet's order. `between_pages` is called before each.
pub fn list_with(
    world: &mut World,
    mut between_pages: impl FnMut(&mut World),
) -> Vec<ListedVehicle> {
    let acked = Vec::from_iter((0..VEHICLES).map(|nth| world.acked(nth)));
    let mut cursors = Vec::from_iter(
        world
            .directory()
            .layout
            .open_shards()
            .map(VehicleCursor::from),
    );
    let mut listed = BTreeMap::new();
    while let Some(cursor) = cursors.pop() {
        between_pages(world);
        let answer = ask(
            world,
            Query::Vehicles {
                cursor,
                latest: true,
            },
        );
        let Ok(Answer::Vehicles(page)) = answer else {
            panic!("{answer:?}")
        };
        cursors.extend(page.next);
        for vehicle in page.vehicles {
            assert!(listed.insert(vehicle.session, vehicle).is_none());
        }
    }
    assert_eq!(listed.len(), VEHICLES);
    let check = |nth| {
        let vehicle = listed[&world.session_of(nth)].clone();
        assert!(vehicle.summary.reports >= acked[nth], "vehicle {nth}");
        if let Ok(report) = vehicle.latest.as_ref().unwrap() {
            world.check_report(
                nth,
                vehicle.summary.reports - 1,
                report.received,
                &report.payload,
            );
        }
        vehicle
    };
    (0..VEHICLES).map(check).collect()
}

/// Why each vehicle has no latest report, if it has none.
pub fn missing(world: &mut World) -> Vec<Option<Missing>> {
    let listed = list_with(world, |_| {}).into_iter();
    listed.map(|it| it.latest.unwrap().err()).collect()
}

/// The vehicles before `first` are parked from now on.
pub fn drive(world: &mut World, first: usize, rounds: u64) {
    world.is_reporting = false;
    for _ in 0..rounds {
        (first..VEHICLES).for_each(|nth| world.push_reports(nth, 3));
        world.run_for(Duration::from_millis(300));
    }
    world.run_until_acked(TIMEOUT);
}

#[test]
fn each_latest_report_is_found_in_memory_in_segments_and_in_ancestors() {
    let mut world = reporting(3);
    let registration = world.registration(0..VEHICLES, true);
    carry_out(&mut world, registration);
    for parked in (0..VEHICLES).step_by(4) {
        drive(&mut world, parked, 8);
        assert_eq!(missing(&mut world), [None; VEHICLES]);
        split(&mut world, parked % 8);
        assert_eq!(missing(&mut world), [None; VEHICLES]);
    }
    carry_out(&mut world, Request::Compact { id: 1 });
    black_out(&mut world);
    for (nth, vehicle) in list_with(&mut world, |_| {}).into_iter().enumerate() {
        assert!(vehicle.latest.unwrap().is_ok());
        assert_eq!(vehicle.summary.name.unwrap().as_str(), format!("van-{nth}"));
    }
}

/// A scan then seeks from one vehicle to the next.
#[test]
fn latest_reports_are_found_in_a_segment_that_has_thousands_of_each_vehicles() {
    let mut world = World::new(12, Shape::calm(5, 1, VEHICLES));
    world.run_until_whole(TIMEOUT);
    (0..VEHICLES).for_each(|nth| world.push_reports(nth, 1 + 111 * nth as u64));
    world.run_until_acked(TIMEOUT);
    carry_out(&mut world, Request::Flush);
    world.run_for(seconds(5));
    assert_eq!(missing(&mut world), [None; VEHICLES]);
}

#[test]
fn splits_and_failovers_between_its_pages_neither_repeat_nor_skip_a_vehicle() {
    let mut world = reporting(4);
    let mut pages = 0;
    for _ in 0..3 {
        let listed = list_with(&mut world, |world| {
            pages += 1;
            let vehicle = pages * 7 % VEHICLES;
            match pages % 5 {
                0 => world.split(world.shard_of(vehicle)),
                2 => {
                    world.run_until_whole(TIMEOUT);
                    wipe_leader(world, vehicle)
                }
                _ => world.run_for(Duration::from_millis(400)),
            }
        });
        assert!(listed.iter().all(|it| matches!(it.latest, Some(Ok(_)))));
    }
    assert!(world.directory().layout.open_shards().count() >= 9);
    world.run_until_whole(TIMEOUT);
    world.audit();
}

/// A new leader reads nothing from a holder that it has yet to hear from.
#[test]
fn disks_that_cannot_be_read_just_after_a_failover_are_waited_for() {
    for vehicle in 0..8 {
        let mut world = World::new(14 + vehicle as u64, Shape::calm(5, 1, VEHICLES));
        world.run_until_whole(TIMEOUT);
        drive(&mut world, 0, 1);
        carry_out(&mut world, Request::Flush);
        world.run_for(seconds(5));
        let log = LogId::Shard(world.shard_of(vehicle));
        let leader = world.leader_of(log).unwrap();
        world.inflict(Fault::Kill(leader));
        while world.leader_of(log).is_none_or(|it| it == leader) {
            world.run_for(Duration::from_millis(1));
        }
        let cursor = world.shard_of(vehicle).into();
        let query = Request::Query(Query::Vehicles {
            cursor,
            latest: true,
        });
        let answer = world.answer_at(world.leader_of(log).unwrap(), query);
        let Ok(Answer::Vehicles(page)) = answer else {
            panic!("{answer:?}")
        };
        let mut latest = page.vehicles.iter().map(|it| &it.latest);
        assert!(latest.all(|it| matches!(it, Some(Ok(_)))));
    }
}

#[test]
fn an_archive_that_is_down_costs_only_the_parked_vehicles_reports() {
    let mut world = reporting(5);
    world.set_archive(Archive::new("lake".into(), 3));
    drive(&mut world, 0, 4);
    split(&mut world, 0);
    drive(&mut world, VEHICLES, 1);
    let saved: u64 = (0..VEHICLES).map(|nth| world.acked(nth)).sum();
    world.run_until(seconds(400), |world| {
        let is_done = world.reports_in_archive() == saved as usize && world.reports_on_disks() == 0;
        (!is_done).then(|| "some history is local".into())
    });

    // With no cache of the archive left, and before any more can be archived.
    world.is_reading = false;
    black_out(&mut world);
    // After a blackout, a shard needs the store once before it serves.
    drive(&mut world, 8, 1);
    for shard in Vec::from_iter(world.directory().layout.shards.keys().copied()) {
        let (cursor, latest) = (shard.into(), false);
        ask(&mut world, Query::Vehicles { cursor, latest }).unwrap();
    }
    world.inflict(Fault::Store(StoreFault::Down, seconds(100)));
    drive(&mut world, 8, 1);
    let expected = (0..VEHICLES).map(|nth| (nth < 8).then_some(Missing::Unavailable));
    assert_eq!(missing(&mut world), Vec::from_iter(expected));

    world.run_for(seconds(100));
    assert_eq!(missing(&mut world), [None; VEHICLES]);
}

#[test]
fn a_latest_report_that_has_expired_is_said_to_have_here_or_in_an_ancestor() {
    let mut world = reporting(6);
    world.retain(seconds(20));
    drive(&mut world, 4, 2);
    split(&mut world, 0);
    drive(&mut world, 4, 2);
    drive(&mut world, 8, 200);
    let expected = (0..VEHICLES).map(|nth| (nth < 8).then_some(Missing::Expired));
    assert_eq!(missing(&mut world), Vec::from_iter(expected));
}

#[test]
fn after_a_restore_names_remain_and_a_latest_report_that_was_not_archived_is_said_to_be_lost() {
    let mut world = reporting(13);
    world.set_archive(Archive::new("lake".into(), 3));
    let registration = world.registration(0..VEHICLES, true);
    carry_out(&mut world, registration);
    split(&mut world, 0);
    drive(&mut world, 0, 2);
    world.run_for(seconds(80));
    let parked = all_of(&mut world, 0);
    // Revocations bring backups forward.
    drive(&mut world, 8, 1);
    for session in Vec::from_iter((8..VEHICLES).map(|nth| world.session_of(nth))) {
        world.command(Request::Revoke { session });
    }
    world.set_archive(Archive::new("lake".into(), 3600));
    world.run_for(seconds(15));

    let new = world.restore_from(world.backups());
    world.start_new_group(new);
    world.run_until_whole(TIMEOUT);

    let expected = (0..VEHICLES).map(|nth| (nth >= 8).then_some(Missing::Lost));
    assert_eq!(missing(&mut world), Vec::from_iter(expected));
    assert!(
        list_with(&mut world, |_| {})
            .iter()
            .all(|it| it.summary.name.is_some())
    );
    // A span that went on past the backup would be refused.
    let last = parked.last().unwrap().received;
    let (since, until) = (parked[3].received, keys::WallTime(last.0 + 1000));
    let expected = parked.iter().filter(|it| it.received >= since);
    assert!(between(&mut world, 0, since, until).0.iter().eq(expected));
}

#[test]
fn vehicles_that_were_parked_in_many_segments_are_found_in_one_round_of_scans() {
    let shape = Shape {
        flush_bytes: 32 << 20,
        delay_a_site: Duration::from_millis(20),
        ..Shape::calm(5, 1, 100)
    };
    // That root's leader is in the middle site.
    let mut world = World::arranged(1, shape, |_, roots| roots[..14].fill(wire::ShardId(2)));
    world.run_until_whole(TIMEOUT);
    let shard = world.shard_of(0);
    let parked = Vec::from_iter((0..100).filter(|it| world.shard_of(*it) == shard).take(14));
    for &vehicle in &parked {
        world.push_reports(vehicle, 1);
        world.run_until_acked(TIMEOUT);
        carry_out(&mut world, Request::Flush);
    }
    world.run_for(seconds(10));

    let (began, leader) = (
        world.now(),
        world.leader_of(directory::LogId::Shard(shard)).unwrap(),
    );
    let query = Query::Vehicles {
        cursor: shard.into(),
        latest: true,
    };
    let Ok(Answer::Vehicles(page)) = world.answer_at(leader, Request::Query(query)) else {
        panic!("there is no page")
    };

    let found = page
        .vehicles
        .iter()
        .filter(|it| matches!(it.latest, Some(Ok(_))));
    assert_eq!((found.count(), parked.len()), (14, 14));
    // A ReadIndex and a scan each take a round trip of at most 70 ms.
    let took = world.now() - began;
    assert!(took < Duration::from_millis(200), "{took:?}");
}

#[test]
fn the_list_gives_way_to_reports_on_servers_with_no_time_to_spare() {
    let mut world = reporting(7);
    let cursor = VehicleCursor::from(world.shard_of(0));
    let mut pages_given = |(is_busy, tries)| {
        let servers = world.servers().into_iter();
        servers.for_each(|id| world.inflict(Fault::Busy(id, is_busy)));
        let is_given = |_: &usize| {
            world.run_for(Duration::from_millis(30));
            let query = Query::Vehicles {
                cursor,
                latest: true,
            };
            let is_given = world.answer_to(Request::Query(query)).is_ok();
            // Nor may it crowd out a reader that asks for little.
            let (session, by_admin) = (world.session_of(0), false);
            assert!(
                world
                    .answer_to(Request::Query(Query::Summary { session, by_admin }))
                    .is_ok()
            );
            is_given
        };
        (0..tries).filter(is_given).count()
    };

    let given = [
        (false, 200),
        (true, 300),
        (true, 200),
        (false, 500),
        (false, 200),
    ]
    .map(&mut pages_given);

    let [before, _, busy, _, after] = given;
    assert!(
        before == 200 && (1..40).contains(&busy) && after == 200,
        "{given:?}"
    );
}

/// Only a leader goes on with a search, so one that was left in its queue would have the loop turn for ever.
#[test]
fn a_scan_that_ends_after_its_leader_is_deposed_leaves_the_loop_at_rest() {
    let mut world = World::new(1, Shape::calm(5, 1, VEHICLES));
    world.is_reading = false;
    world.run_until_whole(TIMEOUT);
    drive(&mut world, 0, 2);
    carry_out(&mut world, Request::Flush);
    world.run_for(seconds(5));
    let shard = world.shard_of(0);
    let leader = world.leader_of(LogId::Shard(shard)).unwrap();
    let turns_in_a_second = |world: &mut World| {
        let before = world.turns_of(leader);
        world.run_for(seconds(1));
        world.turns_of(leader) - before
    };
    let at_rest = turns_in_a_second(&mut world);

    for id in world.servers() {
        world.inflict(Fault::SlowReads(id, Duration::from_millis(100)));
    }
    let (cursor, latest) = (shard.into(), true);
    world.command_once_at(leader, Request::Query(Query::Vehicles { cursor, latest }));
    world.run_for(Duration::from_millis(50));
    world.inflict(Fault::Pause(leader));
    world.inflict_after(seconds(1), Fault::Resume(leader));
    world.run_for(seconds(3));
    assert_ne!(world.leader_of(LogId::Shard(shard)), Some(leader));

    let turns = turns_in_a_second(&mut world);
    assert!(turns <= 2 * at_rest, "{turns} turns, against {at_rest}");
}
