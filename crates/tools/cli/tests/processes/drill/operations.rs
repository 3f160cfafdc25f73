//! Each command that a workload gives is carried out by the group, and one that is not fails the run.

use directory::ServerId;

use super::running::{Running, event};
use crate::rig::{wait_for, wait_until};

#[test]
fn a_rekey_moves_every_shard_on_once_however_often_it_is_retried() {
    let events = event("at_s = 2, do = 'pause', servers = 'server:1.1', for_s = 2")
        + &event("at_s = 3, do = 'rekey', servers = 'server:1.1'");
    let mut drill = Running::start(10, &events);
    let api = drill.api(3);
    let steps = || {
        let logs = api.status().ok()?.logs.into_iter();
        let steps = Vec::from_iter(logs.filter_map(|(_, status)| Some(status?.epoch?.step)));
        <[u16; 6]>::try_from(steps).ok()
    };
    let before = wait_for("every shard's epoch", steps);

    drill.until("rekeyed");
    assert_eq!(
        wait_for("every shard's epoch", steps),
        before.map(|step| step + 1)
    );
    drill.passes();
}

#[test]
fn a_command_that_never_finishes_fails_the_run() {
    let events = event("at_s = 0, do = 'stop', servers = 'server:1.1', how = 'kill'")
        + &event("at_s = 1, do = 'rekey', servers = 'server:1.1'");
    let mut drill = Running::start(2, &events);
    assert_eq!(drill.wait().code(), Some(1));
    assert!(
        drill.result()["failures"]
            .to_string()
            .contains("rekey at server 1.1")
    );
}

#[test]
fn an_added_server_joins_and_takes_traffic() {
    let mut drill = Running::start(12, &event("at_s = 1, do = 'add', site = 2"));
    assert_eq!(drill.pid(7), None);
    drill.until("server 2.3 joined");

    assert_eq!(
        drill.api(1).directory().unwrap().layout.members[&ServerId(7)].name,
        "2.3"
    );
    wait_until("it to acknowledge a report", || {
        drill.api(7).counters().is_ok_and(|it| it.server.acks > 0)
    });
    drill.passes();
}

#[test]
fn a_removed_server_leaves_the_group_and_loses_its_disk() {
    is_removed(12, "at_s = 1, do = 'remove', servers = 'server:2.1'");
}

#[test]
fn a_server_stopped_for_good_is_removed_as_an_operator_would() {
    is_removed(
        20,
        "at_s = 0, do = 'stop', servers = 'server:2.1', how = 'kill'",
    );
}

fn is_removed(duration_s: u32, keys: &str) {
    let mut drill = Running::start(duration_s, &event(keys));
    assert!(drill.data_dir("2.1").exists());
    drill.until("server 2.1 removed");

    assert_eq!(drill.pid(3), None);
    assert!(!drill.data_dir("2.1").exists());
    assert!(
        drill
            .api(1)
            .directory()
            .unwrap()
            .layout
            .removed
            .contains(&ServerId(3))
    );
    drill.passes();
}

#[test]
fn history_goes_to_the_drills_archive_and_the_run_outlasts_its_outage() {
    let events = event("at_s = 8, do = 'archive_down', for_s = 12");
    let mut drill = Running::start(
        20,
        &format!("archive = true\narchive_after_s = 1\n{events}"),
    );
    let api = drill.api(1);
    drill.until("the archive stopped answering");
    wait_until("a server to find it silent", || {
        api.counters().unwrap().storage.archive.failure.is_some()
    });
    assert!(drill.wait().success());

    let per_report = |key: &str| drill.result()["per_report"][key].as_f64().unwrap();
    assert!(
        0.0 < per_report("archived_bytes")
            && per_report("archived_bytes") <= per_report("stored_bytes")
    );
}
