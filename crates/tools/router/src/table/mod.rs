//! The route table: from a source address to a site, and then to one of its servers.
//!
//! This is pure logic. Time and chance are arguments.

mod geography;
mod pins;
mod shift;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64},
    },
    time::Duration,
};

use foldhash::HashMap;
use rand::Rng;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::{
    geography::Map,
    pins::{MAX_BLOCKS, MAX_ROUTES, Pins},
    shift::ActiveShift,
};
pub use self::{
    geography::{Detour, Geography, Home},
    shift::Shift,
};
use crate::{Health, Server, Site};

/// Every datagram is tried against each shift. One more ends the oldest.
const MAX_SHIFTS: usize = 16;

#[derive(Default)]
pub struct Table {
    servers: Vec<Entry>,
    /// Sorted, and including those with nothing announced.
    sites: Vec<Site>,
    /// Indexes into `servers`. No list is empty.
    announced: BTreeMap<Site, Vec<usize>>,
    by_address: HashMap<SocketAddr, usize>,
    map: Map,
    pins: Pins,
    shifts: VecDeque<ActiveShift>,
}

pub struct Entry {
    pub server: Server,
    /// As its own site sees it.
    pub health: Health,
    /// As other networks do, which may be later.
    pub health_afar: Health,
    pub announced: bool,
    pub forwarded: AtomicU64,
    /// Whether it has answered a vehicle since the prober last looked.
    pub has_replied: AtomicBool,
    name_hash: u64,
}

/// Where a source's datagrams are headed, if any server there is announced.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    Site(Site),
    /// Each datagram draws anew from all announced servers of these sites.
    Spray(Arc<[Site]>),
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("server {0} already has that name or address; remove it first")]
    Duplicate(String),
    #[error("the router reaches servers over one IP version, and {0} is not of it")]
    WrongIpVersion(SocketAddr),
    #[error("the router has no server named {0}")]
    UnknownServer(String),
    #[error("the router has no server in site {0}")]
    UnknownSite(Site),
    #[error("a share is between 0 and 1, and {0} is not")]
    Share(f64),
    #[error(
        "the router pins addresses in at most {MAX_BLOCKS} blocks of 256, to at most {MAX_ROUTES} routes"
    )]
    TooManyPins,
}

impl Table {
    /// The server for one datagram, or none if no server answers at all. If it was sent to a further address,
    /// `announcers` are that address's sites.
    pub fn route(
        &self,
        source: SocketAddr,
        announcers: Option<&[Site]>,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Option<&Entry> {
        let flow = flow_hash(source);
        let home = self
            .map
            .home(source.ip())
            .or_else(|| self.hashed_home(flow))?;
        let mut route = self
            .pins
            .get(source.ip())
            .cloned()
            .unwrap_or(Route::Site(home));
        for shift in &self.shifts {
            route = shift.apply(route, flow, now);
        }
        let site = match route {
            Route::Site(site) => site,
            Route::Spray(sites) => match self.draw(&sites, rng) {
                Some(entry) if announcers.is_none() => return Some(entry),
                Some(entry) => entry.server.site,
                None => sites.first().copied().unwrap_or(home),
            },
        };
        // Rendezvous hashing: a server's coming or going moves only its own vehicles.
        let candidates = self
            .closest_announced(site, announcers)?
            .iter()
            .map(|&index| &self.servers[index]);
        candidates.max_by_key(|entry| mix(flow, entry.name_hash))
    }

    /// How much longer than usual a datagram takes between `vehicle` and `site`, one way.
    pub fn detour(&self, vehicle: IpAddr, site: Site) -> Duration {
        self.map.detour(vehicle, site)
    }

    pub fn server_at(&self, address: SocketAddr) -> Option<&Entry> {
        Some(&self.servers[*self.by_address.get(&address)?])
    }

    fn hashed_home(&self, flow: u64) -> Option<Site> {
        self.sites
            .iter()
            .copied()
            .max_by_key(|site| mix(flow, site.0.into()))
    }

    fn draw(&self, sites: &[Site], rng: &mut impl Rng) -> Option<&Entry> {
        let candidates = || {
            sites
                .iter()
                .filter_map(|site| self.announced.get(site))
                .flatten()
        };
        let drawn = rng.random_range(0..candidates().count().max(1));
        candidates().nth(drawn).map(|&index| &self.servers[index])
    }

    /// Ties go to the lower site.
    fn closest_announced(&self, site: Site, among: Option<&[Site]>) -> Option<&[usize]> {
        let is_among = |(site, _): &(&Site, _)| among.is_none_or(|sites| sites.contains(site));
        let neighbours = [
            self.announced.range(..=site).rfind(is_among),
            self.announced.range(site..).find(is_among),
        ];
        let closest = neighbours
            .into_iter()
            .flatten()
            .min_by_key(|(other, _)| other.0.abs_diff(site.0));
        closest.map(|(_, servers)| &servers[..])
    }

    pub fn servers(&self) -> &[Entry] {
        &self.servers
    }

    pub fn add_server(&mut self, server: Server) -> Result<(), Refusal> {
        let mut known = self.servers.iter().map(|entry| &entry.server);
        match known.find(|known| known.name == server.name || known.address == server.address) {
            Some(known) if *known == server => return Ok(()),
            Some(known) => return Err(Refusal::Duplicate(known.name.clone())),
            None => {}
        }
        let name_hash = xxh3_64(server.name.as_bytes());
        self.servers.push(Entry {
            server,
            health: Health::Silent,
            health_afar: Health::Silent,
            announced: false,
            forwarded: 0.into(),
            has_replied: false.into(),
            name_hash,
        });
        self.announce();
        Ok(())
    }

    pub fn remove_server(&mut self, name: &str) -> Result<(), Refusal> {
        let index = self
            .servers
            .iter()
            .position(|entry| entry.server.name == name);
        self.servers
            .remove(index.ok_or_else(|| Refusal::UnknownServer(name.into()))?);
        self.announce();
        Ok(())
    }

    pub fn set_health(&mut self, address: SocketAddr, health: Health) {
        self.set_beliefs(address, health, health);
    }

    /// What a server's own site believes of it, and what other networks do.
    pub fn set_beliefs(&mut self, address: SocketAddr, health: Health, afar: Health) {
        if let Some(entry) = self
            .servers
            .iter_mut()
            .find(|entry| entry.server.address == address)
        {
            (entry.health, entry.health_afar) = (health, afar);
            self.announce();
        }
    }

    fn announce(&mut self) {
        // A fault of the whole group must not withdraw every site: an unhealthy server can still tell
        // vehicles when to retry, and is in place for the moment that the fault ends.
        let any_healthy = self
            .servers
            .iter()
            .any(|entry| entry.health_afar == Health::Healthy);
        let wanted = if any_healthy {
            Health::Healthy
        } else {
            Health::Unhealthy
        };
        let sites_where = |health: fn(&Entry) -> Health| {
            let entries = self.servers.iter().filter(|entry| health(entry) == wanted);
            BTreeSet::from_iter(entries.map(|entry| entry.server.site))
        };
        let (drawing, able) = (
            sites_where(|it| it.health_afar),
            sites_where(|it| it.health),
        );
        self.announced.clear();
        for (index, entry) in self.servers.iter_mut().enumerate() {
            // Until other networks hear that a site has no server left, they send to the last that it had.
            let site = &entry.server.site;
            let health = if able.contains(site) {
                entry.health
            } else {
                entry.health_afar
            };
            entry.announced = drawing.contains(site) && health == wanted;
            if entry.announced {
                self.announced
                    .entry(entry.server.site)
                    .or_default()
                    .push(index);
            }
        }
        self.by_address = self
            .servers
            .iter()
            .enumerate()
            .map(|(index, entry)| (entry.server.address, index))
            .collect();
        self.sites = self.servers.iter().map(|entry| entry.server.site).collect();
        self.sites.sort_unstable();
        self.sites.dedup();
    }

    pub fn set_geography(&mut self, geography: Geography) {
        self.map = geography.into();
    }

    /// Gives each of `sources` this route in place of its home, or with `None` sends it home again.
    pub fn pin(&mut self, sources: &[IpAddr], route: Option<&Route>) -> Result<(), Refusal> {
        match route {
            Some(route) => self.pins.pin(sources, route)?,
            None => self.pins.unpin(sources),
        }
        Ok(())
    }

    pub fn shift(
        &mut self,
        shift: Shift,
        now: Duration,
        rng: &mut impl Rng,
    ) -> Result<(), Refusal> {
        if !(0.0..=1.0).contains(&shift.share) {
            return Err(Refusal::Share(shift.share));
        }
        if let Some(unknown) = shift.to.iter().find(|site| !self.sites.contains(site)) {
            return Err(Refusal::UnknownSite(*unknown));
        }
        self.shifts.retain(|shift| !shift.is_over(now));
        if self.shifts.len() == MAX_SHIFTS {
            self.shifts.pop_front();
        }
        self.shifts
            .push_back(ActiveShift::new(shift, &self.sites, now, rng.random()));
        Ok(())
    }

    /// Undoes every shift, moving vehicles back in turn during `over`.
    pub fn restore(&mut self, over: Duration, now: Duration) {
        self.shifts
            .iter_mut()
            .for_each(|shift| shift.undo(over, now));
    }

    pub fn shifts(&self, now: Duration) -> impl Iterator<Item = &Shift> {
        self.shifts
            .iter()
            .filter(move |shift| !shift.is_over(now))
            .map(ActiveShift::command)
    }
}

/// The same in every process, so that routers side by side agree.
fn flow_hash(source: SocketAddr) -> u64 {
    match source.ip().to_canonical() {
        IpAddr::V4(ip) => xxh3_64_with_seed(&ip.octets(), source.port().into()),
        IpAddr::V6(ip) => xxh3_64_with_seed(&ip.octets(), source.port().into()),
    }
}

fn mix(flow: u64, salt: u64) -> u64 {
    xxh3_64_with_seed(&flow.to_le_bytes(), salt)
}
