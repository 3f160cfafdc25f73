//! `load` and `check`, against a group that the drill did not start.

use std::{fs, time::SystemTime};

use directory::ServerId;

use super::running::{event, workload};
use crate::rig::{Group, assert_mentions, wait_until};

#[test]
fn two_slices_make_up_the_whole_load_and_are_judged_as_one() {
    let group = Group::new();
    fs::write(group.path("workload.toml"), workload(3, "")).unwrap();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let load = |n| format!("load workload.toml --slice {n}/2 --start-at {start} --out record-{n}");
    for mut slice in [1, 2].map(|n| group.start_lab(&load(n))) {
        slice.succeeds();
    }

    let acked = |records: &str| {
        assert_mentions(
            &group
                .start_lab(&format!("check {records} --out verdict"))
                .succeeds(),
            &["PASSED"],
        );
        let result = fs::read(group.path("verdict/result.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&result).unwrap()["acked"]
            .as_u64()
            .unwrap()
    };
    assert_eq!((acked("record-2"), acked("record-1 record-2")), (90, 180));
}

#[test]
fn disks_read_where_they_lie_are_judged_and_one_left_out_counts_as_lost() {
    let group = Group::new();
    let rekey = event("at_s = 1, do = 'rekey', servers = 'server:1.1'");
    fs::write(group.path("workload.toml"), workload(3, &rekey)).unwrap();
    group
        .start_lab("load workload.toml --out record")
        .succeeds();
    let notes = fs::read_to_string(group.path("record/slice-1-servers.notes")).unwrap();
    assert_mentions(&notes, &["rekeyed"]);

    for id in 1..=6_u16 {
        group.kill(id);
        let (disk, site, number) = (
            group.paths.data_dir(ServerId(id)),
            id.div_ceil(2),
            2 - id % 2,
        );
        let name = format!("--workload workload.toml --server {site}.{number}");
        group
            .start_lab(&format!(
                "inspect {} --record site-{site} {name}",
                disk.display()
            ))
            .succeeds();
    }
    let verdict = group
        .start_lab("check record site-1 site-2 site-3")
        .succeeds();
    assert_mentions(
        &verdict,
        &["held         3 disks in 2 sites", "6 servers watched"],
    );

    let mut one_site = group.start_lab("check record site-1");
    assert_eq!(one_site.wait().code(), Some(1));
    assert_mentions(&one_site.stdout(), &["the disks that held them were"]);
}

#[test]
fn a_server_that_the_workload_does_not_stop_is_missed() {
    let group = Group::new();
    fs::write(group.path("workload.toml"), workload(5, "")).unwrap();
    let mut load = group.start_lab("load workload.toml --out record");
    wait_until("the load to begin", || load.stderr().contains("acks/s"));
    group.kill(4);
    load.succeeds();

    let mut check = group.start_lab("check record");
    assert_eq!(check.wait().code(), Some(1));
    assert_mentions(&check.stdout(), &["server 2.2 exited unasked"]);
}
