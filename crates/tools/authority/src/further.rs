//! A plan's further addresses: each leads to only some sites, so a vehicle can step round a dead one before routes move.

use std::{
    fmt,
    net::{IpAddr, SocketAddr},
    str::FromStr,
};

use config::anycast::AnycastAddress;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Further {
    pub address: FurtherAddress,
    /// The names of the sites that it leads to. Left out, it gets a share of those that no other address names.
    #[serde(default)]
    pub sites: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum FurtherAddress {
    /// Its sites' servers hold it and announce it, as they do the anycast addresses.
    Announced(AnycastAddress),
    /// The router or a load balancer has it, and passes its datagrams on.
    Forwarded(SocketAddr),
}

impl FurtherAddress {
    pub(crate) fn ip(self) -> IpAddr {
        match self {
            Self::Announced(it) => it.ip(),
            Self::Forwarded(it) => it.ip(),
        }
    }
}

impl Further {
    pub(crate) fn leads_to(&self, site: &str) -> bool {
        self.sites.iter().any(|it| it == site)
    }

    pub(crate) fn announced(&self) -> Option<AnycastAddress> {
        match self.address {
            FurtherAddress::Announced(it) => Some(it),
            FurtherAddress::Forwarded(_) => None,
        }
    }
}

impl FromStr for FurtherAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_usable = |it: &SocketAddr| {
            it.port() != 0 && it.ip().to_string().parse::<AnycastAddress>().is_ok()
        };
        let forwarded = text.parse().ok().filter(is_usable).map(Self::Forwarded);
        (forwarded.or_else(|| text.parse().ok().map(Self::Announced))).ok_or_else(|| {
            format!(
                "{text:?} is not a further address; write one like 198.51.100.1/24 for servers to announce, or like \
                 203.0.113.7:7100 for a load balancer's"
            )
        })
    }
}

impl fmt::Display for FurtherAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Announced(it) => String::from(*it).fmt(f),
            Self::Forwarded(it) => it.fmt(f),
        }
    }
}

impl TryFrom<String> for FurtherAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<FurtherAddress> for String {
    fn from(address: FurtherAddress) -> Self {
        address.to_string()
    }
}
