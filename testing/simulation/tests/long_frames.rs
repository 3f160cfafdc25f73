//! Frames that take far longer to cross a link than any of Raft's timeouts.

use std::time::Duration;

use directory::{LogId, ServerId, SiteId};
use wrenfield_simulation::{Fault, Shape, World};

const SITES: u16 = 5;
/// Each reports every 8 s.
const VEHICLES: usize = 400;
/// About three times what those need.
const BYTES_PER_S: u32 = 40_000;

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn reporting(seed: u64) -> World {
    let shape = Shape {
        periods_ms: &[8000],
        delay_a_site: ms(5),
        flush_bytes: 32 << 20,
        log_file_bytes: 4 << 20,
        ..Shape::calm(SITES.into(), 1, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(seconds(20));
    world.route_vehicles_home();
    (0..VEHICLES).for_each(|index| world.push_reports(index, 1));
    world.run_until_acked(seconds(10));
    world.is_reporting = true;
    world.run_for(seconds(3));
    world
}

fn squeeze(world: &mut World, sites: impl IntoIterator<Item = u16>, bytes_per_s: u32) {
    (sites.into_iter())
        .for_each(|it| world.inflict(Fault::SqueezeSite(SiteId(it), Some(bytes_per_s))));
}

fn amid_a_backlog(seed: u64) -> World {
    let mut world = reporting(seed);
    (0..VEHICLES).for_each(|index| world.push_reports(index, 20));
    world.run_for(ms(10 * seed));
    world
}

fn assert_is_prompt(world: &mut World) {
    let began = world.now();
    world.run_for(seconds(10));
    world.run_until_acked(seconds(2));
    let waits = world.p99_by_second(began);
    assert!(waits.iter().all(|it| *it < seconds(2)), "{waits:?}");
}

/// Bug 4003. Each of these seeds had 70 elections or more, and most no ack, in 90 s.
#[test]
fn links_that_narrow_amid_a_backlog_hold_shards_up_only_for_what_was_under_way() {
    for seed in 1..=5 {
        let mut world = amid_a_backlog(seed);
        let elections = world.elections();
        squeeze(&mut world, 1..=SITES, BYTES_PER_S);

        world.run_until_acked(seconds(45));

        world.run_for(seconds(15));
        assert_is_prompt(&mut world);
        assert!(world.elections() <= elections + 10, "seed {seed}");
    }
}

/// Three voters are left, and only one has a long entry. So it alone can be elected, and must send that to the others.
#[test]
fn a_new_leader_commits_an_entry_that_outlasts_every_timeout() {
    for seed in 1..=4 {
        let mut world = reporting(seed);
        world.is_reporting = false;
        world.run_until_acked(seconds(2));
        let shard = world.shard_of(0);
        let log = LogId::Shard(shard);
        let (leader, mut others) = (world.leader_of(log).unwrap(), world.holders(log));
        others.retain(|it| *it != leader);
        let heir = others.pop().unwrap();

        // So that one turn takes all the packets.
        world.inflict(Fault::Pause(leader));
        for index in Vec::from_iter((0..VEHICLES).filter(|it| world.shard_of(*it) == shard)) {
            world.push_reports(index, 20);
        }
        world.run_for(ms(150));
        world.inflict(Fault::Partition {
            from: vec![leader],
            to: others.clone(),
            lasts: seconds(1),
            one_way: true,
            stalls: false,
        });
        world.inflict(Fault::Resume(leader));
        world.run_for(ms(120));
        world.inflict(Fault::CutPower(leader));
        world.inflict(Fault::CutPower(others[0]));
        squeeze(&mut world, 1..=SITES, BYTES_PER_S);

        world.run_until(seconds(20), |world| {
            (!world.leads(heir, log)).then(|| format!("seed {seed}: nothing has committed"))
        });
    }
}

/// Returns how long that took.
fn run_until_replaced(world: &mut World, log: LogId, leader: ServerId) -> Duration {
    world.run_until(seconds(60), |world| {
        (world.leader_of(log) == Some(leader)).then(|| "it still leads".to_owned())
    })
}

#[test]
fn a_leader_whose_link_alone_is_narrow_is_not_waited_for() {
    for seed in 1..=3 {
        let mut world = amid_a_backlog(seed);
        let logs = (0..VEHICLES).map(|it| LogId::Shard(world.shard_of(it)));
        let log = { logs }
            .find(|it| world.leader_of(*it) == Some(ServerId(1)))
            .unwrap();
        squeeze(&mut world, [1], BYTES_PER_S / 8);

        let took = run_until_replaced(&mut world, log, ServerId(1));

        assert!(took < seconds(1), "seed {seed}: {took:?}");
    }
}

#[test]
fn nor_is_one_that_dies_in_the_middle_of_a_frame() {
    for seed in 1..=3 {
        let mut world = amid_a_backlog(seed);
        squeeze(&mut world, 1..=SITES, BYTES_PER_S);
        world.run_for(seconds(2));
        let log = LogId::Shard(world.shard_of(0));
        let leader = world.leader_of(log).unwrap();
        world.inflict(Fault::CutPower(leader));
        (1..=SITES).for_each(|it| world.inflict(Fault::SqueezeSite(SiteId(it), None)));

        let took = run_until_replaced(&mut world, log, leader);

        assert!(took < ms(1500), "seed {seed}: {took:?}");
    }
}
