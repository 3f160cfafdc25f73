//! What a shard's folder of [tails](crate::tails) has, by its listings and by all that this server has sent or seen there.
//!
//! A store may leave a tail out of a listing, and a purge must delete it even so. And a folder that is crowded with
//! delete markers takes too long to list in each round. Those lie before the tails that are in use, so a round then lists
//! only from there on, and a sweep looks at the rest now and then.

use std::collections::{BTreeMap, BTreeSet};

use archive::{CROWDED_AFTER, Error};
use host::time::Instant;
use keys::GroupTime;
use server::{TailName, state::State, unarchived};
use wire::ShardId;

use super::Connection;
use crate::{
    lock,
    tails::{self, Files, PARTS_FILE, VOUCHER_FILE},
};

/// In one round or sweep, for tails that a listing no longer shows. Most have been deleted by another leader.
const MAX_LOOKS: usize = 256;
/// After a sweep has listed all of a crowded folder, it waits this many times as long as that took.
const REST_TIMES: u32 = 100;
/// From here on positions have thirteen digits, so names sort as they do.
const FIRST_SORTED: GroupTime = GroupTime(1_000_000_000_000);

/// Of one shard. It has no more than the folder had at its last listings.
#[derive(Default)]
pub(super) struct Known {
    kinds: BTreeMap<TailName, Vec<String>>,
    /// Set while the folder is crowded: when it is next to be listed whole.
    whole_listing_due: Option<Instant>,
}

pub(super) struct Listing {
    pub files: Vec<Files>,
    /// Those of them that the store has and does not list. A restore would miss them.
    pub hidden: BTreeSet<TailName>,
    /// The store was asked only for the names after this.
    pub start: String,
}

fn with<T>(connection: &Connection, shard: ShardId, work: impl FnOnce(&mut Known) -> T) -> T {
    work(lock(&connection.known_tails).entry(shard).or_default())
}

/// Call before its upload can arrive.
pub(super) fn note(connection: &Connection, shard: ShardId, name: TailName) {
    let kinds = [PARTS_FILE, VOUCHER_FILE].map(String::from).into();
    with(connection, shard, |it| it.kinds.insert(name, kinds));
}

pub(super) fn forget(connection: &Connection, shard: ShardId, name: TailName) {
    with(connection, shard, |it| it.kinds.remove(&name));
}

/// For a round of the leader whose log ends in `state`.
pub(super) fn list(
    connection: &Connection,
    (shard, state): (ShardId, &State),
) -> Result<Listing, Error> {
    let (mut earlier, is_crowded) = with(connection, shard, |it| {
        (it.kinds.clone(), it.whole_listing_due.is_some())
    });
    let folder = tails::folder(connection.group, shard);
    let in_use_from = unarchived(state).start;
    let in_use = earlier.keys().filter(|it| it.until > in_use_from);
    let from = in_use.map(|it| it.from).fold(in_use_from, Ord::min);
    let whole = match (from < FIRST_SORTED, is_crowded) {
        (true, _) => Some(connection.call(|store| store.names(&folder))?),
        (false, false) => connection.call(|store| store.names_unless_crowded(&folder))?,
        (false, true) => None,
    };
    let (names, from, start) = match whole {
        Some(names) => (names, GroupTime(0), String::new()),
        None => {
            let start = from.0.to_string();
            let listed = connection.call(|store| store.list_after(&folder, &start))?;
            with(connection, shard, |it| {
                it.whole_listing_due.get_or_insert_with(Instant::now);
            });
            (listed.into_iter().map(|it| it.name).collect(), from, start)
        }
    };
    let listed = tails::files_among(names).into_iter();
    let mut found = BTreeMap::from_iter(listed.map(|it| (it.name, it.kinds)));
    for (name, kinds) in earlier.extract_if(.., |name, _| name.from < from) {
        found.entry(name).or_insert(kinds);
    }
    let has_parts = |kinds: &Vec<String>| kinds.iter().any(|it| it == PARTS_FILE);
    earlier.retain(|name, _| !found.get(name).is_some_and(has_parts));
    let mut unseen = Vec::from_iter(earlier);
    unseen.sort_by_key(|(name, _)| !name.has_purged(&state.manifest));
    let mut hidden = BTreeSet::new();
    for (name, kinds) in unseen.into_iter().take(MAX_LOOKS) {
        if has_parts(&kinds) && is_there(connection, shard, name)? {
            let all = found.entry(name).or_default();
            *all = Vec::from_iter(BTreeSet::from_iter(all.drain(..).chain(kinds)));
            hidden.insert(name);
        } else {
            forget(connection, shard, name);
        }
    }
    with(connection, shard, |it| it.kinds.extend(found.clone()));
    let files = found.into_iter().map(|(name, kinds)| Files { name, kinds });
    Ok(Listing {
        files: files.collect(),
        hidden,
        start,
    })
}

fn is_there(connection: &Connection, shard: ShardId, name: TailName) -> Result<bool, Error> {
    let path = tails::path(connection.group, shard, name, PARTS_FILE);
    Ok(connection.call(|store| store.size(&path))?.is_some())
}

/// For a sweep. If the folder is crowded, rounds learn from this of the tails that they do not list.
pub(super) fn list_whole(connection: &Connection, shard: ShardId) -> Result<Vec<TailName>, Error> {
    let began = Instant::now();
    let listed = connection.call(|store| tails::files(store, connection.group, shard))?;
    let (took, names) = (began.elapsed(), listed.iter().map(|it| it.name).collect());
    with(connection, shard, |known| {
        if known.whole_listing_due.is_some() {
            let due = Instant::now() + took * REST_TIMES;
            known.whole_listing_due = (took >= CROWDED_AFTER).then_some(due);
            (known.kinds).extend(listed.into_iter().map(|it| (it.name, it.kinds)));
        }
    });
    Ok(names)
}

pub(super) fn list_whole_if_due(connection: &Connection, shard: ShardId) -> Result<(), Error> {
    match with(connection, shard, |it| it.whole_listing_due) {
        Some(due) if due <= Instant::now() => list_whole(connection, shard).map(drop),
        _ => Ok(()),
    }
}

/// Whether the store may still have any tail of that kind that this server knows of, whatever it lists.
pub(super) fn may_have_any(
    connection: &Connection,
    shard: ShardId,
    is_meant: impl Fn(&TailName) -> bool,
) -> Result<bool, Error> {
    let names = with(connection, shard, |it| {
        Vec::from_iter(it.kinds.keys().copied().filter(is_meant))
    });
    for (nth, name) in names.into_iter().enumerate() {
        if nth == MAX_LOOKS || is_there(connection, shard, name)? {
            return Ok(true);
        }
        forget(connection, shard, name);
    }
    Ok(false)
}
