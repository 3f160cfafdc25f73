//! Keeps a copy of the indexes of every archived part beside each replica, so that a search asks the store nothing.
//!
//! A vehicle's ten reports may lie in any ten of a year's 3,650 segments. With these copies, a lookup makes one
//! request for each row group that holds a report it wants.
//!
//! They are only a cache. They are never synced, a failure to write one harms nothing, and every byte is checked
//! as it is used, against the fingerprint in the manifest. A replica that lacks some, as a new one does, copies
//! them from its peers, and meanwhile passes its lookups to those. Only what no peer has is read from the store.

use std::{
    collections::{BTreeMap, BTreeSet},
    error::Error,
    path::PathBuf,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use bytes::Bytes;
use directory::{DiskLevel, Manifest, Object, ServerId};
use host::{fs, sync::Mutex, thread, time::Instant};
use segments::{Folder, Part, Source};

use super::{connect, object::Remote};
use crate::{
    copy::{Reply, Request},
    disk::replica::Replica,
    lock,
    shared::Shared,
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Between passes over a shard whose list of objects has not changed.
const PASS_INTERVAL: Duration = Duration::from_secs(60);
/// At 30 ms a request and two requests a part, these fetch a year of one shard in a minute and a half.
const FETCHES_AT_ONCE: usize = 8;
/// A pass ends after this many, so that a store that refuses old objects is not asked for all of them.
const MAX_FAILURES: usize = 16;

fn copies_in(folder: &Folder) -> PathBuf {
    folder.path().join("indexes")
}

fn path_of(folder: &Folder, object: Object) -> PathBuf {
    // Every upload of a part has the same indexes.
    copies_in(folder)
        .join(
            Object {
                upload: 0,
                ..object
            }
            .to_string(),
        )
        .with_extension("index")
}

/// The part in `source`, with its indexes read from here. A power cut may have torn any number of copies, so
/// one that will not open is passed over at once, and does not cost the lookup one of its tries.
pub fn open<'a>(folder: &Folder, object: Object, source: Source<'a>) -> Option<Part<'a>> {
    let copy = segments::source_at(&path_of(folder, object), object.id).ok()?;
    Part::open_with_indexes(source, copy, folder.shard(), object)
        .inspect_err(|_| discard(folder, object))
        .ok()
}

/// For a peer, which checks it.
pub fn read(folder: &Folder, object: Object) -> Option<Bytes> {
    fs::read(path_of(folder, object)).ok().map(Bytes::from)
}

/// For a copy that has failed its checks. The next pass fetches it again.
pub fn discard(folder: &Folder, object: Object) {
    let _ = fs::remove_file(path_of(folder, object));
}

pub fn keep_fetching(shared: &Shared) {
    let mut last_passes = BTreeMap::new();
    while shared.rest(None, POLL_INTERVAL) {
        last_passes.retain(|log, _| shared.replica(*log).is_some());
        for replica in shared.replicas() {
            let (Some(_held), Some(folder)) = (replica.hold(), &replica.folder) else {
                continue;
            };
            let Some(manifest) = shared.manifest(folder.shard()) else {
                continue;
            };
            let ends = [manifest.archived().first(), manifest.archived().last()];
            let ends = (
                ends.map(|end| end.map(|it| it.id)),
                manifest.erasures.rewritten(),
            );
            let is_fresh =
                |(as_of, at): &(_, Instant)| *as_of == ends && at.elapsed() < PASS_INTERVAL;
            if !last_passes.get(&replica.log).is_some_and(is_fresh)
                && pass(shared, &replica, folder, &manifest).is_some()
            {
                last_passes.insert(replica.log, (ends, Instant::now()));
            }
        }
    }
}

/// Deletes the copies that are not wanted, and fetches those that are missing, newest first. `None` if the
/// store cannot be tried just now.
fn pass(shared: &Shared, replica: &Replica, folder: &Folder, manifest: &Manifest) -> Option<()> {
    let is_short_of_room = shared
        .data_dir
        .space()
        .is_ok_and(|space| space.level() > DiskLevel::Ample);
    let mut unwanted = BTreeSet::from_iter(fs::read_dir(copies_in(folder)).unwrap_or_default());
    let wanted = manifest.objects().filter(|_| !is_short_of_room);
    let missing =
        Vec::from_iter(wanted.filter(|(object, _)| !unwanted.remove(&path_of(folder, *object))));
    unwanted.iter().for_each(|path| drop(fs::remove_file(path)));
    if missing.is_empty() {
        return Some(());
    }
    let connection = connect(shared, None)
        .ok()
        .filter(|it| lock(&it.failure).is_none())?;
    let (taken, failures) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let peers = Mutex::new(shared.peers_of(replica.log));
    thread::map_in_parallel([(); FETCHES_AT_ONCE], |()| {
        while !shared.is_stopped()
            && !replica.is_retired()
            && failures.load(Ordering::Relaxed) < MAX_FAILURES
            && let Some(&(object, bytes)) = missing
                .iter()
                .nth_back(taken.fetch_add(1, Ordering::Relaxed))
        {
            let path = object.path(connection.group, folder.shard());
            if let Err(error) = fetch(
                shared,
                folder,
                &peers,
                Remote {
                    connection: &connection,
                    object,
                    path,
                    bytes,
                },
            ) {
                tracing::debug!(
                    "shard {}: cannot copy the indexes of {object}: {error}",
                    folder.shard()
                );
                failures.fetch_add(1, Ordering::Relaxed);
            }
        }
    });
    Some(())
}

fn fetch(
    shared: &Shared,
    folder: &Folder,
    peers: &Mutex<Vec<ServerId>>,
    remote: Remote<'_>,
) -> Result<(), Box<dyn Error>> {
    let object = remote.object;
    let copy = match from_a_peer(shared, folder, peers, &remote) {
        Some(copy) => copy,
        None => Part::open(Box::new(remote), folder.shard(), object.id)?
            .copy_indexes()?
            .into(),
    };
    keep(shared, folder, object, &copy)
}

/// From the part itself, while it is still on this disk. So the server that lookups of it go to has the copy from
/// the moment that it is archived, and its peers need not ask the store.
pub fn copy_from_disk(
    shared: &Shared,
    folder: &Folder,
    object: Object,
) -> Result<(), Box<dyn Error>> {
    let part = Part::open(folder.source(object.id)?, folder.shard(), object.id)?;
    if part.description().fingerprint != object.fingerprint {
        return Err(segments::Error::Unavailable(object.id).into());
    }
    keep(shared, folder, object, &part.copy_indexes()?)
}

fn keep(
    shared: &Shared,
    folder: &Folder,
    object: Object,
    copy: &[u8],
) -> Result<(), Box<dyn Error>> {
    if !shared.data_dir.has_room_for(copy.len() as u64) {
        return Err(segments::Error::NoRoom(copy.len() as u64).into());
    }
    let path = path_of(folder, object);
    let temporary = path.with_extension("tmp");
    fs::create_dir_all(copies_in(folder))?;
    fs::write(&temporary, copy)?;
    Ok(fs::rename(temporary, path)?)
}

/// A peer that does not answer is taken out of `peers`, so that it costs a pass one timeout.
fn from_a_peer(
    shared: &Shared,
    folder: &Folder,
    peers: &Mutex<Vec<ServerId>>,
    remote: &Remote<'_>,
) -> Option<Bytes> {
    let (shard, object, untried) = (folder.shard(), remote.object, lock(peers).clone());
    untried.into_iter().find_map(|peer| {
        let reply = shared.peers.ask(peer, &Request::Indexes { shard, object });
        let reply = reply.inspect_err(|_| lock(peers).retain(|it| *it != peer));
        let Ok(Reply::Indexes(copy)) = reply else {
            return None;
        };
        shared.copy_limits.incoming.spend(copy.len() as u64);
        Part::open_with_indexes(
            Box::new(remote.clone()),
            Box::new(copy.clone()),
            shard,
            object,
        )
        .ok()?;
        Some(copy)
    })
}
