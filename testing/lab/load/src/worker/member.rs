//! One emulated vehicle: the real library, and the circumstances that it is in.

use std::{
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use vehicle::{Outbox, Path, Paths, Ports};
use wire::Credentials;
use workload::{Firmware, Link, Newest, Workload};

use super::{events::befalls_vehicles, put_off::Chore};
use crate::{
    decoder::Decoder,
    outbox::CountingOutbox,
    schedule::{self, Schedule},
};

const FIRST_PORT: u16 = 1024;
/// Between the numbers of ports whose names follow each other. A rebinding moves them all on by one.
const PORT_STRIDE: u16 = 251;

pub struct Member<'a> {
    pub number: workload::Vehicle,
    pub vehicle: vehicle::Vehicle<CountingOutbox<'a>>,
    /// That of its first port.
    address: SocketAddr,
    /// The name of the port that each of its sockets has.
    ports: [u8; Ports::SOCKETS],
    /// The port and the place in its list of addresses that it last used.
    pub last_way: Option<(u16, u8)>,
    /// When it starts, until it has.
    pub starts: Option<Duration>,
    pub has_connected: bool,
    /// From going offline until its queue is next empty, as the record's judge has it.
    pub has_backlog: bool,
    /// Whether any event will befall it.
    pub has_steps: bool,
    pub schedule: Schedule,
    pub decoder: Decoder,
    /// Most vehicles never meet one.
    pub events: Option<Box<ActiveEvents>>,
}

#[derive(Default)]
pub struct ActiveEvents {
    pub link: Newest<Link>,
    pub pace: Newest<f64>,
    pub offline: Newest<()>,
}

impl<'a> Member<'a> {
    pub fn new(
        workload: &'a Workload,
        number: workload::Vehicle,
        address: IpAddr,
        credentials: Credentials,
    ) -> Self {
        let events = workload
            .events
            .iter()
            .filter(|event| befalls_vehicles(event));
        let mut filters = events.filter_map(|event| event.vehicles.as_ref());
        Self {
            number,
            vehicle: boot(workload, credentials, CountingOutbox::new(workload, number)),
            address: SocketAddr::new(address, FIRST_PORT),
            ports: [0; _],
            last_way: None,
            starts: schedule::start(workload, number),
            has_connected: false,
            has_backlog: false,
            has_steps: filters.any(|filter| workload.matches(filter, number)),
            schedule: Schedule::new(workload, number),
            decoder: Decoder::default(),
            events: None,
        }
    }

    pub fn link<'b>(&'b self, workload: &'b Workload) -> &'b Link {
        self.events
            .as_ref()
            .and_then(|events| events.link.current())
            .unwrap_or(&workload.link)
    }

    /// What it would send next, if that is not a fresh report.
    pub fn chore(&self) -> Option<Chore> {
        if self.has_urgent() {
            None
        } else if self.has_backlog {
            Some(Chore::Backlog)
        } else {
            (!self.vehicle.is_connected()).then_some(Chore::Handshake)
        }
    }

    pub fn has_urgent(&self) -> bool {
        self.vehicle.pending() > self.vehicle.outbox().len()
    }

    pub fn note_if_caught_up(&mut self) {
        self.has_backlog &= self.is_offline() || !self.vehicle.outbox().counters().is_empty();
    }

    pub fn is_offline(&self) -> bool {
        self.events
            .as_ref()
            .is_some_and(|events| events.offline.current().is_some())
    }

    /// Returns the source address for `path`. Any other port that its socket had is closed.
    pub fn open(&mut self, path: Path) -> SocketAddr {
        self.ports[path.socket()] = path.port;
        self.address_of(path.port)
    }

    /// The name of the open port that has this address.
    pub fn port_at(&self, address: SocketAddr) -> Option<u8> {
        let mut open = (0..)
            .zip(self.ports)
            .filter(|&(socket, port)| Path { address: 0, port }.socket() == socket);
        open.find_map(|(_, port)| (self.address_of(port) == address).then_some(port))
    }

    fn address_of(&self, port: u8) -> SocketAddr {
        let offset = u16::from(port) * PORT_STRIDE;
        SocketAddr::new(self.address.ip(), self.address.port().wrapping_add(offset))
    }

    /// It keeps its IP address, by which the router knows its home and flaps, and changes port as behind a NAT.
    pub fn rebind(&mut self) {
        self.address
            .set_port(self.address.port().checked_add(1).unwrap_or(FIRST_PORT));
    }

    pub fn rebooted(mut self, workload: &Workload) -> Self {
        self.rebind();
        let urgent = self.vehicle.take_urgent_outbox();
        let (credentials, outbox) = self.vehicle.into_parts();
        let mut vehicle = boot(workload, credentials, outbox);
        if let Some(urgent) = urgent {
            vehicle.set_urgent_outbox(urgent).expect("it cannot fail");
        }
        if self.starts.is_none() {
            vehicle.connect();
        }
        Self { vehicle, ..self }
    }
}

fn boot<'a>(
    workload: &Workload,
    credentials: Credentials,
    outbox: CountingOutbox<'a>,
) -> vehicle::Vehicle<CountingOutbox<'a>> {
    let (hold, addresses) = (
        outbox.group().hold,
        1 + workload.cluster.further_addresses as u8,
    );
    let paths = match outbox.group().firmware {
        Firmware::Current => Paths::new(addresses, Ports::Several),
        Firmware::OneSocket => Paths::new(addresses, Ports::OneAtATime),
        Firmware::Released => Paths::AS_IN_0_3,
    };
    let mut vehicle = vehicle::Vehicle::new(credentials, outbox);
    vehicle.hold_for(hold);
    vehicle.set_paths(paths);
    // Any date will do, if no backlog reaches back before 0.
    vehicle.set_date(Duration::from_secs(1 << 30), Duration::ZERO);
    vehicle
}
