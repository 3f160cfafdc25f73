//! Messages and checkpoints that a stolen server has made up, followed through to their use.
//!
//! Raft is not Byzantine, so they can spoil the log. But a panic would stop every other log on that server too, and
//! would come back at each start if its cause had been saved.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use directory::{Milestone, ServerId};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::command::{Command, OnDisk};
use crate::membership::Membership;
use crate::memory_log::EntryId;
use crate::message::{Ballot, Body, Header};
use crate::quorum::RecoveryState;
use crate::{
    Checkpointed, Entry, Event, Incarnation, Message, Output, Replica, Roster, SavedLog, Setup,
    TICK,
};

const SEEDS: u64 = 500;
const STEPS: usize = 150;
const VOTERS: [u16; 5] = [1, 2, 3, 4, 5];
/// The sixth is there to be moved to.
const SERVERS: u16 = 6;
const FAR: [u64; 8] = [
    0,
    1,
    u32::MAX as u64,
    (1 << 62) - 1,
    1 << 62,
    1 << 63,
    u64::MAX - 1,
    u64::MAX,
];

struct Server {
    replica: Replica,
    log: SavedLog,
    checkpoint: Option<Checkpointed>,
    batch: u64,
    disk_is_stuck: bool,
}

struct Group {
    servers: BTreeMap<ServerId, Server>,
    mail: Vec<(ServerId, ServerId, Message)>,
    /// Each server's last, as a pattern for forgeries in its name.
    headers: BTreeMap<ServerId, Header>,
    now: Duration,
    rng: ChaCha8Rng,
}

impl Group {
    fn founded(seed: u64) -> Self {
        let mut group = Self {
            servers: BTreeMap::new(),
            mail: Vec::new(),
            headers: BTreeMap::new(),
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        for id in (1..=SERVERS).map(ServerId) {
            group.start(id, SavedLog::default(), None);
            let replica = &mut group.server(id).replica;
            replica.bootstrap(replica.untouched_incarnation().as_slice());
        }
        (0..12).for_each(|_| group.tick(VOTERS));
        assert!(group.server(ServerId(1)).replica.leading().is_some());
        group
    }

    fn server(&mut self, id: ServerId) -> &mut Server {
        self.servers.get_mut(&id).unwrap()
    }

    fn start(&mut self, me: ServerId, log: SavedLog, checkpoint: Option<Checkpointed>) {
        let setup = Setup {
            me,
            incarnation: Incarnation(self.rng.random()),
            initial_voters: VOTERS.map(ServerId),
            seed: self.rng.random(),
        };
        let server = Server {
            replica: Replica::new(setup, checkpoint.as_ref(), log.clone()),
            log,
            checkpoint,
            batch: 0,
            disk_is_stuck: false,
        };
        self.servers.insert(me, server);
    }

    fn end_turn(&mut self, id: ServerId) {
        let (now, mut out) = (self.now, Output::default());
        let server = self.server(id);
        loop {
            if !server.disk_is_stuck {
                server.replica.synced(server.batch);
            }
            while server.replica.next_committed().is_some() {}
            server.replica.drain(now, server.batch + 1, &mut out);
            let Some(write) = out.write.take() else { break };
            server.batch += 1;
            server.log.apply(&write);
        }
        let replica = &server.replica;
        let _ = (replica.status(now), replica.disk_state(), replica.proof());
        for (to, message) in out.messages {
            self.headers.insert(id, message.header);
            self.mail.push((id, to, message));
        }
        for event in out.events {
            if let Event::NeedsCheckpoint { from } = event
                && let Some(checkpoint) = self.server(from).checkpoint.clone()
            {
                self.install(id, checkpoint);
            }
        }
    }

    fn install(&mut self, id: ServerId, fetched: Checkpointed) {
        let server = self.server(id);
        if fetched.is_well_formed()
            && !server.replica.is_of_a_fork(&fetched)
            && server.replica.install(&fetched)
        {
            server.checkpoint = Some(fetched);
        }
    }

    fn deliver(&mut self, from: ServerId, to: ServerId, message: &Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        if let (Some(server), Ok(message)) =
            (self.servers.get_mut(&to), Message::decode(bytes.into()))
        {
            server.replica.step(from, message, self.now);
            self.end_turn(to);
        }
    }

    fn tick(&mut self, target: [u16; 5]) {
        self.now += TICK;
        for id in (1..=SERVERS).map(ServerId) {
            let now = self.now;
            let replica = &mut self.server(id).replica;
            replica.tick(now);
            replica.propose("report".into());
            replica.reconfigure(target.map(ServerId));
            self.end_turn(id);
        }
        for _ in 0..3 {
            for (from, to, message) in std::mem::take(&mut self.mail) {
                self.deliver(from, to, &message);
            }
        }
    }

    fn any_server(&mut self) -> ServerId {
        ServerId(self.rng.random_range(1..=SERVERS))
    }

    /// Most lies that get anywhere are close to the truth.
    fn near(&mut self, truth: u64) -> u64 {
        match self.rng.random_range(0..20) {
            0 => *FAR.choose(&mut self.rng).unwrap(),
            1 => self.rng.random_range(0..=truth),
            2..8 => truth.wrapping_add_signed(self.rng.random_range(-3..=3)),
            _ => truth,
        }
    }

    fn entry_near(&mut self, Milestone { term, index }: Milestone) -> EntryId {
        EntryId {
            index: self.near(index),
            term: self.near(term),
        }
    }

    fn membership_near(&mut self, truth: &Membership) -> Membership {
        let target = (1..=SERVERS + 1).choose_multiple(&mut self.rng, 5);
        let target = <[u16; 5]>::try_from(target).unwrap().map(ServerId);
        let mut next = truth.towards(target, |_| true).unwrap_or(truth.clone());
        for set in [&mut next.voters, &mut next.outgoing, &mut next.learners] {
            match self.rng.random_range(0..12) {
                0 => *set = BTreeSet::new(),
                1 => drop(set.pop_first()),
                2 => drop(set.insert(ServerId(self.rng.random_range(0..=SERVERS + 1)))),
                _ => {}
            }
        }
        next
    }

    fn forge_checkpoint(&mut self, victim: ServerId) {
        let mut it = self.server(victim).replica.checkpoint();
        (it.index, it.entry_term) = (self.near(it.index + 2), self.near(it.entry_term));
        it.replica_term = self.near(it.replica_term);
        it.generation = self.near(it.generation.into()) as u32;
        it.membership = self.membership_near(&it.membership);
        self.install(victim, it);
    }

    fn forge_message(&mut self, thief: ServerId, victim: ServerId) {
        let replica = &self.server(victim).replica;
        let (truth, at) = (replica.checkpoint(), replica.milestone());
        let to = replica.incarnation();
        let (last, commit) = (self.entry_near(at), self.entry_near(at));
        let (round, term) = (self.near(9), self.near(truth.replica_term));
        let (pre_vote, granted) = self.rng.random();
        let ballots = [
            Ballot::PreVote,
            Ballot::Vote,
            Ballot::Transfer,
            Ballot::UnansweredPreVote,
        ];
        let body = match self.rng.random_range(0..15) {
            0 => Body::VoteRequest {
                ballot: *ballots.choose(&mut self.rng).unwrap(),
                last,
                commit,
            },
            1 => Body::VoteReply {
                pre_vote,
                granted,
                commit,
            },
            2 => Body::Appended {
                through: last.index,
            },
            3 => Body::Refused {
                after: last.index,
                hint: commit,
            },
            4 => Body::Offer { base: last },
            5 => Body::Heartbeat {
                commit: commit.index,
                round,
            },
            6 => Body::HeartbeatReply { round },
            7 => Body::TakeOver,
            8 => Body::Superseded {
                generation: self.near(truth.generation.into()) as u32,
            },
            9 => Body::PledgeRequest {
                through: last.index,
            },
            10 => Body::Pledged {
                through: last.index,
            },
            _ => Body::Append {
                after: last,
                commit: commit.index.saturating_add(self.rng.random_range(0..4)),
            },
        };
        let mut entries = Vec::new();
        while matches!(body, Body::Append { .. }) && self.rng.random_bool(0.6) {
            let command = match self.rng.random_range(0..4) {
                0 => Command::Nothing,
                1 => {
                    let disk = *[OnDisk::Same, OnDisk::New].choose(&mut self.rng).unwrap();
                    Command::MarkRecovered(self.any_server(), to, disk)
                }
                _ => Command::Reconfigure(self.membership_near(&truth.membership)),
            };
            entries.push(Entry {
                term: self.near(term),
                ..command.into_entry()
            });
        }
        let pattern = self.headers.get(&thief).copied();
        let header = Header {
            to: Some(to),
            term,
            body,
            recovery: RecoveryState::Recovered,
            generation: self.near(truth.generation.into()) as u32,
            ..pattern.unwrap_or(self.headers[&ServerId(1)])
        };
        self.deliver(thief, victim, &Message { header, entries });
    }
}

fn run(seed: u64) {
    let mut group = Group::founded(seed);
    let (thief, mut target) = (group.any_server(), VOTERS);
    for _ in 0..STEPS {
        let victim = group.any_server();
        match group.rng.random_range(0..100) {
            0..3 => {
                let old = group.servers.remove(&victim).unwrap();
                group.start(victim, old.log, old.checkpoint);
            }
            3..8 => {
                let server = group.server(victim);
                let checkpoint = server.replica.checkpoint();
                server.replica.compact(&checkpoint);
                server.checkpoint = Some(checkpoint);
            }
            8 => target = [1, 2, 3, 4, 6],
            9 | 10 => group.forge_checkpoint(victim),
            11 | 12 => group.server(victim).disk_is_stuck ^= true,
            13 => drop(group.server(victim).replica.transfer_leadership(None)),
            14 if group.rng.random() => {
                let lost = (1..=SERVERS).map(ServerId).filter(|it| *it != thief);
                let lost = BTreeSet::from_iter(lost.choose_multiple(&mut group.rng, 3));
                for server in group.servers.values_mut() {
                    server.replica.set_roster(Roster {
                        removed: lost.clone(),
                        abandoned: lost.clone(),
                        holders: (1..=SERVERS).map(ServerId).collect(),
                        ..Roster::default()
                    });
                }
            }
            15..52 => group.tick(target),
            _ => group.forge_message(thief, victim),
        }
        group.end_turn(victim);
    }
    (0..30).for_each(|_| group.tick(target));
}

#[test]
fn nothing_that_a_peer_says_of_a_log_crashes_a_replica() {
    let seeds = std::env::var("SEEDS").map_or(SEEDS, |it| it.parse().unwrap());
    let crashes = |seed: &u64| std::panic::catch_unwind(|| run(*seed)).is_err();
    let crashed = Vec::from_iter((0..seeds).filter(crashes));
    assert!(crashed.is_empty(), "{} seeds: {crashed:?}", crashed.len());
}
