//! Every server stops at once. Whichever of them can form a quorum must then find a time and serve, with no
//! operator. The world checks throughout that no key outlives its 10 seconds.

use std::time::Duration;

use directory::{ServerId, SiteId};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const DAY_S: i64 = 86_400;
const YEAR_S: i64 = 365 * DAY_S;

fn running(seed: u64, shape: Shape) -> World {
    let mut world = World::new(
        seed,
        Shape {
            rekey_period: 12 * SECOND,
            ..shape
        },
    );
    world.run_until_whole(MINUTE);
    assert_serves(&mut world);
    world
}

/// Also replays the first vehicle's last packet, whose key may have died.
fn assert_serves(world: &mut World) {
    world.inflict(Fault::Spray(0));
    world.push_reports(0, 1);
    world.run_until_acked(15 * SECOND);
}

fn set_clocks(world: &mut World, offset_s: i64) {
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::WallClock(id, offset_s)));
}

fn cut_all_power(world: &mut World) {
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::CutPower(id)));
    world.run_for(SECOND);
}

fn start(world: &mut World, servers: Vec<ServerId>) {
    servers
        .into_iter()
        .for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
}

fn reboot_all(world: &mut World) {
    cut_all_power(world);
    let servers = world.servers();
    start(world, servers);
}

/// Five servers are left, and `dead` more that nobody has removed.
fn after_replacing(dead: u16) -> World {
    let mut world = running(
        1,
        Shape {
            replace_after: 6 * SECOND,
            ..Shape::calm(5, 1, 1)
        },
    );
    for nth in 0..dead {
        world.inflict(Fault::Add(SiteId(nth % 5 + 1)));
        world.run_until_whole(MINUTE);
        world.inflict(Fault::Abandon(ServerId(nth + 1)));
        world.run_until_whole(MINUTE);
    }
    world
}

#[test]
fn dead_servers_that_were_replaced_do_not_count_for_the_time_or_the_date() {
    let mut world = after_replacing(5);

    set_clocks(&mut world, DAY_S);
    reboot_all(&mut world);
    assert_serves(&mut world);

    set_clocks(&mut world, 0);
    world.run_for(6 * SECOND);
    assert_serves(&mut world);
    world.audit();
    assert_eq!(world.last_date_error_ms(0) / 1000, 0);
}

#[test]
fn dead_servers_that_were_replaced_do_not_keep_the_next_from_being_replaced() {
    after_replacing(7);
}

#[test]
fn a_shard_serves_as_soon_as_its_own_voters_are_back_though_most_servers_are_not() {
    let mut world = running(1, Shape::calm(5, 3, 1));
    let voters = world.shard_servers(0);

    cut_all_power(&mut world);
    world.run_for(30 * SECOND);
    start(&mut world, voters.clone());

    assert_serves(&mut world);
    let others = world
        .servers()
        .into_iter()
        .filter(|id| !voters.contains(id))
        .collect();
    start(&mut world, others);
    world.run_until_whole(MINUTE);
    assert_serves(&mut world);
}

fn cut(world: &mut World, from: &[ServerId], to: &[ServerId], lasts: Duration, one_way: bool) {
    world.inflict(Fault::Partition {
        from: from.into(),
        to: to.into(),
        lasts,
        one_way,
        stalls: false,
    });
}

#[test]
fn three_servers_with_fast_clocks_that_restart_while_cut_off_do_not_move_group_time() {
    let mut world = running(1, Shape::calm(5, 3, 1));
    let three = world.shard_servers(0)[..3].to_vec();
    let others = Vec::from_iter(world.servers().into_iter().filter(|id| !three.contains(id)));
    let (before, began) = (world.time_of(others[0]).unwrap(), world.now());

    cut(&mut world, &three, &others, 15 * SECOND, false);
    three
        .iter()
        .for_each(|&id| world.inflict(Fault::WallClock(id, 30 * DAY_S)));
    start(&mut world, three.clone());
    world.run_for(14 * SECOND);
    assert!(
        world.time_of(three[0]).is_some(),
        "they began no era, so this shows nothing"
    );

    world.run_until_whole(MINUTE);
    assert_serves(&mut world);
    for id in world.servers() {
        let passed = world.time_of(id).unwrap().since(before);
        assert!(
            passed.abs_diff(world.now() - began) < SECOND,
            "server {id} has counted {passed:?}"
        );
    }
}

/// Only the leader has the last entry, so nobody else can be elected, and it needs every vote.
#[test]
fn one_broken_link_does_not_stop_a_shard_after_a_blackout() {
    for seed in 0..6 {
        let mut world = running(seed, Shape::calm(5, 1, 1));
        world.run_for(10 * SECOND);
        let leader = world.initial_voters_of(0)[0];
        let others = Vec::from_iter(world.servers().into_iter().filter(|&id| id != leader));
        cut(&mut world, &[leader], &others, SECOND, true);
        world.push_reports(0, 1);
        world.run_for(Duration::from_millis(250));
        cut_all_power(&mut world);

        let (near, far) = ([leader], [others[seed as usize % 4]]);
        match seed % 3 {
            0 => cut(&mut world, &near, &far, MINUTE, false),
            1 => cut(&mut world, &near, &far, MINUTE, true),
            _ => cut(&mut world, &far, &near, MINUTE, true),
        }
        start(&mut world, [near.to_vec(), others].concat());
        world.run_until_acked(15 * SECOND);
        world.audit();
    }
}

#[test]
fn a_log_that_can_do_without_a_broken_link_sends_nothing_round_it() {
    let bytes_sent = |is_broken: bool| {
        let mut world = running(1, Shape::calm(5, 1, 1));
        let [leader, follower, ..] = world.initial_voters_of(0);
        cut(
            &mut world,
            &[leader],
            &[follower],
            MINUTE * u32::from(is_broken),
            false,
        );
        // The answers would outweigh the log.
        world.is_reading = false;
        world.run_for(5 * SECOND);
        world.take_traffic();
        world.push_reports(0, 2000);
        world.run_until_acked(30 * SECOND);
        world.take_traffic()[&follower].bytes_received
    };
    assert!(
        bytes_sent(true) < bytes_sent(false) * 3 / 4,
        "{} {}",
        bytes_sent(true),
        bytes_sent(false)
    );
}

/// Peers queue frames for a server that is down. What those say of revocations is as old as they are.
#[test]
fn frames_from_before_a_restart_do_not_show_a_server_that_its_revocations_are_current() {
    let mut world = running(1, Shape::calm(5, 1, 1));
    let (restarted, others) = (ServerId(5), [1, 2, 3, 4].map(ServerId));
    let (from, to) = (others.to_vec(), vec![restarted]);
    world.inflict(Fault::Kill(restarted));
    world.inflict(Fault::Partition {
        from,
        to,
        lasts: 2 * SECOND,
        one_way: true,
        stalls: true,
    });
    world.run_for(SECOND);
    // Nothing that they say from now on arrives.
    others
        .into_iter()
        .for_each(|id| world.inflict(Fault::Pause(id)));
    start(&mut world, vec![restarted]);
    world.run_for(2 * SECOND);
    assert!(!world.serves_data(restarted));

    others[..2]
        .iter()
        .for_each(|&id| world.inflict(Fault::Resume(id)));
    world.run_for(SECOND);
    assert!(world.serves_data(restarted));
}

#[test]
fn a_start_with_clocks_that_are_centuries_out_is_survived_once_they_are_put_right() {
    for years in [55, 700, -55] {
        let mut world = running(1, Shape::calm(5, 1, 1));
        set_clocks(&mut world, years * YEAR_S);
        reboot_all(&mut world);
        assert_serves(&mut world);

        set_clocks(&mut world, 0);
        start(&mut world, vec![ServerId(1)]);
        world.run_until_whole(15 * SECOND);
        reboot_all(&mut world);
        assert_serves(&mut world);

        world.run_for(30 * SECOND);
        assert_serves(&mut world);
        world.audit();
        assert_eq!(world.last_date_error_ms(0) / 1000, 0, "{years} years");
    }
}

/// Found by two storms, in which such a server could not open packets for a moment.
#[test]
fn a_server_with_an_empty_disk_and_a_slow_clock_starts_no_earlier_than_its_peers_logs() {
    for seed in 0..10 {
        let mut world = running(seed, Shape::calm(5, 1, 1));
        world.run_for(MINUTE);
        let logged = world.time_of(ServerId(1)).unwrap();
        // A follower saves that an entry has committed only along with the next.
        (0..2).for_each(|_| assert_serves(&mut world));

        set_clocks(&mut world, -DAY_S);
        reboot_all(&mut world);
        [1, 2]
            .into_iter()
            .for_each(|id| world.inflict(Fault::Restart(ServerId(id), OnDisk::Empty)));

        for _ in 0..5000 {
            world.run_for(Duration::from_millis(1));
            let earliest = world
                .servers()
                .into_iter()
                .filter_map(|id| world.time_of(id))
                .min();
            assert!(
                earliest.is_none_or(|time| time >= logged),
                "seed {seed}: {earliest:?} < {logged:?}"
            );
        }
        assert_serves(&mut world);
    }
}
