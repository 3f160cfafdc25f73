//! A whole server, as a state machine: inputs in, an [`Outbox`] out.
//!
//! It works in *turns*. The caller feeds it everything that has arrived, and then ends the turn,
//! which makes at most one write to the log and one frame for each peer. Which turns forward and
//! propose is decided by the [`BatchTimer`].
//!
//! Vehicles and the API come in here, peers in `messages`, and the disk in `disk`. The end of a turn is in `turn`.

mod bootstrap;
mod disk;
mod failover;
#[cfg(test)]
mod forgeries;
mod histories;
mod messages;
mod migration;
mod parked;
mod ready_set;
mod replicas;
mod stalls;
mod status;
mod stopping;
mod turn;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use directory::{Directory, DiskUsage, LogId, ServerId};
use keys::{GroupSecret, SeriesSecret};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use wire::Secret;

use self::ready_set::ReadySet;
use crate::{
    Entropy, Job, LogChange, OpenedBatch, Opener, Outbox, Proofs, Request, RequestId, Saved,
    SavedReplica, WorkedHandshake,
    batching::BatchTimer,
    context::{Context, Gossip},
    health::HealthMonitor,
    ingress::Ingress,
    load::Load,
    raft_group::RaftGroup,
    requests::Requests,
    rpc::Rpc,
    shard::Shard,
    slow::SlowServers,
};

pub struct Setup {
    pub me: ServerId,
    /// The first series' secret, which only the initial voters are given. Any other comes from the disk or a peer.
    pub secret: Option<GroupSecret>,
    /// Wraps secrets for the disk, so it must be kept elsewhere. It is this server's alone.
    pub disk_key: Secret,
    /// Used until the disk or a peer supplies a later directory.
    pub founding: Directory,
    pub entropy: Entropy,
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
    saved_group_version: directory::GroupVersion,
    is_directory_unsaved: bool,
    /// The directory that its replicas last went by.
    followed: Arc<Directory>,
    raft_groups: ReadySet,
    /// What the disk had of children that the directory does not list. It may be older than they are, or false.
    unlisted: BTreeMap<LogId, SavedReplica>,
    /// The logs that had a folder at the last listing, or have been discarded since.
    folders: Vec<LogId>,
    /// The logs whose discards have yet to be synced, each with the number of its batch.
    discarding: Vec<(LogId, u64)>,
    requests: Requests,
    parked: parked::Parked,
    health_monitor: HealthMonitor,
    slow: SlowServers,
    stalls: stalls::Stalls,
    /// The wall clock as of the last turn, and when that was.
    wall: Option<(Duration, Duration)>,
    disk: Option<DiskUsage>,
    can_use_archive: bool,
    cannot_reply: bool,
    has_claimed_disk: bool,
    past: histories::Past,
    migration: migration::Migration,
    batch_timer: BatchTimer,
    /// When the first of its replicas is to stand in place of a leader that has been missed.
    next_candidacy: Option<Duration>,
    /// The log write that has been begun.
    changes: Vec<(LogId, LogChange)>,
    last_batch: u64,
    /// As last handed out.
    proofs: Option<Proofs>,
    stopping: Option<stopping::Stopping>,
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
            mut entropy,
            replace_after,
        } = setup;
        let past = histories::Past::new(&saved, now);
        let first = secret.map(|secret| SeriesSecret {
            handshake: founding.seeds.handshake().clone(),
            secret,
        });
        let wrapped = saved.directory.iter().flat_map(|saved| &saved.secrets);
        let mut secrets = Vec::from_iter(wrapped.filter_map(|secret| secret.unwrap(&disk_key)));
        let saved_series = secrets.last().map_or(0, SeriesSecret::series);
        secrets.extend(first);
        let directory = saved
            .directory
            .map(|saved| Arc::unwrap_or_clone(saved.directory));
        let gossip = Gossip::new(founding, directory, secrets);
        let mut rng = ChaCha12Rng::from_rng(&mut entropy);
        let mut cx = Context::new(me, rng.random(), replace_after, gossip, now);
        (cx.disk.is_a_copy, cx.disk.id) = (saved.is_a_copy, saved.disk_id);
        cx.disk.began_empty = saved.was_empty || saved.replicas.is_empty();
        let mut server = Self {
            ingress: Ingress::new(&cx, entropy),
            followed: cx.directory().clone(),
            saved_group_version: cx.directory().group_version(),
            cx,
            rpc: Rpc::new(me, now, &mut rng),
            load: Load::default(),
            disk_key,
            saved_series,
            is_directory_unsaved: false,
            raft_groups: ReadySet::default(),
            unlisted: saved.replicas,
            folders: Vec::new(),
            discarding: Vec::new(),
            requests: Requests::default(),
            parked: Default::default(),
            health_monitor: HealthMonitor::new(now, &mut rng),
            slow: SlowServers::new(now),
            stalls: stalls::Stalls::default(),
            wall: None,
            disk: None,
            can_use_archive: true,
            cannot_reply: false,
            has_claimed_disk: false,
            past,
            migration: Default::default(),
            batch_timer: BatchTimer::new(now),
            next_candidacy: None,
            changes: Vec::new(),
            last_batch: 0,
            proofs: None,
            stopping: None,
            output: replication::Output::default(),
            rng,
        };
        server.host_saved_replicas();
        // The control group's checkpoint may have a later one.
        server.followed = server.cx.directory().clone();
        server.follow_migration();
        server.rpc.refresh_header(&server.cx);
        server
    }

    /// What it takes to open vehicles' datagrams, on any thread.
    pub fn opener(&mut self, now: Duration) -> Opener {
        self.cx.now = now;
        self.ingress.opener(&self.cx)
    }

    /// Takes the datagrams out of `batch`.
    pub fn on_opened(&mut self, now: Duration, batch: &mut OpenedBatch, out: &mut Outbox) {
        self.cx.now = now;
        self.ingress.on_opened(batch, &self.cx, &mut self.load, out);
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
                // A call can come before the first turn has made the replicas, and none would then be bootstrapped.
                self.follow_directory(out);
                out.answers.push((id, self.offer_initial_voters()));
            }
            Request::Bootstrap { initial_voters } => {
                out.answers.push((id, self.bootstrap(&initial_voters)))
            }
            Request::Status => {
                self.requests.queue_for_status(id);
                self.gather_status(out);
            }
            request => {
                self.requests
                    .begin(id, request, time_left, &mut self.cx, &mut self.rpc, out)
            }
        }
    }

    /// For a request whose caller's key has ended since it was made. It still gets one answer.
    pub fn abandon(&mut self, id: RequestId, out: &mut Outbox) {
        self.requests.abandon(id, &self.cx, out);
    }

    fn gather_status(&mut self, out: &mut Outbox) {
        if self.requests.may_begin_status() {
            self.requests
                .begin_status(self.status(), &mut self.cx, &mut self.rpc, out);
        }
    }

    /// Takes a fresh reading of the calling thread's time. Ten a second are enough.
    pub fn on_cpu_time(&mut self, now: Duration, cpu: crate::CpuTime) {
        self.load.counters.waited_for_core = cpu.waited;
        self.load.cpu.observe(cpu.used, cpu.waited, now);
        self.slow.checks.on_cpu_time(cpu, now);
    }

    /// How far work outside the loop should give way. It need not, unless there are many reports to spend the CPU on.
    pub fn pressure(&self) -> types::Pressure {
        match self.batch_timer.is_loaded() {
            true => self.load.cpu.pressure(),
            false => types::Pressure::Spare,
        }
    }

    /// Takes a fresh reading of all the bytes of history that this server has copied to or from peers, or uploaded.
    pub fn on_bytes_copied(&mut self, bytes: u64) {
        self.slow.checks.copied_bytes = bytes;
    }

    /// Takes whether its machine refuses to send its replies to vehicles.
    pub fn set_cannot_reply(&mut self, cannot_reply: bool) {
        self.cannot_reply = cannot_reply;
    }

    /// Takes the bytes that its disk has exchanged with each peer's since the last call.
    pub fn on_copies(&mut self, copies: impl Iterator<Item = (ServerId, types::Purpose, u64)>) {
        count_between_sites(&mut self.load.counters, &self.cx, copies);
    }

    /// Whether much of what it has lately sent was on credit.
    pub fn is_sending_bulk(&self) -> bool {
        self.slow.checks.is_sending_bulk()
    }

    /// Takes the longest that input may lately have waited to be read. Call it once a turn.
    pub fn on_input_delay(&mut self, now: Duration, waited: Duration) {
        self.load.shedder.observe(waited, now);
        let Load { cpu, shedder, .. } = &mut self.load;
        cpu.on_turn(waited, shedder.turns.refused_at(), now);
        self.requests.gate.follow(cpu.pressure(), waited, now);
        self.requests
            .gate
            .on_turn(waited, self.load.reports_applied, now);
    }

    /// Begins a graceful stop: declares itself unhealthy, transfers its leaderships, and serves until its vehicles have
    /// gone elsewhere, or for `limit`.
    pub fn stop(&mut self, limit: Duration) {
        let stopping = stopping::Stopping::begin(limit, &self.load.counters, self.cx.now);
        self.stopping.get_or_insert(stopping);
        self.slow.checks.swamp.decline_for_good();
    }

    /// Nobody would notice if the process ended now, or the limit of its stop has come.
    pub fn has_stopped(&self) -> bool {
        let leads = || (self.raft_groups.values()).any(|it| it.replica.leading().is_some());
        (self.stopping.as_ref()).is_some_and(|it| it.is_over(leads(), self.cx.now))
            || self.has_missed_a_restoration()
    }

    fn shards(&self) -> impl Iterator<Item = &Shard> {
        self.raft_groups.values().filter_map(RaftGroup::shard)
    }

    /// Another history gives the same ranges of nonces to other servers, and the same ids to other shards.
    fn leave_history(&mut self) {
        self.ingress.drop_nonces();
        self.rpc.drop_heartbeat_replies();
        let (layout, began_empty) = (&self.followed.layout, self.cx.disk.began_empty);
        self.raft_groups.remove_if(|log, it| {
            let is_founding = match log {
                LogId::Control => true,
                LogId::Shard(shard) => shard.is_root() && !layout.is_added_root(shard),
            };
            !is_founding && began_empty && it.replica.position().index == 0
        });
    }

    fn follow_directory(&mut self, out: &mut Outbox) {
        if self.has_missed_a_restoration() {
            return;
        }
        let Some(directory) = self.cx.gossip.take_change() else {
            return self.save_directory(out);
        };
        self.past.follow(&self.followed, &directory);
        if directory.history() != self.followed.history() {
            self.leave_history();
        }
        self.followed = directory.clone();
        if let Some(secret) = self.cx.gossip.secret_of(directory.latest_key()) {
            out.jobs.push(Job::UseStoreKey(secret.store_key().into()));
        }
        self.is_directory_unsaved = true;
        self.save_directory(out);
        // An idle group's logs hold no recent time to come back to after a blackout.
        directory
            .time_reached()
            .into_iter()
            .for_each(|time| self.cx.clock.recall(time));
        self.cx.redirects.follow(&directory);
        self.ingress.follow_routes(&self.cx, &mut self.rpc);
        self.cx
            .peers
            .follow_layout(self.cx.me, &directory.layout, self.cx.now);
        self.health_monitor
            .watch(self.cx.me, &directory.layout, self.cx.now);
        for raft_group in self.raft_groups.values_mut() {
            raft_group.follow_directory(&directory);
        }
        self.host_saved_replicas();
        for log in directory.layout.logs_held_by(self.cx.me) {
            self.host(log);
        }
        out.directory = Some(directory);
    }
}

/// Counts those of these bytes whose peer is in another site.
fn count_between_sites(
    counters: &mut crate::Counters,
    cx: &Context,
    exchanged: impl Iterator<Item = (ServerId, types::Purpose, u64)>,
) {
    let site_of = |id| cx.layout().members.get(&id).map(|it| it.site);
    let home = site_of(cx.me);
    for (_, purpose, bytes) in exchanged.filter(|(peer, ..)| site_of(*peer) != home) {
        counters.bytes_between_sites[purpose] += bytes;
    }
}
