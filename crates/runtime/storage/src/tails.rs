//! The files of a shard's [tails](TailName) in a store.
//!
//! ```text
//! group-5f0c…/tails/12/NAME.tail      its parts, one after another, each a Parquet file
//! group-5f0c…/tails/12/NAME.voucher   their lengths and digests, signed. It is written once they have been read back
//! ```
//!
//! A tail counts only if it has both. Any other file that begins with its name is the receipt of an unfinished upload.

use std::collections::BTreeMap;

use archive::{Error, Store};
use bytes::Bytes;
use directory::{PARTS, Piece, PieceId, Roots, SegmentId};
use keys::{StoreKey, StoreTag};
use serde::{Deserialize, Serialize};
use server::TailName;
use wire::ShardId;

use crate::disk::checksummed;

pub(crate) const PARTS_FILE: &str = "tail";
pub(crate) const VOUCHER_FILE: &str = "voucher";
const TAG_KIND: &str = "tail";

/// It has no version, so a new one needs another [`TAG_KIND`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Voucher {
    pub shard: ShardId,
    pub name: String,
    /// The length and BLAKE3 of each. One that the tail does not have is empty.
    pub parts: [(u64, [u8; 32]); PARTS],
}

/// All that a folder has under one tail's name.
pub(crate) struct Files {
    pub name: TailName,
    /// What follows the name and a dot, for each.
    pub kinds: Vec<String>,
}

pub fn folder(group: u64, shard: ShardId) -> String {
    format!("group-{group:016x}/tails/{shard}")
}

pub(crate) fn path(group: u64, shard: ShardId, name: TailName, kind: &str) -> String {
    format!("{}/{name}.{kind}", folder(group, shard))
}

/// The tail that a file in that folder belongs to.
pub fn name_of(file: &str) -> Option<TailName> {
    TailName::parse(file.split_once('.')?.0)
}

/// What a tail's part is called in its own header. It is of no segment.
pub fn id_of(piece: Piece) -> PieceId {
    let segment = SegmentId {
        first: 0,
        last: 0,
        term: 0,
        purged: 0,
    };
    PieceId { segment, piece }
}

pub(crate) fn files(store: &Store, group: u64, shard: ShardId) -> Result<Vec<Files>, Error> {
    Ok(files_among(store.names(&folder(group, shard))?))
}

pub(crate) fn files_among(names: Vec<String>) -> Vec<Files> {
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for file in names {
        if let Some((name, kind)) = file.split_once('.') {
            by_name
                .entry(name.to_owned())
                .or_default()
                .push(kind.into());
        }
    }
    let parse =
        |(name, kinds): (String, _)| TailName::parse(&name).map(|name| Files { name, kinds });
    by_name.into_iter().filter_map(parse).collect()
}

/// Those that are whole, of whichever log.
pub fn list(store: &Store, group: u64, shard: ShardId) -> Result<Vec<TailName>, Error> {
    let whole = files(store, group, shard)?
        .into_iter()
        .filter(Files::are_whole);
    Ok(whole.map(|it| it.name).collect())
}

/// Those of which the store has any version of any file.
pub(crate) fn ever_in(store: &Store, group: u64, shard: ShardId) -> Result<Vec<TailName>, Error> {
    let folder = folder(group, shard);
    let (present, earlier) = (store.names(&folder)?, store.earlier_versions(&folder)?);
    let files = present.iter().chain(earlier.iter().map(|it| &it.name));
    Ok(files.filter_map(|it| name_of(it)).collect())
}

/// One part of a tail. `None` if it is missing or damaged, or if no server of the group has vouched for it.
pub fn read_part(
    store: &Store,
    (group, roots): (u64, &Roots),
    (shard, name): (ShardId, TailName),
    part: Piece,
) -> Result<Option<Bytes>, Error> {
    let signed = match store.read_whole(&path(group, shard, name, VOUCHER_FILE)) {
        Err(Error::Missing(_)) => return Ok(None),
        found => found?,
    };
    let voucher = Voucher::open(&signed, (group, roots), (shard, name));
    let Some(Voucher { parts, .. }) = voucher.filter(|_| name.parts.contains(part)) else {
        return Ok(None);
    };
    let path = path(group, shard, name, PARTS_FILE);
    let start = (parts[..part.index()].iter()).fold(0, |sum, it| it.0.saturating_add(sum));
    let (length, digest) = parts[part.index()];
    let range = start..start.saturating_add(length);
    if range.is_empty() || store.size(&path)?.is_none_or(|it| it < range.end) {
        return Ok(None);
    }
    // It may have been garbled on its way.
    for _ in 0..2 {
        match store.read(&path, range.clone()) {
            Ok(bytes) if blake3::hash(&bytes) == digest => return Ok(Some(bytes)),
            Ok(_) | Err(Error::Missing(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(None)
}

impl Files {
    pub fn are_whole(&self) -> bool {
        let has = |kind| self.kinds.iter().any(|it| it == kind);
        has(PARTS_FILE) && has(VOUCHER_FILE)
    }
}

impl Voucher {
    pub fn signed(&self, key: &StoreKey) -> Vec<u8> {
        let bytes = postcard::to_stdvec(self).expect("a vector never fills");
        checksummed::encode(&(key.tag(TAG_KIND, &bytes), bytes))
    }

    fn open(
        signed: &[u8],
        (group, roots): (u64, &Roots),
        (shard, name): (ShardId, TailName),
    ) -> Option<Self> {
        let (tag, bytes) = checksummed::decode::<(StoreTag, Vec<u8>)>(signed).ok()?;
        let is_genuine = tag.covers(TAG_KIND, &bytes)
            && tag.certificate.id().rank() == name.key
            && roots.have_certified(group, &tag.certificate);
        let voucher = postcard::from_bytes::<Self>(&bytes).ok()?;
        (is_genuine && voucher.shard == shard && voucher.name == name.to_string())
            .then_some(voucher)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tails_voucher_keeps_its_format() {
        let voucher = Voucher {
            shard: ShardId(5),
            name: "n".into(),
            parts: [(1, [7; 32]), (0, [8; 32]), (2, [9; 32])],
        };
        let expected = [
            &[5, 1, b'n', 1][..],
            &[7; 32],
            &[0],
            &[8; 32],
            &[2],
            &[9; 32],
        ];
        assert_eq!(postcard::to_stdvec(&voucher).unwrap(), expected.concat());
    }
}
