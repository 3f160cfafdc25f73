//! What a manifest and a voucher keep of an object's bytes.
//!
//! Usually those are hashes of the whole. But no server has read all of a [spliced](super::splice) part, so its header
//! stands for it, provided that every other byte matches the checksums to which that header leads. An object that does
//! not is hashed like any other, and so matches nothing.

use archive::{Error, Store};
use bytes::Bytes;
use directory::{Description, Object, PieceId};
use host::sync::Mutex;
use segments::{HEADER_BYTES, Part, ReadAt, Source, spliced_in};
use xxhash_rust::xxh3::xxh3_64;

use crate::lock;

/// Reads all of the object at `path`, and returns what its manifest should have. What `pace` is told adds up to its length.
pub fn of_object(store: &Store, path: &str, mut pace: impl FnMut(u64)) -> Result<u64, Error> {
    let mut told = 0;
    if let Some(header) = spliced_header(store, path)? {
        let mut tell = |bytes| {
            told += bytes;
            pace(bytes);
        };
        if let Some(fingerprint) = verify(store, path, &header, &[], &mut tell)? {
            pace(HEADER_BYTES as u64);
            return Ok(fingerprint);
        }
    }
    store.checksum(path, |bytes| {
        let again = bytes.min(told);
        told -= again;
        pace(bytes - again);
    })
}

/// Likewise for one that is in memory.
pub fn of_bytes(bytes: &[u8]) -> u64 {
    sound_splice_in(bytes).map_or_else(|| xxh3_64(bytes), |it| it.fingerprint)
}

/// What its voucher should have.
pub fn digest_of_bytes(bytes: &[u8]) -> [u8; 32] {
    match sound_splice_in(bytes) {
        Some(_) => digest_of_splice(bytes),
        None => blake3::hash(bytes).into(),
    }
}

/// Of one that begins with `start`, and is sound.
pub fn digest_of_splice(start: &[u8]) -> [u8; 32] {
    blake3::derive_key("wrenfield spliced part", &start[..HEADER_BYTES])
}

/// `None` unless the object is a spliced part. Only a purge makes one, so other names cost no request.
pub(super) fn spliced_header(store: &Store, path: &str) -> Result<Option<Bytes>, Error> {
    let object = path.rsplit('/').next().and_then(Object::from_name);
    if object.is_none_or(|it| it.id.segment.purged == 0) {
        return Ok(None);
    }
    match store.read(path, 0..HEADER_BYTES as u64) {
        // It may only be empty.
        Err(Error::Missing(_)) => Ok(None),
        header => Ok(Some(header?).filter(|it| spliced_in(it).is_some())),
    }
}

/// The fingerprint of the spliced part that has this `header`, if all of it but the row groups within `passed` is sound.
pub(super) fn verify(
    store: &Store,
    path: &str,
    header: &[u8],
    passed: &[std::ops::Range<u64>],
    mut pace: impl FnMut(u64),
) -> Result<Option<u64>, Error> {
    let (shard, id, _) = spliced_in(header).expect("it is a spliced part's");
    let bytes = store.size(path)?;
    let failure = &Mutex::default();
    let source: Source<'_> = Box::new(Ranges {
        store,
        path,
        id,
        bytes: bytes.ok_or_else(|| Error::Missing(path.into()))?,
        failure,
    });
    let verified = Part::open(source, shard, id).and_then(|part| {
        part.verify_all_but(passed, &mut |bytes| {
            pace(bytes);
            Ok(())
        })?;
        Ok(part.description().fingerprint)
    });
    // What could not be read is not thereby damaged.
    lock(failure).take().map_or(Ok(verified.ok()), Err)
}

/// Whether `source`, which begins with `start`, is a spliced part in which every byte is sound.
pub(super) fn is_sound_splice(start: &[u8], source: Source<'_>) -> Result<bool, segments::Error> {
    let Some((shard, id, described)) = spliced_in(start) else {
        return Ok(false);
    };
    let verified = Part::open(source, shard, id).and_then(|part| {
        part.verify_all_but(&[], &mut |_| Ok(()))?;
        Ok(part.description() == described)
    });
    match verified {
        Err(segments::Error::Damaged { .. }) => Ok(false),
        verified => verified,
    }
}

fn sound_splice_in(bytes: &[u8]) -> Option<Description> {
    let (.., description) = spliced_in(bytes)?;
    let is_sound = is_sound_splice(bytes, Box::new(Bytes::copy_from_slice(bytes)));
    matches!(is_sound, Ok(true)).then_some(description)
}

/// An object in any store, which keeps why it last could not be read.
struct Ranges<'a> {
    store: &'a Store,
    path: &'a str,
    id: PieceId,
    bytes: u64,
    failure: &'a Mutex<Option<Error>>,
}

impl ReadAt for Ranges<'_> {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, segments::Error> {
        let failure = match self.store.read(self.path, offset..offset + len as u64) {
            Ok(bytes) if bytes.len() == len => return Ok(bytes),
            Ok(_) => Error::Unavailable(format!("it gave too little of {}", self.path)),
            Err(error) => error,
        };
        *lock(self.failure) = Some(failure);
        Err(segments::Error::Unavailable(self.id))
    }
}
