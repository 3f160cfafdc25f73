//! Makes a copy of an archived part that lacks the erased reports.

use std::{convert::Infallible, ops::ControlFlow};

use directory::{Description, Object, PieceId};
use segments::{Error, FIRST_KEY, Folder, NewFile, Part, ReadAhead, Writer, interleave};

use wire::ShardId;

use super::{Connection, object::Remote};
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
    let (object, bytes) = match connection.store.size(&object.path(connection.group, shard)) {
        Ok(None) => successor(connection, shard, object).ok_or_else(unavailable)?,
        _ => (object, bytes),
    };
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
        } else if belongs(report.session, report.seq)
            && let written @ 1.. = writer.push(report)?
        {
            shared.archive.throttle.spend(written);
        }
        Ok(ControlFlow::<Infallible>::Continue(()))
    })?;
    Ok(writer.finish_file(shard, id)?)
}

/// What an earlier purge made of a missing object, and its length. A group that has gone back to copies of its disks
/// has forgotten that purge, and has been given its erasures again.
fn successor(connection: &Connection, shard: ShardId, missing: Object) -> Option<(Object, u64)> {
    let folder = Object::folder(connection.group, shard);
    let listed = connection.store.list(&folder).ok()?.into_iter();
    let objects = listed.filter_map(|it| Some((Object::from_name(&it.name)?, it.bytes)));
    let replaces = |(Object { id, .. }, _): &(Object, u64)| {
        id.piece == missing.id.piece && id.segment.is_purge_of(missing.id.segment)
    };
    objects.filter(replaces).min()
}
