//! Tells the backups of a group's present history from those that a lost one has left.
//!
//! After a restore in place by release 0.1.0, each shard soon replaces the lost history's backup with its own. But a shard that began
//! after the copies were taken no longer exists, so its last backup stays for good.

use std::collections::{BTreeMap, BTreeSet};

use directory::{HistoryRank, Phase};
use wire::ShardId;

use crate::Backup;

/// What a backup says of its own history.
#[derive(Clone)]
pub struct Pedigree {
    history: HistoryRank,
    parent: Option<ShardId>,
    /// The roots, the shard itself and its children, each with the number of its log. An id may be given out again.
    logs: BTreeMap<ShardId, u64>,
}

impl Pedigree {
    pub fn of(backup: &Backup) -> Self {
        let shards = &backup.group.layout.shards;
        let near = shards.iter().filter(|&(&id, it)| {
            id == backup.shard
                || it.phase != Phase::Pending && it.parent.is_none_or(|it| it == backup.shard)
        });
        Self {
            history: backup.group.signed.history_rank(),
            parent: shards.get(&backup.shard).and_then(|it| it.parent),
            logs: near.map(|(&id, it)| (id, it.log_number)).collect(),
        }
    }
}

/// Which of these shards exist only in a lost history. Each child is judged by its parent's backup, and each root by
/// the latest history among them all.
pub fn lost_among(pedigrees: &BTreeMap<ShardId, Pedigree>) -> BTreeSet<ShardId> {
    let (latest, mut lost) = (
        pedigrees.values().max_by_key(|it| it.history),
        BTreeSet::new(),
    );
    // A parent's id is lower than its children's.
    for (id, it) in pedigrees {
        let judge = it.parent.map_or(latest, |parent| pedigrees.get(&parent));
        let disowns =
            |judge: &Pedigree| judge.history > it.history && judge.logs.get(id) != it.logs.get(id);
        if judge.is_some_and(disowns) || it.parent.is_some_and(|parent| lost.contains(&parent)) {
            lost.insert(*id);
        }
    }
    lost
}

/// Leaves only the present history's backups.
pub fn retain_present<T>(found: &mut BTreeMap<ShardId, T>, backup: impl Fn(&T) -> &Backup) {
    let pedigrees = found.iter().map(|(&id, it)| (id, Pedigree::of(backup(it))));
    let lost = lost_among(&pedigrees.collect());
    found.retain(|id, _| !lost.contains(id));
}
