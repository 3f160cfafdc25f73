//! Deletes the earlier versions of objects that a purge has replaced, which a bucket with versioning would keep.
//!
//! Those versions are also what undoes a thief's deletions, so a server's key should not be able to. The purge then waits
//! for the bucket's lifecycle rule, or for `erase --now`, which has the operator's key.

use archive::{Error, Store};
use directory::{Manifest, Object};
use server::Sweep;
use wire::ShardId;

use super::{Connection, connect, earlier_backups, names::lost_shards};
use crate::{backups, shared::Shared, tails};

/// What stands between a purge and its end.
pub(super) enum Left {
    Nothing,
    /// Versions of the objects at these paths, which are for someone else to delete.
    Awaited(Vec<String>),
    Obstacle(String),
}

/// Call only once the shard's present objects are sound and clean, since an earlier version may be what mends one.
/// Without `may_delete`, it only looks.
pub(super) fn purge(
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    may_delete: bool,
) -> Result<Left, Error> {
    let lost_shards = lost_shards(shared, connection, sweep.shard)?;
    let doomed_backups = earlier_backups::doomed(shared, sweep);
    let of_backups =
        (doomed_backups.iter()).map(|_| (backups::folder(connection.group, sweep.shard), None));
    let shards = lost_shards.into_iter().chain([sweep.shard]);
    let folders =
        |it| [Object::folder, tails::folder].map(|of| (of(connection.group, it), Some(it)));
    let of_objects = shards.flat_map(folders);
    for (folder, objects_of) in of_objects.chain(of_backups) {
        let is_doomed = |name: &str| match objects_of {
            Some(shard) if let Some(tail) = tails::name_of(name) => {
                shard != sweep.shard || tail.has_purged(&sweep.manifest)
            }
            Some(shard) => Object::from_name(name).is_some_and(|it| {
                shard != sweep.shard || !is_known_to_be_clean(&sweep.manifest, it)
            }),
            None => doomed_backups
                .as_ref()
                .is_some_and(|is_doomed| is_doomed(name)),
        };
        let doomed = || {
            let mut versions = connection.store.earlier_versions(&folder)?;
            versions.retain(|it| is_doomed(&it.name));
            Ok::<_, Error>(versions)
        };
        let left = doomed().and_then(|mut versions| {
            if may_delete && !versions.is_empty() {
                for version in &versions {
                    // The archive may have been paused since, to be copied.
                    match connect(shared, Some(sweep.epoch))?
                        .store
                        .delete_version(version)
                    {
                        Err(Error::Denied(_)) => {
                            let paths = versions.iter().map(|it| format!("{folder}/{}", it.name));
                            return Ok(Left::Awaited(paths.collect()));
                        }
                        deleted => deleted?,
                    }
                }
                versions = doomed()?;
            }
            let still_there = versions
                .first()
                .map(|it| format!("one of {} is still there", it.name));
            Ok(still_there.map_or(Left::Nothing, Left::Obstacle))
        });
        let why = match left {
            Ok(Left::Nothing) => continue,
            Ok(Left::Obstacle(why)) => why,
            Ok(awaited) => return Ok(awaited),
            Err(error) => format!("{error}. The servers' keys need s3:ListBucketVersions"),
        };
        return Ok(Left::Obstacle(format!(
            "earlier versions of the objects in {folder}/ may have erased reports: {why}"
        )));
    }
    Ok(Left::Nothing)
}

/// The shard's objects of which the store has any version.
pub(super) fn objects_ever_in(
    store: &Store,
    group: u64,
    shard: ShardId,
) -> Result<Vec<Object>, Error> {
    let folder = Object::folder(group, shard);
    let present = store.list(&folder)?.into_iter().map(|it| it.name);
    let earlier = store
        .earlier_versions(&folder)?
        .into_iter()
        .map(|it| it.name);
    Ok(present
        .chain(earlier)
        .filter_map(|it| Object::from_name(&it))
        .collect())
}

/// A name says which of our erasures an object lacks only if no other history could have written it.
fn is_known_to_be_clean(manifest: &Manifest, object: Object) -> bool {
    let is_before_a_cut = (manifest.cuts.iter()).any(|it| object.id.segment.last < it.flush);
    manifest.checksum_of(object).is_some()
        || manifest.is_own(object) && !is_before_a_cut && !manifest.has_purged(object)
}
