//! A server's BGP sessions, as an operator describes them.

use std::{net::IpAddr, str::FromStr};

use serde::{Deserialize, Serialize};

/// A server's sessions with the routers next to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bgp {
    pub local_as: u32,
    /// Each carries the routes of its own address family.
    pub neighbors: Vec<IpAddr>,
    pub neighbor_as: u32,
}

impl FromStr for Bgp {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let as_number = |word: &str| {
            word.parse()
                .map_err(|_| format!("{word:?} is not an AS number; write one like 65001"))
        };
        let text = text.to_lowercase();
        match Vec::from_iter(text.split_whitespace()).as_slice() {
            [
                "as",
                ours,
                "neighbor" | "neighbour",
                routers @ ..,
                "as",
                theirs,
            ] => Ok(Self {
                local_as: as_number(ours)?,
                neighbors: Result::from_iter(routers.iter().map(|it| ip_address(it)))?,
                neighbor_as: as_number(theirs)?,
            }),
            _ => Err(
                "write BGP sessions as `as SERVERS_AS neighbor ADDRESS... as ROUTERS_AS`".into(),
            ),
        }
    }
}

pub(crate) fn ip_address(word: &str) -> Result<IpAddr, String> {
    word.parse().map_err(|_| {
        format!("{word:?} is not an IP address; write one like 192.0.2.11 or 2001:db8::11, with nothing around it")
    })
}
