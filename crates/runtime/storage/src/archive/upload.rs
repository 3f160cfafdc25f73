//! Sends a part to the store, behind the [fence] and with its voucher.

use directory::{Description, Lack, Object, PieceId};
use segments::{CheckedPiece, ReadAt};
use server::{Transfer, Transferred};
use xxhash_rust::xxh3::Xxh3;

use super::{
    Connection, fence,
    names::{draw_upload, since_1970},
    object::READ_BYTES,
    vouchers::Voucher,
};
use crate::shared::Shared;

pub(super) const RECEIPT_SUFFIX: &str = ".receipt";

#[derive(Debug, thiserror::Error)]
pub(super) enum Failed {
    #[error(transparent)]
    Here(#[from] segments::Error),
    #[error(transparent)]
    There(#[from] archive::Error),
}

/// What an upload is of.
pub(super) struct Content {
    pub id: PieceId,
    pub description: Description,
    /// Those of the object that it was made from.
    pub lacks: Vec<Lack>,
    pub has_copies: bool,
}

pub(super) fn upload_whole(
    shared: &Shared,
    connection: &Connection,
    piece: &CheckedPiece<'_>,
    transfer: Transfer,
    (id, lacks): (PieceId, Vec<Lack>),
) -> Result<Transferred, Failed> {
    let content = Content {
        id,
        description: piece.description(),
        lacks,
        has_copies: false,
    };
    upload(shared, connection, transfer, content, |upload| {
        let (mut checksum, mut digest) = (Xxh3::new(), blake3::Hasher::new());
        for offset in (0..piece.bytes()).step_by(READ_BYTES as usize) {
            if shared.is_stopped() {
                return Err(segments::Error::Stopped.into());
            }
            let bytes = piece.read_at(offset, READ_BYTES.min(piece.bytes() - offset) as usize)?;
            shared.archive.throttle.spend(bytes.len() as u64);
            checksum.update(&bytes);
            digest.update(&bytes);
            upload.write(&bytes)?;
            shared.copy_limits.count(bytes.len());
        }
        Ok((checksum.digest(), digest.finalize().into()))
    })
}

/// Sends a part under a name that no other upload has. `fill` gives its bytes, and returns their
/// [checksum and digest](super::checksums).
pub(super) fn upload(
    shared: &Shared,
    connection: &Connection,
    transfer: Transfer,
    Content {
        id,
        description,
        mut lacks,
        has_copies,
    }: Content,
    fill: impl FnOnce(&mut archive::Upload<'_>) -> Result<(u64, [u8; 32]), Failed>,
) -> Result<Transferred, Failed> {
    let manifest = shared.manifest(transfer.shard);
    let manifest = manifest.ok_or(segments::Error::Unavailable(id))?;
    let lost = Vec::from_iter(lacks.iter().copied().filter(|it| !manifest.has_erased(it)));
    let known = manifest.lacks_of(id);
    lacks.retain(|it| !known.contains(it));
    lacks.extend(known);
    let store = &connection.store;
    let object = Object {
        id,
        fingerprint: description.fingerprint,
        upload: draw_upload(transfer.id),
    };
    let path = object.path(connection.group, transfer.shard);
    // So that no part is sent into an outage.
    connection.call(|_| Ok(()))?;
    let cleared_by = || (shared.manifest(transfer.shard)).filter(|it| !it.has_purged(object));
    let sender = (transfer.shard, transfer.epoch);
    let upload = match has_copies {
        true => store.upload(&path).with_copies(),
        false => store.upload(&path),
    };
    let mut upload = fence::begin(shared, connection, sender, upload, cleared_by)?;
    let (checksum, digest) = fill(&mut upload)?;
    Voucher {
        shard: transfer.shard,
        id,
        digest,
        lacks,
    }
    .write(shared, connection, object)?;
    let receipt = (!upload.can_be_aborted())
        .then(|| format!("{path}.{:016x}{RECEIPT_SUFFIX}", since_1970().as_secs()));
    if let Some(receipt) = &receipt {
        store.put(receipt, &[])?;
        // A purge may have overtaken a slow upload, and swept the store before that receipt was there.
        if cleared_by().is_none() {
            let _ = store.delete(receipt);
            return Err(segments::Error::Unavailable(id).into());
        }
    }
    // It may have arrived even so, and the leader will never hear its name.
    upload.finish().inspect_err(|_| drop(store.delete(&path)))?;
    // If this fails, a sweep does it.
    let _ = receipt.map(|it| store.delete(&it));
    Ok(Transferred::Uploaded {
        object,
        description,
        checksum,
        lost,
    })
}
