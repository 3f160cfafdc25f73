//! Reads ranges of archived parts. Whoever is given the bytes checks every one of them.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use directory::{Object, PieceId};
use segments::Error;
use wire::ShardId;

use super::{BRIEF_PING_TIMEOUT, Connection, PING_TIMEOUT};
use crate::{lock, pieces::cache::Fetched};

impl Connection {
    /// Returns at once, and calls `then` on another thread within a few seconds. What it fetches is cached even
    /// if its query has run out of time, so the caller's next try gets further.
    pub fn begin_fetch(
        self: Arc<Self>,
        shard: ShardId,
        object: Object,
        range: Range<u64>,
        then: impl FnOnce(Result<Fetched, Error>) + Send + 'static,
    ) {
        self.clone().store.spawn(async move {
            let (path, offset) = (object.path(self.group, shard), range.start);
            // Copied, since the network's buffer may be far larger than what the cache would count.
            let copy = |bytes: Bytes| Fetched {
                offset,
                bytes: Bytes::copy_from_slice(&bytes),
            };
            let fetched = self.read_object(&path, object.id, range).await.map(copy);
            then(fetched.inspect(|fetched| lock(&self.cache).insert(object, fetched.clone())));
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
            Ok(_) | Err(archive::Error::Missing(_)) => Err(Error::Damaged {
                id,
                why: "its object is missing or cut short".into(),
            }),
            Err(_) => Err(Error::Unavailable(id)),
        }
    }

    /// A read that finds its object needs no second request, since checksums vouch for its bytes.
    async fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes, archive::Error> {
        self.check_is_back().await?;
        let outcome = match self.store.get_range(path, range).await {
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
