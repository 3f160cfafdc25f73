//! The packets and hellos that wait for the batch interval, to go to each shard as one request.

use std::collections::BTreeMap;

use bytes::Bytes;
use wire::ShardId;

use super::Config;
use crate::{encoding, messages::Forwarded};

/// There is no gain in batching more, so a request this long goes at once.
const FULL_REQUEST_BYTES: usize = 256 << 10;

/// Which shards' batches are meant: the `near` ones, whose home is this server's site, and all others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Destinations {
    pub near: bool,
    pub far: bool,
}

#[derive(Default)]
pub(super) struct Forwards(BTreeMap<ShardId, Batch>);

struct Batch {
    is_near: bool,
    bytes: Vec<u8>,
    last_id: u64,
}

impl Forwards {
    pub fn push(&mut self, forwarded: &Forwarded<'_>, config: &Config) {
        let shard = config.shard_of(forwarded.session());
        let batch = self.0.entry(shard).or_insert_with(|| Batch {
            is_near: config.is_near(shard),
            bytes: Vec::new(),
            last_id: 0,
        });
        batch.last_id = forwarded.id();
        encoding::put(forwarded, &mut batch.bytes);
    }

    /// Removes the batches for shards that have closed.
    pub fn take_closed(&mut self, config: &Config) -> impl Iterator<Item = Bytes> {
        let closed = self.0.extract_if(.., |&shard, _| config.has_closed(shard));
        closed.map(|(_, batch)| batch.bytes.into())
    }

    pub fn waiting(&self) -> Destinations {
        let any = |is_near| self.0.values().any(|batch| batch.is_near == is_near);
        Destinations {
            near: any(true),
            far: any(false),
        }
    }

    /// Removes the batches that are to go now. Each comes with the id of its last packet.
    pub fn take(&mut self, going: Destinations) -> impl Iterator<Item = (ShardId, Bytes, u64)> {
        let goes = move |_: &ShardId, batch: &mut Batch| {
            (if batch.is_near { going.near } else { going.far })
                || batch.bytes.len() >= FULL_REQUEST_BYTES
        };
        self.0
            .extract_if(.., goes)
            .map(|(shard, batch)| (shard, batch.bytes.into(), batch.last_id))
    }
}
