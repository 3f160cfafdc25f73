//! A shard splits while its vehicles report. The world holds every ack to the promises meanwhile.

use std::time::Duration;

use directory::Phase;
use wrenfield_simulation::{Shape, SplitStep, World};

const TIMEOUT: Duration = Duration::from_secs(60);
const VEHICLES: usize = 30;

fn reporting(seed: u64, sites: usize, servers_a_site: u16) -> World {
    let shape = Shape {
        periods_ms: &[100],
        flush_bytes: 16 << 10,
        ..Shape::calm(sites, servers_a_site, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(TIMEOUT);
    world.is_reporting = true;
    world.run_for(Duration::from_secs(2));
    world
}

#[test]
fn a_shard_splits_three_times_over_with_a_short_pause_and_no_handshake() {
    let mut world = reporting(1, 5, 1);
    let (hellos, began) = (world.hellos_sent(), world.now());
    for depth in 1..=3 {
        let parent = world.shard_of(0);
        world.split(parent);
        for step in SplitStep::ALL {
            assert!(world.run_until_step(parent, step, TIMEOUT), "{step:?}");
        }
        let layout = &world.directory().layout;
        assert_eq!(layout.phase(parent), Some(Phase::Closed));
        assert_eq!(layout.shards[&world.shard_of(0)].bucket.depth, depth);
    }
    world.run_until_acked(TIMEOUT);
    let waits = world.waits_of_reports_due(began..world.now());
    let longest = waits.into_iter().max().unwrap();
    assert!(longest < Duration::from_millis(250), "{longest:?}");
    assert_eq!(world.hellos_sent(), hellos);
    world.run_until_whole(TIMEOUT);
    world.assume_repaired();
}
