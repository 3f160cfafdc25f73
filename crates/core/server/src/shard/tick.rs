//! What a shard does with the passing of time: the commands that its leader drafts without being asked.

use replication::Replica;

use super::{
    Shard,
    serving::Serving,
    state::{Command, Stage, ledger::TargetConfiguration},
};
use crate::{
    Outbox,
    context::{Context, LowDiskPolicy},
    load::Load,
    rpc::Rpc,
};

/// A server's replicas share one log, whose files cannot be reused while a quiet shard has entries in
/// them. So a leader asks for a flush once its server has applied this many flushes' worth since the last.
const FLUSH_AFTER_OTHERS: u64 = directory::REPLICAS as u64 + 1;

impl Shard {
    /// Call before proposing.
    pub fn tick(
        &mut self,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
        load: &Load,
        out: &mut Outbox,
    ) {
        if self.leader.is_some() {
            out.jobs.extend(self.tick_rollback_check(replica, cx));
            out.jobs.extend(self.tick_footprints(replica, cx));
            self.look_for_stand_ins(replica, cx, rpc);
            self.take_stock(replica, cx);
            self.ask_parent_for_losses(cx, rpc);
            self.tell_children_of_losses(cx, rpc);
        }
        self.tick_leader(replica, cx, load);
        self.tick_roll_call(cx);
        self.repeat_endings(replica, cx, rpc, out);
        self.tick_split(replica, cx, rpc);
        self.tick_history(replica, cx, rpc, out);
        if !self.is_importing()
            && let Some((leader, view)) = self.as_leader_if(replica, cx, Serving::commits_durably)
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
        self.reads.drop_the_late(cx.now, &self.state);
        // Making room in the log and expiring both force a flush, and can wait for those of reports.
        let may_force_a_flush = !self.history.are_flushes_queued();
        if may_force_a_flush
            && self.is_in_the_logs_way(cx, load)
            && let Some((leader, view)) = self.as_leader(replica, cx)
        {
            leader.command(Command::Flush, &view);
            self.applied_at_last_flush = load.bytes_applied;
        }
        let extra_eighths = self.memtable.extra_eighths();
        let (shard, backed_up_since) = (self.id, self.backups.cure());
        let Some((leader, view)) = self.as_leader(replica, cx) else {
            return;
        };
        if let Some(cure) = backed_up_since.filter(|it| *it != leader.ledger.backed_up_since) {
            leader.command(Command::BackedUpSince(cure), &view);
        }
        leader.judge_overdue(&view, cx);
        leader.retire_tickets(&view);
        if extra_eighths != leader.ledger.flush_extra_eighths {
            leader.command(Command::ResizeFlushes { extra_eighths }, &view);
        }
        leader.meter.tick(cx.directory().quota, cx.now);
        let interval = cx.directory().autosplit.sample_interval();
        leader.traffic.tick(interval, cx.now);
        // The new root of a forgotten site lacks all of the old log's entries, whose objects and backup are in its folders.
        let follows_a_lost_log = shard.is_root()
            && view.state.reports == 0
            && cx.directory().signed.prefixes.is_reserved(shard.prefix());
        // A directory from since the unsafe recovery shows any children, so a `Close` that was lost will be drafted again.
        if (replica.is_short() || follows_a_lost_log)
            && cx.directory().seeds.series() == cx.directory().latest_series()
        {
            leader.allow_for_loss(&view, cx);
        }
        // A letter that ended before its loss was allowed for would pass for one that was never offered.
        if !replica.is_short() {
            leader.sweep_mail(&view, cx);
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
        if leader
            .ledger
            .configuration
            .map_or(revision > 0, |configuration| {
                revision >= configuration.revision
                    && configuration != TargetConfiguration { revision, target }
            })
        {
            assert!(
                cx.layout().is_spread(&target),
                "{log} was given a target of servers whose majority may be in one site"
            );
            leader.command(
                Command::SetTarget(TargetConfiguration { revision, target }),
                &view,
            );
        }
    }

    /// A child has only some of its sessions until it opens, and a closed shard's are its children's.
    fn tick_roll_call(&mut self, cx: &Context) {
        if let Stage::Open { .. } = self.state.stage
            && let (Some(leader), Some(index)) = (&mut self.leader, &self.index)
            && let Some(date) = cx.clock.date(cx.now)
        {
            (leader.roll_caller).tick(index, &self.state.calendar, date, cx.now);
        }
    }

    fn is_in_the_logs_way(&self, cx: &Context, load: &Load) -> bool {
        let applied_since_flush = load.bytes_applied - self.applied_at_last_flush;
        applied_since_flush >= FLUSH_AFTER_OTHERS * cx.directory().flush_bytes as u64
            && self.memtable.is_worth_a_flush()
    }
}
