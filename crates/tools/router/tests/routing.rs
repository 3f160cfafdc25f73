//! A real router between real sockets. The servers only echo, with their name in front.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream, UdpSocket},
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use udp::proxy::{self, Header, Message};
use wrenfield_router::{
    Client, Config, Detour, Further, Geography, Home, Route, Router, Server, Shift, Site,
};

const TIMEOUT: Duration = Duration::from_secs(20);

fn any_port() -> SocketAddr {
    "127.0.0.1:0".parse().unwrap()
}

/// It runs until `_alive` is dropped.
struct Echo {
    server: Server,
    _alive: Arc<()>,
}

impl Echo {
    fn start(site: u16) -> Self {
        let socket = UdpSocket::bind(any_port()).unwrap();
        let server = Server {
            name: site.to_string(),
            site: Site(site),
            address: socket.local_addr().unwrap(),
        };
        let (name, alive) = (server.name.clone(), Arc::new(()));
        let watch = Arc::downgrade(&alive);
        thread::spawn(move || Self::serve(&socket, &name, &watch));
        Self {
            server,
            _alive: alive,
        }
    }

    fn serve(socket: &UdpSocket, name: &str, alive: &Weak<()>) {
        let mut buffer = [0; 2000];
        while alive.strong_count() > 0 {
            let (length, router) = socket.recv_from(&mut buffer).unwrap();
            let reply = match proxy::parse(&buffer[..length]).unwrap() {
                Message::Probe { .. } => proxy::probe_answer(true).to_vec(),
                Message::Relayed { header, payload } => {
                    [&header.reversed().encode(), name.as_bytes(), payload].concat()
                }
            };
            socket.send_to(&reply, router).unwrap();
        }
    }
}

/// Servers in sites 1 and 2, and a vehicle whose home is site 1.
struct Network {
    router: Router,
    control: Client,
    servers: Vec<Echo>,
    vehicle: UdpSocket,
}

impl Network {
    fn start(detours: Vec<Detour>) -> Self {
        let servers = vec![Echo::start(1), Echo::start(2)];
        let config = Config::new(
            any_port(),
            any_port(),
            servers.iter().map(|echo| echo.server.clone()).collect(),
        );
        let router = Router::start(Config {
            threads: 2,
            converge_ms: 500,
            further: vec![Further {
                listen: any_port(),
                sites: vec![Site(2)],
            }],
            ..config
        })
        .unwrap();
        let mut control = Client::connect(router.control_address()).unwrap();
        let homes = vec![Home {
            sources: any_port().ip()..=any_port().ip(),
            site: Site(1),
        }];
        control.set_geography(Geography { homes, detours }).unwrap();
        let vehicle = UdpSocket::bind(any_port()).unwrap();
        // Connected, so that it hears only what comes from the one address.
        vehicle.connect(router.address()).unwrap();
        vehicle.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut network = Self {
            router,
            control,
            servers,
            vehicle,
        };
        network.await_announced(2);
        network
    }

    fn await_announced(&mut self, count: usize) {
        let deadline = Instant::now() + TIMEOUT;
        while self
            .control
            .status()
            .unwrap()
            .servers
            .iter()
            .filter(|server| server.announced)
            .count()
            != count
        {
            assert!(
                Instant::now() < deadline,
                "the router never announced {count} servers"
            );
            thread::sleep(Duration::from_millis(10));
        }
    }

    fn ask(&self) -> String {
        let mut buffer = [0; 100];
        self.vehicle.send(b" heard").unwrap();
        let length = self.vehicle.recv(&mut buffer).unwrap();
        String::from_utf8_lossy(&buffer[..length]).into()
    }

    fn flap(&mut self) {
        let shift = Shift {
            share: 1.0,
            to: Vec::new(),
            over: Duration::ZERO,
            hold: None,
            per_packet: false,
        };
        self.control.shift(shift).unwrap();
    }
}

#[test]
fn a_flap_moves_a_vehicle_to_another_site_and_back_under_one_address() {
    let mut network = Network::start(Vec::new());
    assert_eq!(network.ask(), "1 heard");
    network.flap();
    assert_eq!(network.ask(), "2 heard");
    network.control.restore(Duration::ZERO).unwrap();
    assert_eq!(network.ask(), "1 heard");
}

#[test]
fn routes_leave_a_dead_server_and_find_its_replacement() {
    let mut network = Network::start(Vec::new());
    network.servers.remove(0);
    network.await_announced(1);
    assert_eq!(network.ask(), "2 heard");

    let replacement = Echo::start(1);
    assert!(
        network
            .control
            .add_server(replacement.server.clone())
            .is_err(),
        "the name is still taken"
    );
    network.control.remove_server("1").unwrap();
    network
        .control
        .add_server(replacement.server.clone())
        .unwrap();
    network.await_announced(2);
    assert_eq!(network.ask(), "1 heard");
}

#[test]
fn a_vehicle_routed_away_from_home_pays_for_the_detour() {
    let round_trip = Duration::from_millis(80);
    let mut network = Network::start(vec![Detour {
        home: Site(1),
        site: Site(2),
        round_trip,
    }]);
    network.flap();
    let asked = Instant::now();
    assert_eq!(network.ask(), "2 heard");
    assert!(asked.elapsed() >= round_trip);
}

#[test]
fn a_stranger_cannot_make_the_router_send_to_a_vehicle() {
    let mut network = Network::start(Vec::new());
    // A server in the vehicle's site is the only one to learn the router's inner port.
    let spy = UdpSocket::bind(any_port()).unwrap();
    let server = Server {
        name: "spy".into(),
        site: Site(1),
        address: spy.local_addr().unwrap(),
    };
    network.control.remove_server("1").unwrap();
    network.control.add_server(server).unwrap();
    let mut buffer = [0; 100];
    let inner_port = loop {
        let (length, from) = spy.recv_from(&mut buffer).unwrap();
        if buffer[..length] != proxy::PROBE {
            break from;
        }
        spy.send_to(&proxy::probe_answer(true), from).unwrap();
        network.vehicle.send(b"").unwrap();
    };

    let header = Header {
        source: network.router.address(),
        destination: network.vehicle.local_addr().unwrap(),
    };
    let stranger = UdpSocket::bind(any_port()).unwrap();
    stranger
        .send_to(&[&header.encode(), &b"forged"[..]].concat(), inner_port)
        .unwrap();
    spy.send_to(&[&header.encode(), &b"honest"[..]].concat(), inner_port)
        .unwrap();
    loop {
        let length = network.vehicle.recv(&mut buffer).unwrap();
        assert_ne!(&buffer[..length], b"forged");
        if &buffer[..length] == b"honest" {
            break;
        }
    }
}

#[test]
fn a_command_of_another_version_is_refused() {
    let router = Router::start(Config::new(any_port(), any_port(), Vec::new())).unwrap();
    let mut stream = TcpStream::connect(router.control_address()).unwrap();
    stream
        .write_all(b"{\"version\":2,\"command\":\"status\"}\n")
        .unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    assert_eq!(
        answer,
        "{\"refused\":\"that is not a command of version 1\"}\n"
    );
}

#[test]
fn a_taken_port_or_an_open_control_port_is_explained() {
    let complaint = |config| Router::start(config).err().unwrap().to_string();
    let first = Router::start(Config::new(any_port(), any_port(), Vec::new())).unwrap();
    assert!(
        complaint(Config::new(first.address(), any_port(), Vec::new()))
            .contains("set the router's `listen` to a free address")
    );
    assert!(
        complaint(Config::new(
            any_port(),
            "0.0.0.0:0".parse().unwrap(),
            Vec::new()
        ))
        .contains("allow_remote_control")
    );
}

#[test]
fn a_front_s_vehicles_are_routed_by_their_own_addresses() {
    let mut network = Network::start(Vec::new());
    let source: SocketAddr = "10.0.0.7:4000".parse().unwrap();
    network
        .control
        .pin(&[source.ip()], Some(&Route::Site(Site(2))))
        .unwrap();
    let header = Header {
        source,
        destination: network.vehicle.local_addr().unwrap(),
    };

    network
        .vehicle
        .send(&[&header.encode(), &b" heard"[..]].concat())
        .unwrap();
    let mut buffer = [0; 100];
    let length = network.vehicle.recv(&mut buffer).unwrap();
    assert_eq!(
        proxy::parse(&buffer[..length]),
        Ok(Message::Relayed {
            header: header.reversed(),
            payload: b"2 heard"
        })
    );
}

#[test]
fn a_further_address_reaches_its_own_site_and_replies_come_from_it() {
    let network = Network::start(Vec::new());
    assert_eq!(network.ask(), "1 heard");

    let further = network.router.further()[0].listen;
    network.vehicle.connect(further).unwrap();
    assert_eq!(network.ask(), "2 heard");
}
