//! What a shard's forgotten letters leave behind, besides the marks in their own mailboxes.

use std::collections::BTreeMap;

use keys::WallTime;
use serde::{Deserialize, Serialize};
use wire::CommandId;

/// Each page of a split has them all, which is about 120 kB.
const MAX_ROLLOUTS: usize = 4096;
/// Stands for a sender whose name is forgotten.
pub(super) const ANY_SENDER: &str = "";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// For each sender, the number of the latest change whose result has been forgotten.
    results: BTreeMap<String, u64>,
    /// Settings that were sent to many vehicles and replaced. One entry stands for that id in all their mailboxes.
    rollouts: BTreeMap<CommandId, Rollout>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rollout {
    pub first_issued: WallTime,
    pub expires: WallTime,
}

impl Marks {
    pub fn of_a_result(sender: &str, change: u64) -> Self {
        let results = [(sender.into(), change)].into();
        Self {
            results,
            ..Self::default()
        }
    }

    pub fn of_a_rollout(id: CommandId, rollout: Rollout) -> Self {
        let rollouts = [(id, rollout)].into();
        Self {
            rollouts,
            ..Self::default()
        }
    }

    /// The number of the latest change whose result has been forgotten, or 0.
    pub fn last_result(&self, only_from: Option<&str>) -> u64 {
        let wanted = (self.results.iter())
            .filter(|it| only_from.is_none_or(|name| name == it.0 || it.0 == ANY_SENDER));
        wanted.map(|it| *it.1).max().unwrap_or(0)
    }

    pub fn first_issued(&self, id: CommandId, date: WallTime) -> Option<WallTime> {
        let rollout = self.rollouts.get(&id).filter(|it| date < it.expires);
        Some(rollout?.first_issued)
    }

    pub fn has_room_for_a_rollout(&self, date: WallTime) -> bool {
        self.rollouts.len() < MAX_ROLLOUTS || self.rollouts.values().any(|it| it.expires <= date)
    }

    pub fn add(&mut self, other: &Self) {
        for (sender, &change) in &other.results {
            let ours = self.results.entry(sender.clone()).or_default();
            *ours = change.max(*ours);
        }
        for (&id, &rollout) in &other.rollouts {
            let ours = self.rollouts.entry(id).or_insert(rollout);
            ours.first_issued = ours.first_issued.min(rollout.first_issued);
            ours.expires = ours.expires.max(rollout.expires);
        }
    }

    pub fn make_room(&mut self, date: WallTime) {
        if self.rollouts.len() > MAX_ROLLOUTS {
            self.rollouts.retain(|_, it| date < it.expires);
        }
    }
}
