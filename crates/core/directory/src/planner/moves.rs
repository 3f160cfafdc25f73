//! Which replicas move: off servers that are gone, leaving or low, then off crowded disks, then to better
//! sites, and then to quieter servers. A replica moves only to a disk that can spare the room for it.

use std::cmp::Reverse;

use super::{
    Place, Planner, Seeker, Sites,
    sites::{Cost, times},
};
use crate::{DiskLevel, DiskSpace, LogId, MAX_PER_SITE, Placement, REPLICAS, ServerId, SiteId};

impl Planner<'_> {
    pub(super) fn plan_moves(&mut self) -> Vec<(LogId, Place)> {
        let mut moves = Vec::new();
        // The largest go first, while there is most room for them, and relieve a crowded disk soonest.
        let mut placements = Vec::from_iter(self.layout.lasting_placements().enumerate());
        placements.sort_by_cached_key(|(_, (log, _))| Reverse(self.bytes_of(*log)));
        let turns = self.layout.turns_to_plan();
        for (nth, (log, placement)) in placements {
            let is_its_turn = nth % turns == self.observed.turn % turns;
            let from = Place::from(placement);
            if let Some(to) = self
                .repair(log, placement)
                .or_else(|| self.take_back(log, placement))
                .or_else(|| is_its_turn.then(|| self.improve(log, from))?)
            {
                self.note_move(log, from, to);
                moves.push((log, to));
            }
        }
        moves
    }

    pub(super) fn is_unfit(&self, id: ServerId) -> bool {
        self.layout.removed.contains(&id)
            || self.layout.members[&id].draining
            || self.observed.away.contains(&id)
            // A low disk may never become full, since its shards refuse reports first.
            || self.space(id).is_some_and(|it| it.level() >= DiskLevel::Low)
    }

    /// Replaces every unfit server for which there is a replacement.
    fn repair(&self, log: LogId, placement: &Placement) -> Option<Place> {
        let mut place = Place::from(placement);
        for slot in 0..REPLICAS {
            let id = place.target[slot];
            if self.unfit.contains(&id) || placement.is_moving() && self.cannot_finish_copy(log, id)
            {
                let fits = |to| self.space_with(log, to).is_none_or(DiskSpace::has_headroom);
                place.target[slot] = self
                    .best_for(log, place, slot, fits)
                    .or_else(|| self.stays_instead(log, placement, place, slot))
                    .unwrap_or(id);
            }
        }
        (place.target != placement.target).then(|| self.nearest_first(place.home, place.target))
    }

    /// A server that was to leave, and had better stay than the full one in `slot`. A full newcomer is sent no entries,
    /// so it would never catch up, and the other newcomers could not become voters without it.
    fn stays_instead(
        &self,
        log: LogId,
        placement: &Placement,
        place: Place,
        slot: usize,
    ) -> Option<ServerId> {
        let is_full =
            |space: Option<DiskSpace>| space.is_some_and(|it| it.level() == DiskLevel::Full);
        let can_stay = |id| placement.holders.contains(&id) && !is_full(self.space_with(log, id));
        is_full(self.space(place.target[slot]))
            .then(|| self.best_for(log, place, slot, can_stay))?
    }

    /// Keeps a replica on a server that has come back while it was being replaced, if it would otherwise be deleted
    /// there and later copied back. No move that was made for the better can be undone by this.
    fn take_back(&self, log: LogId, placement: &Placement) -> Option<Place> {
        let place = placement.is_moving().then(|| Place::from(placement))?;
        let leaving = placement.holders.iter().copied();
        let mut leaving = leaving.filter(|id| {
            !place.target.contains(id) && self.is_taker(*id) && !self.layout.reservations.holds(*id)
        });
        leaving.find_map(|back| {
            self.space_with(log, back)
                .is_none_or(|space| !space.is_crowded())
                .then_some(())?;
            // The stand-in is the worst placed of them, or else the one that has the least of the history.
            let slots = (0..REPLICAS).filter(|&slot| {
                // A newcomer may have taken its place in its own site.
                let target = self.replacing(place, slot, back).target;
                self.layout.is_spread(&target) && self.is_better(log, place, slot, back)
            });
            let slot = slots.max_by_key(|&slot| {
                let id = place.target[slot];
                (
                    self.site_cost(log, place, slot, id),
                    self.bytes_to_copy(log, id),
                )
            })?;
            Some(self.replacing(place, slot, back))
        })
    }

    /// Follows the shard's vehicles, or moves replicas off a crowded disk, to better sites or to a quieter server.
    fn improve(&self, log: LogId, place: Place) -> Option<Place> {
        let is_free = |id: &ServerId| !self.busy.contains(id) && self.is_taker(*id);
        if !place.target.iter().all(is_free)
            || matches!(log, LogId::Shard(id) if self.is_splitting(id))
        {
            return None;
        } else if let Some(home) = self.new_home(log, place.home) {
            // The replicas follow a few at a time, as they do to any better sites.
            return Some(self.nearest_first(home, place.target));
        }
        let slots = || (0..REPLICAS).rev();
        let is_ready = |to: &Place| to.target.iter().all(is_free);
        slots()
            .find_map(|slot| self.relieve_disk(log, place, slot).filter(is_ready))
            .or_else(|| self.step_to_better_sites(log, place).filter(is_ready))
            .or_else(|| slots().find_map(|slot| self.even_out(log, place, slot).filter(is_ready)))
            .or_else(|| {
                (0..REPLICAS)
                    .find_map(|slot| self.gather(log, place, slot))
                    .filter(is_ready)
            })
    }

    /// A disk that is merely crowded is not worth a zone's majority.
    fn relieve_disk(&self, log: LogId, place: Place, slot: usize) -> Option<Place> {
        let from = place.target[slot];
        (self.is_crowded(from) && self.bytes_of(log) > 0).then_some(())?;
        let stays_roomy = |to| self.space_with(log, to).is_none_or(DiskSpace::is_roomy);
        let to = self.best_for(log, place, slot, stays_roomy)?;
        let [before, after] = [from, to].map(|id| self.site_cost(log, place, slot, id));
        (after.one_zone_has_a_majority <= before.one_zone_has_a_majority)
            .then(|| self.replacing(place, slot, to))
    }

    /// Moves as few replicas towards the best five sites as will make the log better placed.
    fn step_to_better_sites(&self, log: LogId, mut place: Place) -> Option<Place> {
        let (target, held) = (place.target, self.sites_of(place.target));
        let seeker = self.seeker(log, place.home, &held);
        let takes_any = |to: &ServerId| target.iter().all(|&from| self.may_move(log, from, *to));
        let servers = |site| {
            times(site, &held)
                + self
                    .free_in(site, &target)
                    .filter(takes_any)
                    .take(MAX_PER_SITE)
                    .count()
        };
        // No ack waits for a closed shard, so nearness is not worth a copy of its history.
        let cost = |sites: &Sites| match self.chooser.cost(seeker, sites) {
            cost if self.is_closed(log) => cost.risk(),
            cost => cost,
        };
        let present = Some(cost(&held)).filter(|it| *it > Cost::default())?;
        let best = self
            .chooser
            .best(seeker, servers)
            .filter(|it| cost(it) < present)?;
        let step = steps(held, best).find(|it| cost(it) < present)?;
        for slot in (0..REPLICAS).filter(|&slot| step[slot] != held[slot]) {
            let so_far = place.target;
            let free = self.free_in(step[slot], &so_far).filter(takes_any);
            place.target[slot] = free.min_by_key(|&id| self.cost(log, id))?;
        }
        Some(self.nearest_first(place.home, place.target))
    }

    fn even_out(&self, log: LogId, place: Place, slot: usize) -> Option<Place> {
        let from = place.target[slot];
        let free = self.free_in(self.site(from), &place.target);
        let fitting = free.filter(|&to| self.may_move(log, from, to));
        let to = fitting.min_by_key(|&id| self.cost(log, id))?;
        (self.is_better(log, place, slot, to) && !self.stays_gathered(place, slot, to))
            .then(|| self.replacing(place, slot, to))
    }

    /// Nothing may move to a disk from which it would only be moved off again.
    fn may_move(&self, log: LogId, from: ServerId, to: ServerId) -> bool {
        self.space_with(log, to).is_none_or(|space| {
            !space.is_crowded() || self.is_crowded(from) && space.has_headroom()
        })
    }

    fn is_crowded(&self, id: ServerId) -> bool {
        self.space(id).is_some_and(DiskSpace::is_crowded)
    }

    /// A root's home is where its vehicles enrol, so it stays. It follows them by splitting.
    fn new_home(&self, log: LogId, home: SiteId) -> Option<SiteId> {
        match log {
            LogId::Shard(id) if !id.is_root() => {
                self.better_home(home, *self.rates.get(&log)?, self.observed.loads.get(&id)?)
            }
            _ => None,
        }
    }

    /// Whether `to` is in a better site than the server in `slot`, or in the same one and clearly less busy.
    ///
    /// The gap must be half as much again as the replica weighs, so a move can never make its own reverse look good.
    /// It must also be a sixth of the busier server's load, or light replicas would chase every drift of heavy ones.
    ///
    /// Balancing stops with gaps just under that, and noise would carry them over one by one, each for a copy of a
    /// replica's history. So between two servers that have come to rest, the gap must be a third wider.
    fn is_better(&self, log: LogId, place: Place, slot: usize, to: ServerId) -> bool {
        let from = place.target[slot];
        if self.site(from) != self.site(to) {
            return self.site_cost(log, place, slot, to) < self.site_cost(log, place, slot, from);
        }
        self.rates.get(&log).is_some_and(|&rate| {
            let busier = self.servers[&from].load.least;
            let gap = busier.saturating_sub(self.servers[&to].load.most);
            let is_unsettled = self.unsettled.contains(&from) || self.unsettled.contains(&to);
            let gap = if is_unsettled { gap } else { 3 * gap / 4 };
            2 * gap >= 3 * self.weight(rate, slot).least
                && 6 * gap >= busier
                && self.is_either_an_outlier(from, to, is_unsettled)
        })
    }

    /// Whether `busy` has over 5/4 of its site's mean load or 3/2 of the group's, or `quiet` under 3/5 of its site's.
    /// A move between two ordinary servers relieves nobody who needs it, and unsettles ten, so one late split could set off a chain of them.
    ///
    /// Balancing stops just short of these bars too, so at rest each is an eighth further off.
    fn is_either_an_outlier(&self, busy: ServerId, quiet: ServerId, is_unsettled: bool) -> bool {
        let site = self.site(busy);
        let mean = self.sites[&site]
            .load
            .map(|it| it / self.takers_in(site).max(1));
        let with_margin = |load: u64| if is_unsettled { load } else { load + load / 8 };
        4 * self.servers[&busy].load.least > 5 * with_margin(mean.most)
            || 2 * self.servers[&busy].load.least > 3 * with_margin(self.mean_load)
            || 5 * with_margin(self.servers[&quiet].load.most) < 3 * mean.least
    }

    /// The best server for `slot` that is not in the target yet.
    fn best_for(
        &self,
        log: LogId,
        place: Place,
        slot: usize,
        fits: impl Fn(ServerId) -> bool,
    ) -> Option<ServerId> {
        let held = self.sites_of(place.target);
        let others = [&held[..slot], &held[slot + 1..]].concat();
        let free = |site| self.free_in(site, &place.target).filter(|id| fits(*id));
        let seeker = self.seeker(log, place.home, &held);
        let site =
            (self.chooser).best_beside(seeker, &others, |site| free(site).next().is_some())?;
        free(site).min_by_key(|&id| self.cost(log, id))
    }

    fn seeker<'a>(&self, log: LogId, home: SiteId, held: &'a Sites) -> Seeker<'a> {
        let share = self.shares.get(&log).copied().unwrap_or(0);
        Seeker { home, held, share }
    }

    /// Of having `id` in `slot`.
    fn site_cost(&self, log: LogId, place: Place, slot: usize, id: ServerId) -> Cost {
        let [held, mut with] = [self.sites_of(place.target); 2];
        with[slot] = self.site(id);
        self.chooser
            .cost(self.seeker(log, place.home, &held), &with)
    }

    /// A shard may have grown since its target was chosen, and the move would then never end.
    fn cannot_finish_copy(&self, log: LogId, to: ServerId) -> bool {
        let bytes = self.bytes_to_copy(log, to);
        self.space(to)
            .is_some_and(|space| !space.after(bytes).has_headroom())
    }

    pub(super) fn replacing(&self, mut place: Place, slot: usize, with: ServerId) -> Place {
        place.target[slot] = with;
        self.nearest_first(place.home, place.target)
    }

    fn note_move(&mut self, log: LogId, from: Place, to: Place) {
        self.busy.extend(from.target.into_iter().chain(to.target));
        for id in to.target.into_iter().filter(|id| !from.target.contains(id)) {
            self.expect_copy(log, id);
        }
        if let Some(&rate) = self.rates.get(&log) {
            self.subtract(from, rate);
            self.add(to, rate);
            self.count_gathered(log, from, false);
            self.count_gathered(log, to, true);
            self.count(from.target, -self.shares[&log]);
            self.count(to.target, self.shares[&log]);
        }
    }
}

/// Each way to go part of the way `to` other sites, those that change least first. The last goes all the way.
fn steps(from: Sites, to: Sites) -> impl Iterator<Item = Sites> {
    let only_in = |a: Sites, b: Sites| {
        (0..REPLICAS).filter(move |&slot| times(a[slot], &a[..=slot]) > times(a[slot], &b))
    };
    let swaps = Vec::from_iter(only_in(from, to).zip(only_in(to, from)));
    let mut subsets = Vec::from_iter(1_u32..1 << swaps.len());
    subsets.sort_by_key(|it| it.count_ones());
    let step = move |subset: u32| {
        let mut sites = from;
        for (nth, &(leaving, joining)) in swaps.iter().enumerate() {
            if subset >> nth & 1 == 1 {
                sites[leaving] = to[joining];
            }
        }
        sites
    };
    let is_spread = |sites: &Sites| sites.iter().all(|it| times(*it, sites) <= MAX_PER_SITE);
    subsets.into_iter().map(step).filter(is_spread)
}
