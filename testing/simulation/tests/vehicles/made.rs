//! A report keeps the time of its making wherever it is stored, and the list finds each vehicle's newest.

use directory::{Archive, GroupVersion};
use server::{ListedVehicle, Making, Missing};

use super::{between::all_of, latest::list_with, *};

const BACKLOG: u64 = 60;

/// Each vehicle sends an urgent report, and then a backlog from the beginning. Gives the urgent ones' numbers.
fn return_from_away(world: &mut World) -> Vec<u64> {
    world.is_reporting = false;
    world.run_until_acked(TIMEOUT);
    let urgent = Vec::from_iter((0..VEHICLES).map(|nth| world.acked(nth)));
    (0..VEHICLES).for_each(|nth| world.push_urgent_report(nth));
    world.run_until_acked(TIMEOUT);
    for _ in 0..BACKLOG / 10 {
        (0..VEHICLES).for_each(|nth| world.push_old_reports(nth, 10));
        world.run_until_acked(TIMEOUT);
    }
    urgent
}

fn makings(world: &mut World) -> Vec<Vec<Making>> {
    let of = |nth| Vec::from_iter(all_of(world, nth).iter().map(|it| it.making));
    (0..VEHICLES).map(of).collect()
}

fn assert_newest_are(world: &mut World, seqs: &[u64]) {
    // A tenth of the store's requests take seconds, and a page says so instead of waiting.
    let is_late = |it: &ListedVehicle| {
        let outcomes = [&it.latest, &it.newest];
        (outcomes.iter()).any(|it| matches!(it, Some(Err(Missing::Unavailable))))
    };
    for may_be_late in [world.directory().archive.is_some(), false] {
        let mut was_late = false;
        for (nth, vehicle) in list_with(world, |_| {}).iter().enumerate() {
            match &vehicle.newest {
                Some(Ok(it)) => world.check_report(nth, seqs[nth], it.received, &it.payload),
                _ if may_be_late && is_late(vehicle) => was_late = true,
                _ => panic!("at {:?}: {vehicle:?}", world.now()),
            }
        }
        if !was_late {
            return;
        }
    }
}

#[test]
fn times_and_the_newest_are_the_same_in_memory_in_segments_in_ancestors_and_in_the_archive() {
    let mut world = reporting(3);
    world.run_for(seconds(10));
    let returned = world.now();
    let urgent = return_from_away(&mut world);
    let ages = returned.as_secs() - 2..=world.now().as_secs();
    let at_first = makings(&mut world);
    for (makings, urgent) in at_first.iter().zip(&urgent) {
        let (fresh, backlog) = makings.split_at(*urgent as usize + 1);
        assert!(fresh.iter().all(|it| *it == Making::default()));
        assert_eq!(backlog.len() as u64, BACKLOG);
        assert!(backlog.iter().all(|it| ages.contains(&it.age_s.into())));
    }
    let check = |world: &mut World| {
        assert_newest_are(world, &urgent);
        assert!(makings(world) == at_first);
    };
    check(&mut world);

    carry_out(&mut world, Request::Flush);
    carry_out(&mut world, Request::Compact { id: 1 });
    black_out(&mut world);
    check(&mut world);

    split(&mut world, 0);
    check(&mut world);
    // The last is now in a child, and the newest in its parent.
    (0..VEHICLES).for_each(|nth| world.push_old_reports(nth, 1));
    world.run_until_acked(TIMEOUT);
    assert_newest_are(&mut world, &urgent);

    let at_last = makings(&mut world);
    world.set_archive(Archive::new("lake".into(), 3));
    world.run_until(seconds(400), |world| {
        (world.reports_in_archive() == 0 || world.reports_on_disks() > 0)
            .then(|| "some history is local".into())
    });
    assert_newest_are(&mut world, &urgent);
    assert!(makings(&mut world) == at_last);

    (0..VEHICLES).for_each(|nth| world.push_reports(nth, 1));
    world.run_until_acked(TIMEOUT);
    assert!(
        list_with(&mut world, |_| {})
            .iter()
            .all(|it| it.newest.is_none())
    );
}

/// Bug 790. Each answer is far longer than a new flow's credit, and most come from another server.
#[test]
fn a_page_that_goes_in_parts_keeps_its_times() {
    let mut world = reporting(4);
    world.run_for(seconds(10));
    world.is_reporting = false;
    world.run_until_acked(TIMEOUT);
    let fresh = world.acked(0) as usize;
    world.push_old_reports(0, 1000);
    world.run_until_acked(seconds(120));
    for _ in 0..10 {
        let reports = all_of(&mut world, 0);
        let aged = reports[fresh..].iter().filter(|it| it.making.age_s > 0);
        assert_eq!(aged.count(), 1000);
    }
}

/// Bug 1783.
#[test]
fn a_pause_of_the_leader_dates_a_report_neither_late_nor_early() {
    let [first, second] = dates_round_a_pause(reporting(5));
    assert!(
        (first - 1000..first + 2500).contains(&second),
        "{first} {second}"
    );
}

/// No stamp is believed there, so the report may be dated late.
#[test]
fn nor_does_it_date_one_early_before_an_upgrade_is_finalised() {
    let shape = Shape {
        founded_on: GroupVersion::V3,
        periods_ms: &[200, 500],
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = World::new(5, shape);
    world.run_until_whole(TIMEOUT);
    world.is_reporting = true;
    let [first, second] = dates_round_a_pause(world);
    assert!(second >= first - 1000, "{first} {second}");
}

/// Those of two reports that were made at one moment. The second's packet waits for a paused leader.
fn dates_round_a_pause(mut world: World) -> [u64; 2] {
    world.run_for(seconds(10));
    world.is_reporting = false;
    let leader = world.shard_servers(0)[0];
    let receiver = world
        .servers()
        .into_iter()
        .find(|it| *it != leader)
        .unwrap();
    world.route_to(0, receiver);
    world.push_old_reports(0, 1);
    world.run_until_acked(TIMEOUT);

    let others = Vec::from_iter(world.servers().into_iter().filter(|it| *it != receiver));
    others
        .iter()
        .for_each(|&it| world.inflict(Fault::Pause(it)));
    world.push_old_reports(0, 1);
    world.run_for(seconds(7));
    others
        .iter()
        .for_each(|&it| world.inflict(Fault::Resume(it)));
    world.run_until_acked(TIMEOUT);

    let reports = all_of(&mut world, 0);
    let made_ms = reports.last_chunk().unwrap().each_ref();
    made_ms.map(|it| it.making.made_ms(it.received.0))
}
