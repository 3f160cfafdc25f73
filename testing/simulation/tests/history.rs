//! Who holds which history, as servers come and go. Every deletion is checked for leaving too few copies.

use std::{collections::BTreeSet, time::Duration};

use directory::{LogId, Redundancy, ServerId, SiteId};
use server::{Dropped, Purpose, Request};
use wrenfield_simulation::{Fault, OnDisk, Shape, World};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Vehicle 2 reports ten times a second, so its shard flushes several times a second.
const BUSY: usize = 2;

fn with_history(sites: usize) -> (World, [ServerId; 5]) {
    with_history_in(Shape::calm(sites, 1, 8))
}

fn with_history_in(shape: Shape) -> (World, [ServerId; 5]) {
    let mut world = World::new(
        1,
        Shape {
            flush_bytes: 4 << 10,
            ..shape
        },
    );
    world.run_until_whole(seconds(10));
    world.is_reporting = true;
    world.run_for(seconds(20));
    let voters = world.initial_voters_of(BUSY);
    (world, voters)
}

/// Compacts all that has been reported, and returns how many files each of `servers` has of each segment.
fn files_a_segment(world: &mut World, servers: [ServerId; 5]) -> [usize; 5] {
    world.is_reporting = false;
    world.run_until_acked(seconds(10));
    world.command(Request::Compact {
        id: world.now().as_millis() as u64,
    });
    world.run_until_whole(seconds(60));
    world.audit();
    let shard = world.session_of(BUSY).prefix().root();
    let files = servers.map(|server| {
        Vec::from_iter(
            world
                .pieces_on(server)
                .into_iter()
                .filter(|(of, _)| *of == shard),
        )
    });
    let segments = BTreeSet::from_iter(files.iter().flatten().map(|(_, id)| id.segment)).len();
    assert!(segments < 6, "{segments} segments are left");
    files.map(|files| files.len().div_ceil(segments))
}

#[test]
fn history_is_converted_to_whichever_redundancy_an_operator_asks_for() {
    let (mut world, voters) = with_history(5);
    for (scheme, files) in [
        (Redundancy::FiveCopies, [3; 5]),
        (Redundancy::Coded, [1; 5]),
    ] {
        world.command(Request::SetRedundancy(scheme));
        world.is_reporting = true;
        world.run_for(seconds(5));
        assert_eq!(files_a_segment(&mut world, voters), files, "{scheme:?}");
    }
}

#[test]
fn compactions_send_nothing_between_sites_and_their_parity_outlives_two_holders_of_parts() {
    let (mut world, voters) = with_history(5);

    assert_eq!(files_a_segment(&mut world, voters), [1; 5]);

    assert!(world.parities_merged() >= 4);
    assert_eq!(
        world.count(|it| it.bytes_between_sites[Purpose::Compaction]),
        0
    );
    let shard = world.session_of(BUSY).prefix().root();
    let has_a_part = |server: &ServerId| {
        let mut pieces = world.pieces_on(*server).into_iter();
        pieces.any(|(of, id)| of == shard && id.piece.is_part())
    };
    for server in Vec::from_iter(voters.into_iter().filter(has_a_part).take(2)) {
        world.inflict(Fault::Restart(server, OnDisk::Empty));
    }
    assert_eq!(files_a_segment(&mut world, voters), [1; 5]);
}

#[test]
fn a_compaction_that_fetches_is_counted_between_sites_as_two_copies_of_its_parts() {
    let (mut world, voters) = with_history_in(Shape {
        keeps_inputs: false,
        ..Shape::calm(5, 1, 8)
    });
    world.is_reporting = false;
    world.run_until_acked(seconds(10));
    let counted = |world: &World, purpose| world.count(|it| it.bytes_between_sites[purpose]);

    files_a_segment(&mut world, voters);

    let files = world
        .servers()
        .into_iter()
        .flat_map(|it| world.files_on(it));
    let is_merged = |path: &str| {
        let id = path.rsplit('/').next().and_then(segments::id_of);
        id.is_some_and(|it| it.piece.is_part() && it.segment.first < it.segment.last)
    };
    let merged = files.filter(|(path, _)| is_merged(path));
    let merged: u64 = merged.map(|(_, bytes)| bytes as u64).sum();
    assert!(merged > 0 && counted(&world, Purpose::Compaction) >= 2 * merged);
    assert_eq!(counted(&world, Purpose::Repair), 0);
    let in_frames = [
        Purpose::Forwarding,
        Purpose::Replication,
        Purpose::Reads,
        Purpose::Other,
    ];
    let in_frames = in_frames.map(|it| counted(&world, it));
    assert!(!in_frames.contains(&0), "{in_frames:?}");
    // Every server has a site to itself.
    assert!(in_frames.iter().sum::<u64>() >= world.count(|it| it.frame_bytes_sent));
}

#[test]
fn flushes_are_kept_whole_while_a_holder_is_away_and_coded_once_it_is_back() {
    let (mut world, voters) = with_history(5);
    world.inflict(Fault::Kill(voters[1]));
    world.run_for(seconds(20));
    world.audit();

    world.inflict(Fault::Restart(voters[1], OnDisk::Kept));

    assert_eq!(files_a_segment(&mut world, voters), [1; 5]);
}

#[test]
fn every_report_is_read_with_two_holders_gone_and_remove_waits_until_two_more_could_go() {
    let (mut world, voters) = with_history(7);
    voters[..2]
        .iter()
        .for_each(|server| world.inflict(Fault::Kill(*server)));
    world.run_for(seconds(5));
    world.audit();

    voters[..2]
        .iter()
        .for_each(|server| world.inflict(Fault::Remove(*server)));
    world.run_until(seconds(60), |world| {
        (!world.has_done_all_commands()).then(|| "`remove` goes on".into())
    });

    world.assume_repaired();
    voters[2..4]
        .iter()
        .for_each(|server| world.inflict(Fault::Restart(*server, OnDisk::Empty)));
    world.run_until_whole(seconds(60));
    world.audit();
}

/// The leader's disk keeps up easily, but one holder's is slow, so each flush waits seconds for its durable mark.
#[test]
fn a_backlog_is_not_refused_because_flushes_wait_to_be_marked_durable() {
    let mut world = World::new(
        1,
        Shape {
            flush_bytes: 16 << 10,
            ..Shape::calm(5, 1, 1)
        },
    );
    world.run_until_whole(seconds(10));
    world.inflict(Fault::SlowDisk(world.initial_voters_of(0)[4], seconds(2)));
    for _ in 0..8 {
        world.push_reports(0, 100);
        world.run_for(Duration::from_millis(500));
    }

    assert_eq!(
        world.count(|counters| counters.dropped.get(&Dropped::Busy).copied().unwrap_or(0)),
        0
    );
    assert!(
        world
            .status_of(LogId::Shard(world.session_of(0).prefix().root()))
            .history
            .segments
            >= 4
    );
    world.run_until_acked(seconds(1));
}

/// With the vehicles of one shard.
fn with_tiny_flushes(seed: u64) -> (World, Vec<usize>) {
    let shape = Shape {
        flush_bytes: 1 << 10,
        ..Shape::calm(5, 1, 500)
    };
    let mut world = World::new(seed, shape);
    world.is_reading = false;
    world.run_until_whole(seconds(10));
    let vehicles = Vec::from_iter((0..500).filter(|&it| world.shard_of(it) == world.shard_of(0)));
    (world, vehicles)
}

/// On over half of the seeds, the round of long reports takes longer.
#[test]
#[should_panic(expected = "a round took")]
fn known_issue_1560_each_round_of_reports_is_saved_in_4_s_however_small_flushes_are() {
    for seed in 1..=32 {
        let (mut world, vehicles) = with_tiny_flushes(seed);
        let rounds = [(); 12].map(|()| {
            vehicles.iter().for_each(|&it| world.push_reports(it, 2));
            // So that it grows no worse.
            world.run_until_acked(seconds(20))
        });
        world.audit();
        assert!(
            rounds.iter().all(|it| *it <= seconds(4)),
            "a round took too long: {rounds:?}"
        );
    }
}

/// One entry is many times a flush here, so two flushes can take all the memory that followers allow.
/// Were the mark refused, each would wait for 5 s and then write a whole copy.
#[test]
fn followers_that_are_full_of_flushes_take_the_entry_that_marks_one_durable() {
    let (mut world, vehicles) = with_tiny_flushes(1);
    for _ in 0..12 {
        let saved = |world: &World| vehicles.iter().map(|&it| world.acked(it)).sum::<u64>();
        let all = saved(&world) + 2 * vehicles.len() as u64;
        vehicles.iter().for_each(|&it| world.push_reports(it, 2));
        // A round of long reports is a hundred flushes, which may have to go a few at a time. But they never stop.
        while let before = saved(&world)
            && before < all
        {
            world.run_until(seconds(2), |world| {
                (saved(world) == before).then(|| "nothing is saved".into())
            });
        }
    }
    world.audit();
}

/// Three replicas have a flush in their logs, and one of them is away before it learns that it is committed.
#[test]
fn a_replica_keeps_the_third_copy_of_a_flush_when_it_jumps_to_a_later_checkpoint() {
    for seed in 0..6 {
        let mut world = World::new(
            seed,
            Shape {
                flush_bytes: 4 << 10,
                ..Shape::calm(5, 1, 1)
            },
        );
        world.run_until_whole(seconds(10));
        let [.., third, fourth, fifth] = world.initial_voters_of(0);
        let cut_off = |world: &mut World, server, lasts| {
            let (from, to) = (vec![server], world.servers());
            world.inflict(Fault::Partition {
                from,
                to,
                lasts,
                one_way: false,
                stalls: false,
            });
        };
        cut_off(&mut world, fourth, seconds(12));
        cut_off(&mut world, fifth, seconds(600));
        world.run_for(seconds(4));
        world.inflict(Fault::SlowDisk(third, Duration::from_millis(100)));
        world.push_reports(0, 60);
        while world
            .status_of(LogId::Shard(world.session_of(0).prefix().root()))
            .history
            .segments
            == 0
        {
            world.run_for(Duration::from_millis(1));
        }
        world.inflict(Fault::CutPower(third));
        world.inflict(Fault::SlowDisk(third, Duration::ZERO));
        // It votes, but is too full to be given any history.
        let space = directory::DiskSpace {
            total_bytes: 1 << 30,
            free_bytes: 280 << 20,
        };
        world.inflict(Fault::ResizeDisk(fourth, Some(space)));
        world.run_for(seconds(10));
        world.push_reports(0, 200);
        world.run_until_acked(seconds(30));
        world.run_for(seconds(2));

        world.inflict(Fault::Restart(third, OnDisk::Kept));
        world.run_for(seconds(5));
        world.audit();
    }
}

#[test]
fn an_unsafe_recovery_lists_exactly_the_history_that_is_gone() {
    let (mut world, voters) = with_history(5);
    files_a_segment(&mut world, voters);
    // The holders of the second part, and of both pieces of parity.
    let lost = [voters[1], voters[3], voters[4]];
    lost.iter()
        .for_each(|server| world.inflict(Fault::Kill(*server)));
    (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
    world.run_for(seconds(2));

    world.inflict(Fault::UnsafeRecovery(lost.into()));
    world.run_until_whole(seconds(90));

    let shard = world.session_of(BUSY).prefix().root();
    let history = world.status_of(LogId::Shard(shard)).history;
    let [gap] = history.lost[..] else {
        panic!("{history:?}")
    };
    assert_eq!(
        gap.first_session..=gap.last_session,
        directory::Piece::PARTS[1].sessions(shard)
    );
    assert_eq!((gap.from.0, history.unreadable), (0, vec![]));
}

#[test]
fn an_unsafe_recovery_gives_up_no_part_for_a_read_error_unless_the_operator_says_so() {
    for does_pass in [true, false] {
        let (mut world, voters) = with_history(5);
        files_a_segment(&mut world, voters);
        let (lost, failing) = ([voters[1], voters[3], voters[4]], voters[2]);
        lost.iter()
            .for_each(|server| world.inflict(Fault::Kill(*server)));
        (1..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
        world.inflict(Fault::FailContents(failing, ".parquet"));
        world.inflict(Fault::Restart(failing, OnDisk::Kept));
        world.run_for(seconds(2));

        world.inflict(Fault::UnsafeRecovery(lost.into()));
        world.run_for(seconds(60));
        let doubts = world.assessment().doubts;
        if !does_pass {
            world.command(Request::MarkHistoryLost);
            world.run_for(seconds(10));
        }
        world.inflict(Fault::MendDisk(failing));
        world.run_until_whole(seconds(90));

        let shard = world.session_of(BUSY).prefix().root();
        let gaps = world.status_of(LogId::Shard(shard)).history.lost;
        let end = directory::Piece::PARTS[if does_pass { 1 } else { 2 }].sessions(shard);
        assert_eq!(
            gaps.iter().map(|it| it.last_session).max(),
            Some(*end.end())
        );
        let reason = health::Reason::ReadErrors(failing);
        assert!(doubts.iter().any(|it| it.reason == reason), "{doubts:?}");
    }
}

/// A leader learns of a flush before any inventory can tell of it, its own included.
#[test]
fn an_unsafe_recovery_gives_up_no_report_that_was_acknowledged_after_it() {
    let (mut world, voters) = with_history(5);
    // A report that is logged but unacknowledged at the loss may be sent again under a new number, where the checks
    // would not know it.
    world.is_reporting = false;
    world.run_until_acked(seconds(10));
    let lost = [voters[1], voters[3], voters[4]];
    lost.into_iter()
        .for_each(|server| world.inflict(Fault::CutPower(server)));
    world.inflict(Fault::Add(SiteId(1)));
    world.run_for(seconds(2));

    world.inflict(Fault::UnsafeRecovery(lost.into()));
    world.is_reporting = true;
    let log = LogId::Shard(world.session_of(BUSY).prefix().root());
    world.run_for(seconds(30));
    (2..=3).for_each(|site| world.inflict(Fault::Add(SiteId(site))));
    world.run_until_whole(seconds(90));

    let lost = world.status_of(log).history.lost;
    assert!(lost.len() == 1 && lost[0].from.0 == 0, "{lost:?}");
}

#[test]
fn silent_sessions_do_not_make_a_shard_flush_less_often() {
    let flushes = |vehicles| {
        let mut world = World::new(
            1,
            Shape {
                flush_bytes: 4 << 10,
                ..Shape::calm(5, 1, vehicles)
            },
        );
        world.run_until_whole(seconds(10));
        (0..vehicles).for_each(|vehicle| world.push_reports(vehicle, 1));
        world.run_until_acked(seconds(20));
        world.run_for(seconds(2));
        let before = world.flushes_of(0);
        for _ in 0..300 {
            world.push_reports(0, 1);
            world.run_until_acked(seconds(5));
        }
        world.audit();
        world.flushes_of(0) - before
    };
    let [few, many] = [5, 300].map(flushes);
    assert!(
        few.abs_diff(many) * 10 <= few,
        "{few} flushes, against {many}"
    );
}

/// Both runs send the same reports, whose lengths go round every 37. Even at one size of flush, the second would make
/// about a fifth fewer.
#[test]
fn many_sessions_that_report_make_a_shard_flush_less_often() {
    let flushes = |reporting| {
        let shape = Shape {
            flush_bytes: 8 << 10,
            ..Shape::calm(5, 1, 600)
        };
        let mut world = World::new(1, shape);
        world.run_until_whole(seconds(10));
        let is_ours = |it: &usize| world.session_of(*it).prefix() == world.session_of(0).prefix();
        let vehicles = Vec::from_iter((0..600).filter(is_ours).take(reporting));
        assert_eq!(vehicles.len(), reporting);
        for step in vehicles.chunks(20).cycle().take(5 * 37) {
            step.iter().for_each(|&it| world.push_reports(it, 1));
            world.run_until_acked(seconds(20));
        }
        world.audit();
        world.flushes_of(0)
    };
    let [few, many] = [20, 100].map(flushes);
    assert!(
        (few / 4..=few / 2).contains(&many),
        "{few} flushes, against {many}"
    );
}

/// It deletes them as soon as it hears of the move, and tells nobody.
#[test]
fn the_pieces_of_a_former_holder_that_returns_count_for_nothing() {
    let (mut world, [.., former]) = with_history(6);
    let log = LogId::Shard(world.session_of(BUSY).prefix().root());
    world.inflict(Fault::Pause(former));
    world.inflict(Fault::Drain(former));
    world.run_until_whole(seconds(60));

    world.inflict(Fault::Resume(former));

    for _ in 0..300 {
        world.run_for(Duration::from_millis(10));
        let census = world
            .status_of(log)
            .evidence
            .and_then(|it| it.census)
            .unwrap();
        assert!(
            census.heard.iter().all(|it| it.server != former),
            "{census:?}"
        );
    }
}

/// Its search passes every segment, each several long round trips away, which no single try has time for.
#[test]
fn a_vehicle_that_was_parked_for_most_of_a_long_history_is_read_with_any_two_servers_down() {
    const PARKED: usize = 0;
    let shape = Shape {
        flush_bytes: 4 << 10,
        delay_a_site: Duration::from_millis(30),
        ..Shape::calm(5, 1, 30)
    };
    let mut world = World::arranged(1, shape, |_, roots| roots[BUSY] = roots[PARKED]);
    world.is_reading = false;
    world.run_until_whole(seconds(60));
    world.push_reports(PARKED, 5);
    while world.flushes_of(PARKED) < 20 * directory::FLUSHES_IN_A_SEGMENT {
        world.push_reports(BUSY, 40);
        world.run_until_acked(seconds(60));
    }
    world.push_reports(PARKED, 5);
    world.run_until_acked(seconds(60));
    world.command(Request::Compact { id: 1 });
    world.run_until_whole(seconds(600));
    let (voters, session) = (world.initial_voters_of(PARKED), world.session_of(PARKED));

    for down in (0..5).map(|first| [voters[first], voters[(first + 1) % 5]]) {
        down.iter().for_each(|id| world.inflict(Fault::Kill(*id)));
        world.run_for(seconds(10));
        let asked = voters.into_iter().find(|id| !down.contains(id)).unwrap();
        let (mut read, mut tries) = (0, 0);
        while read < 10 {
            tries += 1;
            assert!(tries <= 12, "only {read} were read without {down:?}");
            let (start, limit) = (server::Start::From(read), 10);
            let query = server::Query::Reports {
                session,
                start,
                limit,
            };
            if let Ok(server::Answer::Reports(page)) = world.answer_at(asked, Request::Query(query))
            {
                read += page.reports.len() as u64;
            }
        }
        println!("{tries} tries without {down:?}");
        down.iter()
            .for_each(|id| world.inflict(Fault::Restart(*id, OnDisk::Kept)));
        world.run_until_whole(seconds(600));
    }
}

/// `inspect` counts none of a disk's history if it lacks a piece of any flush, so here it would count two disks.
#[test]
fn history_outlives_the_only_two_disks_that_have_a_piece_of_every_flush() {
    let (mut world, [a, b, c, d, e]) = with_history(5);
    let shard = world.session_of(BUSY).prefix().root();
    for id in world.servers() {
        world.inflict(Fault::SlowReads(id, Duration::from_millis(300)));
    }
    for away in [&[a][..], &[d, e]] {
        away.iter().for_each(|&id| world.inflict(Fault::Kill(id)));
        world.run_for(seconds(30));
        (away.iter()).for_each(|&id| world.inflict(Fault::Restart(id, OnDisk::Kept)));
        world.run_for(seconds(5));
    }
    world.is_reporting = false;
    for id in world.servers() {
        world.inflict(Fault::CutPower(id));
        world.inflict(Fault::SlowReads(id, Duration::ZERO));
    }
    let has_a_gap = |id| {
        let pieces = world.pieces_on(id).into_iter().filter(|it| it.0 == shard);
        let flushes = BTreeSet::from_iter(pieces.flat_map(|(_, it)| it.segment.flushes()));
        flushes.last() != Some(&(flushes.len() as u64 - 1))
    };
    assert_eq!(
        [a, b, c, d, e].map(has_a_gap),
        [true, false, false, true, true]
    );

    for id in world.servers() {
        let is_lost = [b, c].contains(&id);
        world.inflict(Fault::Restart(
            id,
            if is_lost { OnDisk::Empty } else { OnDisk::Kept },
        ));
    }
    world.run_until_whole(seconds(120));
    world.run_until_acked(seconds(60));
    assert_eq!(world.readable(BUSY).len() as u64, world.acked(BUSY));
}

#[test]
fn small_pieces_are_repaired_in_about_one_round_trip_each() {
    const ROUND_TRIP: Duration = Duration::from_millis(160);
    let shape = Shape {
        flush_bytes: 4 << 10,
        delay_a_site: ROUND_TRIP / 2,
        periods_ms: &[300],
        ..Shape::calm(5, 1, 12)
    };
    let mut world = World::new(1, shape);
    (world.is_reporting, world.is_reading) = (true, false);
    world.run_for(seconds(20));
    world.is_reporting = false;
    world.run_until_whole(seconds(120));
    world.run_for(seconds(30));
    let victims = [ServerId(1), ServerId(2)];
    let pieces = world.pieces_on(victims[0]).len() as u32;
    assert!(pieces >= 30, "{pieces} pieces are too few to tell");

    (victims.iter()).for_each(|id| world.inflict(Fault::Restart(*id, OnDisk::Empty)));
    let [_, took] = [1, pieces].map(|wanted| {
        world.run_until(seconds(120), |world| {
            let held = world.pieces_on(victims[0]).len() as u32;
            (held < wanted).then(|| format!("it has {held} pieces of {wanted}"))
        })
    });

    let round_trips = took.div_duration_f64(ROUND_TRIP * pieces);
    assert!(round_trips < 1.5, "{round_trips} for each of {pieces}");
    world.run_until_whole(seconds(60));
    world.audit();
}
