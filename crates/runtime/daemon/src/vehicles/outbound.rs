//! The stage after the loop: sealing acks and sending them.

use std::{
    io, mem,
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use server::{Replies, ReturnPath};
use udp::{Outgoing, Sent, proxy::Header};

use super::{WORTH_A_THREAD, helper::Helper};

/// One being sent and one waiting. Beyond that the loop sends for itself, which makes it late, and so sheds load.
const MAX_BATCHES_OUT: usize = 2;

pub struct Outbound {
    own: Sink,
    sender: Helper<(Replies, Sent)>,
    /// The batches that the sender does not have.
    spare: Vec<Replies>,
    /// In all, apart from batches that the sender still has.
    pub sent: Sent,
}

/// One thread's access to the socket.
struct Sink {
    socket: Arc<udp::Socket>,
    outgoing: Outgoing,
}

impl Outbound {
    pub fn start(socket: &Arc<udp::Socket>) -> io::Result<Self> {
        let sink = || Sink {
            socket: socket.clone(),
            outgoing: Outgoing::default(),
        };
        let mut theirs = sink();
        let send = move |(replies, sent): &mut (Replies, Sent)| *sent = theirs.send(replies);
        Ok(Self {
            own: sink(),
            sender: Helper::start("udp-out", send, || {})?,
            spare: (0..MAX_BATCHES_OUT).map(|_| Replies::default()).collect(),
            sent: Sent::default(),
        })
    }

    /// Queues a datagram for the next [`Self::send`].
    pub fn push(&mut self, to: SocketAddr, from: Option<IpAddr>, datagram: &[u8]) {
        self.own.outgoing.push(to, from, &[datagram]);
    }

    /// Empties `replies`.
    pub fn send(&mut self, replies: &mut Replies) {
        while let Some((emptied, sent)) = self.sender.take() {
            self.spare.push(emptied);
            self.count(sent);
        }
        if replies.len() >= WORTH_A_THREAD
            && let Some(empty) = self.spare.pop()
        {
            self.sender
                .give((mem::replace(replies, empty), Sent::default()));
        }
        let sent = self.own.send(replies);
        self.count(sent);
    }

    fn count(&mut self, sent: Sent) {
        self.sent.datagrams += sent.datagrams;
        self.sent.dropped += sent.dropped;
    }
}

impl Sink {
    /// Each reply leaves from the address that the vehicle wrote to, or its NAT would drop it.
    fn send(&mut self, replies: &mut Replies) -> Sent {
        let local = self.socket.local_addr();
        replies.seal(
            |ReturnPath {
                 vehicle,
                 to,
                 router,
             },
             datagram| match router {
                Some(router) => {
                    let header = Header {
                        source: to,
                        destination: vehicle,
                    };
                    self.outgoing
                        .push(router, None, &[&header.encode(), datagram]);
                }
                None => {
                    let from = (to != local).then_some(to.ip());
                    self.outgoing.push(vehicle, from, &[datagram]);
                }
            },
        );
        self.socket.send(&mut self.outgoing)
    }
}
