//! Stalls that must end when their cause does. Times here are simulated, so they are the same on any machine.

use std::time::Duration;

use directory::{LogId, ServerId};
use server::{KeyRecord, Name, Refusal, Request};
use wire::{Fingerprint, SessionId, ShardId};
use wrenfield_simulation::{Fault, OnDisk, Shape, SlowNet, SplitStep, World};

const TIMEOUT: Duration = seconds(90);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn whole(seed: u64, shape: Shape) -> World {
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(TIMEOUT);
    world
}

fn bytes_sent(world: &mut World) -> u64 {
    world.take_traffic().values().map(|it| it.bytes_sent).sum()
}

/// The `nth` call's worth of idle vehicles, in vehicle 0's shard. Neither their ids nor their keys compress.
fn idle_vehicles(world: &World, nth: u64) -> Vec<(SessionId, Fingerprint, Name)> {
    let prefix = world.session_of(0).prefix();
    let vehicle = |number: u64| {
        let hash = |seed| xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), seed);
        let key = Fingerprint((hash(1) | 1).try_into().unwrap());
        let name = "idle".parse().unwrap();
        (SessionId::new(prefix, hash(0) >> 16), key, name)
    };
    (nth * 4096..(nth + 1) * 4096).map(vehicle).collect()
}

/// A shard of 100,000 sessions that has just closed, in a group whose servers each send at this rate.
fn splitting(seed: u64, bytes_per_s: u32) -> (World, ShardId) {
    let mut world = whole(seed, Shape::calm(5, 2, 1));
    for nth in 0..25 {
        let (vehicles, by_admin) = (idle_vehicles(&world, nth), true);
        assert!(
            world
                .answer_to(Request::Register { vehicles, by_admin })
                .is_ok()
        );
    }
    world.run_until_whole(TIMEOUT);
    let narrow = SlowNet {
        bytes_per_s: Some(bytes_per_s),
        ..SlowNet::default()
    };
    for id in world.servers() {
        world.inflict(Fault::SlowNet(id, narrow));
    }
    let parent = world.shard_of(0);
    world.split(parent);
    assert!(world.run_until_step(parent, SplitStep::Closed, TIMEOUT));
    world.take_traffic();
    (world, parent)
}

/// Each session crosses one link in a page, and four in a compressed entry.
const SPLIT_BYTES: u64 = 25 * 4096 * (67 + 4 * 18);

#[test]
fn a_split_over_narrow_links_sends_its_sessions_once() {
    for (seed, bytes_per_s) in [(1, 2_500_000), (2, 1_000_000), (3, 400_000)] {
        let (mut world, parent) = splitting(seed, bytes_per_s);
        let (began, elections) = (world.now(), world.elections());
        // As if one link carried it all.
        let needed = seconds(SPLIT_BYTES) / bytes_per_s;
        let is_done = world.run_until_step(parent, SplitStep::Done, needed);
        let (took, sent) = (world.now() - began, bytes_sent(&mut world));
        let elections = world.elections() - elections;
        println!("{bytes_per_s} B/s: {took:?}, {sent} bytes, {elections} elections");
        assert!(is_done && sent < SPLIT_BYTES);
        // Even the smallest window shows as lag on the narrowest link.
        assert!(elections <= 2 || bytes_per_s < 1_000_000);
        world.push_reports(0, 1);
        world.run_until_acked(seconds(5));
    }
}

#[test]
#[should_panic(expected = "the split stopped acks")]
fn known_issue_4006_a_split_on_slow_disks_stops_acks_for_3_s_at_most() {
    let mut world = whole(1, Shape::calm(5, 1, 1));
    for nth in 0..15 {
        let (vehicles, by_admin) = (idle_vehicles(&world, nth), true);
        (world.answer_to(Request::Register { vehicles, by_admin })).unwrap();
    }
    for id in world.servers() {
        world.inflict(Fault::SlowDisk(id, ms(200)));
    }
    let parent = world.shard_of(0);
    world.split(parent);
    assert!(world.run_until_step(parent, SplitStep::Closed, TIMEOUT));

    world.push_reports(0, 1);
    let took = world.run_until_acked(TIMEOUT);

    assert!(took <= seconds(3), "the split stopped acks for {took:?}");
}

#[test]
fn an_import_goes_on_from_where_the_last_leader_left_it() {
    let (mut world, parent) = splitting(1, 1_000_000);
    let began = world.now();
    assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
    let (undisturbed, once) = (world.now() - began, bytes_sent(&mut world));

    let (mut world, parent) = splitting(1, 1_000_000);
    world.run_for(undisturbed * 2 / 3);
    let children = world.children_of(parent).unwrap();
    for child in children {
        let leader = world.leader_of(LogId::Shard(child)).unwrap();
        world.inflict(Fault::Pause(leader));
        world.inflict_after(seconds(1), Fault::Resume(leader));
    }
    assert!(world.run_until_step(parent, SplitStep::Done, TIMEOUT));
    let sent = bytes_sent(&mut world);
    assert!(
        sent < SPLIT_BYTES.min(once * 5 / 4),
        "{sent} bytes, against {once}"
    );

    // No session was skipped, and the children know that each has another key.
    let sessions = |log| world.status_of(LogId::Shard(log)).sessions;
    assert_eq!(children.map(sessions).iter().sum::<u64>(), 25 * 4096);
    for nth in 0..25 {
        for (id, _, name) in idle_vehicles(&world, nth).into_iter().step_by(64) {
            let other_key = Fingerprint(2.try_into().unwrap());
            let answer = world.answer_to(Request::Register {
                vehicles: vec![(id, other_key, name)],
                by_admin: true,
            });
            assert!(matches!(answer, Err(Refusal::SessionTaken(_))), "{id}");
        }
    }
}

#[test]
fn a_split_that_has_too_few_servers_is_refused_and_spends_no_ids() {
    for is_removed in [true, false] {
        let mut world = whole(1, Shape::calm(5, 1, 1));
        let (shard, lost) = (world.shard_of(0), ServerId(5));
        world.inflict(Fault::Kill(lost));
        if is_removed {
            world.inflict(Fault::Remove(lost));
        }
        world.run_for(seconds(8));
        let serials = world.directory().layout.last_serials.clone();

        let refusal = world.answer_to(Request::Split { shard }).err();
        let refusal = refusal.expect("it is refused").to_string();
        assert!(refusal.contains("server 5"), "{refusal}");
        world.run_for(seconds(1));
        assert_eq!(world.directory().layout.last_serials, serials);

        world.inflict(match is_removed {
            true => Fault::Add(directory::SiteId(5)),
            false => Fault::Restart(lost, OnDisk::Kept),
        });
        world.split(shard);
        assert!(world.run_until_step(shard, SplitStep::Done, TIMEOUT));
    }
}

#[test]
fn registrations_that_come_all_at_once_make_no_huge_entry() {
    let mut world = whole(1, Shape::calm(5, 1, 1));
    let leader = world.leader_of(LogId::Shard(world.shard_of(0))).unwrap();
    world.take_traffic();
    for nth in 0..150 {
        // As `restore` repeats them, which takes one step.
        let record = |(session, key, name)| KeyRecord {
            session,
            key_serial: 0,
            public_key: Some(key),
            name: Some(name),
            revoked: false,
            replacements: Vec::new(),
        };
        let records = idle_vehicles(&world, nth).into_iter().map(record);
        world.command_once_at(leader, Request::Reinstate(records.collect()));
    }
    world.run_for(seconds(5));
    let largest = world.take_traffic()[&leader].largest_frame_bytes;
    assert!(
        ((1 << 19)..(4 << 20)).contains(&largest),
        "a frame of {largest} bytes"
    );
}

fn cut(world: &mut World, a: u16, b: u16, lasts: Duration) {
    world.inflict(Fault::Partition {
        from: vec![ServerId(a)],
        to: vec![ServerId(b)],
        lasts,
        one_way: false,
        stalls: false,
    });
}

/// Servers 1 and 2 each follow a shard that the other leads, and commit it with server 3. The rest are far away.
#[test]
fn a_link_that_was_cut_is_used_again() {
    let shape = Shape {
        periods_ms: &[300],
        ..Shape::calm(5, 1, 20)
    };
    let mut world = World::new(1, shape);
    for site in [4, 5] {
        world.inflict(Fault::SlowSite(directory::SiteId(site), ms(50)));
    }
    world.run_until_whole(TIMEOUT);
    world.keep_vehicles_at_home();
    world.is_reporting = true;
    let mean_wait = |world: &mut World| {
        world.run_for(seconds(30));
        let since = world.now();
        world.run_for(seconds(11));
        let waits = world.waits_of_reports_due(since..since + seconds(10));
        waits.iter().sum::<Duration>() / waits.len() as u32
    };
    let before = mean_wait(&mut world);
    cut(&mut world, 1, 2, seconds(4));
    let after = mean_wait(&mut world);
    assert!(after < before + ms(5), "{before:?}, and then {after:?}");
}

#[test]
fn the_lead_is_not_handed_to_a_server_that_cannot_win() {
    for seed in 1..=4 {
        let shape = Shape {
            periods_ms: &[300],
            ..Shape::calm(5, 1, 20)
        };
        let mut world = whole(seed, shape);
        world.is_reporting = true;
        world.run_for(seconds(3));
        // Only server 5 reaches a quorum.
        for (a, b) in [(1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)] {
            cut(&mut world, a, b, seconds(70));
        }
        world.run_for(seconds(8));
        for _ in 0..600 {
            world.run_for(ms(100));
            let led = world.logs_led_by(ServerId(5));
            assert_eq!(led, 6, "seed {seed}, at {:?}", world.now());
        }

        world.run_until(seconds(15), |world| {
            let leads = |id: ServerId| world.logs_led_by(id) > 0;
            (!world.servers().into_iter().all(leads)).then(|| "a lead has not gone back".into())
        });
    }
}

/// The loops wait for a core after every turn, and have time to spare all the same.
#[test]
fn a_backlog_clears_on_a_host_whose_cores_others_are_using() {
    const VEHICLES: usize = 3000;
    let shape = Shape {
        periods_ms: &[100],
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = whole(1, shape);
    for id in world.servers() {
        world.inflict(Fault::SlowCpu(id, ms(2)));
    }
    world.is_reporting = true;
    world.run_for(seconds(1));
    (0..VEHICLES).for_each(|index| world.inflict(Fault::Offline(index, seconds(8))));
    world.run_for(seconds(8));
    world.run_for(seconds(10));
    let since = world.now();
    world.run_for(seconds(1));
    let acked = world.waits_of_reports_due(since..world.now()).len();
    assert!(acked > VEHICLES * 8, "{acked} fresh reports had an ack");
}
