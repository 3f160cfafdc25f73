//! The short form of a plan: a list of sites and machines, one on each line. docs/deploying.md describes it.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::Path,
};

use config::server::Listen;
use directory::{Region, Site};

use crate::{Bgp, Error, Further, Plan, RouterPlan, ServerPlan, bgp::ip_address, files};

const VEHICLES_PORT: u16 = 7100;
const ROUTER_CONTROL: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7103);
const SITE_USAGE: &str =
    "write `site NAME X Y`, and perhaps `region REGION` and `zone ZONE`, with no space in a name";

impl Plan {
    /// The file is TOML, or a list of servers.
    pub fn load(file: &Path) -> Result<Self, Error> {
        let text = files::read_edited(file)?;
        match is_toml(&text) {
            true => toml::from_str(&text).map_err(|problem| Error::invalid(file, problem)),
            false => parse(&text).map_err(|problem| Error::invalid(file, problem)),
        }
    }

    /// For a new group. A plan that does not say where vehicles send may be for an anycast address that it does not name,
    /// as every plan of release 0.1.0 was.
    pub fn hear_any_anycast_address(&mut self) {
        if self.router.is_none() && self.anycast.is_empty() {
            self.servers.iter_mut().for_each(hear_every_address);
        }
    }
}

/// TOML begins with a table or an assignment, and a list can do neither.
fn is_toml(text: &str) -> bool {
    let first = statements(text).next();
    first.is_some_and(|(_, line)| line.starts_with('[') || line.contains('='))
}

pub(crate) fn parse(text: &str) -> Result<Plan, String> {
    let mut reader = Reader {
        plan: Plan::default(),
        bgp: None,
        is_bgp_unused: false,
    };
    for (number, line) in statements(text) {
        let shown = String::from_iter(line.chars().take(100));
        reader
            .read(line)
            .map_err(|problem| format!("line {number}, {shown:?}: {problem}"))?;
    }
    reader.finish()
}

/// Each line that says something, with its number and without its comment.
fn statements(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let lines = text.lines().flat_map(|line| line.split('\r'));
    let lines = lines.map(|line| line.split('#').next().unwrap_or_default().trim());
    (1..).zip(lines).filter(|(_, line)| !line.is_empty())
}

struct Reader {
    plan: Plan,
    /// For the servers that follow, until the next site.
    bgp: Option<Bgp>,
    is_bgp_unused: bool,
}

impl Reader {
    fn read(&mut self, line: &str) -> Result<(), String> {
        let (keyword, rest) = line.split_once(char::is_whitespace).unwrap_or((line, ""));
        let words = Vec::from_iter(rest.split_whitespace());
        match (keyword.to_lowercase().as_str(), words.as_slice()) {
            ("anycast", [_, ..]) => {
                for word in words {
                    self.plan.anycast.addresses.push(word.parse()?);
                }
            }
            ("further", [address, sites @ ..]) => self.plan.further.push(Further {
                address: address.parse()?,
                sites: sites.iter().map(|it| it.to_string()).collect(),
            }),
            ("site", [name, x, y, more @ ..]) => self.site(name, [x, y], more)?,
            ("site", _) => return Err(SITE_USAGE.into()),
            ("spread", _) => self.plan.spread = rest.trim().to_lowercase().parse()?,
            ("bgp", _) => {
                self.end_bgp()?;
                (self.bgp, self.is_bgp_unused) = (Some(rest.parse()?), true);
            }
            ("server", [ip]) => self.server(ip_address(ip)?, VEHICLES_PORT)?,
            ("server", [ip, port]) => match port.parse() {
                Ok(port @ 1..=65533) => self.server(ip_address(ip)?, port)?,
                _ => return Err("write `server ADDRESS PORT`, with a port from 1 to 65533".into()),
            },
            ("server", _) => return Err("write `server ADDRESS`, with one on each line".into()),
            ("router", [ip]) => self.router(ip_address(ip)?),
            ("anycast" | "further" | "router", _) => {
                return Err(format!("write `{keyword} ADDRESS`"));
            }
            _ => {
                return Err("begin each line with anycast, further, spread, site, bgp, server or router, or with # for a comment, \
                            and put only spaces between its words".into());
            }
        }
        Ok(())
    }

    fn site(&mut self, name: &str, location: [&str; 2], more: &[&str]) -> Result<(), String> {
        self.end_bgp()?;
        if name.contains(['"', '\'', ',', ';']) {
            return Err("write the site's name without quotes, commas or semicolons".into());
        }
        // Maps and encyclopedias give coordinates with a typographic minus.
        let [x, y] = location.map(|word| {
            let number = word.replace('\u{2212}', "-").parse();
            number.map_err(|_| {
                format!("{word:?} is not a number; write one like -9.1, with no comma or unit")
            })
        });
        let mut site = Site::new(name, [x?, y?]);
        for pair in more.chunks(2) {
            match (pair[0].to_lowercase().as_str(), pair.get(1)) {
                ("region", Some(&name)) if site.region.0.is_none() => {
                    site.region = Region(Some(name.into()))
                }
                ("zone", Some(name)) if site.zone.is_none() => site.zone = Some(name.parse()?),
                _ => return Err(SITE_USAGE.into()),
            }
        }
        self.plan.sites.push(site);
        Ok(())
    }

    fn server(&mut self, ip: IpAddr, port: u16) -> Result<(), String> {
        let site = self
            .plan
            .sites
            .last()
            .ok_or("put a `site` line above its servers")?;
        let [vehicles, peers, api] = [0, 1, 2].map(|nth| SocketAddr::new(ip, port + nth));
        self.is_bgp_unused = false;
        self.plan.servers.push(ServerPlan {
            bgp: self.bgp.clone(),
            ..ServerPlan::new(
                &site.name,
                Listen {
                    vehicles,
                    peers,
                    api,
                },
            )
        });
        Ok(())
    }

    fn router(&mut self, ip: IpAddr) {
        match &mut self.plan.router {
            Some(first) => first.also_from.push(ip),
            None => {
                self.plan.router = Some(RouterPlan {
                    listen: SocketAddr::new(ip, VEHICLES_PORT),
                    control: ROUTER_CONTROL,
                    also_from: Vec::new(),
                });
            }
        }
    }

    fn end_bgp(&mut self) -> Result<(), String> {
        self.bgp = None;
        match self.is_bgp_unused {
            true => Err(
                "no server follows the last `bgp` line; put it above the servers that it is for"
                    .into(),
            ),
            false => Ok(()),
        }
    }

    fn finish(mut self) -> Result<Plan, String> {
        self.end_bgp()?;
        if self.plan.servers.is_empty() {
            return Err("it lists no server; `wrenfield init --help` shows a list".into());
        }
        self.plan.hear_any_anycast_address();
        Ok(self.plan)
    }
}

/// A server on loopback stays there, out of other machines' reach. So does one with an address just for vehicles.
fn hear_every_address(server: &mut ServerPlan) {
    let every = match server.listen.vehicles.ip() {
        own if own.is_loopback() || own != server.listen.peers.ip() => return,
        IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    server.advertise = Some(server.addresses());
    server.listen.vehicles.set_ip(every);
}
