//! Writes the operator's list of endings, and hands it back to the shards that an unsafe recovery takes back.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use api::{Client, Ending, ListedEndings, Progress, PublicDirectory, endings::Entry};
use authority::EndingList;
use directory::{GroupVersion, Layout, LogId, Phase};
use wire::{SessionId, ShardId};

use crate::{group::Group, text, vehicle_list::at_once};

/// Adds what the group has ended of `sessions`, and returns the file if it has. With an archive, its backups are enough.
pub fn note(group: &mut Group, sessions: &BTreeSet<SessionId>) -> anyhow::Result<Option<PathBuf>> {
    let Some((list, signer)) = group.endings.clone().filter(|_| !sessions.is_empty()) else {
        return Ok(None);
    };
    let seen = group.ask(Client::directory)?;
    if seen.group_version < GroupVersion::V4 {
        return Ok(None);
    }
    let ending_of = |group: &mut Group, it: &&SessionId| group.ask(|server| server.ending_of(**it));
    let added = at_once(group, &Vec::from_iter(sessions), ending_of)
        .and_then(|it| Ok(list.add(&Entry::sign_all(&it, &signer)?)?));
    match added {
        Err(error) if sessions.iter().any(|it| lacks_a_store(&seen, *it)) => anyhow::bail!(
            "{error:#}. No archive has it, so an unsafe recovery would need that list. Give another file as \
             --endings, or /dev/null to do without"
        ),
        Err(error) => {
            let file = list.file.display();
            eprintln!("note: {file} does not have this change: {error:#}");
            Ok(None)
        }
        Ok(()) => Ok(Some(list.file)),
    }
}

/// One that is only blocked, for a site that is yet to be added, has no shard to ask.
pub fn lacks_a_store(seen: &PublicDirectory, session: SessionId) -> bool {
    seen.archive.is_none() || seen.layout.shard_of(session).is_some() && !has_a_store(seen, session)
}

/// Whether its shard makes backups. A region may have no store, though others do.
pub fn has_a_store(seen: &PublicDirectory, session: SessionId) -> bool {
    let root = seen.layout.shards.get(&session.prefix().root());
    let region = root.map(|it| seen.layout.region_of(it.placement.home));
    (seen.archive.as_ref().zip(region)).is_some_and(|(it, region)| it.url_in(region).is_some())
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
    /// `endings` are those in `list`. A shard waits only because a list had one for it, so one that has none is another list.
    pub fn new(list: &EndingList, endings: &[Ending], layout: &Layout) -> anyhow::Result<Self> {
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
        let left: BTreeMap<_, Vec<_>> = waiting.map(its_own).collect();
        let missed = left.iter().filter(|it| it.1.is_empty() && !list.is_named);
        let missed = Vec::from_iter(missed.map(|it| LogId::Shard(*it.0)));
        anyhow::ensure!(
            missed.is_empty(),
            "an earlier `unsafe-recover` had a list with endings for {}, and {} has none. Nothing was changed. Give that \
             list as --endings, or /dev/null if it is lost",
            text::logs(&missed),
            list.file.display()
        );
        let recovery = layout.unsafe_recoveries.count;
        Ok(Self { recovery, left })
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
