//! What every part of a server shares: who it is, what it knows of the group, and its post.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use directory::{Directory, DiskSpace, Layout, LogId, ServerId};
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha12Rng;
use replication::Replica;

use crate::{
    Counters,
    context::{DiskLevels, Gossip, Scrubbed},
    messages::{
        Call, Detoured, Message, Origin, PeerRequest, PeerResponse, Reply, RequestBody, Requester,
        ResponseBody,
    },
    overload::Shedder,
    rpc::{Detours, Leaders, PeerOutbox},
    time::{Clock, Stamp},
};

/// A leader decides from its own memory only if a quorum has answered heartbeats sent this recently.
/// Nothing relies on there being no other leader meanwhile: a deposed one's verdicts rest on committed
/// entries, which stay true. The lease only bounds how late it can be to hear of a rekey or a revoke.
const LEASE: Duration = Duration::from_secs(1);

pub(crate) struct Local {
    pub me: ServerId,
    /// Random for each process.
    pub run: u64,
    /// Monotonic time, as of the input being handled.
    pub now: Duration,
    pub clock: Clock,
    pub gossip: Gossip,
    pub leaders: Leaders,
    pub detours: Detours,
    pub disk_levels: DiskLevels,
    /// This server's, as last measured.
    pub disk_space: Option<DiskSpace>,
    pub scrubbed: Scrubbed,
    pub outbox: PeerOutbox,
    /// The neighbours that this server suspects of being slow, or that say they are.
    pub slow_peers: BTreeSet<ServerId>,
    /// The peers whose connections have closed, and that have sent nothing since.
    pub hung_up: BTreeSet<ServerId>,
    pub counters: Counters,
    /// By all of this process's replicas: the measure of its load.
    pub reports_applied: u64,
    /// By all its shards' replicas: how far the log that they share has moved on.
    pub bytes_applied: u64,
    /// The flushes that all its replicas are waiting for the disk to write, as of the last turn.
    pub flushes_unwritten: usize,
    /// The memory that those hold.
    pub bytes_unwritten: usize,
    pub shedder: Shedder,
    /// When a vehicle last seemed to be waiting on one of our shards' acks before it sent more.
    pub pressed_at: Option<Duration>,
    pub rng: ChaCha12Rng,
}

impl Local {
    pub fn stamp(&self) -> Option<Stamp> {
        self.clock.read(self.now)
    }

    pub fn directory(&self) -> &Arc<Directory> {
        self.gossip.directory()
    }

    pub fn layout(&self) -> &Layout {
        &self.directory().layout
    }

    pub fn holds_lease(&self, replica: &Replica) -> bool {
        replica.leading().is_some()
            && replica
                .quorum_heard_at()
                .is_some_and(|sent| self.now < sent + LEASE)
    }

    pub fn origin(&self) -> Origin {
        Origin {
            server: self.me,
            run: self.run,
        }
    }

    pub fn request(&mut self, log: LogId, body: RequestBody) {
        if let Some(to) = self.route(log) {
            self.outbox.send(
                to,
                Message::Request(PeerRequest {
                    log,
                    origin: self.origin(),
                    body,
                }),
            );
        }
    }

    /// Our best guess at the way to `log`'s leader.
    pub fn route(&mut self, log: LogId) -> Option<ServerId> {
        let layout = &self.gossip.directory().layout;
        let neighbour = || {
            let site = layout.members.get(&self.me)?.site;
            let others = layout
                .servers()
                .filter(|(id, member)| member.site == site && *id != self.me);
            others.map(|(id, _)| id).choose(&mut self.rng)
        };
        Some(
            self.leaders
                .route(log, layout.placement(log)?, self.now, neighbour),
        )
    }

    pub fn send_raft(
        &mut self,
        to: ServerId,
        log: LogId,
        message: &replication::Message,
        may_detour: bool,
    ) {
        let placement = self.layout().placement(log).filter(|_| may_detour);
        let Some(through) = placement.and_then(|it| self.detours.way_round(to, it, self.now))
        else {
            return self.outbox.send_raft(to, log, message);
        };
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        self.outbox.send(
            through,
            Message::Detoured(Detoured {
                log,
                from: self.me,
                to,
                message: bytes.into(),
            }),
        );
    }

    pub fn call(&mut self, log: LogId, id: u64, call: Call) {
        self.request(
            log,
            RequestBody::Call {
                id,
                call,
                time_left: None,
            },
        );
    }

    /// Makes a call whose reply, if any, says all by itself.
    pub fn notify(&mut self, log: LogId, call: Call) {
        self.call(log, 0, call);
    }

    /// Answers as `log`'s leader.
    pub fn respond(&mut self, log: LogId, to: Requester, body: ResponseBody) {
        self.outbox.send(
            to.through,
            Message::Response(PeerResponse {
                log,
                origin: to.origin,
                leader: Some(self.me),
                body,
            }),
        );
    }

    pub fn reply(&mut self, log: LogId, to: Requester, id: u64, reply: Reply) {
        self.respond(log, to, ResponseBody::Reply { id, reply });
    }

    /// Answers in a way that tells the requester to look elsewhere for a leader.
    pub fn respond_without_leader(&mut self, log: LogId, to: Requester, body: ResponseBody) {
        self.outbox.send(
            to.through,
            Message::Response(PeerResponse {
                log,
                origin: to.origin,
                leader: None,
                body,
            }),
        );
    }

    /// Brings the header of the frames yet to be begun up to date.
    pub fn refresh_header(&mut self) {
        self.outbox.header.stamp = self.stamp();
        self.outbox.header.disk_level = self.disk_levels.of(self.me);
        self.gossip.describe(&mut self.outbox.header);
    }
}
