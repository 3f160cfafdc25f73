//! The replica of a child or an added root, before it is certain to open: how its log begins, and when it may be thrown away.

use std::time::Duration;

use directory::{LogId, Phase, ReplicaStage};
use replication::Incarnation;

use super::{RaftGroup, StateMachine};
use crate::{
    context::Context,
    load::Load,
    messages::{Call, SessionPage, SplitProgress},
    rpc::Rpc,
};

const OFFER_INTERVAL: Duration = Duration::from_millis(200);

impl RaftGroup {
    /// Offers this replica as one of a pending child's initial voters, and takes that place once the directory names it.
    pub(super) fn bootstrap_if_pending(&mut self, cx: &Context, rpc: &mut Rpc) {
        let LogId::Shard(shard) = self.log else {
            return;
        };
        let Some(child) = cx
            .layout()
            .shards
            .get(&shard)
            .filter(|it| it.phase == Phase::Pending)
        else {
            return;
        };
        if let Some(named) = child.bootstrap {
            self.replica.bootstrap(&named.map(Incarnation));
        } else if let Some(incarnation) = self.replica.untouched_incarnation()
            && cx.now >= self.next_offer
        {
            self.next_offer = cx.now + OFFER_INTERVAL;
            let progress = SplitProgress::Untouched(incarnation);
            rpc.notify(cx, LogId::Control, Call::SplitProgress { shard, progress });
        }
    }

    /// A dropped child may never have had a leader to ask. So the directory's word is taken, but only for a replica
    /// that knows of no `Open`, or is of a root and holds no report, and so has nothing that was ever acknowledged.
    pub(super) fn is_dropped(&self, cx: &Context) -> bool {
        let series = cx.directory().latest_series();
        let LogId::Shard(shard) = self.log else {
            return false;
        };
        let has_reports =
            || self.had_history || self.shard().is_some_and(|it| it.has_reports(&self.replica));
        cx.directory().has_dropped_root(shard) && !has_reports()
            || cx.layout().has_dropped(shard, series)
                && matches!(self.stage(), ReplicaStage::Unopened { .. })
    }

    pub(super) fn stage(&self) -> ReplicaStage {
        match self.shard().map(|shard| shard.replica_stage(&self.replica)) {
            Some(ReplicaStage::Unopened { .. }) if self.had_history => ReplicaStage::Open,
            stage => stage.unwrap_or(ReplicaStage::Open),
        }
    }

    pub fn on_page(&mut self, page: SessionPage, cx: &Context, load: &mut Load) {
        if let StateMachine::Shard(shard) = &mut self.machine {
            shard.on_page(page, &mut self.replica, cx, &mut load.counters);
        }
    }
}
