//! The usual questions about vehicles, from a machine that has only a reader's credentials.

use std::{collections::BTreeMap, thread, time::Duration};

use base64::{Engine, engine::general_purpose::STANDARD};
use serde_json::Value;

use crate::rig::{Group, assert_mentions, wait_for, wait_until};

const READER: &str = "wrenfield-group/reader";

/// Each vehicle's latest payload, by name.
fn latest(lines: &str) -> BTreeMap<String, Option<String>> {
    let parse = |line| {
        let vehicle: Value = serde_json::from_str(line).unwrap();
        let payload = vehicle["latest"]["payload"].as_str();
        let payload = payload.map(|it| String::from_utf8(STANDARD.decode(it).unwrap()).unwrap());
        (vehicle["name"].as_str().unwrap().to_owned(), payload)
    };
    lines.lines().map(parse).collect()
}

#[test]
fn status_names_a_vehicle_that_goes_on_sending_when_revoked_and_one_that_is_being_erased() {
    let group = Group::new();
    group.enroll("stolen-van").report(group.router());
    group.run("revoke stolen-van");
    let status = || {
        let mut process = group.start(&format!("status {}", group.away(READER, 1)), "");
        process.wait();
        process.stdout()
    };
    assert!(!status().contains("stolen-van"));

    group.start("send stolen-van", "one more\n").fails();
    assert_mentions(&status(), &["stolen-van (revoked)"]);

    group.run("erase stolen-van --yes");
    assert_mentions(&status(), &["(stolen-van)", "wrenfield purge stolen-van"]);
    assert_mentions(&group.run("vehicles --latest"), &["(erased)"]);
}

#[test]
fn the_list_the_latest_reports_and_a_span_of_time_are_right_after_a_split_and_a_kill() {
    let group = Group::new();
    let (mut parked, mut moving, _idle) = (
        group.enroll("parked"),
        group.enroll("moving"),
        group.enroll("idle"),
    );
    parked.report(group.router());
    let shard = moving.vehicle.session().prefix().root();
    for nth in 0..9 {
        moving.report(group.router());
        // So that no two share a date.
        thread::sleep(Duration::from_millis(3));
        match nth {
            2 => group.flush(1),
            4 => drop(group.run(&format!("split {shard}"))),
            6 => group.flush(1),
            _ => {}
        }
    }
    group.kill(2);
    let away = group.away(READER, 1);

    let expected = [
        ("idle", None),
        ("moving", moving.reports.last()),
        ("parked", parked.reports.last()),
    ];
    let expected = BTreeMap::from(expected.map(|(name, it)| (name.to_owned(), it.cloned())));
    assert_eq!(
        latest(&group.run(&format!("vehicles --latest --json {away}"))),
        expected
    );
    let table = group.run(&format!("vehicles {away}"));
    assert_eq!(table.lines().count(), 4);
    assert_mentions(&table, &["parked", "never connected"]);

    let all: Value =
        serde_json::from_str(&group.run(&format!("query moving --format json {away}"))).unwrap();
    let date = |seq: usize| &all[seq]["received_ms"];
    for (first, end) in [(0, 1), (1, 7), (4, 5), (5, 8), (7, 8)] {
        let span = format!("--since {} --until {} {away}", date(first), date(end));
        assert_eq!(
            group.query(&format!("moving {span}")),
            moving.reports[first..end]
        );
        let exported = group.run(&format!("export span.parquet {span}"));
        assert_mentions(&exported, &[&format!("exported {} report", end - first)]);
    }
    assert_eq!(
        group.query(&format!("moving --since {} {away}", date(8))),
        moving.reports[8..]
    );
    assert_mentions(
        &group.refuse("query moving --since 1min --until 2min"),
        &["later than --since"],
    );
}

#[test]
fn the_silent_are_listed_once_after_a_split_and_a_shard_that_cannot_be_seen_fails_the_list() {
    let group = Group::new();
    let [mut quiet, mut stolen, mut moving, _idle] =
        ["quiet", "stolen", "moving", "idle"].map(|it| group.enroll(it));
    stolen.report(group.router());
    moving.report(group.router());
    quiet.report(group.router());
    group.run("revoke stolen");
    group.run(&format!(
        "split {}",
        quiet.vehicle.session().prefix().root()
    ));
    let away = group.away(READER, 1);
    let silent = |span| {
        let lines = group.run(&format!("vehicles --silent {span} --latest --json {away}"));
        assert_eq!(lines.lines().count(), latest(&lines).len());
        Vec::from_iter(latest(&lines).into_keys())
    };
    assert!(silent("15min").is_empty());
    wait_until("both to be silent", || silent("3s") == ["moving", "quiet"]);
    wait_until("one to be heard again", || {
        moving.report(group.router());
        silent("3s") == ["quiet"]
    });
    for (span, words) in [
        ("15", "like 15min"),
        ("soon", "like 15min"),
        ("0s", "a second or more"),
    ] {
        let mut process = group.start(&format!("vehicles --silent {span}"), "");
        assert_eq!(process.wait().code(), Some(2));
        assert_mentions(&process.stderr(), &[words]);
    }

    (2..=5).for_each(|server| group.kill(server));
    assert_mentions(
        &group.refuse(&format!("vehicles --silent 15min {away}")),
        &["did not answer"],
    );
}

#[test]
fn vehicle_says_that_one_which_repeats_itself_is_missing_its_acks() {
    let group = Group::new();
    let mut van = group.enroll("van");
    van.report(group.router());
    van.queue();
    let status = wait_for("a repeat", || {
        if let Some((packet, _)) = van.transmit() {
            van.send(group.server(5), &packet);
        }
        Some(group.run("vehicle van")).filter(|it| it.contains("dropping the group's acks"))
    });
    assert_mentions(&status, &["with 2 reports saved", "last repeat"]);
}

/// Bug 921.
#[test]
fn text_that_is_no_name_finds_and_blocks_no_vehicle() {
    let group = Group::new();
    group.enroll("van-7");
    let client = group.api(1);
    for word in [
        "van-7#2",
        "van-7?",
        "cab/../van-7",
        "van-%37",
        "van-7\n",
        "..",
        "",
    ] {
        assert_eq!(client.look_up(word).unwrap(), None, "{word}");
        assert_mentions(
            &client.block_name(word).unwrap_err().to_string(),
            &["a name is"],
        );
    }
}
