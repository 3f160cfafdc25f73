//! Everything that a server wants done at the end of a turn.

use std::{net::SocketAddr, sync::Arc};

use directory::{Directory, ServerId};

use crate::{Answer, Handshake, Job, LogBatch, Proofs, Refusal, RequestId};

/// The caller empties it after each turn, and keeps it for its buffers.
#[derive(Default)]
pub struct Outbox {
    /// Set on the first turn, and whenever they change. They must replace the last ones before anything
    /// else here is acted on.
    pub proofs: Option<Proofs>,
    /// Datagrams for vehicles.
    pub replies: Replies,
    /// Usually one a peer. A frame must arrive whole or not at all, and may be lost or come late.
    pub frames: Vec<(ServerId, Vec<u8>)>,
    pub log: Option<LogBatch>,
    pub jobs: Vec<Job>,
    /// Curve arithmetic, to be done off the loop. The server bounds how many are out, so each must
    /// be [worked](Handshake::work) and [returned](crate::Server::on_handshake).
    pub handshakes: Vec<Handshake>,
    /// Every request gets exactly one, within a few seconds.
    pub answers: Vec<(RequestId, Result<Answer, Refusal>)>,
    /// Set on the first turn, and whenever the directory changes.
    pub directory: Option<Arc<Directory>>,
}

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
