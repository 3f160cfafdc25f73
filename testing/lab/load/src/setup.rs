//! What the caller supplies.

use std::{net::SocketAddr, ops::Range, path::Path, str::FromStr};

use wire::Credentials;
use workload::{Site, Timeline, Vehicle, Workload};

use crate::{Remote, Server};

pub struct Setup<'a> {
    pub workload: &'a Workload,
    pub timeline: &'a Timeline,
    pub slice: Slice,
    /// The control address of a router on this machine. It is told of any of `servers` that it lacks.
    pub router_control: SocketAddr,
    pub servers: Vec<Server>,
    /// Makes the credentials of a vehicle whose home is this site. Called from many threads at once.
    pub enroll: &'a (dyn Fn(Vehicle, Site) -> Credentials + Sync),
    /// Where the record goes.
    pub record: &'a Path,
    pub remote: Remote,
}

/// One driver's even share of the vehicles, in order of home site, and of their queries and attacks.
/// Written `2/8`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    /// From 0.
    pub(crate) index: u32,
    pub(crate) of: u32,
}

impl Slice {
    pub const WHOLE: Self = Self { index: 0, of: 1 };

    /// From 1, as it is written.
    pub fn nth(self) -> u32 {
        self.index + 1
    }

    /// This slice's stretch of `count` things in a row.
    pub fn share_of(self, count: u32) -> Range<u32> {
        let boundary = |nth| (u64::from(count) * u64::from(nth) / u64::from(self.of)) as u32;
        boundary(self.index)..boundary(self.nth())
    }
}

impl FromStr for Slice {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text
            .split_once('/')
            .map(|(nth, of)| (nth.parse::<u16>(), of.parse::<u16>()))
        {
            Some((Ok(nth @ 1..), Ok(of))) if nth <= of => Ok(Self {
                index: u32::from(nth) - 1,
                of: of.into(),
            }),
            _ => Err("a slice is written like 2/8, for the second of eight drivers"),
        }
    }
}
