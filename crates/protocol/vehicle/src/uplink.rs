//! The blocking client's sockets, and the group's addresses. The vehicle chooses between them.

use std::{
    io::{self, ErrorKind},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use mio::{Events, Interest, Poll, Token, net::UdpSocket};

use crate::{Path, Paths, Ports};

pub struct Uplink {
    /// The first is home. While there are none, whatever it sends is lost.
    addresses: Vec<SocketAddr>,
    /// IPv4's, and then IPv6's. Each is opened when it is first needed.
    sockets: [Option<Socket>; 2 * Ports::SOCKETS],
    /// They are read in turn, so that a flood on one does not hide the others.
    last_read: usize,
    poll: Poll,
}

struct Socket {
    udp: UdpSocket,
    /// That of the last datagram that it sent.
    path: Path,
}

impl Uplink {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            addresses: Vec::new(),
            sockets: Default::default(),
            last_read: 0,
            poll: Poll::new()?,
        })
    }

    /// Leaves out those of a family that this machine lacks, and returns what the vehicle is to be told.
    pub fn set_addresses(&mut self, mut addresses: Vec<SocketAddr>) -> io::Result<Paths> {
        let mut failure = io::Error::new(ErrorKind::InvalidInput, "the group has no address");
        addresses.retain(|it| bind_for(*it).map_err(|error| failure = error).is_ok());
        addresses.truncate(u8::MAX.into());
        if addresses.is_empty() {
            return Err(failure);
        }
        self.addresses = addresses;
        Ok(Paths::new(self.addresses.len() as u8, Ports::Several))
    }

    pub fn home(&self) -> SocketAddr {
        let nowhere = (Ipv4Addr::UNSPECIFIED, 0).into();
        self.addresses.first().copied().unwrap_or(nowhere)
    }

    /// No route is what being out of coverage looks like. So any failure is a loss, and is retried as one.
    pub fn send(&mut self, datagram: &[u8], path: Path) {
        let Some(&address) = self.addresses.get(usize::from(path.address)) else {
            return;
        };
        let index = usize::from(address.is_ipv6()) * Ports::SOCKETS + path.socket();
        let socket = &mut self.sockets[index];
        // The old one is closed only then, so the new port differs. A process that has no files left keeps the old.
        if socket.as_ref().is_none_or(|it| it.path.port != path.port)
            && let Ok(mut udp) = bind_for(address)
            && (self
                .poll
                .registry()
                .register(&mut udp, Token(index), Interest::READABLE))
            .is_ok()
        {
            *socket = Some(Socket { udp, path });
        }
        if let Some(socket) = socket {
            socket.path.address = path.address;
            let _ = socket.udp.send_to(datagram, address);
        }
    }

    /// Waits at most `wait` for a datagram, and gives its length and the path that it came by. A stranger's is beyond the list.
    pub fn receive(
        &mut self,
        buffer: &mut [u8],
        wait: Duration,
    ) -> io::Result<Option<(usize, Path)>> {
        if let Some(received) = self.read(buffer)? {
            return Ok(Some(received));
        }
        let events = &mut Events::with_capacity(self.sockets.len());
        match self.poll.poll(events, Some(wait)) {
            Err(error) if !is_passing(&error) => Err(error),
            _ => self.read(buffer),
        }
    }

    fn read(&mut self, buffer: &mut [u8]) -> io::Result<Option<(usize, Path)>> {
        for _ in 0..self.sockets.len() {
            self.last_read = (self.last_read + 1) % self.sockets.len();
            let Some(Socket { udp, path }) = &self.sockets[self.last_read] else {
                continue;
            };
            match udp.recv_from(buffer) {
                Ok((len, from)) => {
                    let listed = self.addresses.iter().position(|it| *it == from);
                    let address = listed.map_or(u8::MAX, |it| it as u8);
                    return Ok(Some((len, Path { address, ..*path })));
                }
                Err(error) if is_passing(&error) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}

/// Not connected, so that it follows the vehicle from one network to the next.
fn bind_for(address: SocketAddr) -> io::Result<UdpSocket> {
    UdpSocket::bind(match address {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    })
}

fn is_passing(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionRefused, ConnectionReset, Interrupted, WouldBlock};
    matches!(
        error.kind(),
        WouldBlock | Interrupted | ConnectionRefused | ConnectionReset
    )
}
