//! Commands to vehicles, from a sender's shell to a vehicle's and back.

use std::{fs, os::unix::fs::PermissionsExt};

use api::commands::{Action, Command, CommandId, Signer, State};
use rustix::process::Signal;
use serde_json::Value;

use crate::rig::{Group, assert_mentions, signal, wait_until};

const SENDER: &str = "wrenfield-group/credentials/dispatch.sender";

fn with_a_sender(flags: &str) -> Group {
    let group = Group::with(flags);
    group.run("credential issue sender dispatch");
    group
}

fn script(group: &Group, name: &str, body: &str) {
    fs::write(
        group.path(name),
        format!("#!/bin/sh\nPATH=/usr/bin:/bin\n{body}\n"),
    )
    .unwrap();
    fs::set_permissions(group.path(name), fs::Permissions::from_mode(0o755)).unwrap();
}

fn states(lines: &str) -> Vec<String> {
    let state = |line| {
        serde_json::from_str::<Value>(line).unwrap()["state"]
            .as_str()
            .unwrap()
            .into()
    };
    lines.lines().map(state).collect()
}

#[test]
fn commands_are_done_once_and_in_order_through_crashes_of_servers_and_of_the_vehicle() {
    let mut group = with_a_sender("--vehicles 0");
    let shard = group.enroll("van").vehicle.session().prefix().root();
    let sender = group.away(SENDER, 1);
    fs::write(group.path("long"), "x".repeat(1024)).unwrap();
    for flags in [
        "--key a --payload first",
        "--key a --payload first",
        "--setting interval --payload 5",
        "--key b --payload withdrawn",
        "--key c --payload-file long",
        "--setting interval --payload 60",
    ] {
        group.run(&format!("command send van {flags} {sender}"));
    }
    group.run(&format!("command cancel van --key b {sender}"));
    let again = format!("command send van --key b --payload withdrawn {sender}");
    let mut again = group.start(&again, "");
    assert_mentions(&again.fails(), &["already ended"]);
    group.run(&format!("split {shard}"));
    // Whatever was accepted is on three disks.
    group
        .all_pids()
        .into_iter()
        .for_each(|it| signal(it, Signal::KILL));
    group.stop();
    group.resume("--vehicles 0");

    script(&group, "crash", "exit 1");
    script(
        &group,
        "work",
        "head -c 5 | tee -a work.log; echo >> work.log",
    );
    assert!(
        !group
            .start("receive van --exec ./crash", "")
            .wait()
            .success()
    );
    assert_mentions(
        &group.refuse(&format!("command cancel van --key a {sender}")),
        &["van: the command may have reached the vehicle"],
    );
    [5, 6].into_iter().for_each(|it| group.kill(it));
    for _ in 0..2 {
        group.run("receive van --exec ./work");
        group.run(&format!(
            "command send van --key a --payload first {sender}"
        ));
    }

    assert_eq!(
        fs::read_to_string(group.path("work.log")).unwrap(),
        "first\nxxxxx\n60\n"
    );
    let expected = ["done", "replaced", "cancelled", "done", "done"];
    assert_eq!(
        states(&group.run(&format!("command status van --json {sender}"))),
        expected
    );
    assert_mentions(
        &group.run("command status van"),
        &["done: first", "interval"],
    );
    assert_mentions(&group.run("vehicle van"), &["last command", "done: 60"]);
    let feed = "command feed --cursors cursors";
    assert_eq!(group.run(feed).lines().count(), 5);
    group.run("command send van --payload later");
    assert_eq!(states(&group.run(feed)), ["queued"]);
}

#[test]
fn one_command_reaches_a_list_of_moving_vehicles_and_can_be_stopped_and_taken_up_again() {
    let group = with_a_sender("--vehicles 30");
    let names = String::from_iter((1..=30).map(|it| format!("demo-{it}\r\n")));
    fs::write(
        group.path("list.csv"),
        format!("\u{feff}Name\r\n{names}demo-1\r\n"),
    )
    .unwrap();
    let (list, sender) = ("--vehicles list.csv --key rollout", group.away(SENDER, 2));
    let mut slow = group.start(
        &format!("command send {list} --payload v2 --rate 1 --json {sender}"),
        "",
    );
    wait_until("the first vehicle", || slow.stdout().contains("queued"));

    signal(slow.pid(), Signal::INT);

    assert_mentions(&slow.fails(), &["interrupted", "--id"]);
    assert_mentions(
        &group.run(&format!("command status {list}")),
        &["without it"],
    );
    assert_eq!(
        group.run(&format!("command send {list} --payload v2 --wait")),
        "30 done\n"
    );
    assert_mentions(&group.run("command status demo-30"), &["done: did v2"]);
    assert_mentions(
        &group.refuse(&format!("command send {list} --payload v3")),
        &["23 more", "another command with that id"],
    );
}

#[test]
fn a_sender_may_do_nothing_else_and_its_commands_end_with_its_key_but_not_with_the_roots() {
    let group = with_a_sender("--vehicles 0");
    let session = group.enroll("van").vehicle.session();
    let sender = group.away(SENDER, 1);
    for line in ["query van", "status", "command release van", "rekey"] {
        assert_mentions(&group.refuse(&format!("{line} {sender}")), &["403"]);
    }
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let command = Command {
        id: CommandId([1; 16]),
        issued_ms: now_ms,
        expires_ms: now_ms + 3_600_000,
        setting: "",
        payload: b"through a roll",
    };
    let signer = Signer::load(&group.path(SENDER)).unwrap();
    let mut signed = signer.sign(&command, &[session]).unwrap();
    let refusal =
        |client: api::Client, signed: &_| client.send_command(signed).unwrap_err().to_string();
    assert_mentions(&refusal(group.api(1), &signed), &["only a sender"]);
    let client = || group.api_as("credentials/dispatch.sender", 1);
    wait_until("an answer", || client().send_command(&signed).is_ok());
    signed.expires_ms += 1;
    assert_mentions(&refusal(client(), &signed), &["400", "signature"]);

    group.run("credential issue sender other");
    let other = group.away("wrenfield-group/credentials/other.sender", 1);
    let cancel = format!("command cancel van --id {} {other}", command.id);
    assert_mentions(&group.refuse(&cancel), &["no such command"]);
    group.run(&format!("command send van --payload stolen {other}"));
    group.run("credential revoke other");
    group.refuse(&format!("command send van --payload again {other}"));
    group.run("root roll wrenfield-group/successor/root-1.key");

    assert_mentions(
        &group.run("receive van"),
        &["from dispatch: through a roll"],
    );
    assert_eq!(
        states(&group.run("command status van --json")),
        ["done", "revoked"]
    );
    let seen = client().act_on_command(Action::Look, Some(command.id), &[session]);
    assert_eq!(seen.unwrap().commands[0].state, State::Done);
}

#[test]
fn a_new_tracker_gets_the_old_ones_commands_only_once_an_operator_releases_them() {
    let group = with_a_sender("--vehicles 0");
    group.enroll("van");
    group.run("command send van --payload unlock");

    group.run("enroll van --replace");

    assert_eq!(group.run("receive van"), "");
    wait_until("status to say so", || {
        group.run("status").contains("1 command is held")
    });
    assert_eq!(group.run("command status --held"), "1 held\n");
    assert_eq!(group.run("command release --held"), "1 queued\n");
    assert_mentions(&group.run("receive van"), &["unlock"]);
}

/// Bug 3010.
#[test]
fn a_sender_is_told_while_a_vehicles_gateway_has_never_fetched_commands() {
    let group = Group::new();
    group.run("credential issue gateway phones");
    group.run("credential issue gateway depot");
    group.run("credential issue sender dispatch");
    group.run("enroll cab --gateway phones");
    let warns = |line: &str| {
        let mut process = group.start(line, "");
        assert_mentions(&process.succeeds(), &["queued"]);
        process.stderr().contains("has never fetched any commands")
    };
    assert!(warns("command send cab --payload stop"));
    assert_mentions(&group.run("vehicle cab"), &["must fetch its commands"]);

    group.enroll("van");
    assert!(!warns("command send van --payload stop"));
    group.run("enroll van --replace --gateway phones");
    assert!(warns("command release van"));

    group.run("command feed --credentials wrenfield-group/credentials/depot.gateway");
    assert!(warns("command status cab"));
    group.run("command feed --credentials wrenfield-group/credentials/phones.gateway");
    group.run("split 0");
    assert!(!warns("command status cab"));
}
