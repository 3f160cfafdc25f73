//! The real vehicle library, with the test deciding where each of its datagrams goes.

use std::{
    net::{SocketAddr, UdpSocket},
    time::{Duration, Instant},
};

use udp::proxy;
use vehicle::{Acked, Credentials, Event, MemoryOutbox, Outbox, Sent, Vehicle};
use wire::{Ack, Datagram, Epoch, Expected, MAX_DATAGRAM_BYTES, Secret};

use super::{DEADLINE, wait_for};

#[derive(Clone, Copy)]
pub enum Route {
    /// An address that vehicles may send to, such as the router's.
    Address(SocketAddr),
    /// One chosen server. The test stands in the router's place, and adds the PROXY header.
    BehindRouter(SocketAddr),
}

pub struct Van {
    pub vehicle: Vehicle<MemoryOutbox>,
    /// Every report that it has made, in order.
    pub reports: Vec<String>,
    pub hellos_answered: usize,
    pub is_told_it_is_revoked: bool,
    pub acks: Vec<Acked>,
    socket: UdpSocket,
    started: Instant,
}

/// A packet taken off the wire, and what opens the acks to it.
pub struct Captured {
    pub bytes: Vec<u8>,
    key: Secret,
    expected: Expected,
}

impl Van {
    pub fn new(credentials: Credentials) -> Self {
        Self::on(UdpSocket::bind("127.0.0.1:0").unwrap(), credentials)
    }

    pub fn on(socket: UdpSocket, credentials: Credentials) -> Self {
        socket
            .set_read_timeout(Some(Duration::from_millis(10)))
            .unwrap();
        let vehicle = Vehicle::new(credentials, MemoryOutbox::new(1000));
        Self {
            vehicle,
            reports: vec![],
            hellos_answered: 0,
            is_told_it_is_revoked: false,
            acks: vec![],
            socket,
            started: Instant::now(),
        }
    }

    /// Makes a report, and returns once it is acknowledged.
    #[track_caller]
    pub fn report(&mut self, route: Route) {
        self.queue();
        self.flush(route);
    }

    /// Loses all but its credentials and its outbox.
    pub fn reboot(mut self) -> Self {
        let (credentials, outbox) = self.vehicle.into_parts();
        self.vehicle = Vehicle::new(credentials, outbox);
        self
    }

    pub fn queue(&mut self) {
        self.push(format!("report {}", self.reports.len()));
    }

    fn push(&mut self, report: String) {
        self.vehicle.push(report.as_bytes()).unwrap();
        self.reports.push(report);
    }

    #[track_caller]
    pub fn flush(&mut self, route: Route) {
        let began = Instant::now();
        while !self.vehicle.outbox().is_empty() {
            assert!(
                began.elapsed() < DEADLINE,
                "gave up waiting for an ack; the last was {:?}",
                self.acks.last()
            );
            self.step(route);
        }
    }

    /// Sends what is due, and hears one reply if there is one.
    pub fn step(&mut self, route: Route) {
        while let Some((datagram, _)) = self.transmit() {
            self.send(route, &datagram);
        }
        self.hear();
    }

    /// Hears one reply if there is one. Returns how many welcomes it has had.
    pub fn hear(&mut self) -> usize {
        let Some(reply) = self.receive() else {
            return self.hellos_answered;
        };
        match self
            .vehicle
            .handle_datagram(self.started.elapsed(), &mut rand::rng(), &reply)
            .unwrap()
        {
            Event::Welcomed { .. } => self.hellos_answered += 1,
            Event::Revoked => self.is_told_it_is_revoked = true,
            Event::Acked(acked) => self.acks.push(acked),
            _ => {}
        }
        self.hellos_answered
    }

    pub fn acknowledged(&self) -> &[String] {
        &self.reports[..self.reports.len() - self.vehicle.outbox().len()]
    }

    /// The epoch of the key under which it was last acknowledged.
    pub fn epoch(&self) -> Epoch {
        self.acks.last().unwrap().answers.epoch
    }

    /// Makes a report, and keeps the packet that carries it from the network.
    pub fn capture(&mut self) -> Captured {
        // Long enough for a copy of the packet to be answered.
        self.push(format!("captured report {}", self.reports.len()));
        wait_for("a packet with the report", || match self.transmit()? {
            (bytes, Sent::Packet { header, expected }) if expected.reports > 0 => Some(Captured {
                bytes,
                key: self.vehicle.ack_key(&header).unwrap(),
                expected,
            }),
            _ => None,
        })
    }

    /// Sends `datagram`, and returns the reply without showing it to the vehicle.
    #[track_caller]
    pub fn exchange(&self, route: Route, datagram: &[u8]) -> Vec<u8> {
        while self.receive().is_some() {}
        self.send(route, datagram);
        wait_for("a reply", || self.receive())
    }

    pub fn transmit(&mut self) -> Option<(Vec<u8>, Sent)> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let transmit =
            self.vehicle
                .poll_transmit(self.started.elapsed(), &mut rand::rng(), &mut buffer)?;
        Some((buffer[..transmit.len].into(), transmit.sent))
    }

    pub fn send(&self, route: Route, datagram: &[u8]) {
        match route {
            Route::Address(to) => self.socket.send_to(datagram, to),
            Route::BehindRouter(to) => {
                let header = proxy::Header {
                    source: self.socket.local_addr().unwrap(),
                    destination: to,
                };
                self.socket
                    .send_to(&[&header.encode()[..], datagram].concat(), to)
            }
        }
        .unwrap();
    }

    pub fn receive(&self) -> Option<Vec<u8>> {
        let mut buffer = [0; 2 * MAX_DATAGRAM_BYTES];
        let len = self.socket.recv(&mut buffer).ok()?;
        Some(match proxy::parse(&buffer[..len]) {
            Ok(proxy::Message::Relayed { payload, .. }) => payload.into(),
            _ => buffer[..len].into(),
        })
    }
}

impl Captured {
    /// `None` if `reply` is not an ack under this packet's key.
    pub fn open(&self, reply: &[u8]) -> Option<Ack> {
        match Datagram::parse(reply) {
            Ok(Datagram::Ack(ack)) => ack.open(&self.key, &self.expected).ok(),
            _ => None,
        }
    }
}
