//! Whether this server has lost touch with every other site, without which nothing can be saved.
//!
//! It is judged much sooner than whether shards answer, because no failover can be mistaken for it.
//! Times are by the [listening clock](crate::peers::Peers::listened), so neither a pause of this process nor an overload is taken
//! for the others' silence. In an overload, its routes would only move the load to the next server.

use std::time::Duration;

use directory::{LogId, ServerId};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha12Rng;
use wire::ShardId;

use crate::{context::Context, messages::Message, rpc::Rpc};

/// Heartbeats come every tick. If they stop, the first probe has 300 ms to be answered.
const SILENCE: Limits = Limits {
    probe_from: Duration::from_millis(200),
    isolated_from: Duration::from_millis(500),
};
/// Hearing others does not show that they hear us. This allows for round trips of 700 ms.
const NO_REPLY: Limits = Limits {
    probe_from: Duration::from_millis(500),
    isolated_from: Duration::from_millis(1200),
};
/// Beside the peer that was heard last, which may be the very one that has failed.
const OTHERS_PROBED: usize = 2;

struct Limits {
    probe_from: Duration,
    isolated_from: Duration,
}

pub(crate) struct Isolation {
    answered_at: Duration,
    rng: ChaCha12Rng,
}

impl Isolation {
    pub fn new(rng: &mut ChaCha12Rng) -> Self {
        Self {
            answered_at: Duration::ZERO,
            rng: ChaCha12Rng::from_rng(rng),
        }
    }

    pub fn is_isolated(&self, cx: &Context) -> bool {
        cx.peers.silence_from_afar() >= SILENCE.isolated_from
            || self.unanswered_for(cx) >= NO_REPLY.isolated_from
    }

    pub fn on_probe_reply(&mut self, cx: &Context) {
        self.answered_at = cx.peers.listened();
    }

    fn unanswered_for(&self, cx: &Context) -> Duration {
        cx.peers.listened() - self.answered_at
    }

    pub fn tick(&mut self, nearby: &[ShardId], cx: &Context, rpc: &mut Rpc) {
        let is_overdue = cx.peers.silence_from_afar() >= SILENCE.probe_from
            || self.unanswered_for(cx) > NO_REPLY.probe_from;
        if is_overdue {
            let layout = cx.layout();
            let placements = nearby
                .iter()
                .filter_map(|&shard| layout.placement(LogId::Shard(shard)));
            let holders = placements.flat_map(|placement| placement.holders.iter().copied());
            let remote = Vec::from_iter(holders.filter(|&id| is_in_another_site(id, cx)));
            for peer in remote
                .into_iter()
                .choose_multiple(&mut self.rng, OTHERS_PROBED)
            {
                rpc.send(peer, Message::Probe);
            }
        }
        if is_overdue || self.unanswered_for(cx) >= NO_REPLY.probe_from {
            cx.peers
                .last_heard_from_afar()
                .into_iter()
                .for_each(|peer| rpc.send(peer, Message::Probe));
        }
    }
}

fn is_in_another_site(id: ServerId, cx: &Context) -> bool {
    let site_of = |id| cx.layout().members.get(&id).map(|member| member.site);
    site_of(id) != site_of(cx.me)
}
