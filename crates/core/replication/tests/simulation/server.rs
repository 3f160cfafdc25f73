//! What a server does around its replica: turns, log writes, checkpoints and fetches.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, Bytes};
use directory::ServerId;
use rand::Rng;
use rand::seq::IndexedRandom;
use wrenfield_replication::quorum::RecoveryState;
use wrenfield_replication::{
    Event, Incarnation, Index, Message, Output, Proof, Replica, Roster, Setup, TICK,
};

use crate::disk::{Checkpoint, Contents, Disk};
use crate::world::{Happening, INITIAL_VOTERS, SERVERS, World};

pub const FAST_SYNC_MS: Range<u64> = 1..10;
pub const SLOW_SYNC_MS: Range<u64> = 1000..2000;

pub struct Server {
    pub process: Option<Process>,
    pub disk: Disk,
    /// It outlives a process, whatever happens to the disk, but not a power cut.
    pub proof: Option<Proof>,
    /// The disk and the proof on the machine that it last ran on, if it has moved.
    pub former_machine: Option<(Contents, Option<Proof>)>,
    /// The process that was frozen on that machine, and its last write.
    pub frozen: Option<(Process, u64)>,
    /// After that process has woken: an entry from before which it may have missed something.
    pub woke_after: Index,
    pub sync_ms: Range<u64>,
    pub paused_until: Duration,
    /// False until it is given a replica, and again once that is deleted.
    pub has_replica: bool,
    /// The operator has removed it, or is about to.
    pub is_condemned: bool,
    /// Never starts again.
    pub is_dead: bool,
    /// It has lost what it synced, and is not yet recovered again. An initial voter is an empty disk until then too.
    pub has_forgotten: bool,
    /// What its disk held just before each such loss. An ack from then was honest.
    pub lost: Vec<Contents>,
    pub writes: u64,
}

pub struct Process {
    pub replica: Replica,
    pub incarnation: Incarnation,
    pub last_proposal: u64,
    /// For each read's token, the furthest that anyone had applied when it began.
    pub reads: VecDeque<(u64, Index)>,
    tokens: u64,
    is_turn_due: bool,
    is_syncing: bool,
    is_fetching: bool,
}

pub enum Input {
    Closed(ServerId),
    Tick,
    EndOfTurn,
    Message { from: ServerId, bytes: Bytes },
    Synced(u64),
    Checkpointed(Checkpoint),
    Fetched { from: ServerId },
    Install(Checkpoint),
}

impl Server {
    pub fn new(has_replica: bool) -> Self {
        Self {
            process: None,
            disk: Disk::default(),
            proof: None,
            former_machine: None,
            frozen: None,
            woke_after: 0,
            sync_ms: FAST_SYNC_MS,
            paused_until: Duration::ZERO,
            has_replica,
            is_condemned: false,
            is_dead: false,
            has_forgotten: has_replica,
            lost: Vec::new(),
            writes: 0,
        }
    }
}

impl World {
    pub fn start(&mut self, me: ServerId) {
        let server = &self.servers[&me];
        if server.process.is_some() || server.is_dead || !server.has_replica {
            return;
        }
        let incarnation = Incarnation(self.rng.random());
        let setup = Setup {
            me,
            incarnation,
            initial_voters: INITIAL_VOTERS,
            seed: self.rng.random(),
        };
        let (checkpoint, log) = (
            server.disk.durable.checkpoint.as_ref(),
            server.disk.read_log(),
        );
        self.log(format_args!("{me:?} starts as {incarnation:?} on {log:?}"));
        let mut replica = Replica::new(setup, checkpoint.map(|it| &it.replication), log);
        server
            .proof
            .into_iter()
            .for_each(|proof| replica.resume(proof));
        replica.set_roster(Roster {
            settled_at: server.disk.durable.settled_at,
            ..Roster::default()
        });
        let process = Process {
            replica,
            incarnation,
            last_proposal: checkpoint.map_or(0, |it| it.last_proposal),
            reads: VecDeque::new(),
            tokens: 0,
            is_turn_due: false,
            is_syncing: false,
            is_fetching: false,
        };
        self.server(me).process = Some(process);
        self.later(me, 0..100, Input::Tick);
    }

    /// Its timers were lost while it was frozen, and its last write was synced.
    pub fn wake(&mut self, me: ServerId, mut process: Process, last_write: u64) {
        (process.is_turn_due, process.is_syncing, process.is_fetching) = (false, false, false);
        process.replica.synced(last_write);
        self.server(me).process = Some(process);
        self.server(me).woke_after = self.checker.applied + 1;
        self.later(me, 0..100, Input::Tick);
    }

    pub fn handle(&mut self, me: ServerId, input: Input) {
        let Some(life) = self.life_of(me) else { return };
        let (now, paused_until) = (self.now, self.servers[&me].paused_until);
        if now < paused_until {
            return self.schedule(paused_until, Happening::Local(me, life, input));
        }
        match input {
            Input::EndOfTurn => return self.end_turn(me),
            Input::Tick => {
                self.schedule(now + TICK, Happening::Local(me, life, Input::Tick));
                self.tick(me);
            }
            Input::Message { from, bytes } => {
                let message = Message::decode(bytes).unwrap();
                self.log(format_args!("{from:?} -> {me:?} {message:?}"));
                self.process(me).replica.step(from, message, now);
            }
            Input::Synced(batch) => {
                self.server(me).disk.sync(batch);
                self.process(me).is_syncing = false;
                self.process(me).replica.synced(batch);
            }
            Input::Checkpointed(checkpoint) => {
                self.server(me).disk.save(&checkpoint);
                self.process(me).replica.compact(&checkpoint.replication);
            }
            Input::Fetched { from } => {
                self.process(me).is_fetching = false;
                // No server dials one that has been abandoned.
                let source = Some(&self.servers[&from]).filter(|_| !self.abandoned.contains(&from));
                if let Some(checkpoint) =
                    source.and_then(|source| source.disk.durable.checkpoint.clone())
                {
                    self.server(me).disk.save(&checkpoint);
                    self.later(me, 0..50, Input::Install(checkpoint));
                }
            }
            Input::Closed(peer) => self.process(me).replica.leader_lost(peer),
            Input::Install(checkpoint) => {
                if self.process(me).replica.install(&checkpoint.replication) {
                    self.log(format_args!("{me:?} installs {:?}", checkpoint.replication));
                    self.process(me).last_proposal = checkpoint.last_proposal;
                    self.checker.saw("install");
                }
            }
        }
        if !mem::replace(&mut self.process(me).is_turn_due, true) {
            self.later(me, 0..5, Input::EndOfTurn);
        }
        self.check_leadership(me);
    }

    fn tick(&mut self, me: ServerId) {
        if self.bootstrapped.is_empty() {
            let initial_voters = INITIAL_VOTERS
                .into_iter()
                .filter(|id| !self.removed.contains(id));
            let initial_voters: Option<_> = initial_voters
                .map(|id| self.replica(id)?.untouched_incarnation())
                .collect();
            self.bootstrapped = initial_voters.unwrap_or_default();
        }
        let full_disks = self.full_disks();
        let (now, target, applied) = (self.now, self.target(), self.checker.applied);
        let process = self.servers.get_mut(&me).unwrap().process.as_mut().unwrap();
        // Word of a removal takes about a second to reach each server.
        if self.rng.random_bool(0.1) {
            let (removed, abandoned) = (self.removed.clone(), self.abandoned.clone());
            let settled_at = self.settled_at;
            process.replica.set_roster(Roster {
                removed,
                abandoned,
                holders: SERVERS.into(),
                settled_at,
            });
        }
        // The operator's command is repeated for ever.
        process.replica.bootstrap(&self.bootstrapped);
        process.replica.note_full_disks(full_disks);
        process.replica.tick(now);
        // As if no other voter heard it, so that marks are often mistaken.
        process.replica.mark_any_absentee(|_, _| false);
        process.replica.reconfigure(target);
        if process.replica.leading().is_some() && self.rng.random_bool(self.workload.chance) {
            process.tokens += 1;
            process.reads.push_back((process.tokens, applied));
            process.replica.read_index(process.tokens);
        }
        if self.rng.random_bool(self.workload.chance) && !self.process(me).replica.is_short() {
            self.propose(me);
        }
    }

    pub fn propose(&mut self, me: ServerId) {
        let mut data = (self.proposals_made + 1).to_be_bytes().to_vec();
        data.resize(self.workload.proposal_bytes, 0);
        self.proposals_made += u64::from(self.process(me).replica.propose(data.into()).is_some());
    }

    fn end_turn(&mut self, me: ServerId) {
        self.process(me).is_turn_due = false;
        self.apply(me);
        let (now, batch, mut out) = (self.now, self.servers[&me].writes + 1, Output::default());
        self.process(me).replica.drain(now, batch, &mut out);
        self.server(me).proof = self.process(me).replica.proof();
        for (to, message) in out.messages {
            if message.has_entries() && self.process(me).replica.needs_only_the_word_of(to) {
                self.checker.saw("witness");
                continue;
            }
            if message.has_entries()
                && self.full_disks_take_nothing
                && self.full_disks().contains(&to)
            {
                self.checker.saw("no room for entries");
                continue;
            }
            self.transmit(me, to, &message);
        }
        if let Some(write) = out.write {
            self.server(me).writes = batch;
            self.server(me).disk.cached.push_back((batch, write));
        }
        self.start_sync(me);
        for event in out.events {
            self.on_event(me, event);
        }
        // A process that has woken believes itself recovered, until it has seen the log.
        let woke_after = self.server(me).woke_after;
        let replica = &self.process(me).replica;
        if replica.recovery() == RecoveryState::Recovered
            && (woke_after == 0
                || replica.persisted().min(replica.applied()) >= woke_after
                    && replica.status(now).recovered)
        {
            self.server(me).has_forgotten = false;
        }
    }

    fn apply(&mut self, me: ServerId) {
        while let Some((index, data)) = self.process(me).replica.next_committed() {
            let proposal = data.clone().get_u64();
            let previous = mem::replace(&mut self.process(me).last_proposal, proposal);
            let has_copy = |it: &&Server| {
                it.disk.durable.holds(&data) || it.lost.iter().any(|it| it.holds(&data))
            };
            self.checker.on_apply(index, proposal, previous, || {
                self.servers.values().filter(has_copy).count()
            });
            if proposal % self.workload.proposals_per_checkpoint == 0 {
                let replication = self.process(me).replica.checkpoint();
                assert_eq!(replication.index, index);
                self.later(
                    me,
                    1..500,
                    Input::Checkpointed(Checkpoint {
                        replication,
                        last_proposal: proposal,
                    }),
                );
            }
        }
        let process = self.servers[&me].process.as_ref().unwrap();
        self.checker
            .on_progress(process.replica.applied(), process.last_proposal);
    }

    fn transmit(&mut self, from: ServerId, to: ServerId, message: &Message) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        let bytes = Bytes::from(bytes);
        self.network.messages_sent += 1;
        for at in self.network.arrivals(from, to, self.now, &mut self.rng) {
            self.schedule(
                at,
                Happening::Arrival {
                    from,
                    to,
                    bytes: bytes.clone(),
                },
            );
        }
    }

    /// One sync at a time, covering what was written before it began.
    fn start_sync(&mut self, me: ServerId) {
        let server = self.server(me);
        let (batch, sync_ms) = (server.writes, server.sync_ms.clone());
        let is_wanted = server
            .disk
            .cached
            .iter()
            .any(|(_, write)| write.must_sync());
        if is_wanted && !mem::replace(&mut self.process(me).is_syncing, true) {
            self.later(me, sync_ms, Input::Synced(batch));
        }
    }

    fn on_event(&mut self, me: ServerId, event: Event) {
        match event {
            Event::ReadIndex { token, index } => {
                while let Some((_, applied)) =
                    self.process(me).reads.pop_front_if(|read| read.0 <= token)
                {
                    self.checker.on_read(index, applied);
                }
            }
            Event::NeedsCheckpoint { from } => {
                if !mem::replace(&mut self.process(me).is_fetching, true) {
                    let from = if self.rng.random_bool(0.8) {
                        from
                    } else {
                        *SERVERS.choose(&mut self.rng).unwrap()
                    };
                    self.later(me, 10..1500, Input::Fetched { from });
                }
            }
        }
    }

    fn check_leadership(&mut self, me: ServerId) {
        let Process {
            replica,
            incarnation,
            ..
        } = self.servers[&me].process.as_ref().unwrap();
        if replica.leader() == Some(me) {
            let term = replica.status(self.now).term;
            self.checker.on_leader(term, me, *incarnation, self.now);
            if let Some(quorum_heard_at) = replica.quorum_heard_at() {
                self.checker.on_lease(term, quorum_heard_at);
            }
        }
    }

    fn later(&mut self, me: ServerId, milliseconds: Range<u64>, input: Input) {
        self.schedule_within(
            milliseconds,
            Happening::Local(me, self.life_of(me).unwrap(), input),
        );
    }

    pub fn process(&mut self, id: ServerId) -> &mut Process {
        self.server(id).process.as_mut().unwrap()
    }

    fn full_disks(&self) -> Vec<ServerId> {
        let turn = self.seed + self.now.as_secs() / 7;
        let is_full = |id: &ServerId| {
            self.now < self.disks_fill_until
                && (turn + u64::from(id.0)).is_multiple_of(3 + self.seed % 3)
        };
        SERVERS.into_iter().filter(is_full).collect()
    }
}
