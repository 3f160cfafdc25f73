//! Deletes the earlier versions of objects that a purge has replaced, which a bucket with versioning would keep.

use archive::{Error, Store};
use directory::{Manifest, Object};
use server::Sweep;
use wire::ShardId;

use super::{Connection, connect, strays};
use crate::shared::Shared;

/// Call only once the shard's present objects are sound and clean, since an earlier version may be what mends one.
/// Without `may_delete`, it only looks. Returns why one may still have erased reports.
pub(super) fn purge(
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    may_delete: bool,
) -> Result<Option<String>, Error> {
    let lost_shards = strays::lost_shards(shared, connection, sweep.shard)?;
    for shard in lost_shards.into_iter().chain([sweep.shard]) {
        let folder = Object::folder(connection.group, shard);
        let is_doomed =
            |object| shard != sweep.shard || !is_known_to_be_clean(&sweep.manifest, object);
        let doomed = || {
            let mut versions = connection.store.earlier_versions(&folder)?;
            versions.retain(|it| Object::from_name(&it.name).is_some_and(is_doomed));
            Ok::<_, Error>(versions)
        };
        let left = doomed().and_then(|versions| {
            if versions.is_empty() || !may_delete {
                return Ok(versions);
            }
            for version in &versions {
                // The archive may have been paused since, to be copied.
                connect(shared, Some(sweep.epoch))?
                    .store
                    .delete_version(version)?;
            }
            doomed()
        });
        let why = match left.as_deref() {
            Ok([]) => continue,
            Ok([first, ..]) => format!("one of {} is still there", first.name),
            Err(error) => error.to_string(),
        };
        return Ok(Some(format!(
            "earlier versions of the objects in {folder}/ may have erased reports: {why}. Give the servers' keys \
             s3:ListBucketVersions and s3:DeleteObjectVersion, or only the first, and delete those versions yourself"
        )));
    }
    Ok(None)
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
