//! A group grows and shrinks by whole sites, and each shard's copies and archive stay in its region meanwhile.

mod new_sites;

use std::time::Duration;

use directory::{Archive, LayoutError, LogId, Region, ServerId, SiteId};
use server::{Refusal, Request};
use wrenfield_simulation::{Fault, Shape, SplitStep, World};

const TIMEOUT: Duration = Duration::from_secs(90);
const VEHICLES: usize = 24;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn region(name: &str) -> Region {
    Region(Some(name.into()))
}

/// The sites stand in a row, so neighbours in different regions would share shards if nothing kept them apart.
fn reporting(seed: u64, servers_in_sites: &[u16], regions: &'static [&'static str]) -> World {
    let shape = Shape {
        servers_in_sites: servers_in_sites.into(),
        regions,
        periods_ms: &[200, 500],
        flush_bytes: 8 << 10,
        replace_after: seconds(5),
        route_churn: 0.05,
        ..Shape::calm(0, 0, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(TIMEOUT);
    world.is_reporting = true;
    world.run_for(seconds(2));
    world
}

fn two_regions(seed: u64) -> World {
    reporting(
        seed,
        &[2, 2, 1, 1, 2, 2],
        &["eu", "eu", "eu", "us", "us", "us"],
    )
}

fn assert_heals(world: &mut World) {
    world.run_until_whole(TIMEOUT);
    world.run_for(seconds(1));
    world.run_until_acked(seconds(15));
    world.assume_repaired();
    world.audit();
}

#[test]
fn a_shard_that_loses_a_server_waits_for_one_in_its_own_region() {
    let mut world = two_regions(1);
    world.inflict(Fault::Abandon(ServerId(5)));
    world.inflict(Fault::Remove(ServerId(5)));
    world.run_for(seconds(15));
    world.check_borders();
    world.run_until_acked(seconds(5));
    let layout = world.status().layout;
    assert_eq!(layout.regions_without_room(|_| true), [&region("eu")]);

    world.inflict(Fault::Add(SiteId(3)));
    assert_heals(&mut world);
}

#[test]
fn a_drain_that_would_leave_a_region_too_small_is_refused() {
    let mut world = two_regions(2);
    let refusal = world.answer_to(Request::Drain { id: ServerId(10) });
    let (region, usable) = (region("us"), 4);
    let too_small = Refusal::Layout(LayoutError::RegionTooSmall { region, usable });
    assert_eq!(refusal.err(), Some(too_small));
}

#[test]
fn each_region_archives_to_its_own_store_and_one_that_has_none_keeps_its_history() {
    let mut world = two_regions(3);
    let parent = world.shard_of(0);
    world.split(parent);
    assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
    let mut archive = None;
    for name in ["eu", "us"] {
        assert!(world.archived_at(name).is_empty());
        let with_it = Archive::with_store(archive.as_ref(), &region(name), name.into());
        world.set_archive(
            archive
                .insert(Archive {
                    after_s: 3,
                    ..with_it
                })
                .clone(),
        );
        world.run_for(seconds(20));
        assert!(!world.archived_at(name).is_empty());
    }
    let layout = &world.directory().layout;
    for name in ["eu", "us"] {
        for (shard, ..) in world.archived_at(name) {
            let home = layout.shards[&shard].placement.home;
            assert_eq!(*layout.region_of(home), region(name), "shard {shard}");
        }
    }
    assert_heals(&mut world);
}

#[test]
fn a_whole_site_retires_and_its_vehicles_shards_find_a_home_in_their_region() {
    // The nearest sites to the fourth are the third and, across the border, the fifth.
    let regions = &["eu", "eu", "eu", "eu", "us", "us", "us"];
    let mut world = reporting(4, &[2, 2, 1, 2, 1, 2, 2], regions);
    let homed_at = |world: &World, site| {
        let shards = world.directory().layout.shards.iter();
        let there = shards.filter(|(_, it)| it.placement.home == SiteId(site));
        Vec::from_iter(there.map(|(&id, _)| id))
    };
    let (orphans, hellos) = (homed_at(&world, 4), world.hellos_sent());
    assert!((0..VEHICLES).any(|vehicle| orphans.contains(&world.shard_of(vehicle))));
    for id in [6, 7] {
        world.inflict(Fault::Retire(ServerId(id)));
    }
    assert_heals(&mut world);
    assert!(orphans.iter().all(|it| homed_at(&world, 3).contains(it)));
    assert_eq!(world.hellos_sent(), hellos);

    // Its vehicles enrol in the same roots if it opens again.
    world.inflict(Fault::Add(SiteId(4)));
    assert_heals(&mut world);
    assert_eq!(homed_at(&world, 4), orphans);
}

#[test]
fn a_region_that_has_grown_and_split_shrinks_to_five_servers_and_loses_its_first_site() {
    let regions = &["eu", "eu", "eu", "us", "us", "us", "us"];
    let mut world = reporting(5, &[2, 2, 1], regions);
    for site in [4, 4, 5, 5, 6, 6, 7] {
        world.inflict(Fault::Add(SiteId(site)));
    }
    world.run_until_whole(TIMEOUT);
    let root = world.add_root(SiteId(4));
    let vehicles = [(); 8].map(|()| world.enroll(root, Duration::from_millis(100)));
    for _ in 0..2 {
        world.run_for(seconds(4));
        let parent = world.shard_of(vehicles[0]);
        world.split(parent);
        assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
    }

    // A third split is under way as the site begins to leave.
    let (parent, hellos) = (world.shard_of(vehicles[1]), world.hellos_sent());
    world.split(parent);
    assert!(world.run_until_step(parent, SplitStep::Listed, TIMEOUT));
    for id in [6, 7] {
        world.inflict(Fault::Retire(ServerId(id)));
    }
    assert_heals(&mut world);
    let layout = &world.directory().layout;
    let family = layout.shard_ids().filter(|it| it.prefix() == root.prefix());
    let family = Vec::from_iter(family);
    assert_eq!(family.len(), 7);
    for shard in family {
        let holders = world.holders(LogId::Shard(shard));
        assert_eq!(holders, [8, 9, 10, 11, 12].map(ServerId));
        assert_ne!(layout.shards[&shard].placement.home, SiteId(4));
    }
    assert_eq!(world.hellos_sent(), hellos);
    let refusal = world.answer_to(Request::AddRoot { site: SiteId(4) }).err();
    assert_eq!(refusal, Some(LayoutError::EmptySite(SiteId(4)).into()));
}
