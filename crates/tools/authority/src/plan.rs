//! What an operator says that the group should be. The authority keeps its own copy up to date as
//! servers come and go, and numbers sites and servers from 1 in the order listed.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use config::{anycast::Anycast, server::Listen};
use directory::{Addresses, Member, Region, ServerId, Site, SiteId};
use serde::{Deserialize, Serialize};

use crate::{Bgp, Further, PlanError};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    #[serde(default = "Plan::hourly")]
    pub rekey_period_s: f64,
    /// Left out, servers answer vehicles directly, as they do on a real anycast address.
    // It lets a group share one address where there is no anycast. The gain was not measured. Off by default, since the
    // router is one more hop. Turn it on for a trial or a drill. See journal/router.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub router: Option<RouterPlan>,
    #[serde(default, skip_serializing_if = "Anycast::is_empty")]
    pub anycast: Anycast,
    // They let vehicles step round a dark site without waiting for routes. None by default, since each takes a routed
    // prefix or a load balancer. List three once you have them. See journal/the-signed-list-of-addresses.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub further: Vec<Further>,
    #[serde(default, skip_serializing_if = "directory::since_v2::is_left_out")]
    pub spread: directory::Spread,
    #[serde(rename = "site")]
    pub sites: Vec<Site>,
    #[serde(rename = "server")]
    pub servers: Vec<ServerPlan>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RouterPlan {
    /// Home: the address that leads to every site.
    pub listen: SocketAddr,
    pub control: SocketAddr,
    /// Servers drop datagrams from anywhere but `listen`'s address and these: those of other routers, or
    /// of the interface through which this one reaches the servers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub also_from: Vec<IpAddr>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerPlan {
    /// The name of its site.
    pub site: String,
    pub listen: Listen,
    /// Where others reach it, if not where it listens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub advertise: Option<Addresses>,
    /// The source address of its connections to peers.
    // It gives peers and firewalls a known source address. The gain was not measured. Off by default, since the
    // kernel's choice is right for a machine with one address. Turn it on where a machine has several. No
    // journal entry covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dial_from: Option<IpAddr>,
    /// Left out, it gets no BIRD configuration, and its routes are the operator's to announce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bgp: Option<Bgp>,
    /// A relative path starts from the server's folder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    /// It was removed. It stays listed so that later servers keep their numbers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub retired: bool,
    /// Its id is spent, but nothing is known here of the server that has it, which may be in service.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unknown: bool,
    /// The group's name for it, if that does not follow from its place in this list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            rekey_period_s: Self::hourly(),
            router: None,
            anycast: Anycast::default(),
            further: Vec::new(),
            spread: directory::Spread::default(),
            sites: Vec::new(),
            servers: Vec::new(),
        }
    }
}

impl Plan {
    fn hourly() -> f64 {
        3600.0
    }

    pub fn site_id(&self, name: &str) -> Result<SiteId, PlanError> {
        let site = self.numbered_sites().find(|(_, site)| site.name == name);
        site.map(|(id, _)| id)
            .ok_or_else(|| PlanError::UnknownSite(name.into()))
    }

    pub fn region_of(&self, server: &ServerPlan) -> Option<&Region> {
        let site = self.sites.iter().find(|site| site.name == server.site);
        site.map(|site| &site.region)
    }

    pub fn numbered_sites(&self) -> impl Iterator<Item = (SiteId, &Site)> {
        (1..=u16::MAX).map(SiteId).zip(&self.sites)
    }

    pub(crate) fn numbered_servers(&self) -> impl Iterator<Item = (ServerId, &ServerPlan)> {
        (1..=u16::MAX).map(ServerId).zip(&self.servers)
    }

    pub fn in_service(&self) -> impl Iterator<Item = (ServerId, &ServerPlan)> {
        self.numbered_servers()
            .filter(|(_, server)| !server.retired && !server.unknown)
    }

    pub fn retired(&self) -> impl Iterator<Item = ServerId> {
        self.numbered_servers()
            .filter(|(_, server)| server.retired)
            .map(|(id, _)| id)
    }

    /// Every server that is known here, as the directory lists it. The third in site `north` is named `north.3`.
    pub fn members(&self) -> Result<BTreeMap<ServerId, Member>, PlanError> {
        let mut in_site = BTreeMap::<SiteId, usize>::new();
        let member = |(id, server): (ServerId, &ServerPlan)| {
            let site = self.site_id(&server.site)?;
            let number = in_site
                .entry(site)
                .and_modify(|count| *count += 1)
                .or_insert(1);
            let usual = || format!("{}.{number}", server.site);
            let name = server.name.clone().unwrap_or_else(usual);
            Ok((
                id,
                Member {
                    name,
                    site,
                    addresses: server.addresses(),
                    draining: false,
                },
            ))
        };
        let known = self.numbered_servers().filter(|(_, it)| !it.unknown);
        known.map(member).collect()
    }

    pub fn members_in_service(&self) -> Result<BTreeMap<ServerId, Member>, PlanError> {
        let mut members = self.members()?;
        self.retired().for_each(|id| _ = members.remove(&id));
        Ok(members)
    }

    pub(crate) fn routed_servers(&self) -> Result<Vec<config::router::Server>, PlanError> {
        self.members_in_service()?.values().map(routed).collect()
    }

    pub(crate) fn check(&self) -> Result<(), PlanError> {
        if self.servers.len().max(self.sites.len()) > usize::from(u16::MAX) {
            return Err(PlanError::TooLarge);
        }
        if !(1.0..=f64::from(u32::MAX)).contains(&self.rekey_period_s) {
            return Err(PlanError::BadRekeyPeriod);
        }
        for (id, site) in self.numbered_sites() {
            if self.site_id(&site.name)? != id {
                return Err(PlanError::RepeatedSite(site.name.clone()));
            }
            if !site.location.iter().all(|axis| axis.is_finite()) {
                return Err(PlanError::Nowhere(site.name.clone()));
            }
        }
        if let Some(router) = &self.router {
            router
                .sources()
                .first()
                .ok_or(PlanError::AnonymousRouter(router.listen.ip()))?;
            self.routed_servers()?;
        }
        self.check_addresses()?;
        self.check_routing()
    }

    /// Vehicle addresses are left alone: on real anycast every server has the same one.
    fn check_addresses(&self) -> Result<(), PlanError> {
        let mut owners = BTreeMap::new();
        for (id, server) in self.in_service() {
            let Addresses { peers, api, .. } = server.addresses();
            for address in [peers, api] {
                if address.parse().is_ok_and(is_wildcard) {
                    return Err(PlanError::Unreachable(id, address));
                }
                if let Some(owner) = owners.insert(address.clone(), id) {
                    return Err(PlanError::SharedAddress(owner, id, address));
                }
            }
        }
        Ok(())
    }
}

/// A member as the router knows it.
pub fn routed(member: &Member) -> Result<config::router::Server, PlanError> {
    let Member {
        name,
        site,
        addresses: Addresses { vehicles, .. },
        ..
    } = member;
    let address = vehicles
        .parse()
        .ok()
        .filter(|address| !is_wildcard(*address));
    let address = address.ok_or_else(|| PlanError::Unroutable(name.clone(), vehicles.clone()))?;
    Ok(config::router::Server {
        name: name.clone(),
        site: config::router::Site(site.0),
        address,
    })
}

fn is_wildcard(address: SocketAddr) -> bool {
    address.ip().is_unspecified() || address.port() == 0
}

impl RouterPlan {
    pub(crate) fn sources(&self) -> Vec<IpAddr> {
        // The kernel picks the source of what a router forwards, and on loopback it picks 127.0.0.1.
        let own = match self.listen.ip() {
            IpAddr::V4(ip) if ip.is_loopback() => Ipv4Addr::LOCALHOST.into(),
            ip => ip,
        };
        [own]
            .into_iter()
            .chain(self.also_from.iter().copied())
            .filter(|ip| !ip.is_unspecified())
            .collect()
    }
}

impl ServerPlan {
    pub fn new(site: impl Into<String>, listen: Listen) -> Self {
        Self {
            site: site.into(),
            listen,
            advertise: None,
            dial_from: None,
            bgp: None,
            data_dir: None,
            retired: false,
            unknown: false,
            name: None,
        }
    }

    pub fn addresses(&self) -> Addresses {
        let Listen {
            vehicles,
            peers,
            api,
        } = self.listen;
        let [vehicles, peers, api] = [vehicles, peers, api].map(|address| address.to_string());
        self.advertise.clone().unwrap_or(Addresses {
            vehicles,
            peers,
            api,
        })
    }
}
