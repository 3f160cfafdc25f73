//! Gives a shard's [`History`](super::History) its inputs, and carries out its outputs.

use directory::{ManifestChange, Phase, ServerId};
use replication::Replica;

use super::{
    Shard,
    history::{self, Output, View},
    serving::Serving,
    state::{Command, Memtable, State},
};
use crate::{
    Checkpoint, Job, Outbox, Scrub,
    context::Context,
    messages::{Call, InventoryReply, Message, Reply},
    rpc::Rpc,
};

impl Shard {
    /// For a transfer that the leader has asked of this server.
    pub fn job_for(&self, transfer: crate::Transfer) -> crate::Job {
        match transfer.step {
            crate::TransferStep::Salvage { .. } => {
                crate::Job::Salvage(transfer, self.state.clone().into())
            }
            _ => crate::Job::Transfer(transfer),
        }
    }

    /// Whether replication has brought anything for [`Self::end_history_turn`].
    pub fn has_news_for_history(&self, replica: &Replica) -> bool {
        self.history.has_news(&self.state, replica)
    }

    /// Call at the end of every turn that has had such news, or anything else than replication.
    pub fn end_history_turn(
        &mut self,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        let may_propose = self.may_change_manifest(replica, cx);
        let view = View {
            may_propose,
            ..history_view(&self.state, &self.memtable, replica, cx)
        };
        let mut output = Output::default();
        self.history.end_turn(&view, &mut output);
        out.jobs.extend(self.carry_out(output, replica, cx, rpc));
        if self.leader.is_some() && !replica.is_short() {
            self.reads.silent = self.history.silent(cx.layout());
            self.reads.silent.extend(cx.peers.closed());
            (self.reads.silent).extend(replica.silent_followers(cx.congestion.allowance()));
        }
    }

    pub(super) fn tick_history(
        &mut self,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        let may_propose = self.may_change_manifest(replica, cx);
        let view = View {
            may_propose,
            left_behind: &self.low_disk.left_behind,
            ..history_view(&self.state, &self.memtable, replica, cx)
        };
        let mut output = Output::default();
        self.history
            .tick(&self.reads.silent, &view, &mut self.rng, &mut output);
        // It will never have enough flushes for another compaction. This waits for its children, whose imports need the disks.
        let manifest = &self.state.manifest;
        if may_propose
            && cx.layout().phase(self.id) == Some(Phase::Closed)
            && self.state.stage.children().is_some()
            && manifest.compact_before < manifest.flushes()
        {
            let change = ManifestChange::CompactBefore(manifest.flushes());
            output.commands.push(Command::Manifest(change));
        }
        out.jobs.extend(self.carry_out(output, replica, cx, rpc));
        if may_propose && self.serving(replica, cx).has_every_ending() {
            let applied = (&self.state, &self.memtable);
            let generation = history_view(&self.state, &self.memtable, replica, cx).generation();
            out.jobs
                .extend(self.tails.tick((self.id, generation), applied, cx));
            self.backups.must_follow = self.tails.backup_wanted(self.backups.time());
            out.jobs
                .extend(self.backups.tick(self.id, applied, replica, cx));
        }
    }

    pub fn on_inventory_reply(
        &mut self,
        reply: InventoryReply,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
        out: &mut Outbox,
    ) {
        let view = history_view(&self.state, &self.memtable, replica, cx);
        let mut output = Output::default();
        self.history.on_inventory_reply(reply, &view, &mut output);
        out.jobs.extend(self.carry_out(output, replica, cx, rpc));
    }

    pub(super) fn mark_history_lost(
        &mut self,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
    ) -> bool {
        let may_propose = self.may_change_manifest(replica, cx);
        let view = View {
            may_propose,
            ..history_view(&self.state, &self.memtable, replica, cx)
        };
        let mut output = Output::default();
        let is_done = self.history.mark_lost(&view, &mut output);
        let jobs = self.carry_out(output, replica, cx, rpc);
        assert!(
            jobs.is_empty(),
            "giving history up is only a change to the manifest"
        );
        is_done && self.are_losses_noted(cx)
    }

    /// A peer's checkpoint is about to take the place of our log.
    pub fn before_installing(&mut self, fetched: &Checkpoint, out: &mut Outbox) {
        self.history
            .before_installing(fetched, &self.state.manifest, &mut out.jobs);
    }

    /// Whether `server`, which is no member, may hold history that is needed.
    pub fn relies_on(&mut self, server: ServerId, replica: &Replica) -> bool {
        self.history.relies_on(server, &self.state, replica)
    }

    fn may_change_manifest(&mut self, replica: &Replica, cx: &Context) -> bool {
        (self.as_leader_if(replica, cx, Serving::commits_durably)).is_some()
    }

    /// Sends the messages, drafts the commands, and returns the jobs.
    fn carry_out(
        &mut self,
        output: Output,
        replica: &Replica,
        cx: &Context,
        rpc: &mut Rpc,
    ) -> Vec<Job> {
        for message in output.messages {
            match message {
                history::Message::Inventory(inventory) => {
                    rpc.notify(cx, self.log(), Call::Inventory(Box::new(inventory)))
                }
                history::Message::InventoryReply(to, reply) => {
                    rpc.reply(self.log(), to, 0, Reply::Inventory(Box::new(reply)))
                }
                history::Message::CheckStore(to, check) => rpc.send(to, Message::CheckStore(check)),
                history::Message::Transfer(to, transfer) => {
                    rpc.send(to, Message::Transfer(transfer))
                }
            }
        }
        if !output.commands.is_empty() {
            let (leader, view) = self
                .as_leader(replica, cx)
                .expect("history was told that it may propose");
            output
                .commands
                .into_iter()
                .for_each(|command| leader.command(command, &view));
        }
        output.jobs
    }
}

/// With no leave to propose.
pub(super) fn history_view<'a>(
    state: &'a State,
    memtable: &Memtable,
    replica: &'a Replica,
    cx: &'a Context,
) -> View<'a> {
    View {
        me: cx.me,
        now: cx.now,
        time: cx.stamp().map(|stamp| stamp.time()),
        directory: cx.directory(),
        replica,
        state,
        flushes_released: memtable.flushes_written(),
        memtable_opened: memtable
            .opened()
            .filter(|_| memtable.has_reports_since_flush()),
        disk_space: cx.disk.space,
        is_disk_verified: cx.disk.scrubbed.at(cx.now) == Scrub::Verified,
        may_propose: false,
        left_behind: &[],
    }
}
