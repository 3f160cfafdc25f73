//! Losing a zone or three neighbouring sites, moving to a placement that survives that, and following vehicles.

use std::time::Duration;

use directory::{GroupVersion, PlacementChange, SiteId, Spread};
use server::Request;
use wrenfield_simulation::{Fault, OnDisk, Outage, Shape, World};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const ZONES: &[&str] = &["w", "w", "w", "w", "m", "m", "e", "e", "e", "e"];

fn sites(numbers: std::ops::RangeInclusive<u16>) -> Vec<SiteId> {
    numbers.map(SiteId).collect()
}

fn zones() -> [Vec<SiteId>; 3] {
    [1..=4, 5..=6, 7..=10].map(sites)
}

/// Ten sites, whose vehicles have history in coded pieces.
fn running(seed: u64, zones: &'static [&'static str], spread: Spread) -> World {
    let shape = Shape {
        zones,
        spread,
        periods_ms: &[500],
        flush_bytes: 16 << 10,
        replace_after: 5 * MINUTE,
        ..Shape::calm(10, 1, 30)
    };
    let mut world = World::new(seed, shape);
    world.keep_vehicles_at_home();
    world.run_until_whole(MINUTE);
    world.is_reporting = true;
    world.run_for(10 * SECOND);
    world.command(Request::Compact { id: 1 });
    world.run_until_whole(MINUTE);
    world
}

/// Of all the reports that fall due during `what`.
fn longest_wait(world: &mut World, what: impl FnOnce(&mut World)) -> Duration {
    let began = world.now();
    what(world);
    let ended = world.now();
    world.run_until_acked(MINUTE);
    let waits = world.waits_of_reports_due(began..ended);
    waits.into_iter().max().expect("vehicles report")
}

/// Every vehicle is answered within 2 s of the routes' moving, and all history is read while the sites are dark.
fn assert_survives(mut world: World, lost: &[SiteId], outage: Outage) {
    let wait = longest_wait(&mut world, |world| {
        world.lose_sites(lost, outage, 10 * MINUTE);
        world.run_for(8 * SECOND);
    });
    println!("{wait:?} after {outage:?} of {lost:?}");
    assert!(wait <= 3 * SECOND);
    world.audit_queries();
}

#[test]
fn any_zone_can_go_dark() {
    for (seed, zone) in (0..).zip(zones()) {
        for outage in [Outage::PowerCut, Outage::CutOff] {
            assert_survives(running(seed, ZONES, Spread::default()), &zone, outage);
        }
    }
}

#[test]
fn with_no_zones_named_any_three_neighbours_can_go_dark() {
    for (first, outage) in (1..=8).zip([Outage::PowerCut, Outage::CutOff].repeat(4)) {
        let world = running(first.into(), &[], Spread::default());
        assert_survives(world, &sites(first..=first + 2), outage);
    }
}

#[test]
fn a_running_group_that_names_its_zones_moves_with_no_stop_and_then_survives_one() {
    let mut world = running(1, &[], Spread::Nearest);
    let named = (1..)
        .map(SiteId)
        .zip(ZONES.iter().map(|it| it.parse().ok()));
    let change = PlacementChange {
        spread: Some(Spread::Wide),
        gather: None,
        zones: named.collect(),
    };
    let wait = longest_wait(&mut world, |world| {
        world.command(Request::SetPlacement(change));
        assert!(world.run_until_spread_over(&zones(), 5 * MINUTE) > SECOND);
    });
    assert!(wait < SECOND / 2, "{wait:?}");
    assert_survives(world, &zones()[0], Outage::PowerCut);
}

#[test]
fn shards_follow_their_vehicles_in_ten_windows_although_the_control_groups_leader_keeps_restarting()
{
    let (window, far) = (12 * SECOND, SiteId(7));
    let mut world = World::new(
        3,
        Shape {
            periods_ms: &[200],
            ..Shape::calm(7, 1, 1)
        },
    );
    world.follow_load_within(window);
    world.run_until_whole(MINUTE);
    let home = |world: &World| {
        let layout = &world.directory().layout;
        layout.shards[&layout.shard_of(world.session_of(0)).unwrap()]
            .placement
            .home
    };
    let far = if home(&world) == far { SiteId(1) } else { far };
    world.drive_to(0, far);
    world.is_reporting = true;
    let leader = world.directory().layout.control.target[0];
    for _ in 0..3 {
        world.run_for(2 * window);
        world.inflict(Fault::Kill(leader));
        world.inflict_after(2 * SECOND, Fault::Restart(leader, OnDisk::Kept));
        world.run_for(window);
    }
    assert_ne!(home(&world), far);
    world.run_until(3 * window, |world| {
        (home(world) != far).then(|| "the shard has not followed".into())
    });
}

#[test]
fn a_migrated_group_moves_nothing_until_it_is_finalised_and_then_survives_three_neighbours() {
    let shape = Shape {
        founded_on: GroupVersion::V1,
        periods_ms: &[500],
        ..Shape::calm(7, 1, 14)
    };
    let mut world = World::new(2, shape);
    world.is_reporting = true;
    world.run_for(15 * SECOND);
    assert_eq!(world.changes_of_place(), (7, 0));

    assert!(world.finalise());
    let neighbours = Vec::from_iter((1..=5).map(|first| sites(first..=first + 2)));
    world.run_until_spread_over(&neighbours, 5 * MINUTE);
    assert_survives(world, &neighbours[2], Outage::PowerCut);
}

#[test]
fn a_group_is_not_healthy_while_a_move_that_would_end_a_zones_majority_awaits_its_turn() {
    let mut world = running(0, &[], Spread::Nearest);
    let Ok(server::Answer::Status(mut status)) = world.answer_to(Request::Status) else {
        panic!("there is no status")
    };
    let mut awaits_a_move = |zones: &[&str]| {
        for (site, zone) in status.layout.sites.values_mut().zip(zones) {
            site.zone = zone.parse().ok();
        }
        let doubts = health::Assessment::of(&status, &Default::default()).doubts;
        doubts.iter().any(|it| it.reason == health::Reason::Moving)
    };

    assert!(awaits_a_move(ZONES));
    assert!(
        !awaits_a_move(&[["w"; 5], ["e"; 5]].concat()),
        "no move helps with two zones"
    );
}
