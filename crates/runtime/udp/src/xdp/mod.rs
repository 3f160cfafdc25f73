//! AF_XDP: datagrams that go between a network interface and this process without the kernel's IP and UDP.
//!
//! It works beside a [`Socket`](crate::Socket) on the same port, and never in place of one. A small `program` in the
//! kernel takes the plain datagrams for that port, drops those of no known [`Shape`], and leaves all other traffic
//! alone. A reply leaves by the neighbour that its peer's datagram came through, so no routes are needed. Whatever this
//! cannot send stays for the socket. See `journal/af-xdp.md`.

#[allow(unsafe_code)]
mod bpf;
mod frame;
mod last_hops;
mod program;
#[allow(unsafe_code)]
mod queue;

use std::{
    ffi::CString,
    io,
    net::{IpAddr, SocketAddr},
    os::fd::{OwnedFd, RawFd},
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use af_xdp::nic::NicIndex;

use self::{bpf::Map, last_hops::LastHops, queue::Queue};
use crate::{BATCH, Datagram, Incoming, Mac, Outgoing, Shape, batch::Arrival};

/// For all of an interface's queues, at 2 KiB each. They hold as many datagrams as a socket's buffer does.
const FRAMES: u32 = 32_768;
const MIN_FRAMES_A_QUEUE: u32 = 2048;

/// What to take from which interface.
pub struct Options<'a> {
    pub interface: &'a str,
    /// That of the socket beside it. Addresses are given in its family, as it would give them.
    pub socket: SocketAddr,
    /// The destinations to take.
    pub addresses: &'a [IpAddr],
    pub shapes: &'a [Shape],
}

#[derive(Debug, thiserror::Error)]
#[error("cannot {step}: {cause}")]
pub struct Error {
    step: &'static str,
    cause: io::Error,
}

impl Error {
    /// Whether the kernel lacks what it takes, or keeps it from this process.
    pub fn is_unsupported(&self) -> bool {
        let codes = [libc::EPERM, libc::ENOSYS, libc::EAFNOSUPPORT, libc::ENOBUFS];
        (self.cause.raw_os_error()).is_some_and(|it| codes.contains(&it))
    }
}

/// The kernel detaches the program when this is dropped, or its process dies.
pub struct Xdp {
    // First, so that datagrams go to the socket before the queues close.
    _attachment: OwnedFd,
    queues: Vec<Queue>,
    /// Only so many of those can send. Given a frame for any other, the kernel does nothing and reports success.
    sending: usize,
    /// Each call begins with another queue, so that a flooded one keeps none waiting.
    next_queue: AtomicUsize,
    junk: Map,
    last_hops: LastHops,
    mac: Mac,
    socket: SocketAddr,
}

impl Xdp {
    /// It needs Linux 5.9, and `CAP_BPF`, `CAP_NET_ADMIN`, `CAP_NET_RAW` and `CAP_IPC_LOCK`.
    pub fn attach(options: &Options<'_>) -> Result<Self, Error> {
        let failed = |step| move |cause| Error { step, cause };
        let (interface, mac) = find(options.interface).map_err(failed("use that interface"))?;
        let counts = count_queues(options.interface, interface);
        let (count, sending) = counts.map_err(failed("count its queues"))?;
        let frames = (FRAMES / count.next_power_of_two()).max(MIN_FRAMES_A_QUEUE);
        let queues = (0..count).map(|nth| Queue::open(interface, nth, frames));
        let queues: Vec<_> =
            (queues.collect::<io::Result<_>>()).map_err(failed("open an AF_XDP socket"))?;
        let sockets = Map::of_sockets(queues.iter().map(Queue::fd));
        let sockets = sockets.map_err(failed("make a BPF map"))?;
        let junk = Map::of_counters(count).map_err(failed("make a BPF map"))?;
        let program = bpf::load(&program::assemble(options, &sockets, &junk));
        let program = program.map_err(failed("load the XDP program"))?;
        Ok(Self {
            _attachment: bpf::attach(&program, interface.0)
                .map_err(failed("attach the XDP program"))?,
            queues,
            sending: sending.min(count) as usize,
            next_queue: AtomicUsize::new(0),
            junk,
            last_hops: LastHops::default(),
            mac,
            socket: options.socket,
        })
    }

    /// Each becomes readable when its queue has a datagram.
    pub fn fds(&self) -> impl Iterator<Item = RawFd> {
        self.queues.iter().map(Queue::fd)
    }

    /// As [`Socket::receive`](crate::Socket::receive). Datagrams are dated by the wall clock, which reads `wall` when
    /// `CLOCK_BOOTTIME` reads `since_boot`.
    pub fn receive(&self, incoming: &mut Incoming, since_boot: Duration, wall: Duration) -> usize {
        incoming.arrivals.clear();
        for queue in self.in_turn(&self.queues) {
            let mut is_empty = false;
            while !is_empty && incoming.arrivals.len() < BATCH {
                let room = BATCH - incoming.arrivals.len();
                let taken = queue.receive(room, |frame| {
                    if let Some(read) = frame::read(frame) {
                        let waited = program::waited(read.stamp, since_boot);
                        self.keep(&read, wall.saturating_sub(waited), incoming);
                    }
                });
                is_empty = taken < room;
            }
        }
        incoming.arrivals.len()
    }

    fn keep(&self, read: &frame::Read<'_>, received_at: Duration, incoming: &mut Incoming) {
        let start = incoming.arrivals.len() * incoming.slot_bytes;
        let length = read.payload.len().min(incoming.slot_bytes);
        incoming.slots[start..][..length].copy_from_slice(&read.payload[..length]);
        let as_the_socket_would = |ip| match ip {
            IpAddr::V4(ip) if self.socket.is_ipv6() => ip.to_ipv6_mapped().into(),
            ip => ip,
        };
        incoming.arrivals.push(Arrival {
            from: SocketAddr::new(as_the_socket_would(read.from.ip()), read.from.port()),
            to: Some(as_the_socket_would(read.to)),
            received_at: Some(received_at),
            last_hop: Some(read.last_hop),
            bytes: start..start + length,
            truncated: length < read.payload.len(),
        });
    }

    /// Has replies to its sender go back the way that it came. Call it only for a datagram that is authentic, or junk
    /// would crowd out the others.
    pub fn learn_from(&self, datagram: &Datagram<'_>) {
        if let Some(last_hop) = datagram.last_hop {
            self.last_hops.note(datagram.from.ip(), last_hop);
        }
    }

    /// Sends what it has a way and room for, and says how many. The rest stay in `outgoing`.
    pub fn send(&self, outgoing: &mut Outgoing) -> usize {
        let Outgoing {
            transmits, bytes, ..
        } = outgoing;
        let (before, mut kept) = (transmits.len(), 0);
        let Some(queue) = self
            .in_turn(&self.queues[..self.sending])
            .next()
            .filter(|_| before > 0)
        else {
            return 0;
        };
        for start in (0..before).step_by(BATCH) {
            let mut sending = queue.begin_sending();
            for nth in start..before.min(start + BATCH) {
                let transmit = &transmits[nth];
                let from = transmit.from.unwrap_or(self.socket.ip());
                let from = SocketAddr::new(from, self.socket.port());
                let payload = &bytes[transmit.bytes.clone()];
                let headers = (self.last_hops.of(transmit.to.ip()))
                    .and_then(|hop| frame::headers((self.mac, from), (hop, transmit.to), payload));
                if !headers.is_some_and(|headers| sending.push(&[&headers, payload])) {
                    transmits.swap(kept, nth);
                    kept += 1;
                }
            }
            sending.finish();
        }
        transmits.truncate(kept);
        before - kept
    }

    /// Datagrams that the program has dropped for their shape.
    pub fn junk_drops(&self) -> io::Result<u64> {
        (0..self.queues.len() as u32)
            .map(|nth| self.junk.counter(nth))
            .sum()
    }

    /// Datagrams that found their queue full.
    pub fn kernel_drops(&self) -> io::Result<u64> {
        self.queues.iter().map(Queue::drops).sum()
    }

    fn in_turn<'a>(&self, queues: &'a [Queue]) -> impl Iterator<Item = &'a Queue> {
        let first = self.next_queue.fetch_add(1, Ordering::Relaxed) % queues.len();
        queues[first..].iter().chain(&queues[..first])
    }
}

/// Those that receive, and those that send. Not every driver will say.
fn count_queues(name: &str, index: NicIndex) -> io::Result<(u32, u32)> {
    let listed = |_| (index.queues_from_fs()).map(|it| (it.rx_count(), it.tx_count()));
    let (receiving, sending) = queue::counts(&CString::new(name)?).or_else(listed)?;
    Ok((receiving.max(1), sending.max(1)))
}

fn find(name: &str) -> io::Result<(NicIndex, Mac)> {
    let name = CString::new(name)?;
    let index = NicIndex::lookup_by_name(&name)?;
    let index = index.ok_or_else(|| io::Error::other("this machine has none of that name"))?;
    Ok((index, queue::ethernet_address(&name)?))
}
