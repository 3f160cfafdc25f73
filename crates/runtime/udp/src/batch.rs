//! Buffers that the caller owns and reuses, so that no datagram costs an allocation.

use std::{
    mem,
    net::{IpAddr, SocketAddr},
    ops::Range,
    time::Duration,
};

/// The most buffers that one system call moves. A receive that yields fewer has emptied the socket.
pub const BATCH: usize = 64;

/// The kernel's limits on a GSO buffer: datagrams of one size and destination, which cross it as one.
const MAX_GSO_DATAGRAMS: usize = 64;
const MAX_GSO_BYTES: usize = 65_000;

/// An Ethernet address.
pub type Mac = [u8; 6];

/// The datagrams of the latest receive.
pub struct Incoming {
    max_datagram_bytes: usize,
    pub(crate) slot_bytes: usize,
    pub(crate) slots: Box<[u8]>,
    pub(crate) arrivals: Vec<Arrival>,
}

pub(crate) struct Arrival {
    pub from: SocketAddr,
    pub to: Option<IpAddr>,
    pub received_at: Option<Duration>,
    pub last_hop: Option<Mac>,
    pub bytes: Range<usize>,
    pub truncated: bool,
}

/// One received datagram.
#[derive(Clone, Copy, Debug)]
pub struct Datagram<'a> {
    pub from: SocketAddr,
    /// The address that it was sent to, if the socket has [`packet_info`](crate::Options::packet_info).
    pub to: Option<IpAddr>,
    /// By the wall clock and since 1970, if the socket has [`timestamps`](crate::Options::timestamps).
    pub received_at: Option<Duration>,
    /// The neighbour that it came through, if it came by [AF_XDP](crate::xdp).
    pub last_hop: Option<Mac>,
    pub bytes: &'a [u8],
    /// It was too long, and `bytes` is only its start.
    pub truncated: bool,
}

impl Incoming {
    /// Room for [`BATCH`] datagrams of up to `max_datagram_bytes` each.
    pub fn new(max_datagram_bytes: usize) -> Self {
        Self::with_slots(max_datagram_bytes, max_datagram_bytes)
    }

    /// Room for what a socket that [uses GRO](crate::Options::gro) may yield.
    pub fn for_gro(max_datagram_bytes: usize) -> Self {
        Self::with_slots(max_datagram_bytes, u16::MAX.into())
    }

    fn with_slots(max_datagram_bytes: usize, slot_bytes: usize) -> Self {
        assert!(max_datagram_bytes > 0);
        let slots = vec![0; BATCH * slot_bytes].into();
        Self {
            max_datagram_bytes,
            slot_bytes,
            slots,
            arrivals: Vec::with_capacity(BATCH),
        }
    }

    /// Whether the latest receive filled every slot, so that more may be waiting.
    pub fn is_full(&self) -> bool {
        self.arrivals
            .last()
            .is_some_and(|last| last.bytes.start / self.slot_bytes == BATCH - 1)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Datagram<'_>> {
        self.arrivals.iter().map(|arrival| Datagram {
            from: arrival.from,
            to: arrival.to,
            received_at: arrival.received_at,
            last_hop: arrival.last_hop,
            bytes: &self.slots[arrival.bytes.start..]
                [..arrival.bytes.len().min(self.max_datagram_bytes)],
            truncated: arrival.truncated || arrival.bytes.len() > self.max_datagram_bytes,
        })
    }
}

/// Datagrams waiting for the next send, which empties it.
#[derive(Default)]
pub struct Outgoing {
    pub(crate) bytes: Vec<u8>,
    pub(crate) transmits: Vec<Transmit>,
    spare: Vec<u8>,
}

pub(crate) struct Transmit {
    pub to: SocketAddr,
    pub from: Option<IpAddr>,
    pub bytes: Range<usize>,
    /// More than one makes it a GSO buffer.
    pub datagrams: usize,
}

impl Outgoing {
    /// Adds one datagram, made of `parts` joined. It leaves from the local address `from`, or else
    /// from one that the kernel picks.
    pub fn push(&mut self, to: SocketAddr, from: Option<IpAddr>, parts: &[&[u8]]) {
        let start = self.bytes.len();
        for part in parts {
            self.bytes.extend_from_slice(part);
        }
        self.transmits.push(Transmit {
            to,
            from,
            bytes: start..self.bytes.len(),
            datagrams: 1,
        });
    }

    pub fn len(&self) -> usize {
        self.transmits.len()
    }

    pub fn is_empty(&self) -> bool {
        self.transmits.is_empty()
    }

    /// Coalesces neighbours of one size into GSO buffers. Each destination's datagrams keep their order.
    pub(crate) fn coalesce(&mut self) {
        self.transmits.sort_by_key(|transmit| transmit.to);
        self.spare.clear();
        for transmit in &mut self.transmits {
            let start = self.spare.len();
            self.spare
                .extend_from_slice(&self.bytes[transmit.bytes.clone()]);
            transmit.bytes = start..self.spare.len();
        }
        mem::swap(&mut self.bytes, &mut self.spare);
        self.transmits.dedup_by(|next, buffer| {
            let joins = (buffer.to, buffer.from, next.from) == (next.to, None, None)
                && buffer.bytes.len() == buffer.datagrams * next.bytes.len()
                && buffer.datagrams < MAX_GSO_DATAGRAMS
                && (1..=MAX_GSO_BYTES).contains(&(buffer.bytes.len() + next.bytes.len()));
            if joins {
                (buffer.bytes.end, buffer.datagrams) = (next.bytes.end, buffer.datagrams + 1);
            }
            joins
        });
    }
}

impl Transmit {
    pub fn datagram_bytes(&self) -> usize {
        self.bytes.len() / self.datagrams
    }

    pub fn uncoupled(&self) -> Vec<Self> {
        let starts = self.bytes.clone().step_by(self.datagram_bytes());
        starts
            .map(|start| Self {
                bytes: start..start + self.datagram_bytes(),
                datagrams: 1,
                ..*self
            })
            .collect()
    }
}
