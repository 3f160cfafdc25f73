//! A gateway that follows its guide has each report saved exactly once.

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use server::{Answer, GatewayBatch, GatewayPart, PartOutcome, Request, ShardAnswer, ShardRequest};
use wire::{Fingerprint, Position, PublicKey, SessionId, ShardId};
use wrenfield_simulation::{Shape, SplitStep, World};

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
        let part = GatewayPart {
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
    let (mut van, mut rng) = (Van::new(1), ChaCha8Rng::seed_from_u64(1));
    let (mut from, mut made) = (Position::default(), 0);
    for round in 0..120 {
        let reports = rng.random_range(1..4);
        // The first try, or its answer, is lost.
        if rng.random() {
            van.send(DEPOT, Some(from), reports);
        }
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
        from = van.save(DEPOT, from, reports);
        made += reports;
        assert_eq!(van.ask(DEPOT).next, made, "in round {round}");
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
