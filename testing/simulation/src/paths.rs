//! Vehicles that have several addresses and ports, and where each of those paths leads.
//!
//! Every site announces the first address. Sites take the further ones in turn, so one of those leads to a vehicle's own site.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use directory::{ServerId, SiteId};
use rand::{Rng, seq::IteratorRandom};
use vehicle::{Path, Paths, Ports};

use crate::World;

pub(crate) struct Flows {
    pub paths: Paths,
    /// Where ECMP sends each path but [`Path::HOME`], which is the vehicle's route.
    servers: BTreeMap<Path, ServerId>,
    /// The port that each socket has now.
    open: [u8; Ports::SOCKETS],
    pub packets: u64,
    pub packets_away: u64,
}

impl Default for Flows {
    fn default() -> Self {
        Self {
            paths: Paths::AS_IN_0_3,
            servers: BTreeMap::new(),
            open: [0; _],
            packets: 0,
            packets_away: 0,
        }
    }
}

impl Flows {
    pub fn on_sent(&mut self, path: Path) {
        self.open[path.socket()] = path.port;
        self.packets += 1;
        self.packets_away += u64::from(path.address != 0);
    }

    pub fn is_open(&self, path: Path) -> bool {
        self.open[path.socket()] == path.port
    }

    pub fn flap(&mut self) {
        self.servers.clear();
    }
}

impl World {
    /// It keeps them through reboots.
    pub fn set_paths(&mut self, vehicle: usize, paths: Paths) {
        let van = &mut self.fleet[vehicle];
        van.flows.paths = paths;
        van.vehicle.set_paths(paths);
    }

    /// Leaves a quarter of the fleet as 0.3.0's firmware is, and gives the rest each kind of host.
    pub(crate) fn mix_paths(&mut self, first: usize) {
        let kinds = [
            Paths::new(4, Ports::Several),
            Paths::AS_IN_0_3,
            Paths::new(1, Ports::Several),
            Paths::new(4, Ports::OneAtATime),
        ];
        (0..self.fleet.len()).for_each(|it| self.set_paths(it, kinds[(first + it) % kinds.len()]));
    }

    /// All the datagrams that the fleet has sent, and those of them that went to a further address.
    pub fn datagrams_sent(&self) -> (u64, u64) {
        let flows = || self.fleet.iter().map(|it| &it.flows);
        let all = flows().map(|it| it.packets).sum();
        (all, flows().map(|it| it.packets_away).sum())
    }

    /// One of the nearest site that still seems to announce the path's address. If none does, it leads nowhere.
    pub(crate) fn route_by(&mut self, vehicle: usize, path: Path) -> Option<ServerId> {
        if path == Path::HOME {
            return self.route(vehicle);
        }
        let (van, now) = (&self.fleet[vehicle], self.event_queue.now);
        let further = u32::from(van.flows.paths.addresses - 1);
        let has_address = |site: SiteId| {
            path.address == 0 || (u32::from(site.0) - 1) % further == u32::from(path.address) - 1
        };
        let distance = |site: SiteId| van.site.map_or(0, |own| own.0.abs_diff(site.0));
        let announced = self.machines.iter().filter(|(_, it)| {
            has_address(it.site) && (it.healthy_at).is_some_and(|at| now < at + self.shape.converge)
        });
        let Some(least) = announced.clone().map(|(_, it)| distance(it.site)).min() else {
            return (path.address == 0).then(|| self.route(vehicle))?;
        };
        let nearest = (announced.filter(|(_, it)| distance(it.site) == least)).map(|(id, _)| *id);
        let kept = (van.flows.servers.get(&path).copied())
            .filter(|id| nearest.clone().any(|it| it == *id))
            .filter(|_| !self.rng.random_bool(self.shape.route_churn));
        let server = kept.or_else(|| nearest.choose(&mut self.rng))?;
        self.fleet[vehicle].flows.servers.insert(path, server);
        Some(server)
    }

    /// From each report's falling due to its ack's arrival, for those that fell due within `span`, with its vehicle's number.
    pub fn waits_at_vehicles(
        &self,
        span: Range<Duration>,
    ) -> impl Iterator<Item = (usize, Duration)> {
        let waits = self.waits.iter().filter(move |it| span.contains(&it.1));
        waits.map(|&(vehicle, _, wait)| (vehicle, wait))
    }
}
