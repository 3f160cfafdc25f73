//! Makes a copy of an archived part that lacks the erased reports.
//!
//! A log that has been taken back may have forgotten a purge, and so name an object that has been deleted. The copy is
//! then made from what that purge left. It may also have forgotten an upload, and given up a part that the store has. That
//! is *salvaged* in the same way.

use std::{
    convert::Infallible,
    ops::{ControlFlow, Range},
};

use directory::{Description, Object, PieceId, Segment};
use segments::{Error, FIRST_KEY, Folder, NewFile, Part, ReadAhead, Report, Writer, interleave};

use wire::ShardId;

use super::{Connection, object::Remote, strays::objects_in};
use crate::shared::Shared;

/// Writes `id` to a temporary file. A part's header comes first and is known last, so it cannot be streamed to the store.
pub(super) fn write(
    shared: &Shared,
    connection: &Connection,
    folder: &Folder,
    (object, id): (Object, PieceId),
) -> Result<(NewFile, Description), Error> {
    let (shard, unavailable) = (folder.shard(), || Error::Unavailable(object.id));
    // This replica may be behind its leader, which will then ask again.
    let manifest = shared.manifest(shard).ok_or_else(unavailable)?;
    let belongs = manifest.erasures.filter_for(id.segment);
    let listed = manifest.segment_of(id.segment.last);
    let listed = listed.and_then(|it| it.object(id.piece));
    let (belongs, (_, bytes)) = belongs
        .zip(listed.filter(|(listed, _)| *listed == object))
        .ok_or_else(unavailable)?;
    let sources = match connection.store.size(&object.path(connection.group, shard)) {
        Ok(None) => other_versions(connection, shard, object).map_err(|_| unavailable())?,
        _ => vec![(object, bytes)],
    };
    let mut written = Err(unavailable());
    for source in sources {
        written = write_from(shared, connection, folder, source, id, |it| {
            belongs(it.session, it.seq)
        });
        if !matches!(written, Err(Error::Damaged { .. })) {
            break;
        }
    }
    written
}

/// Writes the lost part `id`, whose reports lie at `positions_ms`. `None` if no object that has them can be read.
pub(super) fn salvage(
    shared: &Shared,
    connection: &Connection,
    folder: &Folder,
    id: PieceId,
    positions_ms: Range<u64>,
) -> Result<Option<NewFile>, Error> {
    let (shard, last, unavailable) = (folder.shard(), id.segment.last, || Error::Unavailable(id));
    // This replica may be behind its leader, which will then ask again.
    let is_lost = |it: &Segment| it.archived.is_some() && it.lost.contains(id.piece);
    let manifest = shared
        .manifest(shard)
        .filter(|it| it.segment_of(last).is_some_and(is_lost));
    let manifest = manifest.ok_or_else(unavailable)?;
    let is_kept = manifest
        .erasures
        .filter_for(id.segment)
        .ok_or_else(unavailable)?;
    let belongs =
        |it: &Report<&[u8]>| positions_ms.contains(&it.position_ms) && is_kept(it.session, it.seq);
    let mut sources = objects_of(connection, shard).map_err(|_| unavailable())?;
    sources.retain(|(it, _)| {
        it.id.piece == id.piece && manifest.salvageable_from(*it).any(|it| it.id.last == last)
    });
    // Those with the most reports come first.
    sources.sort_by_key(|(it, _)| it.id.segment.purged);
    for source in sources {
        match write_from(shared, connection, folder, source, id, belongs) {
            Err(error @ Error::Damaged { .. }) => {
                tracing::warn!(
                    "nothing can be salvaged from {} of shard {shard}: {error}",
                    source.0
                )
            }
            written => return Ok(Some(written?.0)),
        }
    }
    Ok(None)
}

fn write_from(
    shared: &Shared,
    connection: &Connection,
    folder: &Folder,
    (object, bytes): (Object, u64),
    id: PieceId,
    belongs: impl Fn(&Report<&[u8]>) -> bool,
) -> Result<(NewFile, Description), Error> {
    let (shard, unavailable) = (folder.shard(), || Error::Unavailable(object.id));
    if !shared.data_dir.has_room_for(bytes) {
        return Err(Error::NoRoom(bytes));
    }
    let remote = Remote {
        connection,
        object,
        path: object.path(connection.group, shard),
        bytes,
    };
    let part = Part::open(ReadAhead::in_bulk(Box::new(remote)), shard, object.id)?;
    if part.description().fingerprint != object.fingerprint {
        return Err(unavailable());
    }
    let mut writer =
        Writer::create(folder.path())?.with_row_group_rows(shared.data_dir.tuning().row_group_rows);
    let ControlFlow::Continue(()) = interleave(&[part], FIRST_KEY, |report| {
        if shared.is_stopped() {
            return Err(Error::Stopped);
        } else if belongs(&report)
            && let written @ 1.. = writer.push(report)?
        {
            shared.archive.throttle.spend(written);
        }
        Ok(ControlFlow::<Infallible>::Continue(()))
    })?;
    Ok(writer.finish_file(shard, id)?)
}

/// What purges have made of a missing object, each with its length. Those with the most reports come first.
pub(super) fn other_versions(
    connection: &Connection,
    shard: ShardId,
    missing: Object,
) -> Result<Vec<(Object, u64)>, archive::Error> {
    let mut versions = objects_of(connection, shard)?;
    versions.retain(|(it, _)| it.is_version_of(missing));
    versions.sort();
    Ok(versions)
}

/// All that the store has in a shard's folder, each with its length.
fn objects_of(
    connection: &Connection,
    shard: ShardId,
) -> Result<Vec<(Object, u64)>, archive::Error> {
    let folder = Object::folder(connection.group, shard);
    let listed = connection.call(|store| store.list(&folder))?;
    Ok(objects_in(&listed).collect())
}

/// Whether a missing object can be made again. It reads all of what it would be made from.
pub(super) fn can_mend(
    connection: &Connection,
    shard: ShardId,
    missing: Object,
) -> Result<bool, archive::Error> {
    for version in other_versions(connection, shard, missing)? {
        if is_whole(connection, shard, version)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether every report of an object of that length can be read.
pub(super) fn is_whole(
    connection: &Connection,
    shard: ShardId,
    (object, bytes): (Object, u64),
) -> Result<bool, archive::Error> {
    let remote = Remote {
        connection,
        object,
        path: object.path(connection.group, shard),
        bytes,
    };
    let part = Part::open(ReadAhead::in_bulk(Box::new(remote)), shard, object.id);
    let go_on = |_: Report<&[u8]>| Ok(ControlFlow::<Infallible>::Continue(()));
    match part.and_then(|part| interleave(&[part], FIRST_KEY, go_on)) {
        Ok(_) => Ok(true),
        Err(Error::Damaged { .. }) => Ok(false),
        Err(error) => Err(archive::Error::Unavailable(error.to_string())),
    }
}
