//! Tells the backups of a group's present history from those that a lost one has left.
//!
//! After a restore in place by release 0.1.0, each shard soon replaces the lost history's backup with its own. But a shard that began
//! after the copies were taken no longer exists, so its last backup stays for good. So does that of a child
//! whose split an unsafe recovery has forgotten.

use std::collections::{BTreeMap, BTreeSet};

use directory::{HistoryRank, LogId, Phase};
use wire::{SessionId, ShardId};

use crate::{Backup, shard::state::State};

/// What a backup says of its own history.
#[derive(Clone)]
pub struct Pedigree {
    history: HistoryRank,
    parent: Option<ShardId>,
    /// The roots, the shard itself and its children, each with the number of its log. An id may be given out again.
    logs: BTreeMap<ShardId, u64>,
    /// How many unsafe recoveries its group had had.
    recoveries: u8,
    /// How many of those its own log has gone on from.
    cuts: u8,
    /// Its log knows these before any directory does.
    children: Option<[ShardId; 2]>,
}

impl Pedigree {
    pub fn of(backup: &Backup) -> Self {
        let shards = &backup.group.layout.shards;
        let near = shards.iter().filter(|&(&id, it)| {
            id == backup.shard
                || it.phase != Phase::Pending && it.parent.is_none_or(|it| it == backup.shard)
        });
        let (layout, state) = (&backup.group.layout, State::at(&backup.checkpoint));
        // One that was given up may have forgotten its children, and have nothing to put in their place.
        let has_gone_on = !layout.has_given_up(LogId::Shard(backup.shard))
            || (state.manifest.cuts.last()).is_some_and(|it| it.end < state.reports_end());
        Self {
            recoveries: layout.unsafe_recoveries.count,
            cuts: u8::from(has_gone_on) * state.ledger.unsafe_recoveries(),
            children: state.stage.children(),
            history: backup.group.signed.history_rank(),
            parent: shards.get(&backup.shard).and_then(|it| it.parent),
            logs: near.map(|(&id, it)| (id, it.log_number)).collect(),
        }
    }

    /// Whether this parent has gone on from an unsafe recovery without `id`, whose backup is from before that.
    fn has_forgotten(&self, id: ShardId, child: &Self) -> bool {
        // The recovery forgot the whole site, and its prefix has been given out again.
        let is_another_log = |root: ShardId| {
            self.recoveries > child.recoveries && self.logs.get(&root) != child.logs.get(&root)
        };
        self.history == child.history
            && (self.cuts > child.recoveries
                || (child.parent).is_some_and(|it| it.is_root() && is_another_log(it)))
            && !self.logs.contains_key(&id)
            && self.children.is_none_or(|it| !it.contains(&id))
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
        let disowns = |judge: &Pedigree| {
            judge.history > it.history && judge.logs.get(id) != it.logs.get(id)
                || it.parent.is_some() && judge.has_forgotten(*id, it)
        };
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

/// Whether `backup` has a result, or a command that has not ended, of any of `sessions`.
pub fn has_mail_of(backup: &Backup, sessions: impl IntoIterator<Item = SessionId>) -> bool {
    let mail = State::at(&backup.checkpoint).mail;
    let mut letters = sessions.into_iter().flat_map(|it| mail.letters(it));
    letters.any(|(it, _)| it.is_pending() || it.progress.result.is_some())
}
