//! Makes a copy of an archived part that lacks the erased reports.
//!
//! A log that has been taken back may have forgotten a purge, and so name an object that has been deleted. The copy is
//! then made from what that purge left. It may also have forgotten an upload, and given up a part that the store has. That
//! is *salvaged* in the same way. Either takes only an object that a server has [vouched](super::vouchers) for.

use std::{
    convert::Infallible,
    ops::{ControlFlow, Range},
};

use archive::Listed;
use directory::{Lack, Manifest, Object, PieceId, Segment};
use segments::{Error, FIRST_KEY, Folder, NewFile, Part, ReadAhead, Report, Writer, interleave};
use server::state::State;
use wire::ShardId;

use super::{
    Connection,
    object::Remote,
    salvage_tails,
    upload::Failed,
    vouchers::{self, Voucher},
};
use crate::shared::Shared;

/// Writes `id` to a temporary file. A part's header comes first and is known last, so it cannot be streamed to the store.
/// Also returns what it lacks, if it had to be made from another version.
pub(super) fn write(
    shared: &Shared,
    connection: &Connection,
    folder: &Folder,
    (object, id): (Object, PieceId),
) -> Result<(NewFile, Vec<Lack>), Error> {
    let (shard, unavailable) = (folder.shard(), || Error::Unavailable(object.id));
    // This replica may be behind its leader, which will then ask again.
    let manifest = shared.manifest(shard).ok_or_else(unavailable)?;
    let belongs = manifest.erasures.filter_for(id.segment);
    let listed = manifest.segment_of(id.segment.last);
    let listed = listed.and_then(|it| it.object(id.piece));
    let (belongs, (_, bytes)) = belongs
        .zip(listed.filter(|(listed, _)| *listed == object))
        .ok_or_else(unavailable)?;
    let path = object.path(connection.group, shard);
    let sources = match connection.store.size(&path) {
        Ok(None) => other_versions(shared, connection, shard, object).map_err(|_| unavailable())?,
        _ => vec![Source {
            object,
            bytes,
            voucher: None,
        }],
    };
    let mut written = Err(Error::damaged(
        object.id,
        "no server has vouched for another version of it",
    ));
    for source in sources {
        let file = write_from(shared, connection, folder, &source, id, |it| {
            belongs(it.session, it.seq)
        });
        written = file.map(|file| (file, source.lacks()));
        if !matches!(written, Err(Error::Damaged { .. })) {
            break;
        }
    }
    written
}

/// Writes the lost part `id`, whose reports lie at `positions_ms`. `None` if no object that has them is as a voucher says,
/// and no tails are either, by the shard's `state`.
pub(super) fn salvage(
    shared: &Shared,
    connection: &Connection,
    folder: &Folder,
    id: PieceId,
    positions_ms: Range<u64>,
    state: Option<&State>,
) -> Result<Option<(NewFile, Vec<Lack>)>, Failed> {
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
    let has_them = |it: Object| {
        it.id.piece == id.piece && manifest.salvageable_from(it).any(|it| it.id.last == last)
    };
    let sources = vouched(shared, connection, (shard, &manifest), id, has_them);
    for source in sources.map_err(|_| unavailable())? {
        match write_from(shared, connection, folder, &source, id, belongs) {
            Err(error @ Error::Damaged { .. }) => {
                tracing::warn!(
                    "nothing can be salvaged from {} of shard {shard}: {error}",
                    source.object
                )
            }
            written => return Ok(Some((written?, source.lacks()))),
        }
    }
    let Some(state) = state else {
        return Ok(None);
    };
    // An object that would have it all may yet get its voucher, or be put back.
    let needs_all = (objects_of(connection, shard)?.iter()).any(|it| has_them(it.0));
    salvage_tails::write(shared, connection, folder, (state, id), belongs, needs_all)
}

/// An object that a part may be made from.
struct Source {
    object: Object,
    bytes: u64,
    /// `None` if the manifest has its fingerprint.
    voucher: Option<Voucher>,
}

impl Source {
    fn lacks(&self) -> Vec<Lack> {
        (self.voucher.iter())
            .flat_map(|it| it.lacks.clone())
            .collect()
    }
}

fn write_from(
    shared: &Shared,
    connection: &Connection,
    folder: &Folder,
    &Source {
        object,
        bytes,
        ref voucher,
    }: &Source,
    id: PieceId,
    belongs: impl Fn(&Report<&[u8]>) -> bool,
) -> Result<NewFile, Error> {
    let (shard, unavailable) = (folder.shard(), || Error::Unavailable(object.id));
    let room = bytes.saturating_mul(1 + u64::from(voucher.is_some()));
    if !shared.data_dir.has_room_for(room) {
        return Err(Error::NoRoom(room));
    }
    let remote = Remote {
        connection,
        object,
        path: object.path(connection.group, shard),
        bytes,
    };
    let mut copy = None;
    let source = match voucher {
        None => ReadAhead::in_bulk(Box::new(remote)),
        Some(voucher) => {
            let copy = copy.insert(NewFile::create(folder.path())?);
            let digest =
                vouchers::digest_of(shared, connection, shard, (object, bytes), Some(copy))?;
            if digest != voucher.digest {
                return Err(Error::damaged(object.id, "it is not as its voucher says"));
            }
            copy.source(object.id)?
        }
    };
    let part = Part::open(source, shard, object.id)?;
    if part.description().fingerprint != object.fingerprint {
        return Err(unavailable());
    }
    let writer = Writer::create_for(folder.path(), std::slice::from_ref(&part))?;
    let mut writer = shared.data_dir.tuned(writer);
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
    Ok(writer.finish_file(shard, id)?.0)
}

/// What purges have made of a missing object. Those that lack least come first.
fn other_versions(
    shared: &Shared,
    connection: &Connection,
    shard: ShardId,
    missing: Object,
) -> Result<Vec<Source>, archive::Error> {
    let manifest = shared.manifest(shard);
    let manifest =
        manifest.ok_or_else(|| archive::Error::Invalid("it does not hold that shard".into()))?;
    let is_same = |it: Object| (it.id, it.fingerprint) == (missing.id, missing.fingerprint);
    let same = objects_of(connection, shard)?
        .into_iter()
        .filter(|(it, _)| it.is_version_of(missing) && is_same(*it));
    let mut versions = Vec::from_iter(same.map(|(object, bytes)| Source {
        object,
        bytes,
        voucher: None,
    }));
    let is_other = |it: Object| it.is_version_of(missing) && !is_same(it);
    versions.extend(vouched(
        shared,
        connection,
        (shard, &manifest),
        missing.id,
        is_other,
    )?);
    Ok(versions)
}

/// The objects that have vouchers, among those that `may_serve` to make `id`. Those that lack least come first.
fn vouched(
    shared: &Shared,
    connection: &Connection,
    (shard, manifest): (ShardId, &Manifest),
    id: PieceId,
    may_serve: impl Fn(Object) -> bool,
) -> Result<Vec<Source>, archive::Error> {
    let was_cut = (manifest.cuts.iter()).any(|it| it.flush > id.segment.last);
    let mut versions = Vec::new();
    let objects = objects_of(connection, shard)?;
    for (object, bytes) in objects.into_iter().filter(|(it, _)| may_serve(*it)) {
        if let Some(mut voucher) = Voucher::read(shared, connection, (shard, object), was_cut)? {
            // If they were in this very segment, their numbers are ours, whatever an erasure was taken to mean.
            let is_ours = object.id.segment.flushes() == id.segment.flushes();
            for lack in voucher.lacks.iter_mut().filter(|it| it.is_exact && is_ours) {
                lack.asked = None;
            }
            versions.push(Source {
                object,
                bytes,
                voucher: Some(voucher),
            });
        }
    }
    let losses = |it: &Source| {
        it.lacks()
            .iter()
            .filter(|it| !manifest.has_erased(it))
            .count()
    };
    versions.sort_by_cached_key(|it| (losses(it), it.object.id.segment.purged, it.object));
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
    shared: &Shared,
    connection: &Connection,
    shard: ShardId,
    missing: Object,
) -> Result<bool, archive::Error> {
    for Source {
        object,
        bytes,
        voucher,
    } in other_versions(shared, connection, shard, missing)?
    {
        let is_sound = match voucher {
            None => is_whole(connection, shard, (object, bytes))?,
            Some(voucher) => {
                let digest = vouchers::digest_of(shared, connection, shard, (object, bytes), None);
                voucher.digest
                    == digest.map_err(|it| archive::Error::Unavailable(it.to_string()))?
            }
        };
        if is_sound {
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

fn objects_in(listed: &[Listed]) -> impl Iterator<Item = (Object, u64)> {
    listed
        .iter()
        .filter_map(|it| Some((Object::from_name(&it.name)?, it.bytes)))
}
