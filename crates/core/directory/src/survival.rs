//! Which losses of whole sites a layout would survive, if all else were well.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Layout, LogId, SPARE_REPLICAS, SiteId, Zone, site_map::SiteMap};

/// For each kind of loss, those that would stop some log. Any that is not listed stops none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Survival {
    /// Only those of two sites that hold a majority between them. One site never does.
    pub two_sites: BTreeMap<BTreeSet<SiteId>, BTreeSet<LogId>>,
    pub three_neighbours: BTreeMap<BTreeSet<SiteId>, BTreeSet<LogId>>,
    pub zones: BTreeMap<Zone, BTreeSet<LogId>>,
}

impl Layout {
    /// A log that is moving may have its votes and its history on any five of its holders. It must be well formed.
    pub fn survival(&self) -> Survival {
        let mut by_sites = BTreeMap::<Vec<SiteId>, BTreeSet<LogId>>::new();
        for (log, placement) in self.lasting_placements() {
            let mut sites =
                Vec::from_iter(placement.holders.iter().map(|id| self.members[id].site));
            sites.sort_unstable();
            by_sites.entry(sites).or_default().insert(log);
        }
        let (map, mut survival) = (SiteMap::new(self), Survival::default());
        for (sites, logs) in by_sites {
            let stops = |is_lost: &dyn Fn(&SiteId) -> bool| {
                sites.iter().filter(|it| is_lost(it)).count() > SPARE_REPLICAS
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
