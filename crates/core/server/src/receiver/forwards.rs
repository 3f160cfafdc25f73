//! The questions that wait for the batch interval, to go to each shard as one request.

use std::collections::BTreeMap;

use directory::LogId;
use wire::ShardId;

use super::unanswered::Unanswered;
use crate::{encoding, local::Local, peers::RequestBody, shard::Forwarded};

/// There is no gain in batching more, so a request this long goes at once.
const FULL_REQUEST_BYTES: usize = 256 << 10;

/// Shards whose home is this server's site, and all others.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reach {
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
    pub fn push(&mut self, forwarded: &Forwarded<'_>, local: &Local) {
        let shard = forwarded.session().shard();
        let batch = self.0.entry(shard).or_insert_with(|| {
            let home = local
                .layout()
                .placement(LogId::Shard(shard))
                .map(|placement| placement.home);
            let here = local.layout().members.get(&local.me).map(|me| me.site);
            Batch {
                is_near: home == here,
                bytes: Vec::new(),
                last_id: 0,
            }
        });
        batch.last_id = forwarded.id();
        encoding::put(forwarded, &mut batch.bytes);
    }

    pub fn waiting(&self) -> Reach {
        let any = |is_near| self.0.values().any(|batch| batch.is_near == is_near);
        Reach {
            near: any(true),
            far: any(false),
        }
    }

    pub fn send(&mut self, going: Reach, unanswered: &mut Unanswered, local: &mut Local) {
        let goes = |_: &ShardId, batch: &mut Batch| {
            (if batch.is_near { going.near } else { going.far })
                || batch.bytes.len() >= FULL_REQUEST_BYTES
        };
        for (shard, batch) in self.0.extract_if(.., goes) {
            let bytes = batch.bytes.into();
            unanswered.push(shard, &bytes, batch.last_id, local.now);
            local.request(LogId::Shard(shard), RequestBody::Verdicts(bytes));
        }
    }
}
