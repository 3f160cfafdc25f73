//! A worker's sockets. It speaks to the router as a front: each datagram carries its vehicle's address in a
//! PROXY header.
//!
//! Real source addresses would work too, but datagrams that share both ends and a size can cross the kernel
//! as one GSO buffer, and the kernel is most of the driver's cost (`journal/load-driver.md`).

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
};

use udp::{
    Incoming, Options, Outgoing, Socket,
    proxy::{self, Header, Message},
};

/// The kernel gives each socket's datagrams to one of the router's threads. Taking turns evens that out.
const SOCKETS: usize = 24;

pub struct Front {
    router: SocketAddr,
    /// Replies all come to the first.
    sockets: Vec<Socket>,
    flushes: usize,
    outgoing: Outgoing,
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
        })
    }

    pub fn push(&mut self, from: SocketAddr, datagram: &[u8]) {
        let mut header = Header {
            source: from,
            destination: self.sockets[0].local_addr(),
        }
        .encode();
        let zeros = header.pad_for(datagram);
        self.outgoing
            .push(self.router, None, &[&header, zeros, datagram]);
    }

    pub fn flush(&mut self) {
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
