//! Vehicles that share a full network do not keep it full with their retries.

use std::time::Duration;

use wrenfield_vehicle::{Paths, Ports};

use crate::world::{HOUR, Link, World, ms, secs};

const VEHICLES: usize = 100;

/// After ten seconds of silence, the network has `room` times what the vehicles need in calm, both ways together.
/// It drops the rest at random. Gives the datagrams that each report took, both ways, in each 20 s that followed.
fn datagrams_a_report(room: f64) -> Vec<f64> {
    let mut worlds = Vec::from_iter((0..VEHICLES as u64).map(|it| World::connected(it, HOUR)));
    let (mut offered, mut counts) = (0.0, Vec::new());
    for step in 0..140 * 20 {
        // One vehicle reports in each step.
        let loss = match step {
            ..200 => 0.0,
            200..400 => 1.0,
            _ => 1.0 - f64::min(1.0, 2.0 * room / offered),
        };
        worlds[step % VEHICLES].push(100);
        let mut datagrams = 0;
        for world in &mut worlds {
            world.link = Link {
                loss,
                ..Link::default()
            };
            world.run_for(ms(50));
            datagrams += std::mem::take(&mut world.datagrams);
        }
        offered += (datagrams as f64 - offered) / 20.0;
        counts.push(datagrams);
    }
    worlds.iter_mut().for_each(|it| it.link = Link::default());
    worlds.iter_mut().for_each(World::assert_all_saved_once);
    let spans = counts[400..].chunks(400);
    Vec::from_iter(spans.map(|it| it.iter().sum::<usize>() as f64 / 400.0))
}

#[test]
fn retries_that_arrive_together_do_not_keep_a_network_full() {
    for room in [1.0, 1.2, 1.5] {
        let each = datagrams_a_report(room);
        println!("with room for {room}: {each:.2?}");
        assert!(each[2..].iter().all(|it| *it <= 2.3));
    }
}

#[test]
fn a_poor_radio_is_seldom_taken_for_a_crowd() {
    // The loss each way, and how many reports in a hundred must wait for less than a second.
    for (loss, percent) in [(0.1, 99), (0.2, 90)] {
        let mut world = World::connected(1, HOUR);
        world.link.loss = loss;
        world.report_every(secs(5), 2000);
        world.waits.sort_unstable();
        let wait = world.waits[20 * percent];
        assert!(wait < secs(1), "{wait:?} at a loss of {loss}");
    }
}

/// While a shard is down, some servers say Busy and others say nothing.
#[test]
fn one_outage_is_not_taken_for_a_crowd_though_refusals_break_its_silence() {
    for seed in 0..20 {
        let mut world = World::connected(seed, HOUR);
        let before = world.group.session.position.next;
        world.group.busy_ms = Some(150);
        world.push(100);
        for _ in 0..4 {
            world.link.loss = 0.0;
            world.events.clear();
            while world.events.is_empty() {
                world.run_for(ms(10));
            }
            world.link.loss = 1.0;
            world.run_for(ms(2500));
        }

        (world.link.loss, world.group.busy_ms) = (0.0, None);
        world.run_for(ms(2500));

        assert_eq!(world.group.session.position.next, before + 1, "seed {seed}");
    }
}

/// The vehicles share an uplink that is twice as wide as they need, with a queue of this length, and it is out for a while.
/// Gives the seconds from its return until no more reports wait than in calm.
fn seconds_to_clear(paths: Paths, queue: Duration, outage_s: usize) -> Option<usize> {
    let new = |it| World::connected(it, HOUR).with_paths(paths);
    let mut worlds = Vec::from_iter((0..VEHICLES as u64).map(new));
    let (radio, mut is_free_at) = (Some((53, queue)), Duration::ZERO);
    let outage = 25..25 + outage_s;
    for step in 0..(outage.end + 180) * 20 {
        let second = step / 20;
        worlds[step % VEHICLES].push(100);
        for world in &mut worlds {
            world.link = match outage.contains(&second) {
                true => Link::DOWN,
                false => Link {
                    radio,
                    ..Link::default()
                },
            };
            world.radio_is_free_at = is_free_at;
            world.run_for(ms(50));
            is_free_at = world.radio_is_free_at;
        }
        let held = worlds.iter().map(|it| it.vehicle.pending()).sum::<usize>();
        if second >= outage.end && held <= VEHICLES / 10 {
            worlds.iter_mut().for_each(World::assert_all_saved_once);
            return Some(second - outage.end);
        }
    }
    None
}

/// Bug 4002.
#[test]
fn vehicles_that_share_a_link_let_its_queue_drain_however_deep_it_is() {
    for paths in [Paths::AS_IN_0_3, Paths::new(4, Ports::Several)] {
        for (queue_s, outage_s) in [
            (1, 20),
            (2, 20),
            (3, 20),
            (5, 20),
            (9, 20),
            (15, 20),
            (40, 20),
            (5, 60),
            (15, 60),
        ] {
            let took = seconds_to_clear(paths, secs(queue_s), outage_s);
            println!("{paths:?}, a queue of {queue_s} s, out for {outage_s} s: {took:?}");
            // Beyond ten seconds, every round of acks costs a handshake too.
            let most = if queue_s < 10 { 3 * outage_s } else { 180 };
            assert!(took.is_some_and(|it| it <= most));
        }
    }
}

#[test]
fn a_server_that_was_paused_is_not_taken_for_a_queue() {
    for (seed, pause_s) in (0..10).flat_map(|seed| [4, 9, 15, 30].map(|it| (seed, it))) {
        let mut world = World::connected(seed, HOUR);
        world.link.extra = secs(pause_s) / 2;
        world.push(100);
        world.transmit();
        // Only the first try is answered, and whatever follows that is lost too.
        world.run_for(ms(1));
        world.link.loses_every = Some(1);
        world.run_for(secs(pause_s) + ms(200));
        world.report_every(secs(3), 1);
        world.link = Link::default();

        let took = world.drain();
        assert!(took <= secs(8), "{took:?} after a pause of {pause_s} s");
    }
}
