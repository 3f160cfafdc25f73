//! `load` and `check`, against a group that the drill did not start.

use std::{fs, time::SystemTime};

use super::running::workload;
use crate::rig::{Group, assert_mentions};

#[test]
fn two_slices_make_up_the_whole_load_and_are_judged_as_one() {
    let group = Group::new();
    fs::write(group.path("workload.toml"), workload(3, "")).unwrap();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let load = |n| format!("load workload.toml --slice {n}/2 --start-at {start} --out record-{n}");
    for mut slice in [1, 2].map(|n| group.start(&load(n), "")) {
        slice.succeeds();
    }

    let acked = |records: &str| {
        assert_mentions(&group.run(&format!("check {records} --out verdict")), &["PASSED"]);
        let result = fs::read(group.path("verdict/result.json")).unwrap();
        serde_json::from_slice::<serde_json::Value>(&result).unwrap()["acked"].as_u64().unwrap()
    };
    assert_eq!((acked("record-2"), acked("record-1 record-2")), (90, 180));
}
