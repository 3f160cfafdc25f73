//! A non-blocking UDP socket that moves datagrams in batches.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::{AsFd, AsRawFd, BorrowedFd},
    time::Duration,
};

use mio::{Interest, Registry, Token, event::Source, unix::SourceFd};
use socket2::{Domain, Type};

use crate::{BATCH, Incoming, Outgoing, Shape, batch::Transmit, shape, sys};

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The kernel's buffer, each way. Without `CAP_NET_ADMIN` it is capped by `net.core.rmem_max` and
    /// `wmem_max`. Memory is taken only as it fills.
    pub buffer_bytes: usize,
    /// Learn which address each datagram was sent to, so that its reply can leave from the same one.
    // It lets one socket answer from many addresses. The gain was not measured. Off by default, since a socket on one
    // address has no use for it. Turn it on when binding to every address. See journal/load-driver.md.
    pub packet_info: bool,
    /// Hear only the loopback interface, even when bound to every address.
    // It keeps other machines from a socket that is bound to every address. The gain was not measured. Off by default,
    // since real vehicles could then not reach it. Turn it on for a demonstration or a benchmark. No journal entry
    // covers it.
    pub loopback_only: bool,
    /// Hand the kernel datagrams of one size and destination as one buffer (GSO, `UDP_SEGMENT`). They are
    /// still separate on the wire. Worth it towards a few peers, such as routers.
    // With padding, it took a busy router from 5.5 µs to between 4.4 and 5.0. Off by default, since datagrams to
    // different vehicles cannot share a buffer. Turn it on between a router and its servers or fronts. See
    // journal/cpu-a-report.md.
    pub gso: bool,
    /// Take such buffers from the kernel whole (`UDP_GRO`), into an [`Incoming::for_gro`]. Not with `packet_info`.
    // With GSO and fronts, it took the router from 4.4 cores to 3.3 at 400,000 acks a second. It was not measured
    // alone. Off by default, since datagrams from real vehicles never arrive together. Turn it on for a socket whose
    // peers send with GSO. See journal/load-driver.md.
    pub gro: bool,
    /// Learn when the kernel received each datagram.
    // It lets a server that was paused date reports rightly. The cost was not measured. Off by default, since only a
    // server has a use for it. See journal/bug-1783-a-paused-server-dated-reports-late.md.
    pub timestamps: bool,
}

impl Default for Options {
    fn default() -> Self {
        // The kernel doubles this, and charges about 1 KiB for a small datagram: 32,000 of them.
        Self {
            buffer_bytes: 16 << 20,
            packet_info: false,
            loopback_only: false,
            gso: false,
            gro: false,
            timestamps: false,
        }
    }
}

/// What became of a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    pub datagrams: usize,
    /// Refused by the kernel: its buffer was full, or the destination had no route.
    pub dropped: usize,
}

type Refused<'a> = dyn FnMut(SocketAddr, Option<IpAddr>, &[u8]) + 'a;

#[derive(Debug)]
pub struct Socket {
    inner: socket2::Socket,
    address: SocketAddr,
    gso: bool,
}

impl Socket {
    pub fn bind(address: SocketAddr, options: Options) -> io::Result<Self> {
        Self::open(address, options, false)
    }

    /// Binds `count` sockets to one address. The kernel gives each sender's datagrams to one of them.
    pub fn bind_shared(
        address: SocketAddr,
        options: Options,
        count: usize,
    ) -> io::Result<Vec<Self>> {
        // A shared bind would quietly join another process's sockets; an exclusive one says so first.
        let exclusive = Self::bind(address, options)?;
        if count == 1 {
            return Ok(vec![exclusive]);
        }
        let address = exclusive.address;
        drop(exclusive);
        (0..count)
            .map(|_| Self::open(address, options, true))
            .collect()
    }

    fn open(address: SocketAddr, options: Options, shared: bool) -> io::Result<Self> {
        let inner = socket2::Socket::new(
            Domain::for_address(address),
            Type::DGRAM.nonblocking(),
            None,
        )?;
        inner.set_reuse_port(shared)?;
        if address.is_ipv6() {
            // `[::]` hears IPv4 too, whatever `net.ipv6.bindv6only` says.
            inner.set_only_v6(false)?;
        }
        if sys::force_buffers(inner.as_fd(), options.buffer_bytes).is_err() {
            inner.set_recv_buffer_size(options.buffer_bytes)?;
            inner.set_send_buffer_size(options.buffer_bytes)?;
        }
        sys::never_fragment_ipv4(inner.as_fd())?;
        if options.packet_info {
            sys::ask_for_packet_info(inner.as_fd(), address)?;
        } else if options.gro {
            // A kernel that cannot do this delivers the same datagrams one by one.
            sys::enable_gro(inner.as_fd()).ok();
        }
        if options.timestamps {
            sys::ask_for_timestamps(inner.as_fd())?;
        }
        if options.loopback_only {
            inner.bind_device(Some(b"lo"))?;
        }
        inner.bind(&address.into())?;
        let address = inner
            .local_addr()?
            .as_socket()
            .expect("an IP socket has an IP address");
        Ok(Self {
            inner,
            address,
            gso: options.gso,
        })
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// The size of the kernel's buffer, which may be less than was asked for.
    pub fn receive_buffer_bytes(&self) -> io::Result<usize> {
        self.inner.recv_buffer_size()
    }

    pub fn send_buffer_bytes(&self) -> io::Result<usize> {
        self.inner.send_buffer_size()
    }

    /// Datagrams that arrived and could not be read, mostly because the buffer was full.
    pub fn kernel_drops(&self) -> io::Result<u32> {
        sys::drops(self.as_fd())
    }

    /// Has the kernel drop every datagram of another shape, and count it among [its drops](Self::kernel_drops).
    pub fn keep_only(&self, shapes: &[Shape]) -> io::Result<()> {
        self.inner.attach_filter(&shape::socket_filter(shapes))
    }

    /// Undoes [`Self::keep_only`].
    pub fn keep_all(&self) -> io::Result<()> {
        self.inner.detach_filter()
    }

    /// Replaces the contents of `incoming` with a batch of waiting datagrams, and says how many.
    pub fn receive(&self, incoming: &mut Incoming) -> io::Result<usize> {
        incoming.arrivals.clear();
        match sys::receive(self.as_fd(), incoming) {
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(incoming.arrivals.len()),
        }
    }

    /// Sends and empties `outgoing`. What the kernel refuses is dropped, as the network might have
    /// done, so one bad destination never holds up the others.
    pub fn send(&self, outgoing: &mut Outgoing) -> Sent {
        self.send_and_note(outgoing, &mut |_, _, _| {})
    }

    /// [`Self::send`], which also gives `refused` each datagram that was dropped for anything but a full buffer, with its
    /// destination and its source.
    pub fn send_and_note(&self, outgoing: &mut Outgoing, refused: &mut Refused<'_>) -> Sent {
        if self.gso && outgoing.len() > 1 {
            outgoing.coalesce();
        }
        let mut sent = Sent::default();
        self.send_all(&outgoing.transmits, &outgoing.bytes, &mut sent, refused);
        outgoing.transmits.clear();
        outgoing.bytes.clear();
        sent
    }

    fn send_all(
        &self,
        mut transmits: &[Transmit],
        bytes: &[u8],
        sent: &mut Sent,
        refused: &mut Refused<'_>,
    ) {
        let datagrams =
            |transmits: &[Transmit]| transmits.iter().map(|it| it.datagrams).sum::<usize>();
        while let [first, rest @ ..] = transmits {
            transmits = match sys::send(
                self.as_fd(),
                &transmits[..transmits.len().min(BATCH)],
                bytes,
            ) {
                Ok(count) => {
                    sent.datagrams += datagrams(&transmits[..count]);
                    &transmits[count..]
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    sent.dropped += datagrams(transmits);
                    &[]
                }
                // Some network devices cannot do GSO.
                Err(_) if first.datagrams > 1 => {
                    self.send_all(&first.uncoupled(), bytes, sent, refused);
                    rest
                }
                Err(_) => {
                    sent.dropped += 1;
                    refused(first.to, first.from, &bytes[first.bytes.clone()]);
                    rest
                }
            };
        }
    }

    /// Sleeps until a datagram is waiting, a signal arrives or `timeout` has passed. To wait on
    /// several sockets, register them with `mio`.
    pub fn wait(&self, timeout: Duration) -> io::Result<()> {
        match sys::wait(self.as_fd(), timeout) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => Err(error),
            _ => Ok(()),
        }
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.inner.as_fd()
    }
}

impl Source for Socket {
    fn register(
        &mut self,
        registry: &Registry,
        token: Token,
        interests: Interest,
    ) -> io::Result<()> {
        SourceFd(&self.inner.as_raw_fd()).register(registry, token, interests)
    }

    fn reregister(
        &mut self,
        registry: &Registry,
        token: Token,
        interests: Interest,
    ) -> io::Result<()> {
        SourceFd(&self.inner.as_raw_fd()).reregister(registry, token, interests)
    }

    fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        SourceFd(&self.inner.as_raw_fd()).deregister(registry)
    }
}
