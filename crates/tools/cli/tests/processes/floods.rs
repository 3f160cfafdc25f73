//! A flood at any port grows no memory, and vehicles old and new are served while it lasts.
//!
//! Run with `--nocapture` to see the figures.

use std::{
    collections::VecDeque,
    fs,
    io::Write,
    net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket},
    sync::{
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use api::Dropped;
use authority::Authority;
use directory::SiteId;
use rand::Rng;
use rustix::process::Signal;
use udp::proxy;
use wire::{Datagram, Hello};

use crate::rig::{Group, Van, signal, wait_until};

const VICTIM: u16 = 2;
/// So keeping even 100 bytes for each would show.
const DATAGRAMS: u64 = 100_000;
/// A connection that was never let go of would keep over 4 kB.
const CONNECTIONS: u64 = 3_000;
const MAX_GROWTH_KIB: u64 = 8 << 10;
/// One for each batch that a server keeps, and enough to fill all of them.
const STALLS: usize = 3;
const DATAGRAMS_IN_A_STALL: u64 = 4 * 4096;

#[test]
fn vehicles_are_served_through_junk_and_hellos_from_forged_addresses() {
    let group = Group::new();
    let mut van = group.enroll("victim");
    van.report(group.server(VICTIM));
    let (packet, stranger) = (van.capture().bytes, written(&strangers_hello(&group)));

    Injector::new(&group).flood(&group, |injector| {
        let mut junk = vec![0; rand::random_range(0..1400)];
        rand::rng().fill(&mut junk[..]);
        let mut forged = packet.clone();
        forged[rand::random_range(0..packet.len())] ^= 1;
        for datagram in [&junk, &forged, &stranger] {
            injector.inject(
                (
                    Ipv4Addr::from_bits(0x7f01_0000 | rand::random_range(0..1 << 16)),
                    9,
                )
                    .into(),
                datagram,
            );
        }
    });
    assert!(
        group
            .api(VICTIM)
            .counters()
            .unwrap()
            .server
            .dropped
            .contains_key(&Dropped::Stranger)
    );
}

#[test]
fn vehicles_are_served_through_strangers_and_replayed_hellos_with_valid_cookies() {
    let group = Group::new();
    // Many different ones, because a server drops a copy of a hello that it is working on for nothing.
    let enroller = Authority::open(group.paths.dir()).unwrap().enroller();
    let overheard = |nth| {
        hello_of(Van::new(
            enroller.derive(&format!("overheard-{nth}"), SiteId(1)),
        ))
    };
    let mut hellos: Vec<_> = (0..256)
        .flat_map(|nth| [strangers_hello(&group), overheard(nth)])
        .collect();
    let (mut injector, source) = (Injector::new(&group), ([127, 1, 0, 1], 9).into());

    injector.flood(&group, |injector| {
        for hello in &mut hellos {
            hello.cookie = injector.cookie;
            injector.inject(source, &written(hello));
        }
    });
    assert_ne!(
        injector.cookie,
        wire::Cookie::default(),
        "the flood was too weak to be asked for a cookie"
    );
}

#[test]
fn junk_hellos_from_a_carriers_address_do_not_shut_out_the_vehicles_behind_it() {
    const VEHICLES: usize = 63;
    let group = Group::new();
    let (route, enroller) = (
        group.server(VICTIM),
        Authority::open(group.paths.dir()).unwrap().enroller(),
    );
    let mut junk = Vec::from_iter((0..512).map(|_| strangers_hello(&group)));
    // Vans have this address too, and ports that the system chooses, which are higher.
    let mut injectors =
        Vec::from_iter((1..=16).map(|port| (Injector::new(&group), ([127, 0, 0, 1], port).into())));
    let turned_away = || {
        group
            .api(VICTIM)
            .counters()
            .unwrap()
            .server
            .dropped
            .get(&Dropped::Busy)
            .copied()
    };

    let mut hellos = thread::scope(|scope| {
        let (_flooding, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.try_recv() != Err(mpsc::TryRecvError::Disconnected) {
                for (injector, source) in &mut injectors {
                    for hello in &mut junk {
                        hello.cookie = injector.cookie;
                        injector.inject(*source, &written(hello));
                    }
                }
            }
        });
        wait_until("the address to use up its share", || {
            turned_away() > Some(DATAGRAMS)
        });
        Vec::from_iter((0..VEHICLES).map(|nth| {
            let mut van = Van::new(enroller.derive(&format!("van-{nth}"), SiteId(1)));
            van.queue();
            let mut hellos = 0;
            // The first hello draws a cookie. Only the rest ask for a place, unless the queue has just emptied.
            while van.hellos_answered == 0 && hellos < 4 {
                van.transmit().into_iter().for_each(|(hello, _)| {
                    van.send(route, &hello);
                    hellos += 1;
                });
                van.hear();
            }
            (0..50).take_while(|_| van.hear() == 0).for_each(drop);
            if van.hellos_answered == 0 {
                usize::MAX
            } else {
                hellos
            }
        }))
    });

    hellos.sort_unstable();
    let within = |most| hellos.partition_point(|&count| count <= most);
    println!(
        "of {VEHICLES}, {} were welcomed within 2 hellos, and {} within 4",
        within(2),
        within(4)
    );
    assert_eq!(within(4), VEHICLES);
}

#[test]
fn vehicles_are_served_through_a_flood_of_connections_to_the_peer_and_api_ports() {
    let group = Group::new();
    let ports = [group.listens(VICTIM).peers, group.listens(VICTIM).api];
    let config = api::Credentials::load(&group.paths.reader())
        .unwrap()
        .dialling();
    let mut tls =
        rustls::ClientConnection::new(config.into(), "stranger".try_into().unwrap()).unwrap();
    let mut client_hello = Vec::new();
    tls.write_tls(&mut client_hello).unwrap();
    let (mut held, made) = (VecDeque::new(), AtomicU64::new(0));

    // Each makes the server sign a handshake, and then falls silent.
    survives(
        &group,
        CONNECTIONS,
        |_| made.load(Ordering::Relaxed),
        || {
            for mut socket in ports
                .iter()
                .flat_map(|port| TcpStream::connect_timeout(port, Duration::from_secs(1)))
            {
                socket.write_all(&client_hello).ok();
                held.push_back(socket);
                made.fetch_add(1, Ordering::Relaxed);
            }
            // Within the usual limit of 1,024 open files.
            held.drain(..held.len().saturating_sub(600));
            thread::sleep(Duration::from_millis(1));
        },
    );
}

/// Repeats `attack` until `progress` has grown by `amount` twice: once to fill the server's bounded
/// queues, and once to show that nothing grows after that.
fn survives(
    group: &Group,
    amount: u64,
    progress: impl Fn(&Group) -> u64,
    mut attack: impl FnMut() + Send,
) {
    let (route, enroller) = (
        group.server(VICTIM),
        Authority::open(group.paths.dir()).unwrap().enroller(),
    );
    let mut established = group.enroll("established");
    established.report(route);
    let status = format!(
        "/proc/{}/status",
        group.pids()["servers"][VICTIM.to_string()]
    );
    let memory_kib = || {
        let status = fs::read_to_string(&status).unwrap();
        let (_, rest) = status.split_once("RssAnon:").unwrap();
        rest.split_whitespace()
            .next()
            .unwrap()
            .parse::<u64>()
            .unwrap()
    };

    let (calm_kib, began, mut newcomers) = (memory_kib(), Instant::now(), Vec::new());
    let [filled_kib, last_kib] = thread::scope(|scope| {
        // Dropped when the rounds end, or panic.
        let (_flooding, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.try_recv() != Err(mpsc::TryRecvError::Disconnected) {
                attack();
            }
        });
        [(); 2].map(|()| {
            let goal = progress(group) + amount;
            wait_until("the flood to run its course", || {
                established.report(route);
                let mut newcomer =
                    Van::new(enroller.derive(&format!("new-{}", newcomers.len()), SiteId(1)));
                let arrived = Instant::now();
                newcomer.report(route);
                newcomers.push(arrived.elapsed());
                progress(group) >= goal
            });
            memory_kib()
        })
    });

    newcomers.sort();
    println!(
        "{} in {:.1?}; memory {calm_kib}, {filled_kib}, {last_kib} KiB; {} newcomers' first ack: median {:.0?}, worst {:.0?}",
        progress(group),
        began.elapsed(),
        newcomers.len(),
        newcomers[newcomers.len() / 2],
        newcomers[newcomers.len() - 1],
    );
    assert!(
        last_kib < filled_kib + MAX_GROWTH_KIB,
        "memory grew from {filled_kib} to {last_kib} KiB"
    );
    assert_eq!(established.hellos_answered, 1);
    assert_eq!(group.query("established"), established.reports);
}

fn datagrams_taken(group: &Group) -> u64 {
    group.api(VICTIM).counters().unwrap().server.datagrams
}

/// Stands in the router's place, so it can claim any source address and still hear the replies.
struct Injector {
    socket: UdpSocket,
    victim: SocketAddr,
    cookie: wire::Cookie,
    fired: u64,
    /// Bytes sent, less bytes that came back.
    credit: usize,
}

impl Injector {
    fn new(group: &Group) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        Self {
            socket,
            victim: group.listens(VICTIM).vehicles,
            cookie: Default::default(),
            fired: 0,
            credit: 0,
        }
    }

    /// A server's batches grow to their bound only when it falls behind, which a flood alone does not always
    /// make it do. So it is first frozen until its socket is full, or a later stall would look like a leak.
    fn flood(&mut self, group: &Group, mut attack: impl FnMut(&mut Self) + Send) {
        let pid = group.pids()["servers"][VICTIM.to_string()].as_u64();
        let pid = pid.unwrap() as u32;
        for _ in 0..STALLS {
            signal(pid, Signal::STOP);
            let goal = self.fired + DATAGRAMS_IN_A_STALL;
            while self.fired < goal {
                attack(self);
            }
            signal(pid, Signal::CONT);
            let mut taken = None;
            wait_until("it to catch up", || {
                let now = datagrams_taken(group);
                taken.replace(now) == Some(now)
            });
        }
        group.wait_until_healthy();
        // Its own flood must make the server ask for one.
        self.cookie = Default::default();
        survives(group, DATAGRAMS, datagrams_taken, || attack(self));
    }

    /// At most 64,000 a second, which is several times the hellos that a server can work through.
    fn inject(&mut self, source: SocketAddr, datagram: &[u8]) {
        let header = proxy::Header {
            source,
            destination: self.victim,
        }
        .encode();
        self.socket
            .send_to(&[&header, datagram].concat(), self.victim)
            .ok();
        (self.fired, self.credit) = (self.fired + 1, self.credit + datagram.len());
        if !self.fired.is_multiple_of(64) {
            return;
        }
        thread::sleep(Duration::from_millis(1));
        let mut buffer = [0; 1500];
        while let Ok(len) = self.socket.recv(&mut buffer) {
            let Ok(proxy::Message::Relayed { payload, .. }) = proxy::parse(&buffer[..len]) else {
                continue;
            };
            self.credit = self
                .credit
                .checked_sub(payload.len())
                .expect("it got back more than it sent");
            if let Ok(Datagram::Cookie { cookie, .. }) = Datagram::parse(payload) {
                self.cookie = cookie;
            }
        }
    }
}

/// Sealed to the group's public handshake key, so it costs a server curve work to find it out.
fn strangers_hello(group: &Group) -> Hello {
    let mut credentials = Authority::open(group.paths.dir())
        .unwrap()
        .enroller()
        .derive("nobody", SiteId(1));
    credentials.certificate.signature[0] ^= 1;
    hello_of(Van::new(credentials))
}

fn hello_of(mut van: Van) -> Hello {
    van.queue();
    match Datagram::parse(&van.transmit().unwrap().0) {
        Ok(Datagram::Hello(hello)) => hello,
        other => panic!("a new vehicle sent {other:?}"),
    }
}

fn written(hello: &Hello) -> Vec<u8> {
    let mut buffer = [0; _];
    let len = hello.write(&mut buffer);
    buffer[..len].into()
}
