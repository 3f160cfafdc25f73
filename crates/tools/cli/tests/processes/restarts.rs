//! Server 5 is away, and servers 3 and 4 are killed. They count again at once only if they can prove that
//! their disks are the ones that they last wrote.

use std::{fs, process::Command};

use directory::ServerId;
use drill::Syncs;

use crate::rig::ManualGroup;

fn with_one_away() -> ManualGroup {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    group.send("first", 1, 100).succeeds();
    group.wait_for_advice("[]");
    group.kill(&[5]);
    group
}

/// Returns what puts server 4's disk back as it is now.
fn back_up(group: &ManualGroup) -> impl FnOnce() + use<> {
    let (data, copy) = (
        group.paths.data_dir(ServerId(4)),
        group.shell.path("backup"),
    );
    assert!(
        Command::new("cp")
            .arg("-a")
            .arg(&data)
            .arg(&copy)
            .status()
            .unwrap()
            .success()
    );
    move || {
        fs::remove_dir_all(&data)
            .and_then(|()| fs::rename(copy, &data))
            .unwrap()
    }
}

/// Only servers 3, 4 and 5 get "second". Afterwards, server 4 is rolled back beside 1 and 2.
fn lose_an_entry_on_server_4(restores_proof: bool) {
    let mut group = with_one_away();
    group.kill(&[4]);
    let (restore, old_proof) = (
        back_up(&group),
        fs::read(group.shell.proof_file(4)).unwrap(),
    );
    group.start(&[4, 5]);
    group.wait_for_advice("[]");
    group.kill(&[1, 2]);
    group.send("second", 3, 100).succeeds();

    group.kill(&[3, 4, 5]);
    restore();
    if restores_proof {
        fs::write(group.shell.proof_file(4), old_proof).unwrap();
    }
    group.start(&[1, 2, 4]);
    group.assert_acknowledges_nothing("third");

    group.start(&[3]);
    group.send("fourth", 1, 100).succeeds();
    assert_eq!(
        group.shell.run("query van"),
        "first\nsecond\nthird\nfourth\n"
    );
}

#[test]
fn two_that_crash_need_neither_the_one_that_is_away_nor_an_operator() {
    let mut group = with_one_away();
    for report in ["second", "third"] {
        group.kill(&[3, 4]);
        group.start(&[3, 4]);
        group.send(report, 1, 100).succeeds();
    }
    assert_eq!(group.shell.run("query van"), "first\nsecond\nthird\n");
}

#[test]
fn nor_do_two_whose_disks_are_full_for_a_moment() {
    let mut group = with_one_away();
    for id in [3, 4] {
        let file = group.paths.server_config(ServerId(id));
        let mut config = daemon::Config::load(&file).unwrap();
        config.tuning.capacity_mib = Some(64);
        fs::write(file, config.to_toml().unwrap()).unwrap();
    }
    group.kill(&[3, 4]);
    group.start(&[3, 4]);
    let fillers = [3, 4].map(|id| group.paths.data_dir(ServerId(id)).join("filler"));
    fillers
        .iter()
        .for_each(|filler| fs::write(filler, vec![1; 64 << 20]).unwrap());
    [3, 4]
        .into_iter()
        .for_each(|id| group.wait_until_out_of_service(id, "full"));
    // A process that has not ended needs no runtime directory.
    fs::write(group.shell.proof_file(4), []).unwrap();
    fillers
        .iter()
        .for_each(|filler| fs::remove_file(filler).unwrap());

    group.send("second", 1, 100).succeeds();
}

#[test]
fn nor_do_two_whose_syncs_fail_for_a_moment() {
    let mut group = with_one_away();
    let disks = [3, 4].map(|id| group.restart_with_dials(id));
    disks
        .iter()
        .for_each(|disk| disk.set_syncs(Syncs::Fail, "/log/"));
    let mut sender = group.send("second", 1, 100);
    [3, 4]
        .into_iter()
        .for_each(|id| group.wait_until_out_of_service(id, "Input/output error"));
    assert!(
        !sender.has_ended(),
        "a report that only two servers could sync was acknowledged"
    );
    disks
        .iter()
        .for_each(|disk| disk.set_syncs(Syncs::Work, ""));

    sender.succeeds();
    assert_eq!(group.shell.run("query van"), "first\nsecond\n");
}

#[test]
fn two_whose_proofs_are_gone_or_damaged_wait_for_it() {
    let mut group = with_one_away();
    group.kill(&[3, 4]);
    fs::remove_file(group.shell.proof_file(3)).unwrap();
    let mut proof = fs::read(group.shell.proof_file(4)).unwrap();
    proof[60] ^= 1;
    fs::write(group.shell.proof_file(4), proof).unwrap();
    group.start(&[3, 4]);
    group.wait_for_advice("Waiting for server 5");
    group.assert_acknowledges_nothing("second");

    group.start(&[5]);
    group.send("third", 1, 100).succeeds();
}

#[test]
fn an_old_disk_does_not_match_its_machines_proof() {
    lose_an_entry_on_server_4(false);
}

#[test]
fn an_old_disk_restored_together_with_its_proof_is_refused_by_its_peers() {
    lose_an_entry_on_server_4(true);
}
