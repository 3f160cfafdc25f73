//! A whole server, as a state machine: inputs in, an [`Outbox`] out.
//!
//! It works in *turns*. The caller feeds it everything that has arrived, and then ends the turn,
//! which makes at most one write to the log and one frame for each peer. Which turns forward and
//! propose is decided by the [`BatchTimer`].

mod bootstrap;
mod messages;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use directory::{Directory, DiskUsage, LogId, ReplicaState, ServerId};
use keys::{GroupSecret, GroupTime, SeriesSecret, WallTime, WrappedSecret};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use replication::Replica;
use wire::Secret;

use crate::{
    Counters, Done, Dropped, Health, Job, LogBatch, LogChange, LogStatus, Outbox, Proofs, Request,
    RequestId, ReturnPath, Saved, SavedDirectory, SavedReplica, ServerStatus, Slowness,
    WorkedHandshake,
    batching::BatchTimer,
    context::{Context, Gossip, Scrubbed},
    health::HealthMonitor,
    ingress::Ingress,
    load::Load,
    messages::Message,
    raft_group::RaftGroup,
    requests::Requests,
    rpc::{Frame, Rpc},
    slow::SlowServers,
};

/// A stopping server goes on answering for this long, so that routes leave it before it goes.
const LINGER: Duration = Duration::from_millis(1500);

pub struct Setup {
    pub me: ServerId,
    /// The first series' secret, which only the initial voters are given. Any other comes from the disk or a peer.
    pub secret: Option<GroupSecret>,
    /// Wraps secrets for the disk, so it must be kept elsewhere. It is this server's alone.
    pub disk_key: Secret,
    /// Used until the disk or a peer supplies a later directory.
    pub founding: Directory,
    /// Fresh randomness. Two processes must never have the same.
    pub seed: [u8; 32],
    /// How long a server may stay away before its replicas are rebuilt elsewhere.
    pub replace_after: Duration,
}

/// Every `now` is monotonic, counts through pauses, and is read after the input that it comes with.
pub struct Server {
    cx: Context,
    rpc: Rpc,
    load: Load,
    ingress: Ingress,
    disk_key: Secret,
    saved_series: u16,
    raft_groups: BTreeMap<LogId, RaftGroup>,
    requests: Requests,
    health_monitor: HealthMonitor,
    slow: SlowServers,
    replace_after: Duration,
    /// The wall clock as of the last turn, and when that was.
    wall: Option<(Duration, Duration)>,
    disk: Option<DiskUsage>,
    can_use_archive: bool,
    batch_timer: BatchTimer,
    /// The log write that has been begun.
    changes: Vec<(LogId, LogChange)>,
    last_batch: u64,
    /// As last handed out.
    proofs: Option<Proofs>,
    stopping_since: Option<Duration>,
    output: replication::Output,
    rng: ChaCha12Rng,
}

impl Server {
    pub fn start(setup: Setup, saved: Saved, now: Duration) -> Self {
        let Setup {
            me,
            secret,
            disk_key,
            founding,
            seed,
            replace_after,
        } = setup;
        let first = secret.map(|secret| SeriesSecret {
            handshake: founding.seeds.handshake().clone(),
            secret,
        });
        let wrapped = saved.directory.iter().flat_map(|saved| &saved.secrets);
        let secrets = wrapped
            .filter_map(|secret| secret.unwrap(&disk_key))
            .chain(first)
            .collect();
        let directory = saved
            .directory
            .map(|saved| Arc::unwrap_or_clone(saved.directory));
        let gossip = Gossip::new(founding, directory, secrets);
        let mut rng = ChaCha12Rng::from_seed(seed);
        let cx = Context::new(me, rng.random(), gossip, now);
        let mut server = Self {
            ingress: Ingress::new(&cx, &mut rng),
            cx,
            rpc: Rpc::new(me, now, &mut rng),
            load: Load::default(),
            disk_key,
            saved_series: 0,
            raft_groups: BTreeMap::new(),
            requests: Requests::default(),
            health_monitor: HealthMonitor::new(now, &mut rng),
            slow: SlowServers::new(now),
            replace_after,
            wall: None,
            disk: None,
            can_use_archive: true,
            batch_timer: BatchTimer::new(now),
            changes: Vec::new(),
            last_batch: 0,
            proofs: None,
            stopping_since: None,
            output: replication::Output::default(),
            rng,
        };
        for (log, replica) in saved.replicas {
            server.host(log, replica);
        }
        server.rpc.refresh_header(&server.cx);
        server
    }

    pub fn on_datagram(
        &mut self,
        now: Duration,
        path: ReturnPath,
        datagram: &[u8],
        out: &mut Outbox,
    ) {
        self.cx.now = now;
        self.ingress
            .on_datagram(path, datagram, &self.cx, &mut self.load, out);
    }

    pub fn on_handshake(&mut self, now: Duration, worked: WorkedHandshake) {
        self.cx.now = now;
        self.ingress
            .on_handshake(worked, &self.cx, &mut self.load.counters);
    }

    /// `time_left` is how long the caller will wait. It is answered by then, or after a few seconds if that is sooner.
    pub fn on_request(
        &mut self,
        now: Duration,
        id: RequestId,
        request: Request,
        time_left: Duration,
        out: &mut Outbox,
    ) {
        self.cx.now = now;
        match request {
            Request::InitialVoters => {
                // A call can come before the first turn has made the replicas, and none would then be founded.
                self.follow_directory(out);
                out.answers.push((id, self.offer_initial_voters()));
            }
            Request::Bootstrap { initial_voters } => {
                out.answers.push((id, self.bootstrap(&initial_voters)))
            }
            Request::Status => {
                self.requests
                    .begin_status(id, self.status(), &mut self.cx, &mut self.rpc, out)
            }
            request => {
                self.requests
                    .begin(id, request, time_left, &mut self.cx, &mut self.rpc, out)
            }
        }
    }

    /// `from` has been authenticated.
    pub fn on_frame(&mut self, now: Duration, from: ServerId, frame: Bytes, out: &mut Outbox) {
        self.cx.now = now;
        let Some(frame) =
            Frame::decode(frame).filter(|_| !self.cx.layout().removed.contains(&from))
        else {
            return self.load.counters.count(Dropped::BadFrame);
        };
        if let Some(stamp) = frame.header.stamp {
            self.cx.clock.hear(stamp);
            if self.cx.clock.is_of_later_era(stamp) {
                self.health_monitor
                    .ask_time([from], &self.cx, &mut self.rpc);
            }
            self.health_monitor.has_time = Some(from);
        }
        self.health_monitor.isolation.on_frame(from, &self.cx);
        self.rpc.on_frame(from, now);
        self.cx.disk_levels.set(from, frame.header.disk_level);
        if frame
            .messages
            .iter()
            .any(|it| matches!(it, Message::Time { run, .. } if *run == self.cx.run))
        {
            self.cx.gossip.compare_with(from, &frame.header);
        }
        if self.cx.gossip.should_ask(&frame.header, now) {
            self.rpc.send(from, Message::WantDirectory);
        }
        for (log, message) in frame.raft {
            if let Some(raft_group) = self.raft_groups.get_mut(&log) {
                raft_group.step(from, message, &self.cx);
            }
        }
        for message in frame.messages {
            self.on_message(from, message, out);
        }
    }

    /// `peer` has closed its last connection, as a process does when it ends. It comes after that
    /// connection's frames, and may be a false alarm.
    pub fn on_connection_closed(&mut self, now: Duration, peer: ServerId) {
        self.cx.now = now;

        self.raft_groups
            .values_mut()
            .for_each(|raft_group| raft_group.replica.leader_lost(peer));
        for log in self.rpc.on_connection_closed(&self.cx, peer) {
            self.resend(log);
        }
    }

    /// For when what was last sent to `log` may have gone to a server that will never answer.
    fn resend(&mut self, log: LogId) {
        self.ingress.resend(log, &self.cx, &mut self.rpc);
        self.requests.resend_reads(log, &self.cx, &mut self.rpc);
    }

    pub fn on_done(&mut self, now: Duration, done: Done) {
        self.cx.now = now;
        if let Done::Send { to, message } = done {
            return self.rpc.send(to, Message::Read(message));
        }
        let log = match &done {
            Done::Send { .. } => unreachable!("it has been sent"),
            Done::Synced(batch) => {
                self.slow
                    .checks
                    .disk
                    .synced(*batch, now, &mut self.load.counters.latencies.sync);
                return self
                    .raft_groups
                    .values_mut()
                    .for_each(|raft_group| raft_group.replica.synced(*batch));
            }
            Done::Checkpointed { log, .. } | Done::Fetched { log, .. } => *log,
            Done::Flushed { shard, .. }
            | Done::Pieces { shard, .. }
            | Done::Transferred { shard, .. }
            | Done::Swept { shard, .. }
            | Done::Sampled { shard, .. } => LogId::Shard(*shard),
            &Done::Listed {
                seconds_left,
                can_use_archive,
            } => {
                self.can_use_archive = can_use_archive;
                return self.cx.disk.scrubbed = Scrubbed {
                    listed_at: Some(now),
                    seconds_left,
                };
            }
            Done::DirectorySaved(SavedDirectory { secrets, .. }) => {
                return self.saved_series = secrets.last().map_or(0, WrappedSecret::series);
            }
            Done::Read { id, .. } => LogId::Shard(crate::HistoryRead::shard_of(*id)),
        };
        if let Some(raft_group) = self.raft_groups.get_mut(&log) {
            raft_group.on_done(done, &mut self.cx, &mut self.rpc, &mut self.load);
        }
    }

    /// Takes a fresh measurement of the disk. The memtables count as written, since they soon must be.
    pub fn on_disk_usage(&mut self, mut usage: DiskUsage) {
        self.cx.disk.space = Some(usage.space);
        usage.space = usage.space.after(
            self.raft_groups
                .values()
                .map(RaftGroup::unflushed_bytes)
                .sum(),
        );
        let level = usage.space.level_after(self.cx.disk_levels.of(self.cx.me));
        self.cx.disk_levels.set(self.cx.me, level);
        self.disk = Some(usage);
    }

    /// Takes a fresh reading of all the CPU time that the calling thread has used. Ten a second are enough.
    pub fn on_cpu_time(&mut self, now: Duration, cpu: Duration) {
        self.slow.checks.used_cpu(cpu, now);
    }

    /// Takes the longest that input may lately have waited to be read. Call it once a turn.
    pub fn on_input_delay(&mut self, now: Duration, waited: Duration) {
        self.load.shedder.observe(waited, now);
    }

    /// Finishes the turn, and returns when the next is due if nothing arrives first. `wall` is the
    /// time since 1970, by a clock that may be wrong.
    pub fn end_turn(&mut self, now: Duration, wall: Duration, out: &mut Outbox) -> Duration {
        self.cx.now = now;
        self.wall = Some((wall, now));
        self.cx.clock.set_ceiling(self.cx.gossip.directory(), wall);
        self.cx.clock.end_turn(now);
        self.follow_directory(out);
        self.rpc.refresh_header(&self.cx);

        let going = self.batch_timer.forwards(self.ingress.waiting(), &self.cx);
        self.ingress
            .forward(going, &self.cx, &mut self.rpc, &mut self.load.counters);
        self.handle_messages_to_self(out);
        if self.batch_timer.proposes(self.has_proposal(), &self.cx) {
            self.raft_groups.values_mut().for_each(|raft_group| {
                raft_group.propose(&mut self.cx, &mut self.rpc, &mut self.load, out)
            });
        }
        if self.batch_timer.ticks(&self.cx, &self.load) {
            self.tick(out);
            self.handle_messages_to_self(out);
        }
        self.replicate(out);
        self.cx.disk.flushes_unwritten = self
            .raft_groups
            .values()
            .map(RaftGroup::memtables_flushing)
            .sum();
        self.cx.disk.bytes_unwritten = self
            .raft_groups
            .values()
            .map(RaftGroup::bytes_flushing)
            .sum();
        self.slow
            .end_turn(replicas(&self.raft_groups), &self.cx, &mut self.rpc);
        // Verdicts for our own receiver go out in this turn.
        self.handle_messages_to_self(out);

        self.update_proofs(out);

        let counters = &mut self.load.counters;
        for (to, frame) in self.rpc.take_frames(&self.cx) {
            counters.frames_sent += 1;
            counters.frame_bytes_sent += frame.len() as u64;
            out.frames.push((to, frame));
        }
        self.batch_timer
            .plan_proposal(self.has_proposal(), &self.cx);
        let due = self.batch_timer.next_turn(self.ingress.waiting());
        self.slow.checks.ended_turn(due, now);
        due
    }

    /// A datagram that arrives before this would only wait, so it need not wake anyone.
    pub fn takes_datagrams_at(&self) -> Duration {
        self.batch_timer.takes_datagrams_at(self.cx.now)
    }

    /// Nothing that arrives before this need wake anyone.
    pub fn rests_until(&self) -> Duration {
        self.batch_timer
            .rests_until(self.ingress.waiting(), self.cx.now)
    }

    pub fn health(&self) -> Health {
        let health = self
            .health_monitor
            .health(self.ingress.has_nonces(), &self.cx, &self.rpc);
        match (health, self.slowness()) {
            _ if self.stopping_since.is_some() => Health::Stopping,
            (Health::Healthy | Health::CutOff | Health::CatchingUp, Some(cause))
                if self.slow.may_leave_routes =>
            {
                cause.into()
            }
            _ => health,
        }
    }

    /// Why its neighbours find it slow, if they do. It may be in the routes all the same, if too many are out.
    pub fn slowness(&self) -> Option<Slowness> {
        self.slow.slowness()
    }

    pub fn counters(&self) -> &Counters {
        &self.load.counters
    }

    /// `None` until it has been learnt.
    pub fn time(&self) -> Option<GroupTime> {
        self.cx.stamp().map(|stamp| stamp.time())
    }

    /// Names the span in which group time has been measured without a break. A blackout changes it.
    pub fn era(&self) -> Option<u64> {
        self.cx.stamp().map(|stamp| stamp.era.0)
    }

    /// What a report would be dated now. `None` until it has been learnt.
    pub fn date(&self) -> Option<WallTime> {
        self.cx.clock.date(self.cx.now)
    }

    /// The logs that are held here, as this server's replicas see them.
    pub fn logs(&self) -> Vec<(LogId, LogStatus)> {
        self.raft_groups
            .iter()
            .map(|(&log, raft_group)| (log, raft_group.status(&self.cx)))
            .collect()
    }

    pub fn replicas(&self) -> Vec<ReplicaState> {
        self.raft_groups
            .values()
            .map(|raft_group| raft_group.state(self.cx.now))
            .collect()
    }

    pub fn directory(&self) -> &Arc<Directory> {
        self.cx.directory()
    }

    /// Begins a graceful stop: declares itself unhealthy, and hands over what it leads.
    pub fn stop(&mut self) {
        self.stopping_since.get_or_insert(self.cx.now);
    }

    /// Nobody would notice if the process ended now.
    pub fn has_stopped(&self) -> bool {
        self.stopping_since
            .is_some_and(|since| self.cx.now >= since + LINGER)
            && self
                .raft_groups
                .values()
                .all(|raft_group| raft_group.replica.leading().is_none())
    }

    /// What it tells the control group of itself.
    pub fn status(&self) -> ServerStatus {
        let health = self.health();
        let fetching = self
            .raft_groups
            .iter()
            .filter(|(_, raft_group)| raft_group.is_fetching())
            .map(|(&log, _)| log);
        let forked = self
            .raft_groups
            .iter()
            .filter(|(_, raft_group)| raft_group.replica.has_forked())
            .map(|(&log, _)| log);
        let wall_clock = WallTime::from_unix(self.wall_clock().unwrap_or_default());
        ServerStatus {
            health,
            version: env!("CARGO_PKG_VERSION").into(),
            run: self.cx.run,
            serves_queries: self.cx.gossip.may_serve_data(),
            scrub: self.cx.disk.scrubbed.at(self.cx.now),
            listed_ms_ago: self
                .cx
                .disk
                .scrubbed
                .listed_at
                .map(|at| (self.cx.now - at).as_millis() as u64),
            unreached: self.health_monitor.unreached(self.cx.now),
            forked: forked.collect(),
            can_use_archive: self.can_use_archive,
            slow: self.slowness(),
            shedding_ms: self.load.shedder.has_shed_for(self.cx.now).as_millis() as u64,
            saved_series: self.saved_series,
            fetching: fetching.collect(),
            wall_clock,
            time: self.time(),
            disk: self.disk.clone(),
        }
    }

    /// `None` until the first turn has ended.
    fn wall_clock(&self) -> Option<Duration> {
        self.wall
            .map(|(wall, read_at)| wall + self.cx.now.saturating_sub(read_at))
    }

    fn has_proposal(&self) -> bool {
        self.raft_groups.values().any(RaftGroup::has_proposal)
    }

    /// Sends and writes what every replica has made ready.
    fn replicate(&mut self, out: &mut Outbox) {
        let number = self.last_batch + 1;
        for (&log, raft_group) in &mut self.raft_groups {
            if let Some(change) = raft_group.end_turn(
                number,
                &mut self.output,
                &mut self.cx,
                &mut self.rpc,
                &mut self.load,
                out,
            ) {
                self.changes.push((log, change));
            }
        }
        if self.batch_timer.writes(!self.changes.is_empty(), &self.cx) {
            self.last_batch = number;
            self.slow.checks.disk.wrote(number, self.cx.now);
            out.log = Some(LogBatch {
                number,
                changes: std::mem::take(&mut self.changes),
            });
        }
    }

    fn update_proofs(&mut self, out: &mut Outbox) {
        let proofs = self
            .raft_groups
            .iter()
            .filter_map(|(&log, raft_group)| Some((log, raft_group.replica.proof()?)));
        if self
            .proofs
            .as_ref()
            .is_none_or(|last| !proofs.clone().eq(last.iter().copied()))
        {
            self.proofs = Some(proofs.collect());
            out.proofs.clone_from(&self.proofs);
        }
    }

    fn tick(&mut self, out: &mut Outbox) {
        let status = self.status();
        if self.cx.stamp().is_none() {
            let led = self
                .raft_groups
                .iter()
                .filter(|(_, raft_group)| self.cx.holds_lease(&raft_group.replica));
            let led = Vec::from_iter(led.map(|(&log, _)| log));
            self.cx
                .clock
                .try_to_found(self.cx.gossip.directory(), &led, self.cx.now);
        }
        let is_behind = self
            .raft_groups
            .values()
            .any(|raft_group| raft_group.replica.is_catching_up());
        self.health_monitor
            .await_answers(self.ingress.overdue_shards(self.cx.now), self.cx.now);
        self.health_monitor.tick(
            status,
            is_behind,
            &self.cx,
            &mut self.rpc,
            &self.load.shedder,
        );
        let is_isolated = self.health_monitor.isolation.is_isolated();
        self.ingress.tick(
            is_isolated,
            &self.health_monitor.nearby,
            &self.cx,
            &mut self.rpc,
            &mut self.load.counters,
            out,
        );
        self.requests.tick(&self.cx, &mut self.rpc, out);
        let oldest_write = self
            .raft_groups
            .values()
            .filter_map(RaftGroup::oldest_write)
            .min();
        self.slow.tick(
            replicas(&self.raft_groups),
            oldest_write,
            &self.cx,
            &mut self.rpc,
            &self.load,
        );
        for raft_group in self.raft_groups.values_mut() {
            raft_group.tick(
                self.stopping_since.is_some(),
                &self.slow,
                &mut self.cx,
                &mut self.rpc,
                &mut self.load,
                out,
            );
        }

        if self.health_monitor.directory_is_current(&self.cx) {
            for (log, _) in self.raft_groups.extract_if(.., |_, raft_group| {
                raft_group.may_be_discarded(&self.cx, &mut self.rpc)
            }) {
                self.changes.push((log, LogChange::Discard));
                out.jobs.push(Job::Discard { log });
            }
        }
    }

    fn follow_directory(&mut self, out: &mut Outbox) {
        let Some(directory) = self.cx.gossip.take_change() else {
            return;
        };
        let secrets = self.cx.gossip.wrapped_secrets(&self.disk_key);
        out.jobs.push(Job::SaveDirectory(SavedDirectory {
            directory: directory.clone(),
            secrets,
        }));
        // An idle group's logs hold no recent time to come back to after a blackout.
        directory
            .time_reached()
            .into_iter()
            .for_each(|time| self.cx.clock.recall(time));
        self.ingress.follow_directory(&self.cx);
        self.slow
            .follow_layout(self.cx.me, &directory.layout, self.cx.now);
        self.health_monitor.watch(self.cx.me, &directory.layout);
        for raft_group in self.raft_groups.values_mut() {
            raft_group.follow_layout(&directory.layout);
        }
        for log in directory.layout.logs_held_by(self.cx.me) {
            self.host(log, SavedReplica::default());
        }
        out.directory = Some(directory);
    }

    fn host(&mut self, log: LogId, saved: SavedReplica) {
        let directory = self.cx.directory().clone();
        if let Some(placement) = directory.layout.placement(log) {
            let start = || {
                RaftGroup::new(
                    log,
                    placement,
                    saved,
                    self.replace_after,
                    &mut self.cx,
                    &mut self.load,
                    &mut self.rng,
                )
            };
            self.raft_groups.entry(log).or_insert_with(start);
        }
    }
}

fn replicas(
    raft_groups: &BTreeMap<LogId, RaftGroup>,
) -> impl Iterator<Item = (LogId, &Replica)> + Clone {
    raft_groups.iter().map(|(&log, it)| (log, &it.replica))
}
