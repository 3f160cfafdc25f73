//! Whether this server is cut off together with some other sites, which have no majority of its site's shards.
//!
//! A zone that loses its links still hears itself, so none of its servers is [isolated](super::isolation). This goes by
//! whole sites, so that no failover can be mistaken for it, and counts ticks as that does.

use std::collections::{BTreeMap, BTreeSet};

use directory::{LogId, SPARE_REPLICAS, ServerId, SiteId};
use replication::TICK;
use wire::ShardId;

use crate::{context::Context, messages::Message, rpc::Rpc};

/// Heartbeats come every tick.
const PROBE_FROM_TICKS: u32 = 2;
/// The first probe has 500 ms to be answered.
const CUT_OFF_FROM_TICKS: u32 = 7;
/// A leader that is cut off with us answers pings for another second.
const LEASES_END_BY_TICKS: u32 = 15;

/// A roll of the sites that have been heard, which begins again whenever they make a majority.
#[derive(Default)]
pub(crate) struct Minority {
    heard: BTreeSet<SiteId>,
    /// Since the roll began. A server that only follows never hears a majority unasked, so its roll is `None` until it has
    /// some reason for doubt.
    ticks: Option<u32>,
    /// How many rolls in a row were full within a tick, with no probe.
    full_unasked: u32,
}

impl Minority {
    pub fn is_cut_off(&self) -> bool {
        self.ticks >= Some(CUT_OFF_FROM_TICKS)
    }

    pub fn on_frame(&mut self, from: ServerId, cx: &Context) {
        self.heard.extend(site_of(from, cx));
    }

    pub fn doubt(&mut self) {
        if self.ticks.is_none() {
            self.heard.clear();
            self.ticks = Some(PROBE_FROM_TICKS - 1);
        }
    }

    /// A tick `counts` unless an overload could explain the silence.
    pub fn tick(&mut self, counts: bool, nearby: &[ShardId], cx: &Context, rpc: &mut Rpc) {
        let leases_have_ended = self.ticks >= Some(LEASES_END_BY_TICKS);
        self.on_frame(cx.me, cx);
        self.ticks = self.ticks.map(|it| it.saturating_add(counts.into()));
        let probes = self.ticks.filter(|it| *it >= PROBE_FROM_TICKS);
        let (mut in_reach, mut unheard) = (0, BTreeMap::<_, Vec<_>>::new());
        for log in nearby.iter().map(|&shard| LogId::Shard(shard)) {
            let mut heard = 0;
            for &id in cx.layout().placement(log).iter().flat_map(|it| &it.holders) {
                match site_of(id, cx).filter(|it| !self.heard.contains(it)) {
                    Some(_) if probes.is_none() => {}
                    Some(site) => unheard.entry(site).or_default().push(id),
                    None => heard += 1,
                }
            }
            // Its leader may reach sites that we cannot.
            let answers = leases_have_ended && rpc.answered_within(log, 2 * TICK, cx.now);
            in_reach += usize::from(heard > SPARE_REPLICAS || answers);
        }
        let is_full = 2 * in_reach >= nearby.len();
        self.full_unasked = match is_full && probes.is_none() {
            true => self.full_unasked.saturating_add(1),
            false => 0,
        };
        if is_full {
            self.heard.clear();
            // Fewer could be only the late answers to its own probes.
            self.ticks = (self.full_unasked >= CUT_OFF_FROM_TICKS).then_some(0);
        } else if let Some(nth) = probes {
            for servers in unheard.into_values() {
                rpc.send(servers[nth as usize % servers.len()], Message::Probe);
            }
        }
    }
}

fn site_of(id: ServerId, cx: &Context) -> Option<SiteId> {
    Some(cx.layout().members.get(&id)?.site)
}
