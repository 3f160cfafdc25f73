//! The datagrams that go back to vehicles.

use std::net::SocketAddr;

/// How to answer a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReturnPath {
    pub vehicle: SocketAddr,
    /// The address that the vehicle sent to, and expects its answer from.
    pub to: SocketAddr,
    pub router: Option<SocketAddr>,
}

/// Datagrams packed into one buffer, so that an ack costs no allocation.
#[derive(Default)]
pub struct Replies {
    bytes: Vec<u8>,
    /// Each datagram starts where the one before it ends.
    ends: Vec<(ReturnPath, usize)>,
}

impl Replies {
    pub(crate) fn push(&mut self, to: ReturnPath, datagram: &[u8]) {
        self.bytes.extend_from_slice(datagram);
        self.ends.push((to, self.bytes.len()));
    }

    pub(crate) fn push_any(&mut self, to: ReturnPath, reply: Option<wire::Reply>) {
        if let Some(reply) = reply {
            self.push(to, &reply);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (ReturnPath, &[u8])> {
        self.ends.iter().scan(0, |start, &(to, end)| {
            Some((to, &self.bytes[std::mem::replace(start, end)..end]))
        })
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ends.clear();
    }
}
