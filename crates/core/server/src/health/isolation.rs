//! Whether this server has lost touch with every other site, without which nothing can be saved.
//!
//! It is judged much sooner than whether shards answer, because no failover can be mistaken for it.
//! Time is counted in ticks, so that a pause of this process is not taken for the others' silence. Nor is
//! overload, or its routes would move the load to the next server: ticks do not count while the loop is behind,
//! or the group is congested.

use directory::{LogId, ServerId};
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha12Rng;
use wire::ShardId;

use crate::{context::Context, messages::Message, overload::Shedder, rpc::Rpc};

/// Heartbeats come every tick. If they stop, the first probe has 300 ms to be answered.
const SILENCE: Limits = Limits {
    probe_from_ticks: 2,
    isolated_from_ticks: 5,
};
/// Hearing others does not show that they hear us. This allows for round trips of 700 ms.
const NO_REPLY: Limits = Limits {
    probe_from_ticks: 5,
    isolated_from_ticks: 12,
};
/// Beside the peer that was heard last, which may be the very one that has failed.
const OTHERS_PROBED: usize = 2;

struct Limits {
    probe_from_ticks: u32,
    isolated_from_ticks: u32,
}

pub(crate) struct Isolation {
    last_heard: Option<ServerId>,
    silent_ticks: u32,
    unanswered_ticks: u32,
    rng: ChaCha12Rng,
}

impl Isolation {
    pub fn new(rng: &mut ChaCha12Rng) -> Self {
        Self {
            last_heard: None,
            silent_ticks: 0,
            unanswered_ticks: 0,
            rng: ChaCha12Rng::from_rng(rng),
        }
    }

    pub fn is_isolated(&self) -> bool {
        self.silent_ticks >= SILENCE.isolated_from_ticks
            || self.unanswered_ticks >= NO_REPLY.isolated_from_ticks
    }

    pub fn on_frame(&mut self, from: ServerId, cx: &Context) {
        if self.silent_ticks > 0 && is_in_another_site(from, cx) {
            (self.last_heard, self.silent_ticks) = (Some(from), 0);
        }
    }

    pub fn on_probe_reply(&mut self) {
        self.unanswered_ticks = 0;
    }

    pub fn tick(&mut self, nearby: &[ShardId], cx: &Context, rpc: &mut Rpc, shedder: &Shedder) {
        let passed = u32::from(!shedder.is_behind() && !cx.congestion.is_severe());
        self.silent_ticks = self.silent_ticks.saturating_add(passed);
        self.unanswered_ticks = self.unanswered_ticks.saturating_add(passed);
        let is_overdue = self.silent_ticks >= SILENCE.probe_from_ticks
            || self.unanswered_ticks > NO_REPLY.probe_from_ticks;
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
        if is_overdue || self.unanswered_ticks >= NO_REPLY.probe_from_ticks {
            self.last_heard
                .into_iter()
                .for_each(|peer| rpc.send(peer, Message::Probe));
        }
    }
}

fn is_in_another_site(id: ServerId, cx: &Context) -> bool {
    let site_of = |id| cx.layout().members.get(&id).map(|member| member.site);
    site_of(id) != site_of(cx.me)
}
