//! Links between sites that queue and lose packets.

use std::{
    io::{self, Write},
    process::Command,
};

use super::running::{Running, command, event, workload};
use crate::rig::lab;

fn has_tunnels_or_skip() -> bool {
    let tried = Command::new("unshare")
        .args("--map-root-user --net ip tuntap add mode tun".split(' '))
        .output();
    let has_tunnels = tried.is_ok_and(|output| output.status.success());
    if !has_tunnels {
        // The harness would hide an `eprintln!`.
        writeln!(
            io::stderr(),
            "skipped a drill with [wan]: it needs network namespaces, TUN devices and iproute2"
        )
        .unwrap_or_default();
    }
    has_tunnels
}

#[test]
fn servers_meet_the_distance_the_rate_and_the_loss_that_the_file_gives() {
    if !has_tunnels_or_skip() {
        return;
    }
    let rest = "site_rtt_ms = [150, 150]\n[wan]\nmbit_s = 10".to_owned()
        + &event("at_s = 1, do = 'wan', loss = 0.1, for_s = 3");
    let result = Running::start(5, &rest).passes();
    assert!(result["wait_ms"]["calm"]["p50"].as_f64().unwrap() >= 150.0);
    let links = result["wan"]["links"].as_array().unwrap();
    assert_eq!(links.len(), 3);
    assert!(links.iter().any(|link| link["lost"] != 0), "{links:?}");
    for up in links.iter().map(|link| &link["up"]) {
        // The event named no rate, so it left the file's in force.
        let [used, mbit_s] = ["used", "mean_mbit_s"].map(|key| up[key].as_f64().unwrap());
        assert!(used > 0.0 && (used - mbit_s / 10.0).abs() < 0.001, "{up}");
    }
}

#[test]
fn no_report_is_acknowledged_while_a_partition_drops_every_packet() {
    if !has_tunnels_or_skip() {
        return;
    }
    let rest = "[wan]".to_owned()
        + &event("at_s = 1, do = 'partition', servers = 'all', peers = 'all', for_s = 5");
    let result = Running::start(6, &rest).passes();
    assert_eq!(result["per_second"][4]["acks"], 0);
    assert_eq!(result["lowest_acks_per_s"], 0);
}

#[test]
fn a_machine_that_cannot_make_the_links_is_told_what_it_needs() {
    let dir = tempfile::tempdir().unwrap();
    let output = command(&lab(), dir.path(), &workload(1, "[wan]"))
        .env("PATH", dir.path())
        .output()
        .unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2), "{message}");
    assert!(message.contains("a workload with [wan] needs"), "{message}");
}
