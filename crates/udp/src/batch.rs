//! Buffers that the caller owns and reuses, so that no datagram costs an allocation.

use std::{
    net::{IpAddr, SocketAddr},
    ops::Range,
};

/// The most datagrams that one system call moves. A receive that yields fewer has emptied the socket.
pub const BATCH: usize = 64;

/// The datagrams of the latest receive.
pub struct Incoming {
    pub(crate) slot_bytes: usize,
    pub(crate) slots: Box<[u8]>,
    pub(crate) arrivals: Vec<Arrival>,
}

pub(crate) struct Arrival {
    pub from: SocketAddr,
    pub to: Option<IpAddr>,
    pub bytes: Range<usize>,
    pub truncated: bool,
}

/// One received datagram.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    pub from: SocketAddr,
    /// The address that it was sent to, if the socket has [`packet_info`](crate::Options::packet_info).
    pub to: Option<IpAddr>,
    pub bytes: &'a [u8],
    /// It was too long, and `bytes` is only its start.
    pub truncated: bool,
}

impl Incoming {
    /// Room for [`BATCH`] datagrams of up to `max_datagram_bytes` each.
    pub fn new(max_datagram_bytes: usize) -> Self {
        assert!(max_datagram_bytes > 0);
        Self {
            slot_bytes: max_datagram_bytes,
            slots: vec![0; BATCH * max_datagram_bytes].into(),
            arrivals: Vec::with_capacity(BATCH),
        }
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Datagram<'_>> {
        self.arrivals.iter().map(|arrival| Datagram {
            from: arrival.from,
            to: arrival.to,
            bytes: &self.slots[arrival.bytes.clone()],
            truncated: arrival.truncated,
        })
    }
}

/// Datagrams waiting for the next send, which empties it.
#[derive(Default)]
pub struct Outgoing {
    pub(crate) bytes: Vec<u8>,
    pub(crate) departures: Vec<Departure>,
}

pub(crate) struct Departure {
    pub to: SocketAddr,
    pub from: Option<IpAddr>,
    pub bytes: Range<usize>,
}

impl Outgoing {
    /// Adds one datagram, made of `parts` joined. It leaves from the local address `from`, or else
    /// from one that the kernel picks.
    pub fn push(&mut self, to: SocketAddr, from: Option<IpAddr>, parts: &[&[u8]]) {
        let start = self.bytes.len();
        for part in parts {
            self.bytes.extend_from_slice(part);
        }
        self.departures.push(Departure { to, from, bytes: start..self.bytes.len() });
    }

    pub fn len(&self) -> usize {
        self.departures.len()
    }

    pub fn is_empty(&self) -> bool {
        self.departures.is_empty()
    }
}
