//! Whether this server is cut off together with some other sites, which have no majority of its site's shards.
//!
//! A zone that loses its links still hears itself, so none of its servers is [isolated](super::isolation). This goes by
//! whole sites, so that no failover can be mistaken for it, and counts ticks as that does.

use std::collections::{BTreeMap, BTreeSet};

use directory::{LogId, SPARE_REPLICAS, ServerId, SiteId};
use replication::TICK;
use wire::ShardId;

use crate::{context::Context, messages::Message, rpc::Rpc};

/// The first probe has 500 ms to be answered, and most sites send heartbeats anyway.
const CUT_OFF_FROM_TICKS: u32 = 6;

/// It costs nothing until one of the site's shards is late with a verdict. Then it calls the roll of their sites.
#[derive(Default)]
pub(crate) struct Minority(Option<RollCall>);

#[derive(Default)]
struct RollCall {
    ticks: u32,
    heard: BTreeSet<SiteId>,
}

impl Minority {
    pub fn is_cut_off(&self) -> bool {
        (self.0.as_ref()).is_some_and(|it| it.ticks >= CUT_OFF_FROM_TICKS)
    }

    pub fn on_frame(&mut self, from: ServerId, cx: &Context) {
        if let Some(roll) = &mut self.0 {
            roll.heard.extend(site_of(from, cx));
        }
    }

    pub fn call_the_roll(&mut self, cx: &Context) {
        self.0.get_or_insert_default();
        self.on_frame(cx.me, cx);
    }

    /// A tick `counts` unless an overload could explain the silence.
    pub fn tick(&mut self, counts: bool, nearby: &[ShardId], cx: &Context, rpc: &mut Rpc) {
        let was_cut_off = self.is_cut_off();
        let Some(roll) = &mut self.0 else { return };
        roll.ticks = roll.ticks.saturating_add(counts.into());
        let (mut in_reach, mut unheard) = (0, BTreeMap::<_, Vec<_>>::new());
        for log in nearby.iter().map(|&shard| LogId::Shard(shard)) {
            let mut heard = 0;
            for &id in cx.layout().placement(log).iter().flat_map(|it| &it.holders) {
                match site_of(id, cx).filter(|it| !roll.heard.contains(it)) {
                    Some(site) => unheard.entry(site).or_default().push(id),
                    None => heard += 1,
                }
            }
            // Its leader may reach sites that we cannot. Any sooner, it might only be using up its lease.
            let answers = was_cut_off && rpc.answered_within(log, 2 * TICK, cx.now);
            in_reach += usize::from(heard > SPARE_REPLICAS || answers);
        }
        if 2 * in_reach >= nearby.len() {
            self.0 = None;
            return;
        }
        for servers in unheard.into_values() {
            rpc.send(servers[roll.ticks as usize % servers.len()], Message::Probe);
        }
    }
}

fn site_of(id: ServerId, cx: &Context) -> Option<SiteId> {
    Some(cx.layout().members.get(&id)?.site)
}
