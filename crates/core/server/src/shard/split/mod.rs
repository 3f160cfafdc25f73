//! A shard's side of a split. The control group's is in `control::splits`.
//!
//! ```text
//! child:   name its log ─▶ ask the parent, until it answers ─▶ import sessions ─▶ Open
//! parent:                  both children are asking: Close ─▶ export sessions, and redirect receivers
//! ```
//!
//! Reports wait only from `Close` to `Open`, and the control group has no part in that. Each step follows from the log
//! and the directory, so a new leader takes up wherever the last one was.

mod export;
mod import;
mod window;

use std::time::Duration;

use directory::{LogId, Phase, PrefixClaim, REPLICAS, ReplicaStage};
use rand::Rng;
use replication::Replica;

use self::{export::Export, import::Import};
use super::{
    Shard,
    state::{Command, Stage, State},
};
use crate::{
    Checkpoint,
    context::Context,
    messages::{Call, SplitProgress},
    rpc::Rpc,
};

const REPORT_INTERVAL: Duration = Duration::from_millis(200);

/// What a leader remembers of a split. None of it need outlive the leader's term.
#[derive(Default)]
pub(super) struct Split {
    export: Export,
    import: Import,
    next_report: Duration,
}

impl Shard {
    pub fn is_importing(&self) -> bool {
        self.state.stage == Stage::Importing
    }

    /// Whether it is an added root, and the root key has not given its prefix to this very log.
    pub fn is_unconfirmed(&self, cx: &Context) -> bool {
        let is_ours = |claim: &PrefixClaim| Some(claim.log_number) == self.state.ledger.log_number;
        let claims = &cx.directory().signed.prefixes;
        cx.layout().is_added_root(self.id)
            && !claims.confirmed(self.id.prefix()).is_some_and(is_ours)
    }

    pub fn replica_stage(&self, replica: &Replica) -> ReplicaStage {
        self.state.replica_stage(replica.unapplied_proposals())
    }

    pub fn has_reports(&self, replica: &Replica) -> bool {
        self.state.has_reports(replica.unapplied_proposals())
    }

    /// For a replica that no longer hears from any leader, and so has to go by the directory's retention itself.
    pub fn has_only_expired_reports(&self, replica: &Replica, cx: &Context) -> bool {
        let (Some(retention), Some(now)) = (cx.directory().retention, cx.stamp()) else {
            return false;
        };
        let expire_before = self.state.calendar.expire_before(&retention, now.time());
        // A thief's retention counts for nothing.
        retention.expire_before <= now.time()
            && self.state.timeline.end <= expire_before
            && !(replica.unapplied_proposals().filter_map(crate::decompress))
                .any(|entry| crate::reports_in(&entry).any(|it| it.position >= expire_before))
    }

    /// Whoever has a child's `Open` must also know that it is `Ready`. Otherwise one unsafe recovery could lose both
    /// that and the parent's `Close`, and leave the parent and the child open side by side.
    pub(super) fn is_too_soon_to_open(&self, cx: &Context) -> bool {
        self.is_importing() && cx.layout().phase(self.id) < Some(Phase::Ready)
    }

    /// A peer's checkpoint can bring `Open` as well as an entry can.
    pub fn is_too_soon_for(&self, checkpoint: &Checkpoint, cx: &Context) -> bool {
        self.is_too_soon_to_open(cx) && State::at(checkpoint).stage != Stage::Importing
    }

    pub(super) fn tick_split(&mut self, replica: &Replica, cx: &Context, rpc: &mut Rpc) {
        if self.as_leader(replica, cx).is_none() {
            return;
        }
        if self.is_importing() || cx.layout().is_added_root(self.id) {
            self.name_log(replica, cx);
        }
        self.split.export.forget_if_idle(cx.now);
        if cx.now >= self.split.next_report
            && !replica.is_short()
            && let Some(progress) = self.unrecorded_progress(replica, cx)
        {
            self.split.next_report = cx.now + REPORT_INTERVAL;
            let shard = self.id;
            rpc.notify(cx, LogId::Control, Call::SplitProgress { shard, progress });
        }
    }

    fn name_log(&mut self, replica: &Replica, cx: &Context) {
        if self
            .leader
            .as_ref()
            .is_some_and(|it| it.ledger.log_number.is_none())
        {
            // An unsafe recovery may have lost a root's first entry, and is the root key's order to go on.
            let claim = cx
                .layout()
                .claim_for(self.id)
                .filter(|_| replica.is_short());
            let number = claim.map_or_else(|| self.rng.random(), |it| it.log_number);
            if let Some((leader, view)) = self.as_leader(replica, cx) {
                leader.command(Command::NameLog(number), &view);
            }
        }
    }

    /// What has committed here, and the directory does not show.
    fn unrecorded_progress(&self, replica: &Replica, cx: &Context) -> Option<SplitProgress> {
        let (phase, log_number) = (cx.layout().phase(self.id)?, self.state.ledger.log_number);
        match (self.state.stage, phase) {
            (_, Phase::Pending)
                if (self.is_importing() || self.id.is_root()) && is_whole(replica, cx) =>
            {
                Some(SplitProgress::Running {
                    log_number: log_number?,
                })
            }
            (Stage::Open { .. }, Phase::Ready) if !self.id.is_root() => Some(SplitProgress::Open),
            (Stage::Closed { children, .. }, _) if !cx.layout().shows_closed(self.id, children) => {
                Some(SplitProgress::Closed(children))
            }
            _ => None,
        }
    }
}

/// Whether every voter is recovered, and has all that has committed.
fn is_whole(replica: &Replica, cx: &Context) -> bool {
    let status = replica.status(cx.now);
    let followers = status.followers.iter();
    let sound = followers.filter(|it| it.live && it.recovered && it.acked >= status.commit);
    status.recovered && sound.count() + 1 == REPLICAS
}
