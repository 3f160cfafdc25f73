//! Carries many datagrams in one, between a driver's machine and a server's.
//!
//! A network that runs in software gives out at about 100,000 packets a second, long before a server does. Behind a
//! trunk, the server still takes each datagram from its own socket. Nothing is sent again, so what is lost stays lost.
//!
//! ```text
//! router ──▶ near end ══ bundles ══▶ far end ──▶ server
//!
//! bundle = (flow:u16 length:u16 datagram)*       A flow is the port of one of the router's sockets.
//! ```

use std::{
    collections::{HashMap, hash_map::Entry},
    convert::Infallible,
    io, iter,
    net::{Ipv4Addr, SocketAddr},
    thread,
    time::Duration,
};

use mio::{Events, Interest, Poll, Token};
use udp::{Incoming, Options, Outgoing, Socket};

/// It fits a jumbo frame.
const BUNDLE_BYTES: usize = 8900;
const DATAGRAM_BYTES: usize = 2048;
/// How long datagrams gather. Each end adds half of this to a wait, each way.
const GATHER: Duration = Duration::from_micros(700);
const TRUNK: Token = Token(usize::MAX);

/// Where a server's far end listens.
fn far_end_of(server: SocketAddr) -> SocketAddr {
    (server.ip(), server.port().wrapping_add(1)).into()
}

/// Runs on the machine of the server that hears vehicles at `server`, which must list 127.0.0.1 as a router.
pub fn run_far_end(server: SocketAddr) -> io::Result<Infallible> {
    End::bind(far_end_of(server), Some(server))?.run()
}

/// Returns an address on this machine that stands for each server, until the process ends.
pub fn start_near_end(servers: &[SocketAddr]) -> io::Result<Vec<SocketAddr>> {
    let mut end = End::bind((Ipv4Addr::UNSPECIFIED, 0).into(), None)?;
    let stand_ins = servers
        .iter()
        .map(|&server| Ok(end.open(far_end_of(server), None)?.socket.local_addr()))
        .collect();
    thread::Builder::new()
        .name("trunk".into())
        .spawn(|| end.run().expect("the trunk's sockets work"))?;
    stand_ins
}

struct End {
    poll: Poll,
    trunk: Socket,
    /// Only a far end has one.
    server: Option<SocketAddr>,
    outlets: Vec<Outlet>,
    numbers: HashMap<(SocketAddr, Option<u16>), usize>,
    /// Those being filled, by the end that each is for.
    bundles: HashMap<SocketAddr, Vec<u8>>,
    filled: Outgoing,
}

/// Stands on this machine for a socket at another end: a router's, if it has a `flow`, and otherwise a server's.
struct Outlet {
    socket: Socket,
    end: SocketAddr,
    flow: Option<u16>,
    outgoing: Outgoing,
}

impl End {
    fn bind(address: SocketAddr, server: Option<SocketAddr>) -> io::Result<Self> {
        let (poll, mut trunk) = (Poll::new()?, Socket::bind(address, Options::default())?);
        poll.registry()
            .register(&mut trunk, TRUNK, Interest::READABLE)?;
        Ok(Self {
            poll,
            trunk,
            server,
            outlets: Vec::new(),
            numbers: HashMap::new(),
            bundles: HashMap::new(),
            filled: Outgoing::default(),
        })
    }

    fn open(&mut self, end: SocketAddr, flow: Option<u16>) -> io::Result<&mut Outlet> {
        let number = match self.numbers.entry((end, flow)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                let options = Options {
                    gso: true,
                    gro: true,
                    ..Options::default()
                };
                let mut socket = Socket::bind((Ipv4Addr::LOCALHOST, 0).into(), options)?;
                let number = self.outlets.len();
                self.poll
                    .registry()
                    .register(&mut socket, Token(number), Interest::READABLE)?;
                self.outlets.push(Outlet {
                    socket,
                    end,
                    flow,
                    outgoing: Outgoing::default(),
                });
                *new.insert(number)
            }
        };
        Ok(&mut self.outlets[number])
    }

    fn run(mut self) -> io::Result<Infallible> {
        let mut events = Events::with_capacity(1024);
        let (mut bundles, mut datagrams) = (
            Incoming::new(BUNDLE_BYTES),
            Incoming::for_gro(DATAGRAM_BYTES),
        );
        // Readiness is edge-triggered, so a socket stays here until a read has emptied it.
        let mut readable = Vec::new();
        loop {
            if readable.is_empty() {
                thread::sleep(GATHER);
            }
            let patience = (!readable.is_empty()).then_some(Duration::ZERO);
            match self.poll.poll(&mut events, patience) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => readable.extend(events.iter().map(|event| event.token())),
            }
            readable.sort();
            readable.dedup();
            for token in std::mem::take(&mut readable) {
                let has_more = match token {
                    TRUNK => self.unpack(&mut bundles)?,
                    Token(outlet) => self.pack(outlet, &mut datagrams)?,
                };
                readable.extend(has_more.then_some(token));
            }
            self.flush();
        }
    }

    fn unpack(&mut self, bundles: &mut Incoming) -> io::Result<bool> {
        self.trunk.receive(bundles)?;
        for bundle in bundles.iter() {
            for (flow, datagram) in contents(bundle.bytes) {
                let (outlet, to) = match (self.server, self.numbers.get(&(bundle.from, None))) {
                    (Some(server), _) => (self.open(bundle.from, Some(flow))?, server),
                    (None, Some(&known)) => {
                        (&mut self.outlets[known], (Ipv4Addr::LOCALHOST, flow).into())
                    }
                    (None, None) => break,
                };
                outlet.outgoing.push(to, None, &[datagram]);
            }
        }
        Ok(bundles.is_full())
    }

    fn pack(&mut self, outlet: usize, datagrams: &mut Incoming) -> io::Result<bool> {
        let outlet = &self.outlets[outlet];
        outlet.socket.receive(datagrams)?;
        let bundle = self.bundles.entry(outlet.end).or_default();
        for datagram in datagrams.iter() {
            let flow = outlet.flow.unwrap_or(datagram.from.port());
            let header = [flow, datagram.bytes.len() as u16].map(u16::to_le_bytes);
            if bundle.len() + size_of_val(&header) + datagram.bytes.len() > BUNDLE_BYTES {
                self.filled.push(outlet.end, None, &[bundle]);
                bundle.clear();
            }
            bundle.extend_from_slice(header.as_flattened());
            bundle.extend_from_slice(datagram.bytes);
        }
        Ok(datagrams.is_full())
    }

    fn flush(&mut self) {
        for (&end, bundle) in self.bundles.iter_mut().filter(|(_, it)| !it.is_empty()) {
            self.filled.push(end, None, &[bundle]);
            bundle.clear();
        }
        self.trunk.send(&mut self.filled);
        for outlet in &mut self.outlets {
            outlet.socket.send(&mut outlet.outgoing);
        }
    }
}

/// A bundle's datagrams, each with its flow.
fn contents(mut bundle: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    iter::from_fn(move || {
        let (&[a, b, c, d], rest) = bundle.split_first_chunk()?;
        let datagram;
        (datagram, bundle) = rest.split_at_checked(u16::from_le_bytes([c, d]).into())?;
        Some((u16::from_le_bytes([a, b]), datagram))
    })
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn each_reply_comes_back_to_the_socket_that_asked() {
        let bind = |ip| {
            let socket = UdpSocket::bind((ip, 0)).unwrap();
            let patience = Duration::from_secs(30);
            socket.set_read_timeout(Some(patience)).unwrap();
            socket
        };
        let (server, far_end) = iter::repeat_with(|| bind("127.0.0.1"))
            .find_map(|server| {
                let address = server.local_addr().unwrap();
                Some((server, End::bind(far_end_of(address), Some(address)).ok()?))
            })
            .unwrap();
        thread::spawn(|| far_end.run());
        let stand_in = start_near_end(&[server.local_addr().unwrap()]).unwrap()[0];

        // More than one bundle holds.
        let routers = [bind("127.0.0.1"), bind("127.0.0.1")];
        let datagrams = Vec::from_iter((0..20).map(|nth| vec![nth as u8; 1 + 70 * nth]));
        let turns = || routers.iter().cycle().zip(&datagrams);
        turns().for_each(|(router, datagram)| _ = router.send_to(datagram, stand_in).unwrap());
        let buffer = &mut [0; DATAGRAM_BYTES];
        for _ in turns() {
            let (len, from) = server.recv_from(buffer).unwrap();
            server.send_to(&buffer[..len], from).unwrap();
        }
        for (router, datagram) in turns() {
            let (len, from) = router.recv_from(buffer).unwrap();
            assert_eq!((&buffer[..len], from), (&datagram[..], stand_in));
        }
    }
}
