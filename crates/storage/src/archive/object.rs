//! An archived part, as a source of bytes like any file. Its reader checks every one of them.

use std::ops::Range;

use bytes::Bytes;
use directory::{Object, PieceId};
use history::{Error, ReadAt};
use host::sync::Mutex;
use wire::ShardId;

use super::{Connection, cache::Fetched};
use crate::lock;

/// A request costs about as long as this many bytes do, so a smaller object is fetched whole.
const SMALL_OBJECT_BYTES: u64 = 512 << 10;

pub struct ObjectReader<'a> {
    connection: &'a Connection,
    shard: ShardId,
    object: Object,
    bytes: u64,
    /// The row group that is being read, which the cache might let go of meanwhile.
    current: Mutex<Option<Fetched>>,
}

impl<'a> ObjectReader<'a> {
    pub fn new(connection: &'a Connection, shard: ShardId, (object, bytes): (Object, u64)) -> Self {
        Self { connection, shard, object, bytes, current: Mutex::default() }
    }

    fn fetch(&self, range: Range<u64>) -> Result<Fetched, Error> {
        let (connection, Object { id, .. }) = (self.connection, self.object);
        if let Some(fetched) = lock(&connection.cache).get(self.object, &range) {
            return Ok(fetched);
        }
        let range = if self.bytes <= SMALL_OBJECT_BYTES { 0..self.bytes } else { range };
        let path = self.object.path(connection.group, self.shard);
        let bytes = connection.read_object(&path, id, range.clone())?;
        // Copied, since the network's buffer may be far larger than what the cache would count.
        let fetched = Fetched { offset: range.start, bytes: Bytes::copy_from_slice(&bytes) };
        lock(&connection.cache).insert(self.object, fetched.clone());
        Ok(fetched)
    }
}

impl Connection {
    /// Exactly `range` of the object at `path`, which is the piece `id`.
    pub(super) fn read_object(&self, path: &str, id: PieceId, range: Range<u64>) -> Result<Bytes, Error> {
        match self.read(path, range.clone()) {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => Ok(bytes),
            Ok(_) | Err(archive::Error::Missing(_)) => {
                Err(Error::Damaged { id, why: "its object is missing or cut short".into() })
            }
            Err(_) => Err(Error::Unavailable(id)),
        }
    }

    pub fn forget(&self, object: Object) {
        lock(&self.cache).forget(object);
    }
}

impl ReadAt for ObjectReader<'_> {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let range = offset..offset + len as u64;
        match lock(&self.current).as_ref().and_then(|current| current.slice(&range)) {
            Some(bytes) => Ok(bytes),
            None => self.fetch(range.clone())?.slice(&range).ok_or(Error::Unavailable(self.object.id)),
        }
    }

    fn prefetch(&self, range: Range<u64>) -> Result<(), Error> {
        *lock(&self.current) = Some(self.fetch(range)?);
        Ok(())
    }
}
