//! A relay in front of one server's address for vehicles, which sends its replies through its [`Uplink`].

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    net::{Ipv4Addr, SocketAddr},
    sync::{Arc, Weak},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use mio::{Events, Interest, Poll, Token};
use udp::{
    Incoming, Options, Outgoing, Socket,
    proxy::{self, Message},
};

use super::Uplink;

const FRONT: Token = Token(usize::MAX);
/// How soon an idle relay notices that the run is over.
const MAX_SLEEP: Duration = Duration::from_millis(200);
/// Of IPv4 and UDP. The PROXY header does not count, since real anycast has none.
const HEADER_BYTES: usize = 28;
const MAX_DATAGRAM_BYTES: usize = 2048;

pub struct DatagramRelay {
    front: Socket,
    server: SocketAddr,
    /// A socket for each of the router's threads and each attacker, so that replies can be told apart.
    callers: Vec<(SocketAddr, Socket)>,
    /// Bounded by a second of the uplink's rate, and by its delay.
    replies: VecDeque<(Instant, SocketAddr, Vec<u8>)>,
    poll: Poll,
    incoming: Incoming,
    outgoing: Outgoing,
}

impl DatagramRelay {
    /// Relays until `uplink` is dropped.
    pub fn start(
        front: SocketAddr,
        server: SocketAddr,
        uplink: &Arc<Uplink>,
    ) -> io::Result<JoinHandle<io::Result<()>>> {
        let (poll, mut front) = (Poll::new()?, Socket::bind(front, Options::default())?);
        poll.registry()
            .register(&mut front, FRONT, Interest::READABLE)?;
        let (callers, replies, outgoing) = Default::default();
        let incoming = Incoming::new(MAX_DATAGRAM_BYTES);
        let (relay, uplink) = (
            Self {
                front,
                server,
                callers,
                replies,
                poll,
                incoming,
                outgoing,
            },
            Arc::downgrade(uplink),
        );
        thread::Builder::new()
            .name("datagram relay".into())
            .spawn(move || relay.run(&uplink))
    }

    fn run(mut self, uplink: &Weak<Uplink>) -> io::Result<()> {
        let mut events = Events::with_capacity(1);
        while let Some(uplink) = uplink.upgrade() {
            if self.carry_requests()? + self.carry_replies(&uplink)? > 0 {
                continue;
            }
            let next = self
                .replies
                .front()
                .map(|(due, ..)| due.saturating_duration_since(Instant::now()));
            match self
                .poll
                .poll(&mut events, Some(next.unwrap_or(MAX_SLEEP).min(MAX_SLEEP)))
            {
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn carry_requests(&mut self) -> io::Result<usize> {
        let count = self.front.receive(&mut self.incoming)?;
        for datagram in self.incoming.iter() {
            let known = self
                .callers
                .iter()
                .position(|(caller, _)| *caller == datagram.from);
            let index = known.unwrap_or(self.callers.len());
            if known.is_none() {
                // Servers take this address for a router's.
                let mut socket = Socket::bind((Ipv4Addr::LOCALHOST, 0).into(), Options::default())?;
                self.poll
                    .registry()
                    .register(&mut socket, Token(index), Interest::READABLE)?;
                self.callers.push((datagram.from, socket));
            }
            self.outgoing.push(self.server, None, &[datagram.bytes]);
            self.callers[index].1.send(&mut self.outgoing);
        }
        Ok(count)
    }

    fn carry_replies(&mut self, uplink: &Uplink) -> io::Result<usize> {
        let mut count = 0;
        for (caller, socket) in &self.callers {
            count += socket.receive(&mut self.incoming)?;
            for datagram in self.incoming.iter() {
                match proxy::parse(datagram.bytes) {
                    Ok(Message::Relayed { .. }) if uplink.full_for().is_some() => {}
                    Ok(Message::Relayed { payload, .. }) => {
                        let due = Instant::now() + uplink.send(HEADER_BYTES + payload.len());
                        self.replies
                            .push_back((due, *caller, datagram.bytes.into()));
                    }
                    // A workload's routes follow what a server declares, however slow its network is.
                    _ => self.outgoing.push(*caller, None, &[datagram.bytes]),
                }
            }
        }
        let now = Instant::now();
        while let Some((_, caller, reply)) = self.replies.pop_front_if(|(due, ..)| *due <= now) {
            self.outgoing.push(caller, None, &[&reply]);
        }
        self.front.send(&mut self.outgoing);
        Ok(count)
    }
}
