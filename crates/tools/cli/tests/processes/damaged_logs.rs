//! A log that has lost synced writes counts as lost, and former voters that do lead again are stopped.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use directory::ServerId;

use crate::rig::{INITIAL_VOTERS, ManualGroup, wait_until};

const NEWCOMERS: [u16; 5] = [6, 7, 8, 9, 10];

fn log_file(group: &ManualGroup, server: u16) -> PathBuf {
    group
        .paths
        .data_dir(ServerId(server))
        .join("log/0000000000000001.raftlog")
}

/// Where the next batch will begin.
fn end_of_log(group: &ManualGroup, server: u16) -> usize {
    1 + fs::read(log_file(group, server))
        .unwrap()
        .iter()
        .rposition(|byte| *byte != 0)
        .unwrap()
}

fn flip(group: &ManualGroup, server: u16, offset: usize) {
    let mut bytes = fs::read(log_file(group, server)).unwrap();
    bytes[offset] ^= 1;
    fs::write(log_file(group, server), bytes).unwrap();
}

/// Kills them, and takes away their proofs as a reboot would.
fn power_off(group: &mut ManualGroup, servers: &[u16]) {
    group.kill(servers);
    servers
        .iter()
        .for_each(|&server| fs::remove_file(group.shell.proof_file(server)).unwrap());
}

fn copy(from: &Path, to: &Path) {
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([from, to])
            .status()
            .unwrap()
            .success()
    );
}

/// Servers 1 and 2 miss the move of every log to the newcomers, and 4 and 5 are wiped after it. Of the first
/// five, only server 3 remembers. `before` is given the group, with server 3 stopped, before the move.
fn moved_unknown_to_most<T>(before: impl FnOnce(&ManualGroup) -> T) -> (ManualGroup, T) {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    group.send("before", 1, 100).succeeds();
    group.wait_for_advice("[]");
    group.kill(&[3]);
    let noted = before(&group);
    group.start(&[3]);
    group.wait_for_advice("[]");
    power_off(&mut group, &[1, 2]);
    for id in NEWCOMERS {
        group.shell.run(&format!(
            "add --site s{} --listen {}",
            id - 5,
            group.addresses(id).join(",")
        ));
        group.start(&[id]);
    }
    // One drain after another would let server 3 delete its log.
    let mut drains = [1, 2, 4, 5].map(|id| group.shell.start(&format!("drain {id}"), ""));
    drains.iter_mut().for_each(|drain| drop(drain.succeeds()));
    group.send("after", 6, 100).succeeds();
    power_off(&mut group, &[3, 4, 5, 6, 7, 8, 9, 10]);
    [4, 5]
        .into_iter()
        .for_each(|id| fs::remove_dir_all(group.paths.data_dir(ServerId(id))).unwrap());
    (group, noted)
}

#[test]
fn one_flipped_bit_does_not_revive_the_first_five() {
    let (mut group, offset) = moved_unknown_to_most(|group| end_of_log(group, 3));
    flip(&group, 3, offset + 2);
    // Or server 3 would still know of the move.
    for file in ["directory", "control/checkpoint"] {
        fs::remove_file(group.paths.data_dir(ServerId(3)).join(file)).unwrap();
    }
    group.start(&INITIAL_VOTERS);
    assert!(!group.send("meanwhile", 1, 15).wait().success());
    assert!(
        !group
            .shell
            .start("query van --server 1", "")
            .wait()
            .success()
    );

    group.start(&NEWCOMERS);
    group.send("last", 6, 100).succeeds();
    assert_eq!(
        group.shell.run("query van --server 6"),
        "before\nafter\nmeanwhile\nlast\n"
    );
}

/// The guides forbid this restore, since nothing can tell until the others are back.
#[test]
fn first_five_that_an_old_copy_has_revived_stop_answering_once_they_meet_the_rest() {
    let (mut group, backup) = moved_unknown_to_most(|group| {
        copy(
            &group.paths.data_dir(ServerId(3)),
            &group.shell.path("backup"),
        );
        group.shell.path("backup")
    });
    fs::remove_dir_all(group.paths.data_dir(ServerId(3))).unwrap();
    copy(&backup, &group.paths.data_dir(ServerId(3)));
    // So that it passes for a snapshot. A known copy counts as empty, and revives nobody.
    fs::remove_file(group.paths.data_dir(ServerId(3)).join("origin")).unwrap();
    group.start(&INITIAL_VOTERS);
    let query = |group: &ManualGroup, server: u16| {
        let mut query = group
            .shell
            .start(&format!("query van --server {server}"), "");
        query.wait().success().then(|| query.stdout())
    };
    wait_until("the first five to answer", || {
        query(&group, 1).is_some_and(|found| found == "before\n")
    });

    group.start(&NEWCOMERS);
    for server in INITIAL_VOTERS {
        wait_until("the revived logs to fall silent", || {
            query(&group, server).is_none_or(|it| it != "before\n")
        });
    }
    // It is one of the present voters too, and has committed what they have not.
    group.wait_for_advice("The log of server 3 has forked");
    let status: serde_json::Value =
        serde_json::from_str(&group.shell.run("status --json")).unwrap();
    let (advice, forked) = (
        status["advice"].to_string(),
        status["servers"][2]["forked"].as_array().unwrap(),
    );
    let mut shards = status["shards"].as_array().unwrap().iter();
    let is_awaited = shards.any(|shard| forked.contains(&shard["id"]) && shard["leader"].is_null());
    assert!(
        !is_awaited || advice.contains("so do not wipe it"),
        "{advice}"
    );
    assert!(
        !advice.contains("wrenfield remove ID"),
        "a sound server might be removed: {advice}"
    );
    group.restart_empty(&[3]);
    for server in 1..=10 {
        let mut found = None;
        wait_until("an answer", || {
            found = query(&group, server);
            found.is_some()
        });
        assert_eq!(found.unwrap(), "before\nafter\n", "through server {server}");
    }
}

#[test]
fn three_damaged_logs_stop_a_shard_with_or_without_a_reboot_and_status_says_why() {
    for reboots in [false, true] {
        let mut group = ManualGroup::init();
        group.shell.run("bootstrap");
        group.wait_for_advice("[]");
        group.kill(&[1, 2]);
        let ends = [3, 4, 5].map(|server| (server, end_of_log(&group, server)));
        group.send("only on the other three", 3, 100).succeeds();
        if reboots {
            power_off(&mut group, &[3, 4, 5])
        } else {
            group.kill(&[3, 4, 5])
        }
        ends.into_iter()
            .for_each(|(server, end)| flip(&group, server, end + 2));
        group.start(&INITIAL_VOTERS);

        group.wait_for_advice("disks of 3, 4 and 5");
        group.assert_acknowledges_nothing("next");
    }
}
