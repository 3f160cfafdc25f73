//! A worker's sockets. It speaks to the router as a front: each datagram carries its vehicle's address in a
//! PROXY header.
//!
//! Real source addresses would work too, but datagrams that share both ends and a size can cross the kernel
//! as one GSO buffer, and the kernel is most of the driver's cost (`journal/load-driver.md`).

use std::{
    hash::BuildHasher,
    io, mem,
    net::{Ipv4Addr, SocketAddr},
};

use foldhash::quality::FixedState;
use udp::{
    Incoming, Options, Outgoing, Socket,
    proxy::{self, Header, Message, USUAL_PAYLOAD_BYTES},
};

/// The kernel gives each socket's datagrams to one of the router's threads. Taking turns evens that out.
const SOCKETS: usize = 24;
/// Taking turns also reorders a vehicle's packets. Where that matters, each keeps to one of so many.
const SOCKETS_IN_ORDER: usize = 8;
/// With more long datagrams than one in this many, copying zeros costs less than sending each by itself.
const LONG_ONE_IN: usize = 8;

pub struct Front {
    /// Replies all come to the first.
    sockets: Vec<Socket>,
    sends: usize,
    /// One for all the sockets in turn, or one for each.
    outgoing: Vec<Outgoing>,
    /// The router takes the padding off.
    pad_to: usize,
    /// Since the last flush: how many datagrams were longer than usual, and the longest.
    long: usize,
    longest: usize,
}

impl Front {
    pub fn new() -> io::Result<Self> {
        Self::with(SOCKETS, 1)
    }

    /// For vehicles that have many packets under way.
    pub fn in_order() -> io::Result<Self> {
        Self::with(SOCKETS_IN_ORDER, SOCKETS_IN_ORDER)
    }

    fn with(sockets: usize, queues: usize) -> io::Result<Self> {
        let options = Options {
            gso: true,
            gro: true,
            ..Options::default()
        };
        let sockets = (0..sockets).map(|_| Socket::bind((Ipv4Addr::LOCALHOST, 0).into(), options));
        Ok(Self {
            sockets: sockets.collect::<io::Result<_>>()?,
            sends: 0,
            outgoing: (0..queues).map(|_| Outgoing::default()).collect(),
            pad_to: USUAL_PAYLOAD_BYTES,
            long: 0,
            longest: 0,
        })
    }

    pub fn push(&mut self, from: SocketAddr, router: SocketAddr, datagram: &[u8]) {
        let mut header = Header {
            source: from,
            destination: self.sockets[0].local_addr(),
        }
        .encode();
        let zeros = header.pad(datagram, self.pad_to);
        self.longest = self.longest.max(datagram.len());
        self.long += usize::from(datagram.len() > USUAL_PAYLOAD_BYTES);
        let queue = FixedState::default().hash_one(from.ip()) as usize % self.outgoing.len();
        self.outgoing[queue].push(router, None, &[&header, zeros, datagram]);
    }

    pub fn is_empty(&self) -> bool {
        self.outgoing.iter().all(Outgoing::is_empty)
    }

    pub fn flush(&mut self) {
        if self.is_empty() {
            return;
        }
        // Vehicles with a queue fill their packets. Were each sent alone, a driver that is late would get later.
        let are_many_long =
            mem::take(&mut self.long) * LONG_ONE_IN > self.outgoing.iter().map(Outgoing::len).sum();
        let longest = mem::take(&mut self.longest);
        self.pad_to = if are_many_long {
            longest
        } else {
            USUAL_PAYLOAD_BYTES
        };
        for outgoing in &mut self.outgoing {
            self.sends += 1;
            self.sockets[self.sends % self.sockets.len()].send(outgoing);
        }
    }

    pub fn receive(&self, incoming: &mut Incoming) -> io::Result<usize> {
        self.sockets[0].receive(incoming)
    }
}

/// Each reply, after the addresses that it is from and for.
pub fn replies(incoming: &Incoming) -> impl Iterator<Item = ([SocketAddr; 2], &[u8])> {
    incoming
        .iter()
        .filter_map(|datagram| match proxy::parse(datagram.bytes) {
            Ok(Message::Relayed { header, payload }) => {
                Some(([datagram.from, header.destination], payload))
            }
            _ => None,
        })
}
