//! The addresses that a server answers at and announces: those of the whole group, and its site's further ones.
//!
//! They have a file of their own beside `server.toml`, so they can be given to a server without touching what its
//! operator has tuned.

use std::{fmt, net::IpAddr, str::FromStr};

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

pub const ANYCAST_FILE: &str = "anycast.toml";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Anycast {
    /// Empty for a group that is not on anycast.
    pub addresses: Vec<AnycastAddress>,
}

/// An address that vehicles send to, and the prefix that is announced for it: `192.0.2.1/24`, or `192.0.2.1` alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AnycastAddress(IpNet);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Family {
    V4,
    V6,
}

impl Anycast {
    pub fn is_empty(&self) -> bool {
        self.addresses.is_empty()
    }

    pub fn ips(&self) -> impl Iterator<Item = IpAddr> {
        self.addresses.iter().map(|it| it.0.addr())
    }

    pub fn has(&self, family: Family) -> bool {
        self.ips().any(|ip| Family::of(ip) == family)
    }

    pub fn families(&self) -> impl Iterator<Item = Family> {
        [Family::V4, Family::V6]
            .into_iter()
            .filter(|it| self.has(*it))
    }

    /// What is announced in that family, each once.
    pub fn prefixes(&self, family: Family) -> impl Iterator<Item = IpNet> {
        let all = self.addresses.iter().map(|it| it.0.trunc());
        std::collections::BTreeSet::from_iter(all.filter(|it| Family::of(it.addr()) == family))
            .into_iter()
    }
}

impl AnycastAddress {
    pub fn ip(self) -> IpAddr {
        self.0.addr()
    }

    pub fn prefix(self) -> IpNet {
        self.0.trunc()
    }
}

impl Family {
    pub fn of(ip: IpAddr) -> Self {
        if ip.is_ipv4() { Self::V4 } else { Self::V6 }
    }

    /// The protocol in BIRD that holds a healthy server's routes.
    pub fn healthy_protocol(self) -> &'static str {
        match self {
            Self::V4 => "wrenfield_healthy",
            Self::V6 => "wrenfield_healthy6",
        }
    }

    /// The protocol in BIRD that holds the routes which lose to any healthy server's.
    pub fn last_resort_protocol(self) -> &'static str {
        match self {
            Self::V4 => "wrenfield_last_resort",
            Self::V6 => "wrenfield_last_resort6",
        }
    }
}

impl fmt::Display for Family {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::V4 => "IPv4",
            Self::V6 => "IPv6",
        })
    }
}

impl FromStr for AnycastAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let alone = text.parse::<IpAddr>().map(IpNet::from);
        let is_usable =
            |ip: IpAddr| !ip.is_unspecified() && !ip.is_multicast() && ip == ip.to_canonical();
        match alone.or_else(|_| text.parse()) {
            Ok(net) if is_usable(net.addr()) && net.prefix_len() > 0 => Ok(Self(net)),
            _ => Err(format!(
                "{text:?} is not an anycast address; write one like 192.0.2.1 or 2001:db8::1/48, with no port"
            )),
        }
    }
}

impl TryFrom<String> for AnycastAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<AnycastAddress> for String {
    fn from(address: AnycastAddress) -> Self {
        address.0.to_string()
    }
}
