//! What a stolen leader puts in a log or a checkpoint, followed through to its use by one honest server.

use std::{collections::BTreeMap, convert::Infallible, mem, time::Duration};

use bytes::Bytes;
use directory::{
    Durable, Holders, LogId, ManifestChange, Milestone, Pieces, Redundancy, SegmentId, ServerId,
};
use keys::GroupTime;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use replication::{Checkpointed, Incarnation, Output, Replica, SavedLog, TICK};
use wire::{Secret, SessionId, ShardId};

use super::{Server, Setup};
use crate::{
    Checkpoint, Done, Job, Outbox, Saved,
    rpc::Frame,
    shard::state::{
        Command, Run, State,
        entry::Fields,
        entry::{Draft, Record},
    },
    test_group,
};

const SHARD: LogId = LogId::Shard(ShardId(0));

/// The other four voters are bare replicas, so that they can commit anything.
struct Bench {
    log: LogId,
    victim: Server,
    thief: ServerId,
    others: BTreeMap<ServerId, Replica>,
    /// Nothing reaches the victim, or comes from it.
    is_cut_off: bool,
    /// It is cut off as soon as its log has this many unapplied proposals.
    cut_off_at: Option<usize>,
    /// What the victim is given if it fetches. Its own last one, until that is replaced.
    checkpoint: Option<Checkpoint>,
    now: Duration,
    batch: u64,
}

impl Bench {
    fn of(log: LogId) -> Self {
        let founding = test_group::founding();
        let initial_voters = founding.layout.placement(log).unwrap().initial_voters;
        let [others @ .., me] = initial_voters;
        let bare = |me: ServerId| {
            let (seed, incarnation) = (me.0.into(), Incarnation(me.0.into()));
            let setup = replication::Setup {
                me,
                incarnation,
                initial_voters,
                seed,
            };
            let mut replica = Replica::new(setup, None, SavedLog::default());
            replica.bootstrap(&[incarnation]);
            (me, replica)
        };
        let setup = Setup {
            me,
            secret: None,
            disk_key: Secret::new([1; 32]),
            founding,
            entropy: Box::new(ChaCha8Rng::seed_from_u64(0)),
            replace_after: Duration::MAX,
        };
        let mut bench = Self {
            log,
            victim: Server::start(setup, Saved::default(), Duration::ZERO),
            thief: others[0],
            others: others.map(bare).into(),
            is_cut_off: false,
            cut_off_at: None,
            checkpoint: None,
            now: Duration::ZERO,
            batch: 0,
        };
        (0..12).for_each(|_| bench.tick());
        assert!(bench.is_in_step() && bench.thief().leading().is_some());
        bench
    }

    fn thief(&mut self) -> &mut Replica {
        self.others.get_mut(&self.thief).unwrap()
    }

    fn is_in_step(&mut self) -> bool {
        self.victim.raft_groups[&self.log].replica.applied() == self.thief().applied()
    }

    /// Whether the victim has applied it.
    fn commit(&mut self, entry: Bytes) -> bool {
        self.thief().propose(entry).unwrap();
        (0..2).for_each(|_| self.tick());
        self.is_in_step()
    }

    /// Whether the victim has installed it.
    fn offer(&mut self, state: Bytes, flushes: u64) -> bool {
        self.offer_with(|at| Checkpoint {
            at,
            state,
            flushes,
            ..Checkpoint::default()
        })
    }

    fn offer_with(&mut self, forge: impl FnOnce(Checkpointed) -> Checkpoint) -> bool {
        self.is_cut_off = true;
        self.commit(Bytes::new());
        let at = self.thief().checkpoint();
        self.thief().compact(&at);
        self.checkpoint = Some(forge(at));
        (0..12).for_each(|_| self.tick());
        self.is_cut_off = false;
        (0..12).for_each(|_| self.tick());
        self.is_in_step()
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.others.values_mut().for_each(|it| it.tick(self.now));
        for _ in 0..4 {
            let mut mail = self.victims_turn();
            mail.retain(|_| !self.is_cut_off);
            self.batch += 1;
            for (&from, replica) in &mut self.others {
                while replica.next_committed().is_some() {}
                let mut out = Output::default();
                replica.drain(self.now, self.batch, &mut out);
                replica.synced(self.batch);
                mail.extend(out.messages.into_iter().map(|(to, it)| (from, to, it)));
            }
            for (from, to, message) in mail {
                match self.others.get_mut(&to) {
                    Some(replica) => replica.step(from, message, self.now),
                    None if self.is_cut_off => {}
                    None => {
                        let raft_group = self.victim.raft_groups.get_mut(&self.log).unwrap();
                        raft_group.step(
                            from,
                            message,
                            &mut self.victim.cx,
                            &mut self.victim.load.counters,
                        );
                        let unapplied = raft_group.replica.unapplied_proposals().count();
                        self.is_cut_off = self.cut_off_at.take_if(|it| *it == unapplied).is_some();
                    }
                }
            }
        }
    }

    fn victims_turn(&mut self) -> Vec<(ServerId, ServerId, replication::Message)> {
        let (now, mut out) = (self.now, Outbox::default());
        self.victim.end_turn(now, now, &mut out);
        if let Some(batch) = out.log.take() {
            self.victim.on_done(now, Done::Synced(batch.number));
        }
        for job in mem::take(&mut out.jobs) {
            let done = match job {
                Job::Flush { shard, flush, .. } => {
                    let Ok(checkpoint) = flush.make(|_| Ok::<_, Infallible>(()));
                    self.checkpoint = Some(checkpoint.clone());
                    Done::Flushed { shard, checkpoint }
                }
                Job::SaveCheckpoint { log, checkpoint } => Done::Checkpointed { log, checkpoint },
                Job::Fetch { log, from, .. } => {
                    let checkpoint = self.checkpoint.clone();
                    Done::Fetched {
                        log,
                        from,
                        checkpoint,
                    }
                }
                _ => continue,
            };
            self.victim.on_done(now, done);
        }
        let mut mail = Vec::new();
        for (to, frame) in out.frames {
            let all = Frame::decode(frame.into()).unwrap().raft.into_iter();
            let ours = all.filter(|(log, _)| *log == self.log);
            mail.extend(ours.map(|(_, it)| (self.victim.cx.me, to, it)));
        }
        mail
    }
}

fn entry_of<'a>(records: impl IntoIterator<Item = Record<'a>>) -> Bytes {
    let mut draft = Draft::after(GroupTime(0), Default::default());
    records.into_iter().for_each(|it| draft.push(&it));
    draft.finish()
}

fn reports(session: u64, first_seq: u64) -> Record<'static> {
    Record::Reports {
        session: SessionId(session),
        first_seq,
        via: ServerId(1),
        reports: Run(b"\x02hi"),
    }
}

fn flush() -> Record<'static> {
    Record::Command(Command::Flush)
}

#[test]
fn an_entry_that_cannot_be_read_is_never_taken_into_a_log() {
    let whole = entry_of([flush(), reports(1, 0)]);
    assert!(Bench::of(SHARD).commit(whole.clone()));
    let header = entry_of([]).len();
    let last_record = |record| entry_of([record]).slice(header..);
    let with = |record| Bytes::from([whole.clone(), last_record(record)].concat());
    let session = SessionId(u64::MAX);
    for entry in [
        Bytes::new(),
        Bytes::from_static(b"\x28\xb5\x2f\xfd is no frame"),
        whole.slice(..whole.len() - 1),
        with(flush()),
        // Sessions are given by their differences, so this one comes before the last.
        with(Record::Revoke { session }),
    ] {
        assert!(!Bench::of(SHARD).commit(entry));
    }
    assert!(!Bench::of(LogId::Control).commit(whole));
}

#[test]
fn a_checkpoint_that_cannot_be_read_is_never_saved() {
    let state = State::new(ShardId(0)).encode();
    assert!(Bench::of(SHARD).offer(state.clone(), 0));
    assert!(!Bench::of(SHARD).offer(state.clone(), u64::MAX));
    assert!(!Bench::of(SHARD).offer(state.slice(1..), 0));
    assert!(!Bench::of(LogId::Control).offer(Bytes::new(), 0));
}

#[test]
fn no_run_of_commands_crashes_a_follower() {
    let run = |seed| {
        let (mut bench, mut rng) = (Bench::of(SHARD), ChaCha8Rng::seed_from_u64(seed));
        for next in 0..40 {
            let command = loop {
                let mut bytes = vec![rng.random_range(0..32), rng.random_range(0..16)];
                while bytes.len() < 200 {
                    let number = match rng.random_range(0..12) {
                        0 => u64::MAX >> rng.random_range(0..64),
                        1 => u64::MAX,
                        _ => rng.random_range(0..3),
                    };
                    crate::encoding::put_varint(number, &mut bytes);
                }
                if let Ok(command) = postcard::from_bytes(&bytes) {
                    break command;
                }
            };
            bench.commit(entry_of([Record::Command(command), reports(1, next)]));
        }
    };
    let seeds = std::env::var("SEEDS").map_or(200, |it| it.parse().unwrap());
    let crashes = |seed: &u64| std::panic::catch_unwind(|| run(*seed)).is_err();
    let crashed = Vec::from_iter((0..seeds).filter(crashes));
    assert!(crashed.is_empty(), "{} seeds: {crashed:?}", crashed.len());
}

#[test]
fn reports_that_do_not_follow_on_are_never_taken_into_a_log() {
    let import = || Record::Import {
        session: SessionId(1),
        fields: &[0; _],
    };
    for is_flushed in [false, true] {
        let is_taken = |entry| {
            let mut bench = Bench::of(SHARD);
            assert!(bench.commit(entry_of([import(), import(), reports(1, 0)])));
            assert!(!is_flushed || bench.commit(entry_of([flush()])));
            bench.commit(entry)
        };
        assert!(is_taken(entry_of([flush(), reports(1, 1), reports(1, 2)])));
        assert!(!is_taken(entry_of([flush(), reports(1, 7)])));
        assert!(!is_taken(entry_of([flush(), reports(1, 0)])));
        assert!(!is_taken(entry_of([flush(), reports(2, 1)])));
        assert!(!is_taken(entry_of([flush(), reports(1, 1), reports(1, 1)])));
        assert!(!is_taken(entry_of([flush(), import(), reports(1, 0)])));
    }
}

#[test]
fn a_session_that_is_near_its_last_number_is_taken_from_no_entry_and_no_checkpoint() {
    for (next, is_sound) in [(1 << 40, true), (1 << 63, false), (u64::MAX - 2, false)] {
        let (mut bench, mut fields) = (Bench::of(SHARD), [0; size_of::<Fields>()]);
        fields[..8].copy_from_slice(&next.to_le_bytes());
        let (session, fields) = (SessionId(1), &fields);
        let import = entry_of([Record::Import { session, fields }]);
        let is_imported = bench.commit(import);
        assert_eq!(
            bench.commit(entry_of([flush(), reports(1, next)])),
            is_imported
        );

        let is_installed = Bench::of(SHARD).offer_with(|at| Checkpoint {
            at,
            state: State::new(ShardId(0)).encode(),
            sessions: crate::SessionSnapshot::new(
                [&1u64.to_le_bytes()[..], fields, &[0; 8]].concat().into(),
                Default::default(),
            ),
            ..Checkpoint::default()
        });
        assert_eq!([is_imported, is_installed], [is_sound; 2], "{next}");
    }
}

#[test]
fn no_number_in_an_imports_command_crashes_a_follower() {
    let mut bench = Bench::of(SHARD);
    let import = Command::Import {
        reports_until: GroupTime(u64::MAX),
        close_id: u64::MAX,
        sessions: u32::MAX,
    };
    assert!(bench.commit(entry_of([Record::Command(import), flush(), reports(1, 0)])));
    bench.victim.raft_groups[&SHARD].status(&bench.victim.cx);
    assert!(bench.offer(bench.checkpoint.clone().unwrap().state, 1));
}

#[test]
fn a_checkpoint_is_never_laid_under_entries_that_do_not_follow_on_from_it() {
    let mut bench = Bench::of(SHARD);
    let index = bench.thief().applied() + 1;
    bench.cut_off_at = Some(2);
    bench.thief().propose(entry_of([reports(1, 0)])).unwrap();
    assert!(!bench.commit(entry_of([flush(), reports(1, 1)])));

    // It stands for the first of those entries, and lacks that one's report.
    bench.offer_with(|mut at| {
        at.index = index;
        let state = State::new(ShardId(0)).encode();
        Checkpoint {
            at,
            state,
            ..Checkpoint::default()
        }
    });

    let replica = &mut bench.victim.raft_groups.get_mut(&SHARD).unwrap().replica;
    let term = replica.milestone().term;
    replica.commit_if_held(Milestone {
        term,
        index: index + 1,
    });
    bench.tick();
    assert_eq!(
        bench.victim.raft_groups[&SHARD].replica.applied(),
        index + 1
    );
}

#[test]
fn no_false_number_in_a_checkpoint_crashes_a_follower() {
    let run = |seed| {
        let (mut bench, mut rng) = (Bench::of(SHARD), ChaCha8Rng::seed_from_u64(seed));
        (0..3).for_each(|next| assert!(bench.commit(entry_of([flush(), reports(1, next)]))));
        let mut forged = bench.checkpoint.take().unwrap();
        let mut state = forged.state.to_vec();
        let (at, mut number) = (rng.random_range(1..state.len()), Vec::new());
        let far = [
            u64::MAX,
            u64::MAX >> rng.random_range(0..64),
            rng.random_range(0..8),
        ];
        crate::encoding::put_varint(far[rng.random_range(0..3)], &mut number);
        state.splice(at..=at, number);
        forged.state = state.into();
        bench.offer_with(|at| Checkpoint { at, ..forged });
        (3..6).for_each(|next| _ = bench.commit(entry_of([flush(), reports(1, next)])));
    };
    let seeds = std::env::var("SEEDS").map_or(200, |it| it.parse().unwrap());
    let crashes = |seed: &u64| std::panic::catch_unwind(|| run(*seed)).is_err();
    let crashed = Vec::from_iter((0..seeds).filter(crashes));
    assert!(crashed.is_empty(), "{} seeds: {crashed:?}", crashed.len());
}

/// As the last, with a state that has erasures, a compaction and an archive, and with each of its bytes in turn.
#[test]
fn no_false_number_in_a_shards_history_crashes_a_follower() {
    let holders = Holders::among([1, 2, 3, 4, 5].map(ServerId), Redundancy::Coded, None);
    let parts = Default::default();
    let id = |first, last| SegmentId {
        first,
        last,
        term: 1,
        purged: 0,
    };
    let mark = |id| ManifestChange::MarkDurable(id, Durable { parts, holders });
    let archive = |id| ManifestChange::Archived {
        id,
        epoch: 0,
        parts,
        checksums: [0; 3],
        uploads: [0; 3],
    };
    let erase = |below| Command::Erase {
        mail_before: Default::default(),
        session: SessionId(1),
        below,
        asked: Default::default(),
    };
    let flushed = |bench: &mut Bench, next| bench.commit(entry_of([flush(), reports(1, next)]));
    let order = |bench: &mut Bench, it| bench.commit(entry_of([Record::Command(it)]));
    let begin = || {
        let mut bench = Bench::of(SHARD);
        (0..3).for_each(|next| assert!(flushed(&mut bench, next)));
        let marks = [0, 1, 2].map(|it| mark(id(it, it)));
        let others = [
            ManifestChange::Target(holders),
            archive(id(0, 0)),
            ManifestChange::Compact(id(1, 2)),
        ];
        let changes = marks.into_iter().chain(others).map(Command::Manifest);
        changes
            .chain([erase(1), Command::Purge])
            .for_each(|it| assert!(order(&mut bench, it)));
        assert!(flushed(&mut bench, 3));
        bench
    };
    let real = begin().checkpoint.unwrap();
    assert!(State::at(&real).manifest.compacting.is_some());
    let run = |at: usize, number: u64| {
        let (mut bench, mut state, mut bytes) = (Bench::of(SHARD), real.state.to_vec(), Vec::new());
        crate::encoding::put_varint(number, &mut bytes);
        state.splice(at..=at, bytes);
        let state = state.into();
        if !bench.offer_with(|at| Checkpoint {
            at,
            state,
            ..real.clone()
        }) {
            return false;
        }
        let changes = [
            mark(id(1, 2)),
            archive(id(1, 2)),
            ManifestChange::Lose(id(3, 3), Pieces::PARTS),
        ];
        let before = GroupTime(2);
        let others = [erase(2), Command::Purge, Command::Expire { before }];
        for (next, command) in (4..).zip(changes.map(Command::Manifest).into_iter().chain(others)) {
            bench.victim.raft_groups[&SHARD].status(&bench.victim.cx);
            order(&mut bench, command);
            flushed(&mut bench, next);
        }
        true
    };
    assert!(run(0, real.state[0].into()));
    let numbers = [0, 1, 2, 9, u32::MAX.into(), u64::MAX];
    let all = (1..real.state.len()).flat_map(|at| numbers.map(|it| (at, it)));
    let crashes = |&(at, it): &_| {
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run(at, it))).is_err()
    };
    let crashed = Vec::from_iter(all.filter(crashes));
    assert!(crashed.is_empty(), "{crashed:?}");
}
