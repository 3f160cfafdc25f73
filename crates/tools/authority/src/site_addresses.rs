//! Which sites have which of a plan's further addresses, and what follows from that for servers and vehicles.

use std::{collections::BTreeSet, net::SocketAddr};

use config::anycast::Anycast;
use directory::{Site, SiteId};
use wire::MAX_ADDRESSES;

use crate::{Further, FurtherAddress, Plan, PlanError};

impl Plan {
    /// What the servers of `site` answer at and announce: home, and the site's further addresses.
    pub fn anycast_in(&self, site: &str) -> Anycast {
        let there = self.further.iter().filter(|it| it.leads_to(site));
        let announced = there.filter_map(Further::announced);
        let addresses = self.anycast.addresses.iter().copied().chain(announced);
        Anycast {
            addresses: addresses.collect(),
        }
    }

    /// What vehicles are to be told, with the sites behind each. It is empty if there is only home.
    pub fn listed_addresses(&self) -> Vec<(SocketAddr, BTreeSet<SiteId>)> {
        if self.further.is_empty() {
            return Vec::new();
        }
        let port = self.vehicles_port().unwrap_or(0);
        let home = (self.router.iter().map(|it| it.listen))
            .filter(|it| !it.ip().is_unspecified())
            .chain(self.anycast.ips().map(|ip| (ip, port).into()));
        let further = self.further.iter().map(|it| {
            let address = match it.address {
                FurtherAddress::Announced(it) => (it.ip(), port).into(),
                FurtherAddress::Forwarded(it) => it,
            };
            (address, self.sites_behind(it).map(|it| it.0).collect())
        });
        home.map(|it| (it, [].into())).chain(further).collect()
    }

    /// Every server has the same one on anycast, and vehicles keep it, so a server that has been removed can still say.
    /// What was copied from the group may be a thief's word, so that comes last.
    fn vehicles_port(&self) -> Option<u16> {
        let all = Vec::from_iter(self.numbered_servers());
        let described = self.in_service().chain(all.into_iter().rev());
        let described = described.filter(|(id, _)| self.is_first_hand(*id));
        let advertised = self.in_service().filter_map(|(_, it)| {
            let address = it.addresses().vehicles;
            address.rsplit_once(':')?.1.parse().ok()
        });
        let ports = described.map(|(_, it)| it.listen.vehicles.port());
        ports.chain(advertised).find(|it| *it != 0)
    }

    pub(crate) fn further_for_router(&self) -> Vec<config::router::Further> {
        let further = self.listed_addresses().into_iter();
        let further = further.filter(|(_, sites)| !sites.is_empty());
        Vec::from_iter(further.map(|(listen, sites)| config::router::Further {
            listen,
            sites: sites.iter().map(|it| config::router::Site(it.0)).collect(),
        }))
    }

    fn sites_behind(&self, further: &Further) -> impl Iterator<Item = (SiteId, &Site)> {
        (self.numbered_sites()).filter(|(_, site)| further.leads_to(&site.name))
    }

    /// Takes those of `described`. If they are the same and name no sites, the sites stay divided as they are.
    pub(crate) fn take_further_from(&mut self, described: &Self) -> Result<(), PlanError> {
        let bare = |it: &Further| Further {
            address: it.address,
            sites: Vec::new(),
        };
        if Vec::from_iter(self.further.iter().map(bare)) != described.further {
            self.further.clone_from(&described.further);
        }
        self.divide_sites()
    }

    /// Gives the further addresses that name no sites those that none names, and refuses what would not work.
    pub(crate) fn divide_sites(&mut self) -> Result<(), PlanError> {
        for name in self.further.iter().flat_map(|it| &it.sites) {
            self.site_id(name)?;
        }
        let mut sites = self.sites.clone();
        sites.retain(|site| self.in_service().any(|(_, it)| it.site == site.name));
        // From one end to the other, so that each site is placed just after its neighbours.
        let along = |site: &Site| site.location[0] + site.location[1];
        sites.sort_by(|a, b| along(a).total_cmp(&along(b)));
        let zones = BTreeSet::from_iter(sites.iter().map(|it| it.zone.as_ref().ok_or(&it.name)));
        for is_ipv4 in [true, false] {
            let mut open = self.shared_out(is_ipv4);
            open.retain(|nth| self.further[*nth].sites.is_empty());
            for site in &sites {
                self.place(site, &open, zones.len() >= open.len());
            }
        }
        self.check_further()
    }

    /// Has a new site join one further address of each family.
    pub(crate) fn give_further_addresses_to(&mut self, site: &Site) {
        for is_ipv4 in [true, false] {
            self.place(site, &self.shared_out(is_ipv4), true);
        }
    }

    /// The places in `further` of the addresses that can be given any site. Only its operator can change a load balancer.
    fn shared_out(&self, is_ipv4: bool) -> Vec<usize> {
        let is_ours = |it: &Further| self.router.is_some() || it.announced().is_some();
        let all = self.further.iter().enumerate();
        let ours = all.filter(|(_, it)| it.address.ip().is_ipv4() == is_ipv4 && is_ours(it));
        ours.map(|(nth, _)| nth).collect()
    }

    /// A site joins the address whose sites are furthest from it, so that each address has one near any vehicle.
    /// But a zone's sites fail together, and so share one.
    fn place(&mut self, site: &Site, among: &[usize], keeps_zones: bool) {
        let suitability = |nth: &usize| {
            let theirs = Vec::from_iter(self.sites_behind(&self.further[*nth]).map(|it| it.1));
            let is_in_zone = |it: &&Site| keeps_zones && it.zone.is_some() && it.zone == site.zone;
            let nearest = theirs.iter().map(|it| it.remoteness(site)).min();
            let fewest = std::cmp::Reverse((theirs.len(), *nth));
            (
                theirs.iter().any(is_in_zone),
                nearest.unwrap_or(u64::MAX),
                fewest,
            )
        };
        if let Some(best) = among.iter().copied().max_by_key(suitability)
            && !self
                .family_of(&self.further[best])
                .any(|it| it.leads_to(&site.name))
        {
            self.further[best].sites.push(site.name.clone());
        }
    }

    fn family_of(&self, further: &Further) -> impl Iterator<Item = &Further> {
        let is_ipv4 = further.address.ip().is_ipv4();
        (self.further.iter()).filter(move |it| it.address.ip().is_ipv4() == is_ipv4)
    }

    fn check_further(&self) -> Result<(), PlanError> {
        let listed = self.listed_addresses();
        if listed.len() > MAX_ADDRESSES {
            return Err(PlanError::TooManyAddresses(listed.len()));
        }
        let addresses = &listed[listed.len() - self.further.len()..];
        for (further, (address, _)) in self.further.iter().zip(addresses) {
            let problem = match listed.iter().filter(|it| it.0 == *address).count() {
                1 => self.problem_with(further),
                _ => Some("is listed twice; give each address once".into()),
            };
            if let Some(problem) = problem {
                return Err(PlanError::Further(further.address.to_string(), problem));
            }
        }
        Ok(())
    }

    fn problem_with(&self, further: &Further) -> Option<String> {
        if let Some(address) = further.announced() {
            let family = config::anycast::Family::of(address.ip());
            if !self.anycast.has(family) {
                return Some(format!(
                    "would be announced beside an {family} anycast address, and there is none; give one as `anycast`, \
                     or write this as ADDRESS:PORT if a load balancer or the router has it"
                ));
            }
            let further = self.further.iter().filter_map(Further::announced);
            let all = further.chain(self.anycast.addresses.iter().copied());
            if all.filter(|it| it.prefix() == address.prefix()).count() > 1 {
                return Some("shares its prefix with another address, so routers could not tell them apart; give it its own".into());
            }
        }
        if further.sites.is_empty() {
            return Some("leads to no site; name its sites after it, or list no more further addresses than there are sites".into());
        }
        let is_shared = |site: &&String| {
            self.family_of(further)
                .filter(|it| it.leads_to(site))
                .count()
                > 1
        };
        let shared = further.sites.iter().find(is_shared)?;
        Some(format!(
            "shares site {shared} with another, so one dark site would take both; give each site to one"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::server_list::parse;

    const THREE: &str = "anycast 192.0.2.1/26\nfurther 192.0.2.65/26\nfurther 192.0.2.129/26\nfurther 192.0.2.193/26\n";

    /// Each site is its name, and what follows its location. They are listed out of order.
    fn plan(addresses: &str, sites: &[(u8, &str)]) -> Result<Plan, String> {
        let site = |(x, more): &(u8, &str)| format!("site s{x} {x} 0 {more}\nserver 10.0.0.{x}\n");
        let mut plan = parse(&format!(
            "{addresses}\n{}",
            String::from_iter(sites.iter().map(site))
        ))?;
        plan.divide_sites().map_err(|it| it.to_string())?;
        Ok(plan)
    }

    fn shares(plan: &Plan) -> Vec<String> {
        plan.further.iter().map(|it| it.sites.join(" ")).collect()
    }

    #[test]
    fn neighbours_get_different_addresses_and_a_new_site_joins_the_furthest() {
        let mut plan = plan(THREE, &[4, 1, 5, 3, 2].map(|x| (x, ""))).unwrap();
        assert_eq!(shares(&plan), ["s1 s4", "s2 s5", "s3"]);
        let announced = Vec::from_iter(plan.anycast_in("s5").ips().map(|it| it.to_string()));
        assert_eq!(announced, ["192.0.2.1", "192.0.2.129"]);

        plan.sites.push(Site::new("s0", [0.0, 0.0]));
        plan.give_further_addresses_to(&plan.sites[5].clone());
        assert_eq!(shares(&plan), ["s1 s4", "s2 s5", "s3 s0"]);

        let described = parse(&format!("{THREE}site s1 1 0\nserver 10.0.0.1")).unwrap();
        plan.take_further_from(&described).unwrap();
        assert_eq!(shares(&plan), ["s1 s4", "s2 s5", "s3 s0"]);
    }

    /// As the group would list the sites and servers of `plan`.
    fn layout_of(plan: &Plan) -> directory::Layout {
        let folder = tempfile::tempdir().unwrap();
        let authority = crate::Authority::found(folder.path(), plan).unwrap();
        authority.directory().layout.clone()
    }

    /// Bug 4068.
    #[test]
    fn the_addresses_keep_their_port_when_others_have_replaced_every_server() {
        let mut ours = plan(THREE, &[1, 2, 3, 4, 5].map(|x| (x, ""))).unwrap();
        let (listed, mut layout) = (ours.listed_addresses(), layout_of(&ours));
        for (id, mut member) in layout.members.clone() {
            member.addresses.api = format!("10.0.1.{id}:7102");
            layout.members.insert(directory::ServerId(id.0 + 5), member);
        }

        ours.take_from(&layout).unwrap();
        (ours.servers.iter_mut().take(5)).for_each(|it| it.retired = true);

        assert_ne!(listed[0].0.port(), 0);
        assert_eq!(ours.listed_addresses(), listed);
    }

    /// Bug 4070.
    #[test]
    fn a_site_that_was_added_elsewhere_joins_the_address_that_it_was_given_there() {
        let sites = [4, 1, 5, 3, 2, 9, 6].map(|x| (x, ""));
        let mut ours = plan(THREE, &sites[..5]).unwrap();
        let (mut theirs, grown) = (ours.clone(), plan(THREE, &sites).unwrap());
        for site in &grown.sites[5..] {
            theirs.give_further_addresses_to(site);
            theirs.sites.push(site.clone());
        }

        ours.take_from(&layout_of(&grown)).unwrap();

        assert_eq!(shares(&ours), shares(&theirs));
        assert!(ours.further.iter().any(|it| it.leads_to("s6")));
    }

    #[test]
    fn a_zones_sites_share_an_address_unless_one_would_go_without() {
        let sites = [
            (1, "zone a"),
            (2, "zone a"),
            (3, "zone b"),
            (4, "zone b"),
            (5, ""),
        ];
        assert_eq!(
            shares(&plan(THREE, &sites).unwrap()),
            ["s1 s2", "s3 s4", "s5"]
        );
        assert_eq!(
            shares(&plan(THREE, &sites[..4]).unwrap()),
            ["s1 s4", "s2", "s3"]
        );
    }

    #[test]
    fn addresses_that_could_not_work_are_refused_with_the_reason() {
        let nine = String::from_iter((1..=9).map(|it| format!("further 10.1.0.{it}:7100 s1\n")));
        for (addresses, reason) in [
            (
                "anycast 192.0.2.1/24\nfurther 192.0.2.2/24",
                "shares its prefix",
            ),
            (
                "anycast 192.0.2.1\nfurther 2001:db8::1",
                "beside an IPv6 anycast address",
            ),
            (
                "anycast 192.0.2.1\nfurther 192.0.2.1:7100 s1",
                "listed twice",
            ),
            ("further 10.1.0.1:7100", "leads to no site"),
            ("further 10.1.0.1:7100 s9", "no site named \"s9\""),
            (
                "further 10.1.0.1:7100 s1\nfurther 10.1.0.2:7100 s2 s1",
                "shares site s1",
            ),
            ("further 0.0.0.0:7100 s1", "not a further address"),
            ("further 10.1.0.1:0 s1", "not a further address"),
            (THREE, "leads to no site"),
            (&nine, "at most 8"),
        ] {
            let refusal = plan(addresses, &[(1, ""), (2, "")]).unwrap_err();
            assert!(refusal.contains(reason), "{addresses}: {refusal}");
        }
    }
}
