//! Gets this process a range of nonces that nobody has had before.

use std::time::Duration;

use directory::{LogId, Phase};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha12Rng;
use wire::ShardId;

use crate::{context::Context, messages::Call, rpc::Rpc};

const ASK_INTERVAL: Duration = Duration::from_millis(200);
/// Children have far fewer ranges to grant than roots, so they are asked only after a second without one.
const ASKS_OF_ROOTS_ALONE: u64 = 5;
/// Half a range: 40 seconds of acks at the most that one server can send.
const RENEW_BELOW: u32 = wire::AckNonce::COUNTERS / 2;

pub(super) struct Nonces {
    /// Requests are numbered from 1. A grant is taken only for a later request than the last one
    /// taken, so a reply that arrives twice cannot start the same range again.
    asked: u64,
    taken: u64,
    next_ask: Duration,
    rng: ChaCha12Rng,
}

impl Nonces {
    pub fn new(rng: &mut impl Rng) -> Self {
        Self {
            asked: 0,
            taken: 0,
            next_ask: Duration::ZERO,
            rng: ChaCha12Rng::from_rng(rng),
        }
    }

    /// Any shard that has opened will do, even one that has split.
    pub fn tick(&mut self, left: Option<u32>, nearby: &[ShardId], cx: &Context, rpc: &mut Rpc) {
        // No shard grants anything before there is a time, so until then asking would only delay the next try.
        if is_low(left) && cx.now >= self.next_ask && cx.stamp().is_some() {
            self.next_ask = cx.now + ASK_INTERVAL;
            self.asked += 1;
            let all: Vec<_> = cx.layout().roots().collect();
            let among = if self.asked.is_multiple_of(2) || nearby.is_empty() {
                &all
            } else {
                nearby
            };
            let mut children = Vec::new();
            if self.asked.saturating_sub(self.taken) > ASKS_OF_ROOTS_ALONE {
                // One that is listed as ready may have opened since the control group stopped.
                let shards = cx.layout().shards.iter();
                let may_grant = shards.filter(|(id, it)| !id.is_root() && it.phase >= Phase::Ready);
                children.extend(may_grant.map(|(id, _)| *id));
            }
            for shards in [among, &children] {
                if let Some(&shard) = shards.choose(&mut self.rng) {
                    rpc.call(cx, LogId::Shard(shard), self.asked, Call::GrantNonces);
                }
            }
        }
    }

    pub fn refuse_earlier_requests(&mut self) {
        self.taken = self.asked;
    }

    /// Whether the range granted for `request` is to replace the one that has so many nonces `left`.
    pub fn takes_grant(&mut self, request: u64, left: Option<u32>) -> bool {
        let is_wanted = request > self.taken && is_low(left);
        if is_wanted {
            self.taken = request;
        }
        is_wanted
    }
}

fn is_low(left: Option<u32>) -> bool {
    left.is_none_or(|left| left < RENEW_BELOW)
}
