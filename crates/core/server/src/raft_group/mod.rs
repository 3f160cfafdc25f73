//! One replica on this server: a Raft log, and the state machine that it drives.
//!
//! Shards and the control group differ in what they decide. They are elected, checkpointed, copied
//! and moved in the same way, and that part is here.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use directory::{DiskLevel, Layout, LogId, Placement, ReplicaState, ServerId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use replication::{Event, Incarnation, Index, Output, RaftStatus, Replica, Roster, Setup};

use crate::{
    Checkpoint, Done, Job, LogChange, LogStatus, Outbox, SavedReplica,
    context::Context,
    control::Control,
    load::Load,
    messages::{Call, InventoryReply, Message, Reply, RequestBody, Requester, ResponseBody},
    rpc::Rpc,
    shard::{History, Shard},
    slow::{Remedy, SlowServers, Takeover},
};

/// A leader waits this long before it hands back to the preferred one, which may be on its way out.
const HAND_BACK_AFTER: Duration = Duration::from_secs(4);
/// The wait doubles each time, up to this, in case the preferred server cannot hold on to the lead.
const LONGEST_HAND_BACK: Duration = Duration::from_secs(256);
/// How often a replica that has been left behind for want of space asks what has expired or been archived.
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_secs(5);
const ASK_TO_DISCARD_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct RaftGroup {
    log: LogId,
    pub replica: Replica,
    machine: Machine,
    replace_after: Duration,
    fetch: Fetch,
    /// When the disk was given each flush and checkpoint that it has yet to finish. It does them in order.
    writes_in_flight: VecDeque<Duration>,
    /// Its leader has said that it is not a member, and holds no history that is needed.
    pub has_left: bool,
    next_discard_ask: Duration,
    known_leader: Option<ServerId>,
    /// The leader that can take requests, as far as we know, and its term.
    working_leader: Option<(ServerId, u64)>,
    /// Those who have asked us anything since we last told of a new one.
    requesters: BTreeSet<ServerId>,
    takeover: Takeover,
    hand_back_after: Duration,
    /// When the leader last changed, or we last tried to change it.
    steady_since: Duration,
    next_expiry_poll: Duration,
    rng: ChaCha12Rng,
}

/// How far a replica that is behind has got with a peer's checkpoint.
enum Fetch {
    Idle,
    Asking,
    Arrived(Box<Checkpoint>),
    Saving(Index),
}

enum Machine {
    Shard(Box<Shard>),
    Control(Box<Control>),
}

impl Machine {
    fn new(
        log: LogId,
        checkpoint: Option<&Checkpoint>,
        replace_after: Duration,
        cx: &mut Context,
        load: &mut Load,
        rng: &mut ChaCha12Rng,
    ) -> Self {
        match log {
            LogId::Shard(shard) => {
                let shard = Shard::new(shard, checkpoint, cx, load, rng);
                cx.clock.recall(shard.time());
                Self::Shard(Box::new(shard))
            }
            LogId::Control => {
                let control = Control::new(
                    checkpoint,
                    replace_after,
                    &mut cx.gossip,
                    &mut load.counters,
                    rng,
                );
                Self::Control(Box::new(control))
            }
        }
    }
}

impl RaftGroup {
    pub fn new(
        log: LogId,
        placement: &Placement,
        saved: SavedReplica,
        replace_after: Duration,
        cx: &mut Context,
        load: &mut Load,
        rng: &mut ChaCha12Rng,
    ) -> Self {
        let setup = Setup {
            me: cx.me,
            // One for each replica, not each process: a replica that moves away and back has forgotten all.
            incarnation: Incarnation(rng.random()),
            initial_voters: placement.initial_voters,
            seed: rng.random(),
        };
        let checkpoint = saved.checkpoint.as_ref();
        let mut raft_group = Self {
            log,
            replica: Replica::new(
                setup,
                checkpoint.map(|checkpoint| &checkpoint.at),
                saved.log,
            ),
            machine: Machine::new(log, checkpoint, replace_after, cx, load, rng),
            replace_after,
            fetch: Fetch::Idle,
            writes_in_flight: VecDeque::new(),
            has_left: false,
            next_discard_ask: cx.now,
            known_leader: None,
            working_leader: None,
            requesters: BTreeSet::new(),
            takeover: Takeover::default(),
            hand_back_after: HAND_BACK_AFTER,
            steady_since: cx.now,
            next_expiry_poll: cx.now,
            rng: ChaCha12Rng::from_rng(rng),
        };
        if let Machine::Shard(shard) = &mut raft_group.machine {
            shard.history.recover(saved.pieces);
        }
        saved
            .proof
            .into_iter()
            .for_each(|proof| raft_group.replica.resume(proof));
        raft_group
            .replica
            .campaign_soon(placement.target[0] == cx.me);
        raft_group.follow_layout(cx.layout());
        raft_group
    }

    pub fn follow_layout(&mut self, layout: &Layout) {
        if let Some(placement) = layout.placement(self.log) {
            self.replica.set_roster(Roster {
                removed: layout.removed.clone(),
                abandoned: layout.unsafe_recoveries.servers.clone(),
                holders: placement.holders.clone(),
                settled_at: placement.settled_at,
            });
        }
    }

    pub fn step(&mut self, from: ServerId, message: replication::Message, cx: &Context) {
        if self.takeover.ignores(from, &self.replica, cx.now) {
            return;
        }
        if !matches!(&self.machine, Machine::Shard(shard) if shard.refuses(&message, cx)) {
            self.replica.step(from, message, cx.now);
        }
    }

    pub fn replace_a_slow_leader(&mut self, slow: &SlowServers, cx: &Context) {
        if let Some(leader) = self.other_leader(cx)
            && let Some(Remedy::TakeOver) = slow.remedy(leader, self.log)
        {
            self.takeover.begin(leader, &mut self.replica, cx.now);
        }
    }

    /// Applies all that has committed, and takes up or lays down leadership.
    fn catch_up(&mut self, cx: &mut Context, rpc: &mut Rpc, load: &mut Load, out: &mut Outbox) {
        while let Some((_, entry)) = self.replica.next_committed() {
            match &mut self.machine {
                Machine::Shard(shard) => {
                    shard.apply(&entry, &self.replica, load);
                    cx.clock.recall(shard.time());
                }
                Machine::Control(control) => {
                    control.apply(
                        &entry,
                        &self.replica,
                        &mut cx.gossip,
                        &mut load.counters,
                        out,
                    );
                    self.writes_in_flight.push_back(cx.now);
                }
            }
        }
        match &mut self.machine {
            Machine::Shard(shard) => shard.follow_role(&self.replica, cx, rpc),
            Machine::Control(control) => control.follow_role(&self.replica, cx),
        }
        let leader = self.replica.leader();
        if leader != self.known_leader {
            (self.known_leader, self.steady_since) = (leader, cx.now);
        }
        let is_working = |leader: &ServerId| {
            *leader != cx.me || cx.holds_lease(&self.replica) && self.replica.can_propose()
        };
        let working = leader
            .filter(is_working)
            .map(|leader| (leader, self.replica.term()));
        if mem::replace(&mut self.working_leader, working) != working {
            working
                .into_iter()
                .for_each(|(leader, term)| self.announce(leader, term, cx, rpc));
        }
    }

    /// Tells the receivers that may be waiting on an earlier leader. Most reports come by way of the
    /// log's home site, whose servers may have been asking nobody but that leader.
    fn announce(&mut self, leader: ServerId, term: u64, cx: &Context, rpc: &mut Rpc) {
        let mut receivers = mem::take(&mut self.requesters);
        receivers.insert(cx.me);
        if leader == cx.me {
            let home = cx
                .layout()
                .placement(self.log)
                .map(|placement| placement.home);
            let at_home = cx
                .layout()
                .servers()
                .filter(|(_, member)| Some(member.site) == home);
            receivers.extend(at_home.map(|(id, _)| id));
        }
        receivers.into_iter().for_each(|to| {
            rpc.send(
                to,
                Message::Leader {
                    log: self.log,
                    leader,
                    term,
                },
            )
        });
    }

    /// Gives the question back if it is for another replica, or none can answer it now.
    pub fn on_peer_request(
        &mut self,
        requester: Requester,
        body: RequestBody,
        cx: &mut Context,
        rpc: &mut Rpc,
        load: &mut Load,
        out: &mut Outbox,
    ) -> Result<(), RequestBody> {
        self.catch_up(cx, rpc, load, out);
        self.requesters.insert(requester.origin.server);
        if let (
            RequestBody::Call {
                id,
                call: Call::Status,
                ..
            },
            None,
        ) = (&body, self.other_leader(cx))
        {
            self.respond_with_status(requester, *id, cx, rpc);
            return Ok(());
        }
        if let (
            RequestBody::Call {
                id,
                call: Call::MayDiscard,
                ..
            },
            true,
        ) = (&body, cx.holds_lease(&self.replica))
        {
            let ReplicaState { voters, others, .. } = self.state(cx.now);
            let keeps_history = match &mut self.machine {
                Machine::Shard(shard) => shard.relies_on(requester.origin.server, &self.replica),
                Machine::Control(_) => false,
            };
            if !(&voters | &others).contains(&requester.origin.server) && !keeps_history {
                rpc.reply(self.log, requester, *id, Reply::NotAMember);
            }
            return Ok(());
        }
        match &mut self.machine {
            Machine::Shard(shard) => {
                shard.on_peer_request(requester, body, &mut self.replica, cx, rpc, load)
            }
            Machine::Control(control) => {
                control.on_peer_request(requester, body, &self.replica, cx, rpc)
            }
        }
    }

    pub fn other_leader(&self, cx: &Context) -> Option<ServerId> {
        self.replica.leader().filter(|leader| *leader != cx.me)
    }

    pub fn status(&self, cx: &Context) -> LogStatus {
        let (seen_by, replica) = (cx.me, self.replica.status(cx.now));
        let mut log = LogStatus {
            seen_by,
            replica,
            epoch: None,
            sessions: 0,
            reports: 0,
            last_rekey: None,
            out_of_space: false,
            archive: Default::default(),
            history: Default::default(),
            evidence: None,
        };
        if let Machine::Shard(shard) = &self.machine {
            shard.describe(&mut log, &self.replica, cx);
        }
        log
    }

    fn respond_with_status(&self, requester: Requester, id: u64, cx: &Context, rpc: &mut Rpc) {
        let log = Box::new(self.status(cx));
        let servers = match &self.machine {
            Machine::Shard(_) => None,
            Machine::Control(control) => control.servers(cx.now),
        };
        // This says nothing of whether the log can take a report, so it must not count as an answer.
        rpc.respond_without_leader(
            self.log,
            requester,
            ResponseBody::Reply {
                id,
                reply: Reply::Status { log, servers },
            },
        );
    }

    pub fn tick(
        &mut self,
        stopping: bool,
        slow: &SlowServers,
        cx: &mut Context,
        rpc: &mut Rpc,
        load: &mut Load,
        out: &mut Outbox,
    ) {
        self.replica.tick(cx.now);
        self.catch_up(cx, rpc, load, out);
        match &mut self.machine {
            Machine::Shard(shard) => {
                shard.tick(&self.replica, cx, rpc, load, out);
                // A hand-over refuses proposals, so what has been accepted goes first. Ticks are on the batch interval.
                shard.propose(&mut self.replica, cx, &mut load.counters);
                shard.reconfigure(&mut self.replica, cx, rpc);
            }
            Machine::Control(control) => {
                control.tick(&mut self.replica, cx, rpc);
                control.reconfigure(&mut self.replica);
            }
        }
        if self.replica.leading().is_some() {
            if stopping {
                self.replica.transfer_leadership(None);
            } else if self.is_left_behind(cx.me) {
                self.hand_over_to_any(self.replica.status(cx.now).voters);
            } else if let Some(Remedy::HandOver(quicker)) = slow.remedy(cx.me, self.log) {
                self.hand_over_to_any(quicker);
            } else {
                self.hand_back(slow, cx);
            }
        }
        self.poll_for_expiry(cx, out);
    }

    fn hand_over_to_any(&mut self, voters: Vec<ServerId>) {
        voters
            .into_iter()
            .any(|to| !self.is_left_behind(to) && self.replica.transfer_leadership(Some(to)));
    }

    fn is_left_behind(&self, server: ServerId) -> bool {
        matches!(&self.machine, Machine::Shard(shard) if shard.low_disk.left_behind.contains(&server))
    }

    /// A full replica is sent no entries, so only a checkpoint can tell it what it may delete.
    fn poll_for_expiry(&mut self, cx: &Context, out: &mut Outbox) {
        if cx.disk_levels.of(cx.me) == DiskLevel::Full
            && (cx.directory().retention.is_some() || cx.directory().archive.is_some())
            && matches!(self.machine, Machine::Shard(_))
            && cx.now >= self.next_expiry_poll
            && let Some(from) = self.other_leader(cx).filter(|_| !self.is_fetching())
        {
            (self.fetch, self.next_expiry_poll) = (Fetch::Asking, cx.now + EXPIRY_POLL_INTERVAL);
            out.jobs.push(Job::Fetch {
                log: self.log,
                from,
                after: self.replica.applied(),
            });
        }
    }

    pub fn unflushed_bytes(&self) -> u64 {
        if let Machine::Shard(shard) = &self.machine {
            shard.unflushed_bytes()
        } else {
            0
        }
    }

    /// Returns the lead to the server nearest the vehicles, which also spreads leaders evenly.
    fn hand_back(&mut self, slow: &SlowServers, cx: &Context) {
        let Some(placement) = cx.layout().placement(self.log) else {
            return;
        };
        let (preferred, steady_for) = (placement.target[0], cx.now - self.steady_since);
        if steady_for > 2 * LONGEST_HAND_BACK {
            self.hand_back_after = HAND_BACK_AFTER;
        }
        if preferred != cx.me
            && !slow.seems_slow(preferred)
            && !self.is_left_behind(preferred)
            && steady_for >= self.hand_back_after
            && self.replica.transfer_leadership(Some(preferred))
        {
            self.steady_since = cx.now;
            self.hand_back_after = LONGEST_HAND_BACK.min(self.hand_back_after * 2);
        }
    }

    pub fn has_proposal(&self) -> bool {
        matches!(&self.machine, Machine::Shard(shard) if shard.has_proposal())
    }

    pub fn propose(&mut self, cx: &mut Context, rpc: &mut Rpc, load: &mut Load, out: &mut Outbox) {
        self.catch_up(cx, rpc, load, out);
        if let Machine::Shard(shard) = &mut self.machine {
            shard.propose(&mut self.replica, cx, &mut load.counters);
        }
    }

    /// Sends and answers all that the turn has made ready. Returns what to write in `batch`.
    pub fn end_turn(
        &mut self,
        batch: u64,
        output: &mut Output,
        cx: &mut Context,
        rpc: &mut Rpc,
        load: &mut Load,
        out: &mut Outbox,
    ) -> Option<LogChange> {
        self.save_any_fetched(cx, rpc, load, out);
        self.replica.drain(cx.now, batch, output);
        let may_detour = !output.messages.is_empty() && self.replica.may_need_every_voter(cx.now);
        for (to, message) in output.messages.drain(..) {
            if !(message.has_entries() && self.is_left_behind(to)) {
                rpc.send_raft(cx, to, self.log, &message, may_detour);
            }
        }
        for event in output.events.drain(..) {
            match (event, &mut self.machine) {
                (Event::ReadIndex { token, index }, Machine::Shard(shard)) => {
                    shard.reads.on_read_index(token, index)
                }
                (Event::NeedsCheckpoint { from }, _) if matches!(self.fetch, Fetch::Idle) => {
                    self.fetch = Fetch::Asking;
                    out.jobs.push(Job::Fetch {
                        log: self.log,
                        from,
                        after: self.replica.applied(),
                    });
                }
                _ => {}
            }
        }
        self.catch_up(cx, rpc, load, out);
        if let Machine::Shard(shard) = &mut self.machine {
            let jobs = out.jobs.len();
            shard.keep_history(&self.replica, cx, rpc, out);
            shard.release(&self.replica, cx, rpc, &mut load.counters, out);
            self.note_writes(&out.jobs[jobs..], cx.now);
        }
        output.write.take().map(LogChange::Write)
    }

    /// Our log may be one of only three copies of a flush that the fetched checkpoint lists, and goes once
    /// that checkpoint is saved. So any such flush is first applied and written here in full.
    fn save_any_fetched(
        &mut self,
        cx: &mut Context,
        rpc: &mut Rpc,
        load: &mut Load,
        out: &mut Outbox,
    ) {
        let Fetch::Arrived(checkpoint) = &self.fetch else {
            return;
        };
        let checkpoint = Checkpoint::clone(checkpoint);
        if let Machine::Shard(_) = self.machine {
            History::not_yet_durable_in(&checkpoint)
                .into_iter()
                .for_each(|end| self.replica.commit_if_held(end));
        }
        self.catch_up(cx, rpc, load, out);
        self.fetch = Fetch::Idle;
        if checkpoint.at.index > self.replica.applied()
            && !self.replica.is_of_a_fork(&checkpoint.at)
        {
            let jobs = out.jobs.len();
            if let Machine::Shard(shard) = &mut self.machine {
                shard.before_installing(&checkpoint, out);
            }
            self.fetch = Fetch::Saving(checkpoint.at.index);
            out.jobs.push(Job::SaveCheckpoint {
                log: self.log,
                checkpoint,
            });
            self.note_writes(&out.jobs[jobs..], cx.now);
        }
    }

    fn note_writes(&mut self, jobs: &[Job], now: Duration) {
        let writes = jobs
            .iter()
            .filter(|job| matches!(job, Job::Flush { .. } | Job::SaveCheckpoint { .. }));
        self.writes_in_flight.extend(writes.map(|_| now));
    }

    pub fn oldest_write(&self) -> Option<Duration> {
        self.writes_in_flight.front().copied()
    }

    pub fn on_done(&mut self, done: Done, cx: &mut Context, rpc: &mut Rpc, load: &mut Load) {
        if matches!(done, Done::Flushed { .. } | Done::Checkpointed { .. }) {
            self.writes_in_flight.pop_front();
        }
        match (done, &mut self.machine) {
            (Done::Fetched { checkpoint, .. }, _) if matches!(self.fetch, Fetch::Asking) => {
                self.fetch = checkpoint.map_or(Fetch::Idle, |checkpoint| {
                    Fetch::Arrived(Box::new(checkpoint))
                });
            }
            (Done::Checkpointed { checkpoint, .. }, _) => self.checkpointed(&checkpoint, cx, load),
            (Done::Transferred { id, outcome, .. }, _) => {
                rpc.notify(cx, self.log, Call::Transferred { id, outcome })
            }
            (done, Machine::Shard(shard)) => shard.on_done(done, cx, rpc),
            _ => {}
        }
    }

    fn checkpointed(&mut self, checkpoint: &Checkpoint, cx: &mut Context, load: &mut Load) {
        if matches!(self.fetch, Fetch::Saving(index) if index == checkpoint.at.index) {
            self.fetch = Fetch::Idle;
            if self.replica.install(&checkpoint.at) {
                let new = Machine::new(
                    self.log,
                    Some(checkpoint),
                    self.replace_after,
                    cx,
                    load,
                    &mut self.rng,
                );
                if let (Machine::Shard(old), Machine::Shard(new)) =
                    (mem::replace(&mut self.machine, new), &mut self.machine)
                {
                    new.history.inherit_pieces(old.history);
                }
            }
            return;
        }
        let is_current = match &mut self.machine {
            Machine::Shard(shard) => shard.flush_written(checkpoint.flushes),
            Machine::Control(_) => true,
        };
        if is_current {
            self.replica.compact(&checkpoint.at);
        }
    }

    pub fn on_inventory_reply(
        &mut self,
        reply: InventoryReply,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        if let Machine::Shard(shard) = &mut self.machine {
            shard.on_inventory_reply(reply, &self.replica, cx, rpc, out);
        }
    }

    pub fn is_fetching(&self) -> bool {
        !matches!(self.fetch, Fetch::Idle)
    }

    pub fn memtables_flushing(&self) -> usize {
        if let Machine::Shard(shard) = &self.machine {
            shard.memtables_flushing()
        } else {
            0
        }
    }

    pub fn bytes_flushing(&self) -> usize {
        if let Machine::Shard(shard) = &self.machine {
            shard.bytes_flushing()
        } else {
            0
        }
    }

    /// The disk owes it no answer that a successor in this process could take for its own. A fetch's could
    /// do no harm, since any checkpoint is good for any replica of the log.
    fn is_at_rest(&self) -> bool {
        self.writes_in_flight.is_empty()
    }

    /// Whether both the directory and the log's own leader say that this replica is no longer needed, so that
    /// no false directory can delete anything. Until the leader has said so, this asks it.
    pub fn may_be_discarded(&mut self, cx: &Context, rpc: &mut Rpc) -> bool {
        if cx
            .layout()
            .placement(self.log)
            .is_some_and(|placement| placement.holders.contains(&cx.me))
        {
            self.has_left = false;
        } else if !self.has_left && cx.now >= self.next_discard_ask {
            self.next_discard_ask = cx.now + ASK_TO_DISCARD_EVERY;
            rpc.notify(cx, self.log, Call::MayDiscard);
        }
        self.has_left && self.is_at_rest()
    }

    pub fn state(&self, now: Duration) -> ReplicaState {
        let RaftStatus {
            voters,
            outgoing,
            learners,
            ..
        } = self.replica.status(now);
        let (voters, others) = (
            voters.into_iter().collect(),
            outgoing.into_iter().chain(learners).collect(),
        );
        ReplicaState {
            log: self.log,
            applied: self.replica.position(),
            voters,
            others,
        }
    }
}
