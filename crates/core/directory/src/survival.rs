//! Which losses of whole sites a layout would survive, if all else were well.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Layout, LogId, Placement, REPLICAS, SPARE_REPLICAS, ServerId, SiteId, Zone, site_map::SiteMap,
};

/// For each kind of loss, those that would stop some log. Any that is not listed stops none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survival {
    /// Empty unless a holder has been removed, since no site has a majority.
    pub one_site: BTreeMap<SiteId, BTreeSet<LogId>>,
    /// Only those of two sites that both hold the log.
    pub two_sites: BTreeMap<BTreeSet<SiteId>, BTreeSet<LogId>>,
    pub three_neighbours: BTreeMap<BTreeSet<SiteId>, BTreeSet<LogId>>,
    pub zones: BTreeMap<Zone, BTreeSet<LogId>>,
}

impl Layout {
    /// The logs of which one zone has a majority, though their region has the servers to avoid that. Each is yet to move.
    pub fn logs_too_much_in_one_zone(&self) -> Vec<LogId> {
        if self.sites.values().all(|it| it.zone.is_none()) || !self.is_well_formed() {
            return Vec::new();
        }
        let (map, mut servers) = (SiteMap::new(self), BTreeMap::<_, usize>::new());
        for (_, member) in self.servers().filter(|(_, it)| !it.draining) {
            let zone = (self.region_of(member.site), map.zone_of(member.site));
            *servers.entry(zone).or_default() += 1;
        }
        let is_misplaced = |placement: &Placement| {
            let zones = placement
                .target
                .map(|id| map.zone_of(self.members[&id].site));
            let has_majority =
                |zone| zones.iter().filter(|it| *it == zone).count() > SPARE_REPLICAS;
            let in_region = servers
                .iter()
                .filter(|((it, _), _)| *it == self.region_of(placement.home));
            let places = in_region.map(|(_, &count)| count.min(SPARE_REPLICAS));
            zones.iter().any(has_majority) && places.sum::<usize>() >= REPLICAS
        };
        let misplaced = self.lasting_placements().filter(|(_, it)| is_misplaced(it));
        misplaced.map(|(log, _)| log).collect()
    }

    /// A log that is moving may have its votes and its history on any five of its holders. One that has been removed is
    /// lost already. The layout must be well formed.
    pub fn survival(&self) -> Survival {
        let mut by_sites = BTreeMap::<(Vec<SiteId>, usize), BTreeSet<LogId>>::new();
        for (log, placement) in self.lasting_placements() {
            let (removed, left): (Vec<_>, Vec<_>) =
                (placement.holders.iter()).partition(|id| self.removed.contains(id));
            let mut sites = Vec::from_iter(left.iter().map(|id: &ServerId| self.members[id].site));
            sites.sort_unstable();
            by_sites
                .entry((sites, removed.len()))
                .or_default()
                .insert(log);
        }
        let (map, mut survival) = (SiteMap::new(self), Survival::default());
        for ((sites, removed), logs) in by_sites {
            let stops = |is_lost: &dyn Fn(&SiteId) -> bool| {
                sites.iter().filter(|it| is_lost(it)).count() + removed > SPARE_REPLICAS
            };
            for zone in sites.iter().flat_map(|it| &self.sites[it].zone) {
                if stops(&|it| self.sites[it].zone.as_ref() == Some(zone)) {
                    survival
                        .zones
                        .entry(zone.clone())
                        .or_default()
                        .extend(&logs);
                }
            }
            let distinct = Vec::from_iter(BTreeSet::from_iter(sites.iter().copied()));
            let mut threes = Vec::from_iter(map.neighbours_among(&distinct));
            for (nth, &a) in distinct.iter().enumerate() {
                if stops(&|it| *it == a) {
                    survival.one_site.entry(a).or_default().extend(&logs);
                }
                for &b in &distinct[..nth] {
                    if stops(&|it| [a, b].contains(it)) {
                        survival
                            .two_sites
                            .entry([a, b].into())
                            .or_default()
                            .extend(&logs);
                        let third = map.nearest(a).iter().filter(|it| ![a, b].contains(it));
                        threes.extend(
                            third
                                .map(|&c| [a, b, c])
                                .filter(|it| map.are_neighbours(*it)),
                        );
                    }
                }
            }
            for three in threes {
                let stopped = survival.three_neighbours.entry(three.into());
                stopped.or_default().extend(&logs);
            }
        }
        survival
    }
}
