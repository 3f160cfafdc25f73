//! Gets this process a range of nonces that nobody has had before.

use std::time::Duration;

use directory::LogId;
use keys::{AckSealer, NonceRange};
use rand::seq::IndexedRandom;
use wire::ShardId;

use crate::{local::Local, messages::Call};

const ASK_EVERY: Duration = Duration::from_millis(200);
/// Half a range: 40 seconds of acks at the most that one server can send.
const RENEW_BELOW: u32 = wire::AckNonce::COUNTERS / 2;

#[derive(Default)]
pub(super) struct Nonces {
    /// Requests are numbered from 1. A grant is taken only for a later request than the last one
    /// taken, so a reply that arrives twice cannot start the same range again.
    asked: u64,
    taken: u64,
    next_ask: Duration,
}

impl Nonces {
    /// Any shard will do, so a server that could acknowledge anything at all can get a range.
    pub fn tick(&mut self, left: Option<u32>, nearby: &[ShardId], local: &mut Local) {
        // No shard grants anything before there is a time, so until then asking would only delay the next try.
        if is_low(left) && local.now >= self.next_ask && local.stamp().is_some() {
            self.next_ask = local.now + ASK_EVERY;
            self.asked += 1;
            let all: Vec<_> = local.layout().shard_ids().collect();
            let among = if self.asked.is_multiple_of(2) || nearby.is_empty() {
                &all
            } else {
                nearby
            };
            if let Some(&shard) = among.choose(&mut local.rng) {
                local.call(LogId::Shard(shard), self.asked, Call::GrantNonces);
            }
        }
    }

    /// Returns a sealer to replace the one that has so many nonces `left`.
    pub fn granted(
        &mut self,
        request: u64,
        range: NonceRange,
        left: Option<u32>,
    ) -> Option<AckSealer> {
        (request > self.taken && is_low(left)).then(|| {
            self.taken = request;
            AckSealer::new(range)
        })
    }
}

fn is_low(left: Option<u32>) -> bool {
    left.is_none_or(|left| left < RENEW_BELOW)
}
