//! Moves a shard's membership to the servers that the directory names.

use std::time::Duration;

use directory::{LogId, ServerId};
use replication::Replica;

use super::{Shard, state::ledger::TargetConfiguration};
use crate::{context::Context, messages::Call, rpc::Rpc};

/// How often to tell the control group that a move is complete, until the directory shows it.
const REPORT_SETTLED_INTERVAL: Duration = Duration::from_secs(1);

impl Shard {
    /// Has the directory list `server` again, if the manifest has pieces there. Only listed holders are read from, and
    /// `recover` leaves out those that the shard has moved to since it asked where the shard was.
    pub fn reclaim_holder(&self, server: ServerId, cx: &Context, rpc: &mut Rpc) {
        let mut marks = self
            .state
            .manifest
            .local()
            .iter()
            .filter_map(|it| it.durable);
        if let Some(placement) = cx.layout().placement(self.log())
            && !placement.holders.contains(&server)
            && marks.any(|it| !it.holders.of(server).is_empty())
        {
            let (shard, revision) = (self.id, placement.revision);
            rpc.notify(
                cx,
                LogId::Control,
                Call::StillHolds {
                    shard,
                    revision,
                    server,
                },
            );
        }
    }

    /// Moves the membership towards the committed target. Not while another target is on its way, or a
    /// change made for the old one could land after the new one had been reported reached.
    pub fn reconfigure(&mut self, replica: &mut Replica, cx: &Context, rpc: &mut Rpc) {
        let is_latest = |configuration: &TargetConfiguration| {
            self.leader
                .as_ref()
                .is_some_and(|leader| leader.ledger.configuration == Some(*configuration))
        };
        let Some(TargetConfiguration { revision, target }) =
            self.state.ledger.configuration.filter(is_latest)
        else {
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
            self.next_settled_report = cx.now + REPORT_SETTLED_INTERVAL;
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
}
