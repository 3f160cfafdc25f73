//! Purges an archived part by a [splice](segments::Splice), so that only the row groups which change leave the store.
//!
//! The server that reads the new object back checks what was sent against its checksums, as it would any upload. For
//! each range that was copied, it has the store hash both the original's bytes and the new object's, and compares those.
//! A store hashes a range when it copies it, so that takes an upload which is never finished. Where the store has not
//! [shown](RangeCopies) that it does, or the hashes differ, the range is read.
//!
//! If a splice fails for any reason, the part is [written again](super::purge) in full.

use std::{ops::Range, time::Duration};

use archive::{Error, RangeCopies, Upload};
use directory::{GroupVersion, Manifest, Object, PieceId};
use host::time::Instant;
use segments::{Folder, Part, Splice};
use server::{Transfer, Transferred};
use wire::ShardId;

use super::{
    Connection, checksums, fence, indexes,
    names::draw_upload,
    object::{READ_BYTES, Remote},
    upload::{Content, Failed, RECEIPT_SUFFIX, upload},
};
use crate::{lock, shared::Shared};

const RETRY_AFTER: Duration = Duration::from_secs(600);

/// `None` if the part is not to be spliced.
pub(super) fn purge(
    shared: &Shared,
    connection: &Connection,
    folder: &Folder,
    transfer: Transfer,
    id: PieceId,
) -> Result<Option<Transferred>, Failed> {
    let Transfer { shard, object, .. } = transfer;
    let may_splice = (shared.directory()).is_some_and(|it| it.group_version() >= GroupVersion::V4);
    // After one that was not read back intact, the store's copies are not trusted with this part again.
    if !may_splice || transfer.abandoned.is_some() || !id.segment.is_purge_of(object.id.segment) {
        return Ok(None);
    }
    let (Some(manifest), min_bytes) = (shared.manifest(shard), min_bytes(shared, connection)?)
    else {
        return Ok(None);
    };
    let original = listed(connection, (shard, &manifest), object.id);
    let original = original.filter(|it| it.object == object && it.bytes >= 2 * min_bytes);
    let Some((original, erased)) = original.zip(manifest.erasures.bounds_for(id.segment)) else {
        return Ok(None);
    };
    if range_copies(shared, connection, transfer) == RangeCopies::Not {
        return Ok(None);
    }
    let mut pace = |bytes| {
        spend(shared, bytes);
        (!shared.is_stopped())
            .then_some(())
            .ok_or(segments::Error::Stopped)
    };
    let splice = open(Some(folder), shard, &original)?.splice(id, &erased, min_bytes, &mut pace)?;
    let Some(Splice {
        head,
        copied,
        tail,
        description,
    }) = splice
    else {
        return Ok(None);
    };
    let content = Content {
        id,
        description,
        lacks: Vec::new(),
        has_copies: true,
    };
    let uploaded = upload(shared, connection, transfer, content, |upload| {
        let send = |upload: &mut Upload<'_>, bytes: &[u8]| {
            bytes.chunks(READ_BYTES as usize).try_for_each(|bytes| {
                pace(bytes.len() as u64)?;
                shared.copy_limits.count(bytes.len());
                Ok::<_, Failed>(upload.write(bytes)?)
            })
        };
        send(upload, &head)?;
        for range in copied {
            upload.copy(&original.path, range)?;
        }
        send(upload, &tail)?;
        let digest = checksums::digest_of_splice(&head);
        Ok((description.fingerprint, digest))
    })?;
    Ok(Some(uploaded))
}

/// A store that has failed is tried again now and then, since that may have been an outage.
fn range_copies(shared: &Shared, connection: &Connection, transfer: Transfer) -> RangeCopies {
    match *lock(&connection.range_copies) {
        Some((known, at)) if known != RangeCopies::Not || at.elapsed() < RETRY_AFTER => {
            return known;
        }
        _ => {}
    }
    // A sweep deletes any receipt that has been left behind.
    let folder = Object::folder(connection.group, transfer.shard);
    let names = ["a", "b"].map(|it| format!("{folder}/{:016x}{it}{RECEIPT_SUFFIX}", transfer.id));
    let bytes = shared.data_dir.tuning().min_copy_bytes;
    let found = (connection.store.try_range_copies(&names, bytes)).unwrap_or_else(|error| {
        tracing::info!("purges write whole objects again, since the store does not copy: {error}");
        RangeCopies::Not
    });
    *lock(&connection.range_copies) = Some((found, Instant::now()));
    found
}

/// Like [`checksums::of_object`] for an object that has just been uploaded, but it reads only what it must.
pub(super) fn read_back(
    shared: &Shared,
    connection: &Connection,
    transfer: Transfer,
) -> Result<u64, Error> {
    let (store, path) = (
        &connection.store,
        transfer.object.path(connection.group, transfer.shard),
    );
    if let Some(header) = checksums::spliced_header(store, &path)? {
        let equal = compare_in_the_store(shared, connection, transfer, &header);
        let equal = equal.unwrap_or_else(|error| {
            tracing::debug!("{path} cannot be compared with its original, and so is read: {error}");
            Vec::new()
        });
        if let Some(fingerprint) =
            checksums::verify(store, &path, &header, &equal, |it| spend(shared, it))?
        {
            return Ok(fingerprint);
        }
    }
    store.checksum(&path, |bytes| shared.archive.throttle.spend(bytes))
}

/// The ranges of a spliced object to which the store gives the same hashes as to those of the listed original.
fn compare_in_the_store(
    shared: &Shared,
    connection: &Connection,
    transfer: Transfer,
    header: &[u8],
) -> Result<Vec<Range<u64>>, Failed> {
    let (Transfer { shard, object, .. }, mut equal) = (transfer, Vec::new());
    if range_copies(shared, connection, transfer) != RangeCopies::Hashed {
        return Ok(equal);
    }
    let unavailable = || segments::Error::Unavailable(object.id);
    let manifest = shared.manifest(shard).ok_or_else(unavailable)?;
    let original = listed(connection, (shard, &manifest), object.id).ok_or_else(unavailable)?;
    let (.., description) = segments::spliced_in(header).ok_or_else(unavailable)?;
    let spliced = Remote {
        connection,
        object,
        path: object.path(connection.group, shard),
        bytes: description.bytes,
    };
    let shared_ranges = open(None, shard, &spliced)?.shared_with(&open(None, shard, &original)?)?;

    // It holds reports, so a later purge must be able to abort it.
    let scratch = Object {
        upload: draw_upload(transfer.id),
        ..object
    };
    let scratch = (connection.store).upload(&scratch.path(connection.group, shard));
    let cleared_by = || shared.manifest(shard).filter(|it| !it.has_purged(object));
    let sender = (shard, transfer.epoch);
    let mut scratch = fence::begin(
        shared,
        connection,
        sender,
        scratch.with_copies(),
        cleared_by,
    )?;
    for [here, there] in shared_ranges {
        // A short one is cheaper to read.
        if here.end - here.start < min_bytes(shared, connection)? / 4 {
            continue;
        }
        if scratch.copy(&spliced.path, here.clone())? != scratch.copy(&original.path, there)? {
            break;
        }
        equal.push(here);
    }
    Ok(equal)
}

fn spend(shared: &Shared, bytes: u64) {
    shared.archive.splice_throttle.spend(bytes);
    shared.archive.throttle.spend(bytes);
}

/// A folder could copy any range, but a short one is not worth its sync.
fn min_bytes(shared: &Shared, connection: &Connection) -> Result<u64, Error> {
    let bytes = shared.data_dir.tuning().min_copy_bytes;
    Ok(match connection.store.is_a_bucket()? {
        true => bytes,
        false => bytes / 5,
    })
}

/// The object that the manifest lists for the same part of the same flushes.
fn listed<'a>(
    connection: &'a Connection,
    (shard, manifest): (ShardId, &Manifest),
    id: PieceId,
) -> Option<Remote<'a>> {
    let segment = manifest.segment_of(id.segment.last)?;
    let (object, bytes) = segment.archived.and(segment.object(id.piece))?;
    Some(Remote {
        connection,
        object,
        path: object.path(connection.group, shard),
        bytes,
    })
}

/// With the copy of its indexes that is in `folder`, if there is one.
fn open<'a>(
    folder: Option<&Folder>,
    shard: ShardId,
    remote: &Remote<'a>,
) -> Result<Part<'a>, segments::Error> {
    let (object, source) = (remote.object, || Box::new(remote.clone()));
    if let Some(part) = folder.and_then(|it| indexes::open(it, object, source())) {
        return Ok(part);
    }
    let part = Part::open(source(), shard, object.id)?;
    match part.description().fingerprint == object.fingerprint {
        true => Ok(part),
        false => Err(segments::Error::Unavailable(object.id)),
    }
}
