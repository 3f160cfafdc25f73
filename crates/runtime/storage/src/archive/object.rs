//! Reads ranges of archived parts. Whoever is given the bytes checks every one of them.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use directory::{Object, PieceId};
use segments::{Error, ReadAt};
use wire::ShardId;

use super::{BRIEF_PING_TIMEOUT, Connection, PING_TIMEOUT};
use crate::{lock, pieces::cache::Fetched};

pub(super) const READ_BYTES: u64 = 1 << 20;

/// The ranges that are being fetched, each with all who wait for it.
pub type Fetches = BTreeMap<(Object, u64, u64), Vec<Then>>;
type Then = Box<dyn FnOnce(Result<Fetched, Error>) + Send>;

impl Connection {
    /// Returns at once, and calls `then` when the store has answered or has fallen silent. What it fetches is cached even if its query has
    /// run out of time, so the caller's next try gets further.
    ///
    /// Callers that want one range share a request, since a part that has just been archived is in no cache, and
    /// all who were reading it from a disk come for it at once.
    pub fn begin_fetch(
        self: Arc<Self>,
        shard: ShardId,
        object: Object,
        range: Range<u64>,
        then: impl FnOnce(Result<Fetched, Error>) + Send + 'static,
    ) {
        let (key, mut fetches) = ((object, range.start, range.end), lock(&self.fetches));
        if let Some(waiting) = fetches.get_mut(&key) {
            return waiting.push(Box::new(then));
        }
        // It may have come while the lookup waited for its turn.
        if let Some(fetched) = self.cached(object, &range) {
            drop(fetches);
            return then(Ok(fetched));
        }
        fetches.insert(key, vec![Box::new(then)]);
        drop(fetches);
        self.clone().store.spawn(async move {
            let (path, offset) = (object.path(self.group, shard), range.start);
            // Copied, since the network's buffer may be far larger than what the cache would count.
            let copy = |bytes: Bytes| Fetched {
                offset,
                bytes: Bytes::copy_from_slice(&bytes),
            };
            let fetched = self
                .read_object(&path, object.id, range.clone())
                .await
                .map(copy);
            match &fetched {
                Ok(fetched) => lock(&self.cache).insert(object, fetched.clone()),
                Err(Error::Damaged { .. }) => {}
                Err(_) => drop(lock(&self.refused).insert(shard, (object, range))),
            }
            let waiting = lock(&self.fetches).remove(&key);
            for then in waiting.into_iter().flatten() {
                then(match &fetched {
                    Ok(fetched) => Ok(fetched.clone()),
                    Err(Error::Damaged { .. }) => Err(missing(object.id)),
                    Err(_) => Err(Error::Unavailable(object.id)),
                });
            }
        });
    }

    /// A range that includes `range`.
    pub fn cached(&self, object: Object, range: &Range<u64>) -> Option<Fetched> {
        lock(&self.cache).get(object, range)
    }

    pub fn forget(&self, object: Object) {
        lock(&self.cache).forget(object);
    }

    /// Exactly `range` of the object at `path`, which is the piece `id`.
    pub(super) async fn read_object(
        &self,
        path: &str,
        id: PieceId,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        match self.read(path, range.clone()).await {
            Ok(bytes) if bytes.len() as u64 == range.end - range.start => Ok(bytes),
            Ok(_) | Err(archive::Error::Missing(_)) => Err(missing(id)),
            Err(_) => Err(Error::Unavailable(id)),
        }
    }

    /// A read that finds its object needs no second request, since checksums vouch for its bytes.
    async fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes, archive::Error> {
        self.check_is_back().await?;
        let outcome = match self.store.get_range_while_up(self.group, path, range).await {
            missing @ Err(archive::Error::Missing(_)) => self
                .store
                .check_mark(self.group, PING_TIMEOUT)
                .await
                .and(missing),
            outcome => outcome,
        };
        outcome.inspect_err(|error| self.note(Some(error)))
    }

    /// While the store is failing, it first gets a brief chance to show that it is back. So readers get an
    /// error instead of a long wait, and no error once the outage is over.
    pub(super) async fn check_is_back(&self) -> Result<(), archive::Error> {
        let failure = lock(&self.failure).clone();
        if let Some(failure) = failure {
            self.store
                .check_mark(self.group, BRIEF_PING_TIMEOUT)
                .await
                .map_err(|_| failure)?;
            self.note(None);
        }
        Ok(())
    }
}

fn missing(id: PieceId) -> Error {
    Error::Damaged {
        id,
        why: "its object is missing or cut short".into(),
    }
}

/// An object that is read without the readers' cache, and whose failures say nothing about the store's health.
#[derive(Clone)]
pub(super) struct Remote<'a> {
    pub connection: &'a Connection,
    pub object: Object,
    pub path: String,
    pub bytes: u64,
}

impl ReadAt for Remote<'_> {
    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_at(&self, offset: u64, len: usize) -> Result<Bytes, Error> {
        let (Connection { store, group, .. }, range) =
            (self.connection, offset..offset + len as u64);
        let read = store.block_on(store.get_range_while_up(*group, &self.path, range));
        read.ok()
            .filter(|bytes| bytes.len() == len)
            .ok_or(Error::Unavailable(self.object.id))
    }
}
