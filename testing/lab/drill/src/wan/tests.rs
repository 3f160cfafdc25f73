use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpListener, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use socket2::{Domain, Socket, Type};
use workload::{ServerName, SiteLink};

use super::{Links, Routes, Wan, links::Place};
use crate::{
    addresses::Addresses,
    host::PrivateNetwork,
    network::{Cut, Map},
};

const ONE_WAY: Duration = Duration::from_millis(10);
const MS: Duration = Duration::from_millis(1);

/// Nodes 0 and 1 are in site 0, node 2 in site 1, and node 3 in site 2.
fn map(addresses: &Addresses) -> Map {
    let names = [(1, 1), (1, 2), (2, 1), (3, 1)].map(|(site, number)| ServerName { site, number });
    let from = |from| (0..3).map(|to| ONE_WAY * u32::from(from != to)).collect();
    Map {
        nodes: names.map(|name| addresses.node(name)).into(),
        one_way: (0..3).map(from).collect(),
    }
}

/// Links with no devices, in which every packet is sent at the same moment.
struct Model {
    links: Links,
    map: Map,
    start: Instant,
}

impl Model {
    fn new() -> Self {
        let map = map(&Addresses::claim().unwrap());
        Self {
            links: Links::new(map.clone(), 1).unwrap(),
            map,
            start: Instant::now(),
        }
    }

    /// How long a packet takes, if it arrives. At 10 Mbit/s it is 1 ms long.
    fn send(&self, from: usize, to: usize) -> Option<Duration> {
        let mut packet = [0x45; 1250];
        for (node, at) in [(from, 12), (to, 16)] {
            let SocketAddr::V4(address) = self.map.nodes[node].behind else {
                unreachable!()
            };
            packet[at..at + 4].copy_from_slice(&address.ip().octets());
        }
        let (mut now, mut journey) = (self.start, self.links.journey(&packet).unwrap());
        while journey.place != Place::Receiver {
            (now, journey) = self.links.advance(journey, now)?;
        }
        Some(now - self.start)
    }
}

#[test]
fn a_sites_servers_share_its_rate_and_its_buffer() {
    let model = Model::new();
    model.links.set(
        0,
        SiteLink {
            up_mbit_s: Some(10.0),
            buffer: 2 * MS,
            ..SiteLink::default()
        },
    );
    let trips = [(0, 2), (1, 3), (0, 3), (1, 2)].map(|(from, to)| model.send(from, to));
    assert_eq!(trips, [Some(11 * MS), Some(12 * MS), Some(13 * MS), None]);
    // Neither what stays in the site nor what comes to it takes that way.
    assert_eq!(
        [model.send(0, 1), model.send(2, 0)],
        [Some(Duration::ZERO), Some(ONE_WAY)]
    );

    let totals = &model.links.totals()[0];
    assert_eq!(
        (totals.up.bytes, totals.up.dropped, totals.up.busy_ns),
        (3750, 1, 3_000_000)
    );
    assert_eq!(totals.bytes_to, [0, 1250, 2500]);
}

#[test]
fn all_that_comes_to_a_site_shares_its_way_in() {
    let model = Model::new();
    model.links.set(
        0,
        SiteLink {
            down_mbit_s: Some(10.0),
            buffer: MS,
            ..SiteLink::default()
        },
    );
    let trips = [(2, 0), (3, 1), (2, 1)].map(|(from, to)| model.send(from, to));
    assert_eq!(trips, [Some(11 * MS), Some(12 * MS), None]);
}

#[test]
fn a_packet_meets_the_worse_loss_and_delay_of_its_two_sites() {
    let model = Model::new();
    for (site, loss, delay) in [(0, 0.2, 5 * MS), (1, 0.1, MS)] {
        model.links.set(
            site,
            SiteLink {
                loss,
                delay,
                ..SiteLink::default()
            },
        );
    }
    for (from, to, arrive, trip) in [(0, 2, 8000, 15), (2, 0, 8000, 15), (3, 2, 9000, 11)] {
        let trips = Vec::from_iter((0..10_000).filter_map(|_| model.send(from, to)));
        assert!(
            trips.len().abs_diff(arrive) < 200,
            "{} arrived",
            trips.len()
        );
        assert!(trips.iter().all(|&it| it == trip * MS));
    }
}

#[test]
fn a_cut_loses_packets_one_way_until_it_is_replaced() {
    let model = Model::new();
    model.links.set_cuts(&[&Cut {
        from: vec![0],
        to: vec![1, 2],
    }]);
    let arrive = [(0, 1), (0, 2), (0, 3), (2, 0)].map(|(from, to)| model.send(from, to).is_some());
    assert_eq!(arrive, [false, false, true, true]);
    model.links.set_cuts(&[]);
    assert_eq!(model.send(0, 2), Some(ONE_WAY));
}

#[test]
fn real_datagrams_are_delayed_and_real_tcp_mends_what_is_lost() {
    let network = match PrivateNetwork::enter() {
        Ok(network) => network,
        // The harness would hide an `eprintln!`.
        Err(why) => {
            return writeln!(
                io::stderr(),
                "skipped the test of real packets between sites: {why:#}"
            )
            .unwrap_or_default();
        }
    };
    let addresses = Addresses::claim().unwrap();
    let map = map(&addresses);
    let [near, far] = [0, 2].map(|node| map.nodes[node].behind);
    let routes = Routes {
        addresses: &addresses,
        congestion_control: "reno",
        within_sites: false,
    };
    let wan = Wan::start(network, map, &routes, 1).unwrap();

    let [sender, receiver] = [near, far].map(|address| UdpSocket::bind(address).unwrap());
    receiver
        .set_read_timeout(Some(Duration::from_secs(60)))
        .unwrap();
    let sent = Instant::now();
    sender.send_to(&[7; 100], far).unwrap();
    assert_eq!(receiver.recv_from(&mut [0; 200]).unwrap(), (100, near));
    assert!(sent.elapsed() >= ONE_WAY);
    assert_eq!(wan.totals().unwrap().sites[0].bytes_to, [0, 128, 0]);

    wan.links.set(
        1,
        SiteLink {
            loss: 0.05,
            ..SiteLink::default()
        },
    );
    let listener = TcpListener::bind(far).unwrap();
    let mut caller = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    caller.bind(&near.into()).unwrap();
    caller.connect(&far.into()).unwrap();
    assert!(caller.tcp_congestion().unwrap().starts_with(b"reno"));
    let (message, mut received) = (
        &Vec::from_iter((0..300_000).map(|it| (it % 251) as u8)),
        Vec::new(),
    );
    thread::scope(|scope| {
        scope.spawn(move || caller.write_all(message).unwrap());
        listener
            .accept()
            .unwrap()
            .0
            .read_to_end(&mut received)
            .unwrap();
    });
    assert!(received == *message);
    let totals = wan.totals().unwrap();
    assert!(
        totals.sites[0].lost > 0 && totals.overruns == 0,
        "{totals:?}"
    );
    wan.ensure_running().unwrap();
}
