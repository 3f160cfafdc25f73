//! The stage after the loop: sealing acks and sending them.

use std::{
    io, mem,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use server::{Replies, ReturnPath};
use udp::{Outgoing, Sent, proxy::Header};

use super::{
    Port, WORTH_A_THREAD,
    helper::Helper,
    refusals::{Outcome, Refusals, Reply, family_of, is_to_a_vehicle},
};
use crate::clock;

/// By the socket an ack costs more than all that the loop spends on its report, so one sender would be the ceiling.
const SENDERS: usize = 2;
/// For each, one being sent and one waiting. Beyond that the loop sends for itself, which makes it late, and so sheds load.
const MAX_BATCHES_OUT: usize = 2 * SENDERS;

pub struct Outbound {
    own: Sink,
    /// Each with how many batches it has.
    senders: Vec<(Helper<(Replies, Report)>, usize)>,
    /// The batches that no sender has.
    spare: Vec<Replies>,
    /// In all, apart from batches that a sender still has.
    pub sent: Sent,
    refusals: [Refusals; 2],
}

/// What became of a batch: in all, and in each address family.
type Report = (Sent, [Outcome; 2]);

/// One thread's access to the port.
struct Sink {
    port: Arc<Port>,
    outgoing: Outgoing,
}

impl Outbound {
    pub fn start(port: &Arc<Port>) -> io::Result<Self> {
        let sink = || Sink {
            port: port.clone(),
            outgoing: Outgoing::default(),
        };
        let senders = (0..SENDERS).map(|_| {
            let mut theirs = sink();
            let send = move |(replies, sent): &mut (Replies, Report)| *sent = theirs.send(replies);
            Ok((Helper::start("udp-out", send, || {})?, 0))
        });
        Ok(Self {
            own: sink(),
            senders: senders.collect::<io::Result<_>>()?,
            spare: (0..MAX_BATCHES_OUT).map(|_| Replies::default()).collect(),
            sent: Sent::default(),
            refusals: Default::default(),
        })
    }

    /// Queues a datagram for the next [`Self::send`].
    pub fn push(&mut self, to: SocketAddr, from: Option<IpAddr>, datagram: &[u8]) {
        self.own.outgoing.push(to, from, &[datagram]);
    }

    /// Empties `replies`.
    pub fn send(&mut self, replies: &mut Replies) {
        let now = clock::now();
        // By themselves, since an answer that reaches this machine shows nothing of the way to vehicles.
        let answers = self.own.port.socket.send(&mut self.own.outgoing);
        self.count((answers, Default::default()), now);
        for nth in 0..SENDERS {
            while let Some((emptied, sent)) = self.senders[nth].0.take() {
                self.senders[nth].1 -= 1;
                self.spare.push(emptied);
                self.count(sent, now);
            }
        }
        if replies.len() >= WORTH_A_THREAD
            && let Some((sender, batches)) = self.senders.iter_mut().min_by_key(|it| it.1)
            && let Some(empty) = self.spare.pop()
        {
            *batches += 1;
            sender.give((mem::replace(replies, empty), Report::default()));
        }
        let sent = self.own.send(replies);
        self.count(sent, now);
        for refusals in &mut self.refusals {
            refusals.retry(now, |reply| self.own.send_one(reply));
        }
    }

    /// Whether the kernel refuses every reply in some address family.
    pub fn cannot_reply(&self) -> bool {
        self.refusals.iter().any(Refusals::are_total)
    }

    fn count(&mut self, (sent, outcomes): Report, now: Duration) {
        let has_any_left = outcomes.iter().any(|it| it.has_any_left);
        for (refusals, outcome) in self.refusals.iter_mut().zip(outcomes) {
            refusals.note(outcome, now);
            if has_any_left {
                refusals.note_that_any_left();
            }
        }
        self.sent.datagrams += sent.datagrams;
        self.sent.dropped += sent.dropped;
    }
}

impl Sink {
    fn send_one(&mut self, reply: &Reply) -> bool {
        self.outgoing.push(reply.to, reply.from, &[&reply.bytes]);
        self.port.socket.send(&mut self.outgoing).dropped == 0
    }

    /// Each reply leaves from the address that the vehicle wrote to, or its NAT would drop it.
    fn send(&mut self, replies: &mut Replies) -> Report {
        let local = self.port.socket.local_addr();
        let (mut unrefused, mut outcomes) = ([0_usize; 2], <[Outcome; 2]>::default());
        replies.seal(
            |ReturnPath {
                 vehicle,
                 to,
                 router,
             },
             datagram| {
                unrefused[family_of(router.unwrap_or(vehicle))] += 1;
                match router {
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
                }
            },
        );
        let bypassed = (self.port.xdp.as_ref()).map_or(0, |xdp| xdp.send(&mut self.outgoing));
        let mut sent =
            self.port
                .socket
                .send_and_note(&mut self.outgoing, &mut |to, from, bytes| {
                    unrefused[family_of(to)] -= 1;
                    if is_to_a_vehicle(to, bytes) {
                        let refused = &mut outcomes[family_of(to)].refused;
                        refused.get_or_insert_with(|| Reply {
                            to,
                            from,
                            bytes: bytes.into(),
                        });
                    }
                });
        for (outcome, count) in outcomes.iter_mut().zip(unrefused) {
            outcome.has_any_left = count > 0;
        }
        sent.datagrams += bypassed;
        (sent, outcomes)
    }
}
