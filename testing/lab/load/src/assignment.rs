//! Where each vehicle is: its source address, and which driver and thread move it.
//!
//! Vehicles are lined up by home site and given consecutive addresses, so the router learns millions of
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
/// Attackers' addresses begin after so many. A larger fleet has a reserved block, which no network routes.
/// Either way an address is only a name in a PROXY header, and nothing is sent to it.
const LOOPBACK_ADDRESSES: u32 = 1 << 22;
const FIRST_RESERVED_ADDRESS: u32 = Ipv4Addr::new(240, 0, 0, 0).to_bits();

pub struct Assignment {
    first_address: u32,
    /// By vehicle: its place in the line.
    places: Vec<u32>,
    /// By site, from site 1: the places of the vehicles whose home it is.
    homes: Vec<Range<u32>>,
    /// This driver's places, and who is in each.
    ours: Range<u32>,
    vehicles: Vec<Vehicle>,
    /// For each of those, once it has had a session.
    sessions: Vec<OnceLock<SessionId>>,
    workers: u32,
}

/// A vehicle's index within its worker.
pub type Seat = u32;

impl Assignment {
    pub fn new(workload: &Workload, slice: Slice, workers: u32) -> Self {
        let count = workload.vehicle_count();
        let mut by_home = vec![Vec::new(); workload.cluster.sites.into()];
        // Groups are mixed within a home, or a slice's edge could cut off all of that home's busiest vehicles.
        let unused_bits = count.leading_zeros();
        let mixed = (0..=u32::MAX >> unused_bits).map(|nth| nth.reverse_bits() >> unused_bits);
        for vehicle in mixed.filter(|&vehicle| vehicle < count) {
            by_home[usize::from(workload.home(vehicle)) - 1].push(vehicle);
        }
        let mut end = 0;
        let homes = Vec::from_iter(by_home.iter().map(|vehicles| {
            end += vehicles.len() as u32;
            end - vehicles.len() as u32..end
        }));

        let ours = slice.share_of(count);
        let (mut places, mut vehicles) = (vec![0; count as usize], Vec::with_capacity(ours.len()));
        for (place, vehicle) in (0..).zip(by_home.into_iter().flatten()) {
            places[vehicle as usize] = place;
            vehicles.extend(ours.contains(&place).then_some(vehicle));
        }
        Self {
            first_address: if count <= LOOPBACK_ADDRESSES {
                FIRST_ADDRESS
            } else {
                FIRST_RESERVED_ADDRESS
            },
            sessions: vec![OnceLock::new(); vehicles.len()],
            places,
            homes,
            ours,
            vehicles,
            workers,
        }
    }

    pub fn geography(&self, workload: &Workload) -> Geography {
        let inhabited = (1..)
            .zip(&self.homes)
            .filter(|(_, places)| !places.is_empty());
        let homes = inhabited.map(|(site, places)| Home {
            sources: self.address_at(places.start)..=self.address_at(places.end - 1),
            site: router::Site(site),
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
        self.address_at(self.places[vehicle as usize])
    }

    /// A worker's vehicles and their addresses, by seat.
    pub fn worker(&self, worker: u32) -> impl Iterator<Item = (Vehicle, IpAddr)> {
        let all = self.vehicles.iter().zip(self.ours.clone());
        let dealt = all.skip(worker as usize).step_by(self.workers as usize);
        dealt.map(|(&vehicle, place)| (vehicle, self.address_at(place)))
    }

    /// All of this driver's, with the session of each once it has had one.
    pub fn sessions(&self) -> impl Iterator<Item = (Vehicle, Option<SessionId>)> {
        let sessions = self.sessions.iter().map(|it| it.get().copied());
        self.vehicles.iter().copied().zip(sessions)
    }

    pub fn is_ours(&self, vehicle: Vehicle) -> bool {
        self.ours.contains(&self.places[vehicle as usize])
    }

    /// `None` if the address is not one of this worker's.
    pub fn seat(&self, worker: u32, address: IpAddr) -> Option<Seat> {
        let IpAddr::V4(address) = address else {
            return None;
        };
        let place = address.to_bits().wrapping_sub(self.first_address);
        let nth = self
            .ours
            .contains(&place)
            .then(|| place - self.ours.start)?;
        (nth % self.workers == worker).then(|| nth / self.workers)
    }

    /// Of one of this driver's vehicles.
    pub fn session(&self, vehicle: Vehicle) -> &OnceLock<SessionId> {
        &self.sessions[(self.places[vehicle as usize] - self.ours.start) as usize]
    }

    fn address_at(&self, place: u32) -> IpAddr {
        Ipv4Addr::from_bits(self.first_address + place).into()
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
    fn no_vehicle_of_a_large_fleet_has_an_attackers_address_or_one_that_can_be_routed() {
        let source = workload().source.replace("500", "4_194_305");
        let assignment = Assignment::new(
            &Workload::parse(&source).unwrap(),
            "100/100".parse().unwrap(),
            1,
        );
        let (vehicle, address) = assignment.worker(0).last().unwrap();
        assert_eq!(address, Ipv4Addr::new(240, 64, 0, 0));
        assert_eq!(assignment.address(vehicle), address);
        assert_eq!(assignment.seat(0, address), Some(41_943));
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
