//! However a drill ends, its exit code says how, and it leaves nothing running.

use std::{
    fs,
    os::unix::process::CommandExt,
    process::{Command, Output},
    thread,
    time::Duration,
};

use rustix::process::{Signal, geteuid, kill_process};

use super::running::{Running, command, event, workload};
use crate::rig::{BINARY, lab, wait_until};

#[test]
fn a_kept_record_is_judged_the_same_alone() {
    let mut drill = Running::start(2, "");
    let result = drill.passes();
    assert_eq!(
        (&result["due"], &result["acked"]),
        (&120.into(), &120.into())
    );
    let per_report = &result["per_report"];
    for measured in [
        &result["cpu_us_per_report"],
        &per_report["peer_bytes"],
        &per_report["between_sites"]["replication"],
        &per_report["disk_bytes"],
        &per_report["payload_bytes"],
        &per_report["stored_bytes"],
    ] {
        assert!(measured.as_f64().unwrap() > 0.0, "{result}");
    }

    fs::remove_file(drill.out().join("result.json")).unwrap();
    let mut check = Command::new(lab());
    check
        .arg("check")
        .arg(drill.out().join("record"))
        .arg("--out")
        .arg(drill.out());
    assert!(check.status().unwrap().success());
    assert_eq!(drill.result(), result);
}

#[test]
fn a_server_that_exits_unasked_fails_the_run() {
    let mut drill = Running::start(4, "");
    kill_process(drill.pid(3).unwrap(), Signal::KILL).unwrap();
    assert_eq!(drill.wait().code(), Some(1));
    assert!(
        drill.result()["failures"]
            .to_string()
            .contains("server 2.1"),
        "{}",
        drill.result()["failures"]
    );
    drill.assert_nothing_is_left();
}

#[test]
fn a_driver_that_sleeps_through_the_run_still_owes_every_report() {
    let lorries = "[[group]]\nname = 'lorries'\ncount = 1000\nperiod_s = 0.5";
    let mut drill = Running::play(&format!("drain_s = 0\n{}", workload(2, lorries)));
    drill.signal(Signal::STOP);
    thread::sleep(Duration::from_secs(3));
    drill.signal(Signal::CONT);
    assert_eq!(drill.wait().code(), Some(1));
    assert_eq!(drill.result()["due"], 1030 * 4);
}

#[test]
fn an_interrupted_drill_leaves_nothing_behind() {
    // As root, with a mount to let go of too.
    let how = if geteuid().is_root() { "power" } else { "kill" };
    let stop = event(&format!(
        "at_s = 50, do = 'stop', servers = 'site:2', how = '{how}', for_s = 1"
    ));
    for (signal, code) in [(Signal::INT, 130), (Signal::TERM, 143)] {
        let mut drill = Running::start(60, &stop);
        assert_eq!(drill.processes().len(), 7);
        drill.signal(signal);
        assert_eq!(drill.wait().code(), Some(code));
        drill.assert_nothing_is_left();
    }
}

#[test]
fn a_drill_that_panics_leaves_nothing_behind() {
    let mut drill = Running::start(60, "");
    assert_eq!(drill.crash().code(), Some(2));
    drill.assert_nothing_is_left();
}

#[test]
fn a_killed_drill_takes_even_its_paused_servers_with_it() {
    let mut drill = Running::start(
        60,
        &event("at_s = 0, do = 'pause', servers = 'site:1', for_s = 50"),
    );
    drill.until("paused");
    drill.signal(Signal::KILL);
    wait_until("every process to end", || drill.processes().is_empty());
}

#[test]
fn a_file_with_an_unknown_key_is_not_run() {
    let dir = tempfile::tempdir().unwrap();
    assert_cannot_run(
        command(&lab(), dir.path(), &workload(1, "sights = 3"))
            .output()
            .unwrap(),
        "sights",
    );
}

#[test]
fn without_root_a_power_loss_is_refused_rather_than_softened() {
    const NOBODY: u32 = 65_534;
    let dir = tempfile::Builder::new()
        .permissions(fs::metadata("/").unwrap().permissions())
        .tempdir()
        .unwrap();
    // The build may be somewhere that another user cannot reach.
    let copy = dir.path().join("wrenfield-lab");
    assert!(
        Command::new("cp")
            .arg(lab())
            .arg(BINARY)
            .arg(dir.path())
            .status()
            .unwrap()
            .success()
    );
    let power = event("at_s = 1, do = 'stop', servers = 'site:2', how = 'power', for_s = 1");
    let mut drill = command(&copy, dir.path(), &workload(3, &power));
    if geteuid().is_root() {
        drill.uid(NOBODY);
    }
    assert_cannot_run(drill.output().unwrap(), "needs root");
}

fn assert_cannot_run(output: Output, why: &str) {
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(2), "{complaint}");
    assert!(complaint.contains(why), "{complaint}");
}
