//! The copies that `restore` has made of a running group's objects, as in a rehearsal.
//!
//! They belong to another group, which may be in use, so no purge deletes them. But none is finished while they
//! have the erased reports. Each copy is preceded by an empty object in the folder that it is made from:
//!
//! ```text
//! group-5f0c…/copies/12/9a41…-3    group 9a41… has shard 12's objects, from when the shard had three erasures
//! ```

use archive::{Error, Store};
use directory::{Manifest, Object};
use wire::ShardId;

fn notes(group: u64, shard: ShardId) -> String {
    format!("group-{group:016x}/copies/{shard}")
}

/// Call before the objects of `manifest` are copied.
pub fn note(
    store: &Store,
    (from, to): (u64, u64),
    shard: ShardId,
    manifest: &Manifest,
) -> Result<(), Error> {
    let erasures = manifest.erasures.count();
    store.put(&format!("{}/{to:016x}-{erasures}", notes(from, shard)), &[])
}

/// What an operator must do about copies before the shard's purge can be finished.
pub(super) fn obstacle(
    store: &Store,
    group: u64,
    shard: ShardId,
    manifest: &Manifest,
) -> Option<String> {
    if manifest.erasures.finished() == manifest.erasures.rewritten() {
        return None;
    }
    match find(store, group, shard, manifest) {
        Ok(copy) => copy.map(|copy| {
            format!(
                "erased reports are still in group-{copy:016x}/, a copy that `wrenfield restore` made in the same \
                 store; delete that folder if it was a rehearsal, and otherwise repeat the erasure in that group"
            )
        }),
        Err(error) => Some(format!("it cannot look for copies of erased reports: {error}")),
    }
}

fn find(
    store: &Store,
    group: u64,
    shard: ShardId,
    manifest: &Manifest,
) -> Result<Option<u64>, Error> {
    let parse = |name: &str| {
        let (copy, erasures) = name.split_once('-')?;
        Some((
            u64::from_str_radix(copy, 16).ok()?,
            erasures.parse::<u32>().ok()?,
        ))
    };
    let noted = store.list(&notes(group, shard))?;
    for (copy, erasures) in noted.iter().filter_map(|it| parse(&it.name)) {
        let listed = store.list(&Object::folder(copy, shard))?;
        let mut objects = listed.iter().filter_map(|it| Object::from_name(&it.name));
        let has_erased_reports = |mut object: Object| {
            // Any later erasures were that group's own, and not ours.
            object.id.segment.purged = object.id.segment.purged.min(erasures);
            manifest.has_purged(object)
        };
        if objects.any(has_erased_reports) {
            return Ok(Some(copy));
        }
    }
    Ok(None)
}
