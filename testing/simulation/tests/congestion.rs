//! Groups in which every server's frames are late. That must not make much more work, or it would feed itself.

use std::{sync::LazyLock, time::Duration};

use directory::SiteId;
use wrenfield_simulation::{Fault, Shape, SlowNet, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

/// Wide enough that most of a server's peers are strangers to it, with every vehicle far from home.
fn after_a_flap(seed: u64) -> World {
    let shape = Shape {
        periods_ms: &[5_000],
        ..Shape::calm(20, 3, 900)
    };
    let vehicles = shape.vehicles;
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(seconds(20));
    (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
    world.run_until_acked(seconds(10));
    world.is_reporting = true;
    world.inflict(Fault::Flap);
    world.run_for(seconds(6));
    world
}

/// What the group did in ten seconds.
#[derive(Debug)]
struct Work {
    frames: u64,
    /// Each costs a real server a TLS handshake, unless the link is warm.
    links: usize,
    elections: u64,
    most_unhealthy: usize,
}

fn work(world: &mut World) -> Work {
    world.take_traffic();
    let (elections, mut most_unhealthy) = (world.elections(), 0);
    for _ in 0..100 {
        world.run_for(ms(100));
        let unhealthy = world
            .servers()
            .into_iter()
            .filter(|&id| !world.is_healthy(id));
        most_unhealthy = most_unhealthy.max(unhealthy.count());
    }
    let traffic = world.take_traffic();
    Work {
        frames: traffic.values().map(|it| it.frames_sent).sum(),
        links: traffic.values().map(|it| it.peers.len()).sum(),
        elections: world.elections() - elections,
        most_unhealthy,
    }
}

/// As with any real queues, some servers are several times as late as others.
#[test]
fn late_frames_make_few_more_frames_and_move_little() {
    for seed in 1..=2 {
        let mut world = after_a_flap(seed);
        let before = work(&mut world);
        for quarters in 1..=4 {
            for id in world.servers() {
                let delay =
                    ms([40, 60, 80, 100, 120, 160, 400][usize::from(id.0) % 7]) * quarters / 4;
                world.inflict(Fault::SlowNet(
                    id,
                    SlowNet {
                        delay,
                        ..SlowNet::default()
                    },
                ));
            }
            world.run_for(ms(500));
        }
        let during = work(&mut world);
        let seen = format!("seed {seed}: {before:?}, and then {during:?}");
        assert!(during.frames < before.frames * 5 / 4, "{seen}");
        assert!(during.links < before.links * 5 / 4, "{seen}");
        // Congestion is heard of one trip late, and a server may be judged before then.
        assert!(
            during.elections <= 2 && during.most_unhealthy <= 3,
            "{seen}"
        );

        for id in world.servers() {
            world.inflict(Fault::SlowNet(id, SlowNet::default()));
        }
        world.run_for(seconds(3));
        world.run_until_acked(seconds(5));
    }
}

/// Which seeds end well is luck, and any change to the servers draws again.
static OUT_AFTER_A_SQUEEZE: LazyLock<Vec<usize>> =
    LazyLock::new(|| (1..=12).map(most_out_after_a_squeeze).collect());

/// So that bug 107 grows no worse. It began with 14 to 27 out, on every seed.
#[test]
fn most_servers_come_back_to_narrow_links_that_are_wide_enough() {
    let out = &*OUT_AFTER_A_SQUEEZE;
    assert!(out.iter().all(|it| *it <= 10), "{out:?}");
}

/// On most seeds the control group's leader, whose link is then nearly full, is ejected.
#[test]
#[should_panic(expected = "servers are still out")]
fn known_issue_107_servers_come_back_after_every_squeeze() {
    assert_eq!(*OUT_AFTER_A_SQUEEZE, [0; 12], "servers are still out");
}

/// Every uplink is too narrow for 3 s, and is then a quarter wider than any server had needed.
fn most_out_after_a_squeeze(seed: u64) -> usize {
    let mut world = after_a_flap(seed);
    world.take_traffic();
    world.run_for(seconds(5));
    let traffic = world.take_traffic();
    let needs = || {
        traffic
            .values()
            .map(|it| (it.bytes_sent + 40 * it.frames_sent) / 5)
    };
    let (mean, greatest) = (needs().sum::<u64>() / 60, needs().max().unwrap());
    for (bytes_per_s, span) in [(mean * 3 / 4, 3), (greatest * 5 / 4, 20)] {
        let narrow = SlowNet {
            bytes_per_s: Some(bytes_per_s as u32),
            ..SlowNet::default()
        };
        for id in world.servers() {
            world.inflict(Fault::SlowNet(id, narrow));
        }
        world.run_for(seconds(span));
    }
    work(&mut world).most_unhealthy
}

/// The most servers that were out at once from 60 to 70 s after the links narrowed.
fn most_out_amid_bursts(seed: u64, servers_a_site: u16) -> usize {
    let shape = Shape {
        flush_bytes: 32 << 20,
        seed_period: seconds(2),
        ..Shape::calm(5, servers_a_site, 8)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(seconds(20));
    world.push_reports(3, 2000);
    world.run_until_acked(seconds(20));
    world.is_reporting = true;
    (1..=5).for_each(|site| world.inflict(Fault::NarrowSite(SiteId(site), Some(170_000))));
    // A server tells its site of gradual bursts only once they have made it late.
    world.run_for(seconds(60));
    work(&mut world).most_unhealthy
}

/// Bugs 107 and 1280. Each page of the readers, and each change of the directory, holds up its whole site, whose
/// servers share no log and so time no common link.
#[test]
fn bursts_on_links_that_are_wide_enough_keep_nobody_out() {
    assert_eq!(most_out_amid_bursts(1, 1), 0);
    for seed in 1..=8 {
        assert_eq!(most_out_amid_bursts(seed, 2), 0, "seed {seed}");
    }
}
