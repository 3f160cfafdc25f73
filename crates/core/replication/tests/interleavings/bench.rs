//! Five replicas where nothing happens unless a test says so: no tick, delivery or slow sync.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use directory::ServerId;
use wrenfield_replication::{
    Event, Incarnation, Message, Output, Proof, RaftStatus, Replica, Roster, SavedLog, Setup,
};

pub const ALL: [u16; 5] = [1, 2, 3, 4, 5];
/// Only leases and `RaftStatus::waiting_for` read the clock.
const NOW: Duration = Duration::ZERO;

#[derive(Default)]
pub struct Bench {
    servers: BTreeMap<u16, Server>,
    mail: BTreeMap<(u16, u16), Vec<Message>>,
    starts: u64,
}

pub struct Server {
    pub replica: Replica,
    pub log: SavedLog,
    pub applied: Vec<Bytes>,
    pub events: Vec<Event>,
    pub batch: u64,
    pub disk_is_stuck: bool,
}

impl Bench {
    /// Everyone is recovered, and server 1 leads in term 1.
    pub fn founded() -> Self {
        let mut bench = Self::default();
        for id in ALL {
            bench.start(id, SavedLog::default());
            let replica = &mut bench.server(id).replica;
            replica.bootstrap(replica.untouched_incarnation().as_slice());
            bench.end_turn(id);
        }
        bench.campaign(1);
        bench.work(1, &ALL);
        assert!(ALL.into_iter().all(|id| bench.status(id).recovered));
        bench
    }

    /// The same, once server 1 has stood down and the others have stopped waiting for it.
    pub fn leaderless() -> Self {
        let mut bench = Self::founded();
        while bench.status(1).leader.is_some() {
            bench.tick(1, 1);
        }
        bench.forget_leader(&ALL[1..]);
        bench.lose_mail();
        bench
    }

    /// The same, once all five have restarted, so that it takes every one to elect a leader.
    pub fn after_a_blackout() -> Self {
        let mut bench = Self::founded();
        for id in ALL {
            let disk = bench.server(id).log.clone();
            bench.start(id, disk);
        }
        bench.lose_mail();
        bench
    }

    pub fn start(&mut self, id: u16, log: SavedLog) {
        self.resume(id, (log, None));
    }

    /// What its machine would be left with if the process ended now.
    pub fn machine(&self, id: u16) -> (SavedLog, Option<Proof>) {
        (
            self.servers[&id].log.clone(),
            self.servers[&id].replica.proof(),
        )
    }

    pub fn resume(&mut self, id: u16, (log, proof): (SavedLog, Option<Proof>)) {
        self.starts += 1;
        let (incarnation, initial_voters) = (Incarnation(self.starts), ALL.map(ServerId));
        let setup = Setup {
            me: ServerId(id),
            incarnation,
            initial_voters,
            seed: self.starts,
        };
        let mut replica = Replica::new(setup, None, log.clone());
        proof.into_iter().for_each(|proof| replica.resume(proof));
        let server = Server {
            replica,
            log,
            applied: vec![],
            events: vec![],
            batch: 0,
            disk_is_stuck: false,
        };
        self.servers.insert(id, server);
        self.end_turn(id);
    }

    /// Freezes the process of `id`, and gives it to the caller. The server is started elsewhere, with an empty disk.
    pub fn replace(&mut self, id: u16) -> Server {
        let frozen = self.servers.remove(&id).unwrap();
        self.start(id, SavedLog::default());
        frozen
    }

    pub fn server(&mut self, id: u16) -> &mut Server {
        self.servers.get_mut(&id).unwrap()
    }

    /// Tells `id` alone that these servers have been removed.
    pub fn remove(&mut self, id: u16, removed: &[u16]) {
        let removed = removed.iter().copied().map(ServerId).collect();
        self.server(id).replica.set_roster(Roster {
            removed,
            ..Roster::default()
        });
    }

    pub fn status(&self, id: u16) -> RaftStatus {
        self.servers[&id].replica.status(NOW)
    }

    pub fn leads(&self, id: u16) -> bool {
        self.status(id).leader == Some(ServerId(id))
    }

    pub fn propose(&mut self, id: u16, data: impl Into<Bytes>) {
        self.server(id).replica.propose(data.into());
        self.end_turn(id);
    }

    pub fn tick(&mut self, id: u16, ticks: usize) {
        for _ in 0..ticks {
            self.server(id).replica.tick(NOW);
            self.end_turn(id);
        }
    }

    /// Enough ticks to end loyalty, but too few to campaign.
    pub fn forget_leader(&mut self, ids: &[u16]) {
        ids.iter().for_each(|&id| self.tick(id, 3));
    }

    /// Loses all mail, and ticks `id` until it asks for pre-votes.
    pub fn campaign(&mut self, id: u16) {
        let campaigns = self.status(id).campaigns;
        for _ in 0..1000 {
            self.lose_mail();
            self.tick(id, 1);
            if self.status(id).campaigns > campaigns {
                return;
            }
        }
        panic!("server {id} never campaigns");
    }

    /// Pre-votes and votes, but not the new leader's first appends.
    pub fn elect(&mut self, id: u16, voters: &[u16]) {
        self.campaign(id);
        self.round_trip(id, voters);
        self.round_trip(id, voters);
    }

    /// A few ticks' worth of talk between `id` and `peers`.
    pub fn work(&mut self, id: u16, peers: &[u16]) {
        for _ in 0..4 {
            (0..4).for_each(|_| self.round_trip(id, peers));
            self.tick(id, 1);
        }
    }

    pub fn round_trip(&mut self, id: u16, peers: &[u16]) {
        let there = peers.iter().map(|&peer| (id, peer));
        for (from, to) in there.clone().chain(there.map(|(id, peer)| (peer, id))) {
            let messages = self.intercept(from, to);
            self.deliver(from, to, messages);
        }
    }

    pub fn intercept(&mut self, from: u16, to: u16) -> Vec<Message> {
        self.mail.remove(&(from, to)).unwrap_or_default()
    }

    pub fn deliver(&mut self, from: u16, to: u16, messages: Vec<Message>) {
        for message in messages {
            self.server(to).replica.step(ServerId(from), message, NOW);
            self.end_turn(to);
        }
    }

    pub fn lose_mail(&mut self) {
        self.mail.clear();
    }

    pub fn end_turn(&mut self, id: u16) {
        let server = self.servers.get_mut(&id).unwrap();
        let mut out = Output::default();
        loop {
            while let Some((_, data)) = server.replica.next_committed() {
                server.applied.push(data);
            }
            server.replica.drain(NOW, server.batch + 1, &mut out);
            let Some(write) = out.write.take() else { break };
            server.batch += 1;
            server.log.apply(&write);
            if !server.disk_is_stuck {
                server.replica.synced(server.batch);
            }
        }
        server.events.extend(out.events);
        for (to, message) in out.messages {
            self.mail.entry((id, to.0)).or_default().push(message);
        }
    }
}
