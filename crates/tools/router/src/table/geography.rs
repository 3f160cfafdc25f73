//! Which site each source address is closest to, and what being routed elsewhere costs it.
//!
//! The drill tells the router this. Without it, homes are spread evenly and a detour costs nothing.

use std::{net::IpAddr, ops::RangeInclusive, time::Duration};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::Site;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Geography {
    /// These should not overlap.
    pub homes: Vec<Home>,
    pub detours: Vec<Detour>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Home {
    pub sources: RangeInclusive<IpAddr>,
    pub site: Site,
}

/// The extra delay for a vehicle of `home` whose datagrams go to `site`: half of it each way.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Detour {
    pub home: Site,
    pub site: Site,
    pub round_trip: Duration,
}

/// A [`Geography`], arranged for looking up.
#[derive(Default)]
pub struct Map {
    homes: Vec<Home>,
    one_way: HashMap<(Site, Site), Duration>,
}

impl From<Geography> for Map {
    fn from(Geography { mut homes, detours }: Geography) -> Self {
        homes.sort_by_key(|home| *home.sources.end());
        let one_way = detours
            .iter()
            .map(|detour| ((detour.home, detour.site), detour.round_trip / 2))
            .collect();
        Self { homes, one_way }
    }
}

impl Map {
    pub fn home(&self, source: IpAddr) -> Option<Site> {
        let home = self.homes.get(
            self.homes
                .partition_point(|home| *home.sources.end() < source),
        )?;
        home.sources.contains(&source).then_some(home.site)
    }

    pub fn detour(&self, source: IpAddr, site: Site) -> Duration {
        self.home(source)
            .and_then(|home| self.one_way.get(&(home, site)))
            .copied()
            .unwrap_or_default()
    }
}
