//! The datagrams that go back to vehicles.

use std::{net::SocketAddr, ops::Range};

use keys::UnsealedAck;

/// How to answer a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReturnPath {
    pub vehicle: SocketAddr,
    /// The address that the vehicle sent to, and expects its answer from.
    pub to: SocketAddr,
    pub router: Option<SocketAddr>,
}

/// The last stage of a datagram's way through a server. Acks have their nonces but are not sealed yet, so that
/// any thread can do that.
#[derive(Default)]
pub struct Replies {
    replies: Vec<(ReturnPath, Queued)>,
    /// The replies that need no sealing, packed so that they cost no allocation.
    bytes: Vec<u8>,
}

enum Queued {
    Ready(Range<usize>),
    Ack { ack: UnsealedAck, max_bytes: u16 },
}

impl Replies {
    pub fn push(&mut self, to: ReturnPath, datagram: &[u8]) {
        let at = self.bytes.len()..self.bytes.len() + datagram.len();
        self.bytes.extend_from_slice(datagram);
        self.replies.push((to, Queued::Ready(at)));
    }

    pub(crate) fn push_any(&mut self, to: ReturnPath, reply: Option<wire::Reply>) {
        if let Some(reply) = reply {
            self.push(to, &reply);
        }
    }

    /// It is dropped if it turns out longer than `max_bytes`. The vehicle's retry will be padded to fit.
    pub(crate) fn push_ack(&mut self, to: ReturnPath, ack: UnsealedAck, max_bytes: u16) {
        self.replies.push((to, Queued::Ack { ack, max_bytes }));
    }

    pub fn len(&self) -> usize {
        self.replies.len()
    }

    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    /// Seals what needs it, and passes on every datagram in order. That leaves this empty.
    pub fn seal(&mut self, mut send: impl FnMut(ReturnPath, &[u8])) {
        for (to, reply) in self.replies.drain(..) {
            match reply {
                Queued::Ready(at) => send(to, &self.bytes[at]),
                Queued::Ack { ack, max_bytes } => {
                    let reply = ack.seal();
                    if reply.len() <= max_bytes.into() {
                        send(to, &reply);
                    }
                }
            }
        }
        self.bytes.clear();
    }
}
