//! Regions: borders that no copy of a report crosses.
//!
//! Every site is in exactly one, since the sites that name none make a region together. A log stays in the region of
//! its home for life, and so do a shard's children. A server therefore holds only its own region's reports, and
//! needs only that region's archive.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::{Deserialize, Serialize};

use crate::{Layout, LayoutError, MAX_PER_SITE, Member, PrefixClaims, REPLICAS, ServerId, SiteId};

/// Its name, or `None` for the sites that name no region.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Region(pub Option<String>);

impl fmt::Display for Region {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Some(name) => write!(f, "region {}", name.escape_debug()),
            None => f.write_str("the unnamed region"),
        }
    }
}

impl Layout {
    pub fn region_of(&self, site: SiteId) -> &Region {
        self.sites.get(&site).map_or(&Region(None), |it| &it.region)
    }

    pub fn region_of_server(&self, server: ServerId) -> Option<&Region> {
        Some(self.region_of(self.members.get(&server)?.site))
    }

    /// Whether any site names a region.
    pub fn has_regions(&self) -> bool {
        self.sites.values().any(|site| site.region.0.is_some())
    }

    /// Whether servers in `site` may hold a log whose home is `home`.
    pub fn may_hold(&self, home: SiteId, site: SiteId) -> bool {
        self.region_of(home) == self.region_of(site)
    }

    /// Those that are home to some log.
    pub fn regions_in_use(&self) -> BTreeSet<&Region> {
        let homes = self.lasting_placements().map(|(_, it)| it.home);
        homes.map(|home| self.region_of(home)).collect()
    }

    /// Whether `region` has places for a log's five replicas, on the servers that `counts` picks.
    pub fn check_room(
        &self,
        region: &Region,
        counts: impl Fn(ServerId, &Member) -> bool,
    ) -> Result<(), LayoutError> {
        let mut in_site = BTreeMap::<SiteId, usize>::new();
        for (id, member) in self.servers() {
            if self.region_of(member.site) == region && counts(id, member) {
                *in_site.entry(member.site).or_default() += 1;
            }
        }
        match in_site.values().map(|&count| count.min(MAX_PER_SITE)).sum() {
            REPLICAS.. => Ok(()),
            usable if self.has_regions() => Err(LayoutError::RegionTooSmall {
                region: region.clone(),
                usable,
            }),
            usable => Err(LayoutError::TooSmall { usable }),
        }
    }

    /// The regions whose logs cannot be repaired, since too few of their servers are members and `is_up`.
    pub fn regions_without_room(&self, is_up: impl Fn(ServerId) -> bool) -> Vec<&Region> {
        let lacks_room = |region: &&Region| self.check_room(region, |id, _| is_up(id)).is_err();
        let in_use = self.regions_in_use().into_iter();
        in_use.filter(lacks_room).collect()
    }

    /// Returns each root to the site whose vehicles enrol in it, if that site has servers again.
    pub fn bring_roots_home(&mut self, claims: &PrefixClaims) {
        let live = BTreeSet::from_iter(self.servers().map(|(_, member)| member.site));
        for root in Vec::from_iter(self.roots()) {
            let placement = &mut self.shards.get_mut(&root).expect("it is listed").placement;
            // A founding root's first voter is in the site that it was made for.
            let first = self.members.get(&placement.initial_voters[0]);
            let claimed = claims.confirmed(root.prefix()).map(|it| it.home);
            let home = claimed.or(first.map(|it| it.site));
            placement.home = home
                .filter(|it| live.contains(it))
                .unwrap_or(placement.home);
        }
    }

    /// Gives each log whose home has no server left the nearest site of its region that has one.
    pub fn rehome(&mut self) {
        let live = BTreeSet::from_iter(self.servers().map(|(_, member)| member.site));
        let homeless = self.placements().filter(|(_, it)| !live.contains(&it.home));
        let moves = Vec::from_iter(homeless.filter_map(|(log, it)| {
            let sites = live.iter().filter(|&&site| self.may_hold(it.home, site));
            let nearest = sites.min_by_key(|&&site| self.remoteness(it.home, site));
            Some((log, *nearest?))
        }));
        for (log, home) in moves {
            self.placement_mut(log).expect("it was listed above").home = home;
        }
    }
}
