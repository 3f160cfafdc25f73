//! What the control plane does differently in a large group. `examples/large.rs` has its costs at 1,000 servers.

use std::time::Duration;

use directory::{Archive, SiteId};
use storage::backups;
use wrenfield_simulation::{Fault, Shape, World};

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(30);

#[test]
fn a_change_spreads_as_a_patch_and_a_plan_that_is_made_off_the_loop_replaces_a_dead_server() {
    let shape = Shape {
        replace_after: 5 * SECOND,
        ..Shape::calm(33, 4, 4)
    };
    let mut world = World::new(1, shape);
    world.run_until_whole(TIMEOUT);
    assert!(world.directory().layout.turns_to_plan() > 1);
    let dead = world.servers()[9];
    world.inflict(Fault::Kill(dead));
    world.run_for(2 * SECOND);

    let median_bytes_in = |world: &mut World| {
        world.take_traffic();
        world.run_for(SECOND);
        let mut bytes = Vec::from_iter(world.take_traffic().values().map(|it| it.bytes_received));
        bytes.sort();
        bytes[bytes.len() / 2] as usize
    };
    let (usual, version) = (median_bytes_in(&mut world), world.directory().version);
    world.inflict(Fault::Add(SiteId(1)));
    let most = (0..3).map(|_| median_bytes_in(&mut world)).max().unwrap();
    assert!(world.oldest_directory_version() > version);
    let (_, whole) = directory::GroupVersion::encode(world.directory());
    assert!(
        most < usual + whole.len() / 2,
        "{usual} {most} {}",
        whole.len()
    );

    world.run_until(TIMEOUT, |world| {
        let log = world.directory().layout.logs_held_by(dead).next()?;
        Some(format!("{log} is still on server {dead}"))
    });
}

#[test]
fn backups_share_a_layout_and_can_do_without_either_of_its_copies() {
    let mut world = World::new(2, Shape::calm(5, 2, 4));
    world.run_until_whole(TIMEOUT);
    world.set_archive(Archive::new("lake".into(), 3));
    let group = world.directory().group;
    world.run_until(TIMEOUT, |world| {
        let store = world.store_at("lake");
        let mut shards = world.directory().layout.shard_ids();
        let late = shards.find(|it| matches!(backups::read(&store, group, *it), Ok(None)))?;
        Some(format!("shard {late} has no backup"))
    });
    let folder = format!("group-{group:016x}/layouts");
    let copies = world.store_at("lake").names(&folder).unwrap();
    let copies = Vec::from_iter(copies.iter().map(|it| format!("{folder}/{it}")));
    assert_eq!(copies.len(), 2);
    let unreadable = |world: &World| {
        let (store, directory) = (world.store_at("lake"), world.directory());
        let is_unreadable = |shard: &_| match backups::read(&store, group, *shard) {
            Ok(backup) => backup
                .unwrap()
                .tagged_under(group, &directory.roots())
                .is_none(),
            Err(error) => error.to_string().contains("put one back"),
        };
        directory.layout.shard_ids().filter(is_unreadable).count()
    };
    let garble = |world: &World, path: &str| {
        let mut bytes = world.store_at("lake").read_whole(path).unwrap();
        bytes[20] ^= 1;
        world.store_at("lake").put(path, &bytes).unwrap();
    };

    garble(&world, &copies[0]);
    assert_eq!(unreadable(&world), 0);
    world.store_at("lake").delete(&copies[1]).unwrap();
    assert!(unreadable(&world) > 1);

    world.run_for(7 * SECOND);
    garble(&world, &copies[1]);
    assert_eq!(unreadable(&world), 0, "the next backups mend both");
}
