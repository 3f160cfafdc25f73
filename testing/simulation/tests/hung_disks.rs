//! Leaders whose disks hang or crawl, while their processes go on answering.

use std::time::Duration;

use directory::{LogId, ServerId};
use server::{Answer, Health, Request};
use wrenfield_simulation::{Calls, DiskFault, Effect, Fault, Shape, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn running(seed: u64, servers_in_sites: &[u16]) -> World {
    let shape = Shape {
        servers_in_sites: servers_in_sites.into(),
        flush_bytes: 16 << 10,
        ..Shape::calm(0, 0, 1)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(seconds(20));
    world.push_reports(0, 1);
    world.run_until_acked(seconds(5));
    world.run_for(seconds(5));
    world
}

fn hang(world: &mut World, server: ServerId, paths: &'static str) {
    world.inflict(Fault::FailDisk(
        server,
        DiskFault::of(Calls::Syncs, paths, Effect::Hang),
    ));
}

/// About one flush's worth of reports each second.
fn load(world: &mut World, span_s: u64) {
    for _ in 0..span_s {
        world.push_reports(0, 100);
        world.run_for(seconds(1));
    }
}

fn leader(world: &mut World) -> (Option<ServerId>, u64) {
    let replica = world
        .status_of(LogId::Shard(world.session_of(0).prefix().root()))
        .replica;
    (replica.leader, replica.term)
}

/// From now on the shard keeps up with its load under one leader, and the hung servers are named.
fn is_replaced(mut world: World, hung: &[ServerId]) {
    world.run_until_acked(seconds(15));
    let successor = leader(&mut world);
    load(&mut world, 40);
    world.run_until_acked(seconds(2));
    assert_eq!(leader(&mut world), successor);
    assert!(
        hung.iter()
            .all(|&id| world.is_slow(id) && world.logs_led_by(id) == 0)
    );

    hung.iter()
        .for_each(|&id| world.inflict(Fault::MendDisk(id)));
    world.run_until(seconds(60), |world| {
        let is_back =
            world.health_of(hung[0]) == Some(Health::Healthy) && world.logs_led_by(hung[0]) > 0;
        (!is_back).then(|| "it is not back".into())
    });
    world.audit();
}

/// Two at once, so that leadership must not pass from one to the other.
#[test]
fn leaders_whose_flushes_hang_hand_over_to_a_sound_voter_in_one_step() {
    for (seed, other) in (1..=6).flat_map(|seed| (1..5).map(move |other| (seed, other))) {
        let mut world = running(seed, &[1; 5]);
        let (hung, (_, term)) = (
            [0, other].map(|place| world.initial_voters_of(0)[place]),
            leader(&mut world),
        );
        hung.into_iter()
            .for_each(|id| hang(&mut world, id, "shards/"));
        load(&mut world, 12);
        assert_eq!(
            leader(&mut world).1,
            term + 1,
            "seed {seed}, with {hung:?} hung"
        );
        if seed == 1 {
            is_replaced(world, &hung);
        }
    }
}

/// Each judge in the second site has only one other server to compare the leader with.
#[test]
fn a_leader_whose_whole_disk_hangs_is_replaced_in_the_smallest_group_with_one_server_away() {
    let mut world = running(1, &[2, 2, 1]);
    let hung = world.initial_voters_of(0)[0];
    world.inflict(Fault::Kill(ServerId(if hung.0 == 5 { 1 } else { 5 })));
    hang(&mut world, hung, "");
    world.push_reports(0, 1);
    world.run_for(seconds(3));
    assert_eq!(world.logs_led_by(hung), 0);
    is_replaced(world, &[hung]);
}

/// Its flushes do finish, between stalls of 8 s.
#[test]
fn a_leader_whose_flushes_crawl_hands_over() {
    let mut world = running(1, &[1; 5]);
    let (slow, (_, term)) = (world.initial_voters_of(0)[0], leader(&mut world));
    for _ in 0..8 {
        hang(&mut world, slow, "shards/");
        load(&mut world, 8);
        world.inflict(Fault::MendDisk(slow));
        world.run_for(Duration::from_millis(50));
    }
    assert_eq!(
        (world.logs_led_by(slow), leader(&mut world).1),
        (0, term + 1)
    );
    world.run_until_acked(seconds(2));
}

/// The leader's disk is the last to recover each time, by more than would condemn it among idle disks.
#[test]
fn leadership_stays_put_when_all_five_stall_alike() {
    let mut world = running(1, &[1; 5]);
    let (before, voters) = (leader(&mut world), world.initial_voters_of(0));
    for _ in 0..3 {
        voters
            .into_iter()
            .for_each(|id| hang(&mut world, id, "shards/"));
        load(&mut world, 10);
        voters[1..]
            .iter()
            .for_each(|&id| world.inflict(Fault::MendDisk(id)));
        load(&mut world, 10);
        world.inflict(Fault::MendDisk(voters[0]));
        // All may be acknowledged already, and its disk would then hang again before it had written anything.
        world.run_for(seconds(1));
        world.run_until_acked(seconds(30));
    }
    assert_eq!(leader(&mut world), before);
}

/// The other servers are idle, so beside them all five of the shard's stand out. None would lead it better.
#[test]
fn leadership_stays_put_when_a_shard_is_offered_far_more_than_its_disks_can_flush() {
    let mut world = running(1, &[2; 5]);
    let (before, voters) = (leader(&mut world), world.initial_voters_of(0));
    for (id, ms) in voters.into_iter().zip([1000, 600, 700, 800, 900]) {
        world.inflict(Fault::SlowDisk(id, Duration::from_millis(ms)));
    }
    world.push_reports(0, 20_000);
    load(&mut world, 60);
    assert!(
        world.acceptances(0) < 13_000,
        "the shard was not overloaded"
    );
    // On these disks a commit now and then takes so long that the log counts as stalled. The term tells of any move.
    voters
        .into_iter()
        .for_each(|id| world.inflict(Fault::SlowDisk(id, Duration::ZERO)));
    world.run_for(seconds(1));
    assert_eq!(leader(&mut world), before);
}

#[test]
fn queries_are_answered_while_every_voters_flushes_have_piled_up() {
    let mut world = World::new(
        1,
        Shape {
            flush_bytes: 1 << 10,
            ..Shape::calm(5, 1, 10)
        },
    );
    world.run_until_whole(seconds(20));
    world
        .servers()
        .into_iter()
        .for_each(|id| hang(&mut world, id, "shards/"));
    world.is_reporting = true;
    world.run_for(seconds(60));
    let acked = world.acked(0);
    world.run_for(seconds(10));
    assert_eq!(world.acked(0), acked, "the flushes have not piled up");

    world.audit_queries();
}

#[test]
fn a_setting_is_not_done_while_an_entry_that_would_undo_it_is_on_its_way() {
    let mut world = running(1, &[2, 2, 1]);
    world.allow_retention(86_400);
    let leader = world.leader_of(LogId::Control).unwrap();
    let others = Vec::from_iter(world.servers().into_iter().filter(|id| *id != leader));
    others[..3].iter().for_each(|&id| hang(&mut world, id, ""));
    let retain = |world: &mut World, age_s| world.answer_at(leader, Request::Retain { age_s });
    let is_done = |it| matches!(it, Ok(Answer::WaitingFor(logs)) if Vec::is_empty(&logs));

    assert!(!is_done(retain(&mut world, Some(86_400))));
    world.run_for(Duration::from_millis(200));
    assert!(!is_done(retain(&mut world, None)));

    others
        .iter()
        .for_each(|&id| world.inflict(Fault::MendDisk(id)));
    world.run_for(seconds(5));
    assert!((0..3).any(|_| is_done(retain(&mut world, None))));
}
