//! A worker's sockets. It speaks to the router as a front: each datagram carries its vehicle's address in a
//! PROXY header.
//!
//! Real source addresses would work too, but datagrams that share both ends and a size can cross the kernel
//! as one GSO buffer, and the kernel is most of the driver's cost (`journal/load-driver.md`).

use std::{
    io, mem,
    net::{Ipv4Addr, SocketAddr},
};

use udp::{
    Incoming, Options, Outgoing, Socket,
    proxy::{self, Header, Message, USUAL_PAYLOAD_BYTES},
};

/// The kernel gives each socket's datagrams to one of the router's threads. Taking turns evens that out.
const SOCKETS: usize = 24;
/// With more long datagrams than one in this many, copying zeros costs less than sending each by itself.
const LONG_ONE_IN: usize = 8;

pub struct Front {
    router: SocketAddr,
    /// Replies all come to the first.
    sockets: Vec<Socket>,
    flushes: usize,
    outgoing: Outgoing,
    /// The router takes the padding off.
    pad_to: usize,
    /// Since the last flush: how many datagrams were longer than usual, and the longest.
    long: usize,
    longest: usize,
}

impl Front {
    pub fn new(router: SocketAddr) -> io::Result<Self> {
        let options = Options {
            gso: true,
            gro: true,
            ..Options::default()
        };
        let sockets = (0..SOCKETS).map(|_| Socket::bind((Ipv4Addr::LOCALHOST, 0).into(), options));
        Ok(Self {
            router,
            sockets: sockets.collect::<io::Result<_>>()?,
            flushes: 0,
            outgoing: Outgoing::default(),
            pad_to: USUAL_PAYLOAD_BYTES,
            long: 0,
            longest: 0,
        })
    }

    pub fn push(&mut self, from: SocketAddr, datagram: &[u8]) {
        let mut header = Header {
            source: from,
            destination: self.sockets[0].local_addr(),
        }
        .encode();
        let zeros = header.pad(datagram, self.pad_to);
        self.longest = self.longest.max(datagram.len());
        self.long += usize::from(datagram.len() > USUAL_PAYLOAD_BYTES);
        self.outgoing
            .push(self.router, None, &[&header, zeros, datagram]);
    }

    pub fn flush(&mut self) {
        if self.outgoing.is_empty() {
            return;
        }
        // Vehicles with a queue fill their packets. Were each sent alone, a driver that is late would get later.
        let are_many_long = mem::take(&mut self.long) * LONG_ONE_IN > self.outgoing.len();
        let longest = mem::take(&mut self.longest);
        self.pad_to = if are_many_long {
            longest
        } else {
            USUAL_PAYLOAD_BYTES
        };
        self.flushes += 1;
        self.sockets[self.flushes % SOCKETS].send(&mut self.outgoing);
    }

    pub fn receive(&self, incoming: &mut Incoming) -> io::Result<usize> {
        self.sockets[0].receive(incoming)
    }
}

/// Each reply, and the address that it is for.
pub fn replies(incoming: &Incoming) -> impl Iterator<Item = (SocketAddr, &[u8])> {
    incoming
        .iter()
        .filter_map(|datagram| match proxy::parse(datagram.bytes) {
            Ok(Message::Relayed { header, payload }) => Some((header.destination, payload)),
            _ => None,
        })
}
