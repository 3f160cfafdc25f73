//! Plans an unsafe recovery from what the servers that are left have said. The command and the simulation both use it.

use std::collections::BTreeSet;

use crate::{Layout, LayoutError, LogId, ReplicaReports, ServerId};

/// What the root key would have to accept.
pub struct Abandonment {
    /// With the named servers removed, and the `emptied` shards given up.
    pub layout: Layout,
    /// Those that were named, and any removed earlier that held a log at stake.
    pub lost: BTreeSet<ServerId>,
    /// The logs that may lose committed entries.
    pub at_stake: Vec<LogId>,
    /// Those of them that have no replica to go on from.
    pub emptied: Vec<LogId>,
}

impl Abandonment {
    pub fn plan(
        mut layout: Layout,
        named: BTreeSet<ServerId>,
        replicas: &ReplicaReports,
    ) -> Result<Self, LayoutError> {
        layout.removed.extend(&named);
        let (mut lost, mut at_stake) = (named, Vec::new());
        for (log, _) in layout.placements() {
            if let Some(holders) = layout.lost_holders(log) {
                at_stake.push(log);
                lost.extend(holders);
            }
        }
        let emptied = layout.give_up_the_emptied(replicas)?;
        let emptied = Vec::from_iter(emptied.into_iter().map(LogId::Shard));
        for log in Vec::from_iter(emptied.iter().filter(|it| !at_stake.contains(it))) {
            at_stake.push(*log);
            lost.extend(layout.lost_holders(*log).into_iter().flatten());
        }
        Ok(Self {
            layout,
            lost,
            at_stake,
            emptied,
        })
    }

    /// The layout whose unsafe recoveries are to be signed.
    pub fn accepted(&self, trusts_earlier_backups: bool) -> Result<Layout, LayoutError> {
        let mut layout = self.layout.clone();
        layout.unsafe_recovery(&self.lost)?;
        if trusts_earlier_backups {
            layout.trust_earlier_backups();
        }
        Ok(layout)
    }
}
