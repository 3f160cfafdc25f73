//! The router's addresses, and where each leads while every server is well.

use std::{net::SocketAddr, time::Duration};

use rand::Rng;
use router::{Further, Geography, Health, Status, Table};
use workload::ServerName;

pub struct Routes {
    /// The one that every site announces.
    home: SocketAddr,
    /// The same, for vehicles with a backlog.
    bulk: SocketAddr,
    further: Vec<Further>,
    calm: Table,
}

impl Routes {
    pub fn new(status: Status, geography: Geography) -> Self {
        let mut calm = Table::default();
        calm.set_geography(geography);
        for server in status.servers.into_iter().map(|it| it.server) {
            let address = server.address;
            calm.add_server(server).expect("the router took it");
            calm.set_health(address, Health::Healthy);
        }
        Self {
            home: status.address,
            bulk: status.bulk_address.unwrap_or(status.address),
            further: status.further,
            calm,
        }
    }

    /// The address that has this place in a vehicle's list.
    pub fn address(&self, place: u8, is_bulk: bool) -> SocketAddr {
        match self.further(place) {
            Some(further) => further.listen,
            None if is_bulk => self.bulk,
            None => self.home,
        }
    }

    pub fn place_of(&self, address: SocketAddr) -> u8 {
        let further = self.further.iter().position(|it| it.listen == address);
        further.map_or(0, |nth| nth as u8 + 1)
    }

    pub fn calm_receiver(
        &self,
        source: SocketAddr,
        place: u8,
        rng: &mut impl Rng,
    ) -> Option<ServerName> {
        let announcers = self.further(place).map(|it| &it.sites[..]);
        let entry = self.calm.route(source, announcers, Duration::ZERO, rng)?;
        entry.server.name.parse().ok()
    }

    fn further(&self, place: u8) -> Option<&Further> {
        self.further.get(usize::from(place).checked_sub(1)?)
    }
}
