//! Every log has moved off the five initial voters, and they come back.

use std::time::Duration;

use directory::{Directory, ServerId, SiteId};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn initial_voters_that_return_empty_behind_a_partition_save_nothing_and_end_no_keys() {
    for seed in 0..4 {
        let mut world = World::new(seed, Shape::calm(5, 1, 8));
        world.is_reporting = true;
        world.run_until_whole(MINUTE);
        let initial_voters = world.servers();
        (1..=5).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
        world.run_until_whole(MINUTE);
        initial_voters
            .iter()
            .for_each(|&id| world.inflict(Fault::Drain(id)));
        world.run_until_whole(MINUTE);
        world.run_for(MINUTE);
        let (epochs, lasts) = (world.epochs_offered_by(ServerId(6)), MINUTE / 4);

        let (from, to) = (initial_voters.clone(), world.servers());
        world.inflict(Fault::Partition {
            from,
            to,
            lasts,
            one_way: false,
            stalls: false,
        });
        initial_voters
            .iter()
            .for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Empty)));
        world.inflict(Fault::RepeatBootstrap);
        world.run_for(MINUTE);

        world.run_until_acked(MINUTE);
        world.audit();
        assert_eq!(world.epochs_offered_by(ServerId(6)), epochs, "seed {seed}");
    }
}

#[test]
fn a_directory_that_lacks_the_control_groups_last_move_loses_whatever_its_version() {
    let mut world = World::new(1, Shape::calm(5, 1, 1));
    world.run_until_whole(Duration::from_secs(10));
    let [mut rightful, mut forked] = [(); 2].map(|()| Directory::clone(world.directory()));
    rightful.layout.control.settled_at.generation += 3;
    forked.version += 1000;

    assert!(rightful.merged(&forked) == rightful && forked.merged(&rightful) == rightful);
}
