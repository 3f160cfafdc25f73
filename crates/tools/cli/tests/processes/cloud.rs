//! A group with no anycast: an address for each zone, and balancers that have no certificate.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    sync::Arc,
};

use crate::rig::{Shell, Subnet, assert_mentions, wait_until};

fn get(mut stream: impl Read + Write, path: &str) -> String {
    let mut answer = String::new();
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").ok();
    stream.read_to_string(&mut answer).ok();
    answer
}

#[test]
fn a_vehicle_steps_round_a_dark_zone_and_the_health_port_follows_its_server() {
    let (shell, subnet) = (Shell::new(), Subnet::claim());
    let at = |id: u32, port: u16| format!("{}:{port}", subnet.host(id));
    let zone = |n: u32| {
        let [first, second] = [2 * n - 1, 2 * n].map(|id| subnet.host(id));
        format!(
            "further {first}:17100 z{n}\nsite z{n} {n} 0\nserver {first} 17100\nserver {second} 17100\n"
        )
    };
    fs::write(shell.path("plan"), [1, 2, 3].map(zone).concat()).unwrap();
    shell.run("init plan");
    let serve = |id: u32, flags: &str| {
        format!("server --config wrenfield-group/servers/{id}/server.toml {flags}")
    };
    let start = |id| {
        shell.start(
            &serve(
                id,
                &format!("--health-listen {} --audit-log -", at(id, 17104)),
            ),
            "",
        )
    };
    let probe =
        |id, path| TcpStream::connect(at(id, 17104)).map_or(String::new(), |it| get(it, path));
    assert_mentions(
        &shell.refuse(&serve(1, "--audit-log no/such")),
        &["--audit-log"],
    );
    let taken = format!("--health-listen {}", at(1, 17102));
    assert_mentions(&shell.refuse(&serve(1, &taken)), &["--health-listen"]);
    let mut servers = Vec::from_iter((1..=6).map(start));
    (1..=6).for_each(|id| {
        wait_until("an unhealthy server", || {
            probe(id, "/health").contains(" 503 ")
        })
    });

    shell.run("bootstrap");
    shell.run("enroll van");
    let _silent = Vec::from_iter((0..100).map(|_| TcpStream::connect(at(1, 17104)).unwrap()));
    (1..=6).for_each(|id| {
        wait_until("a healthy server", || {
            probe(id, "/health").ends_with("\r\nhealthy\n")
        })
    });
    assert_mentions(&probe(1, "/v1/status"), &[" 404 "]);

    // As any HTTPS client would, this checks the certificate against the address that it dialled.
    let admin = api::Credentials::load(&shell.path("wrenfield-group/admin")).unwrap();
    let health_as = |id: u32| {
        let tls = rustls::ClientConnection::new(Arc::new(admin.dialling()), subnet.host(id).into());
        let socket = TcpStream::connect(at(3, 17102)).unwrap();
        get(
            rustls::StreamOwned::new(tls.unwrap(), socket),
            "/v1/health?stock",
        )
    };
    assert_eq!(
        [3, 4].map(|id| health_as(id).contains(" 200 ")),
        [true, false]
    );
    wait_until("its audit line", || servers[2].stdout().contains("?stock"));

    let send = |text| {
        shell
            .start(
                &format!("send van --to {} --patience 120", at(1, 17100)),
                text,
            )
            .succeeds()
    };
    send("before\n");
    shell.run("status --wait");
    servers.drain(..2);
    send("after\n");
    assert_eq!(shell.run("query van --format text"), "before\nafter\n");
}
