//! A server's process lives on while it cannot work, and goes back to work unaided.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use api::Health;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::rig::{Group, assert_mentions, is_running, signal, wait_for, wait_until};

fn pid_of(group: &Group, server: u16) -> u32 {
    group.pids()["servers"][server.to_string()]
        .as_u64()
        .unwrap() as u32
}

/// At 0 the kernel fails every write to a file, the server's own log included. It needs no root.
fn limit_file_size(pid: u32, bytes: Option<u64>) {
    prlimit(
        Pid::from_raw(pid as i32),
        Resource::Fsize,
        Rlimit {
            current: bytes,
            maximum: None,
        },
    )
    .unwrap();
}

fn is_announced(group: &Group, server: u16) -> bool {
    let control = router::Config::load(&group.paths.router_config())
        .unwrap()
        .control;
    let status = router::Client::connect(control).unwrap().status().unwrap();
    status
        .servers
        .iter()
        .any(|it| it.server.address == group.listens(server).vehicles && it.announced)
}

#[test]
fn a_server_whose_disk_fails_steps_out_says_why_and_rejoins_once_it_works() {
    let group = Group::with("--vehicles 20");
    let (mut van, pid, api) = (group.enroll("van"), pid_of(&group, 1), group.api(1));
    van.report(group.server(1));

    limit_file_size(pid, Some(0));
    let why = wait_for("it to step out", || {
        assert!(is_running(pid), "it exited");
        api.health()
            .err()
            .map(|error| error.to_string())
            .filter(|why| why.contains("out of service"))
    });
    assert_mentions(&why, &["File too large"]);
    wait_until("routes to leave it", || !is_announced(&group, 1));
    van.report(group.router());

    limit_file_size(pid, None);
    wait_until("it to rejoin", || {
        api.health().is_ok_and(|health| health == Health::Healthy)
    });
    wait_until("routes to return", || is_announced(&group, 1));
    van.report(group.server(1));
    assert_eq!(group.query("van --server 1"), van.reports);
}

#[test]
fn a_server_that_keeps_freezing_is_named_and_routed_round_and_comes_back_by_itself() {
    let group = Group::with("--sites 5 --servers-per-site 1 --vehicles 20");
    let pid = pid_of(&group, 1);
    group.under_load(|_| {
        thread::scope(|scope| {
            // Dropped when this scope returns or panics.
            let (_freezing, ended) = mpsc::channel::<()>();
            scope.spawn(move || {
                while ended.recv_timeout(Duration::from_millis(300))
                    == Err(RecvTimeoutError::Timeout)
                {
                    signal(pid, Signal::STOP);
                    thread::sleep(Duration::from_millis(200));
                    signal(pid, Signal::CONT);
                }
            });
            let status = wait_for("it to be named, and to lead nothing", || {
                let status = group.status();
                let server = &status["servers"][0];
                (server["health"] == "slow_cpu" && server["leads"] == 0).then_some(status)
            });
            assert_mentions(
                &status["advice"].to_string(),
                &["Server 1", "is slow", "CPU"],
            );
            wait_until("routes to leave it", || !is_announced(&group, 1));
        });
        wait_until("routes to return", || is_announced(&group, 1));
        wait_until("it to lead again", || group.of_each_server("/leads")[0] > 0);
    });
}

#[test]
fn a_server_paused_until_its_peers_hang_up_reconnects_when_it_wakes() {
    let group = Group::with("--vehicles 20");
    let (mut van, pid) = (group.enroll("van"), pid_of(&group, 1));
    let connected = |server| group.api(server).counters().unwrap().peers.connected;
    wait_until("a full mesh", || {
        (1..=6).all(|server| connected(server) == 5)
    });

    signal(pid, Signal::STOP);
    wait_until("a peer to hang up", || {
        (2..=6).any(|server| connected(server) == 4)
    });
    van.report(group.server(2));
    signal(pid, Signal::CONT);

    van.report(group.server(1));
    wait_until("a full mesh again", || {
        (1..=6).all(|server| connected(server) == 5)
    });
    assert_eq!(group.query("van --server 1"), van.reports);
}
