//! Uploads a part, or a purged copy of an archived one, or reads back one that another server has uploaded.

use std::{collections::BTreeMap, sync::Arc};

use directory::{LogId, Object, PieceId, SegmentId};
use segments::{CheckedPiece, Folder, ReadAhead, ReadAt, Source};
use server::{Done, Transfer, TransferStep, Transferred};
use xxhash_rust::xxh3::Xxh3;

use super::{Connection, Work, connect, indexes, purge, spawn};
use crate::{lock, pieces::sources::Sources, shared::Shared};

pub(super) const RECEIPT_SUFFIX: &str = ".receipt";
const READ_BYTES: u64 = 1 << 20;

/// The last transfer of each part of each shard. Its leader repeats the request until it hears the outcome.
pub type Recent = BTreeMap<Work, (u64, Transferred)>;

pub fn transfer(shared: &Arc<Shared>, transfer: Transfer) {
    let Transfer {
        id, shard, object, ..
    } = transfer;
    let key = match transfer.step {
        TransferStep::Purge { .. } => Work::Purge(shard, object.id.piece),
        _ => Work::Transfer(shard, object.id.piece),
    };
    spawn(shared, key, move |shared| {
        let recent = &shared.archive.transfers;
        let known = lock(recent)
            .get(&key)
            .filter(|(done, _)| *done == id)
            .map(|(_, outcome)| outcome.clone());
        let outcome = known
            .unwrap_or_else(|| carry_out(shared, transfer).unwrap_or_else(Transferred::Failed));
        lock(recent).insert(key, (id, outcome.clone()));
        shared.done(Done::Transferred { shard, id, outcome });
    });
}

fn carry_out(shared: &Shared, transfer: Transfer) -> Result<Transferred, String> {
    let Transfer {
        id,
        shard,
        object,
        epoch,
        step,
    } = transfer;
    let connection = connect(shared, Some(epoch)).map_err(|error| error.to_string())?;
    let path = object.path(connection.group, shard);
    let replace = match step {
        TransferStep::Upload { replace } => replace,
        TransferStep::ReadBack { upload } => {
            return read_back(shared, &connection, &path, &receipt(&path, upload))
                .map_err(|error| error.to_string());
        }
        TransferStep::Purge { erasures } => {
            return upload_purged(shared, &connection, transfer, erasures)
                .map_err(|error| error.to_string());
        }
    };
    let replica = shared.replica(LogId::Shard(shard));
    let folder = replica
        .as_ref()
        .and_then(|replica| replica.folder.as_ref())
        .ok_or("it does not hold that shard")?;
    let sources = Sources::new(shared, folder, &[]);
    // Every byte, decoded or not, is checked against the part's checksums, and those against the fingerprint
    // in the manifest. The read-back only shows that the store has what was sent.
    let part = find(shared, folder, &sources, object)
        .and_then(|it| CheckedPiece::open(it, shard, object.id));
    let uploaded = part.map_err(Failed::Here).and_then(|piece| {
        match piece.description().fingerprint == object.fingerprint {
            true => upload(shared, &connection, &piece, &path, replace),
            false => Err(Failed::Here(segments::Error::Unavailable(object.id))),
        }
    });
    match uploaded.and_then(|checksum| leave_receipt(&connection, &path, id).map(|()| checksum)) {
        Ok(checksum) => {
            // Otherwise it is fetched later, like any other.
            let _ = indexes::copy_from_disk(shared, folder, object);
            Ok(Transferred::Checksum(checksum))
        }
        Err(Failed::There(error)) => Err(error.to_string()),
        Err(Failed::Here(error)) => {
            let why = error.to_string();
            shared.put_up_with(folder, error);
            Err(why)
        }
    }
}

fn upload_purged(
    shared: &Shared,
    connection: &Connection,
    transfer: Transfer,
    purged: u32,
) -> Result<Transferred, Failed> {
    let Transfer { shard, object, .. } = transfer;
    let replica = shared.replica(LogId::Shard(shard));
    let folder = replica.as_ref().and_then(|it| it.folder.as_ref());
    let folder = folder.ok_or(segments::Error::Unavailable(object.id))?;
    let id = PieceId {
        segment: SegmentId {
            purged,
            ..object.id.segment
        },
        ..object.id
    };
    let (file, description) = purge::write(shared, connection, folder, (object, id))?;
    let fingerprint = description.fingerprint;
    let path = Object { id, fingerprint }.path(connection.group, shard);
    let piece = CheckedPiece::open(file.source(id)?, shard, id)?;
    let checksum = upload(shared, connection, &piece, &path, true)?;
    leave_receipt(connection, &path, transfer.id)?;
    Ok(Transferred::Purged(description, checksum))
}

fn receipt(path: &str, upload: u64) -> String {
    format!("{path}.{upload:016x}{RECEIPT_SUFFIX}")
}

fn leave_receipt(connection: &Connection, path: &str, id: u64) -> Result<(), Failed> {
    let mut upload = connection.store.upload(&receipt(path, id));
    upload.write(path.as_bytes())?;
    Ok(upload.finish()?)
}

/// The object whose upload left the receipt `name`.
pub(super) fn receipted_by(name: &str) -> Option<Object> {
    Object::from_name(name.strip_suffix(RECEIPT_SUFFIX)?.rsplit_once('.')?.0)
}

/// A part that is not on this disk is copied or decoded as it is sent, and so needs no room here.
fn find<'a>(
    shared: &Shared,
    folder: &Folder,
    sources: &'a Sources<'_>,
    Object { id, fingerprint }: Object,
) -> Result<Source<'a>, segments::Error> {
    if folder
        .description(id)
        .is_some_and(|here| here.fingerprint == fingerprint)
    {
        return folder.source(id);
    }
    let listed = shared
        .manifest(folder.shard())
        .and_then(|it| it.segment_of(id.segment.last).copied());
    let segment = listed
        .filter(|it| it.id == id.segment)
        .ok_or(segments::Error::Unavailable(id))?;
    sources
        .piece(&segment, id, segment.durable.map(|durable| durable.parts))
        .map(ReadAhead::in_bulk)
}

fn read_back(
    shared: &Shared,
    connection: &Connection,
    path: &str,
    receipt: &str,
) -> Result<Transferred, archive::Error> {
    if connection.call(|store| store.size(receipt))?.is_none() {
        return Ok(Transferred::Missing);
    }
    let checksum = match connection
        .call(|store| store.checksum(path, |bytes| shared.archive.throttle.spend(bytes)))
    {
        Err(archive::Error::Missing(_)) => return Ok(Transferred::Missing),
        read => read?,
    };
    // If this fails, a sweep does it.
    let _ = connection.store.delete(receipt);
    Ok(Transferred::Checksum(checksum))
}

#[derive(Debug, thiserror::Error)]
enum Failed {
    #[error(transparent)]
    Here(#[from] segments::Error),
    #[error(transparent)]
    There(#[from] archive::Error),
}

/// Returns the checksum of the file.
fn upload(
    shared: &Shared,
    connection: &Connection,
    piece: &CheckedPiece<'_>,
    path: &str,
    replace: bool,
) -> Result<u64, Failed> {
    // Asked even when it is to be replaced, so that no part is sent into an outage.
    let is_there = connection.call(|store| store.size(path))? == Some(piece.bytes());
    // A refused write is not noted as the store's failure, since reads may well still work.
    let mut upload = (replace || !is_there).then(|| connection.store.upload(path));
    let mut checksum = Xxh3::new();
    for offset in (0..piece.bytes()).step_by(READ_BYTES as usize) {
        if shared.is_stopped() {
            return Err(segments::Error::Stopped.into());
        }
        let bytes = piece.read_at(offset, READ_BYTES.min(piece.bytes() - offset) as usize)?;
        shared.archive.throttle.spend(bytes.len() as u64);
        checksum.update(&bytes);
        upload
            .iter_mut()
            .try_for_each(|upload| upload.write(&bytes))?;
    }
    upload.map_or(Ok(()), archive::Upload::finish)?;
    Ok(checksum.digest())
}
