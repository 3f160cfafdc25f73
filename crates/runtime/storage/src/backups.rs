//! The shards' [backups](Backup) in a store, and the *holds* by which another process keeps objects from the sweep.
//!
//! ```text
//! group-5f0c…/backups/12/0-0-3-7-90210-17…  shard 12's latest backup, named by its rank
//! group-5f0c…/backups/12/0-0-….sessions     in a large shard, the sessions that it has not changed
//! group-5f0c…/backup-uploads/12/0-0-…       while that backup is being uploaded in parts, the id of its upload
//! group-5f0c…/layouts/20826-9c41…-1         a layout that a day's backups share, in a large group
//! group-5f0c…/holds/12/objects              the names of its objects that must not be deleted yet
//! ```
//!
//! These functions need only the store, so they serve other programs too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use archive::{Error, Store, TRANSFER_TIMEOUT};
use directory::{HistoryRank, Manifest, Object};
use server::{Backup, Rank, SessionSnapshot, state::State};
use wire::ShardId;

use crate::{
    disk::checksummed,
    layouts::{BaseName, Stored},
};

/// A hold that nobody has renewed for this long lapses, so that it cannot keep erased reports for ever.
pub const HOLD_LASTS: Duration = Duration::from_secs(7 * 24 * 3600);
const HOLD: &str = "objects";
/// A backup may be replaced between its listing and its reading.
const MAX_READS: usize = 5;
const LISTINGS_AT_ONCE: usize = 16;

pub(crate) const BASE_SUFFIX: &str = ".sessions";

/// The groups that have used this store.
pub fn groups(store: &Store) -> Result<Vec<u64>, Error> {
    let id = |name: &String| u64::from_str_radix(name.strip_prefix("group-")?, 16).ok();
    Ok(store.folders()?.iter().filter_map(id).collect())
}

/// The rank of each shard's latest backup. It takes two listings, so it is the way to learn what has changed.
///
/// A listing of several pages may miss one that is being replaced, so a folder that it shows nothing of is looked at again.
pub fn latest(store: &Store, group: u64) -> Result<BTreeMap<ShardId, Rank>, Error> {
    let shards = shards(store, group)?;
    let mut latest = BTreeMap::from_iter(listed(store, group)?);
    for shard in shards {
        for _ in 0..MAX_READS {
            if !latest.contains_key(&shard) {
                latest.extend(ranks(store, group, shard)?.pop_last().map(|it| (shard, it)));
            }
        }
    }
    Ok(latest)
}

/// Every backup that one listing shows. If that would pass over too many delete markers, each shard has its own.
pub(crate) fn listed(store: &Store, group: u64) -> Result<BTreeSet<(ShardId, Rank)>, Error> {
    let Some(names) = store.names_unless_crowded(&format!("group-{group:016x}/backups"))? else {
        let shards = shards(store, group)?;
        let list_share = |nth| -> Result<_, Error> {
            let mut found = Vec::new();
            for &shard in shards.iter().skip(nth).step_by(LISTINGS_AT_ONCE) {
                found.extend(
                    ranks(store, group, shard)?
                        .into_iter()
                        .map(|it| (shard, it)),
                );
            }
            Ok(found)
        };
        let shares: [_; LISTINGS_AT_ONCE] = std::array::from_fn(|nth| nth);
        let found = host::thread::map_in_parallel(shares, list_share).into_iter();
        return Ok(found
            .collect::<Result<Vec<_>, _>>()?
            .concat()
            .into_iter()
            .collect());
    };
    Ok(BTreeSet::from_iter(names.iter().filter_map(|it| {
        let (shard, name) = it.split_once('/')?;
        Some((ShardId(shard.parse().ok()?), Rank::from_name(name)?))
    })))
}

/// The shards that have a folder of backups. Unlike a backup's name, that stays while the backup is replaced.
pub fn shards(store: &Store, group: u64) -> Result<Vec<ShardId>, Error> {
    let folders = store.folders_in(&format!("group-{group:016x}/backups"))?;
    let shard = |name: &String| name.parse().ok().map(ShardId);
    Ok(folders.iter().filter_map(shard).collect())
}

/// The shards that have objects or a hold, and so should have a backup.
pub fn owed(store: &Store, group: u64) -> Result<BTreeSet<ShardId>, Error> {
    let holds = store.folders_in(&format!("group-{group:016x}/holds"))?;
    let folders = store.folders_in(&format!("group-{group:016x}"))?;
    let archived = folders.iter().filter_map(|it| it.strip_prefix("shard-"));
    let numbers = archived.chain(holds.iter().map(String::as_str));
    Ok(numbers.flat_map(str::parse).map(ShardId).collect())
}

/// The rank of one shard's.
pub fn latest_of(store: &Store, group: u64, shard: ShardId) -> Result<Option<Rank>, Error> {
    Ok(ranks(store, group, shard)?.pop_last())
}

/// A shard's latest backup. One that is damaged is an error, since an earlier one may lack a revocation.
pub fn read(store: &Store, group: u64, shard: ShardId) -> Result<Option<Backup>, Error> {
    read_last(store, group, shard, |_| true)
}

/// The manifest in it, which needs no other object.
pub(crate) fn read_manifest(
    store: &Store,
    group: u64,
    shard: ShardId,
) -> Result<Option<Arc<Manifest>>, Error> {
    Ok(read_file(store, group, shard, |_| true)?.and_then(|it| it.backup.manifest()))
}

/// Likewise, all of its state but the sessions.
pub(crate) fn read_state(
    store: &Store,
    group: u64,
    shard: ShardId,
) -> Result<Option<State>, Error> {
    Ok(read_file(store, group, shard, |_| true)?.map(|it| State::at(&it.backup.checkpoint)))
}

/// A shard's last backup from before `history`.
pub fn read_before(
    store: &Store,
    group: u64,
    shard: ShardId,
    history: HistoryRank,
) -> Result<Option<Backup>, Error> {
    read_last(store, group, shard, |it| it.series < history)
}

fn read_last(
    store: &Store,
    group: u64,
    shard: ShardId,
    is_wanted: impl Fn(&Rank) -> bool,
) -> Result<Option<Backup>, Error> {
    let mut missing = String::new();
    for _ in 0..MAX_READS {
        let stored = read_file(store, group, shard, &is_wanted)?;
        match stored.map(|it| whole(store, it)).transpose() {
            Err(Error::Missing(path)) => missing = path,
            read => return read,
        }
    }
    store.ping(group, TRANSFER_TIMEOUT)?;
    Err(Error::Invalid(format!(
        "the backup of shard {shard} needs {missing}, which is missing; put it back"
    )))
}

/// Its base is missing if it has just been replaced.
fn whole(store: &Store, stored: Stored) -> Result<Backup, Error> {
    let (base, mut backup) = (stored.base, stored.whole(store)?);
    if let Some(base) = base {
        let sessions = read_base(store, &backup, base)?;
        backup.checkpoint.sessions = sessions.with_changes(&backup.checkpoint.sessions);
    }
    Ok(backup)
}

fn read_base(store: &Store, backup: &Backup, base: BaseName) -> Result<SessionSnapshot, Error> {
    let path = base_path(backup.group.id, backup.shard, base.rank);
    let bytes = store.read_whole(&path)?;
    let unreadable = |why: String| Error::Invalid(format!("{path} cannot be read: {why}"));
    if blake3::hash(&bytes) != base.hash {
        return Err(unreadable("it is not the one that its backup names".into()));
    }
    checksummed::decode(&bytes).map_err(|why| unreadable(why.to_string()))
}

fn read_file(
    store: &Store,
    group: u64,
    shard: ShardId,
    is_wanted: impl Fn(&Rank) -> bool,
) -> Result<Option<Stored>, Error> {
    for _ in 0..MAX_READS {
        let look = || Ok(ranks(store, group, shard)?.into_iter().rfind(&is_wanted));
        let Some(rank) = find_or_rule_out(look, || store.ping(group, TRANSFER_TIMEOUT))? else {
            return Ok(None);
        };
        let path = path(group, shard, rank);
        let bytes = match store.read_whole(&path) {
            Err(Error::Missing(_)) => continue,
            read => read?,
        };
        let unreadable = |why: String| Error::Invalid(format!("{path} cannot be read: {why}"));
        let stored: Stored =
            checksummed::decode(&bytes).map_err(|why| unreadable(why.to_string()))?;
        let backup = &stored.backup;
        if (backup.group.id, backup.shard, backup.rank) != (group, shard, rank) {
            return Err(unreadable("it belongs under another name".into()));
        } else if backup.manifest().is_none() {
            return Err(unreadable("another version of wrenfield wrote it".into()));
        }
        return Ok(Some(stored));
    }
    Err(Error::Unavailable(format!(
        "it lists a backup of shard {shard} that it does not have"
    )))
}

/// What `look` finds, `None` if that is proven absent, or an error if it is unknown.
///
/// Requests may reach another store for a while, where everything is absent. So this looks twice, and between the looks
/// `witness` sees something that only the real store has. No one spell can hide an object from both, and not fail that.
fn find_or_rule_out<T>(
    look: impl Fn() -> Result<Option<T>, Error>,
    witness: impl FnOnce() -> Result<(), Error>,
) -> Result<Option<T>, Error> {
    match look()? {
        None => witness().and_then(|()| look()),
        found => Ok(found),
    }
}

/// Keeps exactly these of a shard's objects from being deleted, for [`HOLD_LASTS`].
///
/// The sweep reads the latest backup first and the hold second. So an object is safe once it is held, and a backup
/// that names it has been seen to be the latest *after* that.
pub fn hold(
    store: &Store,
    group: u64,
    shard: ShardId,
    objects: &BTreeSet<Object>,
) -> Result<(), Error> {
    let path = format!("{}/{HOLD}", holds(group, shard));
    let names = String::from_iter(objects.iter().map(|object| format!("{object}\n")));
    let mut upload = store.upload(&path);
    upload.write(names.as_bytes())?;
    upload.finish()?;
    if store.read_whole(&path)? != names.as_bytes() {
        return Err(Error::Unavailable(format!("it garbled {path}")));
    }
    Ok(())
}

/// What a store has said of which of a shard's objects it needs. The sweep deletes none without one.
pub(crate) struct Needs {
    backup: Arc<Manifest>,
    held: BTreeSet<Object>,
}

impl Needs {
    /// `None` if there is no backup. One may then be on its way, and name anything. [`hold`] relies on the order of the reads.
    pub fn read(store: &Store, group: u64, shard: ShardId) -> Result<Option<Self>, Error> {
        let Some(backup) = read_manifest(store, group, shard)? else {
            return Ok(None);
        };
        let gone = || Error::Unavailable(format!("the backup of shard {shard} has just gone"));
        let witness = || latest_of(store, group, shard)?.map(drop).ok_or_else(gone);
        let held = held_as_witnessed(store, group, shard, witness)?;
        Ok(Some(Self { backup, held }))
    }

    /// Whether it is held, or the latest backup or one that is still on its way may name it.
    pub fn has(&self, object: Object) -> bool {
        self.held.contains(&object) || self.backup.may_yet_name(object)
    }
}

/// The objects that are held.
pub fn held(store: &Store, group: u64, shard: ShardId) -> Result<BTreeSet<Object>, Error> {
    held_as_witnessed(store, group, shard, || store.ping(group, TRANSFER_TIMEOUT))
}

/// A hold's age is counted up to the latest backup, so that only the store's clock matters.
fn held_as_witnessed(
    store: &Store,
    group: u64,
    shard: ShardId,
    witness: impl FnOnce() -> Result<(), Error>,
) -> Result<BTreeSet<Object>, Error> {
    let folder = holds(group, shard);
    let look = || Ok(store.list(&folder)?.into_iter().find(|it| it.name == HOLD));
    let Some(hold) = find_or_rule_out(look, witness)? else {
        return Ok(BTreeSet::new());
    };
    let backups = store.list(&self::folder(group, shard))?;
    if (backups.iter()).any(|it| hold.modified + HOLD_LASTS <= it.modified) {
        return Ok(BTreeSet::new());
    }
    let names = store.read_whole(&format!("{folder}/{HOLD}"))?;
    let names = String::from_utf8_lossy(&names);
    Ok(names.lines().filter_map(Object::from_name).collect())
}

pub(crate) fn ranks(store: &Store, group: u64, shard: ShardId) -> Result<BTreeSet<Rank>, Error> {
    let listed = store.names(&folder(group, shard))?;
    let ranks = listed.iter().filter_map(|it| Rank::from_name(it));
    Ok(ranks.collect())
}

/// Where a shard's backups are.
pub fn folder(group: u64, shard: ShardId) -> String {
    format!("group-{group:016x}/backups/{shard}")
}

pub(crate) fn path(group: u64, shard: ShardId, rank: Rank) -> String {
    format!("{}/{rank}", folder(group, shard))
}

pub(crate) fn base_path(group: u64, shard: ShardId, rank: Rank) -> String {
    path(group, shard, rank) + BASE_SUFFIX
}

/// Where the ids of its backups' unfinished uploads are. That is apart, so that their delete markers slow no listing of backups.
pub(crate) fn notes(group: u64, shard: ShardId) -> String {
    format!("group-{group:016x}/backup-uploads/{shard}")
}

pub(crate) fn note_path(group: u64, shard: ShardId, rank: Rank) -> String {
    format!("{}/{rank}", notes(group, shard))
}

fn holds(group: u64, shard: ShardId) -> String {
    format!("group-{group:016x}/holds/{shard}")
}
