//! The UDP socket that vehicles reach, directly or through a router.
//!
//! System calls and cryptography are nearly half of a datagram's cost, and need none of the server's state. So
//! they are stages of a pipeline, which other threads work when the batches are large:
//!
//! ```text
//! socket ──▶ inbound: read, open ──▶ loop ──▶ outbound: seal, send ──▶ socket
//! ```

mod helper;
mod inbound;
mod junk;
mod outbound;
mod port;
mod pulse;
mod refusals;
mod self_probe;

use std::{
    io, mem,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use api::SocketCounters;
use inbound::Inbound;
use junk::JunkFilter;
use mio::{Interest, Registry, Token, unix::SourceFd};
use outbound::Outbound;
pub use port::Bypass;
use port::Port;
pub use pulse::Beat;
pub use self_probe::SelfProbe;
use server::{OpenedBatch, Opener, Replies};
use socket2::SockRef;
use udp::proxy;

use crate::{Routers, clock, inbox};

/// The announcer repeats its word ten times a second, and a full socket may drop many.
const NO_ROUTE_LASTS: Duration = Duration::from_secs(3);
/// The loop works a smaller batch itself: waking a thread costs about 20 µs, and this many datagrams cost 50 times
/// that. Turns grow longer as the loop fills up, so batches reach this size just when it needs help.
const WORTH_A_THREAD: usize = 1024;
/// What the kernel charges its buffer for a datagram, with room for the traffic to double.
const BUFFER_BYTES_A_DATAGRAM: usize = 4096;

pub struct VehicleSocket {
    port: Arc<Port>,
    inbound: Inbound,
    outbound: Outbound,
    junk: JunkFilter,
    /// While set, arrivals wake nobody, and the socket is read when this time comes.
    pub dozes_until: Option<Duration>,
    /// How many datagrams can safely gather in the kernel.
    doze_limit: usize,
    /// When the present batch interval ends, how many have come during it, and whether the last had too many.
    interval_end: Duration,
    arrivals: usize,
    is_flooded: bool,
    unrouted_until: Duration,
    pulse: pulse::Pulse,
    counters: SocketCounters,
}

impl VehicleSocket {
    pub fn bind(
        address: SocketAddr,
        routers: Option<&Routers>,
        bypass: Option<Bypass<'_>>,
        probe: SelfProbe,
        inbox: &inbox::Sender,
    ) -> io::Result<Self> {
        // Bound to one address, we can reply from no other.
        let packet_info = address.ip().is_unspecified() && routers.is_none();
        let options = udp::Options {
            buffer_bytes: api::HostCounters::BUFFER_BYTES as usize,
            packet_info,
            timestamps: true,
            gso: routers.is_some_and(|routers| !routers.reply_singly),
            ..udp::Options::default()
        };
        let socket = udp::Socket::bind(address, options)?;
        if packet_info && address.is_ipv6() {
            // A machine may hold an address by a local route alone, and IPv6 would then refuse it as a source.
            SockRef::from(&socket).set_freebind_v6(true)?;
        }
        let port = Arc::new(Port::new(socket, bypass, routers.is_some()));
        // A router's junk looks like the rest.
        let junk = match routers {
            Some(_) => JunkFilter::default(),
            None => JunkFilter::keeping([&port.shapes[..], &[probe.shape()]].concat()),
        };
        let routers = routers.map(|it| it.addresses.iter().map(IpAddr::to_canonical).collect());
        Ok(Self {
            inbound: Inbound::start(&port, routers, probe, inbox)?,
            outbound: Outbound::start(&port)?,
            junk,
            dozes_until: None,
            doze_limit: port.socket.receive_buffer_bytes()? / BUFFER_BYTES_A_DATAGRAM,
            interval_end: Duration::ZERO,
            arrivals: 0,
            is_flooded: false,
            unrouted_until: Duration::ZERO,
            pulse: Default::default(),
            port,
            counters: SocketCounters::default(),
        })
    }

    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        (self.port.fds())
            .try_for_each(|fd| registry.register(&mut SourceFd(&fd), token, Interest::READABLE))
    }

    /// Lets datagrams gather in the kernel `until` the server would take them, unless that time has
    /// come or they arrive so fast that its buffer might overflow. It is interrupt coalescing, done by the loop.
    pub fn doze(
        &mut self,
        until: Duration,
        now: Duration,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        if mem::replace(&mut self.interval_end, until) != until {
            self.is_flooded = mem::take(&mut self.arrivals) > self.doze_limit;
        }
        let dozes_until = (until > now && !self.is_flooded).then_some(until);
        match (
            mem::replace(&mut self.dozes_until, dozes_until),
            dozes_until,
        ) {
            (None, Some(_)) => {
                (self.port.fds()).try_for_each(|fd| registry.deregister(&mut SourceFd(&fd)))
            }
            (Some(_), None) => self.register(registry, token),
            _ => Ok(()),
        }
    }

    pub fn note_readable(&mut self) {
        self.inbound.readable = true;
    }

    /// Whether datagrams are unread that another turn could begin on.
    pub fn is_backed_up(&self) -> bool {
        self.inbound.can_read()
    }

    /// Since when some datagram may have been waiting for the loop.
    pub fn waiting_since(&self) -> Option<Duration> {
        self.inbound.waiting_since()
    }

    pub fn socket(&self) -> &udp::Socket {
        &self.port.socket
    }

    /// Datagrams that arrived and could not be read, mostly because a queue was full.
    pub fn kernel_drops(&self) -> u64 {
        let bypassed = self.port.xdp.as_ref().and_then(|it| it.kernel_drops().ok());
        u64::from(self.junk.overflowed(self.socket()).unwrap_or(0)) + bypassed.unwrap_or(0)
    }

    /// Datagrams that the kernel has dropped for us, since they were malformed or oversized.
    pub fn junk_drops(&self) -> u64 {
        let bypassed = self.port.xdp.as_ref().and_then(|it| it.junk_drops().ok());
        self.junk.dropped + bypassed.unwrap_or(0)
    }

    pub fn counters(&self) -> SocketCounters {
        SocketCounters {
            replies_sent: self.outbound.sent.datagrams as u64,
            replies_dropped: self.outbound.sent.dropped as u64,
            ..self.counters
        }
    }

    /// If not, [`Self::receive`] would do nothing.
    pub fn may_have_input(&self, now: Duration) -> bool {
        self.inbound.readable
            || !self.inbound.is_idle()
            || self.dozes_until.is_some_and(|until| now >= until)
    }

    /// Delivers vehicles' datagrams. Probes are answered at the next send.
    pub fn receive(
        &mut self,
        healthy: bool,
        opener: Opener,
        mut deliver: impl FnMut(&mut OpenedBatch),
    ) -> io::Result<()> {
        self.inbound.readable |= self.dozes_until.is_some_and(|until| clock::now() >= until);
        self.inbound.receive(opener, |batch| {
            self.arrivals += batch.datagrams;
            let is_crowded = batch.datagrams >= self.doze_limit.min(inbound::MAX_DATAGRAMS);
            self.junk.on_read(batch.malformed, is_crowded);
            self.counters.probes += batch.probes.len() as u64;
            self.counters.not_from_router += batch.not_from_router;
            self.counters.bad_proxy_header += batch.bad_proxy_header;
            for &router in &batch.probes {
                self.outbound
                    .push(router, None, &proxy::probe_answer(healthy));
            }
            for path in &batch.self_probes {
                self.outbound
                    .push(path.vehicle, Some(path.to.ip()), SelfProbe::answer(healthy));
            }
            if batch.has_word_of_no_route {
                self.unrouted_until = clock::now() + NO_ROUTE_LASTS;
            }
            if let Some(path) = batch.wants_beats.take() {
                self.pulse.on_request(path, clock::now());
            }
            deliver(&mut batch.opened);
        })
    }

    /// Tells the announcer, if there is one, that the loop runs. Returns when to take the turn that is `due`.
    pub fn beat(&mut self, is_healthy: bool, due: Duration) -> Duration {
        let now = clock::now();
        let next_turn = self.pulse.next_turn(due, now);
        if let Some((path, beat)) = self.pulse.beat(is_healthy, next_turn, now) {
            (self.outbound).push(path.vehicle, Some(path.to.ip()), &beat.encode());
            self.outbound.send(&mut Replies::default());
        }
        next_turn
    }

    pub fn is_unrouted(&self) -> bool {
        clock::now() < self.unrouted_until
    }

    pub fn cannot_reply(&self) -> bool {
        self.outbound.cannot_reply()
    }

    /// Empties `replies`.
    pub fn send(&mut self, replies: &mut Replies) {
        if !replies.is_empty() {
            self.pulse.on_replies(clock::now());
        }
        self.outbound.send(replies);
        self.junk.judge(&self.port.socket, clock::now()).ok();
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use mio::{Events, Poll, Waker};
    use server::ReturnPath;
    use udp::proxy::Header;

    use super::*;
    use crate::inbox::Inbox;

    const TIMEOUT: Duration = Duration::from_secs(10);
    const QUESTION: [u8; 32] = [7; 32];

    fn sender(ip: &str) -> UdpSocket {
        let socket = UdpSocket::bind((ip, 0)).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    }

    /// The socket, and the poll that its threads wake.
    fn bind(address: &str, routers: Option<&Routers>) -> (VehicleSocket, Poll) {
        let poll = Poll::new().unwrap();
        let inbox = Inbox::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let probe = SelfProbe(QUESTION.into());
        let socket = VehicleSocket::bind(
            address.parse().unwrap(),
            routers,
            None,
            probe,
            &inbox.sender(),
        );
        (socket.unwrap(), poll)
    }

    /// Says "ack" to every datagram that is delivered, and returns how many were.
    fn turn(vehicles: &mut VehicleSocket, healthy: bool) -> usize {
        let mut replies = Replies::default();
        let answer = |opened: &mut OpenedBatch| {
            for path in opened.discard() {
                replies.push(path, b"ack");
            }
        };
        vehicles
            .receive(healthy, Opener::default(), answer)
            .unwrap();
        let delivered = replies.len();
        vehicles.send(&mut replies);
        delivered
    }

    fn wait_and_turn(vehicles: &mut VehicleSocket, healthy: bool) -> usize {
        vehicles.port.socket.wait(TIMEOUT).unwrap();
        vehicles.note_readable();
        turn(vehicles, healthy)
    }

    fn answer(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
        let mut buffer = [0; 1500];
        let (length, from) = socket.recv_from(&mut buffer).unwrap();
        (buffer[..length].to_vec(), from)
    }

    #[test]
    fn a_reply_leaves_from_the_address_that_the_vehicle_wrote_to() {
        let (mut vehicles, _poll) = bind("0.0.0.0:0", None);
        let anycast = SocketAddr::from(([127, 0, 0, 9], vehicles.port.socket.local_addr().port()));
        let vehicle = sender("127.0.0.1");

        vehicle.send_to(b"report", anycast).unwrap();
        wait_and_turn(&mut vehicles, true);

        assert_eq!(answer(&vehicle), (b"ack".to_vec(), anycast));
    }

    /// The kernel refuses a broadcast from a socket that has not asked for those.
    #[test]
    fn a_server_cannot_reply_while_its_kernel_refuses_all_but_the_answers_to_its_own_probes() {
        let (mut vehicles, _poll) = bind("127.0.0.1:0", None);
        let (asker, server) = (sender("127.0.0.1"), vehicles.port.socket.local_addr());
        // The first bytes of an ack, and of the replies that need no key.
        let (ack, hints) = (0xc0, [0x43, 0x46, 0x47, 0x4a]);
        let reply_to = |vehicles: &mut VehicleSocket, vehicle: &str, kind: u8| {
            let (vehicle, mut replies) = (vehicle.parse().unwrap(), Replies::default());
            replies.push(
                ReturnPath {
                    vehicle,
                    to: server,
                    router: None,
                },
                &[kind],
            );
            vehicles.send(&mut replies);
        };

        let began = clock::now();
        while clock::now() < began + 2 * refusals::LASTING {
            reply_to(&mut vehicles, "127.0.0.1:0", ack);
            assert!(!vehicles.cannot_reply(), "a forged port counted");
            for hint in hints {
                reply_to(&mut vehicles, "127.255.255.255:9", hint);
                assert!(!vehicles.cannot_reply(), "a reply to junk counted");
            }
        }
        while !vehicles.cannot_reply() {
            assert!(clock::now() < began + TIMEOUT, "it took no notice");
            reply_to(&mut vehicles, "127.255.255.255:9", ack);
            asker.send_to(&QUESTION, server).unwrap();
            wait_and_turn(&mut vehicles, true);
            assert_eq!(answer(&asker).0, b"healthy");
        }

        reply_to(&mut vehicles, &asker.local_addr().unwrap().to_string(), ack);
        assert!(!vehicles.cannot_reply());
    }

    #[test]
    fn only_its_own_machines_question_is_answered_with_its_health() {
        let (mut vehicles, _poll) = bind("0.0.0.0:0", None);
        let anycast = SocketAddr::from(([127, 0, 0, 9], vehicles.port.socket.local_addr().port()));
        let asker = sender("127.0.0.1");
        for (question, healthy, expected) in [
            (QUESTION, true, "healthy"),
            (QUESTION, false, "unhealthy"),
            ([8; 32], true, "ack"),
        ] {
            asker.send_to(&question, anycast).unwrap();
            wait_and_turn(&mut vehicles, healthy);
            assert_eq!(answer(&asker), (expected.into(), anycast));
        }
    }

    #[test]
    fn only_a_listed_router_may_vouch_for_an_address_or_probe() {
        let routers = Routers {
            addresses: vec![[127, 0, 0, 2].into()],
            reply_singly: false,
        };
        let (mut vehicles, _poll) = bind("127.0.0.1:0", Some(&routers));
        let server = vehicles.port.socket.local_addr();
        let (router, impostor) = (sender("127.0.0.2"), sender("127.0.0.3"));
        let header = Header {
            source: "192.0.2.1:5".parse().unwrap(),
            destination: "198.51.100.1:7".parse().unwrap(),
        };
        let relayed = |header: Header| [&header.encode()[..], b"report"].concat();

        impostor.send_to(&relayed(header), server).unwrap();
        wait_and_turn(&mut vehicles, true);
        assert_eq!(
            (
                vehicles.counters.not_from_router,
                vehicles.counters().replies_sent
            ),
            (1, 0)
        );

        router.send_to(&relayed(header), server).unwrap();
        wait_and_turn(&mut vehicles, true);
        assert_eq!(
            answer(&router).0,
            [&header.reversed().encode()[..], b"ack"].concat()
        );

        for healthy in [true, false] {
            router.send_to(&proxy::PROBE, server).unwrap();
            wait_and_turn(&mut vehicles, healthy);
            assert_eq!(answer(&router).0, proxy::probe_answer(healthy));
        }
    }

    #[test]
    fn replies_to_a_router_share_a_buffer_unless_they_are_to_go_singly() {
        for reply_singly in [false, true] {
            let options = udp::Options {
                gro: true,
                ..udp::Options::default()
            };
            let router = udp::Socket::bind(([127, 0, 0, 2], 0).into(), options).unwrap();
            let routers = Routers {
                addresses: vec![router.local_addr().ip()],
                reply_singly,
            };
            let (mut vehicles, _poll) = bind("127.0.0.1:0", Some(&routers));
            let path = ReturnPath {
                vehicle: ([127, 0, 0, 3], 5).into(),
                to: vehicles.port.socket.local_addr(),
                router: Some(router.local_addr()),
            };
            let mut replies = Replies::default();
            (0..udp::BATCH).for_each(|_| replies.push(path, b"ack"));
            vehicles.send(&mut replies);
            drop(vehicles);

            let mut incoming = udp::Incoming::for_gro(1500);
            router.wait(TIMEOUT).unwrap();
            assert_eq!(router.receive(&mut incoming).unwrap(), udp::BATCH);
            // Each buffer takes a slot.
            assert_eq!(incoming.is_full(), reply_singly);
        }
    }

    #[test]
    fn a_reader_works_only_after_a_large_batch_and_what_it_holds_counts_as_waiting() {
        let (mut vehicles, mut poll) = bind("127.0.0.1:0", None);
        let (vehicle, server) = (sender("127.0.0.1"), vehicles.port.socket.local_addr());

        vehicles.inbound.last_taken = WORTH_A_THREAD;
        vehicle.send_to(b"report", server).unwrap();
        assert_eq!(wait_and_turn(&mut vehicles, true), 0);
        let mut events = Events::with_capacity(1);
        poll.poll(&mut events, Some(TIMEOUT)).unwrap();
        assert!(!events.is_empty(), "the reader wakes the loop");
        assert!(vehicles.waiting_since().is_some());

        assert_eq!(turn(&mut vehicles, true), 1);
        assert_eq!(vehicles.waiting_since(), None);
        vehicle.send_to(b"report", server).unwrap();
        assert_eq!(
            wait_and_turn(&mut vehicles, true),
            1,
            "the loop reads again"
        );
    }

    #[test]
    fn many_replies_are_left_to_the_sender_and_outlive_the_loop() {
        let (mut vehicles, _poll) = bind("127.0.0.1:0", None);
        let (others, last) = (sender("127.0.0.1"), sender("127.0.0.1"));
        let path = |vehicle: &UdpSocket| ReturnPath {
            vehicle: vehicle.local_addr().unwrap(),
            to: vehicles.port.socket.local_addr(),
            router: None,
        };
        let mut replies = Replies::default();
        (1..WORTH_A_THREAD).for_each(|_| replies.push(path(&others), b"ack"));
        replies.push(path(&last), b"last");

        vehicles.send(&mut replies);
        assert_eq!((replies.len(), vehicles.counters().replies_sent), (0, 0));
        drop(vehicles);

        assert_eq!(answer(&last).0, b"last");
    }
}
