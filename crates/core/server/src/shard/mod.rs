//! One replica of a shard. This file joins its four parts, of which the other three use only `state`.
//!
//! | Module | What it does |
//! |---|---|
//! | `write` | The leader accepts or refuses each packet, and drafts the log's next entry |
//! | `state` | Every replica applies committed entries to its memtable, its sessions and its manifest |
//! | `history` | Each flush of the memtable becomes a durable segment, which is compacted, repaired and archived |
//! | `read` | The leader answers queries and the feed |

mod history;
mod history_driver;
mod read;
pub(crate) mod state;
mod trial;
mod write;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use directory::{LogId, ManifestChange};
pub(crate) use history::History;
use keys::GroupTime;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use read::{Read, Reads, feed::Feed};
use replication::Replica;
use state::State;
use state::{Command, Index, Memtable, entry::Records, ledger::Aim};
pub use state::{Flush, decompress, manifest_at, positions_at, released_by, reports_in};
use wire::ShardId;

use write::{
    admission::{Headroom, Unwritten},
    epochs::Epochs,
    leader::{Leader, LeaderView},
};

use crate::{
    Checkpoint, Counters, Done, HistoryRead, LogStatus, Outbox, Query, ShardEvidence,
    context::{Context, LowDiskPolicy},
    load::Load,
    messages::{Call, Reply, RequestBody, Requester, ResponseBody},
    rpc::Rpc,
};

/// How often to tell the control group that a move is complete, until the directory shows it.
const REPORT_SETTLED_EVERY: Duration = Duration::from_secs(1);

/// A server's replicas share one log, whose files cannot be reused while a quiet shard has entries in
/// them. So a leader asks for a flush once its server has applied this many flushes' worth since the last.
const FLUSH_AFTER_OTHERS: u64 = directory::REPLICAS as u64 + 1;

pub(crate) struct Shard {
    id: ShardId,
    state: State,
    memtable: Memtable,
    /// Built on taking the lead, and kept until the first flush after losing it. So a replica that is
    /// deposed because the building took too long is ready the next time.
    index: Option<Index>,
    leader: Option<Leader>,
    pub history: History,
    pub reads: Reads,
    /// As of the last tick. Only a leader has any.
    pub low_disk: LowDiskPolicy,
    next_settled_report: Duration,
    /// [`Load::bytes_applied`] when the last flush was made or asked for.
    applied_at_last_flush: u64,
    rng: ChaCha12Rng,
}

impl Shard {
    pub fn new(
        id: ShardId,
        checkpoint: Option<&Checkpoint>,
        cx: &Context,
        load: &Load,
        rng: &mut ChaCha12Rng,
    ) -> Self {
        let state = checkpoint.map(State::at).unwrap_or_default();

        let memtable = Memtable::new(id, cx.directory().flush_bytes, checkpoint);
        Self {
            id,
            state,
            memtable,
            index: None,
            leader: None,
            history: History::new(id, cx.me),
            reads: Reads::new(id, rng),
            low_disk: LowDiskPolicy::default(),
            next_settled_report: Duration::ZERO,
            applied_at_last_flush: load.bytes_applied,
            rng: ChaCha12Rng::from_rng(rng),
        }
    }

    /// Of the last entry applied.
    pub fn time(&self) -> GroupTime {
        self.state.time
    }

    fn log(&self) -> LogId {
        LogId::Shard(self.id)
    }

    pub fn apply(&mut self, entry: &Bytes, replica: &Replica, load: &mut Load) {
        let reports_before = self.state.reports;
        let (entry, effects) = self.state.apply(entry);
        let number = self.memtable.push(entry.clone());
        if let Some(index) = &mut self.index {
            index.add(number, &entry);
        }
        load.bytes_applied += entry.len() as u64;
        load.reports_applied += self.state.reports - reports_before;

        let expire_before = self.state.ledger.expire_before;
        let is_flushing = effects.flush
            && (self.memtable.has_reports_since_flush()
                || self.state.timeline.would_expire(expire_before))
            || self
                .memtable
                .is_due_for_a_flush(self.state.time, self.state.ledger.flush_extra_eighths);
        let segment = is_flushing.then(|| self.state.flush(replica.milestone()));
        if let Some(leader) = self.leader.as_mut().filter(|_| effects.probe) {
            leader.probes.on_applied();
        }
        if effects.compact {
            let manifest = Arc::make_mut(&mut self.state.manifest);
            manifest.apply(ManifestChange::CompactBefore(manifest.flushes()));
        }
        let flush = segment.map(|segment| {
            self.applied_at_last_flush = load.bytes_applied;
            let checkpoint = Checkpoint {
                at: replica.checkpoint(),
                flushes: segment.flushes().end,
                state: self.state.encode(),
                session_snapshot: Bytes::new(),
            };
            (self.memtable.flush(checkpoint), segment)
        });
        self.history.on_applied(flush, effects.manifest_changes);
    }

    /// Returns whether those flushes were made from the present state, not from one since replaced.
    pub fn flush_written(&mut self, flushes: u64) -> bool {
        let was_ours = self.memtable.release(flushes);
        match &mut self.index {
            Some(index) if self.leader.is_some() => index.release(&self.memtable),
            _ => self.index = None,
        }
        was_ours
    }

    /// The disk is so far behind with segments that this replica should take no more entries.
    fn is_swamped(&self, cx: &Context) -> bool {
        self.unwritten(cx).is_too_many()
    }

    /// Whether to leave out the entries that `message` carries. Positions never fall, so one that this clock will
    /// not follow would hold the shard in that millisecond for good, and the feed gives only those that are over.
    pub fn refuses(&self, message: &replication::Message, cx: &Context) -> bool {
        let mut positions = message
            .proposals()
            .filter_map(|it| Some(Records::of(&decompress(it)?)?.time));
        // Only entries cost memory. Heartbeats are still answered, since they confirm queries.
        message.has_entries() && self.is_swamped(cx)
            || positions.any(|it| cx.clock.is_above_ceiling(it))
    }

    pub fn unflushed_bytes(&self) -> u64 {
        self.memtable.unflushed_bytes()
    }

    pub fn memtables_flushing(&self) -> usize {
        self.memtable.weight_unwritten()
    }

    pub fn bytes_flushing(&self) -> usize {
        self.memtable.bytes_unwritten()
    }

    pub fn on_done(&mut self, done: Done, cx: &Context, rpc: &mut Rpc) {
        match done {
            Done::Read { id, found } => {
                self.history.on_read(id, found.as_ref());
                self.reads.read_from_disk(id, found, &self.state, cx, rpc);
            }
            done => self.history.on_done(done, cx.now),
        }
    }

    fn unwritten(&self, cx: &Context) -> Unwritten {
        Unwritten {
            of_shard: self.memtable.flushes_unwritten(),
            of_server: cx.disk.flushes_unwritten,
            are_queued: self.history.are_flushes_queued(),
            bytes: cx.disk.bytes_unwritten + self.memtable.bytes_since_flush(),
            bytes_a_flush: cx.directory().flush_bytes,
        }
    }

    /// Takes up or lays down leadership as the replica has. Everything committed must have been applied.
    pub fn follow_role(&mut self, replica: &Replica, cx: &Context, rpc: &mut Rpc) {
        let term = replica.leading();
        if self.leader.as_ref().map(|leader| leader.term) != term {
            if let Some(leader) = self.leader.take() {
                leader.resign(self.log(), rpc);
            }
            self.reads.abandon();
            self.leader = term.map(|term| Leader::new(term, &self.state, cx));
            let (history, view) = self.history_and_view(false, replica, cx);
            history.follow_role(&view);
            if self.leader.is_some() {
                self.index.get_or_insert_with(|| Index::of(&self.memtable));
            }
        }
    }

    /// The leader and what it judges by, if this replica is fit to judge anything now.
    fn as_leader(
        &mut self,
        replica: &Replica,
        cx: &Context,
    ) -> Option<(&mut Leader, LeaderView<'_>)> {
        let headroom = Headroom::with(replica.uncommitted_bytes(), self.unwritten(cx));
        let leader = self
            .leader
            .as_mut()
            .filter(|_| cx.holds_lease(replica) && replica.can_propose())?;
        let (stamp, date) = (cx.stamp()?, cx.clock.date(cx.now)?);
        leader.follow_clock(stamp, date, cx);

        let (time, epochs) = (stamp.time(), leader.epochs(stamp.time(), cx));
        Some((
            leader,
            LeaderView {
                state: &self.state,
                index: self.index.as_ref()?,
                now: cx.now,
                time,
                date,
                epochs,
                headroom,
                out_of_space: self.low_disk.refuses_reports,
            },
        ))
    }

    /// Gives the question back if this replica cannot answer it.
    pub fn on_peer_request(
        &mut self,
        requester: Requester,
        body: RequestBody,
        replica: &mut Replica,
        cx: &Context,
        rpc: &mut Rpc,
        load: &mut Load,
    ) -> Result<(), RequestBody> {
        let (shard, log) = (self.id, self.log());
        // With fewer than three voters, a leader is there only to repair the shard.
        let Some((leader, view)) = self.as_leader(replica, cx).filter(|_| !replica.is_short())
        else {
            return Err(body);
        };
        let (id, call, time_left) = match body {
            RequestBody::Call {
                id,
                call,
                time_left,
            } => (id, call, time_left),
            RequestBody::Verdicts(batch) => {
                if let Some(refusals) = leader.judge(requester, &batch, &view, cx, load) {
                    rpc.respond(log, requester, refusals);
                }
                if leader.has_full_draft() {
                    leader.propose(replica, cx, &mut load.counters);
                }
                return Ok(());
            }
        };
        let query = match call {
            Call::Query(query) => query,
            Call::Register {
                mut vehicles,
                by_admin,
            } => {
                vehicles.retain(|(session, _)| session.shard() == shard);
                let reply = leader.register(&vehicles, by_admin, &view);
                leader.withhold(requester, ResponseBody::Reply { id, reply });
                return Ok(());
            }
            Call::Inventory(inventory) => {
                self.history
                    .on_inventory(requester, *inventory, replica, cx.now);
                return Ok(());
            }
            Call::Transferred { id, outcome } => {
                self.history.on_transferred(id, outcome, cx.now);
                return Ok(());
            }
            // The first such call begins it, and the operator repeats the call until it is answered.
            Call::Compact { id: compaction } => {
                if !leader.ledger.compactions.contains(&compaction) {
                    leader.command(Command::Compact { id: compaction }, &view);
                }
                if self.history.has_compacted(compaction, &self.state) {
                    rpc.reply(log, requester, id, Reply::Done);
                }
                return Ok(());
            }
            Call::MarkHistoryLost => {
                if self.mark_history_lost(replica, cx, rpc) {
                    rpc.reply(log, requester, id, Reply::Done);
                }
                return Ok(());
            }
            Call::Ping => {
                rpc.reply(log, requester, id, Reply::Done);
                return Ok(());
            }
            call => {
                if let Some(reply) = leader.carry_out(&call, &view, cx) {
                    leader.withhold(requester, ResponseBody::Reply { id, reply });
                }
                return Ok(());
            }
        };
        let last_refusal = match query {
            Query::Summary { session } => leader.refusals.last(session),
            _ => None,
        };
        let deadline = cx.now
            + time_left
                .unwrap_or_default()
                .min(HistoryRead::MAX_TIME_LEFT);
        self.reads.admit(
            Read {
                requester,
                call: id,
                query,
                last_refusal,
                kept_from: None,
                deadline,
            },
            self.state.timeline.end,
            rpc,
        );
        // Someone is waiting for a query. The feed's readers ask again at once, so they keep to the batch interval.
        if !matches!(query, Query::Feed { .. }) {
            self.reads.request_read_index(replica);
        }
        Ok(())
    }

    /// Call before proposing.
    pub fn tick(
        &mut self,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
        load: &Load,
        out: &mut Outbox,
    ) {
        self.tick_leader(replica, cx, load);
        self.tick_history(replica, cx, rpc, out);
        if let Some((leader, view)) = self.as_leader(replica, cx)
            && !replica.is_short()
        {
            leader.update_admission(&view);
            if leader.probes.is_due(view.time) {
                let outcome = leader.probe(&view, cx);
                leader.probes.on_tried(outcome, view.time, view.now);
            }
        }
    }

    fn tick_leader(&mut self, replica: &Replica, cx: &Context, load: &Load) {
        let log = self.log();
        self.low_disk = match self.leader {
            Some(_) => cx.disk_levels.policy(|| replica.status(cx.now)),
            None => LowDiskPolicy::default(),
        };
        self.reads.drop_the_late(cx.now);
        // Making room in the log and expiring both force a flush, and can wait for those of reports.
        let may_force_a_flush = !self.history.are_flushes_queued();
        if may_force_a_flush
            && self.is_in_the_logs_way(cx, load)
            && let Some((leader, view)) = self.as_leader(replica, cx)
        {
            leader.command(Command::Flush, &view);
            self.applied_at_last_flush = load.bytes_applied;
        }
        let extra_eighths = self
            .memtable
            .extra_eighths_for(self.index.as_ref().map_or(0, Index::sessions));
        let Some((leader, view)) = self.as_leader(replica, cx) else {
            return;
        };
        leader.judge_overdue(&view, cx);
        leader.retire_tickets(&view);
        if extra_eighths != leader.ledger.flush_extra_eighths {
            leader.command(Command::ResizeFlushes { extra_eighths }, &view);
        }
        leader.meter.tick(cx.directory().quota, cx.now);
        if replica.is_short() {
            leader.allow_for_loss(&view, cx);
        }
        // The calendar knows of a blackout only once the new era has committed.
        if let Some(retention) = &cx.directory().retention
            && may_force_a_flush
            && view.state.ledger.era == leader.ledger.era
            // A thief's retention must not reach reports that have yet to come.
            && retention.expire_before <= view.time
            && let before = view.state.calendar.expire_before(retention, view.time)
            && before > leader.ledger.expire_before
            && view.state.timeline.holds_reports()
        {
            leader.command(Command::Expire { before }, &view);
        }
        let Some(placement) = cx.layout().placement(log) else {
            return;
        };
        let (revision, target) = (placement.revision, placement.target);
        // A control group that has lost entries to an unsafe recovery may give one revision a second target.
        if leader.ledger.aim.map_or(revision > 0, |aim| {
            revision >= aim.revision && aim != Aim { revision, target }
        }) {
            assert!(
                cx.layout().is_spread(&target),
                "{log} was aimed at servers whose majority may be in one site"
            );
            leader.command(Command::Aim(Aim { revision, target }), &view);
        }
    }

    fn is_in_the_logs_way(&self, cx: &Context, load: &Load) -> bool {
        let applied_since_flush = load.bytes_applied - self.applied_at_last_flush;
        applied_since_flush >= FLUSH_AFTER_OTHERS * cx.directory().flush_bytes as u64
            && self.memtable.is_worth_a_flush()
    }

    /// Moves the membership towards the committed aim. Not while another aim is on its way, or a
    /// change made for the old one could land after the new one had been reported reached.
    pub fn reconfigure(&mut self, replica: &mut Replica, cx: &Context, rpc: &mut Rpc) {
        let is_latest = |aim: &Aim| {
            self.leader
                .as_ref()
                .is_some_and(|leader| leader.ledger.aim == Some(*aim))
        };
        let Some(Aim { revision, target }) = self.state.ledger.aim.filter(is_latest) else {
            return;
        };
        // Once the shard is whole again, no later leader could tell that it had been short.
        if replica.is_short()
            && self.state.ledger.unsafe_recoveries() < cx.layout().unsafe_recoveries.count
        {
            return;
        }
        let looks_moving = cx
            .layout()
            .placement(self.log())
            .is_some_and(|placement| placement.is_moving() && placement.target == target);
        if !replica.settled_on(target) {
            self.history.on_reconfiguring();
            replica.reconfigure(target);
        } else if looks_moving
            && self.history.has_moved_to(target, &self.state, replica)
            && cx.now >= self.next_settled_report
        {
            self.next_settled_report = cx.now + REPORT_SETTLED_EVERY;
            rpc.notify(
                cx,
                LogId::Control,
                Call::Settled {
                    shard: self.id,
                    revision,
                    at: replica.position(),
                },
            );
        }
    }

    /// Whether [`Self::propose`] would send anything.
    pub fn has_proposal(&self) -> bool {
        self.leader
            .as_ref()
            .is_some_and(|leader| leader.has_draft() || self.reads.needs_read_index())
    }

    /// Hands the replica all that has been accepted since the last time, as one entry.
    pub fn propose(&mut self, replica: &mut Replica, cx: &Context, counters: &mut Counters) {
        if let Some(leader) = &mut self.leader {
            leader.propose(replica, cx, counters);
            self.reads.request_read_index(replica);
        }
    }

    /// Gives the answers that were waiting for a commit or a confirmation.
    pub fn release(
        &mut self,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
        counters: &mut Counters,
        out: &mut Outbox,
    ) {
        let log = self.log();
        if let Some(leader) = self.leader.as_mut().filter(|_| !replica.is_short())
            && let Some(index) = &self.index
        {
            leader.release(replica, log, cx, rpc, counters);
            let State {
                time,
                timeline,
                manifest,
                calendar,
                ..
            } = &self.state;
            // More may yet be dated in the last entry's millisecond, unless our clock has left it
            // with nothing on its way. A later leader starts after it.
            let is_over =
                leader.is_at_rest() && cx.stamp().is_some_and(|stamp| stamp.time() > *time);
            let feed = Feed {
                timeline,
                manifest,
                calendar,
                memtable: &self.memtable,
                closed_before: GroupTime(time.0 + u64::from(is_over)),
                end: None,
            };
            self.reads.silent = self.history.silent(cx.layout());
            self.reads.silent.extend(rpc.closed_peers());
            self.reads
                .serve(replica.applied(), index, &feed, cx, rpc, out);
        }
    }

    pub fn describe(&self, status: &mut LogStatus, replica: &Replica, cx: &Context) {
        let (ledger, schedule) = (&self.state.ledger, &cx.directory().schedule);
        status.epoch = cx
            .stamp()
            .map(|stamp| Epochs::new(ledger, 0, schedule, stamp.time()).current());
        let as_of_last_flush =
            state::session_snapshot::rows(self.memtable.session_snapshot()).len();
        status.sessions = self
            .index
            .as_ref()
            .map_or(as_of_last_flush, Index::sessions) as u64;
        status.out_of_space = self.low_disk.refuses_reports;
        status.reports = self.state.reports;
        status.last_rekey = ledger.rekeys.back().copied();
        let view = self.history_view(replica, cx);
        status.archive = self.history.archive_progress(&view);
        status.history = self.history.status(&view);
        status.evidence = self.evidence(&view);
    }

    fn evidence(&self, view: &history::View<'_>) -> Option<ShardEvidence> {
        let (leader, history, now) = (
            self.leader.as_ref()?,
            self.history.evidence(view)?,
            view.now,
        );
        let (admission, (probe, probed_at)) = (&leader.admission, leader.probes.check(now));
        let (local_read, read_at) = history.local_read;
        let (archive_read, archive_read_at) = history.archive_read;
        Some(ShardEvidence {
            probe,
            probe_refusal: leader.probes.refusal,
            backlogs_refused_ms: admission.backlogs_refused_for(now).as_millis() as u64,
            flushes_stuck_ms: admission.flushes_stuck_for(now).as_millis() as u64,
            local_read,
            archive_read,
            age_ms: (now - probed_at.min(read_at)).as_millis() as u64,
            archive_age_ms: (now - archive_read_at).as_millis() as u64,
            census: history.census,
        })
    }
}
