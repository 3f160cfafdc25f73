//! Each way of consuming `wrenfield feed`, with a consumer that dies.

use std::{collections::BTreeSet, fs, process::Command};

use serde_json::Value;

use crate::rig::{
    BINARY, Group, INITIAL_VOTERS, ManualGroup, Process, assert_mentions, wait_until,
};

fn shell(group: &Group, script: &str) -> Process {
    let mut command = Command::new("/bin/sh");
    command.args([
        "-c",
        &format!("wrenfield() {{ '{BINARY}' \"$@\"; }}; {script}"),
    ]);
    group.start_with(command, "", "")
}

fn seqs(lines: &str) -> BTreeSet<u64> {
    lines
        .lines()
        .filter_map(|line| serde_json::from_str::<Value>(line).ok()?["seq"].as_u64())
        .collect()
}

#[test]
fn no_report_is_skipped_when_a_consumer_of_the_feed_dies() {
    let group = Group::new();
    let (mut van, router) = (group.enroll("van"), group.router());
    (0..10).for_each(|_| van.report(router));
    let read = |file: &str| fs::read_to_string(group.path(file)).unwrap_or_default();

    // The sink takes one report, outlasts a batch, and dies with the rest in its pipe.
    let script = "(wrenfield feed --follow --cursors piped; echo $? > status) | (read one; sleep 2; : > dead)";
    let mut pipeline = shell(&group, script);
    wait_until("the sink to die", || group.path("dead").exists());
    wait_until("the feed to notice", || {
        van.report(router);
        pipeline.has_ended()
    });
    let all = BTreeSet::from_iter(0..van.reports.len() as u64);
    assert_eq!(seqs(&group.run("feed --cursors piped")), all);
    assert_eq!(read("status"), "1\n");
    assert_mentions(
        &pipeline.stderr(),
        &["cannot confirm", "--exec", "has gone"],
    );

    // A command takes every report, and fails before it has stored them.
    let failing = "wrenfield feed --cursors run --exec 'cat > /dev/null; exit 3'";
    assert_mentions(
        &shell(&group, failing).fails(),
        &["exit status: 3", "gives it again"],
    );
    for _ in 0..2 {
        shell(
            &group,
            "wrenfield feed --cursors run --exec 'cat >> stored'",
        )
        .succeeds();
    }
    assert_eq!(
        (seqs(&read("stored")), read("stored").lines().count()),
        (all.clone(), all.len())
    );

    // A crash has left half a line in the file.
    fs::write(group.path("appended"), r#"{"session":"00"#).unwrap();
    shell(&group, "wrenfield feed --cursors file >> appended").succeeds();
    assert_eq!(seqs(&read("appended")), all);

    // The rerun of a run that confirmed nothing starts where that did, though `--since` now means later.
    shell(
        &group,
        "wrenfield feed --cursors late --since 1h --exec false",
    )
    .fails();
    assert_eq!(seqs(&group.run("feed --cursors late --since 0s")), all);

    let follower = group.start("feed --follow --cursors shared", "");
    wait_until("the follower to begin", || !follower.stdout().is_empty());
    assert_mentions(&group.refuse("feed --cursors shared"), &["another `feed`"]);
}

#[test]
fn a_follower_outlives_every_server_that_it_was_told_of() {
    let mut group = ManualGroup::init();
    group.shell.run("bootstrap");
    let follower = group.shell.start(
        &format!("feed --follow --api {}", group.addresses(1)[2]),
        "",
    );
    let wait_for_reports =
        |count| wait_until("the feed", || follower.stdout().lines().count() == count);
    group.send("before", 1, 100).succeeds();
    wait_for_reports(1);

    group.move_off_the_initial_voters();
    group.kill(&INITIAL_VOTERS);
    group.send("after", 6, 100).succeeds();
    wait_for_reports(2);
}
