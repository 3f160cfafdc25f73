//! What the router alone costs: 400,000 datagrams a second from two million sources, each echoed back.
//!
//! `cargo bench -p wrenfield-router` needs about 16 cores.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    thread,
    time::{Duration, Instant},
};

use udp::{
    Incoming, Options, Outgoing, Socket,
    proxy::{self, Message},
};
use wrenfield_router::{Config, Router, Server, Site};

const SENDERS: u32 = 8;
const PER_SENDER_PER_MS: u32 = 50;
const SOURCES_PER_SENDER: u32 = 250_000;
const MILLISECONDS: u32 = 5000;
const TICK: Duration = Duration::from_millis(1);

fn main() {
    let any_port: SocketAddr = (Ipv4Addr::LOCALHOST, 0).into();
    let servers = (0..15).map(|number| {
        let socket = Socket::bind(any_port, Options::default()).unwrap();
        let server = Server {
            name: number.to_string(),
            site: Site(number / 3),
            address: socket.local_addr(),
        };
        thread::spawn(move || echo(&socket));
        server
    });
    let config = Config {
        threads: 8,
        converge_ms: 200,
        ..Config::new(any_port, any_port, servers.collect())
    };
    let router = Router::start(config).unwrap();
    thread::sleep(Duration::from_secs(1));

    let address = router.address();
    let senders: Vec<_> = (0..SENDERS)
        .map(|number| thread::spawn(move || send(number, address)))
        .collect();
    let echoed: usize = senders
        .into_iter()
        .map(|sender| sender.join().unwrap())
        .sum();
    let (sent, cpu) = (SENDERS * PER_SENDER_PER_MS * MILLISECONDS, forwarding_cpu());
    let (cores, each) = (
        cpu.div_duration_f64(TICK * MILLISECONDS),
        cpu / echoed as u32,
    );
    println!("{echoed} of {sent} echoed; the router took {cores:.2} cores, {each:?} for each");
}

fn send(number: u32, router: SocketAddr) -> usize {
    let options = Options {
        loopback_only: true,
        ..Options::default()
    };
    let socket = Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), options).unwrap();
    let (mut incoming, mut outgoing) = (Incoming::new(1500), Outgoing::default());
    let first = Ipv4Addr::new(127, 128, 0, 0).to_bits() + number * SOURCES_PER_SENDER;
    let mut sources = (first..first + SOURCES_PER_SENDER)
        .map(Ipv4Addr::from_bits)
        .cycle();
    let (started, mut echoed) = (Instant::now(), 0);
    for tick in 0..MILLISECONDS + 200 {
        for source in sources.by_ref().take(if tick < MILLISECONDS {
            PER_SENDER_PER_MS as usize
        } else {
            0
        }) {
            outgoing.push(router, Some(source.into()), &[&[0; 160]]);
        }
        socket.send(&mut outgoing);
        while let count @ 1.. = socket.receive(&mut incoming).unwrap() {
            echoed += count;
        }
        thread::sleep((TICK * tick).saturating_sub(started.elapsed()));
    }
    echoed
}

fn echo(socket: &Socket) {
    let (mut incoming, mut outgoing) = (Incoming::new(1500), Outgoing::default());
    loop {
        thread::sleep(TICK);
        while socket.receive(&mut incoming).unwrap() > 0 {
            for datagram in incoming.iter() {
                match proxy::parse(datagram.bytes).unwrap() {
                    Message::Probe { .. } => {
                        outgoing.push(datagram.from, None, &[&proxy::probe_answer(true)])
                    }
                    Message::Relayed { header, payload } => {
                        outgoing.push(
                            datagram.from,
                            None,
                            &[&header.reversed().encode(), &payload[..48]],
                        );
                    }
                }
            }
            socket.send(&mut outgoing);
        }
    }
}

fn forwarding_cpu() -> Duration {
    let tasks = fs::read_dir("/proc/self/task")
        .unwrap()
        .map(|task| task.unwrap().path());
    let forwarders = tasks
        .filter(|task| fs::read_to_string(task.join("comm")).is_ok_and(|name| name == "forward\n"));
    let stats = forwarders.map(|task| fs::read_to_string(task.join("schedstat")).unwrap());
    Duration::from_nanos(
        stats
            .map(|stat| stat.split(' ').next().unwrap().parse::<u64>().unwrap())
            .sum(),
    )
}
