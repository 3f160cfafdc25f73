//! How a server announces the anycast addresses: its BGP sessions, and the BIRD configuration that has them.
//!
//! journal/real-anycast.md says why each attribute of the last resort is there.

use std::{
    net::{IpAddr, Ipv4Addr},
    path::Path,
};

use config::anycast::{ANYCAST_FILE, Anycast, Family};
use directory::ServerId;

use crate::{Bgp, Error, Plan, PlanError, ServerPlan, files};

pub const BIRD_FILE: &str = "bird.conf";

/// The last resort must lose to a healthy site that is many networks further away. Carriers filter far longer paths.
const PREPENDS: usize = 10;

impl Plan {
    /// The sessions of that site's servers, if all that have any have the same.
    pub fn bgp_shared_in(&self, site: &str) -> Option<Bgp> {
        let there = self.in_service().filter(|(_, it)| it.site == site);
        let mut sessions = there.filter_map(|(_, it)| it.bgp.as_ref());
        let first = sessions.next()?;
        sessions.all(|it| it == first).then(|| first.clone())
    }

    /// Refuses whatever would draw vehicles to a server that cannot hear them, or leave one without routes.
    pub(crate) fn check_routing(&self) -> Result<(), PlanError> {
        if self.router.is_some() && !self.anycast.is_empty() {
            return Err(PlanError::RouterAndAnycast);
        }
        let described = || self.in_service().filter(|(id, _)| self.is_first_hand(*id));
        let port = described().next().map(|(_, it)| it.listen.vehicles.port());
        let any_has_bgp = described().any(|(_, it)| it.bgp.is_some());
        for (id, server) in described() {
            self.check_routing_of(server, port.unwrap_or_default(), any_has_bgp)
                .map_err(|problem| PlanError::Routing(id, server.site.clone(), problem))?;
        }
        Ok(())
    }

    fn check_routing_of(
        &self,
        server: &ServerPlan,
        port: u16,
        any_has_bgp: bool,
    ) -> Result<(), String> {
        let (anycast, own) = (&self.anycast_in(&server.site), server.addresses());
        if !anycast.is_empty() && server.listen.vehicles.port() != port {
            return Err(format!(
                "does not hear vehicles on port {port}, as the first does; on anycast all need the same port, so give each its own machine"
            ));
        }
        let own =
            [own.peers, own.api].map(|it| it.parse().ok().as_ref().map(std::net::SocketAddr::ip));
        if let Some(shared) = anycast.ips().find(|ip| own.contains(&Some(*ip))) {
            return Err(format!(
                "is at the anycast address {shared}; list it by an address of its own"
            ));
        }
        let Some(bgp) = &server.bgp else {
            return match any_has_bgp {
                true => Err("has no BGP neighbor, though others have; put a `bgp` line above it, or give `add` its --bgp".into()),
                false => Ok(()),
            };
        };
        let is_no_router = |ip: &&IpAddr| {
            ip.is_unspecified() || own.contains(&Some(**ip)) || anycast.ips().any(|it| it == **ip)
        };
        if let Some(ip) = bgp.neighbors.iter().find(is_no_router) {
            return Err(format!(
                "would be its own BGP neighbor at {ip}; give its router's address"
            ));
        }
        if bgp.local_as == 0 || bgp.neighbor_as == 0 {
            return Err("has the AS number 0, which BGP forbids; give the real one".into());
        }
        if bgp.local_as == bgp.neighbor_as {
            return Err(
                "has its router's AS number, so the router would take its last resort for a loop; \
                        give the servers a private one, such as 65101"
                    .into(),
            );
        }
        for family in [Family::V4, Family::V6] {
            let has_neighbor = bgp.neighbors.iter().any(|it| Family::of(*it) == family);
            match (anycast.has(family), has_neighbor) {
                (true, false) => {
                    return Err(format!(
                        "has no {family} neighbor to announce the {family} anycast address to; add its router's {family} address"
                    ));
                }
                (false, true) => {
                    return Err(format!(
                        "has an {family} neighbor, but there is no {family} anycast address to announce; give one as `anycast`"
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Takes the addresses and BGP sessions of `described`, and nothing else. It may list the servers in any
    /// order, since they are matched by their API addresses.
    pub(crate) fn take_routing_from(&mut self, described: &Self) -> Result<(), PlanError> {
        described.check_routing()?;
        let mut unmatched = Vec::from_iter(described.in_service().map(|(_, it)| it));
        for server in self
            .servers
            .iter_mut()
            .filter(|it| !it.retired && !it.unknown)
        {
            let api = server.addresses().api;
            let found = unmatched.iter().position(|it| it.addresses().api == api);
            let found = unmatched.remove(found.ok_or(PlanError::LeftOut(api))?);
            server.bgp.clone_from(&found.bgp);
        }
        if let Some(stranger) = unmatched.first() {
            return Err(PlanError::NotInGroup(stranger.addresses().api));
        }
        self.anycast.clone_from(&described.anycast);
        self.take_further_from(described)?;
        self.check_routing()
    }
}

/// Writes a server's anycast addresses and its BIRD configuration into `folder`, or deletes what it no longer has.
pub(crate) fn write_files(
    folder: &Path,
    anycast: &Anycast,
    id: ServerId,
    server: &ServerPlan,
) -> Result<(), Error> {
    match anycast.is_empty() {
        true => files::delete_if_present(&folder.join(ANYCAST_FILE))?,
        false => files::write_toml(&folder.join(ANYCAST_FILE), toml::to_string(anycast))?,
    }
    match &server.bgp {
        None => files::delete_if_present(&folder.join(BIRD_FILE)),
        Some(bgp) => {
            let config = bird_config(router_id(id, server), anycast, bgp);
            files::write_public(&folder.join(BIRD_FILE), &config)
        }
    }
}

/// Left to itself, BIRD might choose the anycast address, and would find none on a machine without IPv4.
fn router_id(id: ServerId, server: &ServerPlan) -> Ipv4Addr {
    match server.addresses().peers.parse::<std::net::SocketAddrV4>() {
        Ok(own) => *own.ip(),
        Err(_) => u32::from(id.0).into(),
    }
}

fn bird_config(router_id: Ipv4Addr, anycast: &Anycast, bgp: &Bgp) -> String {
    let Bgp {
        local_as,
        neighbors,
        neighbor_as,
    } = bgp;
    let routes = String::from_iter(anycast.families().map(|it| routes(anycast, it, *local_as)));
    let sessions = String::from_iter((1..).zip(neighbors).map(|(nth, &neighbor)| {
        let channel = channel(Family::of(neighbor));
        format!(
            r#"
protocol bgp wrenfield_neighbor{nth} from wrenfield_session {{
    neighbor {neighbor} as {neighbor_as};
    {channel} {{ import none; export where proto ~ "wrenfield_*"; next hop self; }};
}}
"#
        )
    }));
    format!(
        r#"# For BIRD 2. `wrenfield init` wrote this file, and `wrenfield announce` switches its routes on and off.

log syslog all;
router id {router_id};

protocol device {{}}

# This pace is safe with any router. docs/anycast.md says how to make it 30 ms with one that keeps stale routes.
protocol bfd {{
    interface "*" {{ interval 300 ms; multiplier 3; }};
    multihop {{ interval 300 ms; multiplier 3; }};
}}
{routes}
template bgp wrenfield_session {{
    local as {local_as};
    direct;
    # BFD cannot tell a stall from a death. So the router is asked to prefer any other route at once, but to keep
    # this one until a machine that only stalled has had time to connect again (RFC 9494).
    bfd graceful;
    graceful restart on;
    graceful restart time 0;
    long lived graceful restart on;
    long lived stale time 3;
    connect delay time 1;
    connect retry time 5;
    error wait time 1, 30;
    # Your own settings, such as `password` or `multihop`, go in a session.conf beside this file.
    include "session*.conf";
}}
{sessions}"#
    )
}

fn routes(anycast: &Anycast, family: Family, local_as: u32) -> String {
    let prepends = format!("        bgp_path.prepend({local_as});\n").repeat(PREPENDS);
    let worse = format!(
        " {{
        bgp_med = 1000;
        bgp_local_pref = 0;
        bgp_community.add((65535, 0)); # GRACEFUL_SHUTDOWN (RFC 8326)
{prepends}    }}"
    );
    let [healthy_routes, worse_routes] = ["", &worse].map(|attributes| {
        let route = |prefix| format!("    route {prefix} blackhole{attributes};\n");
        String::from_iter(anycast.prefixes(family).map(route))
    });
    let (healthy, last_resort) = (family.healthy_protocol(), family.last_resort_protocol());
    let channel = channel(family);
    format!(
        "
protocol static {healthy} {{
    disabled;
    {channel};
{healthy_routes}}}

# This loses to any healthy server's route. It is on from the start, so that reloading BIRD everywhere leaves a route.
protocol static {last_resort} {{
    {channel} {{ preference 1; }};
{worse_routes}}}
"
    )
}

fn channel(family: Family) -> String {
    family.to_string().to_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_for_including_by_hand_has_the_routes_that_init_writes() {
        let anycast = Anycast {
            addresses: vec!["192.0.2.1".parse().unwrap()],
        };
        let shipped = include_str!("../../../../deploy/bird.conf");
        let written = routes(&anycast, Family::V4, 65100);
        assert!(shipped.ends_with(&written), "{written}");
    }
}
