//! Where each vehicle is: its source address, and which driver and thread move it.
//!
//! Vehicles are lined up by home site and given consecutive addresses, so the router learns two million
//! homes as one range a site. Each driver takes one stretch of that line, so that it can be placed near
//! its vehicles' homes, and deals it out to its workers.

use std::{
    net::{IpAddr, Ipv4Addr},
    ops::Range,
    sync::OnceLock,
};

use router::{Detour, Geography, Home};
use wire::SessionId;
use workload::{Vehicle, Workload};

use crate::Slice;

/// Loopback, so that a reply that went astray could reach nobody else.
const FIRST_ADDRESS: u32 = Ipv4Addr::new(127, 128, 0, 0).to_bits();

pub struct Assignment {
    line: Vec<Vehicle>,
    /// By vehicle: its index in `line`.
    places: Vec<u32>,
    /// This driver's places.
    ours: Range<u32>,
    workers: u32,
    /// By vehicle, once it has had a session.
    sessions: Vec<OnceLock<SessionId>>,
}

/// A vehicle's index within its worker.
pub type Seat = u32;

impl Assignment {
    pub fn new(workload: &Workload, slice: Slice, workers: u32) -> Self {
        let mut line: Vec<Vehicle> = (0..workload.vehicle_count()).collect();
        // Groups are mixed within a home, or a slice's edge could cut off all of that home's busiest vehicles.
        line.sort_by_cached_key(|&vehicle| (workload.home(vehicle), vehicle.reverse_bits()));
        let mut places = vec![0; line.len()];
        for (place, &vehicle) in (0..).zip(&line) {
            places[vehicle as usize] = place;
        }
        let ours = slice.share_of(workload.vehicle_count());
        Self {
            sessions: vec![OnceLock::new(); line.len()],
            line,
            places,
            ours,
            workers,
        }
    }

    pub fn geography(&self, workload: &Workload) -> Geography {
        let neighbours = self
            .line
            .chunk_by(|&a, &b| workload.home(a) == workload.home(b));
        let homes = neighbours.map(|vehicles| Home {
            sources: self.address(vehicles[0])..=self.address(vehicles[vehicles.len() - 1]),
            site: router::Site(workload.home(vehicles[0])),
        });
        let sites = || 1..=workload.cluster.sites;
        let detours = sites()
            .flat_map(|home| sites().map(move |site| (home, site)))
            .map(|(home, site)| Detour {
                home: router::Site(home),
                site: router::Site(site),
                round_trip: workload.cluster.rtt(home, site),
            });
        Geography {
            homes: homes.collect(),
            detours: detours.collect(),
        }
    }

    pub fn address(&self, vehicle: Vehicle) -> IpAddr {
        Ipv4Addr::from_bits(FIRST_ADDRESS + self.places[vehicle as usize]).into()
    }

    /// A worker's vehicles and their addresses, by seat.
    pub fn worker(&self, worker: u32) -> impl Iterator<Item = (Vehicle, IpAddr)> {
        let dealt = self
            .ours
            .clone()
            .skip(worker as usize)
            .step_by(self.workers as usize);
        dealt
            .map(|place| self.line[place as usize])
            .map(|vehicle| (vehicle, self.address(vehicle)))
    }

    pub fn is_ours(&self, vehicle: Vehicle) -> bool {
        self.ours.contains(&self.places[vehicle as usize])
    }

    /// `None` if the address is not one of this worker's.
    pub fn seat(&self, worker: u32, address: IpAddr) -> Option<Seat> {
        let IpAddr::V4(address) = address else {
            return None;
        };
        let place = address.to_bits().wrapping_sub(FIRST_ADDRESS);
        let nth = self
            .ours
            .contains(&place)
            .then(|| place - self.ours.start)?;
        (nth % self.workers == worker).then(|| nth / self.workers)
    }

    pub fn session(&self, vehicle: Vehicle) -> &OnceLock<SessionId> {
        &self.sessions[vehicle as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn workload() -> Workload {
        let text = "name = 'a'\nseed = 1\nduration_s = 1\ngroup = [{ name = 'vans', count = 500, period_s = 1 }]\n\
                    cluster = { sites = 5, servers_per_site = 1, site_weights = [3, 0, 1] }";
        Workload::parse(text).unwrap()
    }

    #[test]
    fn drivers_with_different_numbers_of_threads_share_out_every_vehicle_once() {
        let workload = workload();
        let mut driven = Vec::new();
        for (slice, workers) in [("1/3", 1), ("2/3", 4), ("3/3", 7)] {
            let assignment = Assignment::new(&workload, slice.parse().unwrap(), workers);
            for worker in 0..workers {
                for (seat, (vehicle, address)) in (0..).zip(assignment.worker(worker)) {
                    let seats = (0..workers)
                        .filter_map(|worker| Some((worker, assignment.seat(worker, address)?)));
                    assert_eq!(Vec::from_iter(seats), [(worker, seat)]);
                    assert!(assignment.is_ours(vehicle));
                    driven.push(vehicle);
                }
            }
        }
        driven.sort_unstable();
        assert_eq!(driven, Vec::from_iter(0..500));
    }

    #[test]
    fn an_earlier_slice_has_earlier_homes() {
        let workload = workload();
        let homes = |slice: &str| {
            let assignment = Assignment::new(&workload, slice.parse().unwrap(), 1);
            Vec::from_iter(
                assignment
                    .worker(0)
                    .map(|(vehicle, _)| workload.home(vehicle)),
            )
        };
        assert!(
            [homes("1/3"), homes("2/3"), homes("3/3")]
                .concat()
                .is_sorted()
        );
    }

    #[test]
    fn the_router_learns_every_vehicle_s_exact_home() {
        let workload = workload();
        let assignment = Assignment::new(&workload, Slice::WHOLE, 1);
        let homes = assignment.geography(&workload).homes;
        for vehicle in 0..500 {
            let sites = homes
                .iter()
                .filter(|home| home.sources.contains(&assignment.address(vehicle)));
            assert_eq!(
                Vec::from_iter(sites.map(|home| home.site.0)),
                [workload.home(vehicle)]
            );
        }
    }
}
