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

/// It goes by what is on the disks, as well as by the directory.
fn assert_no_copy_is_abroad(world: &World) {
    let layout = &world.directory().layout;
    for shard in layout.shard_ids() {
        let home = layout.shards[&shard.prefix().root()].placement.home;
        let mut holders = world.holders(LogId::Shard(shard));
        let has_pieces = |id: &ServerId| world.pieces_on(*id).iter().any(|(of, _)| *of == shard);
        holders.extend(world.servers().into_iter().filter(has_pieces));
        for id in holders {
            let (is, should_be) = (layout.region_of_server(id), layout.region_of(home));
            assert_eq!(is, Some(should_be), "server {id} has shard {shard}");
        }
    }
}

fn assert_heals(world: &mut World) {
    world.run_until_whole(TIMEOUT);
    world.run_for(seconds(1));
    world.run_until_acked(seconds(15));
    assert_no_copy_is_abroad(world);
    world.assume_repaired();
    world.audit();
}

#[test]
fn a_shard_that_loses_a_server_waits_for_one_in_its_own_region() {
    let mut world = two_regions(1);
    world.inflict(Fault::Abandon(ServerId(5)));
    world.inflict(Fault::Remove(ServerId(5)));
    world.run_for(seconds(15));
    assert_no_copy_is_abroad(&world);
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
}
