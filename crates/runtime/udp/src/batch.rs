//! Buffers that the caller owns and reuses, so that no datagram costs an allocation.

use std::{
    mem,
    net::{IpAddr, SocketAddr},
    ops::Range,
};

/// The most datagrams, or trains, that one system call moves. A receive that yields fewer has emptied the socket.
pub const BATCH: usize = 64;

/// The kernel's limits on a train: datagrams of one size and destination, which cross it as one.
const TRAIN_DATAGRAMS: usize = 64;
const TRAIN_BYTES: usize = 65_000;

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
        Self::with_slots(max_datagram_bytes, max_datagram_bytes)
    }

    /// Room for what a socket that [receives trains](crate::Options::receive_trains) may yield.
    pub fn for_trains(max_datagram_bytes: usize) -> Self {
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

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Datagram<'_>> {
        self.arrivals.iter().map(|arrival| Datagram {
            from: arrival.from,
            to: arrival.to,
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
    pub(crate) departures: Vec<Departure>,
    spare: Vec<u8>,
}

pub(crate) struct Departure {
    pub to: SocketAddr,
    pub from: Option<IpAddr>,
    pub bytes: Range<usize>,
    /// More than one makes it a train.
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
        self.departures.push(Departure {
            to,
            from,
            bytes: start..self.bytes.len(),
            datagrams: 1,
        });
    }

    pub fn len(&self) -> usize {
        self.departures.len()
    }

    pub fn is_empty(&self) -> bool {
        self.departures.is_empty()
    }

    /// Couples neighbours of one size into trains. Each destination's datagrams keep their order.
    pub(crate) fn couple(&mut self) {
        self.departures.sort_by_key(|departure| departure.to);
        self.spare.clear();
        for departure in &mut self.departures {
            let start = self.spare.len();
            self.spare
                .extend_from_slice(&self.bytes[departure.bytes.clone()]);
            departure.bytes = start..self.spare.len();
        }
        mem::swap(&mut self.bytes, &mut self.spare);
        self.departures.dedup_by(|next, train| {
            let joins = (train.to, train.from, next.from) == (next.to, None, None)
                && train.bytes.len() == train.datagrams * next.bytes.len()
                && train.datagrams < TRAIN_DATAGRAMS
                && (1..=TRAIN_BYTES).contains(&(train.bytes.len() + next.bytes.len()));
            if joins {
                (train.bytes.end, train.datagrams) = (next.bytes.end, train.datagrams + 1);
            }
            joins
        });
    }
}

impl Departure {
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
