//! Writes the operator's list of endings, and hands it back to the shards that an unsafe recovery takes back.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use api::{Client, Ending, ListedEndings, Progress, PublicDirectory, endings::Entry};
use authority::EndingList;
use directory::{Erasure, GroupVersion, Layout, LogId, Phase};
use keys::GroupTime;
use wire::{SessionId, ShardId};

use crate::{group::Group, text};

/// Adds what the group has ended of `sessions`, and returns the file if it has. With an archive, its backups are enough.
pub fn note(group: &mut Group, sessions: &BTreeSet<SessionId>) -> anyhow::Result<Option<PathBuf>> {
    let Some((list, signer)) = group.endings.clone().filter(|_| !sessions.is_empty()) else {
        return Ok(None);
    };
    let seen = group.ask(Client::directory)?;
    if seen.group_version < GroupVersion::V4 {
        return Ok(None);
    }
    let endings = sessions
        .iter()
        .map(|&it| group.ask(|server| server.ending_of(it)));
    let added = (endings.collect::<Result<Vec<_>, _>>())
        .and_then(|it| Ok(list.add(&Entry::sign_all(&it, &signer)?)?));
    // One that is only blocked, for a site that is yet to be added, has no shard to ask.
    let lacks_a_store = |&it: &SessionId| {
        seen.archive.is_none() || seen.layout.shard_of(it).is_some() && !has_a_store(&seen, it)
    };
    match added {
        Err(error) if sessions.iter().any(lacks_a_store) => anyhow::bail!(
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

/// Fails, and names them, if the group lacks any of those that no shard takes: those from before its `recovery`th unsafe
/// recovery, whose numbers have been given out again, and those of a shard that is given up.
pub fn check_the_rest(group: &mut Group, endings: &[Ending], recovery: u8) -> anyhow::Result<()> {
    let (layout, mut steps) = (group.ask(Client::directory)?.layout, BTreeSet::new());
    let mut in_doubt = BTreeSet::new();
    for listed in endings {
        let (key, session) = (&listed.key, listed.key.session);
        let Some(shard) = layout.shard_of(session) else {
            continue;
        };
        let is_given_up = layout.has_given_up(LogId::Shard(shard));
        if listed.recovery >= recovery && !is_given_up {
            continue;
        }
        let now = group.ask(|server| server.ending_of(session))?;
        let name = (key.name.as_ref()).map_or_else(|| session.to_string(), |it| it.to_string());
        let is_served = !is_given_up && !now.key.revoked;
        let has_that_key =
            (now.key.key_serial, now.key.public_key) == (key.key_serial, key.public_key);
        if is_served && now.key.key_serial < key.key_serial {
            steps.insert(format!("`enroll {name} --replace`"));
        } else if is_served && key.revoked && has_that_key {
            steps.insert(format!("`revoke {name}`"));
        }
        let asked_at = |it: &Ending| it.erased.map(|it| it.erasure.first_asked_at());
        if asked_at(&now) < asked_at(listed) {
            steps.insert(format!("`erase {name}`"));
        } else if (is_given_up || now.recovery != listed.recovery) && may_hide(&now, listed) {
            in_doubt.insert(format!("`erase {name}`"));
        }
    }
    let mut faults = Vec::new();
    if !steps.is_empty() {
        faults.push(format!(
            "some endings in the list are NOT in force, since an earlier recovery lacked them or their shard is given up. \
             Repeat {}, which will also end what has come since",
            text::list(&steps)
        ));
    }
    if !in_doubt.is_empty() {
        faults.push(format!(
            "some erasures in the list may not be in force, since a later one that takes less hides them. See what those \
             vehicles have left, and if need be repeat {}, which will also erase what has come since",
            text::list(&in_doubt)
        ));
    }
    anyhow::ensure!(
        faults.is_empty(),
        "the recovery is done, but {}",
        faults.join(". Also, ")
    );
    Ok(())
}

/// A shard tells only of its latest erasure. One that came later, and was for only a part, says nothing of the rest.
fn may_hide(now: &Ending, listed: &Ending) -> bool {
    let Some((now, listed)) = now.erased.zip(listed.erased) else {
        return false;
    };
    let (later, listed) = (now.erasure, listed.erasure);
    let is_for_all = now.is_whole || later.asked.all_before > GroupTime(0);
    let takes_less = later.below.max(later.asked.below) < listed.below
        || later.mail_before.max(Erasure::NO_MAIL_ANEW) < listed.mail_before;
    later.first_asked_at() > listed.first_asked_at() && !is_for_all && takes_less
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
