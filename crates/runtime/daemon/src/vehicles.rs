//! The UDP socket that vehicles reach, directly or through a router.

use std::{
    io, mem,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use api::SocketCounters;
use mio::{Interest, Registry, Token};
use server::ReturnPath;
use udp::{
    Incoming, Outgoing,
    proxy::{self, Header, Message},
};

use crate::{Routers, clock};

/// A turn takes no more than about 4,000 datagrams, a few milliseconds' work, so that a flood cannot
/// keep peers waiting.
const BATCHES_PER_TURN: usize = 64;
/// What the kernel charges its buffer for a datagram, with room for the traffic to double.
const BUFFER_BYTES_A_DATAGRAM: usize = 4096;
/// Longer than any valid datagram with its PROXY header, so that a longer one is seen to be too long.
const SLOT_BYTES: usize = 1500;

pub struct VehicleSocket {
    socket: udp::Socket,
    routers: Option<Vec<IpAddr>>,
    incoming: Incoming,
    outgoing: Outgoing,
    readable: bool,
    /// While set, arrivals wake nobody, and the socket is read when this time comes.
    pub dozes_until: Option<Duration>,
    /// How many datagrams can safely gather in the kernel.
    doze_limit: usize,
    /// When the present batch interval ends, how many have come during it, and whether the last had too many.
    interval_end: Duration,
    arrivals: usize,
    is_flooded: bool,
    counters: SocketCounters,
}

impl VehicleSocket {
    pub fn bind(address: SocketAddr, routers: Option<&Routers>) -> io::Result<Self> {
        // Bound to one address, we can reply from no other.
        let packet_info = address.ip().is_unspecified() && routers.is_none();
        let options = udp::Options {
            packet_info,
            gso: routers.is_some(),
            ..udp::Options::default()
        };
        let socket = udp::Socket::bind(address, options)?;
        Ok(Self {
            dozes_until: None,
            doze_limit: socket.receive_buffer_bytes()? / BUFFER_BYTES_A_DATAGRAM,
            interval_end: Duration::ZERO,
            arrivals: 0,
            is_flooded: false,
            socket,
            routers: routers
                .map(|routers| routers.addresses.iter().map(IpAddr::to_canonical).collect()),
            incoming: Incoming::new(SLOT_BYTES),
            outgoing: Outgoing::default(),
            readable: false,
            counters: SocketCounters::default(),
        })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE)
    }

    /// Lets datagrams gather in the kernel `until` the server would take them, unless that time has
    /// come or they arrive so fast that its buffer might overflow.
    pub fn doze(
        &mut self,
        until: Duration,
        now: Duration,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        if mem::replace(&mut self.interval_end, until) != until {
            self.is_flooded = mem::take(&mut self.arrivals) > self.doze_limit;
        }
        let dozes_until = (until > now && !self.is_flooded).then_some(until);
        match (
            mem::replace(&mut self.dozes_until, dozes_until),
            dozes_until,
        ) {
            (None, Some(_)) => registry.deregister(&mut self.socket),
            (Some(_), None) => self.register(registry, token),
            _ => Ok(()),
        }
    }

    pub fn note_readable(&mut self) {
        self.readable = true;
    }

    /// Whether the last turn left datagrams unread.
    pub fn is_backed_up(&self) -> bool {
        self.readable
    }

    pub fn counters(&self) -> SocketCounters {
        self.counters
    }

    /// Delivers vehicles' datagrams, each with a time no earlier than its arrival, and answers probes.
    pub fn receive(
        &mut self,
        healthy: bool,
        mut deliver: impl FnMut(Duration, ReturnPath, &[u8]),
    ) -> io::Result<()> {
        self.readable |= self.dozes_until.is_some_and(|until| clock::now() >= until);
        for _ in 0..BATCHES_PER_TURN {
            if !self.readable {
                break;
            }
            let count = self.socket.receive(&mut self.incoming)?;
            (self.readable, self.arrivals) = (count == udp::BATCH, self.arrivals + count);
            let (now, local) = (clock::now(), self.socket.local_addr());
            for udp::Datagram {
                from, to, bytes, ..
            } in self.incoming.iter()
            {
                let Some(routers) = &self.routers else {
                    let to = to.map_or(local, |ip| SocketAddr::new(ip, local.port()));
                    deliver(
                        now,
                        ReturnPath {
                            vehicle: from,
                            to,
                            router: None,
                        },
                        bytes,
                    );
                    continue;
                };
                if !routers.contains(&from.ip().to_canonical()) {
                    self.counters.not_from_router += 1;
                    continue;
                }
                match proxy::parse(bytes) {
                    Ok(Message::Relayed {
                        header:
                            Header {
                                source,
                                destination,
                            },
                        payload,
                    }) => {
                        deliver(
                            now,
                            ReturnPath {
                                vehicle: source,
                                to: destination,
                                router: Some(from),
                            },
                            payload,
                        );
                    }
                    Ok(Message::Probe { .. }) => {
                        self.counters.probes += 1;
                        self.outgoing
                            .push(from, None, &[&proxy::probe_answer(healthy)]);
                    }
                    Err(_) => self.counters.bad_proxy_header += 1,
                }
            }
        }
        Ok(())
    }

    /// Queues a datagram to leave from the address that the vehicle wrote to, or its NAT would drop it.
    pub fn reply(
        &mut self,
        ReturnPath {
            vehicle,
            to,
            router,
        }: ReturnPath,
        datagram: &[u8],
    ) {
        match router {
            Some(router) => {
                let header = Header {
                    source: to,
                    destination: vehicle,
                }
                .encode();
                self.outgoing.push(router, None, &[&header, datagram]);
            }
            None => {
                let from = (to != self.socket.local_addr()).then_some(to.ip());
                self.outgoing.push(vehicle, from, &[datagram]);
            }
        }
    }

    pub fn flush(&mut self) {
        let sent = self.socket.send(&mut self.outgoing);
        self.counters.replies_sent += sent.datagrams as u64;
        self.counters.replies_dropped += sent.dropped as u64;
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    fn sender(ip: &str) -> UdpSocket {
        let socket = UdpSocket::bind((ip, 0)).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    }

    /// Waits for a datagram, and sends back whatever is delivered.
    fn echo(vehicles: &mut VehicleSocket, healthy: bool) {
        vehicles.socket.wait(TIMEOUT).unwrap();
        vehicles.note_readable();
        let mut delivered = Vec::new();
        vehicles
            .receive(healthy, |_, path, bytes| {
                delivered.push((path, bytes.to_vec()))
            })
            .unwrap();
        for (path, bytes) in delivered {
            vehicles.reply(path, &bytes);
        }
        vehicles.flush();
    }

    fn answer(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
        let mut buffer = [0; SLOT_BYTES];
        let (length, from) = socket.recv_from(&mut buffer).unwrap();
        (buffer[..length].to_vec(), from)
    }

    #[test]
    fn a_reply_leaves_from_the_address_that_the_vehicle_wrote_to() {
        let mut vehicles = VehicleSocket::bind("0.0.0.0:0".parse().unwrap(), None).unwrap();
        let anycast = SocketAddr::from(([127, 0, 0, 9], vehicles.socket.local_addr().port()));
        let vehicle = sender("127.0.0.1");

        vehicle.send_to(b"report", anycast).unwrap();
        echo(&mut vehicles, true);

        assert_eq!(answer(&vehicle), (b"report".to_vec(), anycast));
    }

    #[test]
    fn only_a_listed_router_may_vouch_for_an_address_or_probe() {
        let routers = Routers {
            addresses: vec![[127, 0, 0, 2].into()],
        };
        let mut vehicles =
            VehicleSocket::bind("127.0.0.1:0".parse().unwrap(), Some(&routers)).unwrap();
        let server = vehicles.socket.local_addr();
        let (router, impostor) = (sender("127.0.0.2"), sender("127.0.0.3"));
        let header = Header {
            source: "192.0.2.1:5".parse().unwrap(),
            destination: "198.51.100.1:7".parse().unwrap(),
        };
        let relayed = |header: Header| [&header.encode()[..], b"report"].concat();

        impostor.send_to(&relayed(header), server).unwrap();
        echo(&mut vehicles, true);
        assert_eq!(
            (
                vehicles.counters.not_from_router,
                vehicles.counters.replies_sent
            ),
            (1, 0)
        );

        router.send_to(&relayed(header), server).unwrap();
        echo(&mut vehicles, true);
        assert_eq!(answer(&router).0, relayed(header.reversed()));

        for healthy in [true, false] {
            router.send_to(&proxy::PROBE, server).unwrap();
            echo(&mut vehicles, healthy);
            assert_eq!(answer(&router).0, proxy::probe_answer(healthy));
        }
    }
}
