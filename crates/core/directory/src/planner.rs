//! Decides which replicas move: off servers that are gone, leaving or full, then off crowded disks, then
//! towards an even spread. A replica moves only to a disk that can spare the room for it.
//!
//! The planner only names targets. A log reaches its target in one joint change, so each membership
//! that it ever has is some target, and no target has more than two servers in a site.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use crate::{
    DiskLevel, DiskSpace, DiskUsage, Layout, LogId, MAX_PER_SITE, Placement, REPLICAS, ServerId,
    SiteId,
};

type Target = [ServerId; REPLICAS];

impl Layout {
    /// Gives logs better targets. `present` servers can take replicas now. `away` ones have been
    /// silent for long enough to be replaced. Those in neither set are left as they are.
    /// A server that is not in `disks` is taken to have room.
    pub fn plan(
        &mut self,
        present: &BTreeSet<ServerId>,
        away: &BTreeSet<ServerId>,
        disks: &BTreeMap<ServerId, DiskUsage>,
    ) {
        let mut planner = Planner::new(self, present, away, disks);
        let mut moves = Vec::new();
        // The largest go first, while there is most room for them, and relieve a crowded disk soonest.
        let mut placements = Vec::from_iter(self.lasting_placements());
        placements.sort_by_key(|(log, _)| Reverse(planner.bytes_of(*log)));
        for (log, placement) in placements {
            if let Some(target) = planner
                .repair(log, placement)
                .or_else(|| planner.improve(log, placement))
            {
                planner.note_move(log, placement, target);
                moves.push((log, target));
            }
        }
        for (log, target) in moves {
            self.placement_mut(log)
                .expect("it was listed above")
                .set_target(target);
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
    /// How many shards have each server in their target. The control group is too light to count.
    load: BTreeMap<ServerId, usize>,
    /// Servers involved in a move. Repair is urgent, but a mere improvement waits for them.
    busy: BTreeSet<ServerId>,
    disks: &'a BTreeMap<ServerId, DiskUsage>,
    /// What a replica of each log takes: the most that any server holds of it.
    log_bytes: BTreeMap<LogId, u64>,
    /// What each server has yet to copy, for the moves that are under way.
    incoming_bytes: BTreeMap<ServerId, u64>,
}

impl<'a> Planner<'a> {
    fn new(
        layout: &'a Layout,
        present: &BTreeSet<ServerId>,
        away: &'a BTreeSet<ServerId>,
        disks: &'a BTreeMap<ServerId, DiskUsage>,
    ) -> Self {
        let mut takers = BTreeMap::<_, Vec<_>>::new();
        for (id, member) in layout
            .servers()
            .filter(|(id, member)| present.contains(id) && !member.draining)
        {
            takers.entry(member.site).or_default().push(id);
        }
        let nearest_to = |&home: &SiteId| {
            let mut sites = Vec::from_iter(takers.keys().copied());
            sites.sort_by_cached_key(|&site| layout.remoteness(home, site));
            (home, sites)
        };
        let nearest = layout.sites.keys().map(nearest_to).collect();
        let mut load: BTreeMap<_, _> = layout.members.keys().map(|&id| (id, 0)).collect();
        for id in layout.shards.values().flat_map(|it| it.placement.target) {
            *load.entry(id).or_default() += 1;
        }
        let moving = layout
            .placements()
            .filter(|(_, placement)| placement.is_moving());
        let busy = moving
            .flat_map(|(_, placement)| placement.holders.iter().copied())
            .collect();
        let mut log_bytes = BTreeMap::<_, u64>::new();
        for (&log, &bytes) in disks.values().flat_map(|disk| &disk.replica_bytes) {
            log_bytes
                .entry(log)
                .and_modify(|most| *most = bytes.max(*most))
                .or_insert(bytes);
        }
        let mut planner = Self {
            layout,
            away,
            takers,
            nearest,
            load,
            busy,
            disks,
            log_bytes,
            incoming_bytes: BTreeMap::new(),
        };
        for (log, placement) in layout
            .placements()
            .filter(|(_, placement)| placement.is_moving())
        {
            placement
                .target
                .into_iter()
                .for_each(|id| planner.expect_copy(log, id));
        }
        planner
    }

    /// Replaces every unfit server for which there is a replacement.
    fn repair(&self, log: LogId, placement: &Placement) -> Option<Target> {
        let mut target = placement.target;
        for slot in 0..REPLICAS {
            let id = target[slot];
            if self.layout.removed.contains(&id)
                || self.layout.members[&id].draining
                || self.away.contains(&id)
                || self
                    .disks
                    .get(&id)
                    .is_some_and(|disk| disk.space.level() == DiskLevel::Full)
                || placement.is_moving() && self.cannot_finish_copy(log, id)
            {
                let fits = |to| self.space_with(log, to).is_none_or(DiskSpace::has_headroom);
                target[slot] = self
                    .best_for(placement.home, &target, slot, fits)
                    .unwrap_or(id);
            }
        }
        (target != placement.target).then(|| self.nearest_first(placement.home, target))
    }

    /// Moves one replica off a crowded disk, to a site that has none or is nearer, or to an emptier
    /// server in its own site.
    fn improve(&self, log: LogId, placement: &Placement) -> Option<Target> {
        let (home, target) = (placement.home, placement.target);
        let is_present = |id: &ServerId| {
            self.takers
                .get(&self.site(*id))
                .is_some_and(|here| here.contains(id))
        };
        if target.iter().any(|id| self.busy.contains(id)) || !target.iter().all(is_present) {
            return None;
        }
        (0..REPLICAS).rev().find_map(|slot| {
            let from = target[slot];
            let is_crowded = self
                .disks
                .get(&from)
                .is_some_and(|disk| disk.space.is_crowded());
            let stays_roomy = |to| self.space_with(log, to).is_none_or(DiskSpace::is_roomy);
            let relief = self
                .best_for(home, &target, slot, stays_roomy)
                .filter(|_| is_crowded && self.bytes_of(log) > 0);
            // Nothing may move to a disk from which it would only be moved off again.
            let fits = |to| {
                self.space_with(log, to)
                    .is_none_or(|space| !space.is_crowded() || is_crowded && space.has_headroom())
            };
            let to = relief.or_else(|| self.best_for(home, &target, slot, fits))?;
            let [was, would_be] =
                [from, to].map(|id| self.site_cost(home, &target, slot, self.site(id)));
            let evens_out =
                self.site(from) == self.site(to) && self.load[&from] >= self.load[&to] + 2;
            let better = relief.is_some() || would_be < was || evens_out && log != LogId::Control;
            (better && !self.busy.contains(&to)).then(|| {
                let mut moved = target;
                moved[slot] = to;
                self.nearest_first(home, moved)
            })
        })
    }

    /// The best server for `slot` that is not in `target` yet, among those that the replica `fits` on.
    fn best_for(
        &self,
        home: SiteId,
        target: &Target,
        slot: usize,
        fits: impl Fn(ServerId) -> bool,
    ) -> Option<ServerId> {
        (0..MAX_PER_SITE).find_map(|sharing| {
            let sites = self.nearest[&home]
                .iter()
                .filter(|&&site| self.sharing(target, slot, site) == sharing);
            let free = |site| {
                self.takers[site]
                    .iter()
                    .copied()
                    .filter(|id| !target.contains(id) && fits(*id))
            };
            sites
                .map(free)
                .find_map(|free| free.min_by_key(|id| self.load[id]))
        })
    }

    fn bytes_of(&self, log: LogId) -> u64 {
        self.log_bytes.get(&log).copied().unwrap_or(0)
    }

    fn bytes_to_copy(&self, log: LogId, to: ServerId) -> u64 {
        let held = self
            .disks
            .get(&to)
            .and_then(|disk| disk.replica_bytes.get(&log));
        self.bytes_of(log) - held.copied().unwrap_or(0)
    }

    /// A shard may have grown since its target was chosen, and the move would then never end.
    fn cannot_finish_copy(&self, log: LogId, to: ServerId) -> bool {
        let bytes = self.bytes_to_copy(log, to);
        self.disks
            .get(&to)
            .is_some_and(|disk| !disk.space.after(bytes).has_headroom())
    }

    fn expect_copy(&mut self, log: LogId, to: ServerId) {
        *self.incoming_bytes.entry(to).or_default() += self.bytes_to_copy(log, to);
    }

    /// The space that server `to` would have with a replica of `log`, and all that it is copying already.
    fn space_with(&self, log: LogId, to: ServerId) -> Option<DiskSpace> {
        let incoming = self.incoming_bytes.get(&to).copied().unwrap_or(0);
        Some(
            self.disks
                .get(&to)?
                .space
                .after(incoming + self.bytes_to_copy(log, to)),
        )
    }

    /// A site of its own matters more to a replica than a near one.
    fn site_cost(&self, home: SiteId, target: &Target, slot: usize, site: SiteId) -> (usize, u64) {
        (
            self.sharing(target, slot, site),
            self.layout.remoteness(home, site),
        )
    }

    /// How many of the other slots are in `site`.
    fn sharing(&self, target: &Target, slot: usize, site: SiteId) -> usize {
        (0..REPLICAS)
            .filter(|&other| other != slot && self.site(target[other]) == site)
            .count()
    }

    /// The first of a target leads, and should be where the vehicles are.
    fn nearest_first(&self, home: SiteId, mut target: Target) -> Target {
        target.sort_by_key(|&id| self.layout.remoteness(home, self.site(id)));
        target
    }

    fn note_move(&mut self, log: LogId, from: &Placement, to: Target) {
        self.busy.extend(from.target.into_iter().chain(to));
        to.into_iter()
            .filter(|id| !from.target.contains(id))
            .for_each(|id| self.expect_copy(log, id));
        if log != LogId::Control {
            from.target
                .iter()
                .for_each(|id| *self.load.entry(*id).or_default() -= 1);
            to.iter()
                .for_each(|id| *self.load.entry(*id).or_default() += 1);
        }
    }

    fn site(&self, id: ServerId) -> SiteId {
        self.layout.members[&id].site
    }
}
