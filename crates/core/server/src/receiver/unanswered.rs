//! The batches that shards have yet to answer, kept so that they can be put to a new leader.
//!
//! A leader judges a resent packet as it would any replay, and a slot takes only one verdict. So nothing
//! is lost by resending too much or too little: the vehicle's own retry is always behind it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use wire::ShardId;

use super::pending::Pending;
use crate::messages::Forwarded;

/// Outlasts a failover. By then the vehicle has sent the same reports again, several times.
const KEEP_FOR: Duration = Duration::from_millis(1500);
/// About a second of all that a server can take. Batches beyond it are not kept.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Unanswered {
    by_shard: BTreeMap<ShardId, VecDeque<Sent>>,
    bytes: usize,
}

struct Sent {
    batch: Bytes,
    /// A batch is answered in order, but for the few packets that are held or refused.
    last_id: u64,
    at: Duration,
}

impl Unanswered {
    pub fn push(&mut self, shard: ShardId, batch: &Bytes, last_id: u64, now: Duration) {
        if self.bytes + batch.len() <= MAX_BYTES {
            self.bytes += batch.len();
            self.by_shard.entry(shard).or_default().push_back(Sent {
                batch: batch.clone(),
                last_id,
                at: now,
            });
        }
    }

    pub fn forget_the_old(&mut self, pending: &Pending, now: Duration) {
        self.by_shard.retain(|_, batches| {
            let is_over =
                |sent: &mut Sent| now >= sent.at + KEEP_FOR || !pending.is_waiting(sent.last_id);
            while let Some(sent) = batches.pop_front_if(is_over) {
                self.bytes -= sent.batch.len();
            }
            !batches.is_empty()
        });
    }

    /// Removes the batches of the shards that have closed, oldest first.
    pub fn take_closed(&mut self, has_closed: impl Fn(ShardId) -> bool) -> Vec<Bytes> {
        let closed = self.by_shard.extract_if(.., |&shard, _| has_closed(shard));
        let batches = Vec::from_iter(closed.flat_map(|(_, sent)| sent).map(|sent| sent.batch));
        self.bytes -= batches.iter().map(Bytes::len).sum::<usize>();
        batches
    }

    /// The shards that have had a batch since before `time`.
    pub fn owed_since(&self, time: Duration) -> impl Iterator<Item = ShardId> {
        let is_old =
            move |batches: &VecDeque<Sent>| batches.front().is_some_and(|sent| sent.at < time);
        self.by_shard
            .iter()
            .filter(move |(_, batches)| is_old(batches))
            .map(|(&shard, _)| shard)
    }

    /// What is still waiting, batch by batch and oldest first.
    pub fn of<'a>(
        &'a self,
        shard: ShardId,
        pending: &'a Pending,
    ) -> impl Iterator<Item = impl Iterator<Item = Forwarded<'a>>> {
        let batches = self.by_shard.get(&shard).into_iter().flatten();
        batches.map(|sent| Forwarded::all_in(&sent.batch).filter(|it| pending.is_waiting(it.id())))
    }
}
