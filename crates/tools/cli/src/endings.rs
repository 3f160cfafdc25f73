//! Writes the operator's list of endings, and hands it back to the shards that an unsafe recovery takes back.

use std::collections::{BTreeMap, BTreeSet};

use api::{Client, Ending, ListedEndings, Progress};
use directory::{GroupVersion, Layout, LogId, Phase};
use wire::{SessionId, ShardId};

use crate::group::Group;

/// Adds what the group has ended of `sessions`. With an archive, its backups are enough.
pub fn note(group: &mut Group, sessions: &BTreeSet<SessionId>) -> anyhow::Result<()> {
    let Some(list) = group.endings.clone().filter(|_| !sessions.is_empty()) else {
        return Ok(());
    };
    let seen = group.ask(Client::directory)?;
    if seen.group_version < GroupVersion::V4 {
        return Ok(());
    }
    let endings = sessions
        .iter()
        .map(|&it| group.ask(|server| server.ending_of(it)));
    let added = (endings.collect::<Result<Vec<_>, _>>()).and_then(|it| Ok(list.add(&it)?));
    match added {
        Err(error) if seen.archive.is_none() => anyhow::bail!(
            "{error:#}. The group has no archive, so an unsafe recovery would need that list. Give another file as \
             --endings, or /dev/null to do without"
        ),
        Err(error) => eprintln!(
            "note: {} does not have this change: {error:#}",
            list.file.display()
        ),
        Ok(()) => {}
    }
    Ok(())
}

/// Those of the logs `at_stake` that could lack any of `endings`.
pub fn shards_concerned(
    endings: &[Ending],
    at_stake: &[LogId],
    layout: &Layout,
) -> BTreeSet<ShardId> {
    let has_any = |(id, shard): &(&ShardId, &directory::Shard)| {
        at_stake.contains(&LogId::Shard(**id))
            && shard.phase > Phase::Pending
            && endings
                .iter()
                .any(|it| shard.bucket.contains(it.key.session))
    };
    layout
        .shards
        .iter()
        .filter(has_any)
        .map(|it| *it.0)
        .collect()
}

/// What each waiting shard has yet to be given.
pub struct Delivery {
    recovery: u8,
    left: BTreeMap<ShardId, Vec<Ending>>,
}

impl Delivery {
    pub fn new(endings: &[Ending], layout: &Layout) -> Self {
        let waiting = layout
            .shards
            .iter()
            .filter(|it| layout.awaits_listed_endings(*it.0));
        let its_own = |(id, shard): (&ShardId, &directory::Shard)| {
            let own = endings
                .iter()
                .filter(|it| shard.bucket.contains(it.key.session));
            (*id, own.cloned().collect())
        };
        Self {
            recovery: layout.unsafe_recoveries.count,
            left: waiting.map(its_own).collect(),
        }
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }

    /// Makes one call for each shard, so that none holds up another.
    pub fn advance(&mut self, server: &Client) -> Result<Progress, api::Error> {
        for (shard, left) in self.left.clone() {
            let (now, later) = left.split_at(left.len().min(Ending::MAX_IN_A_CALL));
            let (recovery, endings) = (self.recovery, now.to_vec());
            match server.repeat_endings(shard, &ListedEndings { recovery, endings }) {
                Ok(it) if it.is_done() && now.is_empty() => drop(self.left.remove(&shard)),
                Ok(it) if it.is_done() => drop(self.left.insert(shard, later.to_vec())),
                Ok(_) => {}
                Err(api::Error::Refused(refusal)) if refusal.is_transient() => {
                    // The control group may since have dropped a child that had not opened.
                    if !server.directory()?.layout.shards.contains_key(&shard) {
                        self.left.remove(&shard);
                    }
                }
                Err(error) => return Err(error),
            }
        }
        let waiting_for = self.left.keys().copied().map(LogId::Shard).collect();
        Ok(Progress { waiting_for })
    }
}
