//! Addresses for a group that runs on one machine.
//!
//! A group's addresses are in its directory for good, so they must still be free when it is resumed.
//! Ports on 127.0.0.1 that were free yesterday may not be, so each group takes a random loopback
//! address for itself (Linux answers on all of 127.0.0.0/8) and ports below the ephemeral range.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

use anyhow::Context;
use authority::{Further, FurtherAddress, Plan, RouterPlan, ServerPlan};
use daemon::Listen;
use directory::Site;
use rand::Rng;

const FIRST_PORT: u16 = 17_000;
/// The fewest that two dark sites cannot take.
const FURTHER_ADDRESSES: u16 = 3;

/// Sites named 1, 2, ... in a row, and a router in front.
pub fn plan(sites: u16, servers_per_site: u16, rekey_period_s: f64) -> anyhow::Result<Plan> {
    // The upper half of 127.0.0.0/8 is left for simulated vehicles.
    let own = Ipv4Addr::from_bits(rand::rng().random_range(0x7f02_0000..0x7f40_0000));
    let mut ports = Ports {
        ip: own.into(),
        next: FIRST_PORT,
    };
    let router = RouterPlan {
        listen: ports.take()?,
        control: ports.take()?,
        also_from: vec![],
    };
    // Below the rest, so that those keep their numbers, and `add` never takes one while the router is stopped.
    let mut further_ports = Ports {
        ip: own.into(),
        next: FIRST_PORT - 100,
    };
    let further = (0..sites.min(FURTHER_ADDRESSES)).map(|_| {
        Ok(Further {
            address: FurtherAddress::Forwarded(further_ports.take()?),
            sites: Vec::new(),
        })
    });
    let further = further.collect::<anyhow::Result<_>>()?;
    let sites: Vec<_> = (1..=sites)
        .map(|number| Site {
            name: number.to_string(),
            location: [number.into(), 0.0],
            region: Default::default(),
            zone: None,
        })
        .collect();
    let servers = sites
        .iter()
        .flat_map(|site| (0..servers_per_site).map(move |_| site))
        .map(|site| Ok(ServerPlan::new(&site.name, ports.take_for_server()?)))
        .collect::<anyhow::Result<_>>()?;
    Ok(Plan {
        anycast: Default::default(),
        further,
        rekey_period_s,
        spread: Default::default(),
        router: Some(router),
        sites,
        servers,
    })
}

/// Addresses for one more server beside the plan's last, if that one is on this machine.
pub fn for_next_server(plan: &Plan) -> Option<anyhow::Result<Listen>> {
    let Listen {
        vehicles,
        peers,
        api,
    } = plan.servers.last()?.listen;
    let next = vehicles
        .port()
        .max(peers.port())
        .max(api.port())
        .checked_add(1)?;
    peers.ip().is_loopback().then(|| {
        Ports {
            ip: peers.ip(),
            next,
        }
        .take_for_server()
    })
}

struct Ports {
    ip: IpAddr,
    next: u16,
}

impl Ports {
    fn take_for_server(&mut self) -> anyhow::Result<Listen> {
        Ok(Listen {
            vehicles: self.take()?,
            peers: self.take()?,
            api: self.take()?,
        })
    }

    /// Skips ports on which some other program listens on every address.
    fn take(&mut self) -> anyhow::Result<SocketAddr> {
        let free = (self.next..u16::MAX)
            .map(|port| SocketAddr::new(self.ip, port))
            .find(|address| TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok())
            .with_context(|| {
                format!(
                    "no port is free on {}; is the loopback interface up?",
                    self.ip
                )
            })?;
        self.next = free.port() + 1;
        Ok(free)
    }
}
