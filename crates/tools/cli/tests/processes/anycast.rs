//! Real anycast, with no router: the kernel picks the server.
//!
//! Each server has a network namespace, and the same address on its loopback interface. A bridge in the
//! vehicle's namespace joins them, and the vehicle's one route to that address is changed mid-session.

use std::{
    fs::{self, File},
    net::{SocketAddr, UdpSocket},
    os::fd::AsFd,
    process::Command,
    thread,
};

use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::rig::{Route, Shell, Van, assert_mentions, is_root_or_skip, wait_until};

const ANYCAST: &str = "192.0.2.1";
const SITES: [&str; 5] = ["a", "a", "b", "b", "c"];

#[test]
fn acks_keep_coming_from_the_anycast_address_as_a_kernel_route_moves_from_server_to_server() {
    if !is_root_or_skip() {
        return;
    }
    let (network, shell) = (Network::new(), Shell::new());
    fs::write(shell.path("plan.toml"), plan()).unwrap();
    shell.run("init plan.toml");
    // It tries to reach the servers, whose addresses are ours only within these namespaces.
    network.within(Network::VEHICLE, || shell.run("enroll van"));
    let config = |id| format!("--config wrenfield-group/servers/{id}/server.toml");
    let _servers = Vec::from_iter(
        (1..=5).map(|id| network.within(id, || shell.start(&format!("server {}", config(id)), ""))),
    );
    network.within(1, || shell.run("bootstrap"));
    for id in 1..=5 {
        let health = || {
            shell
                .start(&format!("health {}", config(id)), "")
                .wait()
                .success()
        };
        network.within(id, || wait_until("a healthy server", health));
    }

    network.within(Network::VEHICLE, || {
        let credentials =
            fs::read(shell.path("wrenfield-group/vehicles/van/credentials.json")).unwrap();
        let anycast: SocketAddr = format!("{ANYCAST}:7100").parse().unwrap();
        // Connected, so the kernel gives it no reply that comes from any other address.
        let socket = UdpSocket::bind("10.0.0.100:0").unwrap();
        network.route_to(1);
        socket.connect(anycast).unwrap();
        let mut van = Van::on(socket, serde_json::from_slice(&credentials).unwrap());

        for id in 1..=5 {
            network.route_to(id);
            (0..10).for_each(|_| van.report(Route::Address(anycast)));
            assert_mentions(
                &shell.run("vehicle van"),
                &[&format!("through server {id}")],
            );
        }
        assert_eq!(van.hellos_answered, 1);
        assert_eq!(Vec::from_iter(shell.run("query van").lines()), van.reports);
    });
}

/// Servers listen for vehicles on every address, so the one to reply from is not simply the one bound.
fn plan() -> String {
    let sites = ["a", "b", "c"]
        .iter()
        .zip(0..)
        .map(|(site, x)| format!("[[site]]\nname = '{site}'\nlocation = [{x}, 0]\n"));
    let servers = SITES.iter().zip(1..).map(|(site, id)| {
        let own = format!("peers = '10.0.0.{id}:7101', api = '10.0.0.{id}:7102'");
        format!(
            "[[server]]\nsite = '{site}'\nlisten = {{ vehicles = '0.0.0.0:7100', {own} }}\n\
             advertise = {{ vehicles = '{ANYCAST}:7100', {own} }}\n"
        )
    });
    sites.chain(servers).collect()
}

/// Namespace 0 is the vehicle's, and the others are the servers' of those ids. None reaches the host.
struct Network {
    prefix: String,
}

impl Network {
    const VEHICLE: u8 = 0;

    fn new() -> Self {
        let network = Self {
            prefix: format!("wrenfield-{}", std::process::id()),
        };
        for number in 0..=5 {
            ip(&format!("netns add {}", network.name(number)));
            network.set_up(number, &["link set lo up"]);
        }
        let bridge = [
            "link add road type bridge",
            "address add 10.0.0.100/24 dev road",
            "link set road up",
        ];
        network.set_up(Self::VEHICLE, &bridge);
        for id in 1..=5 {
            let cable = format!(
                "link add to{id} type veth peer name wire netns {}",
                network.name(id)
            );
            network.set_up(
                Self::VEHICLE,
                &[&cable, &format!("link set to{id} master road up")],
            );
            let addresses = [
                format!("address add 10.0.0.{id}/24 dev wire"),
                format!("address add {ANYCAST}/32 dev lo"),
            ];
            network.set_up(id, &[&addresses[0], &addresses[1], "link set wire up"]);
        }
        network
    }

    fn route_to(&self, id: u8) {
        self.set_up(
            Self::VEHICLE,
            &[&format!("route replace {ANYCAST}/32 via 10.0.0.{id}")],
        );
    }

    /// On a thread of its own, whose sockets and child processes are in that namespace.
    fn within<T: Send>(&self, number: u8, work: impl FnOnce() -> T + Send) -> T {
        let namespace = File::open(format!("/run/netns/{}", self.name(number))).unwrap();
        let enter_and_work = || {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
            work()
        };
        thread::scope(|scope| scope.spawn(enter_and_work).join().unwrap())
    }

    fn set_up(&self, number: u8, commands: &[&str]) {
        commands
            .iter()
            .for_each(|command| ip(&format!("-netns {} {command}", self.name(number))));
    }

    fn name(&self, number: u8) -> String {
        format!("{}-{number}", self.prefix)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        for number in 0..=5 {
            let _ = Command::new("ip")
                .args(["netns", "delete", &self.name(number)])
                .status();
        }
    }
}

fn ip(line: &str) {
    let status = Command::new("ip")
        .args(line.split(' '))
        .status()
        .expect("iproute2 is installed");
    assert!(status.success(), "`ip {line}` failed");
}
