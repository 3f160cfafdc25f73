//! The shards' [footprints](Footprint) in a store.
//!
//! ```text
//! group-5f0c…/footprints/12/7c2a…   the latest that one leader of shard 12 has left, under a random name
//! ```
//!
//! Each is tagged, and one that is not counts for nothing: whoever can forge one could as well have deleted them all.

use std::sync::Arc;

use archive::{Error, Store};
use directory::{Directory, Roots, Trust};
use host::time::Instant;
use keys::{GroupTime, SeriesRank, StoreTag};
use server::{Done, Footprint, Footprinted, LogOutline};
use wire::ShardId;

use super::{Work, connect, rivals, spawn};
use crate::{
    disk::checksummed,
    ownership::{Owners, ROLL_CALL_LASTS, is_genuine},
    shared::Shared,
};

const KIND: &str = "footprint";

/// All that is in one shard's folder.
pub(super) struct Folder(Vec<Found>);

struct Found {
    path: String,
    /// `None` unless a server wrote it there.
    footprint: Option<Footprint>,
    /// Whether it is under a key that no cure has ended.
    is_current: bool,
    /// Of the root that certified that key.
    root_number: Option<u8>,
}

pub fn leave_footprint(shared: &Arc<Shared>, shard: ShardId, name: u64, log: Box<LogOutline>) {
    let answer = move |shared: &Shared, outcome: Result<_, Error>| {
        shared.done(Done::LeftFootprint {
            shard,
            name,
            outcome: outcome.map_err(|error| format!("it cannot leave a footprint: {error}")),
        })
    };
    let job = move |shared: &Shared| answer(shared, leave(shared, shard, name, &log));
    if !spawn(shared, Work::LeaveFootprint(shard), job) {
        let busy = Error::Unavailable("earlier ones have yet to arrive".into());
        answer(shared, Err(busy));
    }
}

fn leave(
    shared: &Shared,
    shard: ShardId,
    name: u64,
    log: &LogOutline,
) -> Result<Footprinted, Error> {
    let connection = connect(shared, None)?;
    let (directory, key) = (shared.directory().zip(shared.store_key()))
        .ok_or_else(|| Error::Unavailable("it has yet to get its keys".into()))?;
    // This also shows that the store is mounted.
    let owners = connection.call(|store| Owners::read(store, &directory))?;
    let was_restored = || connection.call(|store| rivals::was_restored(shared, store, &directory));
    let began = Instant::now();
    if !owners.include(log.end.history) {
        return Ok(Footprinted::NotOurStore);
    } else if was_restored()? {
        return Ok(Footprinted::Restored);
    }
    let path = format!("{}/{name:016x}", folder(&directory, shard));
    let bytes = postcard::to_stdvec(&(&path, log.end)).expect("a vector never fills");
    let tagged = checksummed::encode(&(key.tag(KIND, &bytes), bytes));
    let folder = connection.call(|store| {
        store.put(&path, &tagged)?;
        Folder::read(store, &directory, shard)
    })?;
    // A restore may have left its note since, and have looked for footprints before this one arrived.
    if began.elapsed() >= ROLL_CALL_LASTS && was_restored()? {
        return Ok(Footprinted::Restored);
    }
    let is_ours = |it: &&Found| it.path == path && it.footprint == Some(log.end);
    let ours = (folder.0.iter().find(is_ours))
        .ok_or_else(|| Error::Unavailable(format!("it has lost or garbled {path}")))?;
    let me = shared.data_dir.server();
    if (shared.directory()).is_some_and(|it| it.may_write_to_store(me)) {
        let mut spent = folder.0.iter().filter(|it| it.gives_way_to(ours, log));
        // Whatever is left goes the next time.
        _ = spent.try_for_each(|it| connection.store.delete(&it.path));
    }
    Ok(match folder.lacking_from(log, &owners).is_empty() {
        true => Footprinted::Stored,
        false => Footprinted::Contradicted,
    })
}

fn folder(directory: &Directory, shard: ShardId) -> String {
    folder_of(directory.group, shard)
}

fn folder_of(group: u64, shard: ShardId) -> String {
    format!("group-{group:016x}/footprints/{shard}")
}

/// The latest position that any of a shard's footprints shows, for a restore.
pub fn last_position(
    store: &Store,
    group: (u64, &Roots),
    shard: ShardId,
) -> Result<Option<GroupTime>, Error> {
    let (folder, mut last) = (folder_of(group.0, shard), None);
    for name in store.names(&folder)?.into_iter().filter(|it| is_a_name(it)) {
        match Found::read(store, group, Default::default(), format!("{folder}/{name}")) {
            Err(Error::Missing(_)) => {}
            found => last = last.max(found?.footprint.map(|it| it.position)),
        }
    }
    Ok(last)
}

/// Whatever else is in the folder is not ours to read, or to delete.
fn is_a_name(name: &str) -> bool {
    u64::from_str_radix(name, 16).is_ok_and(|it| format!("{it:016x}") == name)
}

impl Folder {
    pub fn read(store: &Store, directory: &Directory, shard: ShardId) -> Result<Self, Error> {
        let folder = folder(directory, shard);
        let ours = (directory.group, &directory.roots());
        let read = || {
            let names = store.names(&folder)?.into_iter().filter(|it| is_a_name(it));
            let found = names
                .map(|name| Found::read(store, ours, directory.cure(), format!("{folder}/{name}")));
            found.collect::<Result<_, _>>().map(Self)
        };
        match read() {
            // Its writer has left a later one, which the listing may have missed.
            Err(Error::Missing(_)) => read(),
            found => found,
        }
    }

    pub fn has_any_of(&self, history: u64) -> bool {
        let mut footprints = self.0.iter().filter_map(|it| it.footprint);
        footprints.any(|it| it.history == history)
    }

    /// Another history's count only if that has taken the store from ours.
    pub fn lacking_from(&self, log: &LogOutline, owners: &Owners) -> Vec<Footprint> {
        let is_lacking =
            |it: &Footprint| !log.has(it) && owners.is_or_follows(it.history, log.end.history);
        let lacking = self.0.iter().filter_map(|found| {
            let footprint = found.footprint.filter(is_lacking)?;
            tracing::warn!(
                "{} shows an entry that this log lacks. Delete it only if these are the latest disks, and a thief or a \
                 copy of the group wrote it",
                found.path
            );
            Some(footprint)
        });
        lacking.collect()
    }
}

impl Found {
    fn read(
        store: &Store,
        ours: (u64, &Roots),
        cure: SeriesRank,
        path: String,
    ) -> Result<Self, Error> {
        let tagged = checksummed::decode::<(StoreTag, Vec<u8>)>(&store.read_whole(&path)?).ok();
        let (tag, bytes) =
            (tagged.filter(|(tag, bytes)| is_genuine(tag, ours, KIND, bytes))).unzip();
        let written = bytes.and_then(|it| postcard::from_bytes::<(String, Footprint)>(&it).ok());
        let key = tag.as_ref().map(|it| &it.certificate);
        Ok(Self {
            footprint: written.filter(|it| it.0 == path).map(|it| it.1),
            is_current: Trust::of(key, cure) == Trust::Current,
            root_number: key.map(|it| it.id().root_number()),
            path,
        })
    }

    /// Whether it can be deleted now that `ours`, of the end of `log`, is there.
    fn gives_way_to(&self, ours: &Self, log: &LogOutline) -> bool {
        match self.footprint {
            None => true,
            Some(it) if it.history != log.end.history => false,
            // Two servers that leave the same one must not delete each other's. And disks from before two
            // rollovers can check no tag of the present root.
            Some(it) if log.has(&it) => it != log.end && self.root_number == ours.root_number,
            Some(_) => !self.is_current,
        }
    }
}
