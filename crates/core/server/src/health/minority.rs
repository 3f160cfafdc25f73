//! Whether this server is cut off together with some other sites, which have no majority of its site's shards.
//!
//! A zone that loses its links still hears itself, so none of its servers is [isolated](super::isolation). This goes by
//! whole sites, so that no failover can be mistaken for it, and keeps time as that does.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use directory::{LogId, SPARE_REPLICAS, ServerId, SiteId};
use replication::TICK;
use wire::ShardId;

use crate::{context::Context, messages::Message, rpc::Rpc};

/// Heartbeats come every tick.
const PROBE_FROM: Duration = Duration::from_millis(200);
/// The first probe has 500 ms to be answered.
const CUT_OFF_FROM: Duration = Duration::from_millis(700);
/// A leader that is cut off with us answers pings for another second.
const LEASES_END_BY: Duration = Duration::from_millis(1500);
/// Fewer could be only the late answers to its own probes.
const ROLLS_TO_EXPECT_MORE: u32 = 7;

/// A roll of the sites that have been heard, which begins again whenever they make a majority.
#[derive(Default)]
pub(crate) struct Minority {
    /// Only later frames count.
    began: Duration,
    /// Since when it has awaited a majority, by the listening clock. A server that only follows never hears one unasked,
    /// so this is `None` until it has some reason for doubt.
    awaited_since: Option<Duration>,
    /// How many rolls in a row were full within a tick, with no probe.
    full_unasked: u32,
}

impl Minority {
    pub fn is_cut_off(&self, cx: &Context) -> bool {
        self.waited(cx) >= Some(CUT_OFF_FROM)
    }

    fn waited(&self, cx: &Context) -> Option<Duration> {
        Some(cx.peers.listened() - self.awaited_since?)
    }

    /// It probes in this tick.
    pub fn doubt(&mut self, cx: &Context) {
        if self.awaited_since.is_none() {
            self.began = cx.now;
            self.awaited_since = Some(cx.peers.listened().saturating_sub(PROBE_FROM - TICK));
        }
    }

    pub fn tick(&mut self, nearby: &[ShardId], cx: &Context, rpc: &mut Rpc) {
        let leases_have_ended = self.waited(cx) > Some(LEASES_END_BY);
        let servers = cx.peers.heard_after(self.began).chain([cx.me]);
        let sites = BTreeSet::from_iter(servers.filter_map(|id| site_of(id, cx)));
        let probes = self.waited(cx).filter(|it| *it >= PROBE_FROM);
        let (mut in_reach, mut unheard) = (0, BTreeMap::<_, Vec<_>>::new());
        for log in nearby.iter().map(|&shard| LogId::Shard(shard)) {
            let mut heard = 0;
            for &id in cx.layout().placement(log).iter().flat_map(|it| &it.holders) {
                match site_of(id, cx).filter(|it| !sites.contains(it)) {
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
            self.began = cx.now;
            self.awaited_since =
                (self.full_unasked >= ROLLS_TO_EXPECT_MORE).then_some(cx.peers.listened());
        } else if let Some(waited) = probes {
            let nth = waited.as_millis() / TICK.as_millis();
            for servers in unheard.into_values() {
                rpc.send(servers[nth as usize % servers.len()], Message::Probe);
            }
        }
    }
}

fn site_of(id: ServerId, cx: &Context) -> Option<SiteId> {
    Some(cx.layout().members.get(&id)?.site)
}
