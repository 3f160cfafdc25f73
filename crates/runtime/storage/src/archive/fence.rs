//! Keeps an upload that began before a purge from arriving after it, however late it is.
//!
//! No request can be called back, but a multipart upload that has been aborted can never be completed. So every part is
//! sent as one, and the two sides take their steps in opposite orders:
//!
//! | | First | Then | And only then |
//! |---|---|---|---|
//! | A sender | Begins its upload where a sweep can find it | Reads the *fence* | Sends reports, if it knows of that purge |
//! | A purge's sweep | Raises the fence | Aborts the uploads that it finds | Lists the objects |
//!
//! ```text
//! group-5f0c…/fences/12/0-3         shard 12 has been through no unsafe recovery, and is purged of three erasures
//! group-5f0c…/fences/12/0-3.closed  and the uploads that began without knowing that have been aborted
//! ```

use std::sync::Arc;

use archive::{Error, Store, Upload};
use directory::{Manifest, Object};
use server::Sweep;
use wire::ShardId;

use super::{
    Connection, connect,
    names::{folder_of_this_history, lost_shards},
};
use crate::shared::Shared;

/// Such a receipt holds the id under which S3 keeps the parts of an upload that is unfinished.
pub(crate) const PARTS_SUFFIX: &str = ".parts.receipt";
const CLOSED: &str = ".closed";

/// Within one history it never falls, though an unsafe recovery may forget erasures.
type Height = (u8, u32);

fn height_of(manifest: &Manifest) -> Height {
    let last = manifest.cuts.last().filter(|it| !it.is_inherited);
    let recovery = last.map_or(0, |it| it.recovery);
    (recovery, manifest.erasures.rewritten())
}

/// The height in a fence's name, and whether it is closed.
fn parse(name: &str) -> Option<(Height, bool)> {
    let closed = name.strip_suffix(CLOSED);
    let (recovery, erasures) = closed.unwrap_or(name).split_once('-')?;
    let height = (recovery.parse().ok()?, erasures.parse().ok()?);
    Some((height, closed.is_some()))
}

/// The object whose multipart upload left the receipt `name`.
pub(super) fn begun_by(name: &str) -> Option<Object> {
    Object::from_name(name.strip_suffix(PARTS_SUFFIX)?)
}

/// Begins `upload` on behalf of `shard`. `cleared_by` gives a manifest by which it has no purged report.
pub(super) fn begin<'a>(
    shared: &Shared,
    connection: &Connection,
    (shard, epoch): (ShardId, u64),
    upload: Upload<'a>,
    cleared_by: impl FnOnce() -> Option<Arc<Manifest>>,
) -> Result<Upload<'a>, Error> {
    // A refused write is not noted as the store's failure, since reads may well still work.
    let note = format!("{}{PARTS_SUFFIX}", upload.name());
    let upload = upload.abortable(note)?;
    // A later history has fences of its own.
    connect(shared, Some(epoch))?;
    let folder = folder_of_this_history(shared, connection, "fences", shard);
    let listed = connection.call(|store| store.list(&folder))?;
    let fence = listed.iter().filter_map(|it| parse(&it.name)).max();
    match cleared_by() {
        Some(it) if fence.is_none_or(|(height, _)| height <= height_of(&it)) => Ok(upload),
        Some(_) => Err(Error::Invalid(format!(
            "it has yet to hear of a purge that {folder} records; if this lasts, delete that folder"
        ))),
        None => Err(Error::Invalid("a purge has overtaken the upload".into())),
    }
}

/// Whether no upload of the reports that the sweep's manifest has purged can arrive from now on. If that is not yet
/// so, and `may_raise` agrees, it sees to it.
pub(super) fn close(
    shared: &Shared,
    connection: &Connection,
    sweep: &Sweep,
    may_raise: impl FnOnce() -> bool,
) -> Result<bool, Error> {
    let (manifest, Connection { store, group, .. }) = (&sweep.manifest, connection);
    let folder = folder_of_this_history(shared, connection, "fences", sweep.shard);
    let listed = connection.call(|store| store.list(&folder))?;
    let fences = || (listed.iter()).filter_map(|it| Some((parse(&it.name)?, &it.name)));
    let height @ (recovery, erasures) = height_of(manifest);
    if fences().any(|((it, is_closed), _)| is_closed && it >= height) {
        return Ok(true);
    } else if !may_raise() {
        return Ok(false);
    }
    let name = format!("{folder}/{recovery}-{erasures}");
    store.put(&name, &[])?;
    // Only our own history's names say which erasures an object lacks.
    let is_suspect =
        |it| !manifest.cuts.is_empty() || manifest.has_purged(it) || manifest.is_stray(it);
    let lost_shards = lost_shards(shared, connection, sweep.shard)?;
    for shard in lost_shards.into_iter().chain([sweep.shard]) {
        connection.call(|store| abort(store, &Object::folder(*group, shard), is_suspect))?;
    }
    store.put(&format!("{name}{CLOSED}"), &[])?;
    for (_, earlier) in fences().filter(|((it, _), _)| *it < height) {
        // If this fails, the next purge does it.
        let _ = store.delete(&format!("{folder}/{earlier}"));
    }
    Ok(true)
}

/// Destroys the unfinished uploads in a shard's `folder`.
pub(crate) fn abort(
    store: &Store,
    folder: &str,
    is_suspect: impl Fn(Object) -> bool,
) -> Result<(), Error> {
    for found in store.list(folder)? {
        if let Some(object) = begun_by(&found.name).filter(|it| is_suspect(*it)) {
            let note = format!("{folder}/{}", found.name);
            store.abort_noted_upload(&format!("{folder}/{object}"), &note)?;
            store.delete(&note)?;
        }
    }
    store.delete_unfinished_uploads(folder, |name, _| {
        Object::from_name(name).is_some_and(&is_suspect)
    })
}
