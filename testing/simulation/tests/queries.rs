//! Too many queries cost only the excess, and only while they last. Every answer is checked as usual.

use std::time::Duration;

use directory::{Archive, ServerId};
use health::Reason;
use server::{Query, Request, Start};
use wrenfield_simulation::{
    Calls, DiskFault, Effect, Fault, OnDisk, Queries, Shape, SlowNet, StoreFault, World,
};

const VEHICLES: usize = 30;
const SECOND: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(20);

/// Its history is on disks that are a long round trip apart, and together they give about 600 lookups a second.
fn with_history(seed: u64) -> World {
    let (flush_bytes, delay_a_site) = (32 << 10, Duration::from_millis(20));
    let mut world = World::new(
        seed,
        Shape {
            flush_bytes,
            delay_a_site,
            ..Shape::calm(5, 1, VEHICLES)
        },
    );
    world.run_until_whole(60 * SECOND);
    (0..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, 100));
    world.run_until_acked(60 * SECOND);
    world.command(Request::Flush);
    world.run_for(10 * SECOND);
    world
        .servers()
        .into_iter()
        .for_each(|id| world.inflict(Fault::SlowReads(id, Duration::from_millis(3))));
    world
}

/// Returns what became of queries meanwhile.
fn query(world: &mut World, per_s: u32, seconds: u32) -> Queries {
    let steps_a_second = SECOND.div_duration_f64(STEP) as u32;
    world.take_queries();
    for _ in 0..seconds * steps_a_second {
        (0..per_s / steps_a_second).for_each(|_| world.query_old_reports());
        world.run_for(STEP);
    }
    world.take_queries()
}

#[test]
fn a_burst_of_queries_and_a_restart_leave_no_lasting_collapse() {
    let mut world = with_history(1);
    let burst = query(&mut world, 6000, 3);
    assert!(
        burst.refused > burst.answered,
        "that was no overload: {burst:?}"
    );
    assert!(
        burst.answered > 3 * 400 && burst.timed_out == 0,
        "{burst:?}"
    );

    world.inflict(Fault::Terminate(ServerId(2)));
    query(&mut world, 6000, 3);
    world.inflict(Fault::Restart(ServerId(2), OnDisk::Kept));
    query(&mut world, 200, 3);

    let after = query(&mut world, 200, 5);
    assert!(
        after.answered > 950 && after.refused + after.timed_out == 0,
        "{after:?}"
    );
}

#[test]
fn queries_give_way_to_reports_on_servers_with_no_time_to_spare() {
    let mut world = World::new(1, Shape::calm(5, 1, VEHICLES));
    world.run_until_whole(60 * SECOND);
    let mut answered_a_second = |(is_busy, steps)| {
        let servers = world.servers().into_iter();
        servers.for_each(|id| world.inflict(Fault::Busy(id, is_busy)));
        for step in 0..steps {
            if step == steps - 50 {
                world.take_queries();
            }
            (0..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, 1));
            (0..80).for_each(|_| world.query_old_reports());
            world.run_for(STEP);
        }
        world.take_queries().answered
    };

    let rates = [(false, 100), (true, 250), (false, 200)].map(&mut answered_a_second);

    let [before, busy, after] = rates;
    assert!(
        before > 3900 && (200..400).contains(&busy) && after > 3900,
        "{rates:?}"
    );
}

#[test]
fn an_admin_can_look_a_vehicle_up_while_readers_are_being_refused() {
    let mut world = World::new(1, Shape::calm(5, 1, VEHICLES));
    world.run_until_whole(60 * SECOND);
    let servers = world.servers().into_iter();
    servers.for_each(|id| world.inflict(Fault::Busy(id, true)));
    let session = world.session_of(0);
    let mut answered = |(by_admin, steps)| {
        let is_answered = |_: &usize| {
            world.run_for(STEP);
            (0..VEHICLES).for_each(|vehicle| world.push_reports(vehicle, 1));
            (0..200).for_each(|_| world.query_old_reports());
            let query = Query::Summary { session, by_admin };
            world.answer_to(Request::Query(query)).is_ok()
        };
        (0..steps).filter(is_answered).count()
    };

    let [_, readers, admins] = [(false, 200), (false, 20), (true, 20)].map(&mut answered);

    assert!(readers < 10 && admins == 20, "{readers}, {admins}");
}

#[test]
fn a_crowd_that_asks_for_status_shares_a_few_rounds_of_calls() {
    let mut world = World::new(1, Shape::calm(5, 1, VEHICLES));
    world.run_until_whole(60 * SECOND);
    world.is_reading = false;
    let mut bytes_sent_for = |callers| {
        let before = world.count(|it| it.frame_bytes_sent);
        (0..callers).for_each(|_| world.command_once_at(ServerId(1), Request::Status));
        world.run_for(SECOND);
        assert_eq!(world.calls_unanswered(), 0);
        world.count(|it| it.frame_bytes_sent) - before
    };

    let [few, crowd] = [5, 500].map(&mut bytes_sent_for);

    assert!(crowd < 2 * few, "{few}, {crowd}");
}

#[test]
fn refused_queries_are_counted_and_status_names_them_only_while_that_lasts() {
    let mut world = with_history(1);
    let is_named = |world: &mut World| {
        let doubts = world.assessment().doubts;
        doubts.iter().any(|it| it.reason == Reason::SheddingQueries)
    };
    let burst = query(&mut world, 3000, 4);
    assert!(!is_named(&mut world));
    assert!(burst.refused > 0 && world.count(|it| it.queries_refused) >= burst.refused);

    query(&mut world, 3000, 13);
    assert!(is_named(&mut world));

    query(&mut world, 200, 5);
    assert!(!is_named(&mut world));
}

#[test]
fn queries_are_decoded_round_a_holder_that_is_paused_or_whose_reads_hang() {
    let hung_reads = DiskFault::of(Calls::Reads, "shards/", Effect::Hang);
    for fault in [
        Fault::Pause(ServerId(3)),
        Fault::FailDisk(ServerId(3), hung_reads),
    ] {
        let mut world = with_history(2);
        world.inflict(fault.clone());
        query(&mut world, 100, 8);

        let during = query(&mut world, 100, 5);
        assert!(
            during.answered > 350 && during.refused == 0,
            "with {fault:?}: {during:?}"
        );
    }
}

#[test]
fn a_few_queries_are_answered_though_one_server_is_dead_and_anothers_reads_hang() {
    query_beside_a_dead_server_and_hung_reads(4);
}

/// Bug 3104. The peer that stood in for the hung disk was taken for silent while it decoded.
#[test]
fn none_of_those_queries_ever_times_out() {
    for seed in 242_004..242_036 {
        query_beside_a_dead_server_and_hung_reads(seed);
    }
}

fn query_beside_a_dead_server_and_hung_reads(seed: u64) {
    let mut world = with_history(seed);
    world.inflict(Fault::CutPower(ServerId(1)));
    world.run_for(5 * SECOND);
    world.inflict(Fault::FailDisk(
        ServerId(3),
        DiskFault::of(Calls::Reads, "shards/", Effect::Hang),
    ));
    query(&mut world, 50, 10);

    let during = query(&mut world, 50, 5);
    assert!(
        during.answered > 200 && during.refused + during.timed_out == 0,
        "{during:?}"
    );
}

#[test]
fn a_burst_of_queries_for_the_archive_leaves_none_either() {
    let mut world = with_history(3);
    world.set_archive(Archive::new("store".into(), 3));
    world.run_until(400 * SECOND, |world| {
        (world.reports_in_archive() < VEHICLES * 100).then(|| "some history is not archived".into())
    });
    let burst = query(&mut world, 20_000, 2);
    assert!(burst.refused > 0 && burst.answered > 2 * 400, "{burst:?}");
    query(&mut world, 400, 5);

    let after = query(&mut world, 400, 5);
    assert!(
        after.answered > 1900 && after.refused + after.timed_out == 0,
        "{after:?}"
    );
}

/// The hung reads are enough to fill each caller's window, and then to fill the archive's queues too.
#[test]
fn reads_that_hang_in_the_archive_keep_no_others_out() {
    for hung_a_step in [2, 20] {
        let shape = Shape {
            flush_bytes: 32 << 20,
            ..Shape::calm(5, 1, 1)
        };
        let mut world = World::new(1, shape);
        world.is_reading = false;
        world.run_until_whole(60 * SECOND);
        world.push_reports(0, 100);
        world.run_until_acked(60 * SECOND);
        world.command(Request::Flush);
        world.set_archive(Archive::new("store".into(), 3));
        world.run_until(400 * SECOND, |world| {
            let is_local = |id| !world.pieces_on(id).is_empty();
            (world.reports_in_archive() < 100 || world.servers().into_iter().any(is_local))
                .then(|| "some history is not archived".into())
        });
        world.inflict(Fault::Store(StoreFault::Hangs, 60 * SECOND));
        world.push_reports(0, 500);
        world.run_until_acked(60 * SECOND);

        let (session, steps) = (world.session_of(0), 500);
        world.take_queries();
        for step in 0..steps {
            world.query(session, server::Start::From(100));
            if step >= steps / 2 {
                (0..hung_a_step).for_each(|_| world.query_old_reports());
            }
            world.run_for(STEP);
        }
        world.run_for(5 * SECOND);

        let queries = world.take_queries();
        assert_eq!(queries.answered, steps, "{hung_a_step}: {queries:?}");
    }
}

/// A lone reader is sent back to the start every six seconds or so, and this feed takes far longer to read.
#[test]
fn the_audit_lets_a_reader_finish_a_long_feed() {
    let (flush_bytes, delay_a_site) = (32 << 10, Duration::from_millis(20));
    let mut world = World::new(
        1,
        Shape {
            flush_bytes,
            delay_a_site,
            ..Shape::calm(5, 1, 1)
        },
    );
    world.run_until_whole(60 * SECOND);
    world.is_reading = false;
    for _ in 0..200 {
        world.push_reports(0, 100);
        world.run_until_acked(60 * SECOND);
    }
    world.is_reading = true;

    world.audit();
}

/// How many of a burst of queries for 500 reports in memory an idle group answers in each millisecond.
fn answers_to_a_burst(count: usize) -> Vec<u64> {
    let shape = Shape {
        flush_bytes: 32 << 20,
        ..Shape::calm(5, 1, 1)
    };
    // Its leader is in the middle site. Credit grows once a round trip, so the first burst takes 310 ms from an end.
    let mut world = World::arranged(1, shape, |_, roots| roots[0] = wire::ShardId(2));
    world.run_until_whole(60 * SECOND);
    world.is_reading = false;
    world.push_reports(0, 500);
    world.run_until_acked(60 * SECOND);
    world.run_for(5 * SECOND);
    world.take_queries();

    let mut burst = |_| {
        (0..count).for_each(|_| world.query(world.session_of(0), server::Start::From(0)));
        let each_ms = (0..1000).map(|_| {
            world.run_for(Duration::from_millis(1));
            world.take_queries().answered
        });
        Vec::from_iter(each_ms)
    };
    // In the first, the leader's credit has yet to find out how wide the links are.
    let [first, second] = [(); 2].map(&mut burst);
    assert_eq!(first[..200].iter().sum::<u64>(), count as u64);
    second
}

#[test]
fn an_idle_leader_goes_straight_on_with_the_queries_that_did_not_fit_in_a_turn() {
    let each_ms = answers_to_a_burst(1500);
    assert_eq!(each_ms[..200].iter().sum::<u64>(), 1500);
}

/// Their payloads alone would allow 46.
#[test]
fn a_turn_gives_fewer_pages_if_they_hold_many_small_reports() {
    let in_the_first_turn = answers_to_a_burst(300).into_iter().find(|it| *it > 0);
    assert!(
        matches!(in_the_first_turn, Some(..=30)),
        "{in_the_first_turn:?}"
    );
}

/// A page waits on the leader's link in front of the log's entries.
#[test]
fn a_reader_that_asks_for_many_pages_of_the_feed_at_once_does_not_hold_up_reports() {
    flood_the_feed_on_links_of(125_000_000, 1);
}

#[test]
fn large_reads_do_not_hold_up_reports_on_narrow_links() {
    flood_the_feed_on_links_of(3_000_000, 1);
}

/// Bug 3102.
#[test]
fn large_reads_never_hold_up_reports_for_a_second() {
    for seed in 121_001..121_009 {
        flood_the_feed_on_links_of(3_000_000, seed);
    }
}

fn flood_the_feed_on_links_of(bytes_per_s: u32, seed: u64) {
    let shape = Shape {
        flush_bytes: 32 << 20,
        ..Shape::calm(5, 1, VEHICLES)
    };
    let mut world = World::new(seed, shape);
    world.run_until_whole(60 * SECOND);
    world.is_reading = false;
    world.push_reports(0, 4000);
    world.run_until_acked(60 * SECOND);
    let link = SlowNet {
        bytes_per_s: Some(bytes_per_s),
        ..SlowNet::default()
    };
    for id in world.servers() {
        world.inflict(Fault::SlowNet(id, link));
    }
    world.is_reporting = true;
    world.run_for(SECOND);

    let began = world.now();
    let from_the_start = server::Query::feed(
        server::Cursor::new(world.shard_of(0), Default::default()),
        u32::MAX,
    );
    for _ in 0..200 {
        for id in world.servers().repeat(4) {
            world.command_once_at(id, server::Request::Query(from_the_start));
        }
        world.run_for(STEP);
    }
    world.run_until_acked(60 * SECOND);

    let waits = world.p99_by_second(began);
    assert!(
        waits.iter().all(|p99| *p99 < SECOND),
        "reports waited {waits:?}"
    );
}

/// Three servers' turns take 99 ms, and `status` is at first healthy. A reader asks for 300 reports four times a second.
#[test]
#[should_panic(expected = "pages were refused")]
fn known_issue_3780_a_few_long_pages_are_answered_just_after_loops_have_slowed() {
    for seed in 1..=8 {
        let shape = Shape {
            flush_bytes: 32 << 10,
            delay_a_site: Duration::from_millis(12),
            ..Shape::calm(5, 1, 4)
        };
        let mut world = World::new(seed, shape);
        world.run_until_whole(60 * SECOND);
        (0..4).for_each(|vehicle| world.push_reports(vehicle, 300));
        world.run_until_acked(60 * SECOND);
        world.command(Request::Flush);
        world.run_for(10 * SECOND);
        world.is_reading = false;
        let read_for = |world: &mut World, seconds: usize| {
            world.take_queries();
            for step in 0..4 * seconds {
                world.query(world.session_of(step % 4), Start::From(0));
                world.run_for(SECOND / 4);
            }
            world.take_queries()
        };
        assert_eq!(read_for(&mut world, 5).refused, 0);

        for id in [1, 4, 5] {
            world.inflict(Fault::SlowCpu(ServerId(id), Duration::from_millis(99)));
        }
        let slowed = read_for(&mut world, 20);

        assert!(slowed.refused == 0, "pages were refused: {slowed:?}");
    }
}
