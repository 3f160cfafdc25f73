//! Writes a large shard's sessions once, as a *base*, so that its later backups need only those that have changed.
//!
//! ```text
//! group-5f0c…/backups/12/0-0-3-7-90210-17….sessions   the sessions as of the backup of that rank
//! ```
//!
//! A backup's base is the last that is no later than itself, and lies in its folder. So one listing shows which are needed,
//! and that a backup and its base are in one store. See journal/bug-3026-a-backup-costs-what-has-changed.md.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use archive::{Error, Store};
use directory::GroupVersion;
use host::time::Instant;
use server::{Backup, Rank, state::SessionDigests};
use wire::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::{Connection, names::since_1970};
use crate::{
    backups::{self, BASE_SUFFIX},
    disk::checksummed,
    layouts::BaseName,
    lock,
    shared::Shared,
};

/// So damage to a base lasts no longer than damage to a whole backup would.
const READ_EVERY: Duration = Duration::from_secs(3000);
/// A leader makes a backup each hour, so this server no longer leads the shard.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(2 * 3600);

/// What this server last wrote for each shard.
#[derive(Default)]
pub(super) struct Bases(BTreeMap<ShardId, Base>);

struct Base {
    name: BaseName,
    digests: SessionDigests,
    sessions: usize,
    bytes: u64,
    checksum: u64,
    read_at: Instant,
    /// How many sessions the backups since have had between them. Once that is as many as it has, a new base is cheaper.
    carried: usize,
}

impl Bases {
    pub fn forget_idle(&mut self) {
        self.0
            .retain(|_, it| it.read_at.elapsed() < FORGOTTEN_AFTER);
    }
}

/// Leaves in `backup` only the sessions that its base lacks, and returns that. `last` is the store's latest backup.
pub(super) fn take_out(
    shared: &Shared,
    connection: &Connection,
    backup: &mut Backup,
    last: Option<Rank>,
) -> Result<Option<BaseName>, Error> {
    let (shard, rank, sessions) = (backup.shard, backup.rank, &mut backup.checkpoint.sessions);
    // If anything fails from here on, the next backup begins a new base.
    let known = lock(&connection.bases).0.remove(&shard);
    if sessions.len() < shared.data_dir.tuning().sessions_backed_up_apart
        || (shared.directory()).is_none_or(|it| it.group_version() < GroupVersion::V4)
    {
        return Ok(None);
    }
    let (store, group) = (&connection.store, connection.group);
    let is_sound = |base: &Base| -> Result<bool, Error> {
        let path = backups::base_path(group, shard, base.name.rank);
        match store.checksum(&path, |bytes| shared.archive.throttle.spend(bytes)) {
            Err(Error::Missing(_)) => Ok(false),
            found => Ok(found? == base.checksum),
        }
    };
    // In another term, another leader may have written a later one.
    let term = |it: Rank| (it.series, it.position.term);
    let changed = known
        .filter(|it| term(it.name.rank) == term(rank))
        .and_then(|mut base| {
            let changes = base.digests.changes_in(sessions)?;
            base.carried += changes.len();
            (base.carried < base.sessions).then_some((base, changes))
        });
    let mut kept = None;
    if let Some((mut base, changes)) = changed {
        let is_due = base.read_at.elapsed() >= READ_EVERY;
        if is_beside(store, (group, shard), &base, last)? && (!is_due || is_sound(&base)?) {
            base.read_at = if is_due { Instant::now() } else { base.read_at };
            kept = Some((base, changes));
        }
    }
    let (base, changes) = match kept {
        Some(kept) => kept,
        None => {
            let (path, bytes) = (
                backups::base_path(group, shard, rank),
                checksummed::encode(&*sessions),
            );
            let hash = blake3::hash(&bytes).into();
            let base = Base {
                name: BaseName { rank, hash },
                digests: SessionDigests::of(sessions, since_1970().as_nanos() as u64),
                sessions: sessions.len(),
                bytes: bytes.len() as u64,
                checksum: xxh3_64(&bytes),
                read_at: Instant::now(),
                carried: 0,
            };
            store.put(&path, &bytes)?;
            if !is_sound(&base)? || !is_beside(store, (group, shard), &base, last)? {
                store.delete(&path)?;
                return Err(Error::Unavailable(format!("it garbled or lost {path}")));
            }
            (base, Default::default())
        }
    };
    let name = base.name;
    *sessions = changes;
    lock(&connection.bases).0.insert(shard, base);
    Ok(Some(name))
}

/// Requests may have reached another store for a while. A backup whose base went there could not be read.
fn is_beside(
    store: &Store,
    (group, shard): (u64, ShardId),
    base: &Base,
    last: Option<Rank>,
) -> Result<bool, Error> {
    let (listed, name) = (
        store.list(&backups::folder(group, shard))?,
        format!("{}{BASE_SUFFIX}", base.name.rank),
    );
    Ok(listed
        .iter()
        .any(|it| it.name == name && it.bytes == base.bytes)
        && last.is_none_or(|last| listed.iter().any(|it| it.name == last.to_string())))
}

/// Call once the backup `latest` is in the store, and those that it replaces are deleted.
pub(super) fn delete_unused(
    store: &Store,
    (group, shard): (u64, ShardId),
    latest: Rank,
) -> Result<(), Error> {
    let names = store.names(&backups::folder(group, shard))?;
    let bases = names
        .iter()
        .filter_map(|it| Rank::from_name(it.strip_suffix(BASE_SUFFIX)?));
    let ranks = names.iter().filter_map(|it| Rank::from_name(it));
    for base in unused(&bases.collect(), &ranks.collect(), latest) {
        store.delete(&backups::base_path(group, shard, base))?;
    }
    Ok(())
}

fn unused(bases: &BTreeSet<Rank>, backups: &BTreeSet<Rank>, latest: Rank) -> Vec<Rank> {
    let all = || backups.iter().chain([&latest]);
    let used = BTreeSet::from_iter(all().filter_map(|it| bases.range(..=it).next_back()));
    // The last backup of an earlier series is kept, and may still be on its way.
    let may_be_awaited = |base: &Rank| {
        base.series < latest.series
            && backups
                .iter()
                .rfind(|it| it.series == base.series)
                .is_some_and(|it| it < base)
    };
    let earlier = bases
        .range(..latest)
        .filter(|it| !used.contains(it) && !may_be_awaited(it));
    earlier.copied().collect()
}

#[cfg(test)]
mod tests {
    use keys::GroupTime;

    use super::*;

    #[test]
    fn a_base_stays_while_a_backup_that_is_there_or_may_yet_count_could_need_it() {
        let rank = |(series, time)| Rank {
            series: (0, series),
            time: GroupTime(time),
            ..Rank::default()
        };
        let bases = [(0, 5), (1, 1), (1, 3), (1, 6), (2, 1), (2, 4), (2, 9)].map(rank);
        let backups = [(1, 4), (2, 7)].map(rank);
        let found = unused(&bases.into(), &backups.into(), rank((2, 7)));
        assert_eq!(found, [(0, 5), (1, 1), (2, 1)].map(rank));
    }
}
