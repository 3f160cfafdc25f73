//! AF_XDP on a veth, between two network namespaces of the test's own. It needs root and `ip`, and is skipped without.

use std::{
    fs::File,
    net::{IpAddr, SocketAddr, UdpSocket},
    os::fd::AsRawFd,
    process::Command,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use wrenfield_udp::{
    Incoming, Outgoing, Shape,
    xdp::{Options, Xdp},
};

const TIMEOUT: Duration = Duration::from_secs(30);
const PORT: u16 = 7100;
/// The server's address, another of its machine's, and the vehicle's.
const V4: [&str; 3] = ["198.18.0.1", "198.18.0.2", "198.18.0.3"];
const V6: [&str; 3] = ["fd00::1", "fd00::2", "fd00::3"];
/// Any reading will do, since dates are only compared with it.
const WALL: Duration = Duration::from_secs(1_800_000_000);

struct Link {
    xdp: Xdp,
    /// On the same port.
    socket: UdpSocket,
    other_port: UdpSocket,
    vehicle: UdpSocket,
    incoming: Incoming,
}

/// Moves the calling thread, and the programs that it starts, into a new network namespace.
#[allow(unsafe_code)]
fn unshare() -> bool {
    // SAFETY: no pointer is passed.
    unsafe { libc::unshare(libc::CLONE_NEWNET) == 0 }
}

#[allow(unsafe_code)]
fn since_boot() -> Duration {
    // SAFETY: a `timespec` is two integers, and the pointer is to a live one.
    let time = unsafe {
        let mut time = std::mem::zeroed();
        libc::clock_gettime(libc::CLOCK_BOOTTIME, &mut time);
        time
    };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn ip(arguments: &str) -> bool {
    let status = Command::new("ip").args(arguments.split(' ')).status();
    status.is_ok_and(|it| it.success())
}

fn bring_up(device: &str, nth: &[usize]) {
    for &nth in nth {
        assert!(ip(&format!("address add {}/24 dev {device}", V4[nth])));
        assert!(ip(&format!(
            "address add {}/64 dev {device} nodad",
            V6[nth]
        )));
    }
    assert!(ip(&format!("link set {device} up")));
}

fn bind(port: u16) -> UdpSocket {
    let socket = UdpSocket::bind(("::", port)).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// As a socket of both families gives it.
fn address(ip: &str, port: u16) -> SocketAddr {
    match ip.parse().unwrap() {
        IpAddr::V4(ip) => (ip.to_ipv6_mapped(), port).into(),
        ip => (ip, port).into(),
    }
}

fn next(socket: &UdpSocket) -> (Vec<u8>, SocketAddr) {
    let mut buffer = [0; 4096];
    let (length, from) = socket.recv_from(&mut buffer).unwrap();
    (buffer[..length].to_vec(), from)
}

impl Link {
    /// It takes datagrams of 3 to 1,200 bytes that begin with a small letter.
    fn new() -> Option<Self> {
        Self::with_queues(2, 2)
    }

    fn with_queues(receiving: u32, sending: u32) -> Option<Self> {
        let link = Self::try_new(receiving, sending);
        link.inspect_err(|why| eprintln!("skipped: {why}")).ok()
    }

    fn try_new(receiving: u32, sending: u32) -> Result<Self, String> {
        if !unshare()
            || !ip(&format!(
                "link add wan numrxqueues {receiving} numtxqueues {sending} type veth \
                 peer eth numrxqueues {sending} numtxqueues {receiving}",
            ))
        {
            return Err("it needs root, network namespaces and `ip`".into());
        }
        let ((named, name), (moved, wait)) = (mpsc::channel(), mpsc::channel());
        let vehicle = thread::spawn(move || {
            assert!(unshare());
            let thread = std::fs::read_link("/proc/thread-self").unwrap();
            named.send(thread.file_name().unwrap().to_owned()).unwrap();
            wait.recv().unwrap();
            bring_up("eth", &[2]);
            bind(5)
        });
        let thread = name.recv().unwrap();
        assert!(ip(&format!("link set eth netns {}", thread.display())));
        bring_up("wan", &[0, 1]);
        moved.send(()).unwrap();
        let (vehicle, socket) = (vehicle.join().unwrap(), bind(PORT));
        let xdp = Xdp::attach(&Options {
            interface: "wan",
            socket: socket.local_addr().unwrap(),
            addresses: &[V4[0], V6[0]].map(|it| it.parse().unwrap()),
            shapes: &[Shape {
                first_byte: b'a'..=b'z',
                bytes: 3..=1200,
            }],
        });
        Ok(Self {
            xdp: xdp.map_err(|error| match error.is_unsupported() {
                true => error.to_string(),
                false => panic!("{error}"),
            })?,
            socket,
            other_port: bind(PORT + 1),
            vehicle,
            incoming: Incoming::new(1500),
        })
    }

    fn await_any(&mut self) {
        let began = Instant::now();
        while self.xdp.receive(&mut self.incoming, since_boot(), WALL) == 0 {
            assert!(began.elapsed() < TIMEOUT, "nothing came");
            thread::yield_now();
        }
    }
}

#[test]
fn a_reply_of_any_length_goes_back_the_way_that_an_authentic_datagram_came() {
    let Some(mut link) = Link::new() else { return };
    for [server, _, vehicle] in [V4, V6] {
        let (server, vehicle) = (address(server, PORT), address(vehicle, 5));
        let mut outgoing = Outgoing::default();
        outgoing.push(vehicle, Some(server.ip()), &[b"to a stranger"]);
        assert_eq!((link.xdp.send(&mut outgoing), outgoing.len()), (0, 1));

        // More than there are frames, so all are used again.
        for length in (3..=1200).cycle().take(20_000) {
            let sent = Vec::from_iter((0..length).map(|at| b'a'.wrapping_add((at * length) as u8)));
            link.vehicle.send_to(&sent, server).unwrap();
            link.await_any();
            let datagram = link.incoming.iter().next().unwrap();
            assert_eq!((datagram.from, datagram.to), (vehicle, Some(server.ip())));
            link.xdp.learn_from(&datagram);

            let mut outgoing = Outgoing::default();
            outgoing.push(datagram.from, datagram.to, &[datagram.bytes]);
            assert_eq!((link.xdp.send(&mut outgoing), outgoing.len()), (1, 0));
            // The vehicle's kernel has verified both checksums.
            assert_eq!(next(&link.vehicle), (sent, server));
        }
    }
}

/// Bug 4013.
#[test]
fn replies_leave_an_interface_that_has_fewer_queues_for_sending() {
    let Some(mut link) = Link::with_queues(4, 1) else {
        return;
    };
    let server = address(V4[0], PORT);
    link.vehicle.send_to(b"report", server).unwrap();
    link.await_any();
    let datagram = link.incoming.iter().next().unwrap();
    link.xdp.learn_from(&datagram);
    for nth in 0..8 {
        let mut outgoing = Outgoing::default();
        outgoing.push(datagram.from, datagram.to, &[&[nth]]);
        assert_eq!(link.xdp.send(&mut outgoing), 1);
        assert_eq!(next(&link.vehicle), (vec![nth], server));
    }
}

/// Opens one more queue of a tap named `wan`, whose driver counts them as combined channels.
#[allow(unsafe_code)]
fn open_tap() -> Option<File> {
    let tap = File::options()
        .read(true)
        .write(true)
        .open("/dev/net/tun")
        .ok()?;
    // SAFETY: zero is valid for every field, and the call takes an `ifreq` that outlives it.
    let opened = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name[..3].copy_from_slice(&b"wan".map(|it| it as _));
        request.ifr_ifru.ifru_flags =
            (libc::IFF_TAP | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE) as _;
        libc::ioctl(tap.as_raw_fd(), libc::TUNSETIFF, &mut request)
    };
    (opened == 0).then_some(tap)
}

/// Bug 4014.
#[test]
fn every_combined_channel_gets_a_socket() {
    let taps = unshare().then(|| Option::<Vec<_>>::from_iter((0..4).map(|_| open_tap())));
    let Some(taps) = taps.flatten().filter(|_| ip("link set wan up")) else {
        return eprintln!("skipped: it needs root, network namespaces, `/dev/net/tun` and `ip`");
    };
    let xdp = Xdp::attach(&Options {
        interface: "wan",
        socket: address(V4[0], PORT),
        addresses: &[V4[0].parse().unwrap()],
        shapes: &[Shape {
            first_byte: b'a'..=b'z',
            bytes: 3..=1200,
        }],
    });
    match xdp {
        // An older tap's driver does not count its channels.
        Err(error) if error.is_unsupported() || error.to_string().contains("count its queues") => {
            eprintln!("skipped: {error}")
        }
        xdp => assert_eq!(xdp.unwrap().fds().count(), taps.len()),
    }
}

#[test]
fn junk_is_dropped_and_counted_and_all_other_traffic_is_left_to_the_kernel() {
    let Some(mut link) = Link::new() else { return };
    for [server, other, _] in [V4, V6] {
        let send = |bytes: &[u8], ip, port| link.vehicle.send_to(bytes, address(ip, port)).unwrap();
        for junk in [&b"`ab"[..], b"{ab", b"ab", &[b'a'; 1201]] {
            send(junk, server, PORT);
        }
        send(b"another address", other, PORT);
        assert_eq!(next(&link.socket).0, b"another address");
        send(b"another port", server, PORT + 1);
        assert_eq!(next(&link.other_port).0, b"another port");
        send(&[b'f'; 3000], server, PORT);
        assert_eq!(next(&link.socket).0, [b'f'; 3000], "fragments");

        send(b"zzz", server, PORT);
        link.await_any();
        assert!(link.incoming.iter().map(|it| it.bytes).eq([b"zzz"]));
    }
    assert_eq!(link.xdp.junk_drops().unwrap(), 8);

    drop(link.xdp);
    let server = address(V4[0], PORT);
    link.vehicle.send_to(b"detached", server).unwrap();
    assert_eq!(next(&link.socket).0, b"detached");
}

#[test]
fn a_datagram_is_dated_when_it_came_and_those_that_find_no_room_are_counted() {
    const SENT: u64 = 20_000;
    let Some(mut link) = Link::new() else { return };
    let server = address(V4[0], PORT);
    link.vehicle
        .send_to(b"finds the neighbour", server)
        .unwrap();
    link.await_any();

    let began = since_boot();
    for _ in 0..SENT {
        link.vehicle.send_to(b"report", server).unwrap();
    }
    // As after a pause of an hour.
    let (paused, mut received) = (Duration::from_secs(3600), 0);
    while received + link.xdp.kernel_drops().unwrap() < SENT {
        let now = since_boot() + paused;
        assert!(now < began + paused + TIMEOUT, "some were not counted");
        received += link.xdp.receive(&mut link.incoming, now, WALL) as u64;
        for datagram in link.incoming.iter() {
            let came_at = now - (WALL - datagram.received_at.unwrap());
            assert!((began - Duration::from_micros(2)..began + TIMEOUT).contains(&came_at));
        }
    }
    assert!((16_000..SENT).contains(&received), "{received}");
}
