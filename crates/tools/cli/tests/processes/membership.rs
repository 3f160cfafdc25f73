//! Servers come and go while reports keep being saved.

use std::fs;

use api::Health;
use directory::ServerId;
use rustix::process::Signal;

use crate::rig::{Group, assert_mentions, is_running, signal, wait_for, wait_until};

#[test]
fn a_server_is_replaced_by_one_in_a_new_site_under_load() {
    let mut group = Group::with("--vehicles 20");
    let retiring = group.of_each_server("/pid")[0] as u32;

    group.under_load(|_| {
        assert_mentions(
            &group.run("add --site north --location 2,1"),
            &["server 7 (north.1)"],
        );
        group.run("drain 1");
        assert_eq!(group.of_each_server("/holds")[0], 0);
        assert_eq!(group.api(1).health().unwrap(), Health::Draining);
        group.run("remove 1.1");
        wait_until("`up` to stop it", || !is_running(retiring));
        group.wait_until_healthy();
    });
    assert_eq!(group.of_each_server("/id"), [2, 3, 4, 5, 6, 7]);
    assert_ne!(group.of_each_server("/holds")[5], 0);

    let saved = group.query("van");
    signal(group.up.pid(), Signal::INT);
    group.resume("--vehicles 0");
    assert_mentions(&group.up.stdout(), &["ready: 6 servers in 4 sites"]);
    assert_eq!(group.query("van --server 7"), saved);
}

#[test]
fn a_dead_servers_replicas_are_rebuilt_once_it_is_removed() {
    let group = Group::with("--vehicles 20");

    group.under_load(|_| {
        group.kill(1);
        assert_mentions(
            &group.run("status"),
            &["Server 1 (1.1) does not answer", "wrenfield remove 1"],
        );
        group.run("remove 1");
        group.wait_until_healthy();
        // Five copies again, so two more may fail.
        group.kill(2);
        group.kill(3);
    });
}

#[test]
fn a_live_server_is_not_removed_if_too_few_would_be_left() {
    let group = Group::new();
    group.run("remove 1");

    assert_mentions(&group.refuse("remove 3"), &["smallest group"]);
    assert_eq!(group.of_each_server("/id"), [2, 3, 4, 5, 6]);
}

#[test]
fn a_server_asked_to_stop_hands_its_shards_over_and_exits_cleanly() {
    let group = Group::new();
    group.kill(1);
    let mut server = group.start_server(1);
    group.wait_until_healthy();
    wait_until("it to lead its shard again", || {
        group.of_each_server("/leads")[0] > 0
    });

    group.under_load(|_| {
        signal(server.pid(), Signal::TERM);
        server.succeeds();
        let status = group.status();
        let shards = status["shards"].as_array().unwrap();
        assert!(
            shards
                .iter()
                .all(|shard| shard["leader"].as_u64().is_some_and(|id| id != 1)),
            "{status:#}"
        );
    });
}

#[test]
fn status_says_whom_a_stuck_shard_waits_for_and_it_goes_on_when_they_return() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());

    (1..=4).for_each(|server| group.kill(server));
    let stalled =
        || Some(group.run("status")).filter(|page| page.contains("0 of 6 shards acknowledging"));
    let page = wait_for("every shard to stall", || {
        stalled().filter(|page| !page.contains("Electing"))
    });
    assert_mentions(
        &page,
        &[
            "stalled",
            "2 of 6 servers up",
            "Waiting for servers 1, ",
            "wrenfield remove",
        ],
    );

    let _restarted: Vec<_> = (1..=4).map(|server| group.start_server(server)).collect();
    van.report(group.router());
    group.wait_until_healthy();
    assert_eq!(group.query("van"), van.reports);
}

#[test]
fn a_server_that_stays_away_is_replaced_in_its_shards_unasked() {
    let mut group = Group::with("--vehicles 20");
    group.restart_with(|tuning| tuning.replace_after_s = 3);

    group.under_load(|_| {
        group.kill(1);
        wait_until("it to hold nothing", || {
            group.of_each_server("/holds")[0] == 0
        });
        // Five copies again, so two more may fail.
        group.kill(2);
        group.kill(3);
    });
}

#[test]
fn reports_are_acknowledged_while_the_control_group_is_down() {
    let group = Group::with("--vehicles 20");

    group.under_load(|shard| {
        let (control, ours) = (
            group.voters("/control"),
            group.voters(&format!("/shards/{shard}")),
        );
        let mut doomed = control.clone();
        doomed.sort_by_key(|server| ours.contains(server));
        assert!(
            !ours.contains(&doomed[0]),
            "three deaths would stop the vehicle's shard too"
        );
        doomed[..3].iter().for_each(|&server| group.kill(server));

        wait_until("it to stall", || {
            group.status()["control"]["condition"] == "stalled"
        });
        let saved = group.query("van").len();
        wait_until("more reports", || group.query("van").len() > saved + 10);
    });
}

#[test]
fn a_retired_server_is_told_so() {
    let group = Group::new();
    group.kill(1);
    let (_server, api) = (group.start_server(1), group.api(1));
    group.wait_until_healthy();

    group.run("remove 1");

    assert_eq!(api.health().unwrap(), Health::Removed);
}

#[test]
fn a_server_joins_and_rejoins_from_nothing_when_every_initial_voter_is_gone() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());
    for initial_voter in 1..=6 {
        group.run(&format!("add --site {}", (initial_voter + 1) / 2));
        group.run(&format!("remove {initial_voter}"));
    }

    group.run("add --site 1");
    group.wait_until_healthy();
    group.kill(13);
    fs::remove_dir_all(group.paths.data_dir(ServerId(13))).unwrap();
    let _wiped = group.start_server(13);

    van.report(group.server(13));
    assert_eq!(group.query("van --server 13"), van.reports);
}

#[test]
fn a_cancelled_drain_ends_the_removal_that_awaits_it_and_the_server_takes_replicas_again() {
    let group = Group::new();
    // With server 2 away, some of the replicas of server 1 have nowhere to go.
    group.kill(2);
    let mut removal = group.start("remove 1", "");
    wait_until("the drain to be under way", || {
        removal.stderr().contains("waiting for")
    });

    group.run("drain 1 --cancel");
    assert_mentions(&removal.fails(), &["cancelled"]);
    let _restarted = group.start_server(2);
    group.wait_until_healthy();

    group.run("drain 1");
    group.run("drain 1 --cancel");
    wait_until("it to hold replicas", || {
        group.of_each_server("/holds")[0] > 0
    });
    assert_eq!(
        group.wait_until_healthy()["servers"][0]["health"],
        "healthy"
    );
}
