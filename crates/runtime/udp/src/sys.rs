//! The system calls that no safe wrapper offers in the form we need.

use std::{
    io,
    mem::{self, offset_of},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, SocketAddrV6},
    os::fd::{AsRawFd, BorrowedFd},
    ptr,
    time::Duration,
};

use libc::c_int;

use crate::batch::{Arrival, BATCH, Incoming, Transmit};

/// `recvmmsg(2)`: appends what is waiting to `incoming.arrivals`.
pub fn receive(socket: BorrowedFd<'_>, incoming: &mut Incoming) -> io::Result<()> {
    let Batch { headers, envelopes } = &mut Batch::zeroed();
    let slots = incoming.slots.chunks_exact_mut(incoming.slot_bytes);
    for ((header, envelope), slot) in headers.iter_mut().zip(envelopes.iter_mut()).zip(slots) {
        envelope.payload = libc::iovec {
            iov_base: slot.as_mut_ptr().cast(),
            iov_len: slot.len(),
        };
        envelope.attach(header, size_of::<Address>(), size_of::<Controls>());
    }
    // SAFETY: each of the `BATCH` headers points to its own envelope and slot, with their true
    // lengths, and all of those outlive the call.
    let count = check(unsafe {
        libc::recvmmsg(
            socket.as_raw_fd(),
            headers.as_mut_ptr(),
            BATCH as _,
            0,
            ptr::null_mut(),
        )
    })?;
    for (index, (header, envelope)) in headers.iter().zip(envelopes.iter()).take(count).enumerate()
    {
        let (start, length) = (index * incoming.slot_bytes, header.msg_len as usize);
        let (received_at, control) = envelope.controls.read();
        let each = control.train_datagram_bytes().unwrap_or(length).max(1);
        incoming
            .arrivals
            .extend((0..length.max(1)).step_by(each).map(|offset| Arrival {
                from: envelope.address.read(),
                to: control.destination(),
                received_at,
                last_hop: None,
                bytes: start + offset..start + length.min(offset + each),
                truncated: header.msg_hdr.msg_flags & libc::MSG_TRUNC != 0,
            }));
    }
    Ok(())
}

/// `sendmmsg(2)`: says how many of the first transmits left, or why the very first could not.
pub fn send(socket: BorrowedFd<'_>, transmits: &[Transmit], bytes: &[u8]) -> io::Result<usize> {
    assert!(transmits.len() <= BATCH);
    let Batch { headers, envelopes } = &mut Batch::zeroed();
    for ((header, envelope), transmit) in
        headers.iter_mut().zip(envelopes.iter_mut()).zip(transmits)
    {
        let payload = &bytes[transmit.bytes.clone()];
        envelope.payload = libc::iovec {
            iov_base: payload.as_ptr().cast_mut().cast(),
            iov_len: payload.len(),
        };
        let address_bytes = envelope.address.write(transmit.to);
        let control = envelope.controls.alone();
        let control_bytes = match transmit.from {
            Some(from) => control.write_source(from),
            None if transmit.datagrams > 1 => control.write_gso(transmit.datagram_bytes() as u16),
            None => 0,
        };
        envelope.attach(header, address_bytes, control_bytes);
    }
    // SAFETY: the first `transmits.len()` headers point to envelopes and payloads that outlive the
    // call, and the kernel only reads the payloads.
    check(unsafe {
        libc::sendmmsg(
            socket.as_raw_fd(),
            headers.as_mut_ptr(),
            transmits.len() as _,
            0,
        )
    })
}

/// `ppoll(2)` for input, which unlike `poll` can wait for less than a millisecond.
pub fn wait(socket: BorrowedFd<'_>, timeout: Duration) -> io::Result<()> {
    let mut interest = libc::pollfd {
        fd: socket.as_raw_fd(),
        events: libc::POLLIN,
        revents: 0,
    };
    let timeout = libc::timespec {
        tv_sec: timeout.as_secs().min(i32::MAX as u64) as _,
        tv_nsec: timeout.subsec_nanos() as _,
    };
    // SAFETY: both pointers are to live locals, and a null signal mask is allowed.
    check(unsafe { libc::ppoll(&mut interest, 1, &timeout, ptr::null()) }).map(drop)
}

/// Sets both buffers past the system's limit, which needs `CAP_NET_ADMIN`.
pub fn force_buffers(socket: BorrowedFd<'_>, bytes: usize) -> io::Result<()> {
    let bytes = c_int::try_from(bytes).unwrap_or(c_int::MAX);
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, bytes)?;
    set_option(socket, libc::SOL_SOCKET, libc::SO_SNDBUFFORCE, bytes)
}

/// The count that `/proc/net/udp` gives as `drops`.
pub fn drops(socket: BorrowedFd<'_>) -> io::Result<u32> {
    let mut figures = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&figures) as libc::socklen_t;
    // SAFETY: both pointers are to live locals, and the kernel writes at most `length` bytes.
    check(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            figures.as_mut_ptr().cast(),
            &mut length,
        )
    })?;
    Ok(figures[libc::SK_MEMINFO_DROPS as usize])
}

pub fn ask_for_packet_info(socket: BorrowedFd<'_>, family_of: SocketAddr) -> io::Result<()> {
    match family_of {
        SocketAddr::V4(_) => set_option(socket, libc::IPPROTO_IP, libc::IP_PKTINFO, 1),
        SocketAddr::V6(_) => set_option(socket, libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, 1),
    }
}

pub fn ask_for_timestamps(socket: BorrowedFd<'_>) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMP, 1)
}

pub fn enable_gro(socket: BorrowedFd<'_>) -> io::Result<()> {
    set_option(socket, libc::SOL_UDP, libc::UDP_GRO, 1)
}

/// Our datagrams are small enough for any path. Promising so spares the kernel a contended counter for
/// each one's IP identifier, and makes it ignore forged reports of a smaller path MTU.
pub fn never_fragment_ipv4(socket: BorrowedFd<'_>) -> io::Result<()> {
    set_option(
        socket,
        libc::IPPROTO_IP,
        libc::IP_MTU_DISCOVER,
        libc::IP_PMTUDISC_PROBE,
    )
}

fn set_option(socket: BorrowedFd<'_>, level: c_int, name: c_int, value: c_int) -> io::Result<()> {
    let value = ptr::from_ref(&value).cast();
    // SAFETY: `value` points to a live `c_int`, which is what each of our options takes.
    check(unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            level,
            name,
            value,
            size_of::<c_int>() as _,
        )
    })
    .map(drop)
}

fn check(result: c_int) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

/// One call's arguments. They live on the stack, so no pointer outlasts the call.
struct Batch {
    headers: [libc::mmsghdr; BATCH],
    envelopes: [Envelope; BATCH],
}

impl Batch {
    fn zeroed() -> Self {
        // SAFETY: every field is an integer or a raw pointer, for which zero is valid.
        unsafe { mem::zeroed() }
    }
}

/// What one header points to.
struct Envelope {
    address: Address,
    controls: Controls,
    payload: libc::iovec,
}

impl Envelope {
    fn attach(&mut self, header: &mut libc::mmsghdr, address_bytes: usize, control_bytes: usize) {
        let header = &mut header.msg_hdr;
        header.msg_name = ptr::from_mut(&mut self.address).cast();
        header.msg_namelen = address_bytes as _;
        header.msg_control = ptr::from_mut(&mut self.controls).cast();
        header.msg_controllen = control_bytes as _;
        header.msg_iov = &mut self.payload;
        header.msg_iovlen = 1;
    }
}

#[repr(C)]
union Address {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

impl Address {
    fn read(&self) -> SocketAddr {
        // SAFETY: both variants are plain integers, and every byte began as zero.
        let (v4, v6) = unsafe { (self.v4, self.v6) };
        if c_int::from(v4.sin_family) == libc::AF_INET {
            SocketAddrV4::new(
                u32::from_be(v4.sin_addr.s_addr).into(),
                u16::from_be(v4.sin_port),
            )
            .into()
        } else {
            let port = u16::from_be(v6.sin6_port);
            SocketAddrV6::new(v6.sin6_addr.s6_addr.into(), port, 0, v6.sin6_scope_id).into()
        }
    }

    /// Returns the length written.
    fn write(&mut self, address: SocketAddr) -> usize {
        match address {
            SocketAddr::V4(address) => {
                self.v4 = libc::sockaddr_in {
                    sin_family: libc::AF_INET as _,
                    sin_port: address.port().to_be(),
                    sin_addr: in_addr(*address.ip()),
                    sin_zero: [0; 8],
                };
                size_of::<libc::sockaddr_in>()
            }
            SocketAddr::V6(address) => {
                self.v6 = libc::sockaddr_in6 {
                    sin6_family: libc::AF_INET6 as _,
                    sin6_port: address.port().to_be(),
                    sin6_flowinfo: 0,
                    sin6_addr: libc::in6_addr {
                        s6_addr: address.ip().octets(),
                    },
                    sin6_scope_id: address.scope_id(),
                };
                size_of::<libc::sockaddr_in6>()
            }
        }
    }
}

/// All that we ask for or send: one control message, before which the kernel may put a timestamp.
#[repr(C)]
union Controls {
    alone: Control,
    stamped: Stamped,
}

#[repr(C)]
#[derive(Clone, Copy)]
struct Stamped {
    header: libc::cmsghdr,
    time: libc::timeval,
    next: Control,
}

// SAFETY: `CMSG_SPACE` is only arithmetic.
const _: () = assert!(
    offset_of!(Stamped, next)
        == unsafe { libc::CMSG_SPACE(size_of::<libc::timeval>() as _) } as usize
);

impl Controls {
    fn read(&self) -> (Option<Duration>, &Control) {
        // SAFETY: both variants are plain integers, and every byte began as zero.
        let (alone, Stamped { header, time, next }) = unsafe { (&self.alone, &self.stamped) };
        if (header.cmsg_level, header.cmsg_type) != (libc::SOL_SOCKET, libc::SO_TIMESTAMP) {
            return (None, alone);
        }
        let seconds = u64::try_from(time.tv_sec).ok().map(Duration::from_secs);
        (
            seconds.map(|it| it + Duration::from_micros(time.tv_usec as u64)),
            next,
        )
    }

    fn alone(&mut self) -> &mut Control {
        // SAFETY: as for `read`.
        unsafe { &mut self.alone }
    }
}

/// See `ip(7)`, `ipv6(7)` and `udp(7)`.
#[repr(C)]
#[derive(Clone, Copy)]
struct Control {
    header: libc::cmsghdr,
    info: ControlData,
}

#[repr(C)]
#[derive(Clone, Copy)]
union ControlData {
    v4: libc::in_pktinfo,
    v6: libc::in6_pktinfo,
    gro_segment_bytes: c_int,
    gso_segment_bytes: u16,
}

// SAFETY: `CMSG_LEN` is only arithmetic.
const _: () = assert!(offset_of!(Control, info) == unsafe { libc::CMSG_LEN(0) } as usize);

impl Control {
    fn train_datagram_bytes(&self) -> Option<usize> {
        let is_gro =
            (self.header.cmsg_level, self.header.cmsg_type) == (libc::SOL_UDP, libc::UDP_GRO);
        // SAFETY: every variant is plain integers, and every byte began as zero.
        is_gro.then_some(unsafe { self.info.gro_segment_bytes } as usize)
    }

    fn destination(&self) -> Option<IpAddr> {
        // SAFETY: both variants are plain integers, and every byte began as zero.
        let (v4, v6) = unsafe { (self.info.v4, self.info.v6) };
        match (self.header.cmsg_level, self.header.cmsg_type) {
            (libc::IPPROTO_IP, libc::IP_PKTINFO) => {
                Some(Ipv4Addr::from(u32::from_be(v4.ipi_addr.s_addr)).into())
            }
            (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                Some(Ipv6Addr::from(v6.ipi6_addr.s6_addr).into())
            }
            _ => None,
        }
    }

    /// Returns the length written.
    fn write_source(&mut self, source: IpAddr) -> usize {
        let (level, kind, info_bytes) = match source {
            IpAddr::V4(source) => {
                let (ipi_spec_dst, ipi_addr) = (in_addr(source), in_addr(Ipv4Addr::UNSPECIFIED));
                self.info.v4 = libc::in_pktinfo {
                    ipi_ifindex: 0,
                    ipi_spec_dst,
                    ipi_addr,
                };
                (
                    libc::IPPROTO_IP,
                    libc::IP_PKTINFO,
                    size_of::<libc::in_pktinfo>(),
                )
            }
            IpAddr::V6(source) => {
                let ipi6_addr = libc::in6_addr {
                    s6_addr: source.octets(),
                };
                self.info.v6 = libc::in6_pktinfo {
                    ipi6_addr,
                    ipi6_ifindex: 0,
                };
                (
                    libc::IPPROTO_IPV6,
                    libc::IPV6_PKTINFO,
                    size_of::<libc::in6_pktinfo>(),
                )
            }
        };
        self.write_header(level, kind, info_bytes)
    }

    fn write_gso(&mut self, datagram_bytes: u16) -> usize {
        self.info.gso_segment_bytes = datagram_bytes;
        self.write_header(libc::SOL_UDP, libc::UDP_SEGMENT, size_of::<u16>())
    }

    fn write_header(&mut self, level: c_int, kind: c_int, info_bytes: usize) -> usize {
        let length = offset_of!(Self, info) + info_bytes;
        self.header.cmsg_level = level;
        self.header.cmsg_type = kind;
        self.header.cmsg_len = length as _;
        length
    }
}

fn in_addr(address: Ipv4Addr) -> libc::in_addr {
    libc::in_addr {
        s_addr: u32::from(address).to_be(),
    }
}
