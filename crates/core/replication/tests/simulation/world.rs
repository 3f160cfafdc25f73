//! The servers, the clock and the queue of what happens next.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use directory::{LogPosition, ServerId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wrenfield_replication::{Incarnation, RaftStatus, Replica};

use crate::checker::Checker;
use crate::network::Network;
use crate::server::{Input, Server};

pub const SERVERS: [ServerId; 8] = [
    ServerId(1),
    ServerId(2),
    ServerId(3),
    ServerId(4),
    ServerId(5),
    ServerId(6),
    ServerId(7),
    ServerId(8),
];
/// Not in order, so that nothing can confuse the first initial voter with the lowest id.
pub const INITIAL_VOTERS: [ServerId; 5] = [
    ServerId(2),
    ServerId(1),
    ServerId(3),
    ServerId(4),
    ServerId(5),
];

pub struct World {
    pub seed: u64,
    pub rng: ChaCha8Rng,
    pub now: Duration,
    pub trace: bool,
    /// Whether a server that moves leaves its process frozen, and not ended.
    pub machines_freeze: bool,
    /// Whether an ambush lies in wait for a voter that has been away.
    pub ambushes_returns: bool,
    /// Until then some servers are said to have full disks, and others every few seconds.
    pub disks_fill_until: Duration,
    /// If so, no entry reaches a full disk.
    pub full_disks_take_nothing: bool,
    pub servers: BTreeMap<ServerId, Server>,
    pub network: Network,
    pub checker: Checker,
    /// Every set of voters that the operator has asked for. The last is the one wanted now.
    pub targets: Vec<[ServerId; 5]>,
    pub settled_at: LogPosition,
    pub removed: BTreeSet<ServerId>,
    pub abandoned: BTreeSet<ServerId>,
    /// The incarnations that the operator has named as initial voters, once all of them were running.
    pub bootstrapped: Vec<Incarnation>,
    pub workload: Workload,
    pub proposals_made: u64,
    queue: BTreeMap<(Duration, u64), Happening>,
    scheduled: u64,
}

/// What leaders are asked to do.
pub struct Workload {
    /// Of a proposal, and of a read, on each tick.
    pub chance: f64,
    pub proposal_bytes: usize,
    pub proposals_per_checkpoint: u64,
}

pub enum Happening {
    Start(ServerId),
    /// Goes to whichever process is running there by then.
    Arrival {
        from: ServerId,
        to: ServerId,
        bytes: Bytes,
    },
    /// Dies with the process that it was for.
    Local(ServerId, Incarnation, Input),
    Removal(ServerId),
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

impl World {
    /// Five initial voters about to start, 70 ms round trips at worst, and no faults.
    pub fn new(seed: u64) -> Self {
        let mut world = Self {
            seed,
            rng: ChaCha8Rng::seed_from_u64(seed),
            now: Duration::ZERO,
            trace: false,
            machines_freeze: false,
            ambushes_returns: false,
            disks_fill_until: Duration::ZERO,
            full_disks_take_nothing: false,
            servers: SERVERS
                .map(|id| (id, Server::new(INITIAL_VOTERS.contains(&id))))
                .into(),
            network: Network {
                delay: ms(35),
                ..Network::default()
            },
            checker: Checker::default(),
            targets: vec![INITIAL_VOTERS],
            settled_at: LogPosition::default(),
            removed: BTreeSet::new(),
            abandoned: BTreeSet::new(),
            workload: Workload {
                chance: 0.8,
                proposal_bytes: 8,
                proposals_per_checkpoint: 40,
            },
            bootstrapped: Vec::new(),
            proposals_made: 0,
            queue: BTreeMap::new(),
            scheduled: 0,
        };
        for initial_voter in INITIAL_VOTERS {
            world.schedule_within(0..100, Happening::Start(initial_voter));
        }
        world
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), happening) = next.remove_entry();
            self.now = at;
            match happening {
                Happening::Start(id) => self.start(id),
                Happening::Arrival { from, to, bytes } => {
                    self.handle(to, Input::Message { from, bytes })
                }
                Happening::Local(id, life, input) if self.life_of(id) == Some(life) => {
                    self.handle(id, input)
                }
                Happening::Local(..) => {}
                Happening::Removal(id) => self.remove(id),
            }
        }
        self.now = end;
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(
        &mut self,
        what: &str,
        limit: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> Duration {
        let start = self.now;
        while !is_done(self) {
            if self.now - start >= limit {
                let statuses = SERVERS
                    .map(|id| format!("{id:?} {:?}", self.status(id)))
                    .join("\n");
                panic!(
                    "no recovery: seed {} waited {limit:?} for {what}\n{statuses}",
                    self.seed
                );
            }
            self.run_for(ms(10));
        }
        self.now - start
    }

    /// The wanted voters all become recovered members, and apply something new.
    #[track_caller]
    pub fn expect_recovery(&mut self, limit: Duration) -> Duration {
        let proposals_made = self.proposals_made;
        self.run_until("a whole and working group", limit, |world| {
            world.has_recovered_since(proposals_made)
        })
    }

    /// Whether three initial voters were lost or restarted in the midst of the bootstrap, before any commit.
    /// The operator is then told to create another group.
    pub fn has_lost_its_bootstrap(&self) -> bool {
        let can_found = |id: &ServerId| {
            let is_named = self
                .life_of(*id)
                .is_some_and(|life| self.bootstrapped.contains(&life));
            !self.removed.contains(id)
                && (is_named || self.servers[id].disk.read_log().hard_state.joined)
        };
        self.checker.applied == 0
            && !self.bootstrapped.is_empty()
            && INITIAL_VOTERS.into_iter().filter(can_found).count() < 3
    }

    pub fn has_recovered_since(&self, proposals_made: u64) -> bool {
        let target = self.target();
        target.iter().all(|id| {
            self.servers[id].process.as_ref().is_some_and(|process| {
                let is_current = process.last_proposal > proposals_made;
                is_current
                    && process.replica.settled_on(target)
                    && process.replica.status(self.now).recovered
            })
        })
    }

    pub fn schedule(&mut self, at: Duration, happening: Happening) {
        self.scheduled += 1;
        self.queue.insert((at, self.scheduled), happening);
    }

    pub fn schedule_within(&mut self, milliseconds: Range<u64>, happening: Happening) {
        let at = self.within(milliseconds);
        self.schedule(at, happening);
    }

    /// A random moment, that many milliseconds from now.
    pub fn within(&mut self, milliseconds: Range<u64>) -> Duration {
        self.now
            + Duration::from_micros(
                self.rng
                    .random_range(milliseconds.start * 1000..milliseconds.end * 1000),
            )
    }

    pub fn target(&self) -> [ServerId; 5] {
        self.targets[self.targets.len() - 1]
    }

    /// The running leader with the highest term.
    pub fn leader(&self) -> Option<ServerId> {
        SERVERS
            .into_iter()
            .filter_map(|id| Some((self.replica(id)?.leading()?, id)))
            .max()
            .map(|(_, id)| id)
    }

    pub fn server(&mut self, id: ServerId) -> &mut Server {
        self.servers.get_mut(&id).unwrap()
    }

    pub fn replica(&self, id: ServerId) -> Option<&Replica> {
        Some(&self.servers[&id].process.as_ref()?.replica)
    }

    pub fn status(&self, id: ServerId) -> Option<RaftStatus> {
        Some(self.replica(id)?.status(self.now))
    }

    pub fn life_of(&self, id: ServerId) -> Option<Incarnation> {
        Some(self.servers[&id].process.as_ref()?.incarnation)
    }

    pub fn log(&self, line: fmt::Arguments<'_>) {
        if self.trace {
            println!("{:>9.4} {line}", self.now.as_secs_f64());
        }
    }
}
