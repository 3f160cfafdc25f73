//! Which shards split, and where their children go.
//!
//! Shards never merge, and each split is a pause. So a shard splits only if that lets another server share its work:
//! when it takes far more than a server near its vehicles would, or when a site has more servers than replicas.
//! It also splits before it has too many sessions, however quiet they are, and when a rollout fills its mailboxes.

use std::cmp::Reverse;

use wire::{Prefix, ShardId};

use super::{A_SERVERS_SHARE, LEADER_WEIGHT, Observed, Place, Planner, Seeker, ShardLoad};
use crate::{
    DiskSpace, Layout, LayoutError, LogId, Phase, PrefixClaims, REPLICAS, ServerId, SiteId,
};

/// A shard is hot at 7/4 of its share. That is under 2, so that a site's second server is enough to split its one shard,
/// and over 3/2, so that two shards do for three servers. Followers fill the gaps between leaders.
const HOT_QUARTERS: u64 = 7;
/// Hot spots that come and go could otherwise split every shard in turn, for ever.
const MAX_OPEN_SHARDS_A_SERVER: usize = 4;
/// A rollout needs a shard for each 50,000 to 120,000 vehicles, however few servers they have.
const MAX_OPEN_SHARDS_A_SERVER_FOR_MAIL: usize = 16;
/// Three quarters of the most whose checkpoint a peer will take, if they have the longest names.
const MAX_SESSIONS: u32 = 1_500_000;
/// One split at a time, and one more for each this many servers.
const SERVERS_A_SPLIT: usize = 8;

impl Layout {
    /// Lists two children of `parent` on the best servers for them, whatever its load, unless it has children already.
    /// If too few servers are fit, they are listed on its own, all of which a new log needs.
    pub fn split(&mut self, parent: ShardId, observed: &Observed) -> Result<(), LayoutError> {
        let placement = self.placement(LogId::Shard(parent));
        let place = Place::from(placement.ok_or(LayoutError::UnknownShard(parent))?);
        let children = Planner::new(self, observed).place_children(parent);
        let is_missing = |id: &ServerId| {
            self.removed.contains(id) || self.members[id].draining || observed.silent.contains(id)
        };
        if children.is_none()
            && self.shards[&parent].children.is_none()
            && let Some(server) = place.target.into_iter().find(is_missing)
        {
            return Err(LayoutError::NoPlaceToSplit(parent, server));
        }
        self.begin_planned_split(parent, children.unwrap_or([place; 2]), observed.series)
    }

    /// Lists a root for the vehicles of `site`, on the best servers for it, unless one has been added already.
    pub fn add_root(
        &mut self,
        site: SiteId,
        claims: &PrefixClaims,
        observed: &Observed,
    ) -> Result<(), LayoutError> {
        self.add_root_under(None, site, claims, observed)
    }

    /// Likewise, but under a `reserved` prefix if one is given.
    pub fn add_root_under(
        &mut self,
        reserved: Option<Prefix>,
        site: SiteId,
        claims: &PrefixClaims,
        observed: &Observed,
    ) -> Result<(), LayoutError> {
        // Its root would at once be given another home, and each repeat of the request would spend a prefix.
        if !self.servers().any(|(_, it)| it.site == site) {
            return Err(LayoutError::EmptySite(site));
        }
        if self.root_added_for(site, claims).is_some() {
            return Ok(());
        }
        // A split can wait for roomier disks. Without a root, the site's vehicles would fill these same ones for life.
        let planner = Planner::new(self, observed);
        let seeker = Seeker {
            home: site,
            held: &[],
            share: A_SERVERS_SHARE,
        };
        let place = planner
            .place_new(seeker)
            .or_else(|| planner.place_on(seeker, DiskSpace::has_headroom));
        let place =
            place.ok_or_else(|| LayoutError::NoPlaceForShard(self.region_of(site).clone()))?;
        self.list_root(site, place.target, reserved, claims)
    }

    pub(super) fn begin_planned_split(
        &mut self,
        parent: ShardId,
        places: [Place; 2],
        series: u16,
    ) -> Result<(), LayoutError> {
        if self.shards[&parent].children.is_none() {
            self.begin_split(parent, places.map(|it| it.target), series)?;
            let children = self.shards[&parent].children.into_iter().flatten();
            for (id, place) in children.zip(places) {
                let child = self.placement_mut(LogId::Shard(id));
                child.expect("it has just been listed").home = place.home;
            }
        }
        Ok(())
    }
}

impl Planner<'_> {
    pub(super) fn plan_splits(&mut self) -> Vec<(ShardId, [Place; 2])> {
        let (layout, observed) = (self.layout, self.observed);
        let takers = self.takers.values().flatten().count();
        let unopened = layout
            .shards
            .values()
            .filter(|it| it.phase < Phase::Open && it.parent.is_some());
        let room = (1 + takers / SERVERS_A_SPLIT).saturating_sub(unopened.count().div_ceil(2));
        let loads = observed.loads.iter().filter(|_| observed.autosplit.enabled);
        let mut candidates = Vec::from_iter(loads.filter(|(id, it)| self.may_split(**id, it)));
        // Among idle shards, the largest bucket has the most vehicles to come.
        candidates.sort_by_key(|(id, it)| (Reverse(it.rate.least), layout.shards[id].bucket.depth));
        let splits = candidates.into_iter().filter_map(|(&id, load)| {
            let is_under = |a_server: usize| self.rates.len() < a_server * takers;
            (is_under(MAX_OPEN_SHARDS_A_SERVER) && self.should_split(id, load)
                || is_under(MAX_OPEN_SHARDS_A_SERVER_FOR_MAIL) && load.needs_room_for_mail)
                .then_some(())?;
            Some((id, self.place_children(id)?))
        });
        splits.take(room).collect()
    }

    /// Overload does not hold a split back, since a split may be its cure. Only missing replicas do.
    fn may_split(&self, id: ShardId, load: &ShardLoad) -> bool {
        load.may_split
            && self.layout.shards.get(&id).is_some_and(|shard| {
                shard.phase == Phase::Open
                    && shard.children.is_none()
                    && shard.placement.target.iter().all(|id| self.is_taker(*id))
            })
    }

    fn should_split(&self, id: ShardId, load: &ShardLoad) -> bool {
        let Place { home, target } = (&self.layout.shards[&id].placement).into();
        let has_too_few_replicas = |server: ServerId| {
            let site = self.site(server);
            (self.sites[&site].open_replicas as u64) < self.takers_in(site)
        };
        self.is_hot(home, load)
            || self.alone_cannot_keep_up(home, load)
            || load.sessions > MAX_SESSIONS
            || target.into_iter().any(has_too_few_replicas)
            || id.is_root() && self.better_home(home, load.rate, load).is_some()
    }

    /// A shard that is held to what it can save may never look hot, however much it is offered. If most of its home's are
    /// behind, the cause is one that they share, and a split is no cure unless a server there has none to lead. Nor is it
    /// for one that saves less than they do.
    fn alone_cannot_keep_up(&self, home: SiteId, load: &ShardLoad) -> bool {
        let is_here =
            |id: &ShardId| (self.layout.shards.get(id)).is_some_and(|it| it.placement.home == home);
        let has_a_spare_leader = || {
            let unsplit = (self.layout.shards.iter()).filter(|(_, it)| it.children.is_none());
            (unsplit.filter(|(id, _)| is_here(id)).count() as u64) < self.takers_in(home)
        };
        let most_keep_up = || {
            let here = self.observed.loads.iter().filter(|(id, _)| is_here(id));
            2 * here.clone().filter(|(_, it)| it.is_behind).count() <= here.count()
        };
        load.is_behind
            && self.takers_in(home) > 1
            && load.rate.least >= self.observed.autosplit.min_reports_per_min()
            && load.rate.least * self.takers_in(home) > self.sites[&home].led.most
            && (most_keep_up() || has_a_spare_leader())
    }

    /// A busy site's shards are not hot if it has no other server to lead their children. A server that is down
    /// raises both shares, and so can only put a split off.
    fn is_hot(&self, home: SiteId, load: &ShardLoad) -> bool {
        let others = load.sites.iter().copied();
        let others = others.filter(|site| self.is_another_home(home, *site));
        let (led, servers) = others.chain([home]).fold((0, 0), |(led, servers), site| {
            (
                led + self.sites[&site].led.most,
                servers + self.takers_in(site),
            )
        });
        // An overload makes its rate swing widely, and its own peak would then raise the bar out of its reach. A steady
        // shard's peak is left in, as a margin against noise.
        let swing = load.rate.most.saturating_sub(load.rate.least);
        let swing = if 2 * swing < load.rate.least {
            0
        } else {
            swing
        };
        let takers = self.takers.values().flatten().count().max(1) as u64;
        let share = (self.fair_share.saturating_sub(swing / takers))
            .max(led.saturating_sub(swing) / servers.max(1));
        // Splitting stops with some shards just under these bars, and noise would carry them over one by one, each for
        // ever. So once the whole group has come to rest, both are an eighth higher.
        let share = if self.unsettled.is_empty() {
            share + share / 8
        } else {
            share
        };
        load.rate.least >= self.observed.autosplit.min_reports_per_min()
            && 4 * load.rate.least > HOT_QUARTERS * share
            // One hot vehicle cannot be divided. But a lopsided split will do, if it sheds a third of a server's share.
            && 3 * load.lesser_half >= share
    }

    /// Counts them in place of their parent. `None` if too few servers have room for them.
    fn place_children(&mut self, parent: ShardId) -> Option<[Place; 2]> {
        let log = LogId::Shard(parent);
        let (place, rate) = (self.layout.placement(log)?.into(), *self.rates.get(&log)?);
        let (half, load) = (rate.map(|it| it / 2), self.observed.loads.get(&parent));
        // Each child is counted where its parent was, until it has a place of its own.
        self.subtract(place, rate);
        (0..2).for_each(|_| self.add(place, half));
        let (held, share) = (&self.sites_of(place.target), self.shares[&log] / 2);
        let children = [(); 2].map(|()| {
            let home = load.and_then(|load| self.better_home(place.home, half, load));
            self.subtract(place, half);
            let home = home.unwrap_or(place.home);
            let child = self.place_new(Seeker { home, held, share });
            self.add(child.unwrap_or(place), half);
            child
        });
        if let [Some(first), Some(second)] = children {
            self.rates.remove(&log);
            self.shares.remove(&log);
            self.count(place.target, -2 * share);
            self.count(first.target, share);
            self.count(second.target, share);
            return Some([first, second]);
        }
        for child in children {
            self.subtract(child.unwrap_or(place), half);
        }
        self.add(place, rate);
        None
    }

    fn place_new(&self, seeker: Seeker<'_>) -> Option<Place> {
        self.place_on(seeker, |space| !space.is_crowded())
    }

    fn place_on(&self, seeker: Seeker<'_>, fits: fn(DiskSpace) -> bool) -> Option<Place> {
        let has_room = |id| self.space(id).is_none_or(fits);
        let mut chosen = Vec::with_capacity(REPLICAS);
        let servers = |site| self.free_in(site, &[]).filter(|id| has_room(*id)).count();
        let sites = self.chooser.best(seeker, servers)?;
        for (slot, site) in sites.into_iter().enumerate() {
            // Leaders are too heavy to even out once they have piled up, so a new one counts the others twice.
            let rivals = if slot == 0 { LEADER_WEIGHT } else { 0 };
            let cost =
                |id: &ServerId| self.servers[id].load.most + rivals * self.servers[id].led.most;
            let free = self.free_in(site, &chosen).filter(|id| has_room(*id));
            let best = free.min_by_key(cost)?;
            chosen.push(best);
        }
        Some(self.nearest_first(seeker.home, chosen.try_into().ok()?))
    }
}
