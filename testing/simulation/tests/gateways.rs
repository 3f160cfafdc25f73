//! A gateway that follows its guide has each report saved exactly once.

use std::time::Duration;

use bytes::Bytes;
use directory::{LogId, ServerId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use server::{
    Answer, GatewayBatch, GatewayPart, PartOutcome, Query, Request, ShardAnswer, ShardRequest,
    Writer,
};
use wire::{Fingerprint, Position, PublicKey, SessionId, ShardId};
use wrenfield_simulation::{Fault, Shape, SplitStep, World};

const TIMEOUT: Duration = Duration::from_secs(60);
const DEPOT: PublicKey = PublicKey([1; 32]);
/// It stands in for a tracker.
const OTHER: PublicKey = PublicKey([2; 32]);

/// All its reports have the same bytes.
struct Van {
    world: World,
    session: SessionId,
    report: Bytes,
    writer: u32,
    /// Whether the group issued that number.
    is_issued: bool,
}

impl Van {
    fn new(seed: u64) -> Self {
        let mut world = World::new(seed, Shape::calm(3, 2, 1));
        world.run_until_whole(TIMEOUT);
        let (session, report) = world.spare_session(2000);
        let mut van = Self {
            world,
            session,
            report: report.into(),
            writer: 1,
            is_issued: false,
        };
        van.give_to(DEPOT);
        van
    }

    fn shard(&self) -> ShardId {
        self.world
            .directory()
            .layout
            .shard_of(self.session)
            .unwrap()
    }

    fn give_to(&mut self, key: PublicKey) {
        let session = self.session;
        let request = Request::ReplaceKey {
            session,
            public_key: Fingerprint::of(session, key),
        };
        self.world.answer_to(request).unwrap();
    }

    fn send(&mut self, key: PublicKey, expected: Option<Position>, reports: u64) -> PartOutcome {
        let writer = match self.is_issued && key == DEPOT {
            true => Writer::Issued(self.writer),
            false => Writer::OfBatch,
        };
        self.send_as(writer, key, expected, reports)
    }

    fn count(&mut self) -> u64 {
        let summary = Request::Query(Query::Summary {
            session: self.session,
            by_admin: true,
        });
        match self.world.answer_to(summary) {
            Ok(Answer::Summary(Some(it))) => it.reports,
            other => panic!("{other:?}"),
        }
    }

    fn claim(&mut self) -> Position {
        match self.send_as(Writer::Wanted, DEPOT, None, 0) {
            PartOutcome::Claimed(writer, position) => {
                (self.writer, self.is_issued) = (writer, true);
                position
            }
            other => panic!("{other:?}"),
        }
    }

    fn send_as(
        &mut self,
        writer: Writer,
        key: PublicKey,
        expected: Option<Position>,
        reports: u64,
    ) -> PartOutcome {
        let part = GatewayPart {
            made: Vec::new(),
            writer,
            session: self.session,
            key: Fingerprint::of(self.session, key),
            expected,
            reports: vec![self.report.clone(); reports as usize],
        };
        let (writer, parts) = (self.writer, vec![part]);
        let batch = ShardRequest::Gateway(GatewayBatch { writer, parts });
        let request = Request::AtShard(self.shard(), batch.into());
        match self.world.answer_to(request) {
            Ok(Answer::OfShard(ShardAnswer::Parts(outcomes))) => outcomes[0],
            other => panic!("{other:?}"),
        }
    }

    fn ask(&mut self, key: PublicKey) -> Position {
        match self.send(key, None, 0) {
            PartOutcome::Saved(position, 0) => position,
            other => panic!("{other:?}"),
        }
    }

    /// Obeys each answer until the reports are saved.
    fn save(&mut self, key: PublicKey, mut from: Position, reports: u64) -> Position {
        for _ in 0..3 {
            match self.send(key, Some(from), reports) {
                PartOutcome::Saved(end, _) => return end,
                PartOutcome::Conflict(at) | PartOutcome::Passed(at) => from = at,
                other => panic!("{other:?}"),
            }
        }
        panic!("it is never saved")
    }

    fn lend(&mut self, reports: u64) {
        self.give_to(OTHER);
        let from = self.ask(OTHER);
        self.save(OTHER, from, reports);
        self.give_to(DEPOT);
    }

    fn split(&mut self) {
        let parent = self.shard();
        self.world.split(parent);
        assert!(self.world.run_until_step(parent, SplitStep::Done, TIMEOUT));
        self.world.run_until_whole(TIMEOUT);
    }
}

/// Bugs 624, 1366 and 1711.
#[test]
fn each_report_is_saved_once_however_often_its_vehicle_is_taken_away_and_given_back() {
    lend_often(Van::new(1));
}

#[test]
fn so_is_each_report_under_a_number_that_the_group_issued() {
    let mut van = Van::new(1);
    van.claim();
    lend_often(van);
}

/// It may be told `Doubtful`, but only of a part that it has saved.
#[test]
fn a_gateway_that_asks_twice_under_a_chosen_number_is_never_misled() {
    let (mut van, mut rng) = (Van::new(1), ChaCha8Rng::seed_from_u64(1));
    let (mut from, mut made, mut doubts) = (Position::default(), 0, 0);
    for round in 0..120 {
        let (reports, is_a_repeat) = (rng.random_range(1..4), rng.random());
        let first = bool::then(is_a_repeat, || van.send(DEPOT, Some(from), reports));
        let was_saved = matches!(first, Some(PartOutcome::Saved(..)));
        for _ in 0..rng.random_range(0..3) {
            let others = rng.random_range(0..4);
            van.lend(others);
            made += others;
            van.writer += rng.random_range(0..2);
            if rng.random() {
                van.ask(DEPOT);
            }
        }
        if round % 30 == 10 {
            van.split();
        }
        from = match van.send(DEPOT, Some(from), reports) {
            PartOutcome::Doubtful(at) if was_saved => {
                doubts += 1;
                at
            }
            PartOutcome::Saved(end, _) => end,
            PartOutcome::Conflict(at) | PartOutcome::Passed(at) => van.save(DEPOT, at, reports),
            other => panic!("{other:?} in round {round}"),
        };
        made += reports;
        assert_eq!(van.ask(DEPOT).next, made, "in round {round}");
    }
    assert!(doubts > 0);
}

fn lend_often(mut van: Van) {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let (mut from, mut made, mut has_asked) = (Position::default(), 0, false);
    let mut doubted = None;
    for round in 0..120 {
        let reports = rng.random_range(1..4);
        // The first try, or its answer, is lost.
        let first = bool::then(rng.random(), || van.send(DEPOT, Some(from), reports));
        // Bug 4205. A run that has asked may have been a standby, and this part one that an earlier run had stored.
        let saved_by = matches!(first, Some(PartOutcome::Saved(..)) if has_asked && !van.is_issued)
            .then_some(van.writer);
        for _ in 0..rng.random_range(0..3) {
            let others = rng.random_range(0..4);
            van.lend(others);
            made += others;
            // A second question under a chosen number may be from a second process.
            let restarts = rng.random::<bool>() && !van.is_issued;
            van.writer += u32::from(restarts);
            if rng.random() && (restarts || van.is_issued) {
                van.ask(DEPOT);
                has_asked = true;
            }
        }
        if round % 30 == 10 {
            van.split();
        }
        from = match van.send(DEPOT, Some(from), reports) {
            // That answer gives its position out again, so the next part's repeat is doubted under any number.
            PartOutcome::Doubtful(end)
                if saved_by.is_some_and(|it| it < van.writer || doubted == Some(from)) =>
            {
                *doubted.insert(end)
            }
            PartOutcome::Saved(end, _) => end,
            PartOutcome::Conflict(at) | PartOutcome::Passed(at) => van.save(DEPOT, at, reports),
            other => panic!("{other:?} in round {round}"),
        };
        made += reports;
        assert_eq!(van.count(), made, "in round {round}");
    }
}

#[test]
fn a_gateways_last_part_and_writer_are_known_after_a_split_and_a_restore() {
    let mut van = Van::new(2);
    van.world
        .set_archive(directory::Archive::new("lake".into(), 3));
    van.writer = 2;
    let start = Position::default();
    let end = van.save(DEPOT, start, 2);
    van.lend(3);
    van.split();
    van.world.run_for(2 * TIMEOUT);
    let backups = van.world.backups();
    let new = van.world.restore_from(backups);
    van.world.start_new_group(new);
    van.world.run_until_whole(TIMEOUT);

    van.writer = 1;
    assert_eq!(van.send(DEPOT, Some(start), 2), PartOutcome::Fenced(2));
    van.writer = 2;
    assert_eq!(van.send(DEPOT, Some(start), 2), PartOutcome::Saved(end, 0));
}

/// Bug 1761.
#[test]
fn a_first_part_that_never_came_is_not_taken_for_anothers_equal_report() {
    let mut van = Van::new(3);
    van.lend(1);
    van.ask(DEPOT);
    assert_eq!(van.save(DEPOT, Position::default(), 1).next, 2);
}

/// Bug 3001. Processes claim the van, lose answers and repeat parts in any order, and all their reports are alike.
#[test]
fn each_report_that_a_process_with_an_issued_number_is_told_of_is_its_own() {
    let (mut van, mut rng) = (Van::new(4), ChaCha8Rng::seed_from_u64(4));
    let mut processes = [(); 3].map(|()| (van.claim(), van.writer));
    let (mut authors, mut doubts, mut repeats) = (Vec::new(), 0, 0);
    for _ in 0..400 {
        let nth = rng.random_range(0..processes.len());
        let (from, writer) = &mut processes[nth];
        van.writer = *writer;
        match van.send(DEPOT, Some(*from), 1) {
            PartOutcome::Saved(end, new) => {
                authors.extend(vec![nth; new.into()]);
                repeats += u32::from(new == 0);
                assert_eq!(authors[from.next as usize], nth);
                if rng.random() {
                    *from = end;
                }
            }
            PartOutcome::Fenced(_) if rng.random_bool(0.3) => {
                van.claim();
                *writer = van.writer;
                van.world.run_for(Duration::from_secs(1));
            }
            PartOutcome::Fenced(_) => {}
            PartOutcome::Doubtful(at) => (*from, doubts) = (at, doubts + 1),
            PartOutcome::Passed(at) => *from = at,
            other => panic!("{other:?}"),
        }
    }
    assert!(doubts > 0 && repeats > 0);
}

/// Bug 3001.
#[test]
fn a_chosen_number_is_doubted_only_at_a_position_that_two_processes_may_have() {
    let mut van = Van::new(5);
    let twice = |van: &mut Van, from| [(); 2].map(|()| van.send(DEPOT, Some(from), 1));
    let start = van.ask(DEPOT);
    let one = van.save(DEPOT, start, 1);
    assert_eq!(van.ask(DEPOT), one);
    assert_eq!(twice(&mut van, start), [PartOutcome::Saved(one, 0); 2]);

    // The answer and the question both gave this one out. No restart makes a repeat from there sure.
    let two = van.save(DEPOT, one, 1);
    for _ in 0..4 {
        assert_eq!(twice(&mut van, one), [PartOutcome::Doubtful(two); 2]);
        van.writer += 1;
    }
    let later = van.save(DEPOT, two, 1);
    let end = van.save(DEPOT, later, 1);
    assert_eq!(twice(&mut van, later), [PartOutcome::Saved(end, 0); 2]);

    // A process that was fenced starts again, and repeats a part that its rival has matched.
    van.writer += 1;
    let rivals = van.save(DEPOT, end, 1);
    van.writer -= 1;
    assert!(matches!(
        van.send(DEPOT, Some(end), 1),
        PartOutcome::Fenced(_)
    ));
    van.writer += 2;
    assert_eq!(van.send(DEPOT, Some(end), 1), PartOutcome::Doubtful(rivals));
}

impl Van {
    fn request(&self, writer: Writer, expected: Option<Position>, reports: usize) -> Request {
        let part = GatewayPart {
            made: Vec::new(),
            writer,
            session: self.session,
            key: Fingerprint::of(self.session, DEPOT),
            expected,
            reports: vec![self.report.clone(); reports],
        };
        let (writer, parts) = (self.writer, vec![part]);
        let batch = ShardRequest::Gateway(GatewayBatch { writer, parts });
        Request::AtShard(self.shard(), batch.into())
    }

    fn outcome_at(&mut self, server: ServerId, request: Request) -> PartOutcome {
        match self.world.answer_at(server, request) {
            Ok(Answer::OfShard(ShardAnswer::Parts(outcomes))) => outcomes[0],
            other => panic!("{other:?}"),
        }
    }

    /// The shard's leader, and a server that has no replica of it.
    fn leader_and_outsider(&mut self) -> (ServerId, ServerId) {
        let log = LogId::Shard(self.shard());
        let holders = self.world.holders(log);
        let mut servers = self.world.servers().into_iter();
        let outsider = servers.find(|it| !holders.contains(it)).unwrap();
        (self.world.leader_of(log).unwrap(), outsider)
    }

    fn hold_up(&mut self, from: ServerId, to: ServerId, lasts: Duration) {
        self.world.inflict(Fault::Partition {
            from: vec![from],
            to: vec![to],
            lasts,
            one_way: true,
            stalls: true,
        });
    }

    fn set_clocks(&mut self, ahead_s: i64) {
        for id in self.world.servers() {
            self.world.inflict(Fault::WallClock(id, ahead_s));
        }
        self.world.run_for(Duration::from_secs(15));
    }

    fn summary(&mut self) -> server::Summary {
        let (session, by_admin) = (self.session, true);
        match self.world.read(Query::Summary { session, by_admin }) {
            Ok(Answer::Summary(Some(it))) => it,
            other => panic!("{other:?}"),
        }
    }
}

/// Bug 4022.
#[test]
fn slow_commits_have_no_claim_fence_itself_and_hide_no_refusal() {
    let mut van = Van::new(6);
    for id in van.world.servers() {
        (van.world).inflict(Fault::SlowDisk(id, Duration::from_millis(500)));
    }
    for _ in 0..5 {
        let from = van.claim();
        assert!(matches!(
            van.send(DEPOT, Some(from), 1),
            PartOutcome::Saved(_, 1)
        ));
    }
    van.writer -= 1;
    assert!(matches!(van.send(DEPOT, None, 0), PartOutcome::Fenced(_)));
}

/// Bug 4022.
#[test]
fn a_late_copy_of_a_claim_fences_nobody() {
    let mut van = Van::new(7);
    let (leader, outsider) = van.leader_and_outsider();
    van.hold_up(outsider, leader, Duration::from_secs(20));
    let claim = van.request(Writer::Wanted, None, 0);
    let PartOutcome::Claimed(writer, from) = van.outcome_at(outsider, claim) else {
        panic!("it is not claimed");
    };

    van.world.run_for(Duration::from_secs(30));

    (van.writer, van.is_issued) = (writer, true);
    assert_eq!(van.save(DEPOT, from, 1).next, 1);
}

/// Bug 4024. The first answer is held up, and a rival claims the van before the server has sent its second copy.
#[test]
fn a_part_is_not_saved_by_the_call_that_is_told_it_is_fenced() {
    let mut van = Van::new(8);
    let (leader, outsider) = van.leader_and_outsider();
    let from = van.claim();
    let question = van.request(Writer::Issued(van.writer), None, 0);
    van.outcome_at(outsider, question);
    van.hold_up(leader, outsider, Duration::from_secs(2));

    let part = van.request(Writer::Issued(van.writer), Some(from), 1);
    van.world.begin_asking_at(outsider, part);
    van.world.run_for(Duration::from_millis(150));
    let claim = van.request(Writer::Wanted, None, 0);
    van.world.command_once_at(leader, claim);
    let answer = van.world.await_answer();

    assert_eq!(van.count(), 1);
    assert!(
        matches!(&answer, Ok(Answer::OfShard(ShardAnswer::Parts(it))) if matches!(it[0], PartOutcome::Saved(_, 1))),
        "{answer:?}"
    );
}

/// Bug 4023. The leader dies at each moment of a commit in turn.
#[test]
fn a_first_try_is_never_doubted_for_its_servers_own_repeat() {
    let mut repeats = 0;
    for after_ms in (0..60).step_by(4) {
        let mut van = Van::new(9);
        let (leader, outsider) = van.leader_and_outsider();
        let from = van.ask(DEPOT);
        // The second question makes any repeat from there doubtful.
        let question = van.request(Writer::OfBatch, None, 0);
        van.outcome_at(outsider, question);
        van.hold_up(leader, outsider, TIMEOUT);

        let part = van.request(Writer::OfBatch, Some(from), 1);
        van.world.begin_asking_at(outsider, part);
        van.world.run_for(Duration::from_millis(after_ms));
        van.world.inflict(Fault::Kill(leader));

        match van.world.await_answer() {
            Ok(Answer::OfShard(ShardAnswer::Parts(it))) if it[0] == PartOutcome::NOT_NOW => {
                repeats += van.count();
            }
            Ok(Answer::OfShard(ShardAnswer::Parts(it))) => {
                assert!(matches!(it[0], PartOutcome::Saved(_, 1)), "{it:?}")
            }
            other => panic!("{other:?}"),
        }
    }
    assert!(repeats > 0, "no repeat met its own report");
}

/// Bug 4023.
#[test]
fn a_late_copy_of_a_lone_processs_part_makes_no_later_repeat_doubtful() {
    let mut van = Van::new(10);
    let start = van.ask(DEPOT);
    let one = van.save(DEPOT, start, 1);
    let two = van.save(DEPOT, one, 1);
    let three = van.save(DEPOT, two, 1);

    assert_eq!(van.send(DEPOT, Some(one), 1), PartOutcome::TryAgain(0));

    let four = van.save(DEPOT, three, 1);
    assert_eq!(van.send(DEPOT, Some(three), 1), PartOutcome::Saved(four, 0));

    // Bug 4260. It was a standby's, which is now given the position.
    assert_eq!(van.send(DEPOT, Some(one), 1), PartOutcome::Passed(four));
    let five = van.save(DEPOT, four, 1);
    assert_eq!(van.send(DEPOT, Some(four), 1), PartOutcome::Doubtful(five));
}

/// Bug 4045.
#[test]
fn wrong_clocks_leave_a_gateway_its_number_and_one_new_claim_a_second() {
    for error_s in [365 * 86_400, -3600] {
        let mut van = Van::new(11);
        van.set_clocks(error_s.max(0));
        let from = van.claim();
        van.set_clocks(error_s.min(0));

        let (from, first) = (van.save(DEPOT, from, 1), van.writer);
        assert_eq!(van.claim(), from);
        assert_eq!(van.writer, first + 1);
        van.save(DEPOT, from, 1);

        if error_s > 0 {
            let again = van.send_as(Writer::Wanted, DEPOT, None, 0);
            assert!(matches!(again, PartOutcome::TryAgain(_)), "{again:?}");
            van.world.run_for(Duration::from_secs(1));
            let skipping = van.request(Writer::Issued(first + 3), None, 0);
            let answer = van.world.answer_to(skipping);
            assert!(matches!(answer, Err(server::Refusal::BadWriter(_))));
            van.claim();
            assert_eq!(van.writer, first + 2);
        }
    }
}

/// Bug 4026.
#[test]
fn a_part_from_beyond_a_loss_raises_an_alarm_and_no_other_gap_does() {
    let mut van = Van::new(12);
    let start = van.claim();
    let one = van.save(DEPOT, start, 1);
    let too_far = one.after(&van.report);
    assert_eq!(van.send(DEPOT, Some(too_far), 1), PartOutcome::Gap(one));
    assert!(!van.summary().perhaps_incomplete);

    let snapshots = van.world.take_cold_copy();
    van.world.run_until_whole(TIMEOUT);
    let three = van.save(DEPOT, one, 2);
    van.world.return_unnoticed_to(&snapshots);
    van.world.run_until_whole(TIMEOUT);

    assert_eq!(van.send(DEPOT, Some(three), 1), PartOutcome::Gap(one));
    van.save(DEPOT, one, 1);
    let summary = van.summary();
    let alarm = summary.alarm.map(|it| (it.found, it.acknowledged));
    assert_eq!((summary.perhaps_incomplete, alarm), (true, Some((1, 3))));
}

#[test]
fn an_operator_is_shown_why_a_gateways_part_was_refused() {
    let mut van = Van::new(13);
    let (from, session) = (van.claim(), van.session);
    van.world.answer_to(Request::Revoke { session }).unwrap();
    assert_eq!(van.send(DEPOT, Some(from), 1), PartOutcome::Revoked);
    let why = van.summary().last_refusal.map(|it| it.why);
    assert_eq!(why, Some(server::Dropped::Revoked));
}

/// Bug 4205. Each run repeats its predecessor's last part, and only then asks or claims.
#[test]
fn a_later_number_is_doubted_only_for_the_first_part_of_a_run_that_took_over() {
    for question in [None, Some(GatewayPart::CLAIM)] {
        let mut van = Van::new(14);
        van.send(DEPOT, question, 0);
        let mut from = Position::default();
        for parts in [2, 1, 2, 3, 1, 1, 2] {
            let mut last = from;
            for _ in 0..parts {
                (last, from) = (from, van.save(DEPOT, from, 1));
                assert_eq!(van.send(DEPOT, Some(last), 1), PartOutcome::Saved(from, 0));
            }
            van.writer += 1;
            let wanted = match parts {
                1 => PartOutcome::Doubtful(from),
                _ => PartOutcome::Saved(from, 0),
            };
            let repeats = [(); 2].map(|()| van.send(DEPOT, Some(last), 1));
            assert_eq!(repeats, [wanted; 2]);
            van.writer += 1;
            van.send(DEPOT, question, 0);
        }
    }
}
