//! What the router has passed on, and why it dropped the rest.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Counts of datagrams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub to_servers: u64,
    pub to_vehicles: u64,
    /// No server was answering.
    pub no_route: u64,
    pub oversized: u64,
    /// A supposed reply that came from no server of ours, or had no PROXY header.
    pub stray: u64,
    /// It had waited too long, the kernel would not take it, or too many were already on a detour.
    pub congested: u64,
    /// The same, for datagrams through `bulk_listen`.
    #[serde(default)]
    pub bulk_congested: u64,
}

impl AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        let Self {
            to_servers,
            to_vehicles,
            no_route,
            oversized,
            stray,
            congested,
            bulk_congested,
        } = other;
        self.to_servers += to_servers;
        self.to_vehicles += to_vehicles;
        self.no_route += no_route;
        self.oversized += oversized;
        self.stray += stray;
        self.congested += congested;
        self.bulk_congested += bulk_congested;
    }
}
