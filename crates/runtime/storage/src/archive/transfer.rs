//! Uploads a part, or a purged copy of an archived one, or reads back one that another server has uploaded.
//!
//! A request cannot be called back, so an upload whose server has died or given up may still arrive. A purge stops that
//! with a [fence](super::fence). In a store that has no multipart uploads it cannot, so there the one request that makes an object
//! appear follows a dated *receipt*, by which a sweep knows to expect it.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use directory::{LogId, Object, PieceId, SegmentId};
use segments::{CheckedPiece, Folder, ReadAhead, Source};
use server::{Done, Transfer, TransferStep, Transferred, state::State};
use wire::ShardId;

use super::{
    Connection, Work, connect, indexes, purge, spawn, splice,
    upload::{Failed, RECEIPT_SUFFIX, upload_whole},
    vouchers,
};
use crate::{lock, pieces::sources::Sources, shared::Shared};

/// How many purges of one of a shard's parts this server may have under way. Two that draw the same lane take turns.
const PURGE_LANES: u64 = 64;

/// The last transfer of each part of each shard. Its leader repeats the request until it hears the outcome.
pub type Recent = BTreeMap<Work, (u64, Transferred)>;

/// Without the shard's `state`, a salvage can use no tails.
pub fn transfer(shared: &Arc<Shared>, transfer: Transfer, state: Option<Arc<State>>) {
    let Transfer {
        id, shard, object, ..
    } = transfer;
    let key = match transfer.step {
        TransferStep::Purge { .. } | TransferStep::Salvage { .. } => {
            Work::Purge(shard, object.id.piece, id % PURGE_LANES)
        }
        TransferStep::ReadBack if object.id.segment.purged > 0 => {
            Work::ReadPurged(shard, object.id.piece, id % PURGE_LANES)
        }
        _ => Work::Transfer(shard, object.id.piece),
    };
    answer_once(shared, key, (shard, id), move |shared| {
        carry_out(shared, transfer, state.as_deref())
    });
}

/// Does `job`, unless it was the last to be done under `key`, and tells the shard's leader the outcome.
pub(super) fn answer_once(
    shared: &Arc<Shared>,
    key: Work,
    (shard, id): (ShardId, u64),
    job: impl FnOnce(&Shared) -> Result<Transferred, String> + Send + 'static,
) {
    spawn(shared, key, move |shared| {
        let recent = &shared.archive.transfers;
        let known = lock(recent)
            .get(&key)
            .filter(|(done, _)| *done == id)
            .map(|(_, outcome)| outcome.clone());
        let outcome = known.unwrap_or_else(|| job(shared).unwrap_or_else(Transferred::Failed));
        lock(recent).insert(key, (id, outcome.clone()));
        shared.done(Done::Transferred { shard, id, outcome });
    });
}

fn carry_out(
    shared: &Shared,
    transfer: Transfer,
    state: Option<&State>,
) -> Result<Transferred, String> {
    let Transfer {
        shard,
        object,
        epoch,
        step,
        abandoned,
        ..
    } = transfer;
    let connection = connect(shared, Some(epoch)).map_err(|error| error.to_string())?;
    if let Some(abandoned) = abandoned.filter(|_| step != TransferStep::ReadBack) {
        // If this fails, a sweep does it.
        let Connection { store, group, .. } = &*connection;
        let _ = (store.delete(&abandoned.path(*group, shard)))
            .and_then(|()| store.delete(&vouchers::path(*group, shard, abandoned)));
    }
    match step {
        TransferStep::Upload => {}
        TransferStep::ReadBack => {
            return match connection.call(|_| splice::read_back(shared, &connection, transfer)) {
                Err(archive::Error::Missing(_)) => Ok(Transferred::Missing),
                read => read.map(Transferred::Checksum).map_err(|it| it.to_string()),
            };
        }
        TransferStep::Purge { erasures } => {
            return upload_purged(shared, &connection, transfer, erasures)
                .map_err(|error| error.to_string());
        }
        TransferStep::Salvage { from, until } => {
            return upload_salvaged(shared, &connection, transfer, from.0..until.0, state)
                .map_err(|error| error.to_string());
        }
    }
    let replica = shared.replica(LogId::Shard(shard));
    let folder = replica
        .as_ref()
        .and_then(|replica| replica.folder.as_ref())
        .ok_or("it does not hold that shard")?;
    let sources = Sources::new(shared, folder, &[], types::Purpose::Repair);
    // Every byte, decoded or not, is checked against the part's checksums, and those against the fingerprint
    // in the manifest. The read-back only shows that the store has what was sent.
    let part = find(shared, folder, &sources, object)
        .and_then(|it| CheckedPiece::open(it, shard, object.id));
    let uploaded = part.map_err(Failed::Here).and_then(|piece| {
        match piece.description().fingerprint == object.fingerprint {
            true => upload_whole(
                shared,
                &connection,
                &piece,
                transfer,
                (object.id, Vec::new()),
            ),
            false => Err(Failed::Here(segments::Error::Unavailable(object.id))),
        }
    });
    match uploaded {
        Ok(uploaded) => {
            // Otherwise it is fetched later, like any other.
            let _ = indexes::copy_from_disk(shared, folder, object);
            Ok(uploaded)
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
    match splice::purge(shared, connection, folder, transfer, id) {
        Ok(Some(uploaded)) => return Ok(uploaded),
        Ok(None) => {}
        Err(error) => tracing::info!("shard {shard}: {object} is written again in full: {error}"),
    }
    let (file, lacks) = match purge::write(shared, connection, folder, (object, id)) {
        Err(segments::Error::Damaged { .. }) => return Ok(Transferred::Damaged(object)),
        written => written?,
    };
    let piece = CheckedPiece::open(file.source(id)?, shard, id)?;
    upload_whole(shared, connection, &piece, transfer, (id, lacks))
}

fn upload_salvaged(
    shared: &Shared,
    connection: &Connection,
    transfer: Transfer,
    positions_ms: Range<u64>,
    state: Option<&State>,
) -> Result<Transferred, Failed> {
    let (shard, id) = (transfer.shard, transfer.object.id);
    let replica = shared.replica(LogId::Shard(shard));
    let folder = replica.as_ref().and_then(|it| it.folder.as_ref());
    let folder = folder.ok_or(segments::Error::Unavailable(id))?;
    let Some((file, lacks)) = purge::salvage(shared, connection, folder, id, positions_ms, state)?
    else {
        return Ok(Transferred::Damaged(transfer.object));
    };
    let piece = CheckedPiece::open(file.source(id)?, shard, id)?;
    upload_whole(shared, connection, &piece, transfer, (id, lacks))
}

/// The object whose upload left the receipt `name`, and when. The store's own clock may be far from the servers'.
pub(super) fn receipted_by(name: &str) -> Option<(Object, SystemTime)> {
    let (object, date) = name.strip_suffix(RECEIPT_SUFFIX)?.rsplit_once('.')?;
    let date = Duration::from_secs(u64::from_str_radix(date, 16).ok()?);
    Some((
        Object::from_name(object)?,
        SystemTime::UNIX_EPOCH.checked_add(date)?,
    ))
}

/// A part that is not on this disk is copied or decoded as it is sent, and so needs no room here.
fn find<'a>(
    shared: &Shared,
    folder: &Folder,
    sources: &'a Sources<'_>,
    Object {
        id, fingerprint, ..
    }: Object,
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
