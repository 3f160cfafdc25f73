//! Keeps a large site's quiet shards on the same few servers.
//!
//! At a light load a report's cost is in frames, syncs and wake-ups. Those are shared by all the logs that two servers
//! have in common, so a site with one leader costs hardly more than a site with one log.
//!
//! Each move joins a larger set of one leader's replicas than it leaves, so moves come to an end. Replicas scatter again
//! only from a server that has twice the load that gathering could have given it.

use std::cmp::Reverse;

use super::{LEADER_WEIGHT, Place, Planner};
use crate::{LogId, REPLICAS, ServerId, SiteId};

/// From this size, a site has a server to lead its own shards and one to follow each other site's.
pub(super) const SERVERS_OF_A_LARGE_SITE: usize = REPLICAS;
/// Open replicas. The mean is five, so no disk fills over 1.6 times as fast as it otherwise would.
pub(super) const MOST_GATHERED: usize = 8;
/// A server is quiet up to the work of leading this many times the least rate for which a shard splits.
const QUIET_UP_TO: u64 = 10;

impl Planner<'_> {
    /// Moves the replica in `slot` to the server of its site that has the most of its leader's.
    pub(super) fn gather(&self, log: LogId, place: Place, slot: usize) -> Option<Place> {
        let (from, leader) = (place.target[slot], place.target[0]);
        let LogId::Shard(id) = log else { return None };
        (self.gathers_in(self.site(from)) && self.gathers_in(self.site(leader))).then_some(())?;
        let load = self.observed.loads.get(&id).filter(|it| it.is_at_rest)?;
        let companions = |id| self.led_by(if slot == 0 { id } else { leader }, id);
        let (weight, here) = (work(load.peak, slot), companions(from));
        // Only those that share a log with a server can tell that it is slow, so it must have some that will stay.
        let (held, led) = (self.servers[&from].open_replicas, self.led_by(from, from));
        let may_go = here
            + if slot == 0 || led > MOST_GATHERED / 2 {
                0
            } else {
                led
            };
        (held > may_go).then_some(())?;
        let free = self.free_in(self.site(from), &place.target).filter(|&to| {
            companions(to) >= here
                && (slot == 0 || self.led_by(to, to) == 0)
                && self.can_gather(weight, to)
                && self.space_with(log, to).is_none_or(|it| it.is_roomy())
        });
        let to = free.min_by_key(|&id| Reverse(companions(id)))?;
        Some(self.replacing(place, slot, to))
    }

    /// Whether a replica that must move anyway would be gathered on server `to`.
    pub(super) fn has_companions_on(&self, log: LogId, to: ServerId) -> bool {
        let LogId::Shard(id) = log else { return false };
        self.gathers_in(self.site(to))
            && self.led_by(self.layout.shards[&id].placement.target[0], to) > 0
            && (self.observed.loads.get(&id)).is_some_and(|it| self.can_gather(it.peak, to))
    }

    /// Whether the replica in `slot` is to stay, although `to` has less to do.
    pub(super) fn stays_gathered(&self, place: Place, slot: usize, to: ServerId) -> bool {
        let from = place.target[slot];
        let would_be_unwatched = self.servers[&to].open_replicas == 0;
        self.gathers_in(self.site(from))
            && self.servers[&from].load.least < 2 * self.quiet_load()
            && self.servers[&from].open_replicas <= 2 * MOST_GATHERED
            && (slot == 0 || !would_be_unwatched)
    }

    fn gathers_in(&self, site: SiteId) -> bool {
        self.layout.gathers && self.chooser.map.servers_in(site) >= SERVERS_OF_A_LARGE_SITE
    }

    fn can_gather(&self, work: u64, to: ServerId) -> bool {
        let has = self.servers[&to];
        has.open_replicas < MOST_GATHERED && has.peak + work <= self.quiet_load()
    }

    fn quiet_load(&self) -> u64 {
        QUIET_UP_TO * work(self.observed.autosplit.min_reports_per_min(), 0)
    }

    /// How many of `leader`'s open shards `holder` has.
    fn led_by(&self, leader: ServerId, holder: ServerId) -> usize {
        self.companions[&leader].get(&holder).copied().unwrap_or(0)
    }

    /// Counts the replicas of an open shard that has come to `place`, or has left it.
    pub(super) fn count_gathered(&mut self, log: LogId, place: Place, has_come: bool) {
        let (LogId::Shard(id), true) = (log, self.layout.gathers) else {
            return;
        };
        let peak = self.observed.loads.get(&id).map_or(0, |it| it.peak);
        for (slot, id) in place.target.into_iter().enumerate() {
            let companions = self.companions[&place.target[0]].entry(id).or_default();
            let total = &mut self.servers[&id].peak;
            (*companions, *total) = match has_come {
                true => (*companions + 1, *total + work(peak, slot)),
                false => (*companions - 1, *total - work(peak, slot)),
            };
        }
    }
}

/// Of the replica in `slot`, for these reports.
pub(super) fn work(reports: u64, slot: usize) -> u64 {
    reports * if slot == 0 { LEADER_WEIGHT } else { 1 }
}
