//! What an operator says about where voters go: the zones that sites fail with, and how far apart to keep the voters.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Layout, LayoutError, Site, SiteId};

/// How a log's five voters are spread over sites. Zones come first, whichever this is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Spread {
    /// Five sites, of which no three are neighbours.
    #[default]
    Wide,
    /// A majority in the nearest sites, so three neighbours can stop only the logs whose home is among them.
    // It commits one site's distance sooner. Off by default, since the vehicles of a lost area then wait for its return.
    // Turn it on where the fourth nearest site is an ocean away. See journal/zones.md.
    Quick,
    /// Two voters at home, and three in other sites.
    // It sends a quarter fewer bytes between sites. Off by default, since losing the home and one more site then stops
    // a log. Turn it on where those bytes are dear. See journal/zones.md.
    Paired,
    /// The five nearest sites.
    // It spares an upgraded group all moves. Off by default, since three lost neighbours then stop vehicles whose own
    // site is up. Turn it on to put those moves off. See journal/zones.md.
    Nearest,
}

impl Spread {
    pub const ALL: [Self; 4] = [Self::Wide, Self::Quick, Self::Paired, Self::Nearest];
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Wide => "wide",
            Self::Quick => "quick",
            Self::Paired => "paired",
            Self::Nearest => "nearest",
        })
    }
}

impl FromStr for Spread {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Self, Self::Err> {
        let known = Self::ALL.into_iter().find(|it| it.to_string() == word);
        known.ok_or("a spread is wide, quick, paired or nearest")
    }
}

/// Names sites that may fail together, such as those on one power grid.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Zone(String);

impl Zone {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Zone {
    type Error = &'static str;

    /// Case is dropped, or `West` and `west` would pass for two zones, and could share a majority.
    fn try_from(name: String) -> Result<Self, Self::Error> {
        let is_allowed = |it: u8| it.is_ascii_alphanumeric() || b"-_.".contains(&it);
        match (1..=64).contains(&name.len()) && name.bytes().all(is_allowed) {
            true => Ok(Self(name.to_ascii_lowercase())),
            false => Err("a zone's name is 1 to 64 of A-Z, a-z, 0-9, '-', '_' and '.'"),
        }
    }
}

impl FromStr for Zone {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// What is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlacementChange {
    pub spread: Option<Spread>,
    /// See [`Layout::gathers`].
    pub gather: Option<bool>,
    /// `None` takes a site out of its zone.
    pub zones: BTreeMap<SiteId, Option<Zone>>,
}

impl Layout {
    /// Changes all of it or nothing. The planner then moves whatever has a better place.
    pub fn change_placement(&mut self, change: &PlacementChange) -> Result<(), LayoutError> {
        if let Some(&unknown) = change.zones.keys().find(|id| !self.sites.contains_key(id)) {
            return Err(LayoutError::UnknownSite(unknown));
        }
        self.spread = change.spread.unwrap_or(self.spread);
        self.gathers = change.gather.unwrap_or(self.gathers);
        for (id, zone) in &change.zones {
            let site = self.sites.get_mut(id).expect("it was checked");
            site.zone.clone_from(zone);
        }
        Ok(())
    }

    pub fn shows(&self, change: &PlacementChange) -> bool {
        let has_zone = |(id, zone)| self.sites.get(id).map(|it| &it.zone) == Some(zone);
        change.spread.is_none_or(|it| it == self.spread)
            && change.gather.is_none_or(|it| it == self.gathers)
            && change.zones.iter().all(has_zone)
    }

    /// Takes `other`'s settings, and the zones of the sites that both have.
    pub fn place_like(&mut self, other: &Layout) {
        (self.spread, self.gathers) = (other.spread, other.gathers);
        other.give_zones_to(self.sites.values_mut());
    }

    /// Gives each of `sites` that is listed here the zone that it has here.
    pub fn give_zones_to<'a>(&self, sites: impl IntoIterator<Item = &'a mut Site>) {
        for site in sites {
            if let Some(ours) = self.sites.values().find(|it| it.is_same_place(site)) {
                site.zone.clone_from(&ours.zone);
            }
        }
    }
}
