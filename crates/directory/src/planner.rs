//! Decides which replicas move: off servers that are gone or leaving, then towards an even spread.
//!
//! The planner only names targets. A log reaches its target in one joint change, so each membership
//! that it ever has is some target, and no target has more than two servers in a site.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Layout, LogId, MOST_IN_A_SITE, Placement, REPLICAS, ServerId, SiteId};

type Target = [ServerId; REPLICAS];

impl Layout {
    /// Aims logs at better targets. `present` servers can take replicas now. `away` ones have been
    /// silent for long enough to be replaced. Those in neither set are left as they are.
    pub fn plan(&mut self, present: &BTreeSet<ServerId>, away: &BTreeSet<ServerId>) {
        let mut planner = Planner::new(self, present, away);
        let mut moves = Vec::new();
        for (log, placement) in self.placements() {
            if let Some(target) = planner.repair(placement).or_else(|| planner.improve(log, placement)) {
                planner.note_move(log, placement, target);
                moves.push((log, target));
            }
        }
        for (log, target) in moves {
            self.placement_mut(log).expect("it was listed above").aim(target);
        }
    }
}

struct Planner<'a> {
    layout: &'a Layout,
    away: &'a BTreeSet<ServerId>,
    /// The servers that may take replicas, by site.
    takers: BTreeMap<SiteId, Vec<ServerId>>,
    /// Those sites, nearest to each site first. Sorting them for each slot would stall a large group's loop.
    nearest: BTreeMap<SiteId, Vec<SiteId>>,
    /// How many shards aim at each server. The control group is too light to count.
    load: BTreeMap<ServerId, usize>,
    /// Servers involved in a move. Repair is urgent, but a mere improvement waits for them.
    busy: BTreeSet<ServerId>,
}

impl<'a> Planner<'a> {
    fn new(layout: &'a Layout, present: &BTreeSet<ServerId>, away: &'a BTreeSet<ServerId>) -> Self {
        let mut takers = BTreeMap::<_, Vec<_>>::new();
        for (id, member) in layout.servers().filter(|(id, member)| present.contains(id) && !member.draining) {
            takers.entry(member.site).or_default().push(id);
        }
        let nearest_to = |&home: &SiteId| {
            let mut sites = Vec::from_iter(takers.keys().copied());
            sites.sort_by_cached_key(|&site| layout.remoteness(home, site));
            (home, sites)
        };
        let nearest = layout.sites.keys().map(nearest_to).collect();
        let mut load: BTreeMap<_, _> = layout.members.keys().map(|&id| (id, 0)).collect();
        for id in layout.shards.iter().flat_map(|placement| placement.target) {
            *load.entry(id).or_default() += 1;
        }
        let moving = layout.placements().filter(|(_, placement)| placement.is_moving());
        let busy = moving.flat_map(|(_, placement)| placement.holders.iter().copied()).collect();
        Self { layout, away, takers, nearest, load, busy }
    }

    /// Replaces every unfit server for which there is a replacement.
    fn repair(&self, placement: &Placement) -> Option<Target> {
        let mut target = placement.target;
        for slot in 0..REPLICAS {
            let id = target[slot];
            if self.layout.removed.contains(&id)
                || self.layout.members[&id].draining
                || self.away.contains(&id)
            {
                target[slot] = self.best_for(placement.home, &target, slot).unwrap_or(id);
            }
        }
        (target != placement.target).then(|| self.nearest_first(placement.home, target))
    }

    /// Moves one replica to a site that has none or is nearer, or to an emptier server in its own site.
    fn improve(&self, log: LogId, placement: &Placement) -> Option<Target> {
        let (home, target) = (placement.home, placement.target);
        let is_present =
            |id: &ServerId| self.takers.get(&self.site(*id)).is_some_and(|here| here.contains(id));
        if target.iter().any(|id| self.busy.contains(id)) || !target.iter().all(is_present) {
            return None;
        }
        (0..REPLICAS).rev().find_map(|slot| {
            let (from, to) = (target[slot], self.best_for(home, &target, slot)?);
            let [was, would_be] = [from, to].map(|id| self.site_cost(home, &target, slot, self.site(id)));
            let evens_out = self.site(from) == self.site(to) && self.load[&from] >= self.load[&to] + 2;
            let better = would_be < was || evens_out && log != LogId::Control;
            (better && !self.busy.contains(&to)).then(|| {
                let mut moved = target;
                moved[slot] = to;
                self.nearest_first(home, moved)
            })
        })
    }

    /// The best server for `slot` that is not in `target` yet.
    fn best_for(&self, home: SiteId, target: &Target, slot: usize) -> Option<ServerId> {
        (0..MOST_IN_A_SITE).find_map(|sharing| {
            let sites =
                self.nearest[&home].iter().filter(|&&site| self.sharing(target, slot, site) == sharing);
            let free = |site| self.takers[site].iter().copied().filter(|id| !target.contains(id));
            sites.map(free).find_map(|free| free.min_by_key(|id| self.load[id]))
        })
    }

    /// A site of its own matters more to a replica than a near one.
    fn site_cost(&self, home: SiteId, target: &Target, slot: usize, site: SiteId) -> (usize, u64) {
        (self.sharing(target, slot, site), self.layout.remoteness(home, site))
    }

    /// How many of the other slots are in `site`.
    fn sharing(&self, target: &Target, slot: usize, site: SiteId) -> usize {
        (0..REPLICAS).filter(|&other| other != slot && self.site(target[other]) == site).count()
    }

    /// The first of a target leads, and should be where the vehicles are.
    fn nearest_first(&self, home: SiteId, mut target: Target) -> Target {
        target.sort_by_key(|&id| self.layout.remoteness(home, self.site(id)));
        target
    }

    fn note_move(&mut self, log: LogId, from: &Placement, to: Target) {
        self.busy.extend(from.target.into_iter().chain(to));
        if log != LogId::Control {
            from.target.iter().for_each(|id| *self.load.entry(*id).or_default() -= 1);
            to.iter().for_each(|id| *self.load.entry(*id).or_default() += 1);
        }
    }

    fn site(&self, id: ServerId) -> SiteId {
        self.layout.members[&id].site
    }
}
