//! Bulk on finite links and disks: fresh reports keep flowing, and every queue ends.

use std::{collections::BTreeSet, time::Duration};

use directory::{ServerId, SiteId};
use server::Start;
use wrenfield_simulation::{Fault, OnDisk, Shape, SlowNet, World};

const SITES: u16 = 5;
/// Each reports once a second.
const VEHICLES: usize = 1000;
const FRESH_WAIT: Duration = Duration::from_millis(500);

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn reporting(seed: u64, servers_a_site: u16, flush_bytes: usize) -> World {
    let shape = Shape {
        periods_ms: &[1000],
        delay_a_site: Duration::from_millis(8),
        flush_bytes,
        log_file_bytes: 4 << 20,
        ..Shape::calm(SITES.into(), servers_a_site, VEHICLES)
    };
    reporting_as(seed, shape)
}

fn reporting_as(seed: u64, shape: Shape) -> World {
    let vehicles = shape.vehicles;
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(seconds(20));
    world.route_vehicles_home();
    (0..vehicles).for_each(|index| world.push_reports(index, 1));
    world.run_until_acked(seconds(10));
    world.is_reporting = true;
    world.run_for(seconds(3));
    world
}

fn narrow_every_site(world: &mut World, bytes_per_s: u32) {
    (1..=SITES).for_each(|site| world.inflict(Fault::NarrowSite(SiteId(site), Some(bytes_per_s))));
}

fn slow_every_disk(world: &mut World) {
    for id in world.servers() {
        world.inflict(Fault::SlowDisk(id, Duration::from_millis(1200)));
    }
}

fn bytes_sent(world: &mut World) -> u64 {
    world.take_traffic().values().map(|it| it.bytes_sent).sum()
}

fn worst(waits: &[Duration]) -> Duration {
    *waits.iter().max().expect("some were acknowledged")
}

fn has_backlog(index: usize) -> bool {
    index.is_multiple_of(10)
}

/// `bring` gives a vehicle its backlog. Returns the others' worst second.
fn backlog(seed: u64, bytes_per_s: u32, bring: impl Fn(&mut World, usize, u64)) -> Duration {
    const REPORTS: u64 = 1500;
    let mut world = reporting(seed, 2, 32 << 20);
    narrow_every_site(&mut world, bytes_per_s);
    bytes_sent(&mut world);
    let began = world.now();
    for index in (0..VEHICLES).filter(|it| has_backlog(*it)) {
        bring(&mut world, index, REPORTS);
    }

    let cleared = world.run_until_acked(seconds(120));

    let sent_per_s = bytes_sent(&mut world) as f64 / cleared.as_secs_f64() / f64::from(SITES);
    world.run_until_acked(seconds(5));
    let waits = world.p99_by_second_of(|index| !has_backlog(index), began);
    println!(
        "cleared in {cleared:.1?}, at {sent_per_s:.0} of {bytes_per_s} bytes a second: {waits:.0?}"
    );
    assert!(sent_per_s > f64::from(bytes_per_s) / 2.0, "the links idled");
    worst(&waits)
}

#[test]
fn backlogs_fill_links_of_any_size_and_fresh_reports_do_not_wait() {
    for (seed, bytes_per_s) in [(3, 2_000_000), (2, 400_000), (1, 200_000)] {
        assert!(backlog(seed, bytes_per_s, honestly) <= FRESH_WAIT);
    }
}

/// Bug 3102.
#[test]
fn no_backlog_is_kept_waiting_until_a_wide_link_is_idle() {
    for seed in 22_003..22_009 {
        assert!(backlog(seed, 2_000_000, honestly) <= FRESH_WAIT);
    }
}

fn honestly(world: &mut World, index: usize, reports: u64) {
    world.inflict(Fault::Backlog(index, reports));
}

#[test]
fn nor_do_they_wait_for_backlogs_on_protocol_4() {
    let with_no_age = |world: &mut World, index, reports| {
        world.speak_protocol_4(index);
        world.push_reports(index, reports);
    };
    assert!(backlog(4, 400_000, with_no_age) <= FRESH_WAIT);
}

#[test]
fn backlogs_that_claim_to_be_fresh_gain_little() {
    assert!(backlog(5, 400_000, World::push_reports) <= 2 * FRESH_WAIT);
}

/// Bug 701. Syncs that vary pass for lag, so the gate has the fewest places, and passes a few packets a second.
#[test]
fn no_backlog_keeps_another_out_of_a_slow_path() {
    const AWAY: [usize; 3] = [3, 7, 11];
    for seed in 0..8 {
        let shape = Shape {
            longest_sync_ms: 60,
            flush_bytes: 4 << 10,
            delay_a_site: Duration::from_millis(12),
            ..Shape::calm(SITES.into(), 1, 12)
        };
        let mut world = reporting_as(seed, shape);
        for index in AWAY {
            world.route_to(index, ServerId(1));
            world.inflict(Fault::Backlog(index, 4000));
            world.run_for(seconds(1));
        }

        let mut progress = AWAY.map(|index| (index, 0, world.now()));
        let mut longest = Duration::ZERO;
        for _ in 0..200 {
            world.run_for(Duration::from_millis(100));
            for (index, acked, at) in &mut progress {
                longest = longest.max(world.now() - *at);
                if world.acked(*index) > *acked {
                    (*acked, *at) = (world.acked(*index), world.now());
                }
            }
        }
        assert!(longest <= seconds(3), "seed {seed}: none for {longest:?}");
    }
}

/// Bug 731. Their spread passed for lag, so credit fell to a packet or two, though the path was idle.
#[test]
fn a_backlog_is_no_slower_because_some_syncs_are_quick() {
    let clear = |seed, (longest_sync_ms, added_ms)| {
        let shape = Shape {
            longest_sync_ms,
            flush_bytes: 32 << 20,
            delay_a_site: Duration::from_millis(12),
            ..Shape::calm(SITES.into(), 1, 12)
        };
        let mut world = reporting_as(seed, shape);
        for id in world.servers() {
            world.inflict(Fault::SlowDisk(id, Duration::from_millis(added_ms)));
        }
        // For flows to learn their paths.
        world.run_for(seconds(20));
        world.inflict(Fault::Backlog(3, 4000));
        world.run_until_acked(seconds(120))
    };
    let runs =
        [(60, 0), (1, 60)].map(|syncs| Vec::from_iter((1..=8).map(|seed| clear(seed, syncs))));
    // The first seed showed the bug, so it must also pass by itself.
    for seeds in [1, 8] {
        let [varied, steady]: [Duration; 2] = runs.each_ref().map(|it| it[..seeds].iter().sum());
        assert!(
            varied <= steady,
            "{varied:?} on syncs that vary, against {steady:?}, in {runs:?}"
        );
    }
}

/// Vehicle 0 has a page of some 50 kB.
fn with_a_large_page(servers_a_site: u16) -> World {
    with_a_large_page_on(13, servers_a_site)
}

fn with_a_large_page_on(seed: u64, servers_a_site: u16) -> World {
    let shape = Shape {
        periods_ms: &[1000],
        flush_bytes: 32 << 20,
        ..Shape::calm(SITES.into(), servers_a_site, 20)
    };
    let mut world = reporting_as(seed, shape);
    world.push_reports(0, 500);
    world.run_until_acked(seconds(20));
    world
}

/// Each peer's flow of pages finds out how much it may send when it is alone.
fn read_one_at_a_time(world: &mut World) {
    for _ in 0..40 {
        world.query(world.session_of(0), Start::From(0));
        world.run_for(Duration::from_millis(700));
    }
    world.run_for(seconds(3));
    assert_eq!(world.take_queries().answered, 40);
}

/// More than `one_in` so many must be answered.
fn read_all_at_once(world: &mut World, one_in: u64) {
    let (began, session) = (world.now(), world.session_of(0));
    for _ in 0..3 {
        (0..2 * world.servers().len()).for_each(|_| world.query(session, Start::From(0)));
        world.run_for(seconds(8));
    }

    world.run_until_acked(seconds(10));
    let (waits, queries) = (world.p99_by_second(began), world.take_queries());
    println!("{queries:?}: {:.1?}", worst(&waits));
    assert!(worst(&waits) <= 2 * FRESH_WAIT, "reports waited {waits:?}");
    assert!(
        (one_in - 1) * queries.answered > queries.refused + queries.timed_out,
        "too few were answered"
    );
}

/// Bug 590.
#[test]
fn fresh_reports_hardly_wait_for_large_reads_from_every_server_at_once() {
    let mut world = with_a_large_page(2);
    narrow_every_site(&mut world, 125_000);
    world.run_for(seconds(3));
    read_all_at_once(&mut world, 3);

    let mut world = with_a_large_page(4);
    narrow_every_site(&mut world, 250_000);
    read_one_at_a_time(&mut world);
    read_all_at_once(&mut world, 3);
}

/// Bug 590. Each flow took the first bursts of the others for distance.
#[test]
fn nor_do_they_ever_wait_on_links_that_have_long_been_narrow() {
    for seed in 55_013..55_029 {
        let mut world = with_a_large_page_on(seed, 2);
        narrow_every_site(&mut world, 125_000);
        world.run_for(seconds(3));
        read_all_at_once(&mut world, 3);
    }
}

/// Bug 590. Every flow still has the credit of the wide link.
#[test]
fn nor_do_they_wait_if_the_links_have_only_just_narrowed() {
    let mut world = with_a_large_page(4);
    read_one_at_a_time(&mut world);
    narrow_every_site(&mut world, 125_000);
    // A fifth cross no link, and these links have room for under two pages a second.
    read_all_at_once(&mut world, 4);
}

#[test]
fn the_first_pages_of_a_burst_leave_room_for_a_third_of_it() {
    for seed in 13..21 {
        let mut world = with_a_large_page_on(seed, 4);
        read_one_at_a_time(&mut world);
        narrow_every_site(&mut world, 125_000);
        read_all_at_once(&mut world, 3);
    }
}

/// What the wide link took in a round trip is in the queue before any receipt can tell of it. See `docs/limits.md`.
#[test]
fn links_that_narrow_amid_heavy_reading_hold_up_reports_only_for_what_was_under_way() {
    let mut world = with_a_large_page(4);
    for _ in 0..6 {
        (0..40).for_each(|_| world.query(world.session_of(0), Start::From(0)));
        world.run_for(Duration::from_millis(500));
    }
    narrow_every_site(&mut world, 125_000);
    let began = world.now();
    (0..40).for_each(|_| world.query(world.session_of(0), Start::From(0)));
    world.run_for(seconds(8));

    let waits = world.p99_by_second(began);
    assert!(worst(&waits) <= seconds(4), "{waits:?}");
    world.take_queries();
    read_all_at_once(&mut world, 4);
}

#[test]
fn large_reads_do_not_take_a_longer_route_for_a_full_link() {
    let mut world = with_a_large_page(2);
    read_one_at_a_time(&mut world);
    let further = SlowNet {
        delay: Duration::from_millis(75),
        ..SlowNet::default()
    };
    for id in world.servers() {
        world.inflict(Fault::SlowNet(id, further));
    }

    let [_, later] = [(); 2].map(|()| {
        for _ in 0..100 {
            world.query(world.session_of(0), Start::From(0));
            world.run_for(Duration::from_millis(200));
        }
        world.take_queries()
    });

    assert!(later.answered >= 90, "{later:?}");
}

#[test]
fn fresh_reports_do_not_wait_for_a_disk_to_be_rebuilt_or_a_log_to_catch_up() {
    for flush_bytes in [512 << 10, 32 << 20] {
        let mut world = reporting(6, 1, flush_bytes);
        narrow_every_site(&mut world, 1_000_000);
        (0..VEHICLES).for_each(|index| world.inflict(Fault::Backlog(index, 300)));
        world.run_until_acked(seconds(60));
        world.run_until_whole(seconds(60));
        world.inflict(Fault::Restart(ServerId(2), OnDisk::Empty));
        // For the failover, and for routes to move.
        world.run_for(seconds(2));
        let began = world.now();

        let took = world.run_until_whole(seconds(60));
        world.run_for(seconds(2));
        world.run_until_acked(seconds(1));

        let waits = world.p99_by_second(began);
        println!("whole after {took:.1?}: {waits:.0?}");
        assert!(worst(&waits) <= FRESH_WAIT);
    }
}

#[test]
fn acks_never_stop_when_every_disk_is_slow_and_retries_cross_no_link() {
    let mut world = reporting(7, 1, 32 << 20);
    bytes_sent(&mut world);
    world.run_for(seconds(20));
    let (usual, began) = (bytes_sent(&mut world), world.now());
    slow_every_disk(&mut world);

    world.run_for(seconds(20));

    let sent = bytes_sent(&mut world);
    world.run_until_acked(seconds(20));
    let waits = world.p99_by_second(began);
    println!("{sent} bytes against {usual}: {waits:.1?}");
    assert!(worst(&waits) <= seconds(7));
    // Pings add a little. Retries would double it.
    assert!(sent <= usual * 11 / 10);
}

/// A shard's replicas fill their files together, so no quorum hides the syncs that it takes to begin the next.
#[test]
fn nor_do_they_stop_while_slow_disks_move_on_to_new_log_files() {
    // The backlogs fill enough files that some are reused.
    for backlog in [0, 100] {
        let shape = Shape {
            periods_ms: &[5000],
            log_file_bytes: 128 << 10,
            flush_bytes: 256 << 10,
            ..Shape::calm(SITES.into(), 1, VEHICLES)
        };
        let mut world = reporting_as(9, shape);
        (0..VEHICLES).for_each(|index| world.inflict(Fault::Backlog(index, backlog)));
        world.run_until_acked(seconds(60));
        world.run_for(seconds(5));
        let began = world.now();
        slow_every_disk(&mut world);

        world.run_for(seconds(20));

        world.run_until_acked(seconds(20));
        let waits = world.p99_by_second(began);
        // Five syncs, and these vehicles may first hold a report for 2 s behind one that is unanswered.
        assert!(worst(&waits) <= seconds(8), "{backlog}: {waits:.1?}");
    }
}

#[test]
fn vehicles_that_were_kept_waiting_catch_up_on_slow_disks() {
    let mut world = reporting(10, 1, 32 << 20);
    slow_every_disk(&mut world);
    let servers = world.servers();
    (servers.iter()).for_each(|&id| world.inflict(Fault::Pause(id)));
    world.run_for(seconds(1));
    (0..VEHICLES).for_each(|index| world.push_reports(index, 40));
    world.run_for(seconds(2));
    (servers.iter()).for_each(|&id| world.inflict(Fault::Resume(id)));

    world.run_until_acked(seconds(90));
}

/// Bug 486.
#[test]
fn a_follower_that_commits_wait_for_catches_up_at_its_links_pace_and_not_its_disks() {
    let mut world = reporting(8, 1, 32 << 20);
    let behind = [4, 5].map(ServerId);
    for id in behind {
        world.inflict(Fault::Kill(id));
    }
    (0..VEHICLES).for_each(|index| world.inflict(Fault::Backlog(index, 300)));
    world.run_until_acked(seconds(60));
    narrow_every_site(&mut world, 2_500_000);
    for id in behind {
        world.inflict(Fault::Restart(id, OnDisk::Kept));
        world.inflict(Fault::SlowDisk(id, Duration::from_millis(300)));
    }
    world.run_for(seconds(2));

    world.inflict(Fault::Terminate(ServerId(3)));
    let began = world.now();
    world.run_for(seconds(5));
    world.run_until_acked(seconds(60));

    let waits = world.p99_by_second(began);
    println!("{waits:.1?}");
    assert!(worst(&waits) <= seconds(5), "{waits:?}");
}

/// Meanwhile their retries were dropped, since the first tries were on their way.
#[test]
fn reports_that_waited_for_a_quorum_are_saved_as_soon_as_there_is_one() {
    let shape = Shape {
        periods_ms: &[5000],
        converge: Duration::from_millis(200),
        ..Shape::calm(SITES.into(), 3, VEHICLES)
    };
    let mut world = reporting_as(11, shape);
    world.inflict(Fault::CutPower(ServerId(7)));
    world.run_for(seconds(6));
    for down in [1100, 1300, 1500].map(Duration::from_millis) {
        let (began, two) = (world.now(), [4, 10].map(ServerId));
        two.into_iter()
            .for_each(|id| world.inflict(Fault::Kill(id)));
        world.run_for(down);
        (two.into_iter()).for_each(|id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
        world.run_for(seconds(5));

        let waits = world.p99_by_second(began);
        assert!(worst(&waits) <= down + seconds(1) * 3 / 4, "{waits:?}");
    }
}

/// Its entries would leave the candidate behind its voters, and the shard with no leader for a whole timeout.
#[test]
fn a_leader_that_resumes_amid_the_election_of_its_successor_does_not_spoil_it() {
    for seed in 0..15 {
        let shape = Shape {
            periods_ms: &[100],
            delay_a_site: Duration::from_millis(4),
            log_file_bytes: 4 << 20,
            ..Shape::calm(SITES.into(), 1, 25)
        };
        let mut world = reporting_as(seed, shape);
        world.run_for(Duration::from_millis(7 * seed));
        let (began, leader) = (world.now(), ServerId(seed as u16 % SITES + 1));
        world.inflict(Fault::Pause(leader));
        world.run_for(Duration::from_millis(400));
        world.inflict(Fault::Resume(leader));
        world.run_for(seconds(3));

        let waits = world.p99_by_second(began);
        assert!(worst(&waits) <= seconds(1) * 3 / 4, "{seed}: {waits:?}");
    }
}

/// Asks 200 times a second for an answer of some 2 kB. Returns how many were answered, of 2,000.
fn flood_with_small_queries(seed: u64, bytes_per_s: u32) -> u64 {
    let mut world = with_a_large_page_on(seed, 2);
    narrow_every_site(&mut world, bytes_per_s);
    world.run_for(seconds(3));
    let began = world.now();
    for _ in 0..2000 {
        world.query(world.session_of(0), Start::Last(16));
        world.run_for(Duration::from_millis(5));
    }

    world.run_for(seconds(6));
    world.run_until_acked(seconds(60));
    let (waits, queries) = (world.p99_by_second(began), world.take_queries());
    println!("{queries:?}: {:.1?}", worst(&waits));
    assert!(worst(&waits) <= 2 * FRESH_WAIT, "reports waited {waits:?}");
    queries.answered
}

/// Bug 1961.
#[test]
fn small_answers_take_only_what_fresh_reports_leave_of_a_link() {
    for seed in 13..21 {
        assert!(flood_with_small_queries(seed, 125_000) >= 500, "{seed}");
        assert_eq!(flood_with_small_queries(seed, 2_000_000), 2000, "{seed}");
    }
}

/// Each answer takes about 2 kB, so the link has room for some 60 a second.
#[test]
fn small_queries_are_refused_only_beyond_what_their_link_can_carry() {
    let [within, beyond] = [50, 100].map(|per_s| {
        let mut world = with_a_large_page(2);
        world.is_reporting = false;
        world.run_until_acked(seconds(10));
        narrow_every_site(&mut world, 125_000);
        world.run_for(seconds(3));
        for _ in 0..10 * per_s {
            world.query(world.session_of(0), Start::Last(16));
            world.run_for(seconds(1) / per_s);
        }
        world.run_for(seconds(6));
        world.take_queries()
    });

    assert_eq!(within.answered, 500, "{within:?}");
    assert!(beyond.answered > 550 && beyond.timed_out == 0, "{beyond:?}");
}

/// Three readers keep asking for a long history, over uplinks of 1 Mbit/s. Returns the world, and who was called slow.
fn read_a_long_history(seed: u64) -> (World, BTreeSet<ServerId>) {
    let mut world = with_a_large_page_on(seed, 2);
    world.push_reports(0, 4500);
    world.run_until_acked(seconds(60));
    narrow_every_site(&mut world, 125_000);
    world.run_for(seconds(5));
    let (until, mut slow) = (world.now() + seconds(30), BTreeSet::new());
    while world.now() < until {
        for _ in world.queries_under_way()..3 {
            world.query_up_to(5000, world.session_of(0), Start::From(0));
        }
        world.run_for(Duration::from_millis(100));
        slow.extend(world.servers().into_iter().filter(|&id| world.is_slow(id)));
    }
    (world, slow)
}

/// Bug 2048. Each page was as long as its reader could have taken alone, so most were refused.
#[test]
fn pages_that_share_a_narrow_uplink_are_short_enough_to_arrive() {
    for seed in 13..21 {
        let queries = read_a_long_history(seed).0.take_queries();
        assert!(
            queries.answered > 10 * (queries.refused + queries.timed_out),
            "seed {seed}: {queries:?}"
        );
    }
}

/// Bug 2048.
#[test]
fn long_queries_on_narrow_uplinks_get_no_sound_server_called_slow() {
    for seed in 13..21 {
        let (_, slow) = read_a_long_history(seed);
        assert!(slow.is_empty(), "seed {seed}: {slow:?} were called slow");
    }
}

/// Bug 2244. The links are wide and idle, but credit takes several round trips to grow.
#[test]
fn a_burst_of_small_queries_is_not_refused_on_far_links() {
    let shape = Shape {
        periods_ms: &[1000],
        delay_a_site: Duration::from_millis(90),
        flush_bytes: 32 << 20,
        ..Shape::calm(SITES.into(), 1, 5)
    };
    let mut world = reporting_as(13, shape);
    world.push_reports(0, 100);
    world.run_until_acked(seconds(20));
    world.run_for(seconds(3));
    (0..400).for_each(|_| world.query(world.session_of(0), Start::Last(30)));

    world.run_for(seconds(10));

    let queries = world.take_queries();
    assert!(queries.refused == 0, "some were refused: {queries:?}");
    assert_eq!(queries.answered, 400, "{queries:?}");
}

/// Bug 1962. No disk can keep up with the flushes of the busy shard's fresh reports.
#[test]
fn a_busy_shards_flushes_do_not_shut_out_a_quiet_shards_backlog() {
    for seed in 1..=12 {
        let shape = Shape {
            flush_bytes: 16 << 10,
            ..Shape::calm(SITES.into(), 1, 200)
        };
        let mut world = reporting_as(seed, shape);
        world.is_reporting = false;
        let (busy, others): (Vec<_>, Vec<_>) =
            (0..200).partition(|&it| world.shard_of(it) == world.shard_of(0));
        for id in world.servers() {
            world.inflict(Fault::SlowDisk(id, Duration::from_millis(300)));
        }
        let keep_busy = |world: &mut World, span_s: usize| {
            for &index in busy.iter().cycle().take(2000 * span_s) {
                world.push_reports(index, 1);
                world.run_for(Duration::from_micros(500));
            }
        };
        keep_busy(&mut world, 5);
        let before = world.acked(others[0]);
        world.inflict(Fault::Backlog(others[0], 300));

        keep_busy(&mut world, 8);

        assert!(world.acked(others[0]) > before, "seed {seed}");
    }
}
