//! The copies that `restore` has made of a group's objects, and the originals that it made them from.
//!
//! To either group, the other's may be in use, as in a rehearsal, so no purge deletes them. But none is finished while
//! they have the erased reports. Each copy is preceded by an empty object in each group's folder:
//!
//! ```text
//! group-5f0c…/copies/12/9a41…-3             group 9a41… has shard 12's objects, from when the shard had three erasures
//! group-9a41…/copies/12/5f0c…-3.original    and group 5f0c… is where they came from
//! ```
//!
//! The new group also inherits the old one's notes, since the folders that they name may outlast the old one's.

use archive::{Error, Store};
use directory::{Manifest, Object};
use wire::ShardId;

const ORIGINAL: &str = ".original";
/// Ends the name of a note that belongs in the original's folder, had it one in this store. It may come here later.
const UNDELIVERED: &str = ".undelivered";

fn notes(group: u64, shard: ShardId) -> String {
    format!("group-{group:016x}/copies/{shard}")
}

/// The other group in a note's name, how many erasures the two share, and whether it is an original.
fn parse(name: &str) -> Option<(u64, u32, bool)> {
    let original = name.strip_suffix(ORIGINAL);
    let (other, erasures) = original.unwrap_or(name).split_once('-')?;
    let other = u64::from_str_radix(other, 16).ok()?;
    Some((other, erasures.parse().ok()?, original.is_some()))
}

/// Call before the objects of `manifest` are copied.
pub fn note(
    store: &Store,
    (from, to): (u64, u64),
    shard: ShardId,
    manifest: &Manifest,
) -> Result<(), Error> {
    let erasures = manifest.erasures.count();
    let back = format!("{}/{from:016x}-{erasures}{ORIGINAL}", notes(to, shard));
    store.put(&back, &[])?;
    let noted = store.list(&notes(from, shard))?;
    for (other, shared, is_original) in noted.iter().filter_map(|it| parse(&it.name)) {
        let (shared, kind) = (
            shared.min(erasures),
            if is_original { ORIGINAL } else { "" },
        );
        if other != to {
            store.put(
                &format!("{}/{other:016x}-{shared}{kind}", notes(to, shard)),
                &[],
            )?;
        }
    }
    store.put(&format!("{}/{to:016x}-{erasures}", notes(from, shard)), &[])
}

/// Likewise, in a store that `from` has never used. It has no folder there, so the other copies' own notes must tell.
pub fn note_in_a_new_store(
    store: &Store,
    (from, to): (u64, u64),
    shard: ShardId,
    manifest: &Manifest,
) -> Result<(), Error> {
    let (ours, erasures) = (notes(to, shard), manifest.erasures.count());
    store.put(&format!("{ours}/{from:016x}-{erasures}{ORIGINAL}"), &[])?;
    store.put(&format!("{ours}/{from:016x}-{erasures}{UNDELIVERED}"), &[])?;
    for other in crate::backups::groups(store)?
        .into_iter()
        .filter(|it| *it != to)
    {
        let noted = store.list(&notes(other, shard))?;
        let mut noted = noted.iter().filter_map(|it| parse(&it.name));
        if let Some((_, shared, _)) = noted.find(|(original, ..)| *original == from) {
            let shared = shared.min(erasures);
            store.put(&format!("{ours}/{other:016x}-{shared}"), &[])?;
            store.put(&format!("{}/{to:016x}-{shared}", notes(other, shard)), &[])?;
        }
    }
    Ok(())
}

/// Whether any of the shard's objects may have been copied to the group `to`.
pub fn have_begun(store: &Store, to: u64, shard: ShardId) -> Result<bool, Error> {
    let noted = store.list(&notes(to, shard))?;
    Ok(noted.iter().any(|it| parse(&it.name).is_some()))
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
        Ok(found) => found.map(|(other, is_original)| {
            let what = match is_original {
                true => format!(
                    "{}; delete that folder if that group has stopped for good",
                    types::ArchiveProgress::AWAITS_THE_ORIGINAL
                ),
                false => "a copy that `wrenfield restore` made in the same store; delete that folder if it was a rehearsal".into(),
            };
            format!(
                "erased reports are still in group-{other:016x}/, {what}, and any earlier versions of its objects too. \
                 Otherwise repeat the erasure in that group with \
                 --now, and with an --until date if later reports are to stay. Then delete {}/{other:016x}-*, after which no purge here waits for that group",
                notes(group, shard)
            )
        }),
        Err(error) => Some(format!("it cannot look for copies of erased reports: {error}")),
    }
}

/// Moves into the group's folder the notes of copies that were made before it came to this store.
fn deliver_notes(store: &Store, group: u64, shard: ShardId) -> Result<(), Error> {
    let others = match crate::backups::groups(store) {
        // A key that is limited to the group's own folder must not keep every purge waiting.
        Err(Error::Denied(_)) => return Ok(()),
        listed => listed?,
    };
    for other in others.into_iter().filter(|it| *it != group) {
        let folder = notes(other, shard);
        let noted = match store.list(&folder) {
            // Groups may share a store and not their keys.
            Err(Error::Denied(_)) => continue,
            listed => listed?,
        };
        for note in noted {
            let parsed = note.name.strip_suffix(UNDELIVERED).and_then(parse);
            if let Some((_, erasures, _)) = parsed.filter(|it| it.0 == group) {
                store.put(
                    &format!("{}/{other:016x}-{erasures}", notes(group, shard)),
                    &[],
                )?;
                store.delete(&format!("{folder}/{}", note.name))?;
            }
        }
    }
    Ok(())
}

/// A group whose folder has erased reports, and whether ours was restored from it.
fn find(
    store: &Store,
    group: u64,
    shard: ShardId,
    manifest: &Manifest,
) -> Result<Option<(u64, bool)>, Error> {
    deliver_notes(store, group, shard)?;
    let noted = store.list(&notes(group, shard))?;
    for (copy, erasures, is_original) in noted.iter().filter_map(|it| parse(&it.name)) {
        let mut objects = super::earlier_versions::objects_ever_in(store, copy, shard)?.into_iter();
        let has_erased_reports = |mut object: Object| {
            // Any later erasures were that group's own, and not ours.
            object.id.segment.purged = object.id.segment.purged.min(erasures);
            manifest.has_purged(object)
        };
        let has_erased_mail = (manifest
            .erasures
            .last_of_mail(manifest.erasures.rewritten()))
        .is_some()
            && crate::backups::latest_of(store, copy, shard)?.is_some();
        if has_erased_mail
            || objects.any(has_erased_reports)
            || (crate::tails::ever_in(store, copy, shard)?.iter())
                .any(|it| it.erasures.min(erasures) < manifest.erasures.rewritten())
        {
            return Ok(Some((copy, is_original)));
        }
    }
    Ok(None)
}
